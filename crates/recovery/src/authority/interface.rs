//! What a leader asks of the run's authority, whichever that is.

use std::time::Duration;

use warpsim_catalog::{CommitDelta, RunId};

use super::{Heard, Holdup};
use crate::context::Context;
use crate::epoch::Epoch;
use crate::followers::Followers;
use crate::message::{Latest, Term};
use crate::past::RunState;
use crate::{Config, timeouts};

/// The methods that are provided suit an authority which has each commit from the members' records, and is asked nothing.
pub(crate) trait Authority {
    /// The run's id, and any last commit that the epoch's plan may not know of. `otherwise` is the id that the run has in its
    /// store, or else by its disks, or else a new one.
    fn read(
        &mut self,
        otherwise: RunId,
        _: &mut Epoch,
        _: &Heard,
        _: &mut Context,
    ) -> Result<Latest, Holdup> {
        Ok(Latest { run: otherwise, ..Latest::default() })
    }

    /// How many hosts' disks must be read, if too few have caught up.
    fn disks_to_read(&self, _: &Config) -> usize {
        0
    }

    /// A start listens for all hosts, until half of so many have been in an epoch that has done so.
    fn listeners(&self, heard: &Heard, _: &Config) -> usize {
        heard.hosts.len()
    }

    /// Reads it again, if it may have been changed from outside since the epoch has `known` this.
    fn confirm(&mut self, known: Latest, _: &mut Epoch, _: &mut Context) -> Result<Latest, Holdup> {
        Ok(known)
    }

    /// Whether it would [take](Self::take) a commit now.
    fn is_ready(&self, _: &Epoch, _: &Context) -> bool {
        true
    }

    /// Takes the epoch's next commit, if there is one, and returns one that it has taken. It is repeated until it does.
    fn take(&mut self, epoch: &Epoch, cx: &mut Context) -> Option<CommitDelta> {
        epoch.next_commit(cx.config).cloned()
    }

    /// Whether it lets the epoch print a line now.
    fn grants_lease(&self, _: &Epoch, _: &Context) -> bool {
        true
    }

    /// The term by which the leader is ranked, if its `own` count has come to this.
    fn term(&self, own: Option<Term>, _: &Config) -> Option<Term> {
        own
    }

    /// The last commit that it has told of.
    fn last_commit(&self) -> Option<&CommitDelta> {
        None
    }

    fn hear_answer(&mut self, _request: u64, _: Result<RunState, String>, _: &mut Context) {}

    /// Why its requests fail, if they do, and since when.
    fn failure(&self) -> Option<(&str, Duration)> {
        None
    }

    /// Whether they have for so long that the followers are to try too.
    fn has_long_failed(&self, now: Duration) -> bool {
        self.failure().is_some_and(|(_, since)| now - since >= timeouts::HOLDUP_NOTICE)
    }

    /// Whether it answers other hosts, and still not this one.
    fn fails_only_here(&mut self, _: &Followers) -> bool {
        false
    }
}
