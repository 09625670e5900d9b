//! Which hosts are so slow that the run is faster without them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::message::Work;
use crate::{HostId, Plan};

/// Half of the loss at which a [`Lag`] takes its second step. The first is any starvation at all.
const FIRST_STEP: Duration = Duration::from_millis(150);
/// A host is relieved at this lag: 0.6 s, or about what a new epoch costs.
const INTOLERABLE: u8 = 3;
/// Each relief doubles the loss that the next one takes, and the rest that it brings, up to so many times.
const MOST_DOUBLINGS: u8 = 4;
/// If more than one host in this many is slow, the trouble is not theirs.
const FEW: usize = 4;
/// A host rests this long for each that works, by when doing without it has cost more than a new trial.
const REST: Duration = Duration::from_secs(10);
/// A host that falls silent twice in this time, and not because it restarted, is being paused.
const RELAPSE: Duration = Duration::from_secs(10);

/// The time that a host has lost lately by starving its workers, on a scale that doubles at each step
/// and so seldom changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lag(u8);

impl Lag {
    pub fn of(lost: Option<Duration>) -> Self {
        let steps = lost.map_or(0, |lost| (lost.as_millis() / FIRST_STEP.as_millis()).max(1).ilog2() + 1);
        Self((steps as u8).min(INTOLERABLE + MOST_DOUBLINGS))
    }
}

/// What a slow leader passes on to its heir.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Legacy {
    pub resting: Vec<HostId>,
    pub doublings: u8,
    /// How many hosts are to work.
    pub working: u32,
}

#[derive(Default)]
pub(crate) struct Relief {
    /// The hosts that are relieved, each with the time when it is to be tried again.
    resting: BTreeMap<HostId, Duration>,
    doublings: u8,
    /// When each host last fell silent, and in which incarnation.
    lapses: BTreeMap<HostId, (Duration, u64)>,
}

impl Relief {
    pub fn inherit(now: Duration, legacy: &Legacy) -> Self {
        let mut relief = Self { doublings: legacy.doublings.min(MOST_DOUBLINGS), ..Self::default() };
        let until = now + relief.rest(legacy.working);
        relief.resting.extend(legacy.resting.iter().map(|&host| (host, until)));
        relief
    }

    pub fn bequeath(&self, working: usize) -> Legacy {
        Legacy { resting: self.resting().collect(), doublings: self.doublings, working: working as u32 }
    }

    pub fn resting(&self) -> impl Iterator<Item = HostId> {
        self.resting.keys().copied()
    }

    pub fn spares(&self, host: HostId) -> bool {
        self.resting.contains_key(&host)
    }

    /// Relieves the members that hold the rest up, and returns them. `works` are those of the plan's crews.
    pub fn review(&mut self, now: Duration, plan: &Plan, works: &[&Work]) -> Vec<HostId> {
        let limit = Lag(INTOLERABLE + self.doublings);
        let lagging = count_lagging(works.iter().copied());
        if works.len() < 2 || lagging > few(works.len()) || works.iter().all(|work| work.lag < limit) {
            return Vec::new();
        }
        let is_slow = |work: &Work| work.lag >= Lag(limit.0 - 1);
        let slow = plan.crews().zip(works).filter(|(_, work)| is_slow(work)).map(|(share, _)| share.host);
        let slow = Vec::from_iter(slow);
        self.relieve(now, &slow, works.len());
        slow
    }

    /// Notes that one of `working` hosts has fallen silent. Returns whether it is relieved for that, which
    /// depends on the `others` too.
    pub fn lapse<'w>(
        &mut self,
        now: Duration,
        (host, incarnation): (HostId, u64),
        working: usize,
        others: impl Iterator<Item = &'w Work>,
    ) -> bool {
        let is_exception = count_lagging(others) < few(working);
        let last = self.lapses.insert(host, (now, incarnation));
        let is_habit =
            is_exception && last.is_some_and(|(then, same)| same == incarnation && now - then < RELAPSE);
        if is_habit {
            self.relieve(now, &[host], working);
        }
        is_habit
    }

    /// Ends the rests that are over. Returns whether there were any.
    pub fn recall(&mut self, now: Duration) -> bool {
        self.resting.extract_if(.., |_, until| *until <= now).count() > 0
    }

    fn relieve(&mut self, now: Duration, hosts: &[HostId], working: usize) {
        let room = few(working + self.resting.len()).saturating_sub(hosts.len());
        let mut rested = Vec::from_iter(std::mem::take(&mut self.resting));
        rested.sort_by_key(|&(_, until)| until);
        self.resting.extend(rested.into_iter().rev().take(room));
        let until = now + self.rest(working as u32);
        self.resting.extend(hosts.iter().map(|&host| (host, until)));
        self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
    }

    fn rest(&self, working: u32) -> Duration {
        REST * working * (1 << self.doublings)
    }
}

/// Those that are only on their way to a limit count too, or on a crowded machine the first would go.
fn count_lagging<'w>(works: impl Iterator<Item = &'w Work>) -> usize {
    works.filter(|work| work.lag > Lag(0)).count()
}

fn few(hosts: usize) -> usize {
    (hosts / FEW).max(1)
}
