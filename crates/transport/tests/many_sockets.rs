//! This test has a process to itself. It starts others, and each holds all of its parent's sockets for a moment, so another
//! test could find a port still taken that it had just let go.

use std::io::Read;
use std::process::{Command, Stdio};

use warpsim_catalog::HostId;
use warpsim_transport::{Credentials, Network, Secret};

/// The kernel lists sockets by their ports, so some of the paused copies are among the last.
#[tokio::test]
async fn a_paused_copy_is_found_among_tens_of_thousands_of_sockets() {
    // Each process keeps within the usual limit on open files.
    const HOLD: &str = "import socket, sys
sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(1000)]
for place, one in enumerate(sockets):
    try: one.bind((sys.argv[1], 1024 + 64 * place + int(sys.argv[2])))
    except OSError: pass
print(flush=True)
sys.stdin.read()";
    let [a, b, ..] = warpsim_transport::random().to_le_bytes();
    let hold = |number: u32| {
        let mut holder = Command::new("python3");
        holder.args(["-c", HOLD, &format!("127.{}.{b}.252", a | 1), &number.to_string()]);
        holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut holders = Vec::from_iter((0..40).map(hold));
    holders.iter_mut().for_each(|holder| holder.stdout.take().unwrap().read_exact(&mut [0]).unwrap());
    for _ in 0..20 {
        let [a, b, c, ..] = warpsim_transport::random().to_le_bytes();
        let hosts = format!("127.0.0.1:1\n127.{}.{b}.{}", a | 1, c % 200 + 50);
        let credentials = Credentials::derive(&Secret::generate());
        let copy = || Network::new(HostId(1), hosts.parse().unwrap(), &credentials, Vec::new()).unwrap();
        let _paused = copy().bind().await.unwrap();
        assert!(copy().bind().await.is_err(), "both copies listen");
    }
    holders.into_iter().for_each(|mut holder| _ = holder.wait());
}
