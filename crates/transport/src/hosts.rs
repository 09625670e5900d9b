//! The hosts file: one `name` or `name:port` on each line, which may end in `rack=NAME`. A name may have ranges,
//! as in `node[01-04]`.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv6Addr, ToSocketAddrs};
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use serde::{Deserialize, Serialize};
use warpsim_catalog::HostId;

use crate::host_ranges::{self, MOST_HOSTS};

/// How the refusal of one machine under two names ends.
pub const ALIAS_ADVICE: &str =
    "so one disk would count as two: write a machine's name the same way on each of its lines";
/// Names are looked up in turn for this long, and then so many at once.
const QUICK_LOOKUPS: Duration = Duration::from_millis(500);
const LOOKUPS_AT_ONCE: usize = 128;

/// A machine's name or IP address. It is validated so that it can't be mistaken for an option, a path or shell syntax,
/// so it is safe to put into a command.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct HostName(String);

impl TryFrom<String> for HostName {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let is_dns_name = name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
        if is_dns_name || name.parse::<Ipv6Addr>().is_ok() {
            return Ok(Self(name));
        }
        Err(format!(
            "{name:?} is not a host name, which starts with a letter or a digit, and has only those, \
             \"-\", \"_\" and \".\""
        ))
    }
}

impl fmt::Display for HostName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl HostName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// `name:port`, with an IPv6 address in brackets.
    pub fn with_port(&self, port: u16) -> String {
        if self.0.contains(':') { format!("[{self}]:{port}") } else { format!("{self}:{port}") }
    }

    /// What to tell a user who has listed one machine under this name and the other.
    pub(crate) fn one_machine_with(&self, other: &Self, address: IpAddr) -> String {
        format!("{self} and {other} both stand for {address}, {ALIAS_ADVICE}")
    }

    /// Looks the name up, which may block. It prefers an address that other machines can reach, and then IPv4.
    pub(crate) fn resolve(&self) -> io::Result<IpAddr> {
        self.resolve_preferring(None)
    }

    /// Likewise, but of several that are as good it takes this one, since a name server may list them in turn.
    pub(crate) fn resolve_preferring(&self, last: Option<IpAddr>) -> io::Result<IpAddr> {
        let addresses = (self.as_str(), 0).to_socket_addrs()?.map(|address| address.ip());
        let best = addresses.min_by_key(|address| {
            let is_link_local = matches!(address, IpAddr::V6(address) if address.is_unicast_link_local());
            (is_link_local, address.is_loopback(), address.is_ipv6(), Some(*address) != last)
        });
        best.ok_or_else(|| io::Error::other("the name has no address"))
    }
}

/// One line of the hosts file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The machine that it runs on.
    pub name: HostName,
    /// It listens on the first of these ports that is free, and its peers look for it on all of them.
    /// There is just one if the user has chosen it.
    pub ports: Vec<u16>,
    /// The rack that its machine is in, if that is known.
    pub rack: Option<String>,
}

impl Host {
    /// The port that the user has chosen, if any.
    pub fn named_port(&self) -> Option<u16> {
        if let [port] = self.ports[..] { Some(port) } else { None }
    }
}

/// Every host of a run, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosts(pub Vec<Host>);

impl Hosts {
    /// Where the ports begin for lines that give none.
    pub(crate) const DEFAULT_PORT: u16 = 7411;
    /// How many ports a host can choose from, before it turns to its spare ones.
    pub const PORT_CHOICES: usize = 16;

    /// Gives each host that has no port its own choice of ports, counting up from `first_port`.
    pub fn with_automatic_ports(mut hosts: Vec<Host>, first_port: u16) -> Result<Self, String> {
        let (mut chosen, mut by_machine) = (HashSet::new(), HashMap::<_, Vec<&mut Host>>::new());
        for host in &mut hosts {
            if let Some(&port) = host.ports.iter().find(|&&port| !chosen.insert((host.name.clone(), port))) {
                return Err(format!("{} is listed twice", host.name.with_port(port)));
            }
            by_machine.entry(host.name.clone()).or_default().push(host);
        }
        for (name, neighbours) in by_machine {
            let stride = neighbours.len();
            for (place, host) in neighbours.into_iter().enumerate().filter(|(_, host)| host.ports.is_empty())
            {
                let ports = (first_port..=u16::MAX).skip(place).step_by(stride);
                let unclaimed = ports.filter(|&port| !chosen.contains(&(name.clone(), port)));
                host.ports = unclaimed.take(Self::PORT_CHOICES).collect();
                if host.ports.is_empty() {
                    return Err(format!("{name} has more hosts than ports"));
                }
            }
        }
        if hosts.is_empty() { Err("it lists no host".into()) } else { Ok(Self(hosts)) }
    }

    /// For each host, the first host with the same name.
    pub fn machines(&self) -> Vec<HostId> {
        let mut first = HashMap::new();
        (0..).zip(&self.0).map(|(index, host)| *first.entry(&host.name).or_insert(HostId(index))).collect()
    }

    /// Fails if a name that is not among the `known` ones has no address, which may block. Nothing is held against it if
    /// no known name has one either, since this machine then uses other names than the hosts do.
    pub fn refuse_unknown_names(&self, known: &Self) -> Result<(), String> {
        let [listed, known] =
            [self, known].map(|hosts| HashSet::<_>::from_iter(hosts.0.iter().map(|host| &host.name)));
        let new = Vec::from_iter(listed.difference(&known).copied());
        let found =
            HashSet::<_>::from_iter(resolve_all(&new, HostName::resolve).into_iter().map(|(_, name)| name));
        match new.into_iter().find(|name| !found.contains(name)) {
            Some(name) if !resolve_all(&Vec::from_iter(known), HostName::resolve).is_empty() => {
                Err(format!("no address can be found for {name}"))
            }
            _ => Ok(()),
        }
    }

    /// Gives each machine the name that it has among the `listed` ones, if that is another for the same address. It may block.
    pub fn rename_as_in(&mut self, listed: &Self) {
        let [old, new] = [&*self, listed]
            .map(|hosts| HashSet::<_>::from_iter(hosts.0.iter().map(|host| host.name.clone())));
        let [gone, come] = [old.difference(&new), new.difference(&old)].map(Vec::from_iter);
        if gone.is_empty() || come.is_empty() {
            return;
        }
        let come = HashMap::<_, _>::from_iter(resolve_all(&come, HostName::resolve));
        for (address, name) in resolve_all(&gone, HostName::resolve) {
            if let Some(&new_name) = come.get(&address) {
                self.0
                    .iter_mut()
                    .filter(|host| host.name == *name)
                    .for_each(|host| host.name = new_name.clone());
            }
        }
    }

    /// Fails if two names stand for one address, which may block. That machine would count as two, and might be given
    /// all copies of a file. They can't be counted as one instead, since not every host need find the same addresses.
    pub fn refuse_aliases(&self) -> Result<(), String> {
        let mut seen = HashSet::new();
        let names = Vec::from_iter(self.0.iter().map(|host| &host.name).filter(|&name| seen.insert(name)));
        let found = resolve_all(&names, HostName::resolve);
        // Such a file makes one machine stand in for several on purpose.
        if found.iter().all(|(address, _)| address.is_loopback()) {
            return Ok(());
        }
        let mut names = HashMap::new();
        found.into_iter().try_for_each(|(address, name)| match names.insert(address, name) {
            Some(first) => Err(first.one_machine_with(name, address)),
            None => Ok(()),
        })
    }
}

impl std::ops::Index<HostId> for Hosts {
    type Output = Host;

    fn index(&self, host: HostId) -> &Host {
        &self.0[host.index()]
    }
}

impl FromStr for Hosts {
    type Err = String;

    /// Blank lines and comments are ignored.
    fn from_str(text: &str) -> Result<Self, String> {
        let (mut hosts, mut racks, mut spellings) = (Vec::new(), HashMap::new(), HashMap::new());
        for (number, line) in (1..).zip(text.lines()) {
            let line = line.split('#').next().unwrap_or_default().trim();
            let (address, rest) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
            if address.is_empty() {
                continue;
            }
            let found = parse_rack(rest).and_then(|rack| {
                if let Some(rack) = rack {
                    let plain = rack.trim_matches(|c: char| !c.is_alphanumeric()).to_lowercase();
                    if let Some(other) = spellings.insert(plain, rack).filter(|&other| other != rack) {
                        return Err(format!("the rack {rack:?} may be another spelling of {other:?}"));
                    }
                }
                let addresses = host_ranges::expand(address, MOST_HOSTS - hosts.len())?;
                addresses.iter().map(|address| parse_host(address, rack)).collect::<Result<Vec<_>, _>>()
            });
            for host in found.map_err(|why| format!("line {number}: {why}"))? {
                if let Some(rack) = &host.rack
                    && let Some(other) =
                        racks.insert(host.name.clone(), rack.clone()).filter(|other| other != rack)
                {
                    return Err(format!(
                        "line {number}: {} can't be in both rack {other} and rack {rack}",
                        host.name
                    ));
                }
                hosts.push(host);
            }
        }
        // A rack belongs to the machine, so one of a machine's lines is enough to name it.
        hosts.iter_mut().for_each(|host| host.rack = racks.get(&host.name).cloned());
        Self::with_automatic_ports(hosts, Self::DEFAULT_PORT)
    }
}

/// The addresses of those names that can be looked up. Each may take seconds, as when the first name server is down.
fn resolve_all<'n>(
    names: &[&'n HostName],
    resolve: impl Fn(&HostName) -> io::Result<IpAddr> + Copy + Send,
) -> Vec<(IpAddr, &'n HostName)> {
    let (began, mut found, mut rest) = (Instant::now(), Vec::new(), names);
    let find = move |name: &'n HostName| Some((resolve(name).ok()?.to_canonical(), name));
    while let Some((&name, later)) = rest.split_first().filter(|_| began.elapsed() < QUICK_LOOKUPS) {
        found.extend(find(name));
        rest = later;
    }
    for names in rest.chunks(LOOKUPS_AT_ONCE) {
        thread::scope(|scope| {
            let spawn =
                |name| thread::Builder::new().stack_size(256 << 10).spawn_scoped(scope, move || find(name));
            for (name, thread) in Vec::from_iter(names.iter().map(|&name| (name, spawn(name)))) {
                found.extend(thread.map_or_else(|_| find(name), |thread| thread.join().ok().flatten()));
            }
        });
    }
    found
}

/// The rack among the settings that follow a host's name. MPI's `slots=8` says nothing to warpsim, but any other word may
/// be meant as a host or a rack.
fn parse_rack(mut settings: &str) -> Result<Option<&str>, String> {
    let mut rack = None;
    while let Some(word) = settings.split_whitespace().next() {
        let (key, rest) = settings.split_once(['=', ':']).unwrap_or_default();
        let (value, rest) = rest.trim().split_once(char::is_whitespace).unwrap_or((rest.trim(), ""));
        match &*key.trim().to_lowercase() {
            "rack" if rack.is_none() && !value.is_empty() && !value.contains('=') => rack = Some(value),
            "rack" => return Err("a host is in one rack, which is written rack=NAME".into()),
            "slots" | "max_slots" | "max-slots" if value.parse::<u32>().is_ok() => {}
            _ => {
                return Err(format!(
                    "{word:?} is not understood: give each host a line of its own, which may end in rack=NAME"
                ));
            }
        }
        settings = rest;
    }
    Ok(rack)
}

fn parse_host(address: &str, rack: Option<&str>) -> Result<Host, String> {
    let is_bare_ipv6 = address.trim_matches(['[', ']']).parse::<Ipv6Addr>().is_ok();
    let (name, ports) = match address.rsplit_once(':').filter(|_| !is_bare_ipv6) {
        None => (address, Vec::new()),
        Some((name, port)) => match port.parse() {
            Ok(port @ 1..) => (name, vec![port]),
            _ => return Err(format!("{address:?} is neither a name nor name:port")),
        },
    };
    let rack = rack.map(str::to_owned);
    Ok(Host { name: name.trim_matches(['[', ']']).to_owned().try_into()?, ports, rack })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_on_one_machine_get_ports_of_their_own() {
        let hosts: Hosts = "a\n\n# spare\nb:9000 slots=8\na\n[::1]:7412\n::1".parse().unwrap();
        let first_choices = Vec::from_iter(hosts.0.iter().map(|host| host.name.with_port(host.ports[0])));
        assert_eq!(first_choices, ["a:7411", "b:9000", "a:7412", "[::1]:7412", "[::1]:7414"]);
        assert_eq!(hosts.0[1].ports, [9000]);
        assert!(hosts.0[0].ports.iter().all(|port| !hosts.0[2].ports.contains(port)));
        assert_eq!(hosts.machines(), [0, 1, 0, 3, 3].map(HostId));
    }

    #[test]
    fn runs_that_are_kept_apart_share_only_their_first_ports() {
        let ports = |_| {
            let mut hosts: Hosts = "a\na\nb:9000".parse().unwrap();
            hosts.keep_apart(&crate::Secret::generate());
            assert_eq!(Vec::from_iter(hosts.0.iter().map(|host| host.ports[0])), [7411, 7412, 9000]);
            let rest = HashSet::<_>::from_iter(hosts.0.iter().flat_map(|host| host.ports[1..].to_vec()));
            assert!(rest.len() == 30 && rest.iter().all(|port| (12_000..16_000).contains(port)));
            hosts.0[0].ports[1]
        };
        assert!(HashSet::<_>::from_iter((0..40).map(ports)).len() > 30);
    }

    #[test]
    fn a_line_may_name_the_rack_of_its_machine() {
        let hosts: Hosts = "a rack=r1\nb:9000 slots=8 rack=r2 # new\nc # rack=r3\na".parse().unwrap();
        let racks = Vec::from_iter(hosts.0.iter().map(|host| host.rack.as_deref()));
        assert_eq!(racks, [Some("r1"), Some("r2"), None, Some("r1")]);
    }

    #[test]
    fn no_word_of_a_line_is_passed_over() {
        for rest in
            ["rack = east", "Rack=east", "rack: east", "RACK:east slots = 8", "max-slots=4\track= east"]
        {
            let hosts: Hosts = format!("a {rest}").parse().unwrap();
            assert_eq!(hosts.0[0].rack.as_deref(), Some("east"), "{rest}");
        }
        for rest in
            ["east", "rack east", "zone=east", "rack=far east", "rack= slots=8", "slots=8 b", "\nb rack=East"]
        {
            assert!(format!("c rack=east\na {rest}").parse::<Hosts>().is_err(), "{rest}");
        }
    }

    #[test]
    fn ranges_and_commas_list_many_hosts_on_one_line() {
        let hosts: Hosts = "gpu_[08-10,12]:9000 rack=a\nr[1-2]n[1-2],head\n[::1]".parse().unwrap();
        let names = Vec::from_iter(hosts.0.iter().map(|host| host.name.as_str()));
        assert_eq!(
            names,
            ["gpu_08", "gpu_09", "gpu_10", "gpu_12", "r1n1", "r1n2", "r2n1", "r2n2", "head", "::1"]
        );
        assert!(hosts.0[..4].iter().all(|host| host.ports == [9000] && host.rack.as_deref() == Some("a")));
    }

    #[test]
    fn a_line_whose_hosts_are_unclear_or_too_many_is_refused() {
        for text in ["n[3-1]", "n[1-", "n[a-c]", "n[0-99999999999]", "n[0-999][0-999]", "a, b", "node1 node2"]
        {
            assert!(text.parse::<Hosts>().unwrap_err().starts_with("line 1: "), "{text}");
        }
    }

    #[test]
    fn one_machine_may_not_be_listed_under_two_names() {
        let is_refused = |text: &str| text.parse::<Hosts>().unwrap().refuse_aliases().is_err();
        assert!(is_refused("10.1.0.1\n10.1.0.2\n10.1.1:9000"));
        assert!(is_refused("localhost\nLOCALHOST\n10.1.0.2"));
        assert!(!is_refused("10.1.0.1\n10.1.0.2\n10.1.0.1:9000"));
        assert!(!is_refused("localhost\n127.0.0.1"));
    }

    #[test]
    fn names_that_are_slow_to_look_up_are_looked_up_together() {
        let hosts: Hosts =
            (1..=100).map(|last| format!("10.1.0.{last}\n")).collect::<String>().parse().unwrap();
        let slowly = |name: &HostName| {
            thread::sleep(Duration::from_secs(1));
            name.resolve()
        };
        let (names, began) = (Vec::from_iter(hosts.0.iter().map(|host| &host.name)), Instant::now());
        assert!(resolve_all(&names, slowly).len() == 100 && began.elapsed() < Duration::from_secs(90));
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "a:b", "a:0", ":80", "a:1\na:1", "a rack=", "a rack=1 rack=2", "a rack=1\na rack=2"]
        {
            assert!(text.parse::<Hosts>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_name_cannot_be_an_option_a_path_or_shell_syntax() {
        for name in ["-Fevil", "[-Fevil]", "-v:22", "..", "a/b", "a;b", "$(a)", "`a`", "a|b", "a:b:22", "~"] {
            assert!(name.parse::<Hosts>().is_err(), "{name}");
        }
    }
}
