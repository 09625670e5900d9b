//! For speed only: taking a NIC through a *steady* stretch, in the middle of one long message each way. Most of a training step's
//! packets are in one.
//!
//! Nothing is then to be decided but when each frame leaves. So the NIC's connections take their own steps, while all that is
//! round them is looked up once: the link, the turn, the timers and the statistics. The first thing that needs any other decision
//! ends the stretch. The handler takes no stretches, so the reference checks them.

use warpsim_model::{Impossible, Outlet, Packets, Random, Time};

use super::connection::{Connection, NicContext};
use super::counter::{Stretch, Summing};
use super::endpoint::Endpoint;
use super::incoming::Incoming;
use super::table::Listed;
use crate::Network;
use crate::ethernet::frame::{Frame, Kind};
use crate::ethernet::port::Port;
use crate::ethernet::transit::UsualTransits;
use crate::ethernet::{Context, Event};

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
    ) -> Result<(), Impossible> {
        let (Self { sender, receiver, host, .. }, design) = (self, network.nic());
        let (flows, me) = (sender.ready.flows, sender.id);
        let ([port], true) = (&mut sender.ports[..], design.has_steady_stretches && flows <= 1) else {
            return Ok(());
        };
        let outgoing = sender.ready.front_of_only_queue().and_then(|handle| sender.connections.get(handle));
        let outgoing = outgoing.filter(|connection| connection.is_in_mid_message());
        let incoming = receiver.connections.recent().filter(|connection| connection.is_in_mid_message());
        let is_idle = flows == 0 && sender.wake_at == Time::MAX;
        let start = sender.wake_at.min(frames.peek_time().unwrap_or(Time::MAX));
        if outgoing.is_none() && (!is_idle || incoming.is_none())
            || start > through
            || port.paused != 0
            || port.fragile
        {
            return Ok(());
        }
        let (period, usual) = (counter.period_of(start, network, cx), port.usual(network));
        let through = through.min(sender.timers.alarm().min(period.end).saturating_sub(Time(1)));
        let longest = usual.full.length.0 + Stretch::PACKETS as u64 * usual.ack.length.0;
        let busy_until = port.free_at.max(through).saturating_add(Time(longest));
        if start < period.start || busy_until > network.recording.window.edge(port.edges_passed) {
            return Ok(());
        }
        let [least, most] = [Time::min, Time::max].map(|pick| pick(usual.full.flight, usual.ack.flight));
        let Some(outlet) = cx.outlet(port.peer, port.peer_port.0, least, busy_until.saturating_add(most))
        else {
            return Ok(());
        };
        let is_measured =
            incoming.as_ref().is_some_and(|it| it.is_measured && network.recording.window.from() <= start);
        let (nic, stretch) =
            (NicContext { design, me, now: start, waiting_flows: flows }, &mut Stretch::default());
        let link = (port, &mut sender.wake_at, usual, outlet);
        let result =
            run(outgoing, incoming, link, (frames, through), &mut sender.random, stretch, (nic, network));
        host.bytes_received += u64::from(stretch.delivered.packets) * u64::from(network.transport.mtu);
        counter.count_stretch(stretch, is_measured, cx);
        result
    }
}

#[inline(never)]
fn run(
    mut outgoing: Option<&mut Connection>,
    mut incoming: Option<&mut Incoming>,
    (port, wake_at, usual, mut outlet): (&mut Port, &mut Time, &UsualTransits, Outlet<Event>),
    (frames, through): (&mut Packets, Time),
    random: &mut Random,
    stretch: &mut Stretch,
    (nic, network): (NicContext, &Network),
) -> Result<(), Impossible> {
    let (header_bytes, mtu, design) = (network.transport.header, network.transport.mtu, nic.design);
    let (mut free_at, mut wake, mut acks, mut rest) = (port.free_at, *wake_at, 0, std::mem::take(frames));
    let longest_control_run = if outgoing.is_some() { design.control_weight } else { u32::MAX };
    let result = 'stretch: loop {
        let next = rest.peek_time().filter(|&time| time <= through);
        while wake <= next.unwrap_or(through) {
            wake = wake.max(free_at);
            if wake > next.unwrap_or(through) {
                break;
            }
            let Some(connection) = outgoing.as_deref_mut() else { break 'stretch Ok(()) };
            if !connection.is_next_routine() {
                break 'stretch Ok(());
            }
            let frame =
                connection.send::<true>((0, wake), header_bytes, random, NicContext { now: wake, ..nic });
            outlet.send(Time(wake.0 + usual.full.flight.0), &frame.narrow(), |_| {});
            free_at = Time(wake.0 + usual.full.length.0);
            (wake, port.data_gone_at, port.control_run) = (free_at, free_at, 0);
            stretch.sent += 1;
        }
        let Some((now, _, header)) = rest.peek().filter(|_| next.is_some()) else { break Ok(()) };
        let frame = Frame::read(0, header);
        if let Some(connection) = incoming.as_deref_mut()
            && frame.is_routine([connection.peer(), nic.me], mtu)
        {
            let latency = now - frame.sent();
            if !stretch.has_room_for(latency) || port.control_run >= longest_control_run {
                break Ok(());
            }
            let Some((packet, is_due)) = connection.receive_routine(&frame, usual.full.bytes, now, design)
            else {
                break Ok(());
            };
            stretch.add(now, latency, frame.hops(), packet > connection.received.cumulative);
            if is_due {
                let ack = connection.answer(&frame.without_flags(), packet, Kind::Ack, design);
                free_at = free_at.max(now);
                outlet.send(Time(free_at.0 + usual.ack.flight.0), &ack.narrow(), |_| {});
                (free_at.0, acks) = (free_at.0 + usual.ack.length.0, acks + 1);
                port.control_run = port.control_run.saturating_add(1);
            }
        } else if let Some(connection) = outgoing.as_deref_mut()
            && frame.is_ack_between([connection.peer(), nic.me])
            && let Some(packet) = connection.queue.number_of(frame.sequence)
        {
            if let Err(impossible) = take_ack(connection, header, packet, (&nic, now), network) {
                break Err(impossible);
            }
        } else {
            break Ok(());
        }
        rest.next();
    };
    if let Some(connection) = outgoing.filter(|_| stretch.sent > 0) {
        port.note_data(usual.full.bytes, connection.class);
    }
    port.bytes_sent +=
        u64::from(stretch.sent) * u64::from(usual.full.bytes) + acks * u64::from(usual.ack.bytes);
    (port.free_at, *wake_at, *frames) = (free_at, wake, rest);
    result
}

/// The same step is compiled twice. In one copy, all is known that a plain acknowledgement says.
#[inline(never)]
fn take_ack(
    connection: &mut Connection,
    header: &warpsim_model::Header,
    packet: u32,
    (nic, now): (&NicContext, Time),
    network: &Network,
) -> Result<(), Impossible> {
    let (ack, nic) = (Frame::read(0, header), NicContext { now, ..*nic });
    match ack.as_plain_ack() {
        Some(plain) => connection.on_answer((&plain, Kind::Ack), packet, nic, network),
        None => connection.on_answer((&ack, Kind::Ack), packet, nic, network),
    }
}
