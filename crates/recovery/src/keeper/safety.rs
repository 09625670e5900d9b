//! The one test of safety: whether all that must survive has its copies without certain hosts.
//!
//! A commit asks it without any, and a hand-over without the hosts that are leaving. Pruning follows commits. Only listed members
//! count, and only for what the [ledger](super::ledger) has seen them hold.

use std::collections::BTreeSet;

use super::ledger::{Item, Ledger};
use super::presence::Presence;
use crate::batch::Purpose;
use crate::{Config, HostId, Plan, Spread};

/// The answers of the test. They are "no" until it has been made.
#[derive(Default)]
pub(super) struct Safety {
    /// Whether the checkpoints that the epoch records have all their copies, and so have their rows.
    pub may_commit: bool,
    /// The leavers that have nothing which the others could not do without, once it has recorded one.
    pub dispensable: BTreeSet<HostId>,
}

struct Test<'a> {
    presence: &'a Presence,
    config: &'a Config,
    without: &'a BTreeSet<HostId>,
    /// How far apart the other listed hosts are, whether or not they answer.
    wanted: Spread,
}

impl Safety {
    pub fn of(ledger: &Ledger, plan: &Plan, presence: &Presence, config: &Config) -> Self {
        let (mut items, nobody) = (ledger.items(plan, presence, config), BTreeSet::new());
        let [with_all, without_leavers] = [&nobody, &presence.leavers].map(|without| {
            let wanted = config.spread(config.hosts().filter(|host| !without.contains(host)));
            Test { presence, config, without, wanted }
        });
        let may_commit = with_all.passes_epoch(plan)
            && items.iter().all(|item| item.purpose != Purpose::Rows || with_all.passes(item));
        let mut dispensable = &presence.leavers & &presence.known;
        if !dispensable.is_empty() {
            let is_epoch_safe = without_leavers.passes_epoch(plan);
            items.retain(|item| item.purpose != Purpose::Origin && !without_leavers.passes(item));
            dispensable.retain(|&host| is_epoch_safe && !ledger.may_have(host, &items));
        }
        Self { may_commit, dispensable }
    }
}

impl Test<'_> {
    fn counts(&self, host: HostId) -> bool {
        self.config.is_voter(host) && self.presence.is_member(host) && !self.without.contains(&host)
    }

    fn are_enough(&self, hosts: impl Iterator<Item = HostId>) -> bool {
        let mut counted = hosts.filter(|&host| self.counts(host)).peekable();
        counted.peek().is_some() && self.config.spread(counted).covers(self.wanted)
    }

    fn passes(&self, Item { purpose, copies, .. }: &Item) -> bool {
        match purpose {
            Purpose::Spare => copies.iter().flatten().any(|&host| self.counts(host)),
            _ if self.config.shared_store => copies.contains(&None),
            _ => self.are_enough(copies.iter().flatten().copied()),
        }
    }

    /// Likewise for what the epoch writes itself.
    fn passes_epoch(&self, plan: &Plan) -> bool {
        self.config.shared_store
            || plan.working().all(|it| self.are_enough(it.replicas.iter().copied().chain([it.host])))
    }
}
