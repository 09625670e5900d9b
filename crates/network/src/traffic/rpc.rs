//! Closed-loop traffic: each client asks a server, waits for the response, thinks, and asks again.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Inputs, Invalid, Portable, Random, Time, ensure};

use super::members::Members;
use super::sizes::Sizes;
use super::zipf::Zipf;
use super::{Entry, Host, Pattern, Role, Volume, miscast};
use crate::ids::EndpointId;
use crate::report::Observation;

/// The tags of messages.
const REQUEST: u32 = 0;
const RESPONSE: u32 = 1;
/// The tag of a client's timer. A server's is the client that it has finished serving.
const THOUGHT: u32 = u32::MAX;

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
    pub(super) fn new(entry: &Entry, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let &Entry { given, keys, start, network, .. } = entry;
        let clients = entry.members.clone();
        let servers = Members::new(keys.required("servers", given.servers)?, keys, "servers", network)?;
        let requests = keys.repeats("requests", given.requests)?;
        let request_size = Sizes::new("request_size", &given.request_size, entry, inputs)?;
        let response_size = Sizes::new("response_size", &given.response_size, entry, inputs)?;
        let (request, response) = (request_size.cost(entry), response_size.cost(entry));
        let service_time = keys.delay("service_time", Some(given.service_time))?;
        let think_time = keys.delay("think_time", Some(given.think_time))?;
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
        // One server may get nearly all the requests. Even then it must be done by half of the `HORIZON`.
        entry.end("service_time", 0.0, all * service_time.0 as f64 / 32.0)?;
        let popularity = Zipf::new(servers.count, entry)?;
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
    fn start(&self, host: &mut Host) -> Option<Role> {
        let requests_left = self.clients.rank_of(host.me()).map_or(0, |_| self.requests);
        if requests_left > 0 {
            host.set_timer(self.start, THOUGHT);
        } else {
            self.servers.rank_of(host.me())?;
        }
        Some(Role::Rpc(Party { requests_left, awaits: None, asked_at: Time::ZERO, serving_until: Time::ZERO }))
    }

    fn on_timer(&self, role: &mut Role, tag: u32, host: &mut Host) -> Result<(), Impossible> {
        let Role::Rpc(party) = role else { return Err(miscast(role)) };
        if tag != THOUGHT {
            let size = self.response_size.draw(host.cx.random());
            return host.send(EndpointId(tag), size, RESPONSE);
        }
        let server = self.servers.at(self.popularity.draw(None, host.cx.random()));
        party.requests_left -= 1;
        party.awaits = Some(server);
        party.asked_at = host.cx.now();
        let size = self.request_size.draw(host.cx.random());
        host.send(server, size, REQUEST)
    }

    fn on_message(
        &self,
        role: &mut Role,
        source: EndpointId,
        tag: u32,
        host: &mut Host,
    ) -> Result<(), Impossible> {
        let Role::Rpc(party) = role else { return Err(miscast(role)) };
        let now = host.cx.now();
        if tag == REQUEST {
            party.serving_until = party.serving_until.max(now) + self.service_time;
            host.set_timer(party.serving_until - now, source.0);
            return Ok(());
        }
        ensure!(party.awaits == Some(source), "a response came from {source:?} without a request");
        party.awaits = None;
        host.cx.observe(Observation::Answered { entry: host.entry, asked: party.asked_at, answered: now });
        if party.requests_left > 0 {
            host.set_timer(self.think_time, THOUGHT);
        }
        Ok(())
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        let client = self.clients.at(random.below(self.clients.count.into()) as u32);
        Some((client, self.servers.at(self.popularity.draw(None, random))))
    }

    fn has_responses(&self) -> bool {
        true
    }

    fn is_waiting(&self, role: &Role) -> bool {
        matches!(role, Role::Rpc(party) if party.awaits.is_some())
    }

    fn sizes(&self) -> Vec<&Sizes> {
        vec![&self.request_size, &self.response_size]
    }

    fn volume(&self) -> Volume {
        self.volume
    }
}
