//! The sending end of a link, as far as it is the same in every kind of fabric: where it leads, how far it is booked, and
//! whether it loses what is sent.

use serde::{Deserialize, Serialize};
use warpsim_model::{Link, LpId, Portable, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_figures::observation::DropSite;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// What is at the other end of a link.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    IntoBytes,
    TryFromBytes,
    Immutable,
    Portable,
)]
#[repr(u8)]
pub enum Far {
    #[default]
    Nothing,
    Router,
    /// An endpoint takes whatever comes at full speed, so it needs no credits.
    Endpoint,
}

/// It is half of a port's cache line.
#[derive(Default, Serialize, Deserialize, IntoBytes, TryFromBytes, Immutable, Portable)]
#[repr(C)]
pub struct LinkEnd {
    /// When the last packet that was booked will have left.
    pub free_at: Time,
    pub bytes_sent: u64,
    /// The bytes of data that want this link and are not yet booked, as far as they can be counted here.
    pub waiting: u32,
    pub peer: Link,
    pub peer_port: PortId,
    pub link: LinkKind,
    pub far: Far,
    /// Whether the link can lose or delay a packet: by corrupting it, or through one of the scenario's faults or circuits.
    /// With telemetry all count as such, since their packets too need the slower way out.
    pub fragile: bool,
    /// Whether it has lost its signal, the hello protocol has given up on it, or its circuit is dark or about to be.
    pub dead: bool,
    /// At how many edges of the measuring window its [meter](crate::link_layer::meter) has been read.
    pub edges_passed: u8,
}

/// How far ahead the link to some LP's port is booked.
pub struct Booking {
    pub far_end: (LpId, PortId),
    pub until: Time,
}

/// What a [reduction](crate::reduction) sends in one turn: a packet, or a flit of one.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub bytes: u32,
    /// The size of the packet that it completes, if it does. The link may then lose that.
    pub completes: Option<u32>,
}

/// The last stretch of a link that is booked, for a [reduction](crate::reduction).
pub struct Loan<'a> {
    pub end: &'a LinkEnd,
    pub start: Time,
    pub gets_across: bool,
}

impl LinkEnd {
    pub fn new(network: &Network, far: Far, peer: Link, peer_port: PortId, link: LinkKind) -> Self {
        let mut end = Self { far, peer, peer_port, link, ..Self::default() };
        end.refit(network);
        end.dead = network.circuits.is_avoided(end.far_end(), Time::ZERO);
        end
    }

    /// Fits it to a network's faults, and returns how far it is booked. One that is not wired has no need.
    pub fn refit(&mut self, network: &Network) -> Option<Booking> {
        let (lp, port) = (self.far != Far::Nothing).then(|| (self.peer.lp(), self.peer_port))?;
        self.fragile = network.links.corruption(self.link, 1) > 0.0
            || network.faults.ever_down(lp, port)
            || network.circuits.has((lp, port));
        self.fragile |= network.transport.has_telemetry;
        Some(Booking { far_end: (lp, port), until: self.free_at })
    }

    pub fn far_end(&self) -> (LpId, PortId) {
        (self.peer.lp(), self.peer_port)
    }

    /// Whether a fault makes the link lose all that is sent on it at `time`.
    #[inline]
    pub fn is_down(&self, time: Time, network: &Network) -> bool {
        self.fragile && network.faults.is_down(self.peer.lp(), self.peer_port, time)
    }

    pub fn drop_site(&self) -> DropSite {
        DropSite::Link(self.peer.lp(), self.peer_port)
    }
}

/// Lets a port be used as the [`LinkEnd`] that it has in its field `end`.
#[macro_export]
macro_rules! extends_link_end {
    ($port:ty) => {
        impl std::ops::Deref for $port {
            type Target = $crate::link_layer::link_end::LinkEnd;

            #[inline(always)]
            fn deref(&self) -> &Self::Target {
                &self.end
            }
        }

        impl std::ops::DerefMut for $port {
            #[inline(always)]
            fn deref_mut(&mut self) -> &mut Self::Target {
                &mut self.end
            }
        }
    };
}
