//! Open-loop traffic: each endpoint creates messages at random times, or all at once, whatever the network does.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Impossible, Inputs, Invalid, Random, Time};

use super::members::Members;
use super::shuffle::Shuffle;
use super::sizes::Sizes;
use super::zipf::Zipf;
use super::{Drawn, Entry, Host, LONGEST, OfferedLoad, Pattern, Role, TrafficKind, Volume, miscast};
use crate::Network;
use crate::endpoint::Submission;
use crate::ids::EndpointId;
use crate::link::LinkKind;
use crate::scenario::Arrivals;

/// With fewer messages from each endpoint, a stream is a burst, and never settles at its load.
const FEWEST_FOR_A_LOAD: u32 = 10;

pub struct Stream {
    members: Members,
    /// No message is created outside it.
    period: Range<Time>,
    /// The most that an endpoint creates.
    messages: u32,
    sizes: Sizes,
    /// The mean gap between messages, times the bandwidth of the endpoint's link. There is none if they are all
    /// created together.
    bit_picoseconds: Option<f64>,
    destinations: Destinations,
    offered_load: Option<OfferedLoad>,
    volume: Volume,
}

/// What ends a stream.
#[derive(Clone, Copy)]
enum Length {
    Messages(u32),
    Duration(Time),
}

impl Length {
    fn new(entry: &Entry, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let &Entry { given, keys, .. } = entry;
        let mut ignore = |key: &str, is_given: bool, reason: &str| {
            if is_given {
                inputs.ignore(&format!("{}.{key}", keys.0), reason);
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

enum Destinations {
    Uniform,
    /// Each sends to the next in a random circle, so none sends to itself.
    Permutation(Shuffle),
    Shift(u32),
    Zipf(Zipf, Shuffle),
    Incast(Vec<EndpointId>),
}

impl Destinations {
    /// How many endpoints share the receiving.
    fn count(&self, members: &Members) -> f64 {
        if let Self::Incast(to) = self { to.len() as f64 } else { members.count.into() }
    }
}

impl Stream {
    pub(super) fn new(entry: &Entry, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let &Entry { given, keys, start, network, mut random, .. } = entry;
        let members = entry.members.clone();
        let length = Length::new(entry, inputs)?;
        let sizes = Sizes::new("size", &given.size, entry, inputs)?;
        let cost = sizes.cost(entry);
        let load = match given.arrivals {
            Arrivals::Poisson => Some(keys.within("load", given.load, 1e-9..=1.0)?),
            Arrivals::Together => None,
        };
        let shuffle = Shuffle::new(members.count, &mut random);
        let destinations = match given.kind {
            TrafficKind::Incast => {
                let to = keys.required("to", given.to.as_ref().filter(|to| !to.is_empty()))?;
                let to = to.iter().map(|&to| network.placement.numbering.named(keys, "to", Some(to)));
                Destinations::Incast(to.collect::<Result<_, _>>()?)
            }
            _ if members.count < 2 => {
                return Err(keys.invalid(
                    "endpoints",
                    "one endpoint has no other to send to",
                    "let two or more take part",
                ));
            }
            TrafficKind::Shift => Destinations::Shift(shift(entry)?),
            TrafficKind::Permutation => Destinations::Permutation(shuffle),
            TrafficKind::Zipf => Destinations::Zipf(Zipf::new(members.count, entry)?, shuffle),
            _ => Destinations::Uniform,
        };
        let gap = cost.wire_time / load.unwrap_or(1.0);
        let (messages, period, each) = match length {
            Length::Messages(messages) => (messages, start..Time::MAX, f64::from(messages)),
            Length::Duration(duration) => (u32::MAX, start..start + duration, duration.0 as f64 / gap),
        };
        let all = each * f64::from(members.count);
        let end = entry.end(length.key(), each * cost.packets, each * gap)?;
        let wire_time = all * cost.wire_time;
        let end = end.max(start + Time((wire_time / destinations.count(&members)) as u64).min(LONGEST));
        let volume =
            Volume { messages: all, packets: all * cost.packets, at_once: 0.0, wire_time, start, end };
        let bit_picoseconds = load.map(|_| gap * network.links.given.bandwidth.0 as f64);
        let bandwidth = network.links[network.topology.endpoint_link(members.at(0))].bandwidth;
        let offered_load = bit_picoseconds.map(|bit_picoseconds| bit_picoseconds / bandwidth.0 as f64).map(|gap| {
            OfferedLoad {
                period: start..start + length.at_full_load(gap),
                sources: members.count,
                gap,
                burstiness: sizes.burstiness(),
                wire_time: cost.wire_time,
                length_key: length.key(),
            }
        });
        Ok(Self { members, period, messages, sizes, bit_picoseconds, destinations, offered_load, volume })
    }

    fn destination(&self, rank: u32, random: &mut Random) -> EndpointId {
        let count = self.members.count;
        self.members.at(match &self.destinations {
            Destinations::Uniform => {
                let other = random.below((count - 1).into()) as u32;
                other + u32::from(other >= rank)
            }
            Destinations::Permutation(circle) => circle.at((circle.place_of(rank) + 1) % count),
            Destinations::Shift(by) => (rank + by) % count,
            Destinations::Zipf(zipf, ranking) => ranking.at(zipf.draw(Some(ranking.place_of(rank)), random)),
            Destinations::Incast(to) => return to[rank as usize % to.len()],
        })
    }

    /// The time between two messages of an endpoint that has this link.
    fn gap(&self, link: LinkKind, network: &Network, random: &mut Random) -> Time {
        let Some(bit_picoseconds) = self.bit_picoseconds else { return Time::ZERO };
        let mean = bit_picoseconds / network.links[link].bandwidth.0 as f64;
        random.exponential(Time((mean + 0.5) as u64))
    }

    /// The timer's tag is the endpoint's rank.
    fn await_next(&self, after: Time, rank: u32, host: &mut Host) {
        let gap = self.gap(host.nic.port.link, host.network, host.cx.random());
        let delay = after.saturating_add(gap);
        if host.cx.now().saturating_add(delay) < self.period.end {
            host.set_timer(delay, rank);
        }
    }
}

/// How many places ahead each endpoint's destination is.
fn shift(entry: &Entry) -> Result<u32, Invalid> {
    let (by, count) = (entry.keys.required("by", entry.given.by)?, entry.members.count);
    match by.rem_euclid(count.into()) {
        0 => {
            let problem = format!("with a shift of {by}, each of the {count} endpoints would send to itself");
            Err(entry.keys.invalid("by", problem, format!("use a value from 1 to {}", count - 1)))
        }
        ahead => Ok(ahead as u32),
    }
}

/// The first decile of the sum of so many exponential gaps with a mean of one, by Wilson and Hilferty's formula.
fn first_decile_of_gaps(gaps: u32) -> f64 {
    const FIRST_DECILE_OF_NORMAL: f64 = -1.2816;
    let gaps = f64::from(gaps.max(1));
    let root = 1.0 - 1.0 / (9.0 * gaps) + FIRST_DECILE_OF_NORMAL / (3.0 * gaps.sqrt());
    gaps * root * root * root
}

impl Pattern for Stream {
    fn start(&self, host: &mut Host) -> Option<Role> {
        let rank = self.members.rank_of(host.me()).filter(|_| self.messages > 0)?;
        if matches!(self.destinations, Destinations::Incast(_))
            && self.destination(rank, host.cx.random()) == host.me()
        {
            return None;
        }
        self.await_next(self.period.start, rank, host);
        Some(Role::Stream(Source { messages_left: self.messages }))
    }

    fn on_timer(&self, role: &mut Role, rank: u32, host: &mut Host) -> Result<(), Impossible> {
        let Role::Stream(Source { messages_left }) = role else { return Err(miscast(role)) };
        let random = *host.cx.random();
        *messages_left -= 1;
        if *messages_left > 0 {
            self.await_next(Time::ZERO, rank, host);
        }
        let destination = self.destination(rank, host.cx.random());
        let size = self.sizes.draw(host.cx.random());
        host.submit(Submission { destination, size, entry: host.entry, tag: 0, random })
    }

    fn regenerate(&self, source: EndpointId, network: &Network, random: &mut Random) -> Option<Drawn> {
        let rank = self.members.rank_of(source)?;
        let gap = self.gap(network.topology.endpoint_link(source), network, random);
        let destination = self.destination(rank, random);
        Some(Drawn { destination, size: self.sizes.draw(random), gap })
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        let rank = random.below(self.members.count.into()) as u32;
        Some((self.members.at(rank), self.destination(rank, random)))
    }

    fn reacts(&self) -> bool {
        false
    }

    fn offered_load(&self) -> Option<&OfferedLoad> {
        self.offered_load.as_ref()
    }

    fn sizes(&self) -> Vec<&Sizes> {
        vec![&self.sizes]
    }

    fn volume(&self) -> Volume {
        self.volume
    }
}
