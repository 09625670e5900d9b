//! What a transport with connections adds to a design.

use warpsim_model::{Inputs, Invalid};
use warpsim_net_design::Network;
use warpsim_net_design::marking::RouterMarking;
use warpsim_net_design::nic::NicDesign;
use warpsim_net_design::nic::tiers::Tiers;
use warpsim_net_design::path::Way;
use warpsim_net_design::scenario::{RouterKind, Scenario};
use warpsim_net_design::transit::Transits;
use warpsim_net_design::transports::TransportProtocol;
use warpsim_net_device::out_of_band;

/// Adds the design of NICs that have connections, and what switches or routers do for those.
pub fn add_nics(
    network: &mut Network,
    given: &Scenario,
    protocol: &dyn TransportProtocol,
    inputs: &mut dyn Inputs,
) -> Result<(), Invalid> {
    if network.router.is_wormhole {
        let problem = "this transport can't run under wormhole switching";
        return Err(Invalid::new(
            "transport.kind",
            problem,
            "use \"reliable\", or buffers that hold a packet and no `router.flit`",
        ));
    }
    let mut nic = NicDesign::new(given, protocol, network.parts(), inputs)?;
    if given.router.kind == RouterKind::Ethernet {
        let fabric = warpsim_net_design::ethernet::Fabric::new(given, &mut nic, network.parts(), inputs)?;
        network.transits = Transits::new(fabric.switch.cuts_through, nic.ack_bytes, network.parts());
        network.ethernet = Some(fabric);
    } else {
        network.marking = RouterMarking::new(network.parts())?.map(Box::new);
    }
    warpsim_net_design::nic::mismatches::warn(given, &nic, network.parts(), inputs);
    network.transport.retransmit_after = nic.longest_timeout(network.parts());
    network.transport.window = nic.window.0;
    network.nic = Some(nic);
    let tiers = Tiers::new(network.parts(), |ends @ [me, _]| {
        let terms = network.nic().terms(ends, me, None, Way::default(), network.parts());
        (terms, out_of_band::delay_ahead(ends, network))
    });
    let nic = network.nic.as_mut().expect("it has just been added");
    (nic.tiers, nic.has_lone_packets) = (tiers, nic.has_lone_packets && !network.recording.messages);
    Ok(())
}
