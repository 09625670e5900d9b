//! What a [`Node`](crate::Node) is told by its host, and what it asks of it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_engine::{Load, Totals};
use warpsim_model::Time;

use crate::{
    CheckpointId, Commit, Council, Entry, HostId, Letter, Pids, PieceRange, Plan, Retention, Round, Stock,
    Verdict,
};

/// Something that happened. One that names a past round is ignored.
#[derive(Clone, Debug)]
pub enum Input {
    /// Time passed. Due several times a heartbeat.
    Tick,
    /// The run is about to be stopped, so checkpoints are wanted without delay.
    Hurry,
    /// Another host wrote.
    Letter(HostId, Letter),
    /// Nothing listens at that host's address, so there is no need to wait for its silence.
    Gone(HostId),
    /// Answers [`Action::TakeStock`].
    Stock(Round, Stock),
    /// Answers [`Action::Survey`].
    Surveyed(Round, Stock),
    /// Answers [`Action::Start`]: the workers are running, and the disk says so ([`Stock::has_joined`]).
    Started(Round, Pids),
    /// What each of this host's workers has had to do lately.
    Loads(Round, Arc<[Load]>),
    /// Whether this machine has lately kept its workers from running, and if so, what that has cost the run.
    Starved(Round, Option<Duration>),
    /// The workers have cut a checkpoint, and this host is storing its parcel.
    Storing(CheckpointId),
    /// The parcel, with these totals, and this host's pieces up to it are synced here and on all
    /// [`Plan::replicas`]. So are the copies that [`Plan::rows_to_repair`] asks for.
    Stored(CheckpointId, Totals, PieceRange),
    /// Answers [`Action::Record`]: the record is synced.
    Recorded(CheckpointId),
    /// Answers [`Action::Register`].
    Registered(Round, Verdict),
    /// The round can't go on here.
    Trouble(Round, Trouble),
    /// This host has published the run's files, or is done with [`Action::Collect`]. These bytes are
    /// for every host.
    Published(Vec<u8>),
    /// [`Action::Collect`] has failed: this host is to have the run's files, and nobody would send them.
    EmptyHanded,
}

/// Something to do. Actions on the disk must take effect in the order given.
#[derive(Clone, Debug)]
pub enum Action {
    /// Send a letter. It may be lost, late or overtaken.
    Send(HostId, Letter),
    /// List this host's disk.
    TakeStock(Round),
    /// List the shared store.
    Survey(Round),
    /// Load the plan's origin, make its [`Plan::repairs`], link up and start the workers, if this
    /// host has any. Give up on a peer after this much silence.
    Start(Arc<Plan>, Duration),
    /// End the workers and their links.
    Stop,
    /// Ask the workers for a checkpoint.
    Cut {
        /// Whether a `commit` line, a newcomer or a move waits for it. Only a leashed host heeds this.
        is_awaited: bool,
        /// The time of the one before it, if this epoch has cut one.
        after: Option<Time>,
    },
    /// Sync this record to the disk; the plan's leader also syncs it to the shared store.
    Record(Commit),
    /// Remove the parcels that are no longer wanted; the plan's leader, in the shared store too.
    Prune(Retention),
    /// End this host's etcd member, if any, and start one for this seat of this council, if any.
    Sit(Option<(Council, usize)>),
    /// Put the entry into this council's etcd, or the site's, if it [may follow](Entry::may_follow).
    Register(Option<Council>, Entry),
    /// That host says that the run is published, with these bytes. Get the files, if this one is to
    /// have them; the other stays up meanwhile.
    Collect(HostId, Vec<u8>),
    /// Tell the user.
    Announce(Announcement),
    /// The run is over. Others may still need to hear of it, so carry on until [`Action::Exit`].
    End(Ending),
    /// Nothing is left to do.
    Exit,
}

/// What the user is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Announcement {
    /// An epoch's processes are running.
    Started {
        /// Who leads it.
        leader: HostId,
        /// Each member's processes.
        roster: Arc<Vec<(HostId, Pids)>>,
    },
    /// Work goes on from the checkpoint of this time.
    Resumed(Time),
    /// The last commit's checkpoint is lost, and is being computed again.
    Recomputing {
        /// From the checkpoint of this time.
        from: Time,
        /// The time of the lost one.
        to: Time,
    },
    /// A checkpoint is durable.
    Commit(Commit),
    /// Work is about to be divided afresh, though nothing has failed.
    Moving(Move),
    /// Something went wrong, and the run copes.
    Notice(String),
}

/// Why work is moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// These hosts hold the others up, and are relieved of it.
    Relieve(Vec<HostId>),
    /// A host that was relieved is tried again.
    Recall,
    /// Some workers have far more of it than others.
    Uneven,
}

/// Why a round can't go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// A link closed, or a parcel was missing.
    Mishap(String),
    /// A worker was killed or stopped from outside.
    Killed(String),
    /// A failure that may well recur, such as a worker's crash outside any handler.
    Fault(String),
    /// This peer does not answer.
    Unreachable(HostId),
    /// A handler looped or aborted.
    Runaway {
        /// The time of its event.
        time: Time,
        /// What to tell the user, should it happen without speculation too.
        why: String,
    },
    /// A failure that every epoch would meet, such as the end of virtual time.
    Fatal(String),
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With a result or a diagnostic: the bytes of [`Input::Published`].
    Published(Vec<u8>),
    /// With this commit, at or past the time to stop at.
    Reached(Commit),
    /// It can't go on, for this reason.
    Failed(String),
}
