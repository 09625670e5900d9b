//! For speed only: running a leaf and its NICs as a [group](warpsim_model::Group). Most of a training step's packets go from
//! one NIC to the next on the same leaf, in the middle of a long message. `journal/leaf-groups.md` has the reasons.
//!
//! ```text
//!              ┌───────────────── a frame stays in its track ─────────────────┐
//!  lane ─▶ uplink ─▶ switch ─▶ downlink ─▶ lane
//!    ▼                 ▲ ▼        ▼        ▲ ▼
//!    └─▶ calendar ─────┘ └ general output ─┘ └ general NIC ─▶ calendar
//! ```
//!
//! A NIC's [lane](super::nic::lane) puts a frame into the [track] of the NIC that it is for. The switch's
//! [downlink](super::switch::downlinks) only changes its time there, and the other lane takes it. Both do only the plain case, and
//! leave anything else to the general code, one step at a time. What that sends goes through the calendar, and joins the track
//! when it is due. The handler never has a group, so the reference checks all of this.

pub mod payoff;
pub mod track;

use warpsim_model::{
    Distribution, Group, Header, Impossible, Kept, LpId, Output, Packets, Portable, Statistics, Time, Until,
};

use self::payoff::Payoff;
use self::track::{Track, Tracks};
use crate::device::Device;
use crate::model::{Context, EthernetModel, Event};
use crate::nic::counter::Summing;
use crate::nic::lane::Lane;
use crate::switch::Switch;
use crate::switch::downlinks::Downlinks;
use crate::wake_up::wake_at;
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_figures::totals::Tally;

#[derive(Portable)]
pub struct Leaf {
    downlinks: Downlinks,
    lanes: Vec<Lane>,
    shared: Shared,
}

/// What a group's lanes and downlinks have in common.
#[derive(Portable)]
pub struct Shared {
    pub switch: LpId,
    pub router: RouterId,
    /// The switch's port to the first NIC.
    pub first_port: PortId,
    /// Only NICs with this kind of link have lanes.
    pub link: LinkKind,
    /// No NIC has anything left to do before this time.
    pub since: Time,
    pub tracks: Tracks,
    pub kept: Kept,
    pub counter: Summing,
    /// Of the packets that lanes have delivered.
    pub latencies: Distribution,
    pub payoff: Payoff,
}

impl Leaf {
    /// See [`Advance::gather`](warpsim_model::Advance::gather).
    #[inline(never)]
    pub fn gather(lp: LpId, switch: &mut Switch, network: &Network) -> Option<Box<dyn Group<EthernetModel>>> {
        if !network.nic().has_lanes {
            return None;
        }
        let (downlinks, first_port, link) = Downlinks::new(switch, network)?;
        let data = downlinks.classes().chain([None]).map(Track::new).collect();
        let control = downlinks.classes().chain([None]).map(|class| Track::new(class.and(Some(0)))).collect();
        let lanes = Vec::from_iter(downlinks.classes().map(|_| Lane::default()));
        let ((since, kept, counter, latencies, payoff), tracks) =
            (Default::default(), Tracks { data, control });
        let shared = Shared {
            switch: lp,
            router: switch.id,
            first_port,
            link,
            since,
            tracks,
            kept,
            counter,
            latencies,
            payoff,
        };
        Some(Box::new(Self { downlinks, lanes, shared }))
    }

    #[inline(always)]
    fn nth(&self, lp: LpId) -> usize {
        (lp.0 - self.shared.switch.0 - 1) as usize
    }
}

impl Group<EthernetModel> for Leaf {
    fn endpoints(&self) -> u32 {
        self.lanes.len() as u32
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
                self.lanes[nth].advance((nic, nth, &mut self.shared), frames, until, network, cx)
            }
        }
    }

    fn advance_quietly(
        &mut self,
        network: &EthernetModel,
        nth: u32,
        device: &mut Device,
        through: Time,
    ) -> bool {
        let Device::Endpoint(nic) = device else { return false };
        self.lanes[nth as usize].advance_quietly((nic, nth as usize, &mut self.shared), through, network)
    }

    fn release(&mut self, network: &EthernetModel, nth: u32, device: &mut Device) {
        if let Device::Endpoint(nic) = device {
            self.lanes[nth as usize].unload(nic, &mut self.shared, network);
        }
    }

    fn finish(&mut self, network: &EthernetModel, cx: &mut Context) -> bool {
        self.shared.counter.flush(cx);
        self.shared.since = self.downlinks.clock();
        self.shared.counter.period_of(self.shared.since, network, cx);
        self.shared.payoff.is_worth_keeping(self.lanes.len())
    }

    fn give_back(&mut self, network: &EthernetModel, device: &mut Device, cx: &mut Context) {
        let due = match device {
            Device::Switch(switch) => {
                self.downlinks.give_back((switch, &mut self.shared), network, cx);
                switch.patience().note(&self.shared.payoff, self.lanes.len());
                [switch.due(), Time::MAX]
            }
            Device::Endpoint(nic) => {
                let nth = self.nth(cx.me());
                self.lanes[nth].give_back((nic, nth, &mut self.shared), network, cx);
                nic.due()
            }
        };
        cx.set_time(Time::ZERO);
        due.into_iter().for_each(|time| wake_at(time, cx));
    }

    fn end(&mut self, output: &mut Output<Tally>) {
        output.statistics.packet_latency.merge(std::mem::take(&mut self.shared.latencies));
    }

    fn kept(&mut self) -> &mut Kept {
        &mut self.shared.kept
    }

    fn wake_up(&self) -> Event {
        Event::Wake(PortId(0))
    }
}
