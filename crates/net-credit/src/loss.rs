//! Dropping a packet in a fabric with credits, with the [notices](warpsim_net_device::link_layer::loss) that its endpoints need.

use warpsim_model::Time;
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::signal::{self, Loss};
use warpsim_net_design::wire::transport_header::Departure;
use warpsim_net_device::link_layer::loss::{count_drop, tell, tell_sender};
use warpsim_net_device::out_of_band::{delay_ahead, idle_delay};
use warpsim_net_figures::observation::{DropSite, Observation};
use warpsim_net_figures::traced::Transmission;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_topology::packet::{Header, Packet};

use crate::model::Context;

/// Records that this LP drops a packet at `time`, which is now or when the packet's turn comes.
#[cold]
pub fn drop_packet(packet: Packet, time: Time, site: DropSite, network: &Network, cx: &mut Context) {
    let Header { source, destination, sequence, transmission: sent, .. } = packet.header;
    if packet.is_watched() {
        let [sender, destination] =
            if packet.is_ack() { [destination, source] } else { [source, destination] };
        let notice = match network.nic {
            None => Signal::OwnLoss { destination, sequence },
            Some(_) => Signal::Nic(signal::Signal::Lost { destination, sequence, cause: Loss::Failure }),
        };
        tell_sender(sender, Event::Signal(notice), network, cx);
    }
    // A notice must not come before the message's manifest, or the packet's transport header.
    let ahead = delay_ahead([source, destination], network);
    if network.nic.is_some() {
        let departure = Departure { plane: plane_of(site, network, cx), time: sent };
        tell(destination, Event::Signal(Signal::HeaderLoss { source, departure }), ahead, network, cx);
    }
    if packet.is_ack() {
        return cx.observe(Observation::OtherLost { time, site });
    }
    count_drop(Transmission { source, sequence, sent }, time, site, cx);
    if network.nic.is_none() && network.transport.has_few_retries() {
        let after = ahead.max(idle_delay([source, destination], network)).max(time.saturating_sub(cx.now()));
        tell(destination, Event::Signal(Signal::Loss { source, sequence }), after, network, cx);
    }
}

/// The plane in which this LP drops a packet. One end of every link is a router.
fn plane_of(site: DropSite, Network { placement, .. }: &Network, cx: &Context) -> u8 {
    let far = if let DropSite::Link(far, _) = site { far } else { cx.me() };
    match [cx.me(), far].map(|lp| placement.node(lp)) {
        [Node::Router(router), _] | [_, Node::Router(router)] => placement.plane_of(router),
        _ => unreachable!("only links and routers drop packets"),
    }
}
