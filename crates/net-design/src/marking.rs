//! When a router with credits marks a packet, for a transport that has congestion control.
//!
//! Only the root of a congestion tree marks: an output whose link is busy. One that merely lacks credit is a victim of
//! congestion further on, and so are many of the packets that wait for it.

use warpsim_model::{Invalid, Random};
use warpsim_net_base::link::{LinkKind, Tier};

use crate::parts::Parts;
use crate::switch::Marking;
use crate::switch::features::Features;

/// By kind of link.
pub struct RouterMarking(Vec<Marking>);

impl RouterMarking {
    /// There is none if no router marks.
    pub fn new(parts: Parts) -> Result<Option<Self>, Invalid> {
        let overrides = &parts.router.overrides;
        let by_variant = overrides.each(|_, given| Ok(Features::ecn_of(given)))?;
        let marking = |kind| {
            let link = &parts.links[kind];
            let Some(given) = by_variant[link.near.index()] else { return Ok(Marking::NEVER) };
            let packet = parts.transport.largest_packet();
            let marking = Marking::new(given, Some(link.most_held.into()), link.bandwidth, packet.into())
                .map_err(|it| overrides.blame(link.near, it))?;
            let is_on = link.tier != Tier::Endpoint || given.last_hop.unwrap_or(true);
            Ok(if is_on { marking } else { Marking::NEVER })
        };
        let by_link = parts.links.numbers().map(marking).collect::<Result<_, Invalid>>()?;
        Ok(by_variant.iter().any(Option::is_some).then_some(Self(by_link)))
    }

    /// Whether to mark a packet that has just got its credit for a busy `link`. The `queue` has all the bytes that want that,
    /// but for those of lower classes.
    pub fn marks(&self, link: LinkKind, queue: u64, random: impl FnOnce() -> Random) -> bool {
        self.0[link.index()].marks(queue.try_into().unwrap_or(u32::MAX), random)
    }
}
