//! Between the lines of a hosts file and the protocol's [`Roster`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use warpsim_recovery::{HostId, Location, Roster, RosterVersion};
use warpsim_transport::{Host, Hosts};

/// What has become of a hosts file since the launch. It goes with a list of all lines that the file has ever had.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edits {
    /// That of the roster which they lead to.
    pub version: RosterVersion,
    /// The hosts whose lines are gone.
    pub removed: BTreeSet<HostId>,
}

/// A lone host has no line.
pub(crate) fn roster_of(hosts: Option<&Hosts>, Edits { version, removed }: &Edits) -> Arc<Roster> {
    let machines = hosts.map_or(vec![HostId(0)], Hosts::machines);
    let voters =
        BTreeSet::from_iter((0..machines.len() as u32).map(HostId).filter(|host| !removed.contains(host)));
    let line = |host: HostId| hosts.map(|hosts| &hosts[host]);
    let rack_name = |host| line(host)?.rack.as_ref();
    let mut racks = BTreeMap::from_iter(voters.iter().rev().map(|&host| (rack_name(host), host)));
    // Machines whose rack is not named may be in any. But unless two are named, the best guess is that they are in one of their own.
    if racks.keys().flatten().count() > 1 {
        racks.remove(&None);
    }
    let locate = |(host, machine)| (host, Location { machine, rack: racks.get(&rack_name(host)).copied() });
    Arc::new(Roster {
        version: *version,
        locations: (0..).map(HostId).zip(machines).map(locate).collect(),
        lines: hash_lines(voters.iter().copied().filter_map(line)),
        voters,
        addresses: postcard::to_stdvec(&hosts).expect("it is plain data"),
    })
}

/// What a roster was made of.
pub(crate) fn lines_of(roster: &Roster) -> Option<(Hosts, Edits)> {
    let removed = roster.locations.keys().copied().filter(|host| !roster.voters.contains(host)).collect();
    Some((
        postcard::from_bytes::<Option<_>>(&roster.addresses).ok()??,
        Edits { version: roster.version, removed },
    ))
}

/// Ports are left out, since a launcher may draw others each time.
fn hash_lines<'h>(hosts: impl Iterator<Item = &'h Host>) -> u64 {
    let lines = Vec::from_iter(hosts.map(|host| (&host.name, &host.rack)));
    let hash = blake3::hash(&postcard::to_stdvec(&lines).expect("it is plain data"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn racks(text: &str) -> Vec<Option<u32>> {
        let roster = roster_of(Some(&text.parse().unwrap()), &Edits::default());
        roster.locations.values().map(|at| at.rack.map(|rack| rack.0)).collect()
    }

    #[test]
    fn a_machine_whose_rack_is_not_named_does_not_pass_for_a_second_rack_among_named_ones() {
        assert_eq!(racks("a rack=x\nb\nc rack=y\nd rack=x"), [Some(0), None, Some(2), Some(0)]);
        assert_eq!(racks("a rack=x\nb\nc"), [Some(0), Some(1), Some(1)]);
    }
}
