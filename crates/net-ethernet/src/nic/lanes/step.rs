//! One step of a chunk of lanes: when each sends, and whether that and all that it gets is plain. A NIC sends data whenever its
//! link is free, and an acknowledgement gets the next free stretch of that.

use warpsim_model::Portable;

use crate::group::clock::{NEVER, Step};
use crate::group::rows::{ACKS, DATA};
use crate::group::ticket::{Ticket, Tickets};
use crate::group::vector::{Column, Vector, WIDTH};

/// So many lanes are a [bank](super::bank).
pub const BANK: usize = u64::BITS as usize;

/// What a step changes.
#[derive(Clone, Copy, Default, Portable)]
#[repr(C, align(32))]
pub struct State {
    /// Its sender's and its port's.
    pub wake_at: Column,
    pub free_at: Column,
    pub control_run: Column,
    /// How many more of its packets are routine.
    pub allowed: Column,
    /// The sequence number that it expects, and how many packets it will have had when the next draws an acknowledgement.
    pub expected: Column,
    pub countdown: Column,
    /// When the first packet came that it has not acknowledged, and the latest; and that one's [extra](Ticket::extra).
    pub first_held: Column,
    pub latest: Column,
    pub latest_extra: Column,
}

#[derive(Clone, Default, Portable)]
#[repr(C, align(32))]
pub struct Chunk {
    pub state: State,
    /// As it was before the last step.
    pub before: State,
    /// It may take what happens before this time. That is zero once it has stopped.
    pub until: Column,
    /// After so long a run of control packets, it would be the turn of data.
    pub longest_run: Column,
    /// Where its packets come from, and where its acknowledgements do.
    pub source: Column,
    pub peer: Column,
    /// Those are for so many packets from this sequence number on.
    pub first_answered: Column,
    pub answerable: Column,
}

/// What applies to all lanes.
pub struct Terms {
    pub length: i32,
    pub ack_length: i32,
    /// So many packets draw one acknowledgement.
    pub packets_per_ack: i32,
}

/// A bit for each lane that does such a thing in a step.
#[derive(Clone, Copy, Default)]
pub struct Deeds {
    pub sends: u64,
    pub receives: u64,
    pub acknowledges: u64,
    /// It gets an acknowledgement, and does so before it sends.
    pub is_answered: u64,
    pub is_answered_first: u64,
}

/// By lane: when its packet and its acknowledgement begin to leave in a step; and the ticket of the packet that it gets.
#[repr(C, align(32))]
pub struct Plan {
    pub starts: [[i32; BANK]; 2],
    arrivals: [i32; BANK],
    pub sequences: [i32; BANK],
    words: [i32; BANK],
    pub extras: [i32; BANK],
}

impl Default for Plan {
    fn default() -> Self {
        Self { starts: [[0; _]; _], arrivals: [0; _], sequences: [0; _], words: [0; _], extras: [0; _] }
    }
}

impl Plan {
    /// Its source is left out.
    #[inline(always)]
    pub fn packet(&self, nth: usize) -> Ticket {
        Ticket {
            at: self.arrivals[nth],
            sequence: self.sequences[nth],
            source: 0,
            word: self.words[nth],
            extra: self.extras[nth],
        }
    }

    /// For the chunk that begins with the `first` lane.
    #[inline(always)]
    fn note<V: Vector>(&mut self, first: usize, [start, ack_start]: [V; 2], packet: Ticket<V>) {
        self.starts[DATA][first..][..WIDTH].copy_from_slice(&start.column());
        self.starts[ACKS][first..][..WIDTH].copy_from_slice(&ack_start.column());
        self.arrivals[first..][..WIDTH].copy_from_slice(&packet.at.column());
        self.sequences[first..][..WIDTH].copy_from_slice(&packet.sequence.column());
        self.words[first..][..WIDTH].copy_from_slice(&packet.word.column());
        self.extras[first..][..WIDTH].copy_from_slice(&packet.extra.column());
    }
}

impl Chunk {
    /// It is the chunk of its bank that has this `number`. It leaves the acknowledgements in their row.
    #[inline(always)]
    pub fn step<V: Vector>(
        &mut self,
        (packets, acks): (&mut Tickets, &Tickets),
        (step, terms): (Step, &Terms),
        (deeds, plan, number): (&mut Deeds, &mut Plan, usize),
    ) {
        self.before = self.state;
        let (it, zero, one, end) = (&mut self.state, V::all(0), V::all(1), V::all(step.end));
        let (length, ack_length, per_ack) =
            (V::all(terms.length), V::all(terms.ack_length), V::all(terms.packets_per_ack));
        let (packet, answer) = (packets.load::<V>(), acks.load::<V>());
        let (receives, is_answered) = (packet.at.lt(end), answer.at.lt(end));
        let (wake_at, free_at, run) = (V::load(&it.wake_at), V::load(&it.free_at), V::load(&it.control_run));
        let (allowed, expected, countdown) =
            (V::load(&it.allowed), V::load(&it.expected), V::load(&it.countdown));

        let (acknowledges, unhindered) = (receives & countdown.eq(one), wake_at.max(free_at));
        let (is_ack_first, early_start) = (acknowledges & packet.at.lt(unhindered), free_at.max(packet.at));
        let start = is_ack_first.select(wake_at.max(early_start + ack_length), unhindered);
        let (sends, gone_at) = (start.lt(end), start + length);
        let ack_start = is_ack_first.select(early_start, gone_at);
        let booked = acknowledges.select(ack_start + ack_length, free_at).max(sends.select(gone_at, free_at));
        // A NIC that wakes and finds its link busy looks again when that is booked until.
        let second_look = (is_ack_first & packet.at.lt(wake_at)).select(start, unhindered);
        let next_look = sends.select(gone_at, second_look.lt(end).select(start, second_look));

        let nth = answer.sequence - V::load(&self.first_answered);
        let is_plain_answer =
            answer.source.eq(V::load(&self.peer)) & !nth.lt(zero) & nth.lt(V::load(&self.answerable));
        let is_routine = packet.source.eq(V::load(&self.source)) & packet.sequence.eq(expected);
        let goes = !(V::load(&self.until).lt(end)
            | receives & !is_routine
            | is_answered & !is_plain_answer
            | sends & allowed.lt(one)
            | acknowledges & !run.lt(V::load(&self.longest_run)));

        let (sends, receives, acknowledges) = (goes & sends, goes & receives, goes & acknowledges);
        (goes & wake_at.lt(end)).write(&mut it.wake_at, next_look);
        goes.write(&mut it.free_at, booked);
        it.control_run = ((!sends & run) - (acknowledges & !(sends & is_ack_first))).column();
        (it.allowed, it.expected) = ((allowed + sends).column(), (expected - receives).column());
        it.countdown = acknowledges.select(per_ack, countdown + receives).column();
        (receives & countdown.eq(per_ack)).write(&mut it.first_held, packet.at);
        receives.write(&mut it.latest, packet.at);
        self.until = (goes & V::load(&self.until)).column();
        receives.write(&mut packets.0.at, V::all(NEVER));
        receives.write(&mut it.latest_extra, packet.extra);
        let first = number * WIDTH;
        plan.note(first, [start, ack_start], packet);
        deeds.sends |= u64::from(sends.bits()) << first;
        deeds.receives |= u64::from(receives.bits()) << first;
        deeds.acknowledges |= u64::from(acknowledges.bits()) << first;
        deeds.is_answered |= u64::from((goes & is_answered).bits()) << first;
        deeds.is_answered_first |= u64::from((sends & is_answered & answer.at.lt(start)).bits()) << first;
    }

    /// Takes back the last step of one `lane`, and stops it.
    #[cold]
    pub fn undo(&mut self, lane: usize) {
        let State {
            wake_at,
            free_at,
            control_run,
            allowed,
            expected,
            countdown,
            first_held,
            latest,
            latest_extra,
        } = &mut self.state;
        let old = &self.before;
        latest_extra[lane] = old.latest_extra[lane];
        (wake_at[lane], free_at[lane], control_run[lane]) =
            (old.wake_at[lane], old.free_at[lane], old.control_run[lane]);
        (allowed[lane], expected[lane], countdown[lane]) =
            (old.allowed[lane], old.expected[lane], old.countdown[lane]);
        (first_held[lane], latest[lane], self.until[lane]) = (old.first_held[lane], old.latest[lane], 0);
    }
}
