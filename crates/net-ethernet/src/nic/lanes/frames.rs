//! Making and taking the frames whose times a [step](super::step) has worked out. There is one tight loop for each kind of deed.

use std::ops::Range;

use warpsim_model::{Header, Impossible, Link, Time};
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_design::Network;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_figures::observation::{Deliveries, Delivery};

use super::step::{Chunk, Deeds, Terms};
use super::{Lane, Lanes};
use crate::group::Shared;
use crate::group::rows::{ACKS, DATA, NEVER, Step, Ticket};
use crate::group::vector::{Vector, WIDTH, Work};
use crate::model::Context;
use crate::nic::connection::NicContext;
use crate::nic::counter::Counter;

/// Those whose deeds fit in one word are a *bank*.
const BANK: usize = u64::BITS as usize;

/// The steps of one call.
pub struct Steps<'a, 'cx> {
    pub lanes: &'a mut Lanes,
    pub group: &'a mut Shared,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx>,
}

/// One bank in one step.
struct Bank<'a> {
    /// The place of its first lane in the group.
    first: usize,
    lanes: &'a mut [Lane; BANK],
    chunks: &'a mut [Chunk; BANK / WIDTH],
    step: Step,
    usual: &'a UsualTransits,
    network: &'a Network,
}

impl Work for Steps<'_, '_> {
    type Output = Result<(), Impossible>;

    #[inline(always)]
    fn run<V: Vector>(&mut self) -> Self::Output {
        let Self { lanes: Lanes { lanes, chunks, times, counter, latencies }, group, network, cx } = self;
        let (usual, clock) = (network.transits.usual(group.link, true), group.clock);
        let terms = &Terms {
            length: clock.step_length(),
            ack_length: usual.ack.length.0 as i32,
            packets_per_ack: super::packets_until_ack(0, network.nic()),
        };
        for step in clock.steps(times) {
            let span = clock.time(step.start).max(times.start)..clock.time(step.end);
            let Range { start, end } = counter.period_of(span.start, network, cx);
            let is_in_period = start <= span.start && span.end <= end;
            let banks = lanes.as_chunks_mut().0.iter_mut().zip(chunks.as_chunks_mut().0);
            for (first, (lanes, chunks)) in (0..).step_by(BANK).zip(banks) {
                let mut bank = Bank { first, lanes, chunks, step, usual, network };
                let mut deeds = bank.find_deeds::<V>(group, terms);
                let undone = bank.take_answers(deeds.is_answered_first, true, group)?;
                for deed in [&mut deeds.sends, &mut deeds.receives, &mut deeds.acknowledges] {
                    *deed &= !undone;
                }
                bank.send(deeds.sends, group, cx);
                bank.take_answers(deeds.is_answered & !deeds.is_answered_first, false, group)?;
                bank.acknowledge(deeds.acknowledges, group, cx);
                if is_in_period {
                    let mut delivered = Deliveries::default();
                    bank.receive(
                        deeds.receives,
                        group,
                        #[inline(always)]
                        |time, frame, lane| {
                            let latency = Time(time.0.wrapping_sub(frame.sent().0));
                            delivered.add(time, latency, frame.hops());
                            if lane.is_measured {
                                latencies.record(latency.0);
                            }
                        },
                    );
                    group.kept.last = group.kept.last.max(delivered.last);
                    counter.count_many(deeds.sends.count_ones(), delivered);
                } else {
                    bank.receive_and_count_singly(deeds, group, counter, cx);
                }
                let frames =
                    deeds.sends.count_ones() + deeds.receives.count_ones() + deeds.is_answered.count_ones();
                group.payoff.steps_in_lanes += u64::from(frames);
            }
        }
        Ok(())
    }
}

/// The places of some lanes in their bank.
#[inline(always)]
fn each(lanes: u64) -> impl Iterator<Item = usize> {
    bits(lanes).map(|nth| nth as usize % BANK)
}

impl Bank<'_> {
    #[inline(always)]
    fn find_deeds<V: Vector>(&mut self, group: &mut Shared, terms: &Terms) -> Deeds {
        let ([packets, acks], mut deeds) = (&mut group.at_nics, Deeds::default());
        let [packets, acks] = [packets, acks].map(|rows| &rows.row(self.step.number)[self.first / WIDTH..]);
        for (nth, (chunk, (packets, acks))) in
            self.chunks.iter_mut().zip(packets.iter().zip(acks)).enumerate()
        {
            chunk.step::<V>([packets, acks], (self.step, terms), (&mut deeds, nth * WIDTH));
        }
        deeds
    }

    /// Takes a frame of one `kind` out of its row, and counts its event into the `digest`.
    #[inline(always)]
    fn take(&self, (kind, nth): (usize, usize), group: &mut Shared, digest: &mut u128) -> (Time, Frame) {
        let (at, id) = group.at_nics[kind].of(self.step.number, self.first + nth).take(nth);
        let (time, header) = (group.clock.time(at), group.store.take(id).onward());
        *digest = digest.wrapping_add(self.lanes[nth].inlet.fingerprint(time, &header));
        (time, Frame::read(0, &header))
    }

    /// Has some `lanes` take their acknowledgements. If they have `sent` after that, it returns those whose packets have turned
    /// out not to be routine. The rest of their step is undone, and does not depend on the acknowledgement's having been taken.
    #[inline(always)]
    fn take_answers(&mut self, lanes: u64, sent: bool, group: &mut Shared) -> Result<u64, Impossible> {
        let (design, mut digest, mut undone) = (self.network.nic(), 0, 0);
        for nth in each(lanes) {
            let (now, frame) = self.take((ACKS, nth), group, &mut digest);
            let (lane, chunk) = (&mut self.lanes[nth], &mut self.chunks[nth / WIDTH]);
            let Some(connection) = &mut lane.connection else { unreachable!("it has a peer") };
            let nic = NicContext { design, me: lane.me, now, waiting_flows: lane.has_turn.into() };
            connection.take_plain_ack(&lane.sending, &frame, nic, self.network)?;
            group.kept.last = group.kept.last.max(now);
            if lane.has_turn {
                let allowed = connection.routine_packets().min(1 << 30) as i32 - i32::from(sent);
                chunk.state.allowed[nth % WIDTH] = allowed;
                if allowed < 0 {
                    chunk.undo(nth % WIDTH);
                    undone |= 1 << nth;
                }
            }
        }
        group.kept.add(lanes.count_ones().into(), digest);
        Ok(undone)
    }

    #[inline(always)]
    fn send(&mut self, lanes: u64, group: &mut Shared, cx: &mut Context) {
        let (design, flight, mut counted) = (self.network.nic(), self.usual.full.flight, (0, 0));
        for nth in each(lanes) {
            let (lane, start) = (&mut self.lanes[nth], self.chunks[nth / WIDTH].starts[DATA][nth % WIDTH]);
            let Some(connection) = &mut lane.connection else { unreachable!("it may send") };
            let header =
                connection.send_in_lane(&mut lane.sending, group.clock.time(start), &mut lane.random, design);
            lane.post((DATA, header), (start, flight), group, &mut counted, cx);
        }
        group.kept.add(counted.0, counted.1);
    }

    #[inline(always)]
    fn acknowledge(&mut self, lanes: u64, group: &mut Shared, cx: &mut Context) {
        let (full, flight, mut counted) = (self.usual.full.bytes, self.usual.ack.flight, (0, 0));
        for nth in each(lanes) {
            let (lane, start) = (&mut self.lanes[nth], self.chunks[nth / WIDTH].starts[ACKS][nth % WIDTH]);
            let id = group.at_nics[DATA].of(self.step.number, self.first + nth).0.id[nth % WIDTH];
            let frame = group.store.get(id).frame();
            lane.acks_sent += 1;
            let answer = frame.plain_ack(lane.expectation.bytes_through(frame.sequence, full));
            lane.post((ACKS, answer.narrow()), (start, flight), group, &mut counted, cx);
        }
        group.kept.add(counted.0, counted.1);
    }

    #[inline(always)]
    fn receive(&mut self, lanes: u64, group: &mut Shared, mut count: impl FnMut(Time, &Frame, &Lane)) {
        let mut digest = 0;
        for nth in each(lanes) {
            let (time, frame) = self.take((DATA, nth), group, &mut digest);
            self.lanes[nth].entropy = frame.entropy;
            count(time, &frame, &self.lanes[nth]);
        }
        group.kept.add(lanes.count_ones().into(), digest);
    }

    /// For a step that lies near the edge of an interval or of the measuring window.
    #[cold]
    #[inline(never)]
    fn receive_and_count_singly(
        &mut self,
        deeds: Deeds,
        group: &mut Shared,
        counter: &mut impl Counter,
        cx: &mut Context,
    ) {
        let (network, link, mut last) = (self.network, group.link, group.kept.last);
        for nth in each(deeds.sends) {
            cx.set_time(group.clock.time(self.chunks[nth / WIDTH].starts[DATA][nth % WIDTH]));
            counter.count_sent(network, cx);
        }
        self.receive(deeds.receives, group, |time, frame, lane| {
            let (latency, payload, hops, leg) =
                (time - frame.sent(), frame.payload(), frame.hops(), frame.leg());
            cx.set_time(time);
            counter.count_delivered(
                Delivery { time, latency, payload, hops, link, leg, measured: lane.is_measured },
                network,
                cx,
            );
            last = last.max(time);
        });
        group.kept.last = last;
    }
}

impl Lane {
    /// Puts a frame into its row at the switch, and adds that to what is `counted`. The engine gets one that has no place there.
    #[inline(always)]
    fn post(
        &self,
        (kind, header): (usize, Header),
        (start, flight): (i32, Time),
        group: &mut Shared,
        counted: &mut (u64, u128),
        cx: &mut Context,
    ) {
        let at = start + flight.0 as i32;
        if let Some(nth) = self.targets[kind].map(usize::from)
            && let row = group.at_switch[kind].of(group.clock.step_of(at), nth)
            && row.time_of(nth) == NEVER
        {
            let (id, sequence) =
                (group.store.put(header, self.input), Frame::read(0, &header).sequence as i32);
            row.put(nth, Ticket { at, id, sequence, source: self.me.0 as i32 });
            *counted = (
                counted.0 + 1,
                counted.1.wrapping_add(self.uplink.fingerprint(group.clock.time(at), &header)),
            );
        } else {
            std::hint::cold_path();
            send_by_engine((self.link, self.input), [group.clock.time(start), flight], header, cx);
        }
    }
}

#[inline(never)]
fn send_by_engine((link, port): (Link, u16), [start, flight]: [Time; 2], header: Header, cx: &mut Context) {
    cx.set_time(start);
    cx.send_packet(link, port, flight, &header, |_| {});
}
