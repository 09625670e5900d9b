//! How the engines drive an Ethernet fabric's devices. `journal/advance.md` has the reasons.
//!
//! A device has one way to move on: it takes some frames, and does all that is due up to some time. No port, link or timer has
//! events of its own. The device only says when it next has work, and is woken then unless something else comes first.
//! The parallel engine does that for a whole quantum at once, and the handler for each instant.

use warpsim_model::{Advance, Group, Impossible, LpId, Packets, Time, ensure};
use warpsim_net_design::Network;

use crate::device::Device;
use crate::leaf::Leaf;
use crate::model::{Context, EthernetModel, Event};
use crate::nic::counter::Summing;
use crate::wake_up::wake_at;

/// When a device next has work: on its links, and for its timers. Those are apart, so that a far wake-up is not asked for
/// again each time that a link falls idle.
type Due = [Time; 2];

pub struct Advancer<'a> {
    network: &'a Network,
    counter: Summing,
}

impl<'a> Advancer<'a> {
    #[inline]
    pub fn new(network: &'a Network) -> Self {
        Self { network, counter: Summing::default() }
    }
}

impl Advance<EthernetModel> for Advancer<'_> {
    #[inline(always)]
    fn advance(
        &mut self,
        device: &mut Device,
        frames: &mut Packets,
        through: Time,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let before = device.due_from_now(cx)?;
        device.advance(frames, through, &mut self.counter, self.network, cx)?;
        // The clock may stand at a frame that was booked further ahead.
        cx.set_time(through);
        device.ask_for_wake_ups(before, cx);
        Ok(())
    }

    #[inline(always)]
    fn due(&self, device: &Device) -> Time {
        let [links, timers] = device.due();
        links.min(timers)
    }

    #[inline(always)]
    fn gather(
        &mut self,
        (lp, device): (LpId, &mut Device),
        frames: &Packets,
        (now, insists): (Time, bool),
    ) -> Option<Box<dyn Group<EthernetModel>>> {
        let Device::Switch(switch) = device else { return None };
        let is_wanted =
            insists || switch.patience().is_over(frames) && switch.is_worth_gathering(frames, self.network);
        is_wanted.then(|| Leaf::gather((lp, switch), (now, insists), self.network))?
    }

    #[inline(always)]
    fn fetch_early<'e>(&self, device: &Device, frames: &Packets, events: impl Iterator<Item = &'e Event>) {
        match device {
            Device::Switch(switch) => switch.fetch_early(frames, self.network),
            Device::Endpoint(endpoint) => {
                endpoint.fetch_early(frames);
                endpoint.fetch_early_for(events);
            }
        }
    }

    #[inline(always)]
    fn fetch_late<'e>(&self, device: &Device, frames: &Packets, events: impl Iterator<Item = &'e Event>) {
        match device {
            Device::Switch(switch) => switch.fetch_late(frames, self.network),
            Device::Endpoint(endpoint) => {
                endpoint.fetch_late(frames, self.network);
                endpoint.fetch_late_for(events);
            }
        }
    }

    #[inline(always)]
    fn finish(mut self, cx: &mut Context) {
        self.counter.flush(cx);
    }
}

impl Device {
    /// For one that has just been built.
    pub fn begin(&mut self, network: &Network, cx: &mut Context) {
        self.do_what_is_due(network, cx).expect("a device's first work can't fail");
        self.ask_for_wake_ups([Time::MAX; 2], cx);
    }

    /// Advances through the present, has `handle` take an `event` unless that is a wake-up, and does what has become due by that.
    #[inline(always)]
    pub fn advance_around(
        &mut self,
        event: &Event,
        network: &Network,
        cx: &mut Context,
        handle: impl FnOnce(&mut Self, &mut Context) -> Result<(), Impossible>,
    ) -> Result<(), Impossible> {
        let before = self.due_from_now(cx)?;
        self.do_what_is_due(network, cx)?;
        if !matches!(event, Event::Wake(_)) {
            handle(self, cx)?;
            match self {
                Self::Switch(switch) => switch.follow_event(event, network, cx),
                Self::Endpoint(_) => self.do_what_is_due(network, cx)?,
            }
        }
        self.ask_for_wake_ups(before, cx);
        Ok(())
    }

    #[inline(always)]
    fn do_what_is_due(&mut self, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let [links, timers] = self.due();
        match self {
            _ if links.min(timers) > cx.now() => Ok(()),
            Self::Switch(switch) => switch.advance_in_order(&mut Packets::default(), cx.now(), network, cx),
            Self::Endpoint(endpoint) => endpoint.work_now(network, cx),
        }
    }

    #[inline(always)]
    fn advance(
        &mut self,
        frames: &mut Packets,
        through: Time,
        counter: &mut Summing,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        match self {
            Self::Switch(switch) => switch.advance(frames, through, network, cx),
            Self::Endpoint(endpoint) => {
                frames.sort();
                endpoint.advance(frames, through, counter, network, cx)
            }
        }
    }

    #[inline(always)]
    fn due(&self) -> Due {
        match self {
            Self::Switch(switch) => [switch.due(), Time::MAX],
            Self::Endpoint(endpoint) => endpoint.due(),
        }
    }

    #[inline(always)]
    fn due_from_now(&self, cx: &Context) -> Result<Due, Impossible> {
        let due @ [links, timers] = self.due();
        ensure!(links.min(timers) >= cx.now(), "it was not woken at {}, when it had work", links.min(timers));
        Ok(due)
    }

    /// A wake-up is pending for each time that was due `before`.
    #[inline(always)]
    fn ask_for_wake_ups(&self, before: Due, cx: &mut Context) {
        let [links, timers] = self.due();
        if links != before[0] {
            wake_at(links, cx);
        }
        if timers != before[1] && timers != links {
            wake_at(timers, cx);
        }
    }
}
