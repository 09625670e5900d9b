//! How long a port stays awake for news before it sleeps.
//!
//! On a core of its own it should stay awake: waking an idle core can take longer than a round. But if
//! other programs want most of the cores, staying awake is ruinous, because each yield gives away a whole time
//! slice, where a sleeper that is woken runs at once. The kernel's own accounts tell which it is.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use warpsim_engine::partition::HostPlan;

use crate::procfs::parse_schedstat;
use crate::shared::Region;

/// How long workers with cores of their own stay awake. Alone, a longer wait means that one of
/// them has stalled; in a cluster, that they are waiting for the network, which needs the cores.
const ALONE: Duration = Duration::from_millis(5);
const IN_A_CLUSTER: Duration = Duration::from_micros(200);
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// A thread is crowded if it waits for a core for one part in this many of the time that it runs.
const CROWDED: u32 = 4;
/// While a few ports are crowded, the rest soon sleep, to leave them cores to move to.
const BRIEF: Duration = Duration::from_micros(200);

/// The longest vigil for a host's workers, if they have cores of their own.
pub(crate) fn longest(plan: &HostPlan) -> Duration {
    match plan.has_gateway() {
        false => ALONE,
        true if plan.near < plan.far => IN_A_CLUSTER,
        // Every round waits for the network.
        true => Duration::ZERO,
    }
}

pub(crate) struct Vigil<'r> {
    longest: Duration,
    /// How many of the host's ports are crowded, out of how many.
    crowded_ports: &'r AtomicU64,
    ports: u64,
    is_crowded: bool,
    accounts: Option<File>,
    /// How long this thread had run, and waited to, at the last review.
    last: (Duration, Duration),
    next_review: Instant,
}

impl<'r> Vigil<'r> {
    /// The vigil of the calling thread.
    pub fn new(longest: Duration, region: &'r Region) -> Self {
        let accounts = File::open("/proc/thread-self/schedstat").ok().filter(|_| !longest.is_zero());
        Self {
            longest,
            crowded_ports: region.crowded_ports(),
            ports: region.ports() as u64,
            is_crowded: false,
            accounts,
            last: Default::default(),
            next_review: Instant::now(),
        }
    }

    /// Stays awake for a while, but `at_most` so long. Returns true if there is news, or that time is up.
    pub fn keep(&mut self, at_most: Duration, is_news: impl Fn() -> bool) -> bool {
        let start = Instant::now();
        if start >= self.next_review {
            self.next_review = start + REVIEW_EVERY;
            self.review();
        }
        let longest = match self.crowded_ports.load(Relaxed) {
            0 => self.longest,
            few if 2 * few <= self.ports => self.longest.min(BRIEF),
            _ => Duration::ZERO,
        };
        while start.elapsed() < longest.min(at_most) {
            if is_news() {
                return true;
            }
            std::thread::yield_now();
        }
        at_most <= longest
    }

    fn review(&mut self) -> Option<()> {
        let mut text = [0; 96];
        let length = self.accounts.as_ref()?.read_at(&mut text, 0).ok()?;
        let (ran, waited) = parse_schedstat(str::from_utf8(&text[..length]).ok()?)?;
        let (ran_before, waited_before) = std::mem::replace(&mut self.last, (ran, waited));
        let is_crowded = (waited - waited_before) * CROWDED > ran - ran_before;
        match (std::mem::replace(&mut self.is_crowded, is_crowded), is_crowded) {
            (false, true) => _ = self.crowded_ports.fetch_add(1, Relaxed),
            (true, false) => _ = self.crowded_ports.fetch_sub(1, Relaxed),
            _ => {}
        }
        Some(())
    }
}
