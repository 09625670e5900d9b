//! The columns that are means over the measuring window: a link's utilisation, and the bytes in a buffer.
//!
//! A window with no `to` has an end that no single router or endpoint knows. Their rows then
//! hold a sum over time, and are divided by the window's length as they are published.

use warpsim_model::{Bandwidth, Cell, Output, Table, TableId, Time};
use warpsim_net_base::link;
use warpsim_net_design::Network;

/// The window's length, unless that is known only at the conclusion.
fn length<S>(network: &Network, output: &Output<S>) -> Option<Time> {
    let window = network.recording.window.so_far(output.stopped_at());
    window.to().map(|to| window.length(to))
}

/// What is recorded for links of this bandwidth that sent so many bytes in the window.
pub fn utilisation<S>(bandwidth: Bandwidth, bytes: u64, network: &Network, output: &Output<S>) -> Cell {
    let share_of = |time| link::utilisation(bytes, bandwidth.0.into(), time);
    length(network, output).map_or_else(|| share_of(Time(1)), |length| share_of(length).min(1.0)).into()
}

/// What is recorded for a buffer whose bytes, times their picoseconds in the window, make this `area`.
pub fn of_area<S>(area: f64, network: &Network, output: &Output<S>) -> Option<f64> {
    let length = length(network, output).unwrap_or(Time(1));
    (length > Time::ZERO).then(|| area / length.0 as f64)
}

/// With no `to`, the last acknowledgements are counted although they follow the window's `end`. So it matters that a
/// share is capped.
pub fn publish<S>(tables: &[Table], end: Time, network: &Network, output: &mut Output<S>) {
    if length(network, output).is_some() {
        return;
    }
    let length = network.recording.window.length(end).0 as f64;
    for (id, table) in tables.iter().enumerate() {
        for (position, column) in table.columns.iter().enumerate() {
            match column.name {
                "utilisation" => output.publish_as_shares(TableId(id), position, length),
                "mean_bytes" => output.publish_as_quotients(TableId(id), position, length),
                _ => {}
            }
        }
    }
}
