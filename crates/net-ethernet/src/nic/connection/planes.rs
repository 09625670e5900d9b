//! Which planes a connection sends into.

use warpsim_model::Random;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::entropy::plane_of;
use warpsim_net_design::wire::frame::Frame;

use super::{Connection, NicContext};

impl Connection {
    /// The plane that it keeps to if it does not spray.
    #[inline]
    pub fn pinned_plane(&self, planes: usize) -> usize {
        plane_of(self.first_entropy, planes)
    }

    pub fn plane_of_request(&self, planes: usize, random: &mut Random, nic: NicContext) -> usize {
        if !nic.design.is_sprayed() {
            return self.pinned_plane(planes);
        }
        let drawn = random.below(planes as u64) as usize;
        (drawn..planes).chain(0..drawn).find(|&plane| !self.avoids(plane)).unwrap_or(drawn)
    }

    #[inline]
    pub fn has_silent_planes(&self) -> bool {
        self.congestion.planes.as_ref().is_some_and(|watch| watch.has_silent_planes())
    }

    pub fn avoids(&self, plane: usize) -> bool {
        self.congestion.planes.as_ref().is_some_and(|watch| watch.avoids(plane))
    }

    /// A request for an acknowledgement, for each silent plane that is due one.
    pub fn probe_planes(&mut self, random: &mut Random, nic: NicContext) -> Vec<(Frame, PortId)> {
        let due = self.congestion.planes.as_mut().map(|watch| watch.take_due(nic.now, self.timeout));
        let probe = |plane: usize| (self.request_for_ack(plane, random, nic), PortId(plane as u16));
        due.into_iter().flatten().map(probe).collect()
    }
}
