//! A run's `timeline` table as Trace Event JSON, which Perfetto and Chromium open.
//!
//! Each rank is a process. It has a track for computing and one for each kind of communication, with more where those overlap.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::path::Path;

use serde_json::{Value, json};

use crate::table::Table;
use crate::unreadable::{Unreadable, read_json};

/// The words of the columns `activity` and `task`. The first so many of them are computing.
const WORDS: [&str; 13] = [
    "compute",
    "forward",
    "backward",
    "input-gradient",
    "weight-gradient",
    "optimiser",
    "slowed",
    "tensor",
    "context",
    "expert",
    "data",
    "collective",
    "receive",
];
const COMPUTING: usize = 7;
/// The first line of every trace.
const HEAD: &str = r#"{"displayTimeUnit":"ns","traceEvents":["#;

/// The tasks of a finished run's ranks.
pub struct Trace {
    table: Table,
    result: Value,
    /// Those that the run has recorded, in any of its jobs.
    pub ranks: BTreeSet<u64>,
}

/// A rank's process.
struct Process {
    id: usize,
    /// Each with its first word, and the end of its latest task.
    tracks: Vec<(usize, f64)>,
}

impl Trace {
    /// Reads a run's folder, unless that has no result.
    pub fn read(folder: &Path) -> Result<Option<Self>, Unreadable> {
        let Some(result) = read_json(&folder.join("result.json"))? else { return Ok(None) };
        let (table, mut ranks) = (Table::open(&folder.join("tables"), "timeline")?, BTreeSet::new());
        table.scan(["rank"], &[], |[rank]| _ = ranks.insert(rank as u64))?;
        Ok(Some(Self { table, result, ranks }))
    }

    /// Whether a file begins as one that `write` has made.
    pub fn is_in(mut file: impl Read) -> bool {
        let mut line = [0; HEAD.len() + 1];
        file.read_exact(&mut line).is_ok() && line.strip_suffix(b"\n") == Some(HEAD.as_bytes())
    }

    /// Writes the tasks of the `ranks` that it still has.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let (mut processes, mut separator) = (BTreeMap::new(), "");
        let mut outcome = write!(out, "{HEAD}");
        let mut emit = |event: Value| {
            if outcome.is_ok() {
                outcome = write!(out, "{}\n{event}", std::mem::replace(&mut separator, ","));
            }
        };
        let columns = ["traffic", "rank", "from_ps", "to_ps", "activity", "task"];
        let scanned = self.table.scan(columns, &WORDS, |[traffic, rank, from, to, activity, task]| {
            let (traffic, rank) = (traffic as usize, rank as u64);
            if !self.ranks.contains(&rank) {
                return;
            }
            let pid = processes.len() + 1;
            let Process { id: pid, tracks } = processes.entry((traffic, rank)).or_insert_with(|| {
                let name = format!("{}, rank {rank}", self.job(traffic));
                emit(json!({"ph": "M", "name": "process_name", "pid": pid, "args": {"name": name}}));
                emit(json!({"ph": "M", "name": "process_sort_index", "pid": pid, "args": {"sort_index": rank}}));
                Process { id: pid, tracks: Vec::new() }
            });
            // The tables of earlier releases have no `task`.
            let word = if task.is_nan() { activity } else { task } as usize;
            let kind = if word < COMPUTING { 0 } else { word };
            let track = tracks.iter().position(|&(own, end)| own == kind && end <= from).unwrap_or_else(|| {
                let tid = tracks.len() + 1;
                emit(json!({"ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": {"name": WORDS[kind]}}));
                tracks.push((kind, to));
                tid - 1
            });
            tracks[track].1 = to;
            // Viewers count in nanoseconds. Rounding the ends, and not the length, keeps neighbours from overlapping there.
            let [from, to] = [from, to].map(|picoseconds| (picoseconds / 1e3).round());
            emit(json!({
                "ph": "X", "name": WORDS[word], "cat": WORDS[activity as usize], "pid": pid, "tid": track + 1,
                "ts": from / 1e3, "dur": (to - from) / 1e3,
            }));
        });
        scanned.map_err(io::Error::other)?;
        outcome.and_then(|()| writeln!(out, "\n]}}"))
    }

    fn job(&self, traffic: usize) -> String {
        let name = self.result["network"]["traffic"][traffic]["name"].as_str();
        name.map_or_else(|| format!("traffic {traffic}"), str::to_owned)
    }
}
