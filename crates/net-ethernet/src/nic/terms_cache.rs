//! The terms that a NIC has last worked out. They take a walk along the path, and are the same for all peers at one switch.

use std::fmt;

use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::{EndpointId, RouterId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::nic::Terms;
use warpsim_net_design::path::Way;

/// It is not saved.
#[derive(Default, Portable)]
pub struct TermsCache(Option<Box<Known>>);

#[derive(Portable)]
struct Known {
    /// Where the peer is attached.
    place: (RouterId, LinkKind, Way),
    /// When it was worked out, and when a link next dies or comes back.
    since: Option<Time>,
    until: Time,
    terms: Terms,
}

impl TermsCache {
    /// As [`NicDesign::terms`](warpsim_net_design::nic::NicDesign::terms), for the NIC `me`, which is always the same of the `ends`.
    #[inline(always)]
    pub fn get(
        &mut self,
        (ends, me): ([EndpointId; 2], EndpointId),
        now: Option<Time>,
        way: Way,
        network: &Network,
    ) -> Terms {
        let listed =
            network.nic().tiers.as_ref().and_then(|tiers| tiers.terms(ends, now, way, &network.placement));
        debug_assert!(listed.is_none_or(|it| it == network.nic().terms(ends, me, now, way, network.parts())));
        listed.unwrap_or_else(|| self.work_out((ends, me), now, way, network))
    }

    #[inline(never)]
    fn work_out(
        &mut self,
        (ends, me): ([EndpointId; 2], EndpointId),
        now: Option<Time>,
        way: Way,
        network: &Network,
    ) -> Terms {
        let peer = if ends[0] == me { ends[1] } else { ends[0] };
        let (router, _, link) = network.placement.attachment(peer, way.plane, &*network.topology);
        let place = (router, link, way);
        if let Some(known) =
            self.0.as_ref().filter(|it| it.place == place && (it.since..Some(it.until)).contains(&now))
        {
            return known.terms;
        }
        let terms = network.nic().terms(ends, me, now, way, network.parts());
        let until = now.map_or(Time::MAX, |now| network.routing.detours.next_change(now));
        match &mut self.0 {
            Some(known) => **known = Known { place, since: now, until, terms },
            none => *none = Some(Box::new(Known { place, since: now, until, terms })),
        }
        terms
    }
}

impl fmt::Debug for TermsCache {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("_")
    }
}
