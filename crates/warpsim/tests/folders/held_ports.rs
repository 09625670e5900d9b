//! Another user who holds a host's ports before it starts does not keep it out of the run.

use std::net::TcpListener;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::desk::Desk;
use crate::other_users::{as_stranger, has_root};

/// A run of three hosts commits only if all of them take part.
fn commits_though_a_stranger_holds(
    named: &str,
    ports: impl Iterator<Item = u16> + Clone + Send,
    machines: &[usize],
) {
    if !has_root() {
        return;
    }
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    // Addresses of its own, so that no other test's ports are held.
    let [a, b, ..] = warpsim_transport::random().to_le_bytes();
    let names = [2, 3, 4].map(|last| format!("127.{}.{b}.{last}", a | 1));
    let places = machines
        .iter()
        .map(|&at| &*names[at])
        .flat_map(move |name| ports.clone().map(move |port| (name, port)));
    let _held = as_stranger(|| Vec::from_iter(places.filter_map(|place| TcpListener::bind(place).ok())));
    let desk = Desk::new();
    desk.write("hosts.txt", &names.map(|name| name + named).join("\n"));
    let run = desk.run("--hosts hosts.txt --launch env --workers 3 --out out --until 10us");
    assert_eq!(run.times("commit").last(), Some(&10));
}

#[test]
fn a_host_takes_part_though_all_its_ports_are_held() {
    commits_though_a_stranger_holds("", 7411..7427, &[2]);
}

#[test]
fn all_hosts_take_part_though_none_can_be_called_on_its_own_ports() {
    commits_though_a_stranger_holds("", 7411..7427, &[0, 1, 2]);
}

#[test]
fn a_host_takes_part_though_its_nearest_spare_ports_are_held_too() {
    commits_though_a_stranger_holds("", (7411..7427).chain(12_000..16_000), &[1]);
}

#[test]
fn a_host_takes_part_though_its_line_names_a_port_that_is_held() {
    commits_though_a_stranger_holds(":7411", 7411..7412, &[1]);
}

#[test]
fn all_hosts_take_part_though_their_lines_name_ports_that_are_held() {
    commits_though_a_stranger_holds(":7411", 7411..7412, &[0, 1, 2]);
}
