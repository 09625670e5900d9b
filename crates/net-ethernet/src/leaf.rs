//! A leaf and its NICs, as the engine sees their [group](crate::group).

use warpsim_model::{Group, Header, Impossible, Kept, LpId, Output, Packets, Portable, Time, Until};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_figures::totals::Tally;

use crate::device::Device;
use crate::group::Shared;
use crate::group::clock::Clock;
use crate::group::payoff::Payoff;
use crate::group::rows::Rows;
use crate::model::{Context, EthernetModel, Event};
use crate::nic::lanes::Lanes;
use crate::switch::Switch;
use crate::switch::downlinks::Downlinks;
use crate::wake_up::wake_at;

/// A frame leaves within so many steps of the one in which that is settled, whose own two ends may be cut off.
const SPARE_STEPS: usize = 6;
const MOST_STEPS: usize = 256;

#[derive(Portable)]
pub struct Leaf {
    downlinks: Downlinks,
    lanes: Lanes,
    shared: Shared,
}

impl Leaf {
    /// See [`Advance::gather`](warpsim_model::Advance::gather).
    #[inline(never)]
    pub fn gather(
        (lp, switch): (LpId, &mut Switch),
        (now, insists): (Time, bool),
        network: &Network,
    ) -> Option<Box<dyn Group<EthernetModel>>> {
        let design = network.nic();
        let has_lanes =
            design.has_steady_stretches && design.shape.planes == 1 && design.ack_bytes <= design.full_bytes;
        let (first_port, link, classes) = has_lanes.then(|| switch.downlinks(network))??;
        let [up, down] = [true, false].map(|to_switch| network.transits.usual(link, to_switch));
        // No quantum is longer than the way up.
        let steps = |way: Time| (way.0 / up.full.length.0.max(1)) as usize + SPARE_STEPS;
        let steps = [steps(up.full.flight), steps(up.ack.flight + down.full.flight)];
        let is_in_reach = up.full.length.0.saturating_mul(4 * steps[0].max(steps[1]) as u64) < Clock::LIFE.0;
        if !is_in_reach || steps[1] > MOST_STEPS || up.full.length == Time::ZERO {
            return None;
        }
        let ([at_switch, at_nics], nics) =
            (steps.map(|steps| [(); 2].map(|()| Rows::new(steps, classes.len()))), classes.len());
        let shared = Shared {
            switch: lp,
            router: switch.id,
            first_port,
            link,
            classes,
            clock: Clock::new(now, up.full.length),
            at_switch,
            at_nics,
            flight: up.full.flight,
            ids: network.placement.endpoints_at(switch.id).collect(),
            kept: Kept::default(),
            payoff: Payoff::new(insists),
            is_plain: insists && lp.0.count_ones() % 2 == 1,
        };
        warpsim_model::note_fast_path!("leaf groups");
        Some(Box::new(Self { downlinks: Downlinks::new(nics, now), lanes: Lanes::new(nics, now), shared }))
    }

    #[inline(always)]
    fn nth(&self, lp: LpId) -> usize {
        (lp.0 - self.shared.switch.0 - 1) as usize
    }
}

impl Group<EthernetModel> for Leaf {
    fn endpoints(&self) -> u32 {
        self.shared.classes.len() as u32
    }

    fn admits(&self, header: &Header) -> bool {
        Downlinks::admit(header)
    }

    fn advance(
        &mut self,
        network: &EthernetModel,
        device: &mut Device,
        frames: &mut Packets,
        until: Until,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        match device {
            Device::Switch(switch) => {
                self.downlinks.advance((switch, &mut self.shared), frames, until.through, network, cx);
                switch.advance(frames, until.through, network, cx)
            }
            Device::Endpoint(nic) => {
                let nth = self.nth(cx.me());
                self.lanes.advance_generally((nic, nth, &mut self.shared), frames, until, network, cx)
            }
        }
    }

    fn exclude(&mut self, nth: u32) {
        self.lanes.stop(nth as usize);
    }

    fn advance_together(
        &mut self,
        network: &EthernetModel,
        through: Time,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.lanes.advance(&mut self.shared, through, network, cx)
    }

    fn next_left(&self, first: u32) -> Option<u32> {
        self.lanes.next_stopped(first as usize, &self.shared).map(|nth| nth as u32)
    }

    fn release(&mut self, network: &EthernetModel, nth: u32, device: &mut Device) {
        if let Device::Endpoint(nic) = device {
            self.lanes.unload((nic, nth as usize, &mut self.shared), network);
        }
    }

    fn finish(&mut self, _: &EthernetModel, cx: &mut Context) -> bool {
        let end = self.lanes.finish(cx);
        self.shared.payoff.is_worth_keeping(self.shared.classes.len())
            && end < self.shared.clock.time(0) + Clock::LIFE
    }

    fn give_back(&mut self, network: &EthernetModel, device: &mut Device, cx: &mut Context) {
        let due = match device {
            Device::Switch(switch) => {
                self.downlinks.give_back((switch, &mut self.shared), network, cx);
                switch.patience().note(&self.shared.payoff, self.shared.classes.len());
                [switch.due(), Time::MAX]
            }
            Device::Endpoint(nic) => {
                let nth = self.nth(cx.me());
                self.lanes.give_back((nic, nth, &mut self.shared), network, cx);
                nic.due()
            }
        };
        due.into_iter().for_each(|time| wake_at(time, cx));
    }

    fn end(&mut self, output: &mut Output<Tally>) {
        self.lanes.end(output);
    }

    fn kept(&mut self) -> &mut Kept {
        &mut self.shared.kept
    }

    fn wake_up(&self) -> Event {
        Event::Wake(PortId(0))
    }
}
