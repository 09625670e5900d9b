//! One step of a chunk of downlinks. Data leaves in the order in which it came, as soon as its link is free, and only an
//! acknowledgement that comes before then can delay it.

use warpsim_model::Portable;

use crate::group::clock::{NEVER, Step};
use crate::group::ticket::{Ticket, Tickets};
use crate::group::vector::{Column, Vector};

#[derive(Clone, Portable)]
#[repr(C, align(32))]
pub struct Chunk {
    /// One packet can wait from one step to the next.
    pub queue: Tickets,
    /// It may take what happens before this time. That is zero once it has stopped.
    pub until: Column,
    /// Those of its [port](crate::port::Port).
    pub free_at: Column,
    pub data_gone_at: Column,
    pub control_run: Column,
    /// After so long a run, it would be the turn of data.
    pub longest_run: Column,
    /// A queue of so many packets is no record of its port.
    pub peak: Column,
    /// What it has sent since it was loaded.
    pub packets: Column,
    pub acks: Column,
}

impl Chunk {
    pub const STOPPED: Self = Self {
        queue: Tickets::NONE,
        until: [0; _],
        free_at: [0; _],
        data_gone_at: [0; _],
        control_run: [0; _],
        longest_run: [0; _],
        peak: [0; _],
        packets: [0; _],
        acks: [0; _],
    };
}

/// What applies to all downlinks. The pairs are for a full packet, and for an acknowledgement.
pub struct Terms {
    pub lengths: [i32; 2],
    pub flights: [i32; 2],
    /// When the second of the rows begins that those can come in, if they leave in this step.
    pub second_rows: [i32; 2],
    /// So many packets may wait with no risk of a mark or of an overflow, and with no record for the time series.
    pub most_waiting: i32,
    pub quiet: i32,
    /// The [longest run](Chunk::longest_run) after a full packet.
    pub longest_run: i32,
    pub control_backlog: i32,
}

/// The chunk's part of the rows that a step reads and writes.
pub struct Places<'a> {
    pub packets_in: &'a mut Tickets,
    pub acks_in: &'a mut Tickets,
    pub packets_out: [&'a mut Tickets; 2],
    pub acks_out: [&'a mut Tickets; 3],
}

/// The rest of what has happened.
pub struct Outcome<V> {
    /// When the last frame has come, or zero.
    pub last: V,
    /// A bit for each whose queue may be a record; when that was, and its length.
    pub records: u8,
    pub record_times: V,
    pub record_lengths: V,
}

impl Chunk {
    /// Where a packet and an acknowledgement come at one time, `settle` is given a bit for each such place, and gives a mask
    /// of those at which the packet is first.
    #[inline(always)]
    pub fn step<V: Vector>(
        &mut self,
        Places { packets_in, acks_in, packets_out, acks_out }: Places,
        (step, terms): (Step, &Terms),
        settle: impl FnOnce(u8, [&Tickets; 2]) -> Column,
    ) -> Outcome<V> {
        let (never, one, end) = (V::all(NEVER), V::all(1), V::all(step.end));
        let (length, ack_length) = (V::all(terms.lengths[0]), V::all(terms.lengths[1]));
        let (comes, ack_comes) = (V::load(&packets_in.0.at), V::load(&acks_in.0.at));
        let ties = (comes.lt(end) & comes.eq(ack_comes)).bits();
        let wins_tie = if ties == 0 { [0; _] } else { settle(ties, [packets_in, acks_in]) };
        let (mut new, mut ack) = (packets_in.load::<V>(), acks_in.load::<V>());
        let (has_new, has_ack) = (new.at.lt(end), ack.at.lt(end));
        (new.at, ack.at) = (has_new.select(new.at, never), has_ack.select(ack.at, never));
        let is_new_first = new.at.lt(ack.at) | V::load(&wins_tie);

        let (old, free_at) = (self.queue.load::<V>(), V::load(&self.free_at));
        let has_old = old.at.lt(never);
        let (head, has_two) = (Ticket::select(has_old, old, new), has_old & has_new);

        let (unhindered, has_come) = (free_at.max(head.at), has_old | is_new_first);
        let is_ack_first = has_ack & !(unhindered.lt(ack.at) | unhindered.eq(ack.at) & has_come);
        let early_start = free_at.max(ack.at);
        let start = is_ack_first.select((early_start + ack_length).max(head.at), unhindered);
        let (leaves, gone_at) = (start.lt(end), start + length);
        let ack_start = is_ack_first.select(early_start, gone_at);
        let booked = has_ack.select(ack_start + ack_length, free_at).max(leaves.select(gone_at, free_at));
        let joined = has_new & (one - has_old + (leaves & !new.at.lt(start)));

        // A run of control packets begins anew when data leaves, and when that finds the queue empty.
        let (run, is_alone) = (V::load(&self.control_run), has_new & joined.lt(one + one));
        let ends_with_data = leaves & is_ack_first | is_alone & !is_new_first;
        let new_run = (!(leaves | is_alone) & run) - (has_ack & !ends_with_data);

        let (arrival, ack_arrival) = (start + V::all(terms.flights[0]), ack_start + V::all(terms.flights[1]));
        let is_early = arrival.lt(V::all(terms.second_rows[0]));
        let second = V::all(terms.second_rows[1]);
        let (in_first, in_two) = (ack_arrival.lt(second), ack_arrival.lt(second + length));
        let packet_rows = [leaves & is_early, leaves & !is_early];
        let ack_rows = [has_ack & in_first, has_ack & in_two & !in_first, has_ack & !in_two];
        let mut stops = V::load(&self.until).lt(end) | V::all(terms.most_waiting).lt(joined);
        for nth in 0..packets_out.len() {
            stops = stops | packet_rows[nth] & V::load(&packets_out[nth].0.at).lt(never);
        }
        for nth in 0..acks_out.len() {
            stops = stops | ack_rows[nth] & V::load(&acks_out[nth].0.at).lt(never);
        }
        let backlog = free_at - V::load(&self.data_gone_at).max(ack.at);
        let ack_may_go = (head.at.eq(never) | run.lt(V::load(&self.longest_run)))
            & backlog.lt(V::all(terms.control_backlog))
            & ack_start.lt(V::all(step.start) + length + length);
        let goes = !(stops | has_ack & !ack_may_go | has_two & !leaves);

        for (row, mask) in packets_out.into_iter().zip(packet_rows) {
            row.write(goes & mask, Ticket { at: arrival, ..head });
        }
        for (row, mask) in acks_out.into_iter().zip(ack_rows) {
            row.write(goes & mask, Ticket { at: ack_arrival, ..ack });
        }
        self.queue.write(
            goes & (leaves | !has_old),
            Ticket { at: (leaves & !has_old).select(never, new.at), ..new },
        );
        let (has_new, has_ack, leaves) = (goes & has_new, goes & has_ack, goes & leaves);
        has_new.write(&mut packets_in.0.at, never);
        has_ack.write(&mut acks_in.0.at, never);
        goes.write(&mut self.free_at, booked);
        goes.write(&mut self.control_run, new_run);
        leaves.write(&mut self.data_gone_at, gone_at);
        leaves.write(&mut self.longest_run, V::all(terms.longest_run));
        self.until = (goes & V::load(&self.until)).column();
        self.packets = (V::load(&self.packets) - leaves).column();
        self.acks = (V::load(&self.acks) - has_ack).column();
        let is_record = V::load(&self.peak).lt(joined) | V::all(terms.quiet).lt(joined);
        Outcome {
            last: (has_new & new.at).max(has_ack & ack.at),
            records: (goes & is_record).bits(),
            record_times: new.at,
            record_lengths: joined,
        }
    }
}
