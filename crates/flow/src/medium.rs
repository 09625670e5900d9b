//! What messages and gatherings travel through: the time, and the fabric.

use warpsim_model::Time;
use warpsim_network::fluid::View;

use crate::calendar::Calendar;
use crate::doubts::Doubts;
use crate::event::Event;
use crate::fabric::Fabric;

pub struct Medium<'a> {
    pub view: View<'a>,
    pub now: Time,
    pub calendar: Calendar<Event>,
    /// Whether anything has been put off beyond the end of virtual time.
    pub outlasts_time: bool,
    pub fabric: Fabric<'a>,
    pub doubts: Doubts,
}

impl<'a> Medium<'a> {
    pub fn new(view: View<'a>) -> Self {
        let (now, calendar, outlasts_time) = Default::default();
        Self { view, now, calendar, outlasts_time, fabric: Fabric::new(view), doubts: Doubts::new(view) }
    }

    #[inline]
    pub fn schedule(&mut self, delay: Time, event: Event) {
        // Only "never" is beyond the end of time. Any other delay that gets there meets that limit.
        let time = if delay == Time::MAX { delay } else { self.now + delay };
        self.outlasts_time |= time == Time::MAX;
        self.calendar.push(time, event);
    }
}
