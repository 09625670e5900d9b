//! The lanes whose deeds fit in one word: making and taking the frames whose times a [step](super::step) has worked out.
//!
//! A packet touches only the bank's columns. Its connection hears of it with the next acknowledgement.

use warpsim_model::kernel::Products;
use warpsim_model::{Impossible, Inlet, LpId, Payload, Portable, Random, Time};
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::entropy::Entropies;
use warpsim_net_design::nic::NicDesign;
use warpsim_net_design::wire::frame::Template;
use warpsim_net_figures::observation::Deliveries;

use super::lane::Lane;
use super::step::{BANK, Chunk, Plan};
use crate::group::Shared;
use crate::group::clock::{Clock, NEVER, Step};
use crate::group::rows::{ACKS, DATA};
use crate::group::ticket::Ticket;
use crate::group::vector::{Column, Vector, WIDTH};
use crate::model::Context;
use crate::nic::connection::NicContext;

/// The log of sends covers so many steps.
const LOGGED: usize = 32;
/// Vectors hand packets on to the lane that is this far away at most.
pub const FURTHEST: usize = WIDTH;

/// A number for each lane, with room on both sides for vectors that are shifted.
#[derive(Clone, Copy, Portable)]
#[repr(C, align(32))]
pub struct Padded([i32; BANK + 2 * FURTHEST]);

impl Padded {
    #[inline(always)]
    pub fn at(&mut self, nth: usize) -> &mut i32 {
        &mut self.0[FURTHEST + nth]
    }

    /// Those from some `place` on, which counts the room too.
    #[inline(always)]
    fn column(&mut self, place: usize) -> &mut Column {
        self.0[place..].first_chunk_mut().expect("it has room")
    }
}

#[derive(Portable)]
#[repr(C, align(64))]
pub struct Bank {
    pub chunks: [Chunk; BANK / WIDTH],
    /// Of each lane's last packet: when it began to leave, its sequence number, and its entropy on its connection.
    starts: Padded,
    pub sequences: Padded,
    entropies: Padded,
    /// What its packets have in common: its NIC, its connection's first entropy, and the rest of their [extra](Ticket::extra).
    pub sources: Padded,
    pub first_entropies: Padded,
    pub extras: Padded,
    pub randoms: [Random; BANK],
    /// What the packets that it receives have in common, and its NIC's port.
    pub templates: [Template; BANK],
    pub inlets: [Inlet; BANK],
    /// By step: when its packet began to leave, if it sent one, and otherwise some earlier time.
    log: [[Column; BANK / WIDTH]; LOGGED],
    /// A bit for each lane that will [draw](Entropies::draw) its next entropy, whose packets' latencies count, and whose packets
    /// go to the lane that is `shift` further on.
    pub drawing: u64,
    pub measured: u64,
    pub shifting: u64,
    pub shift: isize,
    /// The place of its first lane in the group.
    pub first: usize,
    pub lanes: [Lane; BANK],
}

/// The places of some lanes in their bank.
#[inline(always)]
pub fn each(lanes: u64) -> impl Iterator<Item = usize> {
    bits(lanes).map(|nth| nth as usize % BANK)
}

impl Bank {
    pub fn new(first: usize) -> Box<Self> {
        let none = Padded([0; _]);
        Box::new(Self {
            chunks: Default::default(),
            starts: none,
            sequences: none,
            entropies: none,
            sources: none,
            first_entropies: none,
            extras: none,
            randoms: [Random::new(0, 0); _],
            templates: [Template::default(); _],
            inlets: [Inlet::new(LpId(0), 0); _],
            log: [[[-1; _]; _]; _],
            drawing: 0,
            measured: 0,
            shifting: 0,
            shift: 0,
            first,
            lanes: std::array::from_fn(|_| Lane::default()),
        })
    }

    /// Tells a lane's connection of the packets that it has sent, up to those of a `step`.
    #[inline(always)]
    pub fn catch_up(&mut self, nth: usize, step: usize, clock: Clock) {
        let Lane { connection: Some(connection), told_until, packets_sent, last_sent, .. } =
            &mut self.lanes[nth]
        else {
            return;
        };
        let from = *told_until;
        let starts =
            (clock.step_of(from)..step + 1).map(|step| self.log[step % LOGGED][nth / WIDTH][nth % WIDTH]);
        let sent = connection.note_sent(starts.filter(|&start| start >= from).map(|start| clock.time(start)));
        *told_until = from.max(step as i32 * clock.step_length());
        if let Some((count, last)) = sent {
            (*packets_sent, *last_sent) = (*packets_sent + count, last);
            *told_until = (*told_until).max(clock.read(last) + 1);
        }
    }

    /// Before a `step`: sees to it that the log loses nothing.
    #[inline(always)]
    pub fn keep_log(&mut self, step: Step, clock: Clock) {
        if step.number.is_multiple_of(LOGGED / 2) {
            let oldest = step.start - (LOGGED / 2 - 1) as i32 * clock.step_length();
            for nth in 0..BANK {
                if self.lanes[nth].told_until < oldest {
                    self.catch_up(nth, step.number, clock);
                }
            }
        }
    }

    /// Has `some` lanes take their acknowledgements. If they `send` after that, it returns those whose packets have turned out not
    /// to be routine.
    #[inline(never)]
    pub fn take_answers(
        &mut self,
        (some, send): (u64, bool),
        step: Step,
        group: &mut Shared,
        network: &Network,
    ) -> Result<u64, Impossible> {
        let (clock, mut hindered) = (group.clock, 0);
        for nth in each(some) {
            self.catch_up(nth, step.number, clock);
            let ticket = group.at_nics[ACKS].of(step.number, self.first + nth).take(nth);
            let (lane, now) = (&mut self.lanes[nth], clock.time(ticket.at));
            let ack = ticket.ack(lane.me).on_link(PortId(0), 1);
            group.kept.add(1, self.inlets[nth].fingerprint(now, Payload::of(&ack.narrow())));
            group.kept.last = group.kept.last.max(now);
            let Some(connection) = &mut lane.connection else { unreachable!("it has a peer") };
            let nic =
                NicContext { design: network.nic(), me: lane.me, now, waiting_flows: lane.has_turn.into() };
            connection.take_ack_in_lane(ack, nic, network)?;
            if lane.has_turn {
                let allowed = connection.routine_packets().min(1 << 30) as i32 - i32::from(send);
                self.chunks[nth / WIDTH].state.allowed[nth % WIDTH] = allowed;
                hindered |= u64::from(allowed < 0) << nth;
            }
        }
        self.drawing &= !some;
        Ok(hindered)
    }

    /// Gives the packets of `some` lanes their entropies.
    #[inline(never)]
    pub fn choose_entropies(&mut self, some: u64, plan: &Plan, clock: Clock, design: &NicDesign) {
        let (drawing, count) = (self.drawing, design.entropies);
        for nth in each(some & drawing) {
            *self.entropies.at(nth) = Entropies::draw(count, &mut self.randoms[nth]).into();
        }
        for nth in each(some & !drawing) {
            let Some(connection) = &mut self.lanes[nth].connection else { unreachable!("it may send") };
            let now = clock.time(plan.starts[DATA][nth]);
            *self.entropies.at(nth) = connection.next_entropy(now, &mut self.randoms[nth], design).into();
            self.drawing |= u64::from(connection.will_draw(now)) << nth;
        }
    }

    /// Has `some` lanes send a packet, which has this `flight`. Returns those whose packets vectors could not put in their rows.
    #[inline(always)]
    pub fn send<V: Vector>(
        &mut self,
        some: u64,
        plan: &Plan,
        (step, flight): (Step, i32),
        group: &mut Shared,
    ) -> u64 {
        for (number, starts) in plan.starts[DATA].as_chunks().0.iter().enumerate() {
            let (sends, place) = (V::from_bits((some >> (number * WIDTH)) as u8), FURTHEST + number * WIDTH);
            sends.write(&mut self.log[step.number % LOGGED][number], V::load(starts));
            *self.starts.column(place) = *starts;
            *self.sequences.column(place) = (V::load(self.sequences.column(place)) - sends).column();
        }
        let (row, shift) = (
            step.number + group.clock.step_of(flight),
            self.shift.clamp(-(FURTHEST as isize), FURTHEST as isize),
        );
        let second = V::all((row as i32 + 1) * group.clock.step_length());
        let [early, late] = group.at_switch[DATA].rows(row);
        let (early, late) = (&mut early[self.first / WIDTH..], &mut late[self.first / WIDTH..]);
        let (targets, mut posted) = ((some & self.shifting).rotate_left(shift as u32), 0_u64);
        for number in 0..(BANK / WIDTH).min(early.len()).min(late.len()) {
            let place = (FURTHEST + number * WIDTH).wrapping_add_signed(-shift);
            let tickets = self.tickets(|column| V::load(column.column(place)), V::all, flight);
            let (gets, is_early) = (V::from_bits((targets >> (number * WIDTH)) as u8), tickets.at.lt(second));
            let taken = is_early.select(V::load(&early[number].0.at), V::load(&late[number].0.at));
            let gets = gets & taken.eq(V::all(NEVER));
            early[number].write(gets & is_early, tickets);
            late[number].write(gets & !is_early, tickets);
            posted |= u64::from(gets.bits()) << (number * WIDTH);
        }
        some & !posted.rotate_right(shift as u32)
    }

    /// Those of the last packets of one lane or of several, whose numbers it can `read`.
    #[inline(always)]
    fn tickets<T>(
        &mut self,
        read: impl Fn(&mut Padded) -> T,
        all: impl Fn(i32) -> T,
        flight: i32,
    ) -> Ticket<T>
    where
        T: Copy + std::ops::BitAnd<Output = T> + std::ops::Add<Output = T>,
    {
        let (start, entropy) =
            (read(&mut self.starts), read(&mut self.first_entropies) + read(&mut self.entropies));
        let extra = (entropy & all(u16::MAX.into())) + read(&mut self.extras);
        Ticket {
            at: start + all(flight),
            sequence: read(&mut self.sequences),
            source: read(&mut self.sources),
            word: start,
            extra,
        }
    }

    /// Sends the rest of those packets one by one.
    #[inline(never)]
    pub fn send_singly(
        &mut self,
        some: u64,
        flight: i32,
        group: &mut Shared,
        network: &Network,
        cx: &mut Context,
    ) {
        for nth in each(some) {
            let ticket = self.tickets(|column| *column.at(nth), |number| number, flight);
            let lane = &self.lanes[nth];
            if !group.post((DATA, lane.targets[DATA]), ticket) {
                let Some(connection) = &lane.connection else { unreachable!("it may send") };
                let frame = ticket.data((connection.destination, connection.class), group.clock, network);
                lane.send_by_engine(frame, [ticket.word, flight], group.clock, cx);
            }
        }
    }

    #[inline(never)]
    pub fn acknowledge(
        &mut self,
        some: u64,
        plan: &Plan,
        (flight, full_bytes): (i32, u32),
        group: &mut Shared,
        cx: &mut Context,
    ) {
        for nth in each(some) {
            let (lane, start, sequence) = (&mut self.lanes[nth], plan.starts[ACKS][nth], plan.sequences[nth]);
            let word = lane.expectation.bytes_through(sequence as u32, full_bytes) as i32;
            let extra = i32::from(plan.extras[nth] as u16) + *self.extras.at(nth);
            let ticket = Ticket { at: start + flight, sequence, source: lane.me.0 as i32, word, extra };
            let ack = ticket.ack(lane.expectation.source);
            lane.acks_sent += 1;
            if group.post((ACKS, lane.targets[ACKS]), ticket) {
                group.kept.add(1, ticket.at_switch(group.switch, group.clock.time(ticket.at), &ack));
            } else {
                lane.send_by_engine(ack, [start, flight], group.clock, cx);
            }
        }
    }

    /// Counts both events of the packets that `some` lanes get, and returns their sums. The compiler makes vectors of its loop.
    #[inline(always)]
    pub fn receive(&self, some: u64, plan: &Plan, group: &mut Shared, payload: u32) -> Deliveries {
        let (&mut Shared { switch, clock, flight, .. }, mut digest) = (&mut *group, Products::default());
        let (mut hops, mut sum, mut most, mut last) = (0, 0, 0, 0);
        for nth in 0..BANK {
            let (ticket, mask) = (plan.packet(nth), (some >> nth & 1).wrapping_neg());
            let (time, sent) = (clock.time(ticket.at), clock.time(ticket.word));
            let frame = self.templates[nth].frame(ticket.sequence as u32, ticket.entropy(), (payload, sent));
            let [at_switch, at_nic] = [0, 1].map(
                #[inline(always)]
                |more| Payload::of(&frame.on_link(PortId(0), ticket.hops() + more).narrow()),
            );
            let [one, other] =
                Inlet::new(switch, ticket.input()).factors(Time(sent.0.wrapping_add(flight.0)), at_switch);
            digest.add([one & mask, other]);
            let [one, other] = self.inlets[nth].factors(time, at_nic);
            digest.add([one & mask, other]);
            let latency = ticket.at.wrapping_sub(ticket.word) as u32 & mask as u32;
            (sum, most, last) =
                (sum + u64::from(latency), latency.max(most), (ticket.at & mask as i32).max(last));
            hops += (u32::from(ticket.hops()) + 1) & mask as u32;
        }
        let last = if some == 0 { Time::ZERO } else { clock.time(last) };
        group.kept.add(2 * u64::from(some.count_ones()), digest.total());
        group.kept.last = group.kept.last.max(last);
        Deliveries::new(some.count_ones(), hops, [sum, most.into()], last)
    }
}
