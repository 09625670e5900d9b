//! The messages between a launcher and its hosts. Each is one line of base64 behind a marker, because
//! `ssh`, `srun` and login scripts add lines and labels of their own.

use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use base64::read::DecoderReader;
use base64::write::EncoderStringWriter;
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::RunId;
use warpsim_cluster::{Edits, Error, Launch, Settings, StatusEvent};
use warpsim_model::Time;
use warpsim_recovery::{Ending, Memory, ProcessorTimes};
use warpsim_runtime::CompiledLocation;
use warpsim_transport::{Hosts, Secret};

use super::forwarding::ForwardingNote;
use super::holdings::{Holdings, Transfer};
use super::place::Places;
use super::starts::{Login, StartNumber};
use crate::overwrite_order::{FolderMark, Overwrite};
use crate::partial::Contribution;
use crate::preemption::StopSignal;

/// The line with which a launcher asks for a last checkpoint.
pub(super) const CHECKPOINT_REQUEST: &str = "checkpoint\n";
/// The line with which a launcher says that it reads nothing only because its disk is slow.
pub(super) const WAIT_REQUEST: &str = "wait\n";
/// A line may also [encode] an [`Update`]. Any other line stops the host. The end of input does not, since a remote host outlives its launcher.
pub(super) const STOP_REQUEST: &str = "stop\n";
/// Begins a line whose number the host is to send back at once.
pub(super) const PING: &str = "ping ";
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
pub const MARK: &str = "warpsim>";

/// The launcher's first line, which holds all that a host needs.
#[derive(Serialize, Deserialize)]
pub(super) struct HostConfig {
    pub settings: Settings,
    /// All that the launcher has listed, and what has become of them.
    pub hosts: Hosts,
    pub edits: Edits,
    /// A random number, drawn anew each time a launcher starts. All that comes through this login is the word of that start.
    pub start: u64,
    pub number: StartNumber,
    /// That of this launch, and that of the run, with which a guest may join.
    pub secret: Secret,
    pub run_secret: Secret,
    /// Whether the host is the launcher's child: it then shares its folder, and dies with it.
    pub is_local: bool,
    /// The files that the launcher has compiled, if the host is local and so can use them.
    pub compiled: Vec<CompiledLocation>,
    /// The launcher's build, which the host must have too.
    pub build: String,
    /// How long ago the run was launched.
    pub age: Duration,
    /// The processor time that the launcher has used before starting any host, as in loading the scenario.
    pub cpu: Duration,
    /// What its hosts have said of theirs.
    pub processor_times: ProcessorTimes,
    /// What the launcher knows of the run's past.
    pub launch: Launch,
    pub memory: Memory,
    /// A checkpoint on its disk that hosts may lack, and whether any machine that had it is no longer listed.
    pub gathered: Option<(Holdings, bool)>,
    /// Those that the launcher knows the run to have, or to have had.
    pub known_places: Places,
    /// Whether the command is only to stop the host, if that is running.
    pub only_stop: bool,
    pub overwrite: Overwrite,
}

/// What a launcher asks of a machine without starting a host there.
#[derive(Serialize, Deserialize)]
pub(super) enum Query {
    /// Whether a host with `--overwrite` could start. It comes with what tells the launcher's own folder from any other.
    Trial(Box<Settings>, Option<FolderMark>),
    /// The launch with `--overwrite` has failed before it began, so the run that it has set aside is to be put back.
    /// Checkpoints are given up only where the run was made anew by this `order`.
    GiveUp { settings: Box<Settings>, order: Option<u64> },
    /// The hosts that the run has left there are to stop, and their files to be offered.
    Recall {
        out: PathBuf,
        /// The [name](warpsim_cluster::saved_name) of its checkpoints' folders.
        name: String,
        by: StartNumber,
        /// The launcher that this one is a copy of, if that is no longer at `out`.
        heir_of: Option<RunId>,
        /// Where it goes on. A run on the launcher's own machine names none.
        note: ForwardingNote,
    },
}

/// What a launcher tells a host that is running.
#[derive(Serialize, Deserialize)]
pub(super) enum Update {
    /// Answers a heartbeat, with the launcher's last commit if it is sure that its record is not an old one.
    Heard(Option<Time>),
    /// See [`HostConfig::hosts`].
    Roster(Hosts, Edits),
    /// The host is to stop, and to offer its files of checkpoints from this time on.
    StopAt(Time),
    Transfer(Transfer),
}

/// A line from a host.
#[derive(Serialize, Deserialize)]
pub(super) enum HostMessage {
    /// The host is running. It sends this when it starts, and then every [`HEARTBEAT_INTERVAL`].
    Heartbeat,
    /// Something to show to the user.
    Status(StatusEvent),
    /// A part of the tables of the files that it has just listed. Parts are numbered from zero.
    TableChunk { index: u64, bytes: ByteBuf },
    /// Once it has reached `--until`: what one of the files on its disk adds to the partial result.
    Partial(Contribution),
    /// A signal has told it to stop.
    Signalled(StopSignal),
    /// A line without the marker, such as an error of `ssh`.
    Text(String),
    /// How the host has ended. Only the files of a checkpoint may follow.
    Finished(Result<Ending, Error>),
    /// The host's own clock, as it queued the next message. It shows whether the link has held that up.
    Clock(Duration),
    /// The answer to a [`PING`], with its number.
    Pong(u64),
    /// About the files of the checkpoint that the run has stopped at, or is to resume from.
    Transfer(Transfer),
    /// It takes no part, since its disk says that the run has gone on in these places, which the launcher has not asked.
    Moved(Places),
    /// It leaves, and has synced a note of where the run has gone.
    Noted,
    /// It takes no part, since the machine has a host of a later start from the same folder, which has this number.
    Superseded(u64),
}

pub fn encode(value: &impl Serialize) -> String {
    format!("{MARK}{}\n", BASE64_STANDARD.encode(postcard::to_stdvec(value).expect("it is plain data")))
}

pub fn decode<T: DeserializeOwned>(line: &str) -> Option<T> {
    postcard::from_bytes(&BASE64_STANDARD.decode(line.split_once(MARK)?.1.trim_end()).ok()?).ok()
}

impl HostConfig {
    pub fn login(&self) -> Login {
        Login { start: self.start, number: self.number, only_stop: self.only_stop }
    }

    /// It is compressed, because it holds the scenario's files, and every host is sent a copy.
    pub fn to_line(&self) -> String {
        let line = EncoderStringWriter::from_consumer(MARK.to_owned(), &BASE64_STANDARD);
        let encoder = FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max1MB), line);
        let line = postcard::to_io(self, encoder).expect("it is plain data").finish();
        line.expect("it is written to memory").into_inner() + "\n"
    }

    pub fn from_line(line: &str) -> Option<Self> {
        let compressed = DecoderReader::new(line.split_once(MARK)?.1.trim_end().as_bytes(), &BASE64_STANDARD);
        let mut plain = Vec::new();
        FrameDecoder::new(compressed).read_to_end(&mut plain).ok()?;
        postcard::from_bytes(&plain).ok()
    }
}

impl HostMessage {
    pub fn from_line(line: &[u8]) -> Self {
        let line = String::from_utf8_lossy(line);
        let garbled =
            || if line.contains(MARK) { "(a line was cut short, or is from another build)" } else { &line };
        decode(&line).unwrap_or_else(|| Self::Text(garbled().trim_end().into()))
    }
}
