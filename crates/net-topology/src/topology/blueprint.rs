//! What a topology is built from, besides its own keys.

use warpsim_model::{Bandwidth, Inputs, Invalid, Time};

use crate::link::{LinkKind, Links, Tier};
use crate::names::Names;
use crate::scenario::keys::Keys;
use crate::scenario::server_keys::ServerKeys;

/// For checking the values of `[topology]`.
pub const KEYS: Keys = Keys("topology");

/// Which of the shortest paths routing may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Paths {
    /// In a topology that has dimensions, only those that take them in order.
    DimensionOrder,
    /// All of them.
    Any,
}

/// A topology asks this for each kind of link that it has.
pub struct Blueprint<'a> {
    /// What the scenario's routing rule asks for.
    pub paths: Paths,
    /// Whether that rule [reconsiders](crate::routing::Rule::reconsiders).
    pub reconsiders: bool,
    /// For reading files, and for warnings.
    pub inputs: &'a mut dyn Inputs,
    #[doc(hidden)]
    pub links: &'a mut Links,
    /// What a topology's file calls its routers and endpoints.
    pub names: Names,
    /// The scenario's, with the file's for the keys that it leaves out.
    pub servers: ServerKeys,
}

impl Blueprint<'_> {
    /// The link that `[links]` describes for a tier. The scenario must then give that tier a latency.
    pub fn link(&mut self, tier: Tier) -> Result<LinkKind, Invalid> {
        self.link_if(true, tier)
    }

    /// The same for a tier that has no links in some sizes of the topology. Then no wire may have the result.
    pub fn link_if(&mut self, is_used: bool, tier: Tier) -> Result<LinkKind, Invalid> {
        self.links.standard(tier, is_used)
    }

    /// A link with a latency and a bandwidth of its own.
    pub fn custom_link(
        &mut self,
        tier: Tier,
        latency: Time,
        bandwidth: Bandwidth,
    ) -> Result<LinkKind, Invalid> {
        self.links.custom(tier, latency, bandwidth)
    }

    /// The latency that `[links]` gives a tier.
    pub fn given_latency(&mut self, tier: Tier) -> Result<Time, Invalid> {
        self.links.latency(tier)
    }

    /// The bandwidth that `[links]` gives a tier.
    pub fn given_bandwidth(&mut self, tier: Tier) -> Result<Bandwidth, Invalid> {
        self.links.use_bandwidth(tier)
    }

    /// The latency of a link that it has handed out.
    pub fn latency_of(&self, link: LinkKind) -> Time {
        self.links[link].latency
    }
}
