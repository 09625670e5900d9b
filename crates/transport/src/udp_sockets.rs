//! Asks the kernel for the UDP sockets that are aimed at one address.
//!
//! It filters them itself if it is asked through `sock_diag(7)`, however many there are. Where that is missing or forbidden,
//! its list in `/proc` is read instead.

use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddrV4;

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use warpsim_files::outside as fs;

/// The kernel's time to list UDP sockets in `/proc` grows with the square of their number, and a stranger can open any
/// number. This many take a quarter of a second.
const MOST_LISTED: usize = 1 << 14;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The sizes of `nlmsghdr`, and of that with `inet_diag_req_v2`.
const HEADER: usize = 16;
const REQUEST: usize = HEADER + 56;
/// No part of an answer is longer.
const LONGEST_ANSWER: usize = 32 << 10;

/// The own ports of this user's sockets that are aimed there.
pub(crate) fn aimed_at(aim: SocketAddrV4, user: u32) -> io::Result<Vec<u16>> {
    ask(aim, user).or_else(|_| look_up(fs::open("/proc/net/udp")?, aim, user))
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> io::Result<[u8; N]> {
    bytes.get(at..).and_then(<[u8]>::first_chunk).copied().ok_or(io::ErrorKind::InvalidData.into())
}

fn ask(aim: SocketAddrV4, user: u32) -> io::Result<Vec<u16>> {
    let mut request = [
        &(REQUEST as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes(),
        &[0; 8],
        &[libc::AF_INET as u8, libc::IPPROTO_UDP as u8, 0, 0],
        // In any state, from any port, and to this one.
        &u32::MAX.to_ne_bytes(),
        &[0; 2],
        &aim.port().to_be_bytes(),
    ]
    .concat();
    request.resize(REQUEST, 0);
    let kernel = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    send(&kernel, &request, SendFlags::empty())?;
    let (mut answer, mut ports) = (vec![0; LONGEST_ANSWER], Vec::new());
    loop {
        // The kernel makes each part within the call that asks for it or takes the last, so there is nothing to wait for.
        let (length, _) = recv(&kernel, &mut answer[..], RecvFlags::DONTWAIT)?;
        let mut rest = &answer[..length];
        while !rest.is_empty() {
            let (length, kind) = (u32::from_ne_bytes(field(rest, 0)?), u16::from_ne_bytes(field(rest, 4)?));
            let body = rest.get(HEADER..length as usize).ok_or(io::ErrorKind::InvalidData)?;
            if kind != SOCK_DIAG_BY_FAMILY {
                let is_whole = i32::from(kind) == libc::NLMSG_DONE && field(body, 0)? == [0; 4];
                return is_whole.then_some(ports).ok_or(io::ErrorKind::Unsupported.into());
            }
            // These are `idiag_dst`, `idiag_dport`, `idiag_uid` and `idiag_sport` of `inet_diag_msg`.
            let to = SocketAddrV4::new(field::<4>(body, 24)?.into(), u16::from_be_bytes(field(body, 6)?));
            if to == aim && u32::from_ne_bytes(field(body, 64)?) == user {
                ports.push(u16::from_be_bytes(field(body, 4)?));
            }
            rest = rest.get(length.next_multiple_of(4) as usize..).unwrap_or_default();
        }
    }
}

/// The same, among the first lines of the kernel's list.
fn look_up(list: impl Read, aim: SocketAddrV4, user: u32) -> io::Result<Vec<u16>> {
    let aim = format!("{:08X}:{:04X}", u32::from_ne_bytes(aim.ip().octets()), aim.port());
    let port_of = |line: &String| match Vec::from_iter(line.split_whitespace())[..] {
        [_, from, to, _, _, _, _, owner, ..] if to == aim && owner.parse() == Ok(user) => {
            u16::from_str_radix(from.split_once(':')?.1, 16).ok()
        }
        _ => None,
    };
    let lines: io::Result<Vec<_>> = BufReader::new(list).lines().take(MOST_LISTED).collect();
    Ok(lines?.iter().filter_map(port_of).collect())
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};

    use super::*;

    #[test]
    fn a_socket_is_found_either_way_but_only_as_its_users() {
        let [a, b, c, ..] = crate::random().to_le_bytes();
        let (aim, user) =
            (SocketAddrV4::new([127, a, b, c & 0xfe].into(), 9), rustix::process::geteuid().as_raw());
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        socket.connect(aim).unwrap();
        assert_eq!(aimed_at(aim, user).unwrap(), [socket.local_addr().unwrap().port()]);
        assert!(aimed_at(aim, user + 1).unwrap().is_empty());
        let line =
            format!("7: 0100007F:A001 {:08X}:0009 01 0:0 0:0 0 5 0", u32::from_ne_bytes(aim.ip().octets()));
        assert_eq!([5, 6].map(|user| look_up(line.as_bytes(), aim, user).unwrap()), [vec![0xA001], vec![]]);
    }

    #[test]
    fn a_stranger_with_many_sockets_does_not_make_a_host_read_them_all() {
        let mut list = io::repeat(b'\n').take(1 << 20);
        look_up(&mut list, SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1), 0).unwrap();
        assert!(list.limit() > 1 << 19);
    }
}
