//! Each host's part in keeping copies: it begins the batches that it is sent, and prunes.

use warpsim_catalog::{Inventory, Retention};
use warpsim_model::Time;

use crate::Action;
use crate::batch::Progress;
use crate::message::{Heartbeat, Work};
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct Holder {
    /// No later checkpoint on this disk has been committed: the epochs that took them could not, as long as this host was in them.
    /// The disk remembers it for the next start.
    may_be_committed: Option<Time>,
    pub is_listing_outdated: bool,
    /// The time of the latest file in its last listing.
    latest_file: Time,
    /// What it last pruned by, as the keeper sent it.
    pruned: Option<Retention>,
}

impl Holder {
    pub fn note_listing(&mut self, inventory: &Inventory) {
        self.may_be_committed.get_or_insert(inventory.uncommitted_after.unwrap_or(inventory.recorded));
        self.latest_file = inventory.files.iter().map(|file| file.checkpoint.time).max().unwrap_or_default();
    }

    /// Takes note that its epoch may commit any checkpoint up to this time.
    pub fn note_may_commit(&mut self, time: Time) {
        self.may_be_committed = self.may_be_committed.max(Some(time));
    }

    pub fn obey(&mut self, heartbeat: &Heartbeat, work: &mut Work, may_prune: bool, out: &mut Outbox) {
        for batch in &heartbeat.batches {
            if work.batches.get(&batch.purpose).is_none_or(|last| last.number < batch.number) {
                work.batches.insert(batch.purpose, Progress { number: batch.number, failed: None });
                out.act(Action::Copy(batch.clone()));
            }
        }
        if let Some(retention) = heartbeat.retention.filter(|&it| may_prune && self.would_gain(it)) {
            self.pruned = Some(retention);
            let may_be_committed = self.may_be_committed.unwrap_or(Time::MAX);
            out.act(Action::Prune(Retention { may_be_committed, ..retention }));
        }
    }

    /// Whether pruning might remove anything. It takes a listing, behind which the next record would wait.
    fn would_gain(&self, retention: Retention) -> bool {
        let is_news = match self.pruned {
            Some(last) if last.committed.is_some() && last.last_two.contains(&last.committed) => {
                Retention { committed: last.committed, ..retention } != last
            }
            last => last != Some(retention),
        };
        is_news && (retention.last_two[1].is_some() || self.latest_file > retention.latest_record)
    }
}
