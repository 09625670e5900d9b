//! Making and taking the frames whose times a [step](super::step) has worked out. There is one tight loop for each kind of deed.
//! Each is a function of its own, since together they would not fit in the registers.

use warpsim_model::{Header, Impossible, Kept, Payload, Time};
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_design::Network;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_figures::observation::{Deliveries, Delivery};

use super::step::{BANK, Chunk, Deeds, Plan, Terms};
use super::{Lane, Lanes};
use crate::group::Shared;
use crate::group::rows::{ACKS, Clock, DATA, NEVER, Posting, Step, Store, Stored, Ticket};
use crate::group::vector::{Vector, WIDTH, Work};
use crate::model::Context;
use crate::nic::connection::NicContext;
use crate::nic::counter::Counter;

/// The steps of one call.
pub struct Steps<'a, 'cx> {
    pub lanes: &'a mut Lanes,
    pub group: &'a mut Shared,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx>,
}

/// A frame that has no place in a row: its lane in the bank, when it begins to leave, and its header.
pub type Outgoing = (usize, i32, Header);

impl Work for Steps<'_, '_> {
    type Output = Result<(), Impossible>;

    #[inline(always)]
    fn run<V: Vector>(&mut self) -> Self::Output {
        let Self { lanes: Lanes { lanes, chunks, times, counter, latencies, outbox }, group, network, cx } =
            self;
        let (usual, clock) = (network.transits.usual(group.link, true), group.clock);
        let terms = &Terms {
            length: clock.step_length(),
            ack_length: usual.ack.length.0 as i32,
            packets_per_ack: super::packets_until_ack(0, network.nic()),
        };
        let (plan, measured) = (&mut Plan::default(), &mut [0; BANK]);
        for step in clock.steps(times) {
            let span = clock.time(step.start).max(times.start)..clock.time(step.end);
            let period = counter.period_of(span.start, network, cx);
            let banks = lanes.as_chunks_mut::<BANK>().0.iter_mut().zip(chunks.as_chunks_mut().0);
            for (first, (lanes, chunks)) in (0..).step_by(BANK).zip(banks) {
                let mut deeds = find_deeds::<V>((chunks, first), (step, terms), plan, group);
                if deeds.is_answered_first != 0 {
                    let undone =
                        take_answers((deeds.is_answered_first, true), plan, (lanes, chunks), group, network)?;
                    undo(undone, (&mut deeds, plan), (chunks, first), step, group);
                }
                let Shared { at_switch: [packets, acks], store, kept, .. } = &mut **group;
                let posting = packets.posting(usual.full.flight, clock);
                send(deeds.sends, plan, lanes, (posting, store, outbox), kept, network);
                let posting = acks.posting(usual.ack.flight, clock);
                acknowledge(deeds.acknowledges, plan, lanes, (posting, store, outbox), kept, usual);
                take_answers(
                    (deeds.is_answered & !deeds.is_answered_first, false),
                    plan,
                    (lanes, chunks),
                    group,
                    network,
                )?;
                if period.start <= span.start && span.end <= period.end {
                    let (delivered, count) = receive(
                        deeds.receives,
                        plan,
                        lanes,
                        (&mut group.store, clock),
                        &mut group.kept,
                        measured,
                    );
                    counter.count_sent_many(deeds.sends.count_ones());
                    counter.count_delivered_many((delivered, Time::ZERO), None::<std::iter::Empty<_>>, cx);
                    latencies.record_all(&measured[..count]);
                } else {
                    count_singly(deeds, plan, (lanes, group), counter, network, cx);
                    receive(
                        deeds.receives,
                        plan,
                        lanes,
                        (&mut group.store, clock),
                        &mut group.kept,
                        measured,
                    );
                }
                empty_outbox(outbox, lanes, (clock, usual), cx);
                let frames = [deeds.sends, deeds.receives, deeds.is_answered].map(u64::count_ones);
                group.payoff.steps_in_lanes += u64::from(frames[0] + frames[1] + frames[2]);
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

/// For the `chunks` of the bank that begins with the `first` NIC.
#[inline(always)]
fn find_deeds<V: Vector>(
    (chunks, first): (&mut [Chunk; BANK / WIDTH], usize),
    step: (Step, &Terms),
    plan: &mut Plan,
    group: &mut Shared,
) -> Deeds {
    let ([packets, acks], mut deeds) = (&mut group.at_nics, Deeds::default());
    let (packets, acks) =
        (&mut packets.row(step.0.number)[first / WIDTH..], &mut acks.row(step.0.number)[first / WIDTH..]);
    for nth in 0..chunks.len().min(packets.len()).min(acks.len()) {
        chunks[nth].step::<V>([&mut packets[nth], &mut acks[nth]], step, (&mut deeds, plan, nth));
    }
    deeds
}

/// Takes back the step of some `lanes`, but for the acknowledgements that they have taken. The rest does not depend on those.
#[inline(always)]
fn undo(
    lanes: u64,
    (deeds, plan): (&mut Deeds, &Plan),
    (chunks, first): (&mut [Chunk; BANK / WIDTH], usize),
    step: Step,
    group: &mut Shared,
) {
    for nth in each(lanes) {
        std::hint::cold_path();
        chunks[nth / WIDTH].undo(nth % WIDTH);
        if deeds.receives >> nth & 1 == 1 {
            group.at_nics[DATA].of(step.number, first + nth).0.at[nth % WIDTH] = plan.arrivals[DATA][nth];
        }
    }
    (deeds.sends, deeds.receives, deeds.acknowledges) =
        (deeds.sends & !lanes, deeds.receives & !lanes, deeds.acknowledges & !lanes);
}

/// Has `some` lanes take their acknowledgements. If they `send` after that, it returns those whose packets have turned out not to
/// be routine.
#[inline(never)]
fn take_answers(
    (some, send): (u64, bool),
    plan: &Plan,
    (lanes, chunks): (&mut [Lane; BANK], &mut [Chunk; BANK / WIDTH]),
    Shared { store, kept, clock, .. }: &mut Shared,
    network: &Network,
) -> Result<u64, Impossible> {
    let (design, mut hindered) = (network.nic(), 0);
    for nth in each(some) {
        let (lane, now, ack) =
            (&mut lanes[nth], clock.time(plan.arrivals[ACKS][nth]), store.take(plan.ids[ACKS][nth]));
        kept.add(1, lane.inlet.fingerprint(now, ack.onward_payload));
        kept.last = kept.last.max(now);
        let Some(connection) = &mut lane.connection else { unreachable!("it has a peer") };
        let nic = NicContext { design, me: lane.me, now, waiting_flows: lane.has_turn.into() };
        connection.take_ack_in_lane(&lane.sending, ack, nic, network)?;
        if lane.has_turn {
            let allowed = connection.routine_packets().min(1 << 30) as i32 - i32::from(send);
            chunks[nth / WIDTH].state.allowed[nth % WIDTH] = allowed;
            hindered |= u64::from(allowed < 0) << nth;
        }
    }
    Ok(hindered)
}

/// Where frames go: into their rows and the store, or else into the outbox.
type Post<'a> = (Posting<'a>, &'a mut Store, &'a mut Vec<Outgoing>);

#[inline(never)]
fn send(
    some: u64,
    plan: &Plan,
    lanes: &mut [Lane; BANK],
    mut post: Post,
    kept: &mut Kept,
    network: &Network,
) {
    let (design, mut digest, before) = (network.nic(), 0_u128, post.2.len());
    for nth in each(some) {
        let (lane, start) = (&mut lanes[nth], plan.starts[DATA][nth]);
        let Some(connection) = &mut lane.connection else { unreachable!("it may send") };
        let frame =
            connection.send_in_lane(&mut lane.sending, post.0.clock.time(start), &mut lane.random, design);
        digest = digest.wrapping_add(lane.post((DATA, nth, start), frame, &mut post));
    }
    kept.add(u64::from(some.count_ones()) - (post.2.len() - before) as u64, digest);
}

#[inline(never)]
fn acknowledge(
    some: u64,
    plan: &Plan,
    lanes: &mut [Lane; BANK],
    mut post: Post,
    kept: &mut Kept,
    usual: &UsualTransits,
) {
    let (mut digest, before) = (0_u128, post.2.len());
    for nth in each(some) {
        let (lane, frame) = (&mut lanes[nth], post.1.get(plan.ids[DATA][nth]).frame());
        let answer = frame.plain_ack(lane.expectation.bytes_through(frame.sequence, usual.full.bytes));
        digest = digest.wrapping_add(lane.post((ACKS, nth, plan.starts[ACKS][nth]), answer, &mut post));
        lane.acks_sent += 1;
    }
    kept.add(u64::from(some.count_ones()) - (post.2.len() - before) as u64, digest);
}

/// Returns the sums of the packets, and how many of their latencies it has put among the `measured` ones.
#[inline(never)]
fn receive(
    some: u64,
    plan: &Plan,
    lanes: &mut [Lane; BANK],
    (store, clock): (&mut Store, Clock),
    kept: &mut Kept,
    measured: &mut [u32; BANK],
) -> (Deliveries, usize) {
    let (mut digest, mut delivered, mut count) = (0_u128, Deliveries::default(), 0);
    for nth in each(some) {
        let (lane, time, stored) =
            (&mut lanes[nth], clock.time(plan.arrivals[DATA][nth]), store.take(plan.ids[DATA][nth]));
        digest = digest.wrapping_add(lane.inlet.fingerprint(time, stored.onward_payload));
        let frame = stored.frame();
        let latency = Time(time.0.wrapping_sub(frame.sent().0));
        delivered.add(time, latency, frame.hops() + 1);
        (lane.entropy, measured[count % BANK]) = (frame.entropy, latency.0 as u32);
        count += usize::from(lane.is_measured);
    }
    kept.add(some.count_ones().into(), digest);
    kept.last = kept.last.max(delivered.last);
    (delivered, count)
}

/// For a step that lies near the edge of an interval or of the measuring window.
#[cold]
#[inline(never)]
fn count_singly(
    deeds: Deeds,
    plan: &Plan,
    (lanes, group): (&[Lane; BANK], &Shared),
    counter: &mut impl Counter,
    network: &Network,
    cx: &mut Context,
) {
    for nth in each(deeds.sends) {
        cx.set_time(group.clock.time(plan.starts[DATA][nth]));
        counter.count_sent(network, cx);
    }
    for nth in each(deeds.receives) {
        let (time, frame) = (
            group.clock.time(plan.arrivals[DATA][nth]),
            Frame::read(0, &group.store.get(plan.ids[DATA][nth]).onward()),
        );
        let (latency, payload, hops, leg) = (time - frame.sent(), frame.payload(), frame.hops(), frame.leg());
        let delivery = Delivery {
            time,
            latency,
            payload,
            hops,
            link: group.link,
            leg,
            measured: lanes[nth].is_measured,
        };
        cx.set_time(time);
        counter.count_delivered(delivery, network, cx);
    }
}

impl Lane {
    /// Sends a `frame` of some `kind` from the `nth` lane, at the time `start`. Returns what that adds to the group's digest.
    #[inline(always)]
    fn post(
        &self,
        (kind, nth, start): (usize, usize, i32),
        frame: Frame,
        (posting, store, outbox): &mut Post,
    ) -> u128 {
        let (target, header, (at, row)) =
            (usize::from(self.targets[kind]), frame.narrow(), posting.row_for(start));
        match row.get_mut(target / WIDTH) {
            Some(tickets) if tickets.time_of(target) == NEVER => {
                let id = store.put(Stored::new(header, self.input));
                tickets.put(
                    target,
                    Ticket { at, id, sequence: frame.sequence as i32, source: self.me.0 as i32 },
                );
                self.uplink.fingerprint(posting.clock.time(at), Payload::of(&header))
            }
            _ => {
                std::hint::cold_path();
                outbox.push((nth, start, header));
                0
            }
        }
    }
}

/// Gives its frames to the engine.
#[inline(always)]
fn empty_outbox(
    outbox: &mut Vec<Outgoing>,
    lanes: &[Lane; BANK],
    (clock, usual): (Clock, &UsualTransits),
    cx: &mut Context,
) {
    for (nth, start, header) in outbox.iter() {
        let transit = if Frame::read(0, header).is_answer() { &usual.ack } else { &usual.full };
        cx.set_time(clock.time(*start));
        cx.send_packet(lanes[nth % BANK].link, lanes[nth % BANK].input, transit.flight, header, |_| {});
    }
    outbox.clear();
}
