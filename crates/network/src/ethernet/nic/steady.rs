//! For speed only: taking a NIC through a *steady* stretch, in the middle of one long message each way, with all in order. Most of a
//! training step's packets are in one.
//!
//! Nothing is then to be decided but when each frame leaves. A first pass checks the frames, and picks out the few that draw or
//! are an acknowledgement. A second sends, from one of those to the next. The receiver is brought up to date once, at the end.
//! The first thing that needs any other decision ends the stretch. The handler takes no stretches, so the reference checks them.

use warpsim_model::{Header, Outlet, Packets, Random, Time};

use super::connection::{Connection, NicContext, SteadyLink};
use super::counter::{LONGEST_LATENCY, Summing};
use super::endpoint::Endpoint;
use super::incoming::Expectation;
use super::table::Listed;
use crate::Network;
use crate::ethernet::frame::Frame;
use crate::ethernet::port::Port;
use crate::ethernet::transit::UsualTransits;
use crate::ethernet::{Context, Event};
use crate::ids::EndpointId;

/// A stretch has no more frames.
const FRAMES: usize = 16;

/// What the first pass has found.
struct Survey<'a> {
    /// The data packets.
    packets: [(Time, &'a Header); FRAMES],
    /// Those that draw an acknowledgement, and the acknowledgements. The last stop is the end.
    stops: [Stop<'a>; FRAMES + 1],
}

#[derive(Clone, Copy)]
struct Stop<'a> {
    time: Time,
    frame: Option<&'a Header>,
    /// How many frames come before it, and how many of those are data.
    frames: u32,
    packets: u32,
}

impl Endpoint {
    /// Takes `frames` and sends packets for as long as it is steady, up to the time `through`.
    #[inline(always)]
    pub(super) fn advance_steadily(
        &mut self,
        frames: &mut Packets,
        through: Time,
        counter: &mut Summing,
        network: &Network,
        cx: &mut Context,
    ) {
        let (Self { sender, receiver, host, .. }, design) = (self, network.nic());
        let (flows, me) = (sender.ready.flows, sender.id);
        let ([port], true) = (&mut sender.ports[..], design.has_steady_stretches && flows <= 1) else {
            return;
        };
        let is_receiving = !receiver.connections.is_empty();
        let incoming = receiver.connections.recent().and_then(|it| Some((it.expectation(design)?, it)));
        let outgoing = sender.ready.front_of_only_queue().and_then(|handle| sender.connections.get(handle));
        let outgoing = outgoing.filter(|connection| connection.is_steady(through, network));
        let is_idle = flows == 0 && sender.wake_at == Time::MAX;
        let is_steady = incoming.is_some() == is_receiving && (outgoing.is_some() || is_idle && is_receiving);
        let start = sender.wake_at.min(frames.peek_time().unwrap_or(Time::MAX));
        if !is_steady || start > through || port.paused != 0 || port.fragile {
            return;
        }
        let (period, usual) = (counter.period_of(start, network, cx), port.usual(network));
        let through = through.min(sender.timers.alarm().min(period.end).saturating_sub(Time(1)));
        let busy_until =
            port.free_at.max(through).saturating_add(usual.full.length + usual.ack.length * FRAMES as u64);
        if start < period.start || busy_until > network.recording.window.edge(port.edges_passed) {
            return;
        }
        let latest = busy_until.saturating_add(usual.full.flight.max(usual.ack.flight));
        let Some(outlet) = &mut cx.outlet(port.peer, port.peer_port.0, usual.least_flight, latest) else {
            return;
        };
        let expected = incoming.as_ref().map_or(Expectation::NOTHING, |&(expected, _)| expected);
        let survey = &mut Survey {
            packets: [(Time::ZERO, &[0; _]); _],
            stops: [Stop { time: Time::ZERO, frame: None, frames: 0, packets: 0 }; _],
        };
        survey.look_at(frames, through, &expected, (me, network));
        let nic = NicContext { design, me, now: start, waiting_flows: flows };
        let link = (port, &mut sender.wake_at, usual, outlet);
        let (end, sent) =
            send(outgoing, link, &survey.stops, expected.bytes, &mut sender.random, (&nic, network));
        frames.skip_first(end.frames as usize);
        let packets = &survey.packets[..end.packets as usize];
        counter.count_sent_many(sent);
        if let Some((_, connection)) = incoming.filter(|_| !packets.is_empty()) {
            connection.receive_expected(packets, &expected, usual.full.bytes);
            host.bytes_received += packets.len() as u64 * u64::from(network.transport.mtu);
            let is_measured = connection.is_measured && network.recording.window.from() <= start;
            counter.count_delivered_many(packets, is_measured, cx);
        }
    }
}

impl<'a> Survey<'a> {
    #[inline(never)]
    fn look_at(
        &mut self,
        frames: &Packets<'a>,
        through: Time,
        expected: &Expectation,
        (me, network): (EndpointId, &Network),
    ) {
        let (mut packets, mut stops, mut due) = (0, 0, expected.until_ack);
        let mut all = frames.iter().zip(0..);
        let (time, frames) = loop {
            let Some(((time, _, header), nth)) = all.next() else { break (through, frames.len() as u32) };
            if time > through || nth >= FRAMES as u32 {
                break (time.min(through), nth);
            }
            let (frame, stop) =
                (Frame::read(0, header), Stop { time, frame: Some(header), frames: nth, packets });
            if frame.is_routine([expected.source, me], network.transport.mtu) {
                if frame.sequence != expected.sequence.wrapping_add(packets)
                    || time - frame.sent() >= LONGEST_LATENCY
                {
                    break (time, nth);
                }
                self.packets[packets as usize % FRAMES] = (time, header);
                packets += 1;
                if packets != due {
                    continue;
                }
                due += expected.ack_every;
            } else if !frame.is_plain_ack_for(me) {
                break (time, nth);
            }
            self.stops[stops % FRAMES] = stop;
            stops += 1;
        };
        self.stops[stops] = Stop { time, frame: None, frames, packets };
    }
}

/// Sends up to each of the `stops`, and takes or sends its acknowledgement. Its receiver has had so many `bytes` before. Returns the first stop that it
/// has not taken, and how many data packets it has sent.
#[inline(never)]
fn send<'a>(
    mut outgoing: Option<&mut Connection>,
    (port, wake_at, usual, outlet): (&mut Port, &mut Time, &UsualTransits, &mut Outlet<Event>),
    stops: &'a [Stop<'a>],
    bytes: u32,
    random: &mut Random,
    (nic, network): (&NicContext, &Network),
) -> (&'a Stop<'a>, u32) {
    let UsualTransits { full, ack, .. } = usual;
    let template = outgoing.as_ref().map_or([0; _], |it| it.routine_header(nic.me, network.transport.header));
    let link = &mut SteadyLink { outlet, template, transit: *full, wake_at: *wake_at, allowed: 0, sent: 0 };
    link.allowed = outgoing.as_ref().map_or(0, |connection| connection.routine_packets());
    let mut acks = 0;
    let mut is_taken = |stop: &Stop| {
        if link.wake_at <= stop.time {
            link.wake_at = link.wake_at.max(port.free_at);
            let Some(connection) = outgoing.as_deref_mut() else { return false };
            if connection.send_steadily(link, stop.time, random, nic) {
                (port.free_at, port.data_gone_at, port.control_run) = (link.wake_at, link.wake_at, 0);
            }
        }
        let Some(frame) =
            stop.frame.filter(|_| link.wake_at > stop.time).map(|header| Frame::read(0, header))
        else {
            return false;
        };
        if frame.is_answer() {
            let Some(connection) = outgoing.as_deref_mut().filter(|it| it.peer() == frame.source()) else {
                return false;
            };
            let is_taken = connection.take_plain_ack(&frame, NicContext { now: stop.time, ..*nic });
            link.allowed = connection.routine_packets();
            return is_taken;
        }
        if port.control_run >= nic.design.control_weight && outgoing.is_some() {
            return false;
        }
        let (start, total) =
            (port.free_at.max(stop.time), bytes.wrapping_add((stop.packets + 1) * full.bytes));
        link.outlet.send(Time(start.0 + ack.flight.0), &frame.plain_ack(total).narrow(), |_| {});
        (port.free_at, port.control_run) = (Time(start.0 + ack.length.0), port.control_run.saturating_add(1));
        acks += 1;
        true
    };
    let end = stops
        .iter()
        .find(
            #[inline(always)]
            |stop| !is_taken(stop),
        )
        .expect("the last stop has no frame");
    if let Some(connection) = outgoing.filter(|_| link.sent > 0) {
        port.note_data(full.bytes, connection.class);
    }
    port.bytes_sent += u64::from(link.sent) * u64::from(full.bytes) + acks * u64::from(ack.bytes);
    *wake_at = link.wake_at;
    (end, link.sent)
}
