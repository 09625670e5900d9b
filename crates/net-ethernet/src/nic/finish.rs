//! What an endpoint that has connections adds to the figures when a run ends.

use warpsim_model::{Output, Time};
use warpsim_net_design::Network;
use warpsim_net_device::host::finish::count_waiting;
use warpsim_net_figures::records::record_message;
use warpsim_net_figures::totals::Tally;

use super::endpoint::Endpoint;
use crate::nic::link_layer::LinkLayer;

/// What an endpoint that has connections adds, whatever its links are.
pub fn finish_connections(
    endpoint: &Endpoint<impl LinkLayer>,
    network: &Network,
    output: &mut Output<Tally>,
) {
    output.statistics.window_stalls.held_back += u128::from(endpoint.sender.held_back.0);
    // While a run goes on, nobody can tell which messages will fail.
    let has_ended = output.stopped_at().is_none();
    for message in endpoint.open_messages() {
        let is_delivered = message.delivered != Time::MAX;
        if is_delivered || has_ended {
            record_message(&message, Time::MAX, network, output);
        }
        if !is_delivered && has_ended {
            network.traffic[message.entry.index()]
                .note_failed(message.tag, output.statistics.patterns.at(message.entry));
        }
    }
    if has_ended {
        let (me, audit) = (endpoint.sender.id, &mut output.statistics.awaited);
        endpoint.receiver.missing_parts().for_each(|(source, _)| audit.add_missing([source, me]));
        endpoint.sender.held_parts().for_each(|destination| audit.add_held([me, destination]));
        count_waiting(endpoint.sender.id, &endpoint.host, network, output);
        endpoint.host.finish_traffic(network, &mut output.statistics.patterns);
    }
}
