//! A block's part in [skewed fronts](crate::gvt::fronts).

use warpsim_model::kernel::Key;
use warpsim_model::{Model, Time};

use super::Block;
use crate::Malformed;
use crate::gvt::Report;
use crate::round::plan::RoundPlan;

impl<M: Model> Block<M> {
    /// Its events are safe below this key. One that has speculated or failed keeps to the horizon that all have.
    #[inline]
    pub(super) fn horizon(&self, plan: &RoundPlan) -> Key {
        match plan.fronts.get(self.layer) {
            Some(&front) if self.is_settled() => plan.horizon.max(Key::at(front)),
            _ => plan.horizon,
        }
    }

    /// Reports where it has stopped, if that is short of its front.
    #[inline]
    pub(super) fn report_lag(&mut self, plan: &RoundPlan, report: &mut Report) {
        let Some(&front) = plan.fronts.get(self.layer) else { return };
        let reached = if self.is_settled() { self.floor.time().min(front) } else { Time::ZERO };
        self.passed = self.passed.max(Key::at(reached));
        if reached < front {
            report.lag = report.lag.min(reached);
        }
    }

    /// Fails if it has been sent an event for a time that it has passed, as it may be if the model's layers are wrong.
    #[inline]
    pub fn check_front(&self, plan: &RoundPlan) -> Result<(), Malformed> {
        match (self.passed > plan.safe_horizon()).then(|| self.calendar.floor(self.passed)) {
            Some(earliest) if earliest < self.passed => Err(Malformed::Time(earliest)),
            _ => Ok(()),
        }
    }
}
