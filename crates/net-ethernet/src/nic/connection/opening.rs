//! How a connection begins, and what is left of it when it ends.

use warpsim_model::Time;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::entropy::Entropies;
use warpsim_net_design::nic::Terms;
use warpsim_net_design::part::Part;
use warpsim_net_design::path::{Detour, Way};

use super::{Congestion, Connection, NicContext, Recovery, Seed, WaitsFor};
use crate::nic::feedback::Progress;
use crate::nic::go_back_n::GoBackN;
use crate::nic::idle::IdleConnections;
use crate::nic::plane_watch::PlaneWatch;
use crate::nic::scoreboard::Scoreboard;
use crate::nic::send_queue::SendQueue;

impl Congestion {
    pub fn way(&self) -> Way {
        self.way
    }
}

impl Connection {
    /// As it was when its `seed` was created, and as if it had never been busy before.
    #[inline(always)]
    pub fn new(destination: EndpointId, seed: &Seed, terms: &Terms, network: &Network) -> Self {
        let (design, Seed { created: now, first, packets, last_bytes, lane, class, first_entropy, .. }) =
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
