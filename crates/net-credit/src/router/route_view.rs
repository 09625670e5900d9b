//! What routing sees of a credit router.

use warpsim_model::{Random, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_topology::routing::Switch;

use crate::model::Context;
use crate::port::Port;

pub struct RouteView<'a, 'cx> {
    pub ports: &'a [Port],
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx>,
}

impl Switch for RouteView<'_, '_> {
    fn now(&self) -> Time {
        self.cx.now()
    }

    fn random(&mut self) -> &mut Random {
        self.cx.random()
    }

    #[inline(always)]
    fn is_live(&self, port: PortId) -> bool {
        !self.ports[port.index()].dead
    }

    #[inline(always)]
    fn load(&mut self, port: PortId) -> u64 {
        self.ports[port.index()].load(self.network, self.cx)
    }
}
