//! How a leader handles a failure: whether to try again, whether without speculation, and which hosts may be to blame.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

use crate::{HostId, Plan};

/// How many crashes with no checkpoint between them end the run, beyond one for each host that is quarantined.
const CRASH_LIMIT: u32 = 5;
/// How many killed workers end the run. Without a limit, machines that are short of memory would kill them for ever.
const KILL_LIMIT: u32 = 100;
/// A failure that any host may meet by chance is blamed on its host once this many epochs in a row have failed.
const CHANCE_LIMIT: u32 = 10;
/// With each handler that runs away on speculation, the multiple of its time that has none grows by this factor.
const CAUTION: u64 = 4;

/// Why an epoch can't go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// One that a new epoch cures, such as a missing file.
    Transient(String),
    /// A worker was killed or stopped from outside.
    Killed(String),
    /// One that may well recur on this host, such as a worker's crash outside any handler.
    Crashed(String),
    /// The link to this peer was closed.
    Disconnected(HostId),
    /// This peer does not answer.
    Unreachable(HostId),
    /// This peer's files can't be seen in the shared store. A host that sees only its own names itself.
    Unshared(HostId),
    /// A handler *ran away*: it looped, blocked, aborted or took too much memory.
    Runaway {
        /// The time of its event.
        time: Time,
        /// What to tell the user, if speculation is not to blame.
        why: String,
    },
    /// A hop or an `advance` failed, no later than this time. Only the model's handler can tell whether the design is at fault.
    FastPath(Time),
    /// One that every epoch would meet.
    Fatal(String),
    /// A call on one of this host's files has not returned in so long, though its disk answers.
    Hung(HostId, Duration, String),
}

impl Failure {
    /// Whether it counts against a host the first time. Others may be chance, or nobody's fault.
    pub(crate) fn is_sign_of_sickness(&self) -> bool {
        matches!(self, Self::Crashed(_) | Self::Unreachable(_) | Self::Unshared(_) | Self::Hung(..))
    }
}

/// The failures since the last checkpoint. Heartbeats carry it, since a leader that is to blame is replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FailureCounts {
    failures: u32,
    /// Those that some host may be to blame for.
    pub blamed: u32,
    crashes: u32,
    kills: u32,
}

#[derive(Default)]
pub(crate) struct FailurePolicy {
    /// The time of an event whose handler ran away, and whether it did so without speculation too. Even then
    /// it may lie past the run's end or its first bug, so everything before it is committed before its last try.
    runaway: Option<(Time, bool)>,
    /// How often a handler has run away while speculation was allowed.
    speculative_runaways: u32,
    pub failure_counts: FailureCounts,
}

impl FailurePolicy {
    pub fn new(failure_counts: FailureCounts) -> Self {
        Self { runaway: None, speculative_runaways: 0, failure_counts }
    }

    /// Returns what to tell the user and the hosts that may be to blame, or else why the run must end. So many
    /// crashes and kills are `excused`, since they may have been those of sick hosts that are now left out.
    pub fn examine(
        &mut self,
        plan: &Plan,
        host: HostId,
        failure: Failure,
        excused: u32,
    ) -> Result<(String, Vec<HostId>), String> {
        let FailureCounts { failures, crashes, kills, .. } = &mut self.failure_counts;
        *failures = failures.saturating_add(1);
        *crashes = crashes.saturating_add(matches!(failure, Failure::Crashed(_)).into());
        *kills = kills.saturating_add(matches!(failure, Failure::Killed(_)).into());
        let unless_by_chance =
            |hosts: &[HostId]| if *failures >= CHANCE_LIMIT { hosts.to_vec() } else { Vec::new() };
        match failure {
            Failure::Fatal(why) => Err(why),
            Failure::Crashed(why) if *crashes >= CRASH_LIMIT + excused => {
                Err(format!("workers have failed {crashes} times running, last on {host}: {why}"))
            }
            Failure::Killed(why) if *kills >= KILL_LIMIT + excused => {
                Err(format!("{host}: {why}, again and again; is memory short?"))
            }
            Failure::Runaway { time, why }
                if time == plan.start() && plan.conservative_until == Some(after(time)) =>
            {
                Err(why)
            }
            Failure::Runaway { time, .. } => {
                self.runaway = Some((time, plan.conservative_until.is_some()));
                self.speculative_runaways += u32::from(plan.conservative_until.is_none());
                Ok((
                    format!("a handler ran away at {time}, which will be passed without speculation"),
                    Vec::new(),
                ))
            }
            Failure::FastPath(time) => {
                self.runaway = Some((time, false));
                self.speculative_runaways += 1;
                Ok((format!("an event failed by {time}, so that stretch is run again with care"), Vec::new()))
            }
            Failure::Transient(why) | Failure::Killed(why) => Ok((why, unless_by_chance(&[host]))),
            Failure::Disconnected(peer) => {
                Ok((format!("its link to {peer} was closed"), unless_by_chance(&[host, peer])))
            }
            Failure::Crashed(why) => Ok((why, vec![host])),
            Failure::Hung(culprit, _, why) => Ok((why, vec![culprit])),
            Failure::Unreachable(peer) => Ok((format!("it can't reach {peer}"), vec![host, peer])),
            Failure::Unshared(peer) => {
                let whose = if peer == host { "the other hosts".into() } else { peer.to_string() };
                let why = format!(
                    "it can't see the files of {whose} in --store; is that mounted on every machine?"
                );
                Ok((why, vec![host, peer]))
            }
        }
    }

    /// The [`Plan::conservative_until`] of an epoch that begins at `start`.
    pub fn conservative_until(&mut self, start: Time) -> Option<Time> {
        let until = match self.runaway? {
            (time, true) if start < time => time,
            (time, true) => after(time),
            // A handler that runs away on speculation will do so again, and each time may cost `--handler-limit`. So
            // the first is only passed, and each later one holds speculation off for a greater multiple of its time.
            (time, false) => {
                let factor = CAUTION.saturating_pow(self.speculative_runaways.saturating_sub(1));
                Time(after(time).0.saturating_mul(factor))
            }
        };
        self.runaway = self.runaway.filter(|_| until > start);
        self.runaway.and(Some(until))
    }
}

fn after(time: Time) -> Time {
    time.saturating_add(Time(1))
}
