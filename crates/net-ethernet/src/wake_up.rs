//! The one event that Ethernet devices have for their own work.

use warpsim_model::Time;
use warpsim_net_base::ids::PortId;

use crate::model::{Context, Event};

/// It may be never. And a device that has been interrupted may have work left for the present, which the next call does.
#[inline(always)]
pub fn wake_at(time: Time, cx: &mut Context) {
    if time < Time::MAX && time > cx.now() {
        cx.wake_at(time, Event::Wake(PortId(0)));
    }
}
