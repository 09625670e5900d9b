//! All the warnings of a result, and how one explains another.

use warpsim_model::{FromScenario, Time, Warning};

use super::saturation::Saturation;
use super::series::Sample;
use super::totals::Totals;
use super::{late_faults, retransmissions, steadiness};
use crate::Network;

/// Losses are named as a cause of saturation if this share of the packets, or more, was dropped.
const HEAVY_LOSS: f64 = 0.01;

/// How a run came to its end.
#[derive(Clone, Copy)]
pub enum Ending {
    /// It was stopped, and could go on.
    Partial,
    /// Packets wait for each other.
    Deadlocked,
    /// Nothing is left in the network.
    Drained,
}

/// Those that are known without running, and those that the run has shown in a measuring `window` of this length.
pub fn all(
    totals: &Totals,
    packets: &Sample,
    window: Time,
    ending: Ending,
    network: &Network,
) -> Vec<Warning> {
    let pace = (&totals.bottleneck, totals.last_delivery);
    let window_limited =
        totals.window_stalls.warning(totals.accepted(), totals.capacity, window, pace, network);
    let buffer_limited = totals.bottleneck.warning(network).filter(|_| !matches!(ending, Ending::Deadlocked));
    let cause = if buffer_limited.is_some() {
        Some("The buffers are too small for this load: raise `router.buffer`.")
    } else if window_limited.is_some() {
        Some("The transport's window is too small for this load: raise `transport.window`.")
    } else if (packets.dropped as f64) < HEAVY_LOSS * packets.sent as f64 {
        None
    } else if network.ethernet.is_some()
        && network.loss() == 0.0
        && network.faults.due.is_empty()
        && network.circuits.are_none()
    {
        Some("Many packets found their queues full and were dropped: see `dropped` in the `links` table.")
    } else {
        Some(
            "Many packets were lost, so the cause may be the faults, dark circuits, `links.loss` or bit errors, and not the load.",
        )
    };
    // Acknowledgements and retries follow the last delivery, and idle timers outlast those.
    let end = totals.last_sending.max(totals.last_delivery);
    let mut warnings = network.warnings();
    warnings.extend(network.routing.channels.warning(totals.channels_needed));
    warnings.extend(window_limited);
    warnings.extend(buffer_limited);
    warnings.extend(retransmissions::warning(packets, totals, end, network));
    warnings.extend(retransmissions::collapse(totals.trimmed_out, network));
    match ending {
        // The slowest messages have yet to arrive, so there is no telling a trend.
        Ending::Partial => return warnings,
        // No choice of window or load mends a deadlock, and the outcome has said all that matters.
        Ending::Deadlocked => {}
        Ending::Drained => {
            warnings.extend(steadiness::warning(totals, network));
            let saturation = Saturation::find(totals, network);
            warnings.extend(
                saturation.map(|found| Warning { code: "saturated", text: found.text(cause, network) }),
            );
        }
    }
    warnings.extend(late_faults::missed_bugs(end, network));
    warnings.extend(late_faults::warning(end, network));
    warnings
}
