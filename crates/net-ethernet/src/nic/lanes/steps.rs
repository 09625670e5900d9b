//! Taking all lanes through the steps of one call.

use std::ops::Range;

use warpsim_model::{Distribution, Impossible, Time};
use warpsim_net_design::Network;
use warpsim_net_figures::observation::Delivery;
use warpsim_net_topology::packet::Leg;

use super::bank::{Bank, each};
use super::step::{BANK, Deeds, Plan, Terms};
use crate::group::Shared;
use crate::group::clock::Step;
use crate::group::rows::DATA;
use crate::group::vector::{Vector, WIDTH, Work};
use crate::model::Context;
use crate::nic::counter::{Counter, Summing};

pub struct Steps<'a, 'cx> {
    pub banks: &'a mut [Box<Bank>],
    pub times: &'a Range<Time>,
    pub counter: &'a mut Summing,
    pub latencies: &'a mut Distribution,
    pub group: &'a mut Shared,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx>,
}

impl Work for Steps<'_, '_> {
    type Output = Result<(), Impossible>;

    #[inline(always)]
    fn run<V: Vector>(&mut self) -> Self::Output {
        let Self { banks, times, counter, latencies, group, network, cx } = self;
        let (usual, clock) = (network.transits.usual(group.link, true), group.clock);
        let [flight, ack_flight] = [usual.full.flight.0 as i32, usual.ack.flight.0 as i32];
        let terms = &Terms {
            length: clock.step_length(),
            ack_length: usual.ack.length.0 as i32,
            packets_per_ack: network.nic().packets_until_ack(0) as i32,
        };
        let (plan, measured) = (&mut Plan::default(), &mut [0; BANK]);
        for step in clock.steps(times) {
            group.payoff.steps += 1;
            let span = clock.time(step.start).max(times.start)..clock.time(step.end);
            let period = counter.period_of(span.start, network, cx);
            for bank in banks.iter_mut() {
                bank.keep_log(step, clock);
                let mut deeds = find_deeds::<V>(bank, (step, terms), plan, group);
                if deeds.is_answered_first != 0 {
                    let hindered =
                        bank.take_answers((deeds.is_answered_first, true), step, group, network)?;
                    undo(hindered, (&mut deeds, plan), bank, step, group);
                }
                bank.choose_entropies(deeds.sends, plan, clock, network.nic());
                let left = bank.send::<V>(deeds.sends, plan, (step, flight), group);
                bank.send_singly(left, flight, group, network, cx);
                bank.acknowledge(deeds.acknowledges, plan, (ack_flight, usual.full.bytes), group, cx);
                bank.take_answers(
                    (deeds.is_answered & !deeds.is_answered_first, false),
                    step,
                    group,
                    network,
                )?;
                let is_any = deeds.receives != 0;
                let delivered = if is_any {
                    bank.receive(deeds.receives, plan, group, network.transport.mtu)
                } else {
                    Default::default()
                };
                if period.start <= span.start && span.end <= period.end {
                    counter.count_sent_many(deeds.sends.count_ones());
                    counter.count_delivered_many((delivered, Time::ZERO), None::<std::iter::Empty<_>>, cx);
                    let some = deeds.receives & bank.measured;
                    for (count, nth) in each(some).enumerate() {
                        measured[count % BANK] = (plan.packet(nth).at - plan.packet(nth).word) as u32;
                    }
                    latencies.record_all(&measured[..some.count_ones() as usize]);
                } else {
                    count_singly(deeds, plan, (bank, group), &mut **counter, network, cx);
                }
                let frames =
                    deeds.sends.count_ones() + deeds.receives.count_ones() + deeds.is_answered.count_ones();
                group.payoff.frames_in_lanes += u64::from(frames);
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn find_deeds<V: Vector>(
    bank: &mut Bank,
    step: (Step, &Terms),
    plan: &mut Plan,
    group: &mut Shared,
) -> Deeds {
    let ([packets, acks], first, mut deeds) = (&mut group.at_nics, bank.first / WIDTH, Deeds::default());
    let (packets, acks) = (&mut packets.row(step.0.number)[first..], &acks.row(step.0.number)[first..]);
    for nth in 0..bank.chunks.len().min(packets.len()).min(acks.len()) {
        bank.chunks[nth].step::<V>((&mut packets[nth], &acks[nth]), step, (&mut deeds, plan, nth));
    }
    deeds
}

/// Takes back the step of `some` lanes, but for the acknowledgements that they have taken. The rest does not depend on those.
#[inline(always)]
fn undo(some: u64, (deeds, plan): (&mut Deeds, &Plan), bank: &mut Bank, step: Step, group: &mut Shared) {
    for nth in each(some) {
        std::hint::cold_path();
        bank.chunks[nth / WIDTH].undo(nth % WIDTH);
        if deeds.receives >> nth & 1 == 1 {
            group.at_nics[DATA].of(step.number, bank.first + nth).0.at[nth % WIDTH] = plan.packet(nth).at;
        }
    }
    (deeds.sends, deeds.receives, deeds.acknowledges) =
        (deeds.sends & !some, deeds.receives & !some, deeds.acknowledges & !some);
}

/// For a step that lies near the edge of an interval or of the measuring window.
#[cold]
#[inline(never)]
fn count_singly(
    deeds: Deeds,
    plan: &Plan,
    (bank, group): (&Bank, &Shared),
    counter: &mut impl Counter,
    network: &Network,
    cx: &mut Context,
) {
    for nth in each(deeds.sends) {
        cx.set_time(group.clock.time(plan.starts[DATA][nth]));
        counter.count_sent(network, cx);
    }
    for nth in each(deeds.receives) {
        let (ticket, payload, measured) =
            (plan.packet(nth), network.transport.mtu, bank.measured >> nth & 1 == 1);
        let (time, hops) = (group.clock.time(ticket.at), u16::from(ticket.hops()) + 1);
        let latency = time - group.clock.time(ticket.word);
        cx.set_time(time);
        counter.count_delivered(
            Delivery { time, latency, payload, hops, link: group.link, leg: Leg::Direct, measured },
            network,
            cx,
        );
    }
}
