//! The `collectives` of a job's result: which algorithms ran, and the rates that they reached.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use warpsim_model::{Bytes, Portable, Time};

use super::choice::quoted;
use crate::traffic::collectives::collective::{Collective, Operation, Protocol};
use crate::traffic::tally::{Tally, Totals};

/// Sizes that agree in so many leading bits are listed together, since a job may have millions of different ones.
const SIZE_BITS: u32 = 4;

/// The summary has a line for no more kinds than this.
const MOST_LINES: usize = 6;

/// What a kind's key is added to, for each of its sums: the ranks' parts in them, and their vectors in two halves.
const PARTS: u64 = 0;
const BYTES_HIGH: u64 = 1;
const BYTES_LOW: u64 = 2;

/// One rank's finished collectives, by kind.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Timings(Vec<Timing>);

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Timing {
    kind: u64,
    count: u64,
    bytes: u64,
    time: u64,
}

/// From the highest bits down: the operation, the ranks, the class of size, the algorithm, the protocol, and room for a sum.
fn kind(&Collective { operation, algorithm, protocol, vector, ranks, .. }: &Collective) -> u64 {
    let dropped = (u64::BITS - vector.0.leading_zeros()).saturating_sub(SIZE_BITS);
    let size = u64::from(dropped) << SIZE_BITS | vector.0 >> dropped;
    let algorithm = operation.algorithms().iter().position(|&it| it == algorithm).unwrap_or(0) as u64;
    let protocol = protocol.map_or(7, |it| it as u64);
    (operation as u64) << 52 | u64::from(ranks) << 20 | size << 10 | algorithm << 5 | protocol << 2
}

impl Timings {
    pub fn add(&mut self, collective: &Collective, time: Time) {
        let kind = kind(collective);
        let place = self.0.binary_search_by_key(&kind, |it| it.kind).unwrap_or_else(|place| {
            self.0.reserve_exact(1);
            self.0.insert(place, Timing { kind, ..Timing::default() });
            place
        });
        let timing = &mut self.0[place];
        timing.count += 1;
        timing.bytes = timing.bytes.saturating_add(collective.vector.0);
        timing.time = timing.time.saturating_add(time.0);
    }

    pub fn close(&self, tally: &mut Tally) {
        for &Timing { kind, count, bytes, time } in &self.0 {
            for (sum, value) in [(PARTS, count), (BYTES_HIGH, bytes >> 32), (BYTES_LOW, bytes % (1 << 32))] {
                *tally.collectives.at(kind + sum) += value;
            }
            tally.collective_times.at(kind).record(time / count);
        }
    }
}

/// The list for the result, and the lines for the terminal.
pub fn summarise(totals: &Totals, label: &str) -> (Value, String) {
    let (mut list, mut lines) = (Vec::new(), Vec::new());
    for (&kind, &time) in &totals.collective_times {
        let sum = |which| u128::from(totals.collectives.get(&(kind + which)).copied().unwrap_or(0));
        let (operation, ranks) = (Operation::ALL[(kind >> 52) as usize], (kind >> 20) as u32);
        let algorithm = operation.algorithms()[(kind >> 5 & 31) as usize];
        let protocol = Protocol::ALL.get((kind >> 2 & 7) as usize);
        let bytes = (((sum(BYTES_HIGH) << 32) + sum(BYTES_LOW)) / sum(PARTS).max(1)) as u64;
        let bits = 8.0 * bytes as f64 * bus_factor(operation, ranks.into());
        let rate = (time > 0).then(|| (bits * 1e12 / time as f64).round() as u64);
        list.push(json!({
            "operation": operation,
            "bytes": bytes,
            "ranks": ranks,
            "algorithm": algorithm,
            "protocol": protocol,
            "count": sum(PARTS) as u64 / u64::from(ranks),
            "bus_bandwidth_bps": rate,
        }));
        let line = format!(
            "\ncollective       {} of {} among {ranks} ranks, by {}{}{} ({label})",
            quoted(operation),
            Bytes(bytes),
            quoted(algorithm),
            protocol.map_or(String::new(), |it| format!(" and {}", quoted(it))),
            rate.map_or(String::new(), |it| format!(", at a bus bandwidth of {:.1} GB/s", it as f64 / 8e9)),
        );
        lines.push((u128::from(time) * sum(PARTS), line.replace('"', "")));
    }
    lines.sort_by_key(|&(time, _)| std::cmp::Reverse(time));
    (list.into(), lines.into_iter().take(MOST_LINES).map(|(_, line)| line).collect())
}

/// What a rank's link carries of the vector in the best algorithm that ranks can run by themselves, as nccl-tests reckon it.
fn bus_factor(operation: Operation, ranks: f64) -> f64 {
    match operation {
        Operation::Allreduce => 2.0 * (ranks - 1.0) / ranks,
        Operation::Broadcast | Operation::Reduce | Operation::Scan => 1.0,
        _ => (ranks - 1.0) / ranks,
    }
}
