//! What a pattern can do at an endpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Impossible, Portable, Random, Time, impossible};

use crate::ids::EndpointId;
use crate::reduction::Contribution;
use crate::traffic::collectives::outline::{Gathering, Meeting};

/// The endpoint that a pattern runs on. Its messages and timers come back to the same `[[traffic]]` entry only.
pub trait Host {
    /// The endpoint's number.
    fn me(&self) -> EndpointId;

    /// The virtual time.
    fn now(&self) -> Time;

    /// The endpoint's own random numbers.
    fn random(&mut self) -> &mut Random;

    /// Of the endpoint's links together.
    fn bandwidth(&self) -> Bandwidth;

    /// Sends a message of at least a byte, and returns the sequence numbers of its packets: none, if it goes through
    /// a scale-up switch. The `tag` is for the pattern at the other end.
    fn send(&mut self, to: EndpointId, size: Bytes, tag: u32) -> Result<Range<u32>, Impossible> {
        let random = *self.random();
        self.send_drawn(to, size, tag, random)
    }

    /// The same, for a message that [can be generated again](super::Workload::regenerate) from the random numbers
    /// as they were `before` it was drawn.
    fn send_drawn(
        &mut self,
        to: EndpointId,
        size: Bytes,
        tag: u32,
        before: Random,
    ) -> Result<Range<u32>, Impossible>;

    /// Sends some bytes of a `whole` message as one of their own. All of them together cost the host what the whole would.
    #[doc(hidden)]
    fn send_slice(
        &mut self,
        to: EndpointId,
        _whole: Bytes,
        bytes: Range<Bytes>,
        tag: u32,
    ) -> Result<(), Impossible> {
        self.send(to, Bytes(bytes.end.0 - bytes.start.0), tag).map(drop)
    }

    /// Whether a message between two endpoints leaves by its sender's NIC.
    #[doc(hidden)]
    fn takes_own_nic(&self, from: EndpointId, to: EndpointId) -> bool {
        from != to
    }

    #[doc(hidden)]
    fn shares_server_with(&self, other: EndpointId) -> bool {
        other == self.me()
    }

    /// Gives the switches a rank's part in a reduction. The result comes as a message from the endpoint itself.
    #[doc(hidden)]
    fn contribute(&mut self, _part: Contribution) -> Result<(), Impossible> {
        Err(impossible!("it has no switch that can reduce"))
    }

    /// Whether it may [take a collective whole](Self::gather).
    #[doc(hidden)]
    fn gathers(&self) -> bool {
        false
    }

    /// Takes a rank's whole part in a collective, and sets off the `timer` when that has ended.
    #[doc(hidden)]
    fn gather(&mut self, _gathering: &Gathering, _meeting: Meeting, _timer: u32) {}

    /// Whether one rank may act for its team.
    #[doc(hidden)]
    fn takes_teams(&self) -> bool {
        false
    }

    /// Sends what each rank of such a team has for another team. Its leader gets one message, when all have come.
    #[doc(hidden)]
    fn send_convoy(&mut self, _convoy: &Gathering, _to: EndpointId, _tag: u32) {}

    /// Has [`on_timer`](super::Pattern::on_timer) called with `tag` after a delay.
    fn set_timer(&mut self, delay: Time, tag: u32);

    /// Sets off the pattern's timer at another endpoint. It takes no bandwidth, and as long as the links and routers of an
    /// idle path there do, or else a picosecond.
    fn tell(&mut self, to: EndpointId, tag: u32);

    /// The same, but no later than any packet could get there. How much sooner depends on the network's shortest link, so it
    /// is for bookkeeping, and no figure may depend on when it comes.
    fn tell_ahead(&mut self, to: EndpointId, tag: u32) {
        self.tell(to, tag);
    }

    /// Starts the entries that come `after` this one. It is called once, when the pattern [has finished here](super::Workload::finishes_at).
    fn start_followers(&mut self);

    /// Whether so many events in a row have taken no time that the next must take some.
    fn must_let_time_pass(&self) -> bool {
        false
    }

    /// Records, for the [timeline](super::Workload::has_timeline), what a rank has been doing until now.
    fn record_activity(&mut self, rank: u32, activity: Activity, since: Time);

    /// Records that the request which was created at `asked` has just had its response.
    fn record_response(&mut self, asked: Time);

    /// Records the time `since` then in one of the [tally](super::Tally)'s distributions, if that was in the measuring window.
    fn record_wait(&mut self, distribution: u8, since: Time);
}

/// What a job's rank spends its time on. It may do several things at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Portable)]
pub enum Activity {
    /// It computes.
    Compute,
    /// It takes part in a collective.
    Collective,
    /// It waits for another rank's message.
    Receive,
    /// In training, it computes a forward pass.
    Forward,
    /// It computes both gradients.
    Backward,
    /// It computes the gradient of a layer's input alone.
    InputGradient,
    /// It computes that of the weights.
    WeightGradient,
    /// It updates the weights.
    Optimiser,
    /// It computes for longer, since it has communicated meanwhile.
    Slowed,
    /// It takes part in a collective of its tensor group.
    Tensor,
    /// Likewise in its context group.
    Context,
    /// It routes tokens to experts, or back.
    Expert,
    /// It gathers weights, or reduces gradients.
    Data,
}

impl Activity {
    #[doc(hidden)]
    pub const NAMES: &[&str] = &["compute", "collective", "receive"];
    #[doc(hidden)]
    pub const TASKS: &[&str] = &[
        "compute",
        "collective",
        "receive",
        "forward",
        "backward",
        "input-gradient",
        "weight-gradient",
        "optimiser",
        "slowed",
        "tensor",
        "context",
        "expert",
        "data",
    ];

    /// Which of the first three it is a kind of.
    pub fn broadly(self) -> Self {
        match self {
            Self::Receive => Self::Receive,
            Self::Collective | Self::Tensor | Self::Context | Self::Expert | Self::Data => Self::Collective,
            _ => Self::Compute,
        }
    }
}
