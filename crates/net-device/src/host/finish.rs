//! What a host adds to the figures when a run ends.

use warpsim_model::{Output, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_figures::records::record_message;
use warpsim_net_figures::totals::Tally;

use crate::host::HostState;

/// Counts what an endpoint's host still waits for at the end.
pub fn count_waiting(id: EndpointId, host: &HostState, network: &Network, output: &mut Output<Tally>) {
    output.statistics.waiting_endpoints += u64::from(host.is_waiting(network));
    for (message, unanswered) in host.unreduced(id, network) {
        output.statistics.stuck += unanswered;
        record_message(&message, Time::MAX, network, output);
    }
}
