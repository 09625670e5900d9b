//! For speed only: taking a NIC through a *steady* stretch, in the middle of one long message each way. Most of a training step's
//! packets are in one.
//!
//! Nothing is then to be decided but when each frame leaves. So the NIC's connections take their own steps, while all that is
//! round them is looked up once: the link, the turn, the timers and the statistics. The first thing that needs any other decision
//! ends the stretch. The handler takes no stretches, so the reference checks them.

use warpsim_model::{Header, Impossible, Outlet, Packets, Random, Time};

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
        let latest = busy_until.saturating_add(usual.full.flight.max(usual.ack.flight));
        let Some(outlet) = cx.outlet(port.peer, port.peer_port.0, usual.least_flight, latest)
        else {
            return Ok(());
        };
        let is_measured =
            incoming.as_ref().is_some_and(|it| it.is_measured && network.recording.window.from() <= start);
        let (nic, stretch) =
            (NicContext { design, me, now: start, waiting_flows: flows }, &mut counter.stretch(is_measured));
        let link = (port, &mut sender.wake_at, usual, outlet);
        let result =
            run(outgoing, incoming, link, (frames, through), &mut sender.random, stretch, (nic, network));
        host.bytes_received += u64::from(stretch.delivered) * u64::from(network.transport.mtu);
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
    let (UsualTransits { full, ack, .. }, mtu) = (usual, network.transport.mtu);
    let mut link = Link {
        free_at: port.free_at,
        wake_at: *wake_at,
        control_run: port.control_run,
        booked: 0,
        starts: [Time::ZERO; _],
    };
    let longest_control_run = if outgoing.is_some() { nic.design.control_weight } else { u32::MAX };
    let (mut taken, mut acks) = (0, 0);
    // Each turn ends with an acknowledgement that has come, since the packets that leave before that depend on no other frame.
    let result = loop {
        let routine = outgoing
            .as_ref()
            .map_or(0, |connection| connection.routine_packets() as usize)
            .min(Stretch::PACKETS);
        let other = loop {
            let next = frames.get(taken).filter(|&(time, ..)| time <= through);
            let is_through = link.book_through(next.map_or(through, |(time, ..)| time), routine, full.length);
            let (Some((now, _, header)), true) = (next, is_through) else { break None };
            let frame = Frame::read(0, header);
            let Some(connection) =
                incoming.as_deref_mut().filter(|it| frame.is_routine([it.peer(), nic.me], mtu))
            else {
                break Some((now, header));
            };
            let latency = now - frame.sent();
            if !stretch.has_room_for(latency) || link.control_run >= longest_control_run {
                break None;
            }
            let Some((packet, is_due)) = connection.receive_routine(&frame, full.bytes, now, nic.design)
            else {
                break None;
            };
            stretch.add(now, latency, frame.hops(), packet > connection.received.cumulative);
            if is_due {
                let answer = connection.answer(&frame.without_flags(), packet, Kind::Ack, nic.design);
                outlet.send(link.book_control(now, ack.length) + ack.flight, &answer.narrow(), |_| {});
                acks += 1;
            }
            taken += 1;
        };
        let Some(connection) = outgoing.as_deref_mut() else { break Ok(()) };
        if let starts @ &[.., last] = &link.starts[..std::mem::take(&mut link.booked)] {
            send(connection, starts, (&mut outlet, full.flight), random, (&nic, network));
            port.note_data(full.bytes, connection.class);
            (port.data_gone_at, stretch.sent) = (last + full.length, stretch.sent + starts.len() as u32);
        }
        match other.map(|frame| take_ack(connection, frame, &nic, network)) {
            Some(Ok(true)) => taken += 1,
            Some(Err(impossible)) => break Err(impossible),
            _ => break Ok(()),
        }
    };
    port.bytes_sent += u64::from(stretch.sent) * u64::from(full.bytes) + acks * u64::from(ack.bytes);
    (port.free_at, *wake_at, port.control_run) = (link.free_at, link.wake_at, link.control_run);
    frames.skip_first(taken);
    result
}

/// A NIC's link, as far as it changes with each frame.
struct Link {
    free_at: Time,
    wake_at: Time,
    control_run: u32,
    /// When the data packets start that are booked and not yet made.
    booked: usize,
    starts: [Time; Stretch::PACKETS],
}

impl Link {
    /// Books the data packets that start up to a time, but only the `most` in all. Says whether it has got `through` that.
    #[inline(always)]
    fn book_through(&mut self, through: Time, most: usize, length: Time) -> bool {
        if self.wake_at <= through {
            self.wake_at = self.wake_at.max(self.free_at);
        }
        while self.wake_at <= through {
            if self.booked >= most {
                return false;
            }
            self.starts[self.booked] = self.wake_at;
            self.free_at = Time(self.wake_at.0 + length.0);
            (self.wake_at, self.control_run, self.booked) = (self.free_at, 0, self.booked + 1);
        }
        true
    }

    /// Returns when it starts.
    #[inline(always)]
    fn book_control(&mut self, now: Time, length: Time) -> Time {
        let start = self.free_at.max(now);
        (self.free_at, self.control_run) = (Time(start.0 + length.0), self.control_run.saturating_add(1));
        start
    }
}

#[inline(never)]
fn send(
    connection: &mut Connection,
    starts: &[Time],
    (outlet, flight): (&mut Outlet<Event>, Time),
    random: &mut Random,
    (&nic, network): (&NicContext, &Network),
) {
    let send = |frame: Frame| outlet.send(Time(frame.sent().0 + flight.0), &frame.narrow(), |_| {});
    connection.send_routine((0, starts), network.transport.header, random, nic, send);
}

/// Takes a frame if it acknowledges a packet of this `connection`, and says whether it does. The same step is compiled twice. In one
/// copy, all is known that a plain acknowledgement says.
#[inline(never)]
fn take_ack(
    connection: &mut Connection,
    (now, header): (Time, &Header),
    nic: &NicContext,
    network: &Network,
) -> Result<bool, Impossible> {
    let (ack, nic) = (Frame::read(0, header), NicContext { now, ..*nic });
    let is_own = ack.is_ack_between([connection.peer(), nic.me]);
    let Some(packet) = is_own.then(|| connection.queue.number_of(ack.sequence)).flatten() else {
        return Ok(false);
    };
    match ack.as_plain_ack() {
        Some(plain) => connection.on_answer((&plain, Kind::Ack), packet, nic, network)?,
        None => take_any_ack(connection, header, packet, &nic, network)?,
    }
    Ok(true)
}

#[inline(never)]
fn take_any_ack(
    connection: &mut Connection,
    header: &Header,
    packet: u32,
    nic: &NicContext,
    network: &Network,
) -> Result<(), Impossible> {
    connection.on_answer((&Frame::read(0, header), Kind::Ack), packet, *nic, network)
}
