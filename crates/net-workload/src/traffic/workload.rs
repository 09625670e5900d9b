//! What can be asked of a traffic entry as a whole.

use warpsim_model::{Bandwidth, Bytes, Random, Summary, Time, Warning};

use super::tally::{Tally, Totals};
use super::volume::{OfferedLoad, Volume};
use crate::ids::EndpointId;
use crate::layout::servers::Servers;
use crate::traffic::collectives::outline::{Gathering, Outline};

/// One `[[traffic]]` entry, apart from any endpoint's progress in it. [`Pattern`](super::Pattern) has the rest.
pub trait Workload: Send + Sync {
    /// About how much it sends.
    fn volume(&self) -> Volume;

    /// The source and the destination of a typical message, if it can tell without running.
    fn sample_flow(&self, _random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        None
    }

    /// For speed only: everyone who may send to each other, if it can tell without running. A message through a scale-up
    /// switch takes fewer events where it is known to have its ports to itself.
    fn partners(&self) -> Option<Vec<Partners>> {
        None
    }

    /// For speed only: whether it may [tell](super::Host::tell) another endpoint anything.
    fn tells(&self) -> bool {
        true
    }

    /// If it sends at its own pace, whatever the network does: when, and from how many endpoints.
    fn offered_load(&self) -> Option<&OfferedLoad> {
        None
    }

    /// For how long after its `start` it does nothing.
    fn lead_time(&self) -> Time {
        Time::ZERO
    }

    /// The same, but for a few messages that come long before the rest.
    fn lead_time_of_bulk(&self) -> Time {
        self.lead_time()
    }

    /// About how many events it has inside servers besides one for each message, if those are many.
    fn events_in_servers(&self) -> f64 {
        0.0
    }

    /// Whether it is a list of messages that each have their time, whatever becomes of the others.
    fn is_timed(&self) -> bool {
        false
    }

    /// If it serves `requests` that come at a `rate`: how many.
    fn requests(&self) -> Option<u64> {
        None
    }

    /// What it can be to another entry, through `after`.
    fn sequencing(&self) -> Sequencing {
        Sequencing::Neither
    }

    /// Whether it has work at an endpoint, at whose end it [starts its followers](super::Host::start_followers) there.
    fn finishes_at(&self, _endpoint: EndpointId) -> bool {
        false
    }

    /// Its key that says nothing but how long it goes on, if a what-if [can change that](super::Pattern::change_length).
    fn length(&self) -> Option<Length> {
        None
    }

    /// About how much memory it takes itself, where that is more than a few formulas.
    fn footprint(&self) -> Bytes {
        Bytes::ZERO
    }

    /// Reasons why the results may not mean what they seem to, such as [those of its sizes](super::Sizes::warning).
    fn warnings(&self) -> Vec<Warning> {
        Vec::new()
    }

    /// The endpoints at which it takes a whole GPU's time and memory.
    fn gpus(&self) -> Vec<EndpointId> {
        Vec::new()
    }

    /// Lines about it for `warpsim check`.
    fn describe(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether it wants to hear of the messages that arrive. If so, each must go to an endpoint that takes part.
    fn reacts(&self) -> bool {
        true
    }

    /// Whether it wants to hear of acknowledgements.
    fn awaits_acknowledgements(&self) -> bool {
        false
    }

    /// Whether each of its messages has an Ethernet connection of its own, whatever `transport.connections` says.
    fn has_own_connections(&self) -> bool {
        false
    }

    /// Whether it [records response times](super::Host::record_response).
    fn has_responses(&self) -> bool {
        false
    }

    /// Whether it [records what its ranks do](super::Host::record_activity).
    fn has_timeline(&self) -> bool {
        false
    }

    /// For open-loop patterns, whose messages follow from random numbers alone: makes the draws that `source`, whose
    /// link has this bandwidth, makes when it creates a message. A long backlog is then generated again, and not stored.
    fn regenerate(&self, _source: EndpointId, _link: Bandwidth, _random: &mut Random) -> Option<Drawn> {
        None
    }

    /// The number that the message with this tag has in the pattern's own file, if any.
    fn message_id(&self, _tag: u32) -> Option<u64> {
        None
    }

    /// Adds one of its messages that never arrived whole to its own statistics, if it keeps any.
    fn note_failed(&self, _tag: u32, _tally: &mut Tally) {}

    /// The steps of a collective that it has had a host [take whole](super::Host::gather).
    #[doc(hidden)]
    fn outline<'a>(&'a self, _gathering: Gathering, _servers: &'a Servers) -> Option<Box<dyn Outline + 'a>> {
        None
    }

    /// What it has to report besides its messages.
    fn conclude(&self, _totals: &Totals) -> Option<Conclusion> {
        None
    }
}

/// Whether an entry can follow another, and be followed. One that follows is [started](super::Pattern::start) twice at an
/// endpoint: at time zero for its state, and for its timers once the other has finished there.
#[derive(Clone, Copy, PartialEq)]
pub enum Sequencing {
    /// It goes by the clock.
    Neither,
    /// It can follow, but has no end that an endpoint could tell.
    Follows,
    /// It can follow, and be followed.
    Both,
}

/// Endpoints between which messages may go.
pub enum Partners {
    /// From the first to the second.
    Pair(EndpointId, EndpointId),
    /// From any of these to any other.
    Among(Vec<EndpointId>),
}

/// How long a pattern goes on.
#[derive(Clone, Copy)]
pub struct Length {
    /// The key that says so, such as `messages`.
    pub key: &'static str,
    /// Its value: a count, or picoseconds.
    pub value: u64,
}

impl Length {
    /// Turns a count of what is `left` of this length into what is left of a `new` one. It returns false if nothing is left
    /// of either, since a pattern's last message is not like the others.
    pub fn recount(self, left: &mut u32, new: u32) -> bool {
        let (has_more, done) = (*left > 0, self.value as u32 - *left);
        *left = new.saturating_sub(done);
        has_more && *left > 0
    }
}

/// A message of an open-loop pattern.
pub struct Drawn {
    /// Where it goes.
    pub destination: EndpointId,
    /// Its payload.
    pub size: Bytes,
    /// The time until the next.
    pub gap: Time,
}

/// What a pattern makes of its own totals.
pub struct Conclusion {
    /// Keys for its entry in the result, and lines for the terminal.
    pub summary: Summary,
    /// Whether some of its work waits for ever.
    pub is_stuck: bool,
}
