//! What a host and its workers say to each other, over a socket for each worker.

use std::io::{self, BufWriter, Read, Write};
use std::path::PathBuf;
use std::time::Duration;

use postcard::ser_flavors::Size;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Options, Shard};
use warpsim_engine::{Diagnostic, Load};
use warpsim_model::Time;
use warpsim_model::kernel::Rows;

use crate::waiting::CorePolicy;
use crate::{ChannelKeys, Job, PausePoint, Progress, WorkerResult, WorkerStats};

/// The argument with which the program is started to make a host's workers. It should then call
/// [`Template::receive`], build the job's model, and call [`Simulation::work`](crate::Simulation::work).
pub const WORKER_COMMAND: &str = "worker";

const LARGEST_BUFFER: usize = 256 << 10;

/// What all of a host's workers are told when they start. Each is then sent its part of the checkpoint, if any.
#[derive(Serialize, Deserialize)]
pub(crate) struct WorkerConfig {
    #[serde(with = "crate::job::for_workers")]
    pub job: Job,
    pub plan: HostPlan,
    /// How many processes share the seats that the plan has.
    pub workers: usize,
    pub options: Options,
    pub delay: Duration,
    pub pause_point: Option<PausePoint>,
    pub cores: CorePolicy,
    pub reports_load: bool,
    /// The time of the checkpoint to resume from.
    pub start: Time,
    pub host_pid: u32,
    pub region: PathBuf,
    /// Those of each channel. The channels' sockets are sent next, in the same order.
    pub keys: Vec<ChannelKeys>,
}

/// What a worker tells its host.
#[derive(Serialize, Deserialize)]
pub(crate) enum WorkerMessage {
    Progress(Progress),
    Load(Load),
    /// All that it has done so far. It comes now and then, and before each checkpoint.
    WorkerStats(WorkerStats),
    /// Committed rows of tables. All that belong to a checkpoint come before it.
    Rows(Rows),
    /// One shard of its next checkpoint. Each is a message, so that neither side holds them all twice.
    Shard(Shard),
    /// It has sent all its shards of the checkpoint at this time.
    Checkpoint(Time),
    Halted(Diagnostic),
    /// The worker has received a corrupt frame or checkpoint, and exits.
    Failed(String),
    /// A [hook](warpsim_engine::HookPanic) of the model's has panicked, or the engine of a debug build, and it exits.
    Panicked(String),
    /// A [fast path](warpsim_engine::worker::FastPathFailure) has failed by this time, and it exits.
    FastPathFailed(Time),
    /// It has left its [seat](crate::pool::seat), and sleeps until it is given it again.
    ShiftOver,
    /// Its last message.
    Done(WorkerResult),
}

/// A worker's socket to its host, which is its standard input. It has no state, so it serves whoever has a seat.
pub(crate) struct ToHost;

impl Write for ToHost {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::io::write(io::stdin(), bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends a worker the time of the checkpoint to resume from, if there is one, and then its shards one by one.
pub(crate) fn write_origin(mut socket: impl Write, origin: Option<(Time, Vec<&Shard>)>) -> io::Result<()> {
    write(&mut socket, &origin.as_ref().map(|(time, shards)| (time, shards.len())))?;
    origin.into_iter().flat_map(|(_, shards)| shards).try_for_each(|shard| write(&mut socket, shard))
}

pub(crate) fn read_origin(mut socket: impl Read) -> io::Result<Option<Checkpoint>> {
    let Some((time, count)): Option<(Time, usize)> = read(&mut socket)? else { return Ok(None) };
    Ok(Some(Checkpoint { time, shards: (0..count).map(|_| read(&mut socket)).collect::<io::Result<_>>()? }))
}

/// Writes a message's length and then its bytes. It makes no copy of a large one, since
/// a worker never gives memory back.
pub(crate) fn write(socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let length = postcard::serialize_with_flavor(message, Size::default()).map_err(io::Error::other)?;
    let mut socket = BufWriter::with_capacity((8 + length).min(LARGEST_BUFFER), socket);
    socket.write_all(&(length as u64).to_le_bytes())?;
    postcard::to_io(message, &mut socket).map_err(|_| io::ErrorKind::BrokenPipe)?;
    socket.flush()
}

pub(crate) fn read<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<T> {
    let mut length = [0; 8];
    socket.read_exact(&mut length)?;
    // A list that grew as it was read would take several times the room.
    let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
    socket.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
