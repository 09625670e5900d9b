//! Joins a device's aggregator to its links.

use warpsim_model::{Context, Impossible, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::reduction::Signal;

use crate::any_device::AnyDevice;
use crate::any_network::AnyNetwork;
use crate::link_layer::link_end::{Loan, Stretch};
use crate::reduction::aggregator::Aggregator;
use crate::reduction::lanes::{Lender, Outlet};

#[inline(never)]
pub fn handle<M: AnyNetwork>(
    signal: Signal,
    device: &mut impl AnyDevice<Model = M>,
    network: &Network,
    cx: &mut Context<M>,
) -> Result<(), Impossible> {
    if let (Signal::Arrival(piece), Some(host)) = (signal, device.host()) {
        host.bytes_received += u64::from(piece.payload);
    }
    let new = || Box::new(Aggregator::new(network.placement.node(cx.me()), network));
    let mut aggregator = device.aggregator().take().unwrap_or_else(new);
    let outcome = aggregator.handle(signal, &mut Outlet { device, network, cx });
    *device.aggregator() = Some(aggregator);
    outcome
}

impl<M: AnyNetwork, D: AnyDevice<Model = M>> Lender for D {
    type Model = M;

    fn lend(&mut self, port: PortId, stretch: Stretch, network: &Network, cx: &mut Context<M>) -> Loan<'_> {
        self.lend_link(port, stretch, network, cx)
    }

    fn free_at(&mut self, port: PortId, network: &Network, cx: &mut Context<M>) -> Time {
        self.link_free_at(port, network, cx)
    }
}
