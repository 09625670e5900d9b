//! What a host and its workers say to each other, over a socket that is the worker's standard input.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Options};
use warpsim_engine::{Diagnostic, Load};
use warpsim_model::{Rows, Time};

use crate::waiting::CorePolicy;
use crate::{Effort, Ending, Job, Leash, Progress};

/// What all of a host's workers are told when they start. Each is then sent its part of the checkpoint, if any.
#[derive(Serialize, Deserialize)]
pub(crate) struct Orders {
    #[serde(with = "crate::job::for_workers")]
    pub job: Job,
    pub plan: HostPlan,
    pub options: Options,
    pub delay: Duration,
    pub leash: Option<Leash>,
    pub cores: CorePolicy,
    /// The time of the checkpoint to resume from.
    pub start: Time,
    pub host_pid: u32,
    pub region: PathBuf,
}

/// What a worker tells its host.
#[derive(Serialize, Deserialize)]
pub(crate) enum Dispatch {
    Progress(Progress),
    Load(Load),
    /// All that it has done so far. It comes now and then, and before each cut.
    Effort(Effort),
    /// Committed rows of tables. All that belong to a cut come before it.
    Rows(Rows),
    Cut(Checkpoint),
    Halted(Diagnostic),
    /// It met input that no sound run makes, and exits.
    Failed(String),
    /// Its last word.
    Done(Ending),
}

pub(crate) fn write(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
    let length = bytes.len() as u64 - 8;
    bytes[..8].copy_from_slice(&length.to_le_bytes());
    socket.write_all(&bytes)
}

pub(crate) fn read<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<T> {
    let mut length = [0; 8];
    socket.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    socket.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
