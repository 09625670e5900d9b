//! Taking one output of a switch after another through its [calm](super::calm) stretch.
//!
//! An output has only a few frames in a call, so finding out what applies to it would take longer than sending them. That is done once for
//! a run of outputs that have one kind of link.

use std::hint::{cold_path, select_unpredictable};

use warpsim_model::{Lanes, Outbox, Time, Track};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;

use super::Switch;
use super::calm::{Gauge, Link, Terms};
use super::queues::Queue;
use crate::model::Context;
use crate::port::Port;
use crate::slices::foresight::Onward;

/// An output's queue is fetched so many outputs ahead.
pub const AHEAD: usize = 3;

/// Packets take no longer than this on a link whose output is calm, so sums of their times can't overflow.
const LONGEST: Time = Time(1 << 36);

/// The way through 64 of a switch's outputs, each of which has a bit.
#[derive(Clone, Copy)]
pub struct Pass {
    pub first: u16,
    /// Those that are yet to be advanced, and those that have been and have a departure.
    pub busy: u64,
    pub listed: u64,
    /// The first of those departures.
    pub due: Time,
}

impl Pass {
    /// The first of some `outputs`.
    #[inline(always)]
    pub fn first_of(&self, outputs: u64) -> PortId {
        PortId(self.first + outputs.trailing_zeros() as u16)
    }

    /// Ends the turns of those of some `outputs` with no frames that have no departure up to the time `through` either.
    #[inline(always)]
    pub fn skip_idle(&mut self, mut outputs: u64, ports: &[Port], through: Time) {
        while outputs != 0 {
            let (bit, port) = (outputs & outputs.wrapping_neg(), &ports[self.first_of(outputs).index()]);
            let idle = bit * u64::from(port.free_at > through);
            let departure = select_unpredictable(
                port.free_at > through,
                port.departure().unwrap_or(Time::MAX),
                Time::MAX,
            );
            self.due = self.due.min(departure);
            (outputs, self.busy, self.listed) =
                (outputs ^ bit, self.busy ^ idle, self.listed | (bit * u64::from(departure < Time::MAX)));
        }
    }

    /// Ends the turn of the output that has this `bit`, and these `queues`. It `was_draining` if it had data waiting, and got no more.
    #[inline(always)]
    pub fn finish(&mut self, bit: u64, (port, queues): (&Port, &mut [Queue]), was_draining: bool) {
        let departure = port.departure().unwrap_or(Time::MAX);
        if was_draining & (departure == Time::MAX) {
            cold_path();
            queues.iter_mut().for_each(Queue::release);
        }
        (self.busy, self.due) = (self.busy & !bit, self.due.min(departure));
        self.listed |= bit * u64::from(departure < Time::MAX);
    }
}

impl Switch {
    /// Advances the first of a pass's busy outputs, and the next for as long as they have the same kind of link. It stops at one that is
    /// not calm through the call's end, and then says how many of that one's data and control packets it has taken.
    ///
    /// The interval of the time series in which the call begins lasts through the first of two times, and the call the second.
    #[inline(always)]
    pub(super) fn advance_calmly(
        &mut self,
        pass: &mut Pass,
        lanes: &Lanes,
        [interval, through]: [Time; 2],
        network: &Network,
        cx: &mut Context,
    ) -> Option<[usize; 2]> {
        let port = &self.ports[pass.first_of(pass.busy).index()];
        let (limits, usual) = (network.ethernet().switch.limits(port.link), port.usual(network));
        if usual.full.length.max(usual.ack.length) > LONGEST
            || through.saturating_sub(interval) > network.recording.sample_every
        {
            return Some([0; 2]);
        }
        let terms =
            Terms { through, limits, usual, full: usual.full, header: network.transport.header, network };
        let gauge = &mut Gauge::new(terms, interval, self.records.longest_through(interval, network));
        let taken = self.advance_alike(pass, lanes, &terms, gauge, cx.outbox(usual.least_flight));
        for (peak, time) in gauge.peaks.into_iter().zip([interval.min(through), through]) {
            if peak > 0 {
                cx.set_time(time);
                self.records.report_queue(peak, network, cx);
            }
        }
        taken
    }

    #[inline(never)]
    fn advance_alike(
        &mut self,
        pass: &mut Pass,
        lanes: &Lanes,
        terms: &Terms,
        gauge: &mut Gauge,
        mut outbox: Outbox,
    ) -> Option<[usize; 2]> {
        let Terms { through, limits, usual, full, network, .. } = *terms;
        let (length, flight) = (full.length.max(usual.ack.length).0, full.flight.max(usual.ack.flight));
        let (design, ports) = (&network.ethernet().switch, &mut self.ports[..]);
        let first = &ports[pass.first_of(pass.busy).index()];
        let alike = (first.link, first.far);
        let mut ahead = (0..AHEAD).fold(pass.busy, |outputs, _| outputs & outputs.wrapping_sub(1));
        while pass.busy != 0 {
            if ahead != 0 {
                self.queues.prefetch_next(pass.first_of(ahead), ports);
                ahead &= ahead - 1;
            }
            let (bit, id) = (pass.busy & pass.busy.wrapping_neg(), pass.first_of(pass.busy));
            let (port, frames @ [data, control]) = (&mut ports[id.index()], lanes.packets(id.index()));
            if (port.link, port.far) != alike {
                break;
            }
            let booked_until =
                port.free_at.max(through).saturating_add(Time(length.wrapping_mul(control.len() as u64 + 1)));
            if port.fragile
                || !self.control.is_empty_at(id)
                || booked_until > network.recording.window.edge(port.edges_passed)
            {
                return Some([0; 2]);
            }
            let (way, latest) = ((port.peer, port.peer_port.0), booked_until.saturating_add(flight));
            let parent = port.parent(network);
            if parent.is_some_and(|parent| !outbox.reaches(parent.slices)) {
                return Some([0; 2]);
            }
            let onward = Onward::new(parent, port.peer_port, network);
            if data.is_empty() && port.waiting == 0 {
                let Some(batch) = outbox.batch(way, control.len(), latest) else { return Some([0; 2]) };
                let mut link = Link { port, batch, onward };
                let booked = link.pass_control(control, terms);
                link.batch.close();
                if booked < control.len() {
                    return Some([0, booked]);
                }
                pass.busy ^= bit;
                continue;
            }
            let class = if design.classes == 1 {
                Some(0)
            } else {
                sole_class(port, data).filter(|_| design.scheduler.is_none())
            };
            let has_room =
                u64::from(port.waiting) + data.len() as u64 * u64::from(full.bytes) <= limits.calm.into();
            let Some(class) = class.filter(|_| has_room) else { return Some([0; 2]) };
            let (queues, totals) = self.queues.of_output(id);
            let queue = &mut queues[usize::from(class)];
            let Some(batch) = outbox.batch(way, queue.len() + data.len() + control.len(), latest) else {
                return Some([0; 2]);
            };
            let mut link = Link { port, batch, onward };
            let taken = link.run((queue, totals, class), frames, terms, gauge);
            link.batch.close();
            queue.release_spare();
            if gauge.marked > 0 {
                self.records.counters_mut(id).marked += u64::from(std::mem::take(&mut gauge.marked));
            }
            if taken[1] < control.len() {
                return Some(taken);
            }
            warpsim_model::note_fast_path!("calm outputs");
            pass.finish(bit, (link.port, queues), data.is_empty());
        }
        None
    }
}

/// The class of all that waits at a port and of the `data` that comes to it, if that is one.
#[inline(never)]
fn sole_class(port: &Port, data: Track) -> Option<u8> {
    let classes =
        data.fold(port.backlogged, |classes, (_, _, header)| classes | 1 << Frame::read(0, header).class());
    (classes.count_ones() <= 1).then(|| classes.checked_ilog2().unwrap_or(0) as u8)
}
