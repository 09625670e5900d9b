//! A table of the few kinds of path that a regular tree has. Otherwise each connection walks its path, at both ends.

use warpsim_model::Time;
use warpsim_net_base::ids::{EndpointId, RouterId};
use warpsim_net_topology::divisor::Divisor;
use warpsim_net_topology::layout::placement::Placement;

use super::terms::Terms;
use crate::parts::Parts;
use crate::path::{Detour, Way};

pub struct Tiers {
    /// By how many tiers a path climbs.
    rows: Vec<Row>,
    /// Until then all links are trusted.
    whole_until: Time,
}

struct Row {
    /// How many leaves have no longer paths between them.
    span: Divisor,
    terms: Terms,
    delay_ahead: Time,
}

impl Tiers {
    /// If the network is such a tree. It asks for the terms and the delay of a manifest between some `ends`.
    pub fn new(
        Parts { topology, placement, routing, .. }: Parts,
        between: impl Fn([EndpointId; 2]) -> (Terms, Time),
    ) -> Option<Self> {
        let (spans, first_at) =
            (topology.tier_spans()?, |leaf| placement.endpoints_at(RouterId(leaf)).next());
        let (me, leaves) = (first_at(0)?, topology.waypoints());
        // The first leaf beyond a group is in the next larger one, if there is any.
        let peers = std::iter::once(0).chain(spans.iter().copied()).take_while(|&leaf| leaf < leaves);
        let rows = peers.zip(spans.iter().copied().chain([leaves])).map(|(leaf, span)| {
            let (terms, delay_ahead) = between([me, first_at(leaf)?]);
            Some(Row { span: Divisor::new(span), terms, delay_ahead })
        });
        let whole_until = match routing.detours.is_any_dead(Time::ZERO) {
            true => Time::ZERO,
            false => routing.detours.next_change(Time::ZERO),
        };
        Some(Self { rows: rows.collect::<Option<_>>()?, whole_until })
    }

    #[inline(always)]
    fn row(&self, ends: [EndpointId; 2], placement: &Placement) -> Option<&Row> {
        let [from, to] = ends.map(|end| placement.home(end).0.0);
        self.rows.iter().find(|row| row.span.split(from).0 == row.span.split(to).0)
    }

    /// The [terms](super::NicDesign::terms) at either of the `ends`, unless packets may have left the shortest paths.
    #[inline(always)]
    pub fn terms(
        &self,
        ends: [EndpointId; 2],
        now: Option<Time>,
        way: Way,
        placement: &Placement,
    ) -> Option<Terms> {
        let is_usual = !way.has_waypoints && way.detour == Detour::None && now < Some(self.whole_until);
        Some(Terms { way, ..is_usual.then(|| self.row(ends, placement))??.terms })
    }

    /// That between two endpoints of one leaf.
    #[inline]
    pub fn least_timeout(&self) -> Time {
        self.rows[0].terms.timeout
    }

    /// How long a manifest takes.
    #[inline(always)]
    pub fn delay_ahead(&self, ends: [EndpointId; 2], placement: &Placement) -> Option<Time> {
        Some(self.row(ends, placement)?.delay_ahead)
    }
}
