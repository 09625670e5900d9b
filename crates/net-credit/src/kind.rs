//! Routers with credits, as the engines see them.

use warpsim_model::{Hops, LpId, Output, Time};
use warpsim_net_design::Network;
use warpsim_net_device::model::FabricKind;
use warpsim_net_figures::totals::Tally;

use crate::device::Device;
use crate::finish;
use crate::model::{CreditFabric, CreditModel};
use crate::router::express;

impl FabricKind for CreditFabric {
    type Device = Device;

    #[inline(always)]
    fn hop(network: &Network, hops: impl Hops<CreditModel>) {
        express::offer(network, hops);
    }

    fn finish(_: LpId, device: &Device, _: Time, network: &Network, output: &mut Output<Tally>) {
        finish::finish(device, network, output);
    }
}
