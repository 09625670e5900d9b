//! The rows that give a link's utilisation: the share of the measuring window for which it was sending.
//!
//! A window with no `to` ends at the last delivery, which no single router or endpoint knows. Their rows then
//! wait in the statistics until the whole run's totals are in.

use serde::{Deserialize, Serialize};
use warpsim_model::{Cell, Output, TableId, Time};

use super::{Tally, Totals};
use crate::Network;
use crate::link::utilisation;
use crate::port::Port;

/// A row that lacks only the length of the window.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PendingRow {
    table: usize,
    cells: Vec<Cell>,
    /// The column of the utilisation.
    column: usize,
    measured_bytes: u64,
    bits_a_second: u64,
}

impl PendingRow {
    /// A row of `table`, with the port's utilisation between the cells `before` and those `after`.
    pub fn new(
        table: TableId,
        before: &[Cell],
        (port, measured_bytes): (&Port, u64),
        after: &[Cell],
        network: &Network,
    ) -> Self {
        Self {
            table: table.0,
            cells: [before, &[Cell::NULL], after].concat(),
            column: before.len(),
            measured_bytes,
            bits_a_second: network.links[port.link].bandwidth.0,
        }
    }

    /// Records it now if the window's end is known, and else keeps it for [`record_pending`].
    pub fn submit(self, network: &Network, output: &mut Output<Tally>) {
        let window = network.recording.window.so_far(output.stopped_at());
        match window.to() {
            Some(to) => self.record(window.length(to), output),
            None => output.statistics.pending_rows.insert(self),
        }
    }

    /// With no `to`, acknowledgements and lost packets that follow the last delivery are counted too. So the share
    /// has to be capped.
    fn record<S>(mut self, window: Time, output: &mut Output<S>) {
        let share = utilisation(self.measured_bytes, self.bits_a_second.into(), window).min(1.0);
        self.cells[self.column] = share.into();
        output.record(TableId(self.table), &self.cells);
    }
}

pub fn record_pending(network: &Network, output: &mut Output<Totals>) {
    let window = network.recording.window.length(output.statistics.last_delivery);
    for row in std::mem::take(&mut output.statistics.pending_rows) {
        row.record(window, output);
    }
}
