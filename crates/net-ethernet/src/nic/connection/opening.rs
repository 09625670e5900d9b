//! How a connection begins, and what is left of it when it ends.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::entropy::{Entropies, plane_of};
use warpsim_net_design::nic::Terms;
use warpsim_net_design::part::{Lane, Part};
use warpsim_net_design::path::{Detour, Way};

use super::{Congestion, Connection, NicContext, Recovery, WaitsFor};
use crate::nic::feedback::Progress;
use crate::nic::go_back_n::GoBackN;
use crate::nic::idle::IdleConnections;
use crate::nic::plane_watch::PlaneWatch;
use crate::nic::scoreboard::Scoreboard;
use crate::nic::send_queue::SendQueue;
use crate::nic::table::Key;
use crate::nic::terms_cache::TermsCache;

/// All that a new connection is made from, but for its peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(4))]
pub struct Seed {
    created: Time,
    /// Of its first part.
    first: u32,
    packets: NonZeroU32,
    last_bytes: u16,
    lane: Option<Lane>,
    class: u8,
    first_entropy: u16,
}

const _: () = assert!(size_of::<Seed>() == 24);

impl Seed {
    #[inline(always)]
    pub fn new(part: Part, class: u8, first_entropy: u16, created: Time) -> Self {
        let (Part { first, last_bytes, lane, .. }, packets) = (part, NonZeroU32::new(part.packets));
        let packets = packets.expect("a part has packets");
        Self { created, first, packets, last_bytes, lane, class, first_entropy }
    }

    #[inline(always)]
    pub fn key(&self, peer: EndpointId) -> Key {
        Key { peer, lane: self.lane, first: self.first }
    }

    /// What it takes from its path to a `peer`, if it knows of no other `way`.
    #[inline(always)]
    pub fn terms(
        &self,
        (me, peer): (EndpointId, EndpointId),
        way: Option<Way>,
        known: &mut TermsCache,
        network: &Network,
    ) -> Terms {
        let planes = if network.nic().is_sprayed() { 1 } else { network.planes().into() };
        let way = way.unwrap_or(Way { plane: plane_of(self.first_entropy, planes) as u8, ..Way::default() });
        known.get(([me, peer], me), Some(self.created), way, network)
    }
}

impl Congestion {
    pub fn way(&self) -> Way {
        self.way
    }
}

impl Connection {
    /// As it was when its `seed` was created, and as if it had never been busy before.
    #[inline(always)]
    pub fn new(destination: EndpointId, seed: &Seed, terms: &Terms, network: &Network) -> Self {
        let (design, Seed { created: now, first, packets, last_bytes, lane, class, first_entropy }) =
            (network.nic(), *seed);
        let (profile, entropies) =
            (design.profile(terms.profile), || Entropies::new(&design.load_balancing, now));
        let (entropies, planes) = match usize::from(network.planes()) {
            planes @ 2.. if design.is_sprayed() => {
                (Entropies::Ecmp, Some(PlaneWatch::new(planes, entropies)))
            }
            _ => (entropies(), None),
        };
        let (control, window) = profile.control.start_with_window(now);
        let part =
            Part { lane, first, packets: packets.get(), full_bytes: design.full_bytes as u16, last_bytes };
        Self {
            destination,
            first,
            lane,
            class,
            waits_for: WaitsFor::Answer,
            has_news: false,
            has_timer: false,
            has_yet_to_ask: false,
            first_entropy,
            probes: 0,
            last_active: now,
            requests: 0,
            reminders: 0,
            filled_window_at: Time::MAX,
            round_trip: Time::ZERO,
            telemetry: None,
            granted: 0,
            timeout: terms.timeout,
            former_timeout: None,
            on_wires: terms.on_wires,
            terms_taken: now,
            profile_taken: now,
            queue: SendQueue::new(part),
            progress: Progress::default(),
            span: profile.span,
            window,
            recovery: match design.is_selective {
                true => Recovery::Selective(Scoreboard::default()),
                false => Recovery::GoBackN(GoBackN::default()),
            },
            congestion: Congestion {
                frozen_until: Time::ZERO,
                entropies,
                planes,
                control,
                profile: terms.profile,
                way: terms.way,
                knows_only_of_paths: false,
            },
        }
    }

    /// For a new one: takes back what was `kept` when it fell idle.
    #[inline(never)]
    pub fn recall(&mut self, kept: Congestion, terms: &Terms, nic: NicContext) {
        self.congestion = kept;
        self.congestion.adopt(terms, nic);
        let control = self.control(nic);
        if self.congestion.knows_only_of_paths {
            self.congestion.control = control.start(nic.now);
        }
        self.window = control.window(&self.congestion.control);
    }

    /// Now that all is acknowledged: whether it knows anything that a new connection would not. A receiver forgets its grants by
    /// then, so credit does not count.
    #[inline]
    pub fn is_worth_keeping(&mut self, nic: NicContext) -> bool {
        let Congestion { control: state, frozen_until, way, .. } = &self.congestion;
        let is_frozen = nic.now < *frozen_until && nic.design.is_sprayed();
        let knows_of_load =
            nic.design.needs.grants.is_none() && (is_frozen || !self.control(nic).is_as_new(state));
        let knows_of_paths =
            way.has_waypoints || matches!(way.detour, Detour::Found(_)) || self.has_silent_planes();
        self.congestion.knows_only_of_paths = !knows_of_load;
        self.lane.is_some() && (knows_of_load || knows_of_paths)
    }

    /// Leaves that with the `idle` ones.
    pub fn rest(self, idle: &mut IdleConnections<Congestion>, now: Time) {
        if let Some(lane) = self.lane {
            idle.keep((self.destination, lane), self.congestion, now);
        }
    }
}
