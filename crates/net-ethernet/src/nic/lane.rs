//! For speed only: taking a NIC of a [group](crate::group) through the middle of one long message each way, with all
//! in order. Nothing is then to be decided but when each frame leaves.
//!
//! A lane is *loaded* once it has found out what its NIC may do without any other decision, and it then keeps the counts that change
//! with each packet. At anything else it is unloaded, the NIC takes one general step, and it is loaded again.

use warpsim_model::{Impossible, Inlet, Packets, Portable, Time, Until};

use super::connection::{NicContext, Sending};
use super::counter::LONGEST_LATENCY;
use super::endpoint::Endpoint;
use super::handle::Handle;
use super::incoming::Receiving;
use super::table::Listed;
use crate::group::Shared;
use crate::group::track::{Slot, Track};
use crate::model::Context;
use crate::wake_up::wake_at;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_figures::observation::Deliveries;

/// After so many general steps in a row, it is not loaded again before the end of the call.
const MOST_MISSES: u32 = 3;

/// A NIC, its place in its group, and what it shares with the others.
type Member<'a> = (&'a mut Endpoint, usize, &'a mut Shared);

#[derive(Default, Portable)]
pub struct Lane {
    /// It may take what happens before this time, which is zero unless it is loaded.
    until: Time,
    /// Its sender's and its port's.
    wake_at: Time,
    free_at: Time,
    control_run: u32,
    /// With so long a run, data would go next.
    longest_run: u32,
    /// When its last data packet began to leave, or never; and how many of each kind it has sent.
    last_sent: Time,
    sent: [u64; 2],
    /// The tracks that its data and its acknowledgements go into.
    tracks: [usize; 2],
    outgoing: Option<Handle>,
    sending: Sending,
    incoming: Option<Handle>,
    receiving: Receiving,
}

impl Lane {
    /// See [`Group::advance_quietly`](warpsim_model::Group::advance_quietly).
    #[inline(always)]
    pub fn advance_quietly(&mut self, (nic, nth, group): Member, through: Time, network: &Network) -> bool {
        through < self.until
            && group.counter.holds(&(group.since..Time(through.0 + 1)))
            && self.run((nic, nth, group), [through; 2], network)
            && group.tracks.of(group.tracks.outbox()).iter().all(|track| track.taken == track.sent)
    }

    /// Takes some `frames` besides those in its tracks, and does all that is due.
    #[inline(never)]
    pub fn advance(
        &mut self,
        (nic, nth, group): Member,
        frames: &mut Packets,
        until: Until,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        for (time, _, header) in frames {
            let is_data = Frame::read(0, header).kind() == Kind::Data;
            group.tracks.of(nth)[usize::from(!is_data)].insert_at_nic(Slot {
                header: *header,
                time,
                input: 0,
            });
        }
        let (alarm, mut misses) = (nic.sender.timers.alarm(), 0);
        let (through, last_frame) = (until.through, until.last_packet(cx.me(), 0));
        while !cx.is_interrupted() {
            let [data, control] = group.tracks.of(nth).map(first_time);
            let comes = Some(data.min(control)).filter(|&time| time <= last_frame);
            let links = if self.is_loaded() { self.wake_at } else { nic.sender.wake_at };
            let due = links.min(nic.sender.timers.alarm());
            let now = due.min(comes.unwrap_or(Time::MAX));
            if !self.is_loaded() && (misses < MOST_MISSES || now > through) {
                self.load((nic, nth, group), now.min(through), network);
            }
            if now > through {
                break;
            }
            if now < self.until && self.run_from(now, (nic, nth, group), [through, last_frame], network, cx) {
                misses = 0;
                continue;
            }
            self.unload(nic, group, network);
            cx.set_time(now);
            if now == due {
                nic.work(&mut group.counter, network, cx)?;
            } else {
                let track =
                    group.tracks.of(nth).into_iter().nth(usize::from(control < data)).expect("there are two");
                let frame = Frame::read(0, &track.at(track.taken).header);
                (track.taken, group.kept.last) = (track.taken + 1, group.kept.last.max(now));
                nic.on_frame(&frame, &mut group.counter, network, cx)?;
            }
            (misses, group.payoff.general_steps) = (misses + 1, group.payoff.general_steps + 1);
        }
        empty_outbox(nic, group, network, cx);
        // The run must know of some event that is far ahead, or it would take the next ones one by one.
        if nic.sender.timers.alarm() != alarm {
            cx.set_time(through);
            wake_at(nic.sender.timers.alarm(), cx);
        }
        Ok(())
    }

    /// Runs it from `now` on, up to the first of its own limit, the end of a period and the `ends` of the call. Says whether
    /// it has done anything.
    #[inline(always)]
    fn run_from(
        &mut self,
        now: Time,
        (nic, nth, group): Member,
        ends: [Time; 2],
        network: &Network,
        cx: &mut Context,
    ) -> bool {
        let period = group.counter.period_of(now, network, cx);
        if !period.contains(&now) {
            return false;
        }
        let (last, before) =
            (self.until.min(period.end) - Time(1), (group.payoff.steps_in_lanes, self.wake_at));
        self.run((nic, nth, group), ends.map(|end| end.min(last)), network);
        let has_grown =
            group.tracks.data[self.tracks[0]].make_room() | group.tracks.control[self.tracks[1]].make_room();
        has_grown || before != (group.payoff.steps_in_lanes, self.wake_at)
    }

    #[inline(always)]
    fn is_loaded(&self) -> bool {
        self.until > Time::ZERO
    }

    /// For a NIC that does nothing before `now`.
    #[inline(never)]
    fn load(&mut self, (nic, nth, group): Member, now: Time, network: &Network) {
        let (Endpoint { sender, receiver, .. }, design) = (nic, network.nic());
        let (port, flows) = (&sender.ports[0], sender.ready.flows);
        if flows > 1 || port.fragile || port.link != group.link {
            return;
        }
        // It receives no faster than it could send, so its link is never booked further ahead than this.
        let UsualTransits { full, ack, .. } = port.usual(network);
        let ahead = port.free_at.saturating_sub(now) + full.length + ack.length;
        let mut until =
            sender.timers.alarm().min(network.recording.window.edge(port.edges_passed).saturating_sub(ahead));
        if until <= now {
            return;
        }
        let (outbox, start) = (group.tracks.outbox(), port.free_at.max(now));
        let claim = |tracks: &mut [Track], peer: EndpointId, class, time| match network.placement.home(peer) {
            (leaf, place)
                if leaf == group.router
                    && place as usize != nth
                    && tracks[place as usize].claim(class, time) =>
            {
                place as usize
            }
            _ => outbox,
        };
        (self.outgoing, self.incoming, self.tracks) = (None, None, [outbox; 2]);
        (self.sending.end, self.receiving) = (self.sending.next, Receiving::default());
        let turn = sender.ready.only();
        if let Some(handle) = turn.or(sender.connections.recent())
            && let Some(connection) = sender.connections.peek(handle)
            && let Some(steady_until) = connection.steady_until(network)
        {
            let nic = NicContext { design, me: sender.id, now, waiting_flows: flows };
            (self.outgoing, self.sending) = (Some(handle), connection.sending(turn.is_some(), nic, network));
            if turn.is_some() {
                self.tracks[0] =
                    claim(&mut group.tracks.data, connection.peer(), connection.class, start + full.flight);
            }
            until = until.min(steady_until).max(Time(1));
        }
        if let Some(handle) = receiver.connections.recent()
            && let Some(receiving) =
                receiver.connections.peek(handle).and_then(|it| it.receiving(now, network))
        {
            self.tracks[1] = claim(&mut group.tracks.control, receiving.source, 0, start + ack.flight);
            (self.incoming, self.receiving) = (Some(handle), receiving);
            if now < network.recording.window.from() {
                until = until.min(network.recording.window.from());
            }
        }
        (self.until, self.wake_at, self.free_at) = (until, sender.wake_at, port.free_at);
        (self.control_run, self.sent) = (port.control_run, [0; 2]);
        self.longest_run = if flows > 0 { design.control_weight } else { u32::MAX };
    }

    /// Brings its NIC up to date.
    #[inline(always)]
    pub fn unload(&mut self, nic: &mut Endpoint, group: &mut Shared, network: &Network) {
        if self.is_loaded() {
            self.write_back(nic, group, network);
        }
    }

    #[inline(never)]
    fn write_back(
        &mut self,
        Endpoint { sender, receiver, host, .. }: &mut Endpoint,
        group: &mut Shared,
        network: &Network,
    ) {
        let (port, [packets, acks]) = (&mut sender.ports[0], self.sent);
        let UsualTransits { full, ack, .. } = port.usual(network);
        (sender.wake_at, port.free_at, port.control_run) = (self.wake_at, self.free_at, self.control_run);
        port.bytes_sent += packets * u64::from(full.bytes) + acks * u64::from(ack.bytes);
        if let Some(connection) =
            self.outgoing.filter(|_| packets > 0).and_then(|it| sender.connections.get(it))
        {
            connection.catch_up(&self.sending, self.last_sent);
            port.note_data(full.bytes, connection.class);
            port.data_gone_at = self.last_sent + full.length;
        }
        if let Some(connection) = self.incoming.and_then(|it| receiver.connections.get(it)) {
            let packets = connection.catch_up(&self.receiving);
            host.bytes_received += u64::from(packets) * u64::from(network.transport.mtu);
        }
        group.tracks.data[self.tracks[0]].is_claimed = false;
        group.tracks.control[self.tracks[1]].is_claimed = false;
        self.until = Time::ZERO;
    }

    /// Unloads it, and sends its NIC the frames that have left the switch.
    pub fn give_back(&mut self, (nic, nth, group): Member, network: &Network, cx: &mut Context) {
        self.unload(nic, group, network);
        let me = cx.link_to(cx.me());
        for track in group.tracks.of(nth) {
            for Slot { header, time, .. } in (track.taken..track.left).map(|number| track.at(number)) {
                group.kept.remove(Inlet::new(cx.me(), 0).fingerprint(*time, header));
                cx.send_packet(me, 0, *time - cx.now(), header, |_| {});
            }
        }
    }

    /// Sends up to the time `through`, and takes the frames up to the `last`. Returns false if it has stopped sooner, at
    /// something that is not plain or for want of room. Both times must be before its limit, and in the counter's period.
    #[inline(never)]
    fn run(&mut self, (nic, nth, group): Member, [through, last]: [Time; 2], network: &Network) -> bool {
        let Shared { tracks, kept, counter, latencies, payoff, .. } = group;
        let (Ok([data, data_out]), Ok([control, acks_out])) = (
            tracks.data.get_disjoint_mut([nth, self.tracks[0]]),
            tracks.control.get_disjoint_mut([nth, self.tracks[1]]),
        ) else {
            unreachable!("a NIC sends into another's tracks")
        };
        let (design, sender, input) = (network.nic(), &mut nic.sender, group.first_port.0 + nth as u16);
        let UsualTransits { full, ack, .. } = network.transits.usual(group.link, true);
        let (inlet, me, mtu) = (Inlet::new(group.switch, input), sender.id, network.transport.mtu);
        let mut connection = self.outgoing.and_then(|handle| sender.connections.get(handle));
        let ([mut received, packets], [mut answered, answers]) =
            ([data.taken, data.left], [control.taken, control.left]);
        let [mut sent, mut acknowledged] = [data_out.sent, acks_out.sent];
        let [room_for_data, room_for_acks] = [data_out.end_of_room(), acks_out.end_of_room()];
        let [mut packets_in, mut answers_in, mut packets_out, mut answers_out] =
            [data.slots(), control.slots(), data_out.slots(), acks_out.slots()];
        let (mut digest, mut delivered, mut latest) = (0_u128, Deliveries::default(), kept.last);
        let mut post = |slot: &mut Slot, header, time| {
            digest = digest.wrapping_add(inlet.fingerprint(time, &header));
            *slot = Slot { header, time, input };
        };
        let is_through = 'run: loop {
            let [packet_comes, answer_comes] =
                [packets_in.time(received, packets), answers_in.time(answered, answers)];
            let comes = packet_comes.min(answer_comes);
            let now = comes.min(through);
            while self.wake_at <= now {
                let start = self.wake_at.max(self.free_at);
                self.wake_at = start;
                if start > now {
                    break;
                }
                let is_routine = self.sending.next != self.sending.end && sent < room_for_data;
                let Some(connection) = connection.as_mut().filter(|_| is_routine) else { break 'run false };
                let header = connection.send_in_lane(&mut self.sending, start, &mut sender.random, design);
                post(packets_out.at(sent), header, Time(start.0 + full.flight.0));
                (sent, self.last_sent, self.control_run) = (sent + 1, start, 0);
                (self.wake_at, self.free_at) = (Time(start.0 + full.length.0), Time(start.0 + full.length.0));
            }
            if comes > last {
                break true;
            } else if packet_comes < answer_comes {
                let frame = Frame::read(0, &packets_in.at(received).header);
                let (latency, receiving) = (Time(comes.0.wrapping_sub(frame.sent().0)), &mut self.receiving);
                if !(frame.is_routine([receiving.source, me], mtu)
                    && frame.sequence == receiving.sequence
                    && latency < LONGEST_LATENCY)
                {
                    break false;
                }
                if receiving.is_ack_due(design) {
                    if self.control_run >= self.longest_run || acknowledged == room_for_acks {
                        break false;
                    }
                    let (answer, start) = (receiving.acknowledge(&frame, design), self.free_at.max(comes));
                    post(answers_out.at(acknowledged), answer.narrow(), Time(start.0 + ack.flight.0));
                    (acknowledged, self.control_run) = (acknowledged + 1, self.control_run + 1);
                    self.free_at = Time(start.0 + ack.length.0);
                } else {
                    receiving.hold(&frame, comes, design);
                }
                delivered.add(comes, latency, frame.hops());
                if receiving.is_measured {
                    latencies.record(latency.0);
                }
                received += 1;
            } else {
                let frame = Frame::read(0, &answers_in.at(answered).header);
                let Some(connection) = connection.as_mut().filter(|_| frame.is_plain_ack_for(me)) else {
                    break false;
                };
                connection.catch_up(&self.sending, self.last_sent);
                let nic = NicContext { design, me, now: comes, waiting_flows: sender.ready.flows };
                if !connection.take_plain_ack(&mut self.sending, &frame, nic) {
                    break false;
                }
                (answered, latest) = (answered + 1, latest.max(comes));
            }
        };
        let [packets, acks] = [sent - data_out.sent, acknowledged - acks_out.sent].map(|count| count as u64);
        payoff.steps_in_lanes += packets + (received - data.taken + answered - control.taken) as u64;
        (data.taken, control.taken, data_out.sent, acks_out.sent) = (received, answered, sent, acknowledged);
        (self.sent, kept.last) = ([self.sent[0] + packets, self.sent[1] + acks], latest.max(delivered.last));
        kept.add(packets + acks, digest);
        counter.count_many(packets as u32, delivered);
        is_through
    }
}

/// When the next of a track's frames comes to its NIC, of those that have left the switch.
#[inline(always)]
fn first_time(track: &mut Track) -> Time {
    let (taken, left) = (track.taken, track.left);
    track.slots().time(taken, left)
}

/// Gives the engine the frames that a NIC has put there.
#[inline(always)]
fn empty_outbox(nic: &Endpoint, group: &mut Shared, network: &Network, cx: &mut Context) {
    for track in group.tracks.of(group.tracks.outbox()) {
        for &Slot { ref header, time, input } in (track.taken..track.sent).map(|number| track.at(number)) {
            let port = &nic.sender.ports[0];
            let flight = port.usual(network).least_flight;
            group.kept.remove(Inlet::new(group.switch, input).fingerprint(time, header));
            cx.set_time(time - flight);
            cx.send_packet(port.peer, input, flight, header, |_| {});
        }
        (track.taken, track.left) = (track.sent, track.sent);
    }
}
