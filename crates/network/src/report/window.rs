//! The measuring window, which all latencies, rates and utilisations cover.

use warpsim_model::{Invalid, Time};

use crate::keys::Keys;
use crate::scenario::Measure;

#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub from: Time,
    /// [`Time::MAX`] if it lasts to the last delivery.
    end: Time,
}

impl Window {
    pub fn new(Measure { from, to }: Measure) -> Result<Self, Invalid> {
        if to.is_some_and(|to| to <= from) {
            let fix = format!("make it later than {from}");
            return Err(Keys("output").invalid("measure.to", "the window is empty", fix));
        }
        Ok(Self { from, end: to.unwrap_or(Time::MAX) })
    }

    /// The time from which nothing is counted.
    #[inline(always)]
    pub fn end(self) -> Time {
        self.end
    }

    /// Its end, if the scenario gives one. Otherwise that is known only when the run is over.
    pub fn to(self) -> Option<Time> {
        (self.end != Time::MAX).then_some(self.end)
    }

    #[inline]
    pub fn contains(self, time: Time) -> bool {
        self.from <= time && time < self.end
    }

    pub fn length(self, last_delivery: Time) -> Time {
        self.to().unwrap_or(last_delivery).saturating_sub(self.from)
    }
}
