//! When the measured load is so uneven that dividing the LPs afresh is worth a new epoch.
//!
//! Nobody knows how long an uneven load will last. So the leader keeps a better partition ready, tries
//! each new measurement on it, and adds up the time that it would have saved. Once that regret exceeds
//! the price of a move, it moves. A hot spot that wanders too fast to be followed causes no regret.

use std::time::Duration;

use warpsim_engine::partition::Partition;
use warpsim_engine::{Load, Profile};

use crate::{Config, Plan};

/// The share of the busiest worker's load that a move must take off it. Spread more widely, the same
/// events need more messages.
const MARGIN: f64 = 0.15;
/// Older measurements fade with this time constant.
const MEMORY: Duration = Duration::from_secs(1);
/// The grain of the profile in a plan.
const GRAIN: usize = 2048;

/// One epoch's measurements.
#[derive(Default)]
pub(crate) struct Balance {
    reviewed: Option<Duration>,
    /// The recent load, while it is uneven, and where each worker's LPs would end if it were evened out.
    proposal: Option<(Profile, Vec<u32>)>,
    /// The wall time that proposals would have saved.
    regret: Duration,
    /// The share of the wall time that the last one would have.
    pub gain: f64,
    /// How many reviews have begun with no regret, as the first two must.
    content: u32,
}

impl Balance {
    /// Takes the latest load of every worker, in the order of their LPs.
    pub fn review(&mut self, now: Duration, loads: &[&Load], plan: &Plan, config: &Config) {
        let span = now - self.reviewed.replace(now).unwrap_or(now);
        self.content = self.content.saturating_add(self.regret.is_zero().into());
        let totals = || loads.iter().map(|load| load.profile.total() as f64);
        let Some(heaviest) = loads.iter().max_by_key(|load| load.profile.total()) else { return };
        let most = totals().fold(1.0, f64::max);
        let mean = totals().sum::<f64>() / loads.len() as f64;
        if mean > most * (1.0 - MARGIN) {
            *self = Self { reviewed: self.reviewed, content: self.content, ..Self::default() };
            return;
        }

        let mut profile = Profile::join(loads.iter().map(|load| &load.profile));
        let (recent, ends) = self.proposal.take().unwrap_or_else(|| (profile.clone(), Vec::new()));
        let mut fading = span.div_duration_f64(span + MEMORY);
        if let Some(would_be) = profile.loads_up_to(&ends).into_iter().reduce(f64::max) {
            // The worse the old measurements have foretold this one, the less they are worth.
            fading = fading.max(1.0 - mean / would_be);
            let busy = heaviest.busy.as_secs_f64().min(1.0);
            self.gain = busy * (1.0 - would_be / most) - MARGIN;
            let regret = self.regret.as_secs_f64() + self.gain * span.as_secs_f64();
            self.regret = Duration::try_from_secs_f64(regret).unwrap_or_default();
        }
        profile = recent.blend(&profile, fading, GRAIN);
        let ends = Partition::by_load(&config.layout, &plan.shape(), &profile).worker_ends();
        self.proposal = Some((profile, ends));
    }

    /// Whether the load has changed within the epoch, so that the proposal does not suit its beginning.
    pub fn is_new(&self) -> bool {
        self.content > 2
    }

    /// The load to divide by, if the regret has come to `price`.
    pub fn verdict(&self, price: Duration) -> Option<&Profile> {
        let (profile, _) = self.proposal.as_ref()?;
        (self.gain > 0.0 && self.regret >= price).then_some(profile)
    }
}
