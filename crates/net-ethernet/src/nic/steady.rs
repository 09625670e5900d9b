//! For speed only: taking a NIC through a *steady* stretch, in the middle of one long message each way, with all in order. Most of a
//! training step's packets are in one.
//!
//! Nothing is then to be decided but when each frame leaves. A first pass checks the frames, and picks out the few that draw or
//! are an acknowledgement. A second sends, from one of those to the next. The receiver is brought up to date once, at the end.
//! The first thing that needs any other decision ends the stretch. The handler takes no stretches, so the reference checks them.

use warpsim_model::{Outlet, Packets, Random, Time};
use warpsim_net_design::Network;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_figures::observation::Deliveries;

use super::connection::{Connection, NicContext, SteadyLink};
use super::counter::{LONGEST_LATENCY, Summing};
use super::endpoint::Endpoint;
use super::incoming::Expectation;
use super::table::Listed;
use crate::model::{Context, Event};
use crate::port::Port;

/// A stretch has no more frames.
const FRAMES: usize = u32::BITS as usize;

/// It does not pay to begin one that has time for fewer packets after its first.
const LEAST_PACKETS: u64 = 2;

/// What the first pass has found.
struct Survey {
    /// How many frames are steady, and the time of the next or else the end.
    frames: usize,
    through: Time,
    /// A bit for each of those that is or draws an acknowledgement, and for each that is data.
    stops: u32,
    data: u32,
    /// The data packets among them, and their least latency.
    packets: Deliveries,
    least: Time,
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
        let (start, usual) =
            (sender.wake_at.min(frames.peek_time().unwrap_or(Time::MAX)), port.usual(network));
        if through.saturating_sub(start).0 < LEAST_PACKETS * usual.full.length.0 {
            return;
        }
        let is_receiving = !receiver.connections.is_empty();
        let incoming = receiver.connections.recent().and_then(|it| Some((it.expectation()?, it)));
        let outgoing = sender.ready.front_of_only_queue().and_then(|handle| sender.connections.get(handle));
        let outgoing =
            outgoing.filter(|it| it.steady_until(network) > Some(through) && it.is_amid_oldest_part());
        let is_idle = flows == 0 && sender.wake_at == Time::MAX;
        let is_steady = incoming.is_some() == is_receiving && (outgoing.is_some() || is_idle && is_receiving);
        if !is_steady || port.paused != 0 || port.fragile {
            return;
        }
        let period = counter.period_of(start, network, cx);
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
        let nic = NicContext { design, me, now: start, waiting_flows: flows };
        let mut found = survey(frames, (FRAMES, through), &expected, (&nic, network));
        let link = (port, &mut sender.wake_at, usual, outlet);
        let (taken, sent) =
            send(outgoing, link, (frames, &found), &expected, &mut sender.random, (&nic, network));
        counter.count_sent_many(sent);
        if taken < found.frames {
            std::hint::cold_path();
            found = survey(frames, (taken, through), &expected, (&nic, network));
        }
        if let Some((_, connection)) = incoming.filter(|_| found.packets.packets > 0) {
            let read = |nth| frames.get(nth).map(|(time, _, header)| (time, Frame::read(0, header)));
            let held =
                found.data & u32::MAX.unbounded_shl(u32::BITS - (found.data & found.stops).leading_zeros());
            let ends = held
                .checked_ilog2()
                .and_then(|last| read(held.trailing_zeros() as usize).zip(read(last as usize)));
            let held = ends.map(|((first, _), latest)| (held.count_ones(), first, latest));
            connection.receive_expected(found.packets.packets, held, design);
            let packets = (0..taken).filter_map(read).filter(|(_, frame)| frame.kind() == Kind::Data);
            host.bytes_received += u64::from(found.packets.packets) * u64::from(network.transport.mtu);
            let is_measured = network.recording.window.contains(connection.created);
            let latencies = packets.map(|(time, frame)| time - frame.sent());
            counter.count_delivered_many((found.packets, found.least), is_measured.then_some(latencies), cx);
        }
        frames.skip_first(taken);
    }
}

/// Looks at the `most` frames, up to the time `through`.
#[inline(never)]
fn survey(
    frames: &Packets,
    (most, through): (usize, Time),
    expected: &Expectation,
    (nic, network): (&NicContext, &Network),
) -> Survey {
    let mut found =
        Survey { frames: 0, through, stops: 0, data: 0, packets: Deliveries::default(), least: Time::MAX };
    let mut unacknowledged = expected.unacknowledged;
    for (time, _, header) in frames.iter() {
        let frame = Frame::read(0, header);
        if time > through || found.frames == most {
            found.through = through.min(time);
            break;
        } else if frame.is_routine([expected.source, nic.me], network.transport.mtu)
            && frame.sequence == expected.sequence.wrapping_add(found.packets.packets)
            && let latency = Time(time.0.wrapping_sub(frame.sent().0))
            && latency < LONGEST_LATENCY
        {
            found.packets.add(time, latency, frame.hops());
            found.data |= 1 << found.frames;
            (found.least, unacknowledged) =
                (found.least.min(latency), unacknowledged + nic.design.full_bytes);
            if nic.design.draws_ack(unacknowledged) {
                (found.stops, unacknowledged) = (found.stops | 1 << found.frames, 0);
            }
        } else if frame.is_plain_ack_for(nic.me) {
            found.stops |= 1 << found.frames;
        } else {
            found.through = time;
            break;
        }
        found.frames += 1;
    }
    found
}

/// Sends up to each stop that it has `found`, and takes or sends its acknowledgement; and then sends up to the end. Returns how many
/// frames come before the first stop that it has not taken, and how many data packets it has sent.
#[inline(never)]
fn send(
    mut outgoing: Option<&mut Connection>,
    (port, wake_at, usual, outlet): (&mut Port, &mut Time, &UsualTransits, &mut Outlet<Event>),
    (frames, found): (&Packets, &Survey),
    expected: &Expectation,
    random: &mut Random,
    (nic, network): (&NicContext, &Network),
) -> (usize, u32) {
    let UsualTransits { full, ack, .. } = usual;
    let template = outgoing.as_ref().map_or([0; _], |it| it.routine_header(nic.me, network.transport.header));
    let allowed = outgoing.as_ref().map_or(0, |connection| connection.routine_packets());
    let link = &mut SteadyLink { outlet, template, transit: *full, wake_at: *wake_at, allowed, sent: 0 };
    let (mut stops, mut acks) = (found.stops, 0);
    loop {
        let stop = (stops != 0).then(|| frames.get(stops.trailing_zeros() as usize)).flatten();
        let now = stop.map_or(found.through, |(time, ..)| time);
        if link.wake_at <= now {
            link.wake_at = link.wake_at.max(port.free_at);
            if outgoing
                .as_deref_mut()
                .is_some_and(|connection| connection.send_steadily(link, now, random, nic))
            {
                (port.free_at, port.data_gone_at, port.control_run) = (link.wake_at, link.wake_at, 0);
            }
        }
        let Some((.., header)) = stop.filter(|_| link.wake_at > now) else { break };
        let frame = Frame::read(0, header);
        if frame.kind() == Kind::Ack {
            let Some(connection) = outgoing.as_deref_mut().filter(|it| it.peer() == frame.source()) else {
                break;
            };
            if !connection.take_plain_ack(
                (&frame, connection.queue.likely_number_of(frame.sequence)),
                NicContext { now, ..*nic },
            ) {
                break;
            }
            link.allowed = connection.routine_packets();
        } else if port.control_run >= nic.design.longest_control_run(nic.waiting_flows) {
            break;
        } else {
            let (start, bytes) = (port.free_at.max(now), expected.bytes_through(frame.sequence, full.bytes));
            link.outlet.send(Time(start.0 + ack.flight.0), &frame.plain_ack(bytes).narrow(), |_| {});
            (port.free_at, port.control_run) =
                (Time(start.0 + ack.length.0), port.control_run.saturating_add(1));
            acks += 1;
        }
        stops &= stops - 1;
    }
    if let Some(connection) = outgoing.filter(|_| link.sent > 0) {
        warpsim_model::note_fast_path!("steady stretches");
        port.note_data(full.bytes, connection.class);
    }
    port.bytes_sent += u64::from(link.sent) * u64::from(full.bytes) + acks * u64::from(ack.bytes);
    *wake_at = link.wake_at;
    (found.frames.min(stops.trailing_zeros() as usize), link.sent)
}
