//! For speed only: taking the NICs of a [group](crate::group) through the middle of one long message each way, with all in order.
//! Nothing is then to be decided but when each frame leaves. Vectors do that, a [step] at a time, and its [bank] makes and takes
//! the frames.
//!
//! A lane is *loaded* once it has found out what its NIC may do with no other decision. It then has that NIC's sending connection,
//! and all else that changes with each packet. At anything else it stops and is unloaded, the NIC takes the rest of the quantum,
//! and it is loaded again.

mod bank;
mod lane;
mod step;
mod steps;

use std::ops::Range;

use warpsim_model::{
    Distribution, Impossible, Inlet, LpId, Output, Packets, Payload, Portable, Statistics, Time, Until,
};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::{Frame, Kind, Template};
use warpsim_net_figures::totals::Tally;

use self::bank::{Bank, FURTHEST};
use self::step::{BANK, Chunk};
use self::steps::Steps;
use super::counter::Summing;
use super::endpoint::Endpoint;
use super::table::Listed;
use crate::group::Shared;
use crate::group::clock::NEVER;
use crate::group::rows::{ACKS, DATA};
use crate::group::ticket::Ticket;
use crate::group::vector::{self, WIDTH};
use crate::model::Context;
use crate::wake_up::wake_at;

/// A lane's link is booked no more than so many steps ahead when it is loaded, and one more later, since it receives no faster
/// than it could send.
const STEPS_AHEAD: u64 = 2;
/// No ticket has this source, since no frame has all flags.
const NOBODY: i32 = -1;

/// A NIC, its place in its group, and what it shares with the others.
type Member<'a> = (&'a mut Endpoint, usize, &'a mut Shared);

#[derive(Portable)]
pub struct Lanes {
    banks: Vec<Box<Bank>>,
    /// Those of the quantum in hand, or of the last.
    times: Range<Time>,
    counter: Summing,
    /// Of the packets that they have delivered.
    latencies: Distribution,
}

impl Lanes {
    pub fn new(nics: usize, now: Time) -> Self {
        let banks = (0..nics).step_by(BANK).map(Bank::new).collect();
        Self { banks, times: now..now, counter: Summing::default(), latencies: Distribution::default() }
    }

    #[inline]
    pub fn stop(&mut self, nth: usize) {
        self.banks[nth / BANK].chunks[nth % BANK / WIDTH].until[nth % WIDTH] = 0;
    }

    /// Takes all that are loaded through a quantum, or until they stop.
    #[inline(never)]
    pub fn advance(
        &mut self,
        group: &mut Shared,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.times = self.times.end..through + Time(1);
        let is_plain = group.is_plain;
        let Self { banks, times, counter, latencies } = self;
        vector::run(&mut Steps { banks, times, counter, latencies, group, network, cx }, is_plain)
    }

    /// The first that has stopped, from some place on.
    #[inline]
    pub fn next_stopped(&self, first: usize, group: &Shared) -> Option<usize> {
        let stopped =
            |chunk: &Chunk| chunk.until.iter().rfold(0_u32, |bits, &until| bits << 1 | u32::from(until == 0));
        let nth = (first / WIDTH..group.ids.len().div_ceil(WIDTH)).find_map(|number| {
            let chunk = &self.banks[number * WIDTH / BANK].chunks[number % (BANK / WIDTH)];
            let bits = stopped(chunk) & u32::MAX << first.saturating_sub(number * WIDTH);
            (bits != 0).then(|| number * WIDTH + bits.trailing_zeros() as usize)
        });
        nth.filter(|&nth| nth < group.classes.len())
    }

    /// Has a NIC take some `frames` and those in its rows, and do all that is due.
    #[inline(never)]
    pub fn advance_generally(
        &mut self,
        (nic, nth, group): Member,
        frames: &mut Packets,
        until: Until,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.unload((nic, nth, group), network);
        frames.sort();
        let (alarm, clock) = (nic.sender.timers.alarm(), group.clock);
        let (last, inlet) = (clock.read(until.last_packet(cx.me(), 0)), Inlet::new(cx.me(), 0));
        let mut step = clock.step_of(clock.read(self.times.start));
        let mut own = first_in_rows((nth, group), &mut step, last);
        while !cx.is_interrupted() {
            let (comes, [links, timers]) = (own.0.min(frames.peek_time().unwrap_or(Time::MAX)), nic.due());
            if links.min(timers) <= comes.min(until.through) {
                cx.set_time(links.min(timers));
                nic.work(&mut self.counter, network, cx)?;
            } else if comes < Time::MAX {
                let frame = if comes == own.0 {
                    let ticket = group.at_nics[own.1].of(step, nth).take(nth);
                    let frame = group.redeem((own.1, nth), ticket, network).on_link(PortId(0), 1);
                    group.kept.add(1, inlet.fingerprint(comes, Payload::of(&frame.narrow())));
                    (group.kept.last, own) =
                        (group.kept.last.max(comes), first_in_rows((nth, group), &mut step, last));
                    frame
                } else {
                    Frame::read(0, frames.next().expect("it has just been looked at").2)
                };
                cx.set_time(comes);
                nic.on_frame(&frame, &mut self.counter, network, cx)?;
            } else {
                if until.through + Time(1) == self.times.end {
                    self.load((nic, nth, group), network);
                }
                break;
            }
            group.payoff.general_frames += 1;
        }
        // The run must know of some event that is far ahead, or it would take the next ones one by one.
        if nic.sender.timers.alarm() != alarm {
            cx.set_time(until.through);
            wake_at(nic.sender.timers.alarm(), cx);
        }
        Ok(())
    }

    /// For a NIC that has been through the quantum.
    #[inline(always)]
    fn load(&mut self, (Endpoint { sender, receiver, .. }, nth, group): Member, network: &Network) {
        let (port, flows, now, design) =
            (&sender.ports[0], sender.ready.flows, self.times.end, network.nic());
        let (clock, window, step) = (group.clock, network.recording.window, port.usual(network).full.length);
        let is_plain = flows <= 1 && port.is_plain() && port.link == group.link && port.control_run < 1 << 30;
        if !is_plain || port.free_at > now + step * STEPS_AHEAD {
            return;
        }
        let mut until = sender
            .timers
            .alarm()
            .min(window.edge(port.edges_passed).saturating_sub(step * (STEPS_AHEAD + 1)));
        let target = |peer: EndpointId, class: Option<u8>| {
            let (leaf, place) = network.placement.home(peer);
            let taken = (leaf == group.router).then(|| group.classes[place as usize])??;
            class.is_none_or(|class| class == taken).then_some(place)
        };
        let (bank, own) = (&mut *self.banks[nth / BANK], nth % BANK);
        let (lane, chunk, place) = (&mut bank.lanes[own], &mut bank.chunks[own / WIDTH], nth % WIDTH);
        let (state, turn) = (&mut chunk.state, sender.ready.only());
        (chunk.peer[place], chunk.source[place], state.allowed[place]) = (NOBODY, NOBODY, 0);
        (lane.incoming, lane.has_turn) = (None, turn.is_some());
        if let Some(handle) = turn.or(sender.connections.recent_handle())
            && let Some(connection) = sender.connections.peek(handle)
            && let Some(steady_until) = connection.steady_until(network)
        {
            let answerable = connection.queue.inner_of_oldest();
            (chunk.peer[place], chunk.first_answered[place]) =
                (connection.peer().0 as i32, answerable.first as i32);
            chunk.answerable[place] = answerable.packets.min(1 << 30) as i32;
            if lane.has_turn {
                state.allowed[place] = connection.routine_packets().min(1 << 30) as i32;
                lane.targets[DATA] = target(connection.peer(), Some(connection.class));
            }
            let (sequence, first_entropy) = connection.numbering();
            (*bank.sequences.at(own), *bank.first_entropies.at(own)) =
                (sequence.wrapping_sub(1) as i32, first_entropy.into());
            (lane.outgoing, until) = (handle, until.min(steady_until));
            bank.drawing |= u64::from(connection.will_draw(now)) << own;
            if let Some(target) =
                lane.targets[DATA].filter(|&it| lane.has_turn && it as usize / BANK == nth / BANK)
            {
                let shift = target as isize - nth as isize;
                bank.shift =
                    if bank.shifting == 0 && shift.unsigned_abs() <= FURTHEST { shift } else { bank.shift };
                bank.shifting |= u64::from(shift == bank.shift) << own;
            }
            lane.connection = sender.connections.place_of(handle).take();
        }
        if let Some(handle) = receiver.connections.recent_handle()
            && let Some(connection) = receiver.connections.peek(handle)
            && let Some(expectation) = connection.expectation()
        {
            (chunk.source[place], state.expected[place]) =
                (connection.peer().0 as i32, expectation.sequence as i32);
            state.countdown[place] = design.packets_until_ack(expectation.unacknowledged) as i32;
            (lane.incoming, lane.expectation, lane.targets[ACKS]) =
                (Some(handle), expectation, target(connection.peer(), None));
            bank.measured |= u64::from(window.contains(connection.created)) << own;
            bank.templates[own] =
                Template::new([connection.peer(), sender.id], group.classes[nth].unwrap_or(0));
        }
        (state.wake_at[place], state.free_at[place]) = (clock.read(sender.wake_at), clock.read(port.free_at));
        (state.control_run[place], chunk.until[place]) = (port.control_run as i32, clock.read(until).max(1));
        chunk.longest_run[place] = design.longest_control_run(flows).min(NEVER as u32) as i32;
        (lane.is_loaded, lane.me, lane.link, lane.told_until) = (true, sender.id, port.peer, clock.read(now));
        (lane.packets_sent, lane.acks_sent, bank.randoms[own]) = (0, 0, sender.random);
        (*bank.sources.at(own), *bank.extras.at(own)) =
            (sender.id.0 as i32, Ticket::extra_of(port.peer_port));
        bank.inlets[own] = Inlet::new(LpId(group.switch.0 + 1 + nth as u32), 0);
    }

    /// Brings a NIC up to date.
    #[inline(never)]
    pub fn unload(
        &mut self,
        (Endpoint { sender, receiver, host, .. }, nth, group): Member,
        network: &Network,
    ) {
        self.stop(nth);
        let (bank, own, place, clock) = (&mut *self.banks[nth / BANK], nth % BANK, nth % WIDTH, group.clock);
        if !std::mem::take(&mut bank.lanes[own].is_loaded) {
            return;
        }
        bank.catch_up(own, clock.step_of(clock.read(self.times.end) - 1), clock);
        [bank.drawing, bank.measured, bank.shifting] =
            [bank.drawing, bank.measured, bank.shifting].map(|bits| bits & !(1 << own));
        let (lane, state, design) = (&mut bank.lanes[own], &bank.chunks[own / WIDTH].state, network.nic());
        let (port, packets) = (&mut sender.ports[0], lane.packets_sent);
        let usual = port.usual(network);
        if let Some(connection) = &lane.connection {
            if packets > 0 {
                warpsim_model::note_fast_path!("lanes");
                if nth >= BANK {
                    warpsim_model::note_fast_path!("a second bank of lanes");
                }
                port.note_data(usual.full.bytes, connection.class);
                port.data_gone_at = lane.last_sent + usual.full.length;
            }
            *sender.connections.place_of(lane.outgoing) = lane.connection.take();
        }
        (sender.random, port.control_run) = (bank.randoms[own], state.control_run[place] as u32);
        if state.wake_at[place] != NEVER {
            sender.wake_at = clock.time(state.wake_at[place]);
        }
        if packets + lane.acks_sent > 0 {
            port.free_at = clock.time(state.free_at[place]);
            port.bytes_sent += u64::from(packets) * u64::from(usual.full.bytes)
                + u64::from(lane.acks_sent) * u64::from(usual.ack.bytes);
        }
        let count = (state.expected[place] as u32).wrapping_sub(lane.expectation.sequence);
        if let Some(connection) =
            lane.incoming.filter(|_| count > 0).and_then(|it| receiver.connections.get(it))
        {
            let held = if lane.acks_sent > 0 {
                design.packets_until_ack(0) - state.countdown[place] as u32
            } else {
                count
            };
            let times = [state.first_held[place], state.latest[place]].map(|time| clock.time(time));
            let sequence = (state.expected[place] as u32).wrapping_sub(1);
            let latest = Frame::new(
                Kind::Data,
                [connection.peer(), sender.id],
                sequence,
                state.latest_extra[place] as u16,
            );
            connection.receive_expected(
                count,
                (held > 0).then_some((held, times[0], (times[1], latest))),
                design,
            );
            host.bytes_received += u64::from(count) * u64::from(network.transport.mtu);
        }
    }

    /// Unloads a NIC, and sends it the frames that have left the switch.
    pub fn give_back(&mut self, (nic, nth, group): Member, network: &Network, cx: &mut Context) {
        self.unload((nic, nth, group), network);
        let me = cx.link_to(cx.me());
        for kind in [DATA, ACKS] {
            for ticket in group.at_nics[kind].drain(nth) {
                let header = group.redeem((kind, nth), ticket, network).on_link(PortId(0), 1).narrow();
                cx.send_packet(me, 0, group.clock.time(ticket.at) - cx.now(), &header, |_| {});
            }
        }
    }

    /// After a quantum, whose end it returns.
    pub fn finish(&mut self, cx: &mut Context) -> Time {
        self.counter.flush(cx);
        self.times.end
    }

    pub fn end(&mut self, output: &mut Output<Tally>) {
        output.statistics.packet_latency.merge(std::mem::take(&mut self.latencies));
    }
}

/// When a NIC's next frame comes, if that is by the `last` time, and its kind. It moves the `step` on to its row.
#[inline(always)]
fn first_in_rows((nth, group): (usize, &mut Shared), step: &mut usize, last: i32) -> (Time, usize) {
    loop {
        let [packet, ack] = group.at_nics.each_mut().map(|rows| rows.of(*step, nth).time_of(nth));
        if packet.min(ack) <= last {
            return (group.clock.time(packet.min(ack)), if packet < ack { DATA } else { ACKS });
        } else if (*step as i32 + 1) * group.clock.step_length() > last {
            return (Time::MAX, DATA);
        }
        *step += 1;
    }
}
