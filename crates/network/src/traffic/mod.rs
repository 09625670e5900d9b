//! What endpoints send, and when.
//!
//! To add a pattern, implement [`Pattern`] in a file of its own and list it at the end of this one. Any
//! new keys are fields of [`scenario::Traffic`].

mod members;
mod shuffle;
mod sizes;
mod zipf;

use std::ops::Range;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{
    Bytes, Impossible, Inputs, Invalid, Keyed, Portable, Random, Summary, Time, impossible, statistics,
};

use self::members::Members;
use self::sizes::{Cost, Sizes};
use crate::endpoint::{Nic, Submission};
use crate::event::Event;
use crate::ids::{EndpointId, EntryId};
use crate::keys::{HORIZON, Keys};
use crate::link::BIT_PICOSECONDS_PER_BYTE;
use crate::{Context, Network, scenario};

/// The first of the seed's streams from which rankings and partners are drawn.
const STREAMS: u64 = 2 << 32;

/// The longest that a pattern may last in a network that holds nothing up: about 20 hours.
const LONGEST: Time = Time(HORIZON.0 / 64);

/// One `[[traffic]]` entry, as every endpoint follows it.
pub trait Pattern: Send + Sync {
    /// An endpoint's role at time zero, if it has one. It may set timers.
    fn start(&self, host: &mut Host) -> Option<Role>;

    /// A timer that it set has gone off, or another endpoint has told it something.
    fn on_timer(&self, role: &mut Role, tag: u32, host: &mut Host) -> Result<(), Impossible>;

    /// For open-loop patterns, whose messages follow from random numbers alone: makes the draws that `source`
    /// makes when it creates a message. It lets a long backlog be generated again, and not stored.
    fn regenerate(&self, _source: EndpointId, _network: &Network, _random: &mut Random) -> Option<Drawn> {
        None
    }

    /// Whether it wants to hear of the messages that arrive.
    fn reacts(&self) -> bool {
        true
    }

    /// All of one of its messages has arrived.
    fn on_message(
        &self,
        _role: &mut Role,
        _source: EndpointId,
        _tag: u32,
        _host: &mut Host,
    ) -> Result<(), Impossible> {
        Ok(())
    }

    /// Whether it wants to hear of acknowledgements.
    fn awaits_acknowledgements(&self) -> bool {
        false
    }

    /// One of the endpoint's packets, perhaps another pattern's, has had its first acknowledgement.
    fn on_acknowledged(&self, _role: &mut Role, _sequence: u32, _host: &mut Host) -> Result<(), Impossible> {
        Ok(())
    }

    fn volume(&self) -> Volume;

    /// The source and the destination of a typical message, if it can tell without running.
    fn sample_flow(&self, _random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        None
    }

    /// The sizes that it draws its messages from.
    fn sizes(&self) -> Vec<&Sizes> {
        Vec::new()
    }

    /// If it sends at its own pace, whatever the network does: when, and from how many endpoints.
    fn offered_load(&self) -> Option<&OfferedLoad> {
        None
    }

    /// Whether its messages are requests and responses, so that it has a response time.
    fn has_responses(&self) -> bool {
        false
    }

    /// About how much memory it takes itself, where that is more than a few formulas.
    fn footprint(&self) -> Bytes {
        Bytes::ZERO
    }

    /// Once the run has ended: whether an endpoint still waits for a message that will never come.
    fn is_waiting(&self, _role: &Role) -> bool {
        false
    }

    /// Once the run has ended: adds how far an endpoint got to the pattern's own totals, if it keeps any.
    fn finish(&self, _role: &Role, _totals: &mut PatternTally) {}

    /// Likewise for one of its messages that never arrived whole.
    fn note_failed(&self, _tag: u32, _totals: &mut PatternTally) {}

    /// What it has to report besides its messages.
    fn conclude(&self, _totals: &PatternTotals) -> Option<Conclusion> {
        None
    }
}

/// The load of a pattern that does not wait for the network.
pub struct OfferedLoad {
    /// The time for which all of it is offered.
    pub period: Range<Time>,
    pub sources: u32,
    /// The mean picoseconds between two messages of one source.
    pub gap: f64,
    /// The mean picoseconds that a message takes on an endpoint's link.
    pub wire_time: f64,
    /// The mean square of a message's size, over the square of its mean: 1 if all are alike.
    pub burstiness: f64,
    /// The entry's key that makes it last longer.
    pub length_key: &'static str,
}

/// What a pattern makes of its own totals.
pub struct Conclusion {
    /// Keys for its entry in the result, and lines for the terminal.
    pub summary: Summary,
    /// Whether some of its work waits for ever.
    pub is_stuck: bool,
}

fn miscast(role: &Role) -> Impossible {
    impossible!("{role:?} belongs to another kind of traffic")
}

/// A message of an open-loop pattern, and the time until the next.
pub struct Drawn {
    pub destination: EndpointId,
    pub size: Bytes,
    pub gap: Time,
}

/// About how much a pattern sends.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Volume {
    pub messages: f64,
    pub packets: f64,
    /// The messages that are sure to exist at one time.
    pub at_once: f64,
    /// How many picoseconds all its packets would take on one endpoint's link.
    pub wire_time: f64,
    pub start: Time,
    /// When it would end if only the endpoints' own links held it up.
    pub end: Time,
}

/// What a pattern can do at an endpoint.
pub struct Host<'a, 'cx> {
    pub entry: EntryId,
    pub nic: &'a mut Nic,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx>,
}

impl Host<'_, '_> {
    fn me(&self) -> EndpointId {
        self.nic.id
    }

    /// Sends a message. Its `tag` is for the pattern at the other end.
    fn send(&mut self, to: EndpointId, size: Bytes, tag: u32) -> Result<(), Impossible> {
        let random = *self.cx.random();
        self.submit(Submission { destination: to, size, entry: self.entry, tag, random })
    }

    fn submit(&mut self, message: Submission) -> Result<(), Impossible> {
        self.nic.submit(message, self.network, self.cx)
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        self.cx.schedule(delay, Event::Traffic { entry: self.entry, tag });
    }

    /// Sets off the pattern's timer at another endpoint, as soon as word can get there.
    fn tell(&mut self, to: EndpointId, tag: u32) {
        self.nic.send_word(to, Event::Traffic { entry: self.entry, tag }, self.network, self.cx);
    }
}

/// An entry as it is written, with what all kinds have in common already checked.
struct Entry<'a> {
    id: EntryId,
    given: &'a scenario::Traffic,
    keys: Keys<'a>,
    members: Members,
    start: Time,
    network: &'a Network,
    /// Its own stream, for what all endpoints must agree on.
    random: Random,
}

impl Entry<'_> {
    fn largest_message(&self) -> Bytes {
        Bytes(self.network.transport.mtu.into()) * (1 << 31)
    }

    fn cost(&self, size: Bytes) -> Cost {
        self.cost_of(size.0 as f64, self.network.transport.packets(size) as f64)
    }

    fn cost_of(&self, payload: f64, packets: f64) -> Cost {
        let bytes = payload + packets * f64::from(self.network.transport.header);
        Cost {
            packets,
            wire_time: bytes * BIT_PICOSECONDS_PER_BYTE as f64 / self.network.links.given.bandwidth.0 as f64,
        }
    }

    /// The end of the pattern, if one endpoint can send so many packets and go on for so many picoseconds.
    fn end(&self, key: &str, packets: f64, duration: f64) -> Result<Time, Invalid> {
        if packets > u32::MAX.into() {
            let problem = format!("an endpoint would send {packets:.0} packets");
            return Err(self.keys.invalid(key, problem, format!("one can send {} at most", u32::MAX)));
        }
        if duration > LONGEST.0 as f64 {
            let problem = format!("this traffic would last {:.0} hours of virtual time", duration / 3.6e15);
            return Err(self.keys.invalid(key, problem, "send less, or send it faster"));
        }
        Ok(self.start + Time(duration as u64))
    }
}

pub fn build(
    number: usize,
    given: &scenario::Traffic,
    network: &Network,
    inputs: &mut dyn Inputs,
) -> Result<Box<dyn Pattern>, Invalid> {
    let path = format!("traffic.{number}");
    let keys = Keys(&path);
    if number >= u16::MAX.into() {
        return Err(keys.invalid("kind", "there are too many entries", format!("use {} at most", u16::MAX)));
    }
    let members = Members::new(given.endpoints, keys, "endpoints", network)?;
    let start = keys.delay("start", Some(given.start))?;
    let entry = Entry {
        id: EntryId(number as u16),
        given,
        keys,
        members,
        start,
        network,
        random: Random::new(network.seed, STREAMS + number as u64),
    };
    entry.pattern(inputs)
}

/// Makes each `Kind` a value of `traffic.N.kind` that `file::Type::new` builds, and gives [`Role`] a variant
/// `Type` for what each endpoint must remember. With `-> Statistics` after it, [`PatternTally`] gets a field `file`
/// of those. The comment above a kind is what the schema and the scenario reference say of it.
macro_rules! patterns {
    ($($($(#[$doc:meta])* $kind:ident)|+ => $file:ident::$pattern:ident($role:ty) $(-> $totals:ty)?,)*) => {
        $(mod $file;)*

        #[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
        #[serde(rename_all = "kebab-case")]
        pub enum TrafficKind {
            $($($(#[$doc])* $kind,)+)*
        }

        /// How far an endpoint has got in a pattern.
        #[derive(Debug, Serialize, Deserialize, Portable)]
        pub enum Role {
            $($pattern($role),)*
        }

        statistics! {
            /// The statistics that patterns keep for themselves, by entry.
            pub struct PatternTally => PatternTotals {
                $($($file: Keyed<EntryId, $totals>,)?)*
            }
        }

        impl Entry<'_> {
            fn pattern(&self, inputs: &mut dyn Inputs) -> Result<Box<dyn Pattern>, Invalid> {
                Ok(match self.given.kind {
                    $($(TrafficKind::$kind)|+ => Box::new($file::$pattern::new(self, inputs)?),)*
                })
            }
        }
    };
}

patterns! {
    /// Each message goes to a random other endpoint.
    Uniform |
    /// Each endpoint sends to one fixed partner, drawn at random.
    Permutation |
    /// The i-th endpoint sends to the (i + `by`)-th, wrapping round.
    Shift |
    /// Destinations follow a Zipf law over a random ranking, which makes hot spots.
    Zipf |
    /// Many send to a few.
    Incast => stream::Stream(stream::Source),
    /// Each endpoint asks a server, waits for the response, thinks, and asks again.
    Rpc => rpc::Rpc(rpc::Party),
    /// Groups reduce a vector, in steps that each wait for the one before.
    Allreduce |
    /// In each group, everyone sends a message to everyone else.
    Alltoall => collective::Collective(Box<collective::Rank>),
    /// The messages of a `file`, with their dependencies.
    Trace => trace::Trace(Box<trace::Rank>) -> trace::RemainsTally,
}
