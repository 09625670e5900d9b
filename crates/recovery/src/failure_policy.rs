//! What a leader makes of a failure: whether to try again, how cautiously, and who may be to blame.

use warpsim_model::Time;

use crate::{Failure, HostId, Plan};

/// How many crashes with no checkpoint between them end the run.
const CRASH_LIMIT: u32 = 5;
/// And how many killed workers: a machine that is short of memory would kill them for ever.
const KILL_LIMIT: u32 = 100;

#[derive(Default)]
pub(crate) struct FailurePolicy {
    /// The time of an event whose handler ran away, and whether it did so without speculation too. Even then
    /// it may lie past the run's end or its first bug, so everything before it is committed before its last try.
    runaway: Option<(Time, bool)>,
    crashes: u32,
    kills: u32,
    /// How many failures that some host may be to blame for there have been since the last checkpoint.
    pub blamed: u32,
}

impl FailurePolicy {
    /// Returns what to tell the user and the hosts that may be to blame, or else why the run must end.
    pub fn examine(
        &mut self,
        plan: &Plan,
        host: HostId,
        failure: Failure,
    ) -> Result<(String, Vec<HostId>), String> {
        self.crashes += u32::from(matches!(failure, Failure::Crashed(_)));
        self.kills += u32::from(matches!(failure, Failure::Killed(_)));
        match failure {
            Failure::Fatal(why) => Err(why),
            Failure::Crashed(why) if self.crashes == CRASH_LIMIT => {
                Err(format!("{host} has failed {CRASH_LIMIT} times running: {why}"))
            }
            Failure::Killed(why) if self.kills == KILL_LIMIT => {
                Err(format!("{host}: {why}, again and again; is memory short?"))
            }
            Failure::Runaway { time, why } if plan.cautious_until.is_some() && time == plan.start() => {
                Err(why)
            }
            Failure::Runaway { time, .. } => {
                self.runaway = Some((time, plan.cautious_until.is_some()));
                Ok((
                    format!("a handler ran away at {time}, which will be passed without speculation"),
                    Vec::new(),
                ))
            }
            Failure::Transient(why) | Failure::Killed(why) => Ok((why, Vec::new())),
            Failure::Crashed(why) => Ok((why, vec![host])),
            Failure::Unreachable(peer) => Ok((format!("it can't reach {peer}"), vec![host, peer])),
        }
    }

    pub fn note_checkpoint(&mut self) {
        (self.crashes, self.kills, self.blamed) = (0, 0, 0);
    }

    /// The [`Plan::cautious_until`] of an epoch that begins at `start`.
    pub fn cautious_until(&mut self, start: Time) -> Option<Time> {
        self.runaway = self.runaway.filter(|&(time, _)| time >= start);
        let (time, is_repeated) = self.runaway?;
        Some(if is_repeated && start < time { time } else { Time(time.0.saturating_add(1)) })
    }
}
