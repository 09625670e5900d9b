//! The messages between a study and its agents. Each is one line, written as a launcher's are.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_run_folder::Publication;
use warpsim_runtime::Job;

use crate::child::ChildProgress;
use crate::scheduler::Resources;

pub const AGENT_COMMAND: &str = "sweep-agent";
/// Each side sends a heartbeat this often.
pub(super) const BEAT: Duration = Duration::from_millis(500);

/// The files that a job names.
pub(super) type Files = Arc<BTreeMap<String, String>>;

/// A line to an agent. A run is known by the name of its folder.
#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// The first: work in this folder.
    Open(OsString),
    Heartbeat,
    /// A trace may be large, so each set of files is sent once. They are numbered from zero.
    Files(Files),
    /// The job lacks its files, and has their number.
    Start {
        name: String,
        job: Job,
        files: usize,
        resources: Resources,
        flags: Vec<OsString>,
    },
    /// Have a run take a checkpoint and stop.
    Preempt(String),
    /// Remove a run's folder.
    Discard(String),
    /// Stop all runs at checkpoints, and exit. The end of input means the same.
    Leave,
}

/// A line from an agent.
#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    /// The first: its build, what its machine has, and the runs that its folder holds.
    Hello {
        build: String,
        resources: Resources,
        runs: Vec<String>,
    },
    Heartbeat(Vec<(String, ChildProgress)>),
    /// The files of a run that has its verdict. The chunks of its tables follow, and then its end.
    Files(String, Publication),
    TableChunk(ByteBuf),
    Ended {
        name: String,
        log: String,
        ending: Ending,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Ending {
    Published,
    /// It has reached `--until`, and this is its `partial.json`.
    Reached(String),
    /// This is its `estimate.json`.
    Estimated(String),
    /// A signal has stopped it.
    Stopped,
    Failed(String),
}
