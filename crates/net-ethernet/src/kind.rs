//! Ethernet, as the engines see it.

use warpsim_model::{Advance, Impossible, LpId, Output, Time};
use warpsim_net_design::Network;
use warpsim_net_device::model::FabricKind;
use warpsim_net_figures::totals::Tally;

use crate::advance::Advancer;
use crate::device::Device;
use crate::model::{Context, EthernetFabric, EthernetModel, Event};
use crate::slices::flows;

impl FabricKind for EthernetFabric {
    type Device = Device;

    #[inline(always)]
    fn advancer(network: &Network) -> Option<impl Advance<EthernetModel>> {
        // The table of events has each frame's sender, which only the handler is told.
        (!network.recording.events).then(|| Advancer::new(network))
    }

    #[inline(always)]
    fn around_event(
        device: &mut Self::Device,
        event: &Event,
        network: &Network,
        cx: &mut Context,
        handle: impl FnOnce(&mut Self::Device, &mut Context) -> Result<(), Impossible>,
    ) -> Result<(), Impossible> {
        device.advance_around(event, network, cx, handle)
    }

    fn expected_flows(network: &Network) -> Vec<[LpId; 2]> {
        flows::expected(network)
    }

    fn finish(lp: LpId, device: &Self::Device, end: Time, network: &Network, output: &mut Output<Tally>) {
        crate::finish::finish(lp, device, end, network, output);
    }
}
