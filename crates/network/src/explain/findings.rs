//! What a replay has shown, in the form of `explanation.json`.

use std::cmp::Reverse;

use serde::Serialize;
use warpsim_model::Time;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::link::Tier;
use warpsim_net_figures::losses::longest_outage;
use warpsim_net_topology::layout::placement::Node;

use super::crossing::Wiring;
use super::flight::{Held, Journey};
use super::root::{LinkId, Reason, Root};
use super::tracer::Tracer;

/// So many causes are listed at most, and none that is so many times smaller than the worst.
const MOST_CAUSES: usize = 10;
const NEGLIGIBLE: u128 = 100;

/// The links to blame for a run's delays, and the way that its slowest messages took.
#[derive(Serialize)]
pub struct Findings {
    /// Messages that began to leave before this time are left out.
    pub(super) since_ps: u64,
    /// Those that lost messages for good come first, and otherwise the worst.
    pub(super) causes: Vec<Cause>,
    /// The messages that began to leave and never arrived whole.
    pub(super) undelivered: usize,
    pub(super) slowest: Vec<Message>,
}

/// One direction of a link, as in the `links` table. That has none that an endpoint sends on. Here those have the
/// `kind` `injection`, and an `endpoint` in place of a `router`.
#[derive(Serialize, PartialEq)]
pub struct Link {
    router: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<u32>,
    port: u16,
    kind: &'static str,
    to: u64,
    /// The same in words.
    #[serde(rename = "link")]
    pub name: String,
}

#[derive(Serialize)]
pub struct Cause {
    #[serde(flatten)]
    pub link: Link,
    pub reason: &'static str,
    /// Its worst episode. The `shares` are those of that time, and the rest is of the whole run.
    pub from_ps: u64,
    pub to_ps: u64,
    /// Of a link that was down: those from its first loss to its last.
    pub outages: Vec<Outage>,
    /// Of a dead end: the longest outage of any link in that time, in words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub meanwhile: Option<String>,
    /// The entry with the largest of the `shares`.
    traffic: Option<u16>,
    pub shares: Vec<Share>,
    #[serde(serialize_with = "as_json_number")]
    pub delay_ps: u128,
    /// Its part of the delay that all causes are charged with.
    pub delay_share: f64,
    pub messages: u64,
    pub undelivered: u64,
    pub packets_lost: u64,
    pub longest_wait_ps: u64,
    pub links_held_back: usize,
}

#[derive(Serialize)]
pub struct Outage {
    pub down_ps: u64,
    /// It is `None` if the link is never repaired.
    pub up_ps: Option<u64>,
}

/// A traffic entry's part of the bytes that waited for a link, or were lost there.
#[derive(Serialize)]
pub struct Share {
    traffic: u16,
    pub name: String,
    pub share: f64,
}

#[derive(Serialize)]
pub struct Message {
    pub source: u32,
    pub destination: u32,
    traffic: u16,
    pub name: String,
    pub bytes: u64,
    pub created_ps: u64,
    pub latency_ps: u64,
    pub packets_lost: u64,
    /// What is charged with most of its delay.
    pub cause: Option<Culprit>,
    /// Those of the packet that completed it.
    pub hops: Vec<Hop>,
}

#[derive(Serialize)]
pub struct Hop {
    #[serde(flatten)]
    pub link: Link,
    /// When the packet was ready for the link. At the source, it is when its message was created.
    pub ready_ps: u64,
    pub wait_ps: u64,
    /// At the source, the part of the wait that came before retries.
    pub retransmit_wait_ps: u64,
    pub behind: Option<Culprit>,
}

/// A cause in brief. It need not be among those that are listed.
#[derive(Serialize)]
pub struct Culprit {
    #[serde(flatten)]
    pub link: Link,
    pub reason: &'static str,
    traffic: Option<u16>,
    pub name: Option<String>,
}

impl Tracer<'_> {
    /// Sums up a run whose last event was at `end`, and that it has watched all LPs of.
    pub fn finish(mut self, end: Time) -> Findings {
        let undelivered = self.close(end);
        // A run can end as soon as a message is lost, so the delay that is charged for that says little.
        let delays = self.accounts.iter().map(|(&root, it)| (Reverse((it.is_fatal, it.delay)), root));
        let mut ranking = Vec::from_iter(delays.filter(|&(Reverse((_, delay)), _)| delay > 0));
        ranking.sort_unstable();
        let delays = ranking.iter().map(|&(Reverse((_, delay)), _)| delay);
        let (all, most) = (delays.clone().map(|delay| delay as f64).sum(), delays.max().unwrap_or(0));
        let (fatal, others) =
            ranking.split_at(ranking.partition_point(|(Reverse((is_fatal, _)), _)| *is_fatal));
        let others =
            &others[..others.partition_point(|(Reverse((_, delay)), _)| *delay >= most / NEGLIGIBLE)];
        // Neither sort may crowd the other out.
        let listed = fatal.iter().take(MOST_CAUSES - others.len().min(MOST_CAUSES / 2)).chain(others);
        let slowest = self.slowest.iter();
        Findings {
            since_ps: self.since.0,
            causes: listed.take(MOST_CAUSES).map(|&(_, root)| self.cause(root, all)).collect(),
            undelivered,
            slowest: slowest.map(|(&(latency, (from, _)), it)| self.message(from, latency.0, it)).collect(),
        }
    }

    fn link(&self, link: LinkId) -> Link {
        let Wiring { name, kind } = self.links.wiring(link, self.network);
        let (router, endpoint, kind) = match name.from {
            Node::Router(router) => (
                Some(self.network.placement.names.number(router)),
                None,
                Tier::NAMES[self.network.links[kind].tier as usize],
            ),
            Node::Endpoint(endpoint) => (None, Some(endpoint.0), "injection"),
        };
        let to = self.network.placement.number(name.to);
        Link { router, endpoint, port: name.port.0, kind, to, name: name.text(self.network) }
    }

    fn reason(&self, Root { link, reason }: Root) -> &'static str {
        match reason {
            Reason::Congested
                if self.network.links.condition(self.links.wiring(link, self.network).kind).share < 1.0 =>
            {
                "slow"
            }
            Reason::Congested => "congested",
            Reason::ShortOfCredit => "short of credit",
            Reason::Down => "down",
            Reason::Corrupting => "corrupting packets",
            Reason::NoPath => "a dead end",
        }
    }

    /// The largest first.
    fn shares(&self, root: Root) -> Vec<Share> {
        let mut bytes = self.accounts.get(&root).map(|it| it.worst.bytes.clone()).unwrap_or_default();
        bytes.sort_unstable_by_key(|&(entry, bytes)| (Reverse(bytes), entry));
        let all: f64 = bytes.iter().map(|&(_, bytes)| bytes as f64).sum();
        let share = |(entry, bytes)| (entry, self.network.label(entry), bytes as f64 / all);
        bytes
            .into_iter()
            .map(share)
            .map(|(entry, name, share)| Share { traffic: entry.0, name, share })
            .collect()
    }

    fn outages(&self, root: Root) -> Vec<Outage> {
        let (episode, far_end) = (&self.accounts[&root].worst, self.links.far_end(root.link));
        let ports = self.network.outages();
        ports
            .filter(|&(lp, port, _)| root.reason == Reason::Down && (lp, port) == far_end)
            .flat_map(|(.., outages)| outages)
            .filter(|outage| outage.start <= episode.to && outage.end > episode.from)
            .map(|it| Outage { down_ps: it.start.0, up_ps: (it.end < Time::MAX).then_some(it.end.0) })
            .collect()
    }

    fn cause(&self, root: Root, all_delay: f64) -> Cause {
        let (account, shares) = (&self.accounts[&root], self.shares(root));
        Cause {
            link: self.link(root.link),
            reason: self.reason(root),
            from_ps: account.worst.from.0,
            to_ps: account.worst.to.0,
            outages: self.outages(root),
            meanwhile: (root.reason == Reason::NoPath)
                .then(|| longest_outage([account.worst.from, account.worst.to], self.network))
                .flatten(),
            traffic: shares.first().map(|largest| largest.traffic),
            shares,
            delay_ps: account.delay,
            delay_share: account.delay as f64 / all_delay,
            messages: account.messages,
            undelivered: account.undelivered,
            packets_lost: account.lost,
            longest_wait_ps: account.longest_wait.0,
            links_held_back: account.victims.len(),
        }
    }

    fn culprit(&self, root: Root) -> Culprit {
        let (traffic, name) = self.shares(root).into_iter().next().map(|it| (it.traffic, it.name)).unzip();
        Culprit { link: self.link(root.link), reason: self.reason(root), traffic, name }
    }

    fn message(&self, sender: EndpointId, latency: Time, journey: &Journey) -> Message {
        let manifest = journey.manifest;
        let hops = journey.hops.iter().enumerate().map(|(number, hop)| {
            // A reduction's packet may have left another rank before this one joined.
            let (ready, held) = if number == 0 {
                (manifest.created.min(hop.start), journey.held)
            } else {
                (hop.ready, Held::default())
            };
            let wait_ps = (hop.start - ready).0;
            // At the source the wait is the whole message's, and the root only that of its last packet.
            let behind = hop.root.filter(|_| held.in_all.0 <= wait_ps / 2).map(|root| self.culprit(root));
            let retransmit_wait_ps = held.to_retransmit.0;
            Hop { link: self.link(hop.link), ready_ps: ready.0, wait_ps, retransmit_wait_ps, behind }
        });
        Message {
            source: manifest.source(sender).0,
            destination: journey.destination.0,
            traffic: manifest.entry.0,
            name: self.network.label(manifest.entry),
            bytes: manifest.size.0,
            created_ps: manifest.created.0,
            latency_ps: latency.0,
            packets_lost: journey.lost,
            cause: journey.root.map(|root| self.culprit(root)),
            hops: hops.collect(),
        }
    }
}

/// Few readers of JSON take an integer of over 64 bits.
fn as_json_number<S: serde::Serializer>(&count: &u128, serializer: S) -> Result<S::Ok, S::Error> {
    match u64::try_from(count) {
        Ok(count) => serializer.serialize_u64(count),
        Err(_) => serializer.serialize_f64(count as f64),
    }
}
