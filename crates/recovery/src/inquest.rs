//! What a leader makes of a trouble: whether to try again, with what caution, and who is to blame.

use warpsim_model::Time;

use crate::{Caution, HostId, Plan, Trouble};

/// How many faults in a row, with no commit between them, end the run.
const FAULT_LIMIT: u32 = 5;
/// And how many killed workers: a machine that is short of memory would kill them for ever.
const KILL_LIMIT: u32 = 100;

#[derive(Default)]
pub(crate) struct Inquest {
    suspect: Option<Suspect>,
    faults: u32,
    kills: u32,
}

pub(crate) enum Finding {
    /// Another epoch may do better. The `parties` may have spoilt this one.
    Recover {
        why: String,
        parties: Vec<HostId>,
    },
    GiveUp(String),
}

/// An event whose handler ran away.
#[derive(Clone, Copy)]
struct Suspect {
    time: Time,
    /// Whether it did so without speculation too. It may still not be the run's first bug, or lie
    /// past the run's end, so everything before it is committed before its last try.
    repeated: bool,
}

impl Inquest {
    pub fn examine(&mut self, plan: &Plan, host: HostId, trouble: Trouble) -> Finding {
        let (why, parties) = match trouble {
            Trouble::Mishap(why) => (why, Vec::new()),
            Trouble::Fault(why) => {
                self.faults += 1;
                if self.faults == FAULT_LIMIT {
                    return Finding::GiveUp(format!("{host} has failed {FAULT_LIMIT} times running: {why}"));
                }
                (why, vec![host])
            }
            Trouble::Killed(why) => {
                self.kills += 1;
                if self.kills == KILL_LIMIT {
                    return Finding::GiveUp(format!("{host}: {why}, again and again; is memory short?"));
                }
                (why, Vec::new())
            }
            Trouble::Unreachable(peer) => (format!("it can't reach {peer}"), vec![host, peer]),
            Trouble::Fatal(why) => return Finding::GiveUp(why),
            Trouble::Runaway { time, why } => {
                if plan.caution.is_some() && time == plan.start() {
                    return Finding::GiveUp(why);
                }
                self.suspect = Some(Suspect { time, repeated: plan.caution.is_some() });
                (
                    format!("a handler ran away at {time}, which will be passed without speculation"),
                    Vec::new(),
                )
            }
        };
        Finding::Recover { why, parties }
    }

    pub fn note_commit(&mut self) {
        (self.faults, self.kills) = (0, 0);
    }

    /// How an epoch that begins at `start` is to approach the suspect, unless that has been passed.
    pub fn caution(&mut self, start: Time) -> Option<Caution> {
        self.suspect = self.suspect.filter(|suspect| suspect.time >= start);
        let Suspect { time, repeated } = self.suspect?;
        Some(Caution { until: if repeated && start < time { time } else { time + Time(1) } })
    }
}
