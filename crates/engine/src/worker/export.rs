//! Turning the narrow lanes of the mail for a link into [parcels](crate::wire::Parcel), one set for each host that it
//! leads to.

use warpsim_model::Time;

use super::transport::{Transport, send_frame};
use crate::round::mailbox::{Mailbox, Mailed, NarrowMail};
use crate::round::options::Tuning;
use crate::round::plan::RoundPlan;
use crate::round::routes::Routes;
use crate::wire::{Codec, Packer};

/// A lane of so many events makes parcels by itself. Shorter ones are joined first, to share a label.
const LONG_LANE: usize = 512;

/// What a worker writes and reads frames with.
pub(super) struct Coders {
    pub codec: Codec,
    pub packer: Packer,
    /// The events in hand, by the host that they are for, and the hosts that have any.
    by_host: Vec<NarrowMail>,
    hosts: Vec<usize>,
    frame: Vec<u8>,
}

impl Coders {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            codec: Codec::new(tuning.compresses),
            packer: Packer::new(tuning.compresses),
            by_host: Vec::new(),
            hosts: Vec::new(),
            frame: Vec::new(),
        }
    }

    /// Appends the parcels of all this mail for one link to `frame`.
    pub fn pack<'a>(
        &mut self,
        mail: impl Iterator<Item = &'a NarrowMail> + Clone,
        (routes, base): (&Routes, Time),
        frame: &mut Vec<u8>,
    ) {
        self.pack_lane(mail.clone().map(|mail| &mail.arrivals[..]), (routes, base), frame);
        self.pack_lane(mail.map(|mail| &mail.refunds[..]), (routes, base), frame);
    }

    fn pack_lane<'a, T: Mailed + 'a>(
        &mut self,
        lanes: impl Iterator<Item = &'a [T]>,
        (routes, base): (&Routes, Time),
        frame: &mut Vec<u8>,
    ) {
        self.by_host.resize_with(routes.host_count(), NarrowMail::default);
        for lane in lanes {
            if routes.relays() {
                lane.iter().for_each(|event| self.list_for(event, routes).push(*event));
            } else if lane.len() >= LONG_LANE {
                self.packer.write(lane, base, frame);
            } else if let Some(first) = lane.first() {
                self.list_for(first, routes).extend_from_slice(lane);
            }
        }
        for host in self.hosts.drain(..) {
            self.packer.write(T::list(&mut self.by_host[host]).drain(..).as_slice(), base, frame);
        }
    }

    #[inline(always)]
    fn list_for<T: Mailed>(&mut self, event: &T, routes: &Routes) -> &mut Vec<T> {
        let host = routes.host_of(event.address().to());
        let list = T::list(&mut self.by_host[host]);
        if list.is_empty() {
            self.hosts.push(host);
        }
        list
    }

    /// Sends those lanes of a worker's `mail` of this round that have at `least` so many bytes, while they are in its
    /// cache and other blocks have yet to run. Returns how many bytes that took.
    pub fn send_early<E: Copy>(
        &mut self,
        mail: &mut [Mailbox<E>],
        (plan, least): (&RoundPlan, usize),
        transport: &mut impl Transport,
    ) -> usize {
        let (mut frame, mut bytes) = (std::mem::take(&mut self.frame), 0);
        for (mailbox, &channel) in mail.iter_mut().zip(plan.routes.channels()) {
            let NarrowMail { arrivals, refunds } = &mailbox.narrow;
            let is_full = size_of_val(&arrivals[..]) + size_of_val(&refunds[..]) >= least;
            if is_full && !mailbox.has_anti_messages() {
                self.pack([&mailbox.narrow].into_iter(), (&plan.routes, plan.base), &mut frame);
                mailbox.narrow.arrivals.clear();
                mailbox.narrow.refunds.clear();
                bytes += send_frame(channel, &mut frame, None, transport);
            }
        }
        self.frame = frame;
        bytes
    }
}
