//! Where a group keeps its frames. Time is cut into *steps*, each as long as a full packet, so a link brings one such packet
//! in a step at most. A *row* has what comes in one step, with a place for each NIC.

use std::ops::Range;

use warpsim_model::{Header, Payload, Portable, Time};
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_topology::divisor::Divisor;

use super::vector::{Column, Vector, WIDTH};

/// A time in a group is a number of picoseconds since its origin.
pub const NEVER: i32 = i32::MAX;

/// The places of the rows for data, and of those for acknowledgements.
pub const DATA: usize = 0;
pub const ACKS: usize = 1;

#[derive(Clone, Copy, Portable)]
pub struct Clock {
    origin: Time,
    step: Divisor,
}

/// A step, or the part of it that lies in one call.
#[derive(Clone, Copy)]
pub struct Step {
    pub number: usize,
    /// When the whole step begins, and when this part ends.
    pub start: i32,
    pub end: i32,
}

impl Clock {
    /// A group ends when it is this old, and nothing in it takes a quarter as long. So no sum of times overflows.
    pub const LIFE: Time = Time(1 << 30);

    pub fn new(origin: Time, step: Time) -> Self {
        Self { origin, step: Divisor::new(step.0 as u32) }
    }

    /// All times before its origin are alike, and so are all that are out of its reach.
    #[inline(always)]
    pub fn read(self, time: Time) -> i32 {
        time.0.checked_sub(self.origin.0).map_or(-1, |since| since.min(NEVER as u64) as i32)
    }

    #[inline(always)]
    pub fn time(self, reading: i32) -> Time {
        Time(self.origin.0.wrapping_add_signed(reading.into()))
    }

    #[inline(always)]
    pub fn step_length(self) -> i32 {
        self.step.get() as i32
    }

    /// How many whole steps there are in so long a time.
    #[inline(always)]
    pub fn step_of(self, reading: i32) -> usize {
        self.step.split(reading as u32).0 as usize
    }

    #[inline(always)]
    pub fn steps(self, times: &Range<Time>) -> impl Iterator<Item = Step> + Clone + use<> {
        let (end, length) = (self.read(times.end), self.step_length());
        let numbers = self.step_of(self.read(times.start))..self.step_of(end - 1) + 1;
        numbers.map(move |number| {
            let start = number as i32 * length;
            Step { number, start, end: end.min(start + length) }
        })
    }
}

/// What vectors see of a frame, or of several.
#[derive(Clone, Copy, Portable)]
#[repr(C)]
pub struct Ticket<T = i32> {
    /// When it comes, or [`NEVER`] if there is none.
    pub at: T,
    /// Its place in the [`Store`].
    pub id: T,
    pub sequence: T,
    /// Its source if it is routine, or a plain acknowledgement; and otherwise [`Ticket::UNUSUAL`].
    pub source: T,
}

impl Ticket {
    pub const UNUSUAL: i32 = -1;
}

impl<V: Vector> Ticket<V> {
    /// Those of the first where a `mask` is true.
    #[inline(always)]
    pub fn select(mask: V, first: Self, second: Self) -> Self {
        Self {
            at: mask.select(first.at, second.at),
            id: mask.select(first.id, second.id),
            sequence: mask.select(first.sequence, second.sequence),
            source: mask.select(first.source, second.source),
        }
    }
}

/// The tickets of as many NICs as a vector has room for, which are a *chunk*.
#[derive(Clone, Copy, Portable)]
#[repr(C, align(32))]
pub struct Tickets(pub Ticket<Column>);

impl Tickets {
    pub const NONE: Self = Self(Ticket { at: [NEVER; _], id: [0; _], sequence: [0; _], source: [0; _] });

    #[inline(always)]
    pub fn load<V: Vector>(&self) -> Ticket<V> {
        let Ticket { at, id, sequence, source } = &self.0;
        Ticket { at: V::load(at), id: V::load(id), sequence: V::load(sequence), source: V::load(source) }
    }

    /// Where a `mask` is true.
    #[inline(always)]
    pub fn write<V: Vector>(&mut self, mask: V, tickets: Ticket<V>) {
        mask.write(&mut self.0.at, tickets.at);
        mask.write(&mut self.0.id, tickets.id);
        mask.write(&mut self.0.sequence, tickets.sequence);
        mask.write(&mut self.0.source, tickets.source);
    }

    /// When the frame of the `nth` NIC of the group comes.
    #[inline(always)]
    pub fn time_of(&self, nth: usize) -> i32 {
        self.0.at[nth % WIDTH]
    }

    /// Takes that out, and gives its time and its id.
    #[inline(always)]
    pub fn take(&mut self, nth: usize) -> (i32, i32) {
        (std::mem::replace(&mut self.0.at[nth % WIDTH], NEVER), self.0.id[nth % WIDTH])
    }

    #[inline(always)]
    pub fn put(&mut self, nth: usize, ticket: Ticket) {
        let (Ticket { at, id, sequence, source }, nth) = (&mut self.0, nth % WIDTH);
        (at[nth], id[nth], sequence[nth], source[nth]) =
            (ticket.at, ticket.id, ticket.sequence, ticket.source);
    }
}

/// A ring of rows.
#[derive(Portable)]
pub struct Rows {
    /// By step, and then by chunk.
    tickets: Box<[Tickets]>,
    chunks: usize,
    mask: usize,
}

impl Rows {
    pub fn new(steps: usize, nics: usize) -> Self {
        let (steps, chunks) = (steps.next_power_of_two(), nics.div_ceil(WIDTH));
        Self { tickets: vec![Tickets::NONE; steps * chunks].into(), chunks, mask: steps - 1 }
    }

    #[inline(always)]
    pub fn row(&mut self, step: usize) -> &mut [Tickets] {
        &mut self.tickets[(step & self.mask) * self.chunks..][..self.chunks]
    }

    /// Those of the chunk of the `nth` NIC.
    #[inline(always)]
    pub fn of(&mut self, step: usize, nth: usize) -> &mut Tickets {
        &mut self.tickets[(step & self.mask) * self.chunks + nth / WIDTH]
    }

    /// The rows of so many steps from the `first` on.
    #[inline(always)]
    pub fn rows<const COUNT: usize>(&mut self, first: usize) -> [&mut [Tickets]; COUNT] {
        let starts: [_; COUNT] = std::array::from_fn(|nth| ((first + nth) & self.mask) * self.chunks);
        self.tickets
            .get_disjoint_mut(starts.map(|start| start..start + self.chunks))
            .expect("it has more rows")
    }

    /// For frames that have so long a `flight`.
    #[inline(always)]
    pub fn posting(&mut self, flight: Time, clock: Clock) -> Posting<'_> {
        Posting { clock, flight: flight.0 as i32, rows: self }
    }

    /// Takes out all of a NIC's frames, in no order.
    pub fn drain(&mut self, nth: usize) -> impl Iterator<Item = (i32, i32)> {
        let tickets = self.tickets[nth / WIDTH..].iter_mut().step_by(self.chunks);
        tickets.map(move |tickets| tickets.take(nth)).filter(|&(at, _)| at != NEVER)
    }
}

/// Finds the rows of frames that are sent.
pub struct Posting<'a> {
    pub clock: Clock,
    flight: i32,
    rows: &'a mut Rows,
}

impl Posting<'_> {
    /// When a frame comes that begins to leave at `start`, and the row of that time.
    #[inline(always)]
    pub fn row_for(&mut self, start: i32) -> (i32, &mut [Tickets]) {
        let at = start + self.flight;
        (at, self.rows.row(self.clock.step_of(at)))
    }
}

/// A frame as it comes to the switch.
#[derive(Clone, Copy, Portable)]
#[repr(C, align(8))]
pub struct Stored {
    pub header: Header,
    /// That of its header as it comes to its NIC.
    pub onward_payload: Payload,
    pub input: u16,
    /// While this place is free: the next that is.
    next: u32,
}

impl Stored {
    #[inline(always)]
    pub fn new(header: Header, input: u16) -> Self {
        Self { header, onward_payload: Payload::of(&onward(header)), input, next: 0 }
    }

    #[inline(always)]
    pub fn frame(&self) -> Frame {
        Frame::read(self.input, &self.header)
    }

    /// Its header as it comes to its NIC.
    #[inline(always)]
    pub fn onward(&self) -> Header {
        onward(self.header)
    }
}

#[inline(always)]
fn onward(mut header: Header) -> Header {
    Frame::through_switch(&header, false)(&mut header);
    header
}

/// A frame stays in one place here, while its ticket goes from row to row.
#[derive(Default, Portable)]
pub struct Store {
    frames: Vec<Stored>,
    free: u32,
}

impl Store {
    #[inline(always)]
    pub fn put(&mut self, Stored { header, onward_payload, input, .. }: Stored) -> i32 {
        let id = self.free;
        if id as usize >= self.frames.len() {
            self.extend();
        }
        let place = &mut self.frames[id as usize];
        (self.free, place.header, place.onward_payload, place.input) =
            (place.next, header, onward_payload, input);
        id as i32
    }

    #[cold]
    #[inline(never)]
    fn extend(&mut self) {
        self.frames.push(Stored { next: self.free + 1, ..Stored::new(Header::default(), 0) });
    }

    #[inline(always)]
    pub fn get(&self, id: i32) -> &Stored {
        &self.frames[id as u32 as usize]
    }

    #[inline(always)]
    pub fn take(&mut self, id: i32) -> &Stored {
        let place = &mut self.frames[id as u32 as usize];
        place.next = std::mem::replace(&mut self.free, id as u32);
        place
    }
}
