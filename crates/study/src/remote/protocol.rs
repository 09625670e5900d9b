//! The messages between a study and its machines. None can name a path or a program.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::{CheckpointFileId, Commit};
use warpsim_files::{self as fs, Look};
use warpsim_model::Time;
use warpsim_run_folder::Publication;
use warpsim_runtime::Job;
use warpsim_store::FileId;
use warpsim_transport::Secret;

use crate::arguments::Fidelity;
use crate::child::ChildProgress;
use crate::directory::ESTIMATE;
use crate::point::{Point, RUNS, folder_of};
use crate::run_names::is_name_of_a_run;
use crate::scheduler::Resources;

/// A machine that waits for a study calls at least this often.
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// It keeps an estimate apart from the packets of the same scenario.
const OF_AN_ESTIMATE: &str = "estimate@";
/// A search takes a trial from stop to stop, and could not go back from a later one. So each has a name of its own: this, a
/// number that is drawn for it, and its folder's.
const OF_A_TRIAL: &str = "trial@";

/// The name of a run's folder on a machine. Any other text can't be deserialised.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct RunName(String);

impl TryFrom<String> for RunName {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_valid = is_name_of_a_run(&name) && !name.contains(['/', '\0']);
        is_valid.then_some(Self(name)).ok_or("no run has such a name")
    }
}

impl RunName {
    pub fn of(folder: &Path) -> Option<Self> {
        folder.file_name()?.to_string_lossy().into_owned().try_into().ok()
    }

    pub fn of_point(point: &Point) -> Self {
        let Self(name) = Self::of(&point.folder).expect("a run's folder ends in its hash");
        match (point.trial, point.fidelity) {
            (Some(number), _) => Self(format!("{OF_A_TRIAL}{number:x}@{name}")),
            (None, Fidelity::Flow) => Self(format!("{OF_AN_ESTIMATE}{name}")),
            (None, Fidelity::Packet) => Self(name),
        }
    }

    /// Such a run is of use only to the command that has begun it.
    pub fn is_trial(&self) -> bool {
        self.0.starts_with(OF_A_TRIAL)
    }

    /// Whether the study in this folder has begun the run, and lacks its files.
    pub fn is_open_in(&self, out: &Path) -> bool {
        self.inside(&out.join(RUNS)).is_folder() && !self.is_over_in(out)
    }

    /// Whether the study in this folder has the run's files.
    pub fn is_over_in(&self, out: &Path) -> bool {
        match self.0.starts_with(OF_AN_ESTIMATE) {
            true => self.in_study(out).join(ESTIMATE).is_present(),
            false => Publication::is_in(&self.in_study(out)),
        }
    }

    /// Its folder in a study's, which is made before the run is dealt.
    pub fn in_study(&self, out: &Path) -> PathBuf {
        match self.0.strip_prefix(OF_AN_ESTIMATE) {
            Some(name) => out.join(folder_of(Fidelity::Flow)).join(name),
            None => self.inside(&out.join(RUNS)),
        }
    }

    /// Those that have a folder in this one.
    pub fn all_in(folder: &Path) -> Vec<Self> {
        let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| path.is_folder()).filter_map(|path| Self::of(&path)).collect()
    }

    pub fn inside(&self, folder: &Path) -> PathBuf {
        folder.join(&self.0)
    }
}

/// One dealing of a run to a machine. What is said of an earlier one is ignored.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub run: RunName,
    pub number: u64,
}

impl Ticket {
    /// The number under which a machine sends a copy from its shelf. No dealing has it.
    pub const OF_A_KEEPER: u64 = 0;
}

/// Who has a [shelf](super::shelf).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Keeper {
    Study,
    /// With its number, its `name:port`, and the id of its [`Hello`].
    Machine(usize, String, u64),
}

/// The name on a shelf of a file that scenarios name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Key([u8; 32]);

impl Key {
    pub fn of(identity: &impl Serialize) -> Self {
        Self(postcard::to_io(identity, blake3::Hasher::new()).expect("it is plain data").finalize().into())
    }

    pub fn inside(self, folder: &Path) -> PathBuf {
        folder.join(blake3::Hash::from(self.0).to_hex().as_str())
    }
}

/// A commit's record, and the files of its state.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub commit: Commit,
    pub states: Vec<CheckpointFileId>,
    /// Whether a sequential run has stopped there. That goes on from no other.
    pub is_interruption: bool,
}

impl Checkpoint {
    /// The states come first, since a run may soon prune them.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        let rows = self.commit.rows.iter().flat_map(|rows| rows.ids()).map(FileId::Piece);
        self.states.iter().copied().map(FileId::Checkpoint).chain(rows)
    }
}

/// What a place has of a run.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stock {
    /// The latest first.
    pub checkpoints: Vec<Checkpoint>,
    /// Those that are not known to be damaged.
    pub files: BTreeSet<FileId>,
}

impl Stock {
    pub fn whole(&self) -> impl Iterator<Item = &Checkpoint> {
        self.checkpoints.iter().filter(|it| it.files().all(|id| self.files.contains(&id)))
    }

    /// That of the latest whole checkpoint, or else zero.
    pub fn time(&self) -> Time {
        self.whole().next().map_or(Time::ZERO, |it| it.commit.time())
    }
}

/// What a shelf can be asked.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks the study whom to fetch a file from that a scenario names.
    Source(Key),
    /// A part of such a file.
    Input {
        key: Key,
        offset: u64,
    },
    Stock(RunName),
    /// A part of a file of a copy.
    Get {
        run: RunName,
        id: FileId,
        offset: u64,
    },
    /// The parts of one `upload` have the same number.
    Put {
        run: RunName,
        id: FileId,
        upload: u64,
        offset: u64,
        bytes: ByteBuf,
    },
    /// All its files have been put.
    Record(RunName, Checkpoint),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    /// There is none while all are busy.
    Source(Option<Keeper>),
    Stock(Stock),
    Part(ByteBuf),
    Done,
    Refused(String),
}

/// What a study says after its build to a machine that it has logged in to.
#[derive(Serialize, Deserialize)]
pub(super) struct Login {
    pub folder: OsString,
    /// For the links between machines.
    pub secret: Secret,
}

/// What a machine says after its build.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    /// It is the same whenever this process calls again.
    pub id: u64,
    pub name: String,
    pub resources: Resources,
    /// Where other machines may call it.
    pub port: Option<u16>,
    /// The runs that have a folder there.
    pub folders: Vec<RunName>,
    /// Those of them that it has gone on with, finished or stopped by itself.
    pub under_way: Vec<(RunName, Resources)>,
    /// Those whose processes are running.
    pub computing: Vec<RunName>,
    /// Those that this process was dealt, and has yet to answer for.
    pub owed: Vec<RunName>,
    /// The copies on its shelf.
    pub copies: Vec<(RunName, Time)>,
    /// Whether it has come only to hand its work over.
    pub is_leaving: bool,
}

/// A run, as a machine is given it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Assignment {
    /// It lacks its files, which are fetched once for all runs.
    pub job: Job,
    pub files: Option<Key>,
    pub large_files: BTreeMap<String, Key>,
    pub flags: Vec<OsString>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    Ping,
    /// Make a run, or go on with it. The `copies` of its checkpoints are listed from the latest on.
    Start {
        ticket: Ticket,
        assignment: Box<Assignment>,
        resources: Resources,
        copies: Vec<(Time, Keeper)>,
    },
    /// Copy a run's last checkpoint to these shelves, or else to the study's.
    Copy(Ticket, Vec<Keeper>),
    Answer(Ticket, Answer),
    /// Have a run take a checkpoint, copy that, and stop.
    Preempt(RunName),
    /// End a run at once, and keep its folder.
    Abandon(RunName),
    /// The same, but remove the folder and any copy.
    Discard(RunName),
    /// Remove a copy from the shelf, if it is from before this time.
    Forget(RunName, Time),
    /// Send the study the copy that is on the shelf.
    Return(RunName),
    /// The study has all that came with a run's end.
    Heard(Ticket),
    /// The study is ending. Unless it `is_over`, it may be started again.
    Leave {
        is_over: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    Pong(Vec<(Ticket, ChildProgress)>),
    /// It has had a signal, and takes no more runs.
    Leaving,
    /// For the study's shelf.
    Request(Ticket, Request),
    /// It has stopped fetching a file that a scenario names, and has it if it says which.
    Fetched(Option<Key>),
    /// It may have reached no shelf.
    Copied {
        ticket: Ticket,
        time: Time,
        bytes: u64,
        keepers: Vec<Keeper>,
    },
    /// The files of a run that has its verdict. The chunks of its tables follow, and then its end.
    Files(Ticket, Publication),
    TableChunk(Ticket, ByteBuf),
    Ended {
        ticket: Ticket,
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
    /// Its machine has gone without warning.
    Lost,
    Failed(String),
    /// The study's own disk is full, which no other machine would change.
    NoRoom(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runs_name_can_lead_out_of_no_folder() {
        let is_accepted =
            |name: &str| postcard::from_bytes::<RunName>(&postcard::to_stdvec(name).unwrap()).is_ok();
        assert!(is_accepted("0.4_ugal-5c1f09e2b7aa"));
        for name in ["../a-5c1f09e2b7aa", "/tmp/a-5c1f09e2b7aa", "a/b-5c1f09e2b7aa", "..", "", "results.csv"]
        {
            assert!(!is_accepted(name), "{name}");
        }
    }
}
