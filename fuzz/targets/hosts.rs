//! The hosts file, and the certificates that are made from its names. No name is looked up.

#![no_main]

use std::sync::LazyLock;

use warpsim_fuzz::sow;
use warpsim_transport::{Credentials, Host, Hosts, Secret};

static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| Credentials::derive(&Secret::generate()));
const SEED: &[u8] = b"a\n\n# spare\nb.example:9000 slots=8 rack=r1\na\n[::1]:80\n::1\n10.0.0.1\n";

libfuzzer_sys::fuzz_target!(init: sow([SEED.to_vec()]), |input: &[u8]| run(input));

fn line(host: &Host) -> String {
    let address = if let [port] = host.ports[..] { host.name.with_port(port) } else { host.name.to_string() };
    format!("{address} {}\n", host.rack.as_ref().map(|rack| format!("rack={rack}")).unwrap_or_default())
}

fn run(input: &[u8]) {
    let Ok(hosts) = String::from_utf8_lossy(input).parse::<Hosts>() else { return };
    assert_eq!(hosts.machines().len(), hosts.0.len());
    let written: String = hosts.0.iter().map(line).collect();
    assert_eq!(written.parse().as_ref(), Ok(&hosts));
    CREDENTIALS.certificate(vec![hosts.0[0].name.to_string()]);
}
