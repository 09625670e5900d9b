//! Closed-loop traffic: each client asks a server, waits for the response, thinks, and asks again.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Invalid, Portable, Random, Time, Warning, ensure};

use super::blueprint::Blueprint;
use super::host::Host;
use super::members::Members;
use super::pattern::Pattern;
use super::selection::Selection;
use super::sizes::{Size, Sizes};
use super::volume::Volume;
use super::workload::{Length, Sequencing, Workload};
use super::zipf::Zipf;
use crate::ids::EndpointId;

pub const ABOUT: &str = "Each endpoint asks a server, waits for the response, thinks, and asks again.";

/// The tags of messages.
const REQUEST: u32 = 0;
const RESPONSE: u32 = 1;
/// The tag of a client's timer. A server's is the client that it has finished serving.
const THOUGHT: u32 = u32::MAX;

#[derive(Deserialize, JsonSchema)]
pub struct RpcKeys {
    /// The endpoints that serve. The first is the most popular.
    servers: Selection,
    /// The k-th most popular destination is chosen in proportion to 1/k to this power.
    exponent: f64,
    /// How many requests each client makes.
    requests: u64,
    /// The payload of a request.
    request_size: Size,
    /// The payload of a response.
    response_size: Size,
    /// How long a server works on a request. It serves one at a time. Default: `"0ns"`.
    #[serde(default)]
    service_time: Time,
    /// From a response to the next request. Default: `"0ns"`.
    #[serde(default)]
    think_time: Time,
}

pub struct Rpc {
    clients: Members,
    servers: Members,
    popularity: Zipf,
    start: Time,
    requests: u32,
    request_size: Sizes,
    response_size: Sizes,
    service_time: Time,
    think_time: Time,
    volume: Volume,
}

/// A client, a server, or both.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Party {
    requests_left: u32,
    awaits: Option<EndpointId>,
    /// When it created its latest request.
    asked_at: Time,
    serving_until: Time,
}

impl Rpc {
    pub fn new(given: RpcKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let (keys, start) = (entry.keys, entry.start);
        let clients = entry.members.clone();
        let servers = entry.selection("servers", &given.servers)?;
        let requests = keys.repeats("requests", given.requests)?;
        let request_size = Sizes::new("request_size", &given.request_size, entry)?;
        let response_size = Sizes::new("response_size", &given.response_size, entry)?;
        let (request, response) = (request_size.cost(entry), response_size.cost(entry));
        let service_time = keys.delay("service_time", given.service_time)?;
        let think_time = keys.delay("think_time", given.think_time)?;
        let (each, all) = (f64::from(requests), f64::from(requests) * f64::from(clients.count));
        let serving = all / f64::from(servers.count) * response.wire_time.max(service_time.0 as f64);
        let asking = each * (think_time.0 as f64 + request.wire_time);
        let packets = request.packets + response.packets;
        let end = entry.end("requests", each * packets, serving.max(asking))?;
        let volume = Volume {
            messages: 2.0 * all,
            packets: all * packets,
            at_once: clients.count.into(),
            wire_time: all * (request.wire_time + response.wire_time),
            start,
            end,
        };
        // One server may get nearly all the requests. Even then it must be done long before the end of time.
        entry.end("service_time", 0.0, all * service_time.0 as f64 / 32.0)?;
        let popularity = Zipf::new(servers.count, given.exponent, keys, entry.inputs)?;
        Ok(Self {
            clients,
            servers,
            popularity,
            start,
            requests,
            request_size,
            response_size,
            service_time,
            think_time,
            volume,
        })
    }
}

impl Pattern for Rpc {
    type State = Party;

    fn start(&self, host: &mut dyn Host) -> Option<Party> {
        let requests_left = self.clients.rank_of(host.me()).map_or(0, |_| self.requests);
        if requests_left > 0 {
            host.set_timer(self.start, THOUGHT);
        } else {
            self.servers.rank_of(host.me())?;
        }
        Some(Party { requests_left, awaits: None, asked_at: Time::ZERO, serving_until: Time::ZERO })
    }

    fn on_timer(&self, party: &mut Party, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        if tag != THOUGHT {
            let size = self.response_size.draw(host.random());
            return host.send(EndpointId(tag), size, RESPONSE).map(drop);
        }
        let server = self.servers.at(self.popularity.draw(None, host.random()));
        party.requests_left -= 1;
        party.awaits = Some(server);
        party.asked_at = host.now();
        let size = self.request_size.draw(host.random());
        host.send(server, size, REQUEST).map(drop)
    }

    fn on_message(
        &self,
        party: &mut Party,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        let now = host.now();
        if tag == REQUEST {
            party.serving_until = party.serving_until.max(now) + self.service_time;
            host.set_timer(party.serving_until - now, source.0);
            return Ok(());
        }
        ensure!(party.awaits == Some(source), "a response came from {source:?} without a request");
        party.awaits = None;
        host.record_response(party.asked_at);
        if party.requests_left > 0 {
            host.set_timer(self.think_time, THOUGHT);
        } else {
            host.start_followers();
        }
        Ok(())
    }

    fn change_length(&self, old: Length, me: EndpointId, party: &mut Party) -> bool {
        self.clients.rank_of(me).is_none() || old.recount(&mut party.requests_left, self.requests)
    }

    fn is_waiting(&self, party: &Party) -> bool {
        party.awaits.is_some()
    }
}

impl Workload for Rpc {
    fn tells(&self) -> bool {
        false
    }

    fn volume(&self) -> Volume {
        self.volume
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        let client = self.clients.at(random.below(self.clients.count.into()) as u32);
        Some((client, self.servers.at(self.popularity.draw(None, random))))
    }

    fn length(&self) -> Option<Length> {
        Some(Length { key: "requests", value: self.requests.into() })
    }

    fn warnings(&self) -> Vec<Warning> {
        self.request_size.warning().into_iter().chain(self.response_size.warning()).collect()
    }

    fn sequencing(&self) -> Sequencing {
        Sequencing::Both
    }

    fn finishes_at(&self, endpoint: EndpointId) -> bool {
        self.requests > 0 && self.clients.rank_of(endpoint).is_some()
    }

    fn has_responses(&self) -> bool {
        true
    }
}
