//! All the warnings of a result, and how one explains another.

use warpsim_model::{Time, Warning};
use warpsim_net_design::Network;

use crate::overload::Verdict;
use crate::saturation::{Growth, TOLERANCE};
use crate::series::Sample;
use crate::totals::Totals;
use crate::{late_faults, losses, retransmissions, steadiness};

/// How a run came to its end.
#[derive(Clone, Copy)]
pub enum Ending {
    /// It was stopped, and could go on.
    Partial,
    /// Packets wait for each other.
    Deadlocked,
    /// Nothing is left in the network.
    Drained {
        /// Whether some traffic waits for ever.
        hangs: bool,
    },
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
    // Acknowledgements and retries follow the last delivery, and idle timers outlast those.
    let end = totals.last_sending.max(totals.last_delivery);
    let cause = if buffer_limited.is_some() {
        Some("The buffers are too small for this load: raise `router.buffer`.".to_owned())
    } else if window_limited.is_some() {
        Some("The transport's window is too small for this load: raise `transport.window`.".to_owned())
    } else {
        let are_many = packets.dropped as f64 > TOLERANCE * packets.sent as f64;
        let cause = are_many.then(|| losses::cause(&totals.losses, network)).flatten();
        cause.map(|cause| format!("Many packets were lost, since {cause}."))
    };
    let mut warnings = network.warnings();
    warnings.extend(network.routing.channels.warning(totals.channels_needed));
    warnings.extend(window_limited);
    warnings.extend(buffer_limited);
    warnings.extend(retransmissions::warning(packets, totals, end, network));
    warnings.extend(retransmissions::collapse(totals, network));
    match ending {
        // The slowest messages have yet to arrive, so there is no telling a trend.
        Ending::Partial => return warnings,
        // No choice of window or load mends a deadlock, and the outcome has said all that matters.
        Ending::Deadlocked => {}
        Ending::Drained { hangs } => {
            warnings.extend(losses::gave_up(totals, hangs, network));
            let growth = Growth::find(totals, network);
            warnings.extend(steadiness::warning(growth.as_ref(), cause.as_deref(), totals, network));
            let overload = growth.filter(|growth| growth.verdict == Verdict::Overloaded);
            let text = overload.map(|it| it.text(cause.as_deref(), totals, network));
            warnings.extend(text.map(|text| Warning { code: "saturated", text }));
        }
    }
    let since_first = totals.entries.values().map(|entry| entry.since_first).max().unwrap_or_default();
    warnings.extend(late_faults::unmeasured(Time::MAX - since_first..=end, network));
    warnings.extend(late_faults::missed_bugs(end, network));
    warnings.extend(late_faults::warning(end, network));
    warnings
}
