//! A link's utilisation: the share of the measuring window for which it was sending.
//!
//! A window with no `to` ends at the last delivery, which no single router or endpoint knows. Their rows then
//! hold the time for which they were sending, and are divided by the window's length as they are published.

use warpsim_model::{Bandwidth, Cell, Output, Table, TableId, Time};

use super::totals::{Tally, Totals};
use crate::Network;
use crate::link_layer::link::utilisation;

/// What is recorded for links of this bandwidth that sent so many bytes in the window.
pub fn cell(bandwidth: Bandwidth, bytes: u64, network: &Network, output: &Output<Tally>) -> Cell {
    let window = network.recording.window.so_far(output.stopped_at());
    let share_of = |time| utilisation(bytes, bandwidth.0.into(), time);
    window.to().map_or_else(|| share_of(Time(1)), |to| share_of(window.length(to)).min(1.0)).into()
}

/// With no `to`, acknowledgements and lost packets that follow the last delivery are counted too. So it matters
/// that a share is capped.
pub fn publish_as_shares(tables: &[Table], network: &Network, output: &mut Output<Totals>) {
    let window = network.recording.window.so_far(output.stopped_at());
    if window.to().is_some() {
        return;
    }
    let length = window.length(output.statistics.last_delivery);
    for (id, table) in tables.iter().enumerate() {
        if let Some(column) = table.columns.iter().position(|column| column.name == "utilisation") {
            output.publish_as_shares(TableId(id), column, length.0 as f64);
        }
    }
}
