//! Which copies are lacking, and who is to make them.

use std::collections::BTreeMap;

use super::ledger::Item;
use super::presence::Presence;
use crate::batch::{Purpose, Transfer};
use crate::replicas::Placement;
use crate::{Config, HostId, Plan};

/// A transfer names no more sources than this.
const MOST_SOURCES: usize = 5;

/// Rows that the epoch has inherited are on no host that answers.
pub(crate) struct RowsAreGone;

/// Every copy that these items lack, with the host that is to make it.
pub(super) fn of(
    items: Vec<Item>,
    plan: &Plan,
    presence: &Presence,
    config: &Config,
) -> Result<Vec<(Purpose, HostId, Transfer)>, RowsAreGone> {
    let (placement, mut placed) = (Placement::among(&presence.members), BTreeMap::new());
    let mut listed = Vec::from_iter(presence.members.iter().filter(|member| member.is_listed));
    // Spare hosts come and go.
    if listed.iter().any(|member| member.workers > 0) {
        listed.retain(|member| member.workers > 0);
    }
    let (mut in_turn, mut shortfalls) = (listed.iter().map(|member| member.host).cycle(), Vec::new());
    for Item { purpose, files, holders, copies } in items {
        let mut from = Vec::from_iter(holders.iter().flatten().copied());
        from.retain(|host| presence.sources.contains(host));
        from.sort_by_key(|&host| !presence.is_member(host));
        from.truncate(MOST_SOURCES);
        let members = Vec::from_iter(copies.iter().flatten().copied().filter(|&it| presence.is_member(it)));
        let targets = match purpose {
            Purpose::Spare if members.iter().any(|&host| config.is_voter(host)) => continue,
            Purpose::Spare => Vec::from_iter(in_turn.next()),
            _ if copies.contains(&None) => continue,
            _ if config.shared_store => {
                vec![members.first().copied().or_else(|| in_turn.next()).unwrap_or(plan.leader)]
            }
            _ => placed.entry(members).or_insert_with_key(|it| placement.further_holders(it)).clone(),
        };
        for host in targets {
            if !from.is_empty() || holders.contains(&None) {
                shortfalls.push((purpose, host, Transfer { files, from: from.clone() }));
            } else if purpose.is_vital() {
                return Err(RowsAreGone);
            }
        }
    }
    Ok(shortfalls)
}
