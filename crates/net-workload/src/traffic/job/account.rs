//! What a job's ranks have done, and the figures that follow from it.

use serde::{Deserialize, Serialize};
use serde_json::json;
use warpsim_model::{Bytes, Portable, Summary, Time};

use super::bus_bandwidth::{self, Timings};
use super::program::Task;
use super::split::Split;
use crate::traffic::tally::{Tally, Totals};

/// One rank's finished tasks.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Account {
    pub began: Option<Time>,
    computed: Time,
    latest: Time,
    /// Those in whose group it is the first, so that each is counted once.
    collectives: u64,
    collective_bytes: u64,
    sends: u64,
    send_bytes: u64,
    timings: Timings,
}

/// The numbers of the tally's sums.
#[derive(Clone, Copy)]
enum Figure {
    /// The time that ranks have computed, in two parts, since the sum of many ranks' may not fit in one.
    ComputedHigh,
    ComputedLow,
    Collectives,
    CollectiveBytes,
    Sends,
    SendBytes,
    UnfinishedRanks,
}

/// The numbers of the tally's maxima: the end, and the complement of the beginning.
const END: u8 = 0;
const BEGINNING: u8 = 1;

/// The bounds of a job, which its figures are reckoned against.
#[derive(Clone, Copy)]
pub struct Extent {
    pub start: Time,
    pub ranks: u32,
    pub iterations: u32,
}

impl Account {
    /// A collective whose ranks have unequal vectors is listed under the `largest`.
    pub fn add(&mut self, task: &Task, largest: Option<Bytes>, since: Time, now: Time) {
        self.latest = now;
        match *task {
            Task::Compute(time) => self.computed += time,
            Task::Collective { collective, group, place, .. } => {
                self.collectives += u64::from(place == 0);
                self.timings.add((&collective, largest.unwrap_or(collective.vector)), group, [since, now]);
                self.collective_bytes += collective.input().0;
            }
            Task::Send { size, .. } => {
                (self.sends, self.send_bytes) = (self.sends + 1, self.send_bytes + size.0)
            }
            _ => {}
        }
    }

    /// Counts a leader's collective for so many other groups of its team.
    pub fn add_groups(&mut self, groups: u32) {
        self.collectives += u64::from(groups);
    }

    pub fn close(&self, has_finished: bool, tally: &mut Tally) {
        self.close_for(self.computed, true, has_finished, tally);
    }

    /// The same for one of the ranks of a team, which has `computed` for so long.
    pub fn close_for(&self, computed: Time, is_leader: bool, has_finished: bool, tally: &mut Tally) {
        self.timings.close(tally);
        tally.maxima.at(END).record(self.latest.0);
        tally.maxima.at(BEGINNING).record(self.began.map_or(0, |time| !time.0));
        for (figure, value) in [
            (Figure::ComputedHigh, computed.0 >> 32),
            (Figure::ComputedLow, computed.0 % (1 << 32)),
            (Figure::Collectives, if is_leader { self.collectives } else { 0 }),
            (Figure::CollectiveBytes, self.collective_bytes),
            (Figure::Sends, self.sends),
            (Figure::SendBytes, self.send_bytes),
            (Figure::UnfinishedRanks, (!has_finished).into()),
        ] {
            *tally.sums.at(figure as u8) += value;
        }
    }
}

/// The job's keys in the result with its line for the terminal, and the time of an iteration. A job that did not finish has no times.
pub fn summarise(
    totals: &Totals,
    Extent { ranks, iterations, .. }: Extent,
    label: &str,
    divide: impl FnOnce(&mut Split),
) -> (Summary, Option<Time>) {
    let sum = |figure: Figure| totals.sums.get(&(figure as u8)).copied().unwrap_or(0);
    let (unfinished, iterations) = (sum(Figure::UnfinishedRanks), u64::from(iterations.max(1)));
    let [end, beginning] = [END, BEGINNING].map(|it| totals.maxima.get(&it).copied().unwrap_or(0));
    let iteration = end.saturating_sub(!beginning) / iterations;
    let computed = (u128::from(sum(Figure::ComputedHigh)) << 32) + u128::from(sum(Figure::ComputedLow));
    let computing = (computed / u128::from(ranks) / u128::from(iterations)) as u64;
    let mut split = (unfinished == 0).then_some(Split { iteration, computing, bubble: 0, by_kind: None });
    split.as_mut().map(divide);
    let (collectives, their_lines) = bus_bandwidth::summarise(totals, unfinished == 0, label);
    let json = [
        ("collectives", collectives),
        ("collective_count", json!(sum(Figure::Collectives))),
        ("ranks", json!(ranks)),
        ("unfinished_ranks", json!(unfinished)),
        ("collective_bytes", json!(sum(Figure::CollectiveBytes))),
        ("sends", json!(sum(Figure::Sends))),
        ("send_bytes", json!(sum(Figure::SendBytes))),
    ];
    let text = match split {
        Some(split) => split.text(label),
        None => format!("UNFINISHED: {unfinished} of the {ranks} ranks of {label} wait for ever"),
    };
    (
        Summary {
            json: json
                .into_iter()
                .map(|(key, value)| (key.to_owned(), value))
                .chain(Split::json(split))
                .collect(),
            text: text + &their_lines,
        },
        (unfinished == 0).then_some(Time(iteration)),
    )
}
