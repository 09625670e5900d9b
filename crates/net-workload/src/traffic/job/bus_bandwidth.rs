//! The `collectives` of a job's result: which algorithms ran, and the rates that they reached.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use warpsim_model::{Bytes, Portable, Time};

use super::choice::quoted;
use crate::traffic::collectives::collective::{Algorithm, Collective, Operation, Protocol};
use crate::traffic::collectives::group::Group;
use crate::traffic::tally::{Spans, Tally, Totals};

/// Sizes that agree in so many leading bits are listed together, since a job may have millions of different ones.
const SIZE_BITS: u32 = 4;

/// The summary has a line for no more kinds than this.
const MOST_LINES: usize = 6;

/// What a kind's key is added to, for each of its sums: the ranks' parts in them, and their vectors in two halves.
const PARTS: u64 = 0;
const BYTES_HIGH: u64 = 1;
const BYTES_LOW: u64 = 2;

/// One rank's finished collectives, by kind and group.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Timings(Vec<Timing>);

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Timing {
    kind: u64,
    group: [u32; 2],
    count: u64,
    bytes: u64,
    /// The sums of the times at which the rank began them, and of those at which it finished them.
    starts: u128,
    ends: u128,
    first_start: Time,
    last_end: Time,
}

/// An entry of the list.
#[derive(Serialize)]
pub struct Row {
    operation: Operation,
    bytes: u64,
    ranks: u32,
    algorithm: Algorithm,
    protocol: Option<Protocol>,
    count: u64,
    bus_bandwidth_bps: Option<u64>,
}

impl Row {
    pub const SAMPLE: Self = Self {
        operation: Operation::Allreduce,
        bytes: 0,
        ranks: 0,
        algorithm: Algorithm::Ring,
        protocol: Some(Protocol::Simple),
        count: 0,
        bus_bandwidth_bps: None,
    };
}

/// From the highest bits down: the operation, the ranks, the class of size, the algorithm, the protocol, and room for a sum.
fn kind(&Collective { operation, algorithm, protocol, ranks, .. }: &Collective, vector: Bytes) -> u64 {
    let dropped = (u64::BITS - vector.0.leading_zeros()).saturating_sub(SIZE_BITS);
    let size = u64::from(dropped) << SIZE_BITS | vector.0 >> dropped;
    let algorithm = operation.algorithms().iter().position(|&it| it == algorithm).unwrap_or(0) as u64;
    let protocol = protocol.map_or(7, |it| it as u64);
    (operation as u64) << 52 | u64::from(ranks) << 20 | size << 10 | algorithm << 5 | protocol << 2
}

impl Timings {
    /// It is listed with the vectors of the size `class`, on which its ranks must agree.
    pub fn add(&mut self, (collective, class): (&Collective, Bytes), group: Group, [since, now]: [Time; 2]) {
        let key @ (kind, group) = (kind(collective, class), [group.first, group.stride]);
        let place = self.0.binary_search_by_key(&key, |it| (it.kind, it.group)).unwrap_or_else(|place| {
            self.0.reserve_exact(1);
            self.0.insert(place, Timing { kind, group, first_start: since, ..Timing::default() });
            place
        });
        let timing = &mut self.0[place];
        timing.count += 1;
        timing.bytes = timing.bytes.saturating_add(collective.vector.0);
        timing.starts += u128::from(since.0);
        timing.ends += u128::from(now.0);
        (timing.first_start, timing.last_end) = (timing.first_start.min(since), now);
    }

    pub fn close(&self, tally: &mut Tally) {
        for &Timing { kind, group, count, bytes, starts, ends, first_start, last_end } in &self.0 {
            for (sum, value) in [(PARTS, count), (BYTES_HIGH, bytes >> 32), (BYTES_LOW, bytes % (1 << 32))] {
                *tally.collectives.at(kind + sum) += value;
            }
            let mean = |sum: u128| (sum / u128::from(count)) as u64;
            let spans = tally.collective_spans.at((kind, group));
            spans.count.record(count);
            spans.longest_wait.record(mean(ends - starts));
            spans.mean_start.record(!mean(starts));
            spans.mean_end.record(mean(ends));
            spans.first_start.record(!first_start.0);
            spans.last_end.record(last_end.0);
        }
    }
}

fn operation_of(kind: u64) -> Operation {
    Operation::ALL[(kind >> 52) as usize]
}

/// How long one of a group's collectives takes, as a whole.
///
/// Where every rank needs all the others, that is the longest that any waits. Elsewhere those that only send wait for nothing, and
/// may be far ahead of the rest. It then lasts from the first rank's start to the last one's end, and time in which several are
/// under way counts once.
fn duration(operation: Operation, spans: &Spans) -> u64 {
    use Operation::*;
    match operation {
        Allreduce | Allgather | ReduceScatter | Alltoall | Barrier => spans.longest_wait,
        Broadcast | Reduce | Gather | Scatter | Scan => {
            (spans.mean_end - !spans.mean_start).min((spans.last_end - !spans.first_start) / spans.count)
        }
    }
}

/// The list for the result, and the lines for the terminal. A job that has not finished has no rates.
pub fn summarise(totals: &Totals, has_finished: bool, label: &str) -> (Value, String) {
    let (mut list, mut lines, mut times) = (Vec::new(), Vec::new(), BTreeMap::<u64, u64>::new());
    for (&(kind, _), spans) in totals.collective_spans.iter() {
        let slowest = times.entry(kind).or_default();
        *slowest = duration(operation_of(kind), spans).max(*slowest);
    }
    for (kind, time) in times {
        let sum = |which| u128::from(totals.collectives.get(&(kind + which)).copied().unwrap_or(0));
        let (operation, ranks) = (operation_of(kind), (kind >> 20) as u32);
        let algorithm = operation.algorithms()[(kind >> 5 & 31) as usize];
        let protocol = Protocol::ALL.get((kind >> 2 & 7) as usize).copied();
        let bytes = (((sum(BYTES_HIGH) << 32) + sum(BYTES_LOW)) / sum(PARTS).max(1)) as u64;
        let bits = 8.0 * bytes as f64 * bus_factor(operation, ranks.into());
        let rate = (has_finished && time > 0).then(|| (bits * 1e12 / time as f64).round() as u64);
        let count = sum(PARTS) as u64 / u64::from(ranks);
        list.push(json!(Row {
            operation,
            bytes,
            ranks,
            algorithm,
            protocol,
            count,
            bus_bandwidth_bps: rate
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
