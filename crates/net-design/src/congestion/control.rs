//! The trait that a congestion control implements.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Portable, Time};
use warpsim_net_base::state::{AnyState, State, Wide};

/// When a flow may send. A flow is all that one connection carries, and its state lasts from message to message. The
/// transport numbers its packets, finds out which are lost and sends them again. All sizes are of bytes on the wire.
///
/// There are no timers. A control that has clocks runs them up to [`Flow::now`] whenever it is called.
pub trait Control: Send + Sync {
    /// What the sender remembers for each flow.
    type State: State;

    /// Whether packets are to carry [telemetry](Self::on_telemetry), which only Ethernet switches add.
    const READS_TELEMETRY: bool = false;

    /// Whether it is made for switches that mark a packet as it joins its queue. They then do so by default.
    const EXPECTS_MARKS_ON_ARRIVAL: bool = false;

    /// What it relies on. A scenario whose switches lack that gets a warning.
    fn needs(&self) -> Needs {
        Needs::default()
    }

    /// The state of a flow that begins `now`.
    fn start(&self, now: Time) -> Self::State;

    /// Of a flow that has nothing left to send: whether a [new](Self::start) state would do as well. That saves memory.
    fn is_as_new(&self, _state: &Self::State) -> bool {
        false
    }

    /// The flow's window, if nothing else holds it back and sending leaves its state as it is. A control that always has
    /// one needs none of the next three methods, and is the quickest to simulate: while there is a window, they are not
    /// called. It is asked for at the start, and after each acknowledgement, negative acknowledgement and timeout.
    fn window(&self, _state: &Self::State) -> Option<Window> {
        None
    }

    /// The time from which a packet of so many `bytes` may go, or `None` if it must wait for an answer. Unless
    /// receivers give [grants](Needs::grants), a flow with nothing in flight has no answer to wait for.
    fn may_send(&self, state: &Self::State, bytes: u32, flow: &Flow) -> Option<Time> {
        self.window(state)?.may_send(bytes, flow)
    }

    /// A packet is leaving, and `flow` counts it already. Returns whether it asks for an acknowledgement at once.
    fn on_send(&self, state: &mut Self::State, bytes: u32, flow: &Flow) -> bool {
        self.window(state).is_some_and(|window| window.is_full(bytes, flow))
    }

    /// After a packet has left: whether the flow has as much in flight as [`window`](super::Blueprint::window) lets it
    /// have. If its link then stands idle, the result may warn of that.
    fn is_at_largest_window(&self, state: &Self::State, flow: &Flow) -> bool {
        self.window(state).is_some_and(|window| window.is_at_largest(flow))
    }

    /// An acknowledgement has come, and `flow` counts it already.
    fn on_ack(&self, _state: &mut Self::State, _ack: Ack, _flow: &Flow) {}

    /// After [`Self::on_ack`]: what each switch on the packet's `path` added to it. A retransmission has none.
    fn on_telemetry(&self, _state: &mut Self::State, _path: &[Telemetry], _flow: &Flow) {}

    /// The receiver has reported a packet of so many `bytes` as trimmed or missing.
    fn on_nack(&self, _state: &mut Self::State, _bytes: u32, _round_trip: Option<Time>, _flow: &Flow) {}

    /// Packets of so many `bytes` in all have gone unanswered, and will be sent again.
    fn on_timeout(&self, _state: &mut Self::State, _bytes: u64, _flow: &Flow) {}

    /// With [grants](Needs::grants): how many bytes a packet asks for, beyond all that the flow has heard of.
    fn demand(&self, _state: &Self::State, _flow: &Flow) -> i64 {
        0
    }

    /// With [grants](Needs::grants): the receiver has granted so many more `bytes`, which may be none.
    fn on_grant(&self, _state: &mut Self::State, _bytes: u32, _flow: &Flow) {}

    /// For probes only: the flow's rate, if the control sets one.
    fn rate(&self, _state: &Self::State) -> Option<Bandwidth> {
        None
    }
}

/// How many bytes a flow may have in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
pub struct Window {
    size: u32,
    /// With more than this in flight, even the largest window has no room for a full packet.
    nearly_largest: u32,
}

impl Window {
    /// No flow can have as much in flight.
    pub const UNLIMITED: Self = Self { size: u32::MAX, nearly_largest: u32::MAX };

    /// A window of this `size`, which may grow to the `largest`. It must have room for a full `packet`.
    #[inline]
    pub fn new(size: u32, largest: u32, packet: u32) -> Self {
        Self { size, nearly_largest: largest.saturating_sub(packet) }
    }

    pub fn limit(self) -> Option<u64> {
        (self.size < Self::UNLIMITED.size).then_some(self.size.into())
    }

    #[inline(always)]
    pub fn may_send(self, bytes: u32, flow: &Flow) -> Option<Time> {
        (flow.in_flight + u64::from(bytes) <= self.size.into()).then_some(flow.now)
    }

    /// Whether another packet of so many `bytes` would fill it.
    #[inline(always)]
    pub fn is_full(self, bytes: u32, flow: &Flow) -> bool {
        flow.in_flight + u64::from(bytes) >= self.size.into()
    }

    /// How many packets of so many `bytes` can go without its getting [full](Self::is_full), or to the largest.
    #[inline(always)]
    pub fn spare_packets(self, in_flight: u64, bytes: u32) -> u32 {
        let most = self.size.saturating_sub(bytes + 1).min(self.nearly_largest);
        u64::from(most).saturating_sub(in_flight) as u32 / bytes
    }

    #[inline(always)]
    pub fn is_at_largest(self, flow: &Flow) -> bool {
        flow.in_flight > self.nearly_largest.into()
    }
}

/// What a congestion control relies on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    /// Switches that mark packets.
    pub marks: bool,
    /// Switches that trim packets, and don't drop them.
    pub trimming: bool,
    /// Receivers that share out their links.
    pub grants: Option<Grants>,
    /// Buffers that hold a queue of this delay, which it aims for by its key `target_delay`.
    pub queue: Option<Time>,
}

/// How a receiver grants bytes to the flows that ask, in turn. When none asks, the others get some too.
#[derive(Clone, Copy, Debug)]
pub struct Grants {
    /// The rate of all its grants.
    pub rate: Bandwidth,
    /// The most in one turn.
    pub quantum: u32,
    /// What a grant of nothing counts as.
    pub least: u32,
    /// How far beyond what it has asked for a flow may get.
    pub ahead: u32,
    /// Whether an unfinished flow has just one entry in the queue for grants that nobody has asked for. Otherwise it gets
    /// another each time that its demand is met, and keeps them when it ends.
    pub is_fair: bool,
}

/// A flow as its transport sees it.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Flow {
    /// The virtual time.
    pub now: Time,
    /// The bytes that have been sent, and are not known to have arrived or been lost.
    pub in_flight: u64,
    /// The bytes still to send, or to send again.
    pub backlog: u64,
    /// Whether any of those have never been sent.
    pub has_new_data: bool,
    /// How many flows wait for the sender's link, counting this one if it is its turn.
    pub waiting_flows: u32,
    /// For how long a packet may go unanswered before it counts as lost.
    pub timeout: Time,
}

/// What an acknowledgement says.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Ack {
    /// How many more bytes are now known to have arrived.
    pub bytes: u64,
    /// Whether a switch marked the packet that it answers.
    pub is_marked: bool,
    /// From that packet's first bit leaving, unless it is in doubt which copy arrived. For a short packet, it is what a
    /// full one would have taken.
    pub round_trip: Option<Time>,
}

/// A switch's output, as a packet began to leave by it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[non_exhaustive]
pub struct Telemetry {
    /// A hash that tells its link from others.
    pub link: u16,
    /// That link's.
    pub bandwidth: Bandwidth,
    /// The virtual time.
    pub time: Time,
    /// All that it had sent before, but for the data of lower classes than the packet's. It wraps round.
    pub bytes_sent: u32,
    /// The bytes of data that waited behind the packet, but for those of lower classes.
    pub queue: u32,
}

impl Flow {
    #[doc(hidden)]
    #[inline(always)]
    pub fn new(
        now: Time,
        [in_flight, backlog]: [u64; 2],
        has_new_data: bool,
        waiting_flows: u32,
        timeout: Time,
    ) -> Self {
        Self { now, in_flight, backlog, has_new_data, waiting_flows, timeout }
    }
}

impl Ack {
    #[doc(hidden)]
    #[inline(always)]
    pub fn new(bytes: u64, is_marked: bool, round_trip: Option<Time>) -> Self {
        Self { bytes, is_marked, round_trip }
    }
}

impl Telemetry {
    #[doc(hidden)]
    #[inline]
    pub fn new(link: u16, bandwidth: Bandwidth, time: Time, bytes_sent: u32, queue: u32) -> Self {
        Self { link, bandwidth, time, bytes_sent, queue }
    }
}

pub type ControlState = AnyState<Wide>;

/// A packet that asks for grants needs the control in any case.
#[inline(always)]
fn window_of<C: Control>(control: &C, state: &C::State) -> Option<Window> {
    control.window(state).filter(|_| control.needs().grants.is_none())
}

/// A [`Control`] with any type of state. Whatever may change its [window](Control::window) returns that.
pub trait AnyControl: Send + Sync {
    fn rate(&self, state: &ControlState) -> Option<Bandwidth>;
    fn needs(&self) -> Needs;
    fn expects_marks_on_arrival(&self) -> bool;
    fn start(&self, now: Time) -> ControlState;
    fn start_with_window(&self, now: Time) -> (ControlState, Option<Window>);
    fn is_as_new(&self, state: &ControlState) -> bool;
    /// The same for a flow that has `started` at some time, and has had only this `ack`.
    fn is_as_new_after(&self, started: Time, ack: Ack, flow: &Flow) -> bool;
    fn window(&self, state: &ControlState) -> Option<Window>;
    fn may_send(&self, state: &ControlState, bytes: u32, flow: &Flow) -> Option<Time>;
    /// Returns whether the flow [is then at its largest window](Control::is_at_largest_window), too.
    fn on_send(&self, state: &mut ControlState, bytes: u32, flow: &Flow) -> (bool, bool);
    fn on_ack(&self, state: &mut ControlState, ack: Ack, flow: &Flow) -> Option<Window>;
    fn on_telemetry(&self, state: &mut ControlState, path: &[Telemetry], flow: &Flow) -> Option<Window>;
    fn on_nack(
        &self,
        state: &mut ControlState,
        bytes: u32,
        round_trip: Option<Time>,
        flow: &Flow,
    ) -> Option<Window>;
    fn on_timeout(&self, state: &mut ControlState, bytes: u64, flow: &Flow) -> Option<Window>;
    fn demand(&self, state: &ControlState, flow: &Flow) -> i64;
    fn on_grant(&self, state: &mut ControlState, bytes: u32, flow: &Flow);
}

impl<C: Control> AnyControl for C {
    fn rate(&self, state: &ControlState) -> Option<Bandwidth> {
        Control::rate(self, state.get())
    }

    fn needs(&self) -> Needs {
        Control::needs(self)
    }

    fn expects_marks_on_arrival(&self) -> bool {
        C::EXPECTS_MARKS_ON_ARRIVAL
    }

    fn start(&self, now: Time) -> ControlState {
        ControlState::new(Control::start(self, now))
    }

    fn start_with_window(&self, now: Time) -> (ControlState, Option<Window>) {
        let state = Control::start(self, now);
        let window = window_of(self, &state);
        (ControlState::new(state), window)
    }

    fn is_as_new(&self, state: &ControlState) -> bool {
        Control::is_as_new(self, state.get())
    }

    fn is_as_new_after(&self, started: Time, ack: Ack, flow: &Flow) -> bool {
        let mut state = Control::start(self, started);
        Control::on_ack(self, &mut state, ack, flow);
        Control::is_as_new(self, &state)
    }

    fn may_send(&self, state: &ControlState, bytes: u32, flow: &Flow) -> Option<Time> {
        Control::may_send(self, state.get(), bytes, flow)
    }

    fn on_send(&self, state: &mut ControlState, bytes: u32, flow: &Flow) -> (bool, bool) {
        let state = state.get_mut();
        (Control::on_send(self, state, bytes, flow), self.is_at_largest_window(state, flow))
    }

    fn window(&self, state: &ControlState) -> Option<Window> {
        window_of(self, state.get())
    }

    fn on_ack(&self, state: &mut ControlState, ack: Ack, flow: &Flow) -> Option<Window> {
        let state = state.get_mut();
        Control::on_ack(self, state, ack, flow);
        window_of(self, state)
    }

    fn on_telemetry(&self, state: &mut ControlState, path: &[Telemetry], flow: &Flow) -> Option<Window> {
        let state = state.get_mut();
        Control::on_telemetry(self, state, path, flow);
        window_of(self, state)
    }

    fn on_nack(
        &self,
        state: &mut ControlState,
        bytes: u32,
        round_trip: Option<Time>,
        flow: &Flow,
    ) -> Option<Window> {
        let state = state.get_mut();
        Control::on_nack(self, state, bytes, round_trip, flow);
        window_of(self, state)
    }

    fn on_timeout(&self, state: &mut ControlState, bytes: u64, flow: &Flow) -> Option<Window> {
        let state = state.get_mut();
        Control::on_timeout(self, state, bytes, flow);
        window_of(self, state)
    }

    fn demand(&self, state: &ControlState, flow: &Flow) -> i64 {
        Control::demand(self, state.get(), flow)
    }

    fn on_grant(&self, state: &mut ControlState, bytes: u32, flow: &Flow) {
        Control::on_grant(self, state.get_mut(), bytes, flow);
    }
}
