//! Naming hosts in a notice, however many they are.

use crate::HostId;

/// How many hosts are named.
const NAMED: usize = 5;

pub(crate) fn name_some(hosts: &[HostId]) -> String {
    let mut names = Vec::from_iter(hosts.iter().take(NAMED).map(HostId::to_string));
    names.extend((hosts.len() > NAMED).then(|| format!("and {} more", hosts.len() - NAMED)));
    names.join(", ")
}
