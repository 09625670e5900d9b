//! Taking an output through a *calm* stretch, in which its link is sound, one class has data, and every frame has room. Nearly
//! all are such.
//!
//! Nothing is then to be decided but when each frame leaves, and whether it is marked. So the output's state stays in
//! registers, and a packet joins the queue only if it is still there at the end. The first frame that needs any other
//! decision ends the stretch, and goes to the [output](super::output) like all after it.

use std::hint::{cold_path, select_unpredictable};

use warpsim_model::{Header, Packets, Time};

use super::control::is_turn_of_data;
use super::design::Limits;
use super::queues::{Queue, Totals};
use crate::Network;
use crate::ethernet::frame::{Frame, Kind};
use crate::ethernet::port::{Draw, Port};
use crate::ethernet::transit::UsualTransits;

/// So many of a stretch's data packets may wait at once. It is a power of two.
const MOST_HELD: usize = 16;

/// What applies to an output.
pub struct Terms<'a> {
    pub class: u8,
    pub limits: &'a Limits,
    pub usual: &'a UsualTransits,
    pub network: &'a Network,
}

/// What is left to be recorded after a stretch.
#[derive(Default)]
pub struct Tally {
    /// The most bytes that waited.
    pub peak: u32,
    pub marked: u32,
}

/// Takes `frames`, and sends what begins to leave, up to the time `through`. `send` is given each frame's header, whether it is
/// to be marked, when it begins to leave, and how long it then takes to arrive. Returns whether it got that far.
#[inline(never)]
pub fn run(
    (port, queue, totals): (&mut Port, &mut Queue, &mut Totals),
    frames: &mut Packets,
    through: Time,
    &Terms { class, limits, usual, network }: &Terms,
    tally: &mut Tally,
    mut send: impl FnMut(&Header, bool, Time, Time),
) -> bool {
    let (header_bytes, weight) = (network.transport.header, network.ethernet().switch.control_weight);
    let (mut free_at, mut waiting, mut run) = (port.free_at, port.waiting, port.control_run);
    let (mut gone_at, mut data_bytes, mut sent) = (port.data_gone_at, u32::from(port.data_bytes), 0);
    let (mut first, mut end, mut peak, mut rest) = (0, 0, 0, std::mem::take(frames));
    // The packets from the `first` to the `end` wait behind those of the queue, each with its input.
    let (mut held, mut inputs): ([&Header; MOST_HELD], _) = ([&[0; _]; _], [0; MOST_HELD]);
    let is_through = loop {
        let next = rest.peek_time().filter(|&time| time <= through);
        while waiting > 0 && free_at <= next.unwrap_or(through) {
            let is_queued = queue.bytes() > 0;
            let header = if is_queued { queue.first().header_bytes() } else { held[first % MOST_HELD] };
            data_bytes = Frame::read(0, header).payload() + header_bytes;
            let transit = port.transit(data_bytes, &usual.full, network);
            let is_marked = limits.marking.marks(waiting, || port.random(Draw::Mark, free_at.0, network));
            send(header, is_marked, free_at, transit.flight);
            match is_queued {
                true => queue.pop(data_bytes, totals),
                false => first += 1,
            }
            tally.marked += u32::from(is_marked);
            (free_at.0, waiting, sent) =
                (free_at.0 + transit.length.0, waiting - data_bytes, sent + u64::from(data_bytes));
            (gone_at, run) = (free_at, 0);
        }
        let Some((time, input, header)) = rest.peek().filter(|_| next.is_some()) else { break true };
        let frame = Frame::read(input, header);
        if frame.kind() == Kind::Data {
            let with_it = waiting + frame.payload() + header_bytes;
            if with_it > limits.calm || frame.class() != class || end - first == MOST_HELD {
                cold_path();
                break false;
            }
            // One that finds the link free has not waited, and leaves before the next frame is taken.
            peak = select_unpredictable(free_at > time, peak.max(with_it), peak);
            run = select_unpredictable(waiting > 0, run, 0);
            (held[end % MOST_HELD], inputs[end % MOST_HELD], end) = (header, input, end + 1);
            (waiting, free_at) = (with_it, free_at.max(time));
        } else {
            let backlog = free_at.saturating_sub(gone_at.max(time));
            let is_held_back = is_turn_of_data(waiting, run, data_bytes, weight, header_bytes);
            if is_held_back || backlog >= limits.control_backlog || frame.kind() == Kind::Trimmed {
                cold_path();
                break false;
            }
            free_at = free_at.max(time);
            send(header, false, free_at, usual.ack.flight);
            (free_at.0, sent, run) =
                (free_at.0 + usual.ack.length.0, sent + u64::from(usual.ack.bytes), run.saturating_add(1));
        }
        rest.next();
    };
    for nth in first..end {
        let frame = Frame::read(inputs[nth % MOST_HELD], held[nth % MOST_HELD]);
        queue.push(&frame, frame.payload() + header_bytes, totals);
    }
    if gone_at != port.data_gone_at {
        port.note_data(data_bytes, class);
    }
    (port.free_at, port.data_gone_at, port.waiting, port.control_run) = (free_at, gone_at, waiting, run);
    (port.backlogged, port.peak_queue) = (u8::from(waiting > 0) << class, port.peak_queue.max(peak));
    port.bytes_sent += sent;
    (*frames, tally.peak) = (rest, peak);
    is_through
}
