//! Open-loop traffic: each endpoint creates messages at random times, or all at once, whatever the network does.

use std::ops::Range;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Impossible, Invalid, Portable, Random, Time, Warning};

use super::blueprint::Blueprint;
use super::host::Host;
use super::members::Members;
use super::pattern::Pattern;
use super::sizes::{Size, Sizes};
use super::volume::{LONGEST, OfferedLoad, Volume};
use super::workload::{Drawn, Length, Sequencing, Workload};
use crate::ids::EndpointId;
use crate::scenario::key_set::{Both, KeySet};

/// With fewer messages from each endpoint, a stream is a burst, and never settles at its load.
const FEWEST_FOR_A_LOAD: u32 = 10;
/// An endpoint creates up to so many messages in one event. The event stays short, and all that a stream can have fit
/// into half of the steps that one instant may take.
const MOST_AT_ONCE: u32 = 1 << 21;

/// Where the messages of a [`Stream`] go.
pub trait Destinations: Sized + Send + Sync {
    /// Its keys, besides those that all streams have.
    type Keys: KeySet;

    /// Whether messages go to the other members, so that there must be two at least.
    const ARE_MEMBERS: bool = true;

    /// Checks its keys.
    fn new(given: Self::Keys, entry: &mut Blueprint) -> Result<Self, Invalid>;

    /// Where the next message of the member with this rank goes.
    fn draw(&self, rank: u32, members: &Members, random: &mut Random) -> EndpointId;

    /// Whether a member sends at all.
    fn sends(&self, _rank: u32, _members: &Members) -> bool {
        true
    }

    /// How many endpoints share the receiving.
    fn receivers(&self, members: &Members) -> u32 {
        members.count
    }
}

#[derive(Deserialize, JsonSchema)]
pub struct StreamKeys {
    /// How many messages each endpoint sends. Give this or `duration`. Default: none.
    messages: Option<u64>,
    /// For how long each endpoint creates messages, in place of `messages`. Default: none.
    duration: Option<Time>,
    /// When the messages are created. Default: `"poisson"`.
    #[serde(default)]
    arrivals: Arrivals,
    /// The payload of a message. `{ cdf = "FILE" }` draws each one's from a file with lines of bytes and cumulative
    /// share, and `{ cdf = "FILE", unit = "1460B" }` from one that counts packets.
    size: Size,
    /// The share of its link, above 0 and up to 1, that an endpoint's wire bits fill. Poisson arrivals need it.
    /// Default: none.
    load: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
enum Arrivals {
    /// At random times, as often as `load` asks.
    #[default]
    Poisson,
    /// All at `start`. It needs `messages`, and no `load`.
    Together,
}

/// Open-loop traffic, with the keys of `uniform` and any [`Destinations`].
pub struct Stream<D> {
    members: Members,
    /// No message is created outside it.
    period: Range<Time>,
    /// The most that an endpoint creates.
    messages: u32,
    sizes: Sizes,
    /// The mean gap between messages, times the bandwidth of the endpoint's link. There is none if they are all
    /// created together.
    bit_picoseconds: Option<f64>,
    destinations: D,
    offered_load: Option<OfferedLoad>,
    volume: Volume,
}

/// What ends a stream.
#[derive(Clone, Copy)]
enum Limit {
    Messages(u32),
    Duration(Time),
}

impl Limit {
    fn new(given: &StreamKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let keys = entry.keys;
        let mut ignore = |key: &str, is_given: bool, reason: &str| {
            if is_given {
                entry.ignore(key, reason);
            }
        };
        if given.arrivals == Arrivals::Together {
            let reason = "all messages are created together";
            ignore("load", given.load.is_some(), reason);
            ignore("duration", given.duration.is_some(), reason);
        } else if given.duration.is_some() {
            ignore("messages", given.messages.is_some(), "`duration` takes its place");
            return keys.delay("duration", given.duration).map(Self::Duration);
        } else if given.messages.is_none() {
            let fix = format!("add it to {}, or a `duration` in its place", keys.0);
            return Err(keys.invalid("messages", "`messages` is missing", fix));
        }
        keys.repeats("messages", given.messages).map(Self::Messages)
    }

    fn key(self) -> &'static str {
        match self {
            Self::Messages(_) => "messages",
            Self::Duration(_) => "duration",
        }
    }

    /// The picoseconds for which an endpoint can be expected to create messages, with a mean `gap` of so many.
    fn mean(self, gap: f64) -> f64 {
        match self {
            Self::Messages(messages) => f64::from(messages) * gap,
            Self::Duration(duration) => duration.0 as f64,
        }
    }

    /// For how long all of the load is offered, with a mean `gap` of so many picoseconds. A count of messages
    /// keeps it up until a tenth of the endpoints can be expected to have created all of theirs.
    fn at_full_load(self, gap: f64) -> Time {
        match self {
            Self::Messages(..FEWEST_FOR_A_LOAD) => Time::ZERO,
            Self::Messages(messages) => Time((first_decile_of_gaps(messages) * gap) as u64).min(LONGEST),
            Self::Duration(duration) => duration,
        }
    }
}

/// One endpoint's progress.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Source {
    messages_left: u32,
}

impl<D: Destinations> Stream<D> {
    /// The function to list it with.
    pub fn new(Both(given, own): Both<StreamKeys, D::Keys>, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let (keys, start, members) = (entry.keys, entry.start, entry.members.clone());
        let length = Limit::new(&given, entry)?;
        let sizes = Sizes::new("size", &given.size, entry)?;
        let cost = sizes.cost(entry);
        let load = match given.arrivals {
            Arrivals::Poisson => Some(keys.within("load", given.load, 1e-9..=1.0)?),
            Arrivals::Together => None,
        };
        if D::ARE_MEMBERS && members.count < 2 {
            return Err(keys.invalid(
                "endpoints",
                "one endpoint has no other to send to",
                "let two or more take part",
            ));
        }
        let destinations = D::new(own, entry)?;
        let gap = cost.wire_time / load.unwrap_or(1.0);
        let (messages, period, each) = match length {
            Limit::Messages(messages) => (messages, start..Time::MAX, f64::from(messages)),
            Limit::Duration(duration) => (u32::MAX, start..start + duration, duration.0 as f64 / gap),
        };
        let all = each * f64::from(members.count);
        let end = entry.end(length.key(), each * cost.packets, each * gap)?;
        let wire_time = all * cost.wire_time;
        let end = end
            .max(start + Time((wire_time / f64::from(destinations.receivers(&members))) as u64).min(LONGEST));
        let volume =
            Volume { messages: all, packets: all * cost.packets, at_once: 0.0, wire_time, start, end };
        let bit_picoseconds = load.map(|_| gap * entry.given_bandwidth().0 as f64);
        let senders = (0..members.count).filter(|&rank| destinations.sends(rank, &members));
        // Nobody knows beforehand when one that follows another entry offers its load.
        let bandwidths =
            entry.bandwidths(senders.map(|rank| members.at(rank))).filter(|_| entry.scope.after.is_none());
        // The senders with the fastest links are the first to run out of messages.
        let offered_load = bit_picoseconds.zip(bandwidths).map(|(bit_picoseconds, bandwidths)| {
            let [gap, shortest_gap] = bandwidths.map(|bandwidth| bit_picoseconds / bandwidth.0 as f64);
            OfferedLoad {
                period: start..start + length.at_full_load(shortest_gap),
                length: length.mean(gap),
                sources: members.count,
                gap,
                burstiness: sizes.burstiness(),
                wire_time: cost.wire_time,
                bit_picoseconds: cost.wire_time * entry.given_bandwidth().0 as f64,
                length_key: length.key(),
            }
        });
        Ok(Self { members, period, messages, sizes, bit_picoseconds, destinations, offered_load, volume })
    }

    /// An endpoint's rank, if it has anything to send.
    fn sender(&self, endpoint: EndpointId) -> Option<u32> {
        self.members
            .rank_of(endpoint)
            .filter(|&rank| self.messages > 0 && self.destinations.sends(rank, &self.members))
    }

    /// The time between two messages of an endpoint whose link has this bandwidth.
    #[inline]
    fn gap(&self, link: Bandwidth, random: &mut Random) -> Time {
        let Some(bit_picoseconds) = self.bit_picoseconds else { return Time::ZERO };
        // With a mean of zero, time would never pass. No link sends a packet in less than a picosecond.
        random.exponential(Time((bit_picoseconds / link.0 as f64 + 0.5) as u64).max(Time(1)))
    }

    /// The timer's tag is the endpoint's rank.
    #[inline]
    fn await_next(&self, source: &mut Source, delay: Time, rank: u32, host: &mut dyn Host) {
        // A count of messages is never cut short. If they outlast virtual time, the engine says so.
        if self.period.end == Time::MAX || host.now().saturating_add(delay) < self.period.end {
            host.set_timer(delay, rank);
        } else {
            source.messages_left = 0;
        }
    }
}

/// The first decile of the sum of so many exponential gaps with a mean of one, by Wilson and Hilferty's formula.
fn first_decile_of_gaps(gaps: u32) -> f64 {
    const FIRST_DECILE_OF_NORMAL: f64 = -1.2816;
    let gaps = f64::from(gaps.max(1));
    let root = 1.0 - 1.0 / (9.0 * gaps) + FIRST_DECILE_OF_NORMAL / (3.0 * gaps.sqrt());
    gaps * root * root * root
}

impl<D: Destinations> Pattern for Stream<D> {
    type State = Source;

    fn start(&self, host: &mut dyn Host) -> Option<Source> {
        let rank = self.sender(host.me())?;
        let gap = self.gap(host.bandwidth(), host.random());
        let mut source = Source { messages_left: self.messages };
        self.await_next(&mut source, self.period.start.saturating_add(gap), rank, host);
        Some(source)
    }

    fn on_timer(&self, source: &mut Source, rank: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        let (link, mut created) = (host.bandwidth(), 0);
        loop {
            let random = host.random();
            let before = *random;
            (source.messages_left, created) = (source.messages_left - 1, created + 1);
            let gap = (source.messages_left > 0).then(|| self.gap(link, random));
            let (destination, size) =
                (self.destinations.draw(rank, &self.members, random), self.sizes.draw(random));
            let goes_on = gap == Some(Time::ZERO) && created < MOST_AT_ONCE;
            if let Some(gap) = gap.filter(|_| !goes_on) {
                self.await_next(source, gap, rank, host);
            }
            host.send_drawn(destination, size, 0, before)?;
            if source.messages_left == 0 {
                host.start_followers();
            }
            if !goes_on {
                return Ok(());
            }
        }
    }

    fn change_length(&self, old: Length, _: EndpointId, source: &mut Source) -> bool {
        match self.period.end {
            Time::MAX => old.recount(&mut source.messages_left, self.messages),
            // Its next timer is set, and might be past the end of a shorter stream.
            end => source.messages_left > 0 && (end - self.period.start).0 >= old.value,
        }
    }
}

impl<D: Destinations> Workload for Stream<D> {
    fn tells(&self) -> bool {
        false
    }

    fn volume(&self) -> Volume {
        self.volume
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        let rank = random.below(self.members.count.into()) as u32;
        Some((self.members.at(rank), self.destinations.draw(rank, &self.members, random)))
    }

    fn length(&self) -> Option<Length> {
        Some(match self.period.end {
            Time::MAX => Length { key: "messages", value: self.messages.into() },
            end => Length { key: "duration", value: (end - self.period.start).0 },
        })
    }

    fn offered_load(&self) -> Option<&OfferedLoad> {
        self.offered_load.as_ref()
    }

    fn warnings(&self) -> Vec<Warning> {
        Vec::from_iter(self.sizes.warning())
    }

    fn sequencing(&self) -> Sequencing {
        if self.period.end == Time::MAX { Sequencing::Both } else { Sequencing::Neither }
    }

    fn finishes_at(&self, endpoint: EndpointId) -> bool {
        self.sender(endpoint).is_some()
    }

    fn reacts(&self) -> bool {
        false
    }

    fn regenerate(&self, source: EndpointId, link: Bandwidth, random: &mut Random) -> Option<Drawn> {
        let rank = self.members.rank_of(source)?;
        let gap = self.gap(link, random);
        let destination = self.destinations.draw(rank, &self.members, random);
        Some(Drawn { destination, size: self.sizes.draw(random), gap })
    }
}
