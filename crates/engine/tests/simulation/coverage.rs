//! The situations that the seeds must reach for the test to mean anything.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use warpsim_engine::worker::Activity;

use crate::tangle::Witness;

/// Fewer seeds than this, and a situation is reached by luck.
const ENOUGH: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Situation {
    RollbackCascade,
    /// An event that ran again sent what it had sent before.
    RepeatedSend,
    WokenByAntiMessage,
    WokenByStraggler,
    /// A server rolled back, and its client had the acknowledgement again.
    ReplayedAcknowledgement,
    RealBug,
    RealPanic,
    /// Two LPs were suspended at the same picosecond, and nothing could have woken either.
    TwoRealBugsAtOnce,
    /// An LP was suspended for good, but after the last real event.
    BugAfterTheEnd,
    /// A maintenance event ran after the last real event, and would have sent another.
    RevivalAfterTheEnd,
    NoRealEvents,
    MemoryLimit,
    Relay,
    PlannedCut,
    RequestedCut,
    DividedByLoad,
    StolenTask,
    /// Blocks were split or merged.
    Recut,
    /// They were merged as for one worker, and then cut as before.
    Unmerged,
    /// A worker stalled in the middle of another's task.
    StalledThief,
    /// A host closed many rounds while one of its workers was asleep or stalled, and then that one worked again.
    ReturnAfterAbsence,
    SoloRound,
    /// A full round came straight after a solo one, of which the other workers knew nothing.
    FullRoundAfterSolo,
    /// A host stood still until a frame came.
    ParkedRound,
    /// A worker kept a round open until a report came.
    Listening,
    /// A link had only a part of a frame at the end of its turn.
    PartialFrame,
    /// A handler read a port whose later credits had been counted early.
    AuditWithCreditsCountedEarly,
    /// Such a credit had to happen in its turn after all, because its LP began to wait.
    RecalledCredit,
    FailureWithCreditsCountedEarly,
    /// A switch took a packet in its narrow form, with no call of the handler.
    Hop,
    /// A long window was undone: on a lone host, between hosts, and after a failure in it.
    BlocksReloaded,
    HostsReloaded,
    FailureInLongWindow,
    /// One was refused or cut short for want of memory.
    LongWindowAtMemoryLimit,
    /// Events of one were kept: on a lone host, and between hosts.
    LongWindowOfBlocks,
    LongWindowOfHosts,
    Resume,
    // Only the seeds that have extras reach the rest.
    Advance,
    Lanes,
    /// A packet and a credit were sent with keys that others had.
    ReusedKey,
    FailedFastPath,
    FailedFinish,
    // Only the wild ones reach these.
    SlowGuess,
    LargeGuess,
    UnreadableGuess,
    WindowGivenUp,
    /// An endless storm was safe by lookahead, and lay past a real bug.
    StormAfterBug,
    Errands,
}

/// How many seeds reached each situation that was looked for.
#[derive(Default)]
pub struct Coverage {
    situations: BTreeMap<Situation, u64>,
}

impl Coverage {
    /// For the coverage of one seed.
    pub fn note(&mut self, situation: Situation, was_reached: bool) {
        *self.situations.entry(situation).or_default() |= u64::from(was_reached);
    }

    pub fn note_activity(&mut self, activity: &Activity) {
        self.note(Situation::RollbackCascade, activity.cascades > 0);
        self.note(Situation::RepeatedSend, activity.spared > 0);
        self.note(Situation::WokenByAntiMessage, activity.woken_by_anti_message > 0);
        self.note(Situation::WokenByStraggler, activity.woken_by_straggler > 0);
        self.note(Situation::MemoryLimit, activity.memory_stalls > 0 && activity.speculated > 0);
        self.note(Situation::StolenTask, activity.stolen > 0);
        self.note(Situation::Recut, activity.recuts > 0);
        self.note(Situation::Unmerged, activity.unmerged > 0);
    }

    /// For an epoch in which nothing but long windows can have run ahead.
    pub fn note_long_windows(&mut self, activity: &Activity, has_peers: bool) {
        let (is_kept, is_undone) = (activity.speculated > activity.rolled_back, activity.reloads > 0);
        self.note(Situation::BlocksReloaded, is_undone && !has_peers);
        self.note(Situation::HostsReloaded, is_undone && has_peers);
        self.note(Situation::FailureInLongWindow, is_undone && activity.suspensions > 0);
        self.note(Situation::LongWindowAtMemoryLimit, activity.memory_stalls > 0 && activity.speculated > 0);
        self.note(Situation::LongWindowOfBlocks, is_kept && !has_peers);
        self.note(Situation::LongWindowOfHosts, is_kept && has_peers);
    }

    pub fn note_witness(&mut self, witness: &Witness) {
        self.note(Situation::ReplayedAcknowledgement, witness.replayed_acknowledgement);
        self.note(Situation::AuditWithCreditsCountedEarly, witness.audited_ahead);
        self.note(Situation::RecalledCredit, witness.recalled);
        self.note(Situation::FailureWithCreditsCountedEarly, witness.failed_ahead);
        self.note(Situation::Hop, witness.hopped);
        self.note(Situation::Advance, witness.advanced);
        self.note(Situation::Lanes, witness.dealt);
        self.note(Situation::ReusedKey, witness.reused_key);
        self.note(Situation::Errands, witness.had_errands);
    }

    pub fn merge(&mut self, other: Self) {
        other
            .situations
            .into_iter()
            .for_each(|(situation, seeds)| *self.situations.entry(situation).or_default() += seeds);
    }

    pub fn assert_complete(&self, situations: RangeInclusive<Situation>) {
        let (count, noted) = (
            *situations.end() as usize + 1 - *situations.start() as usize,
            self.situations.range(situations),
        );
        assert_eq!(noted.clone().count(), count, "some situations were never looked for");
        for (situation, &seeds) in noted {
            assert!(seeds >= ENOUGH, "only {seeds} seeds reached {situation:?}");
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.situations.iter().try_for_each(|(situation, seeds)| writeln!(f, "{seeds:>9} {situation:?}"))
    }
}
