//! What hosts say to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointId, CommitDelta, EpochId, Inventory, PieceRange, Retention, RunId, Totals};
use warpsim_model::Time;
use warpsim_partition::Load;

use crate::batch::Progress;
use crate::lease::LeaseTimes;
use crate::parts::{Part, Receipt};
use crate::past::Knowledge;
use crate::plan::History;
use crate::sickness::eviction::{Evictions, Penalty};
use crate::sickness::failure_policy::FailureCounts;
use crate::sickness::lapses::Interruptions;
use crate::{Batch, Ending, Failure, HostId, Location, Pids, Purpose, Roster, RosterVersion, Token};

/// A message between hosts, numbered so that one that was overtaken can be dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) incarnation: u64,
    pub(crate) number: u64,
    /// The sender's [`Node::age`](crate::Node::age).
    pub(crate) age: Duration,
    pub(crate) times: LeaseTimes,
    /// The level of its [crowding](crate::crowding).
    pub(crate) crowding: u8,
    pub(crate) roster: RosterVersion,
    /// The sender's location and address, if it is a guest.
    pub(crate) guest: Option<(Location, String)>,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// From a leader to every host.
    Heartbeat(Box<Heartbeat>),
    /// From a follower to its leader.
    Status(Box<Status>),
    /// The run is over.
    Finished(Ending),
    /// The sender is fetching the run's files, so the receiver is to stay up.
    Fetching,
    /// The sender needs nothing more from the receiver.
    Goodbye,
    /// The sender hears the receiver's heartbeats, though it does not follow it.
    Heard,
    /// The sender's roster, since the receiver has an earlier one.
    Roster(Arc<Roster>),
    Signal(Signal),
    Relayed(EpochId, Relayed),
}

/// What a [relay](crate::relay) passes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Relayed {
    Plan(Part),
    Processes(Arc<Vec<(HostId, Pids)>>),
}

/// What it takes to [find a silent host](crate::silence). None has a bearing on leases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Signal {
    Alive,
    /// The receiver is to say at once that it is alive.
    Probe,
    /// The receiver is to probe this host.
    Silent(HostId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// The leader's [`Status::used`], for whoever succeeds it.
    pub used: Duration,
    pub orders: Orders,
    /// The leader's [`Config::size`](crate::Config::size).
    pub size: usize,
    pub hears_receiver: bool,
    pub participation: Participation,
    /// How much of the receiver's [`Report`] has come.
    pub report: Receipt,
    /// These four grow with the number of hosts, so they go only to those that lack them.
    pub plan: Option<Part>,
    pub processes: Option<Arc<Vec<(HostId, Pids)>>>,
    pub to_record: Option<CommitDelta>,
    pub evictions: Option<Evictions>,
    /// What the [keeper](crate::keeper) wants the receiver to copy, and to keep.
    pub batches: Vec<Batch>,
    pub retention: Option<Retention>,
}

/// The receiver's [part](crate::attendance) in the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Participation {
    None,
    Invited,
    Counted,
}

/// The part of a heartbeat that is sent at once when it changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub claim: Claim,
    pub reach: Reach,
    /// Whether commits need hosts that keep being [paused](crate::pauses).
    pub needs_paused_hosts: bool,
    /// Whether etcd does not answer the leader, so that its followers are to try.
    pub probe_etcd: bool,
    /// The [digest](Evictions::digest) of the evictions, and the leader's own penalty.
    pub evictions: u64,
    pub penalty: Option<Penalty>,
    pub failure_counts: FailureCounts,
    /// How many hosts are to work in the next epoch, whoever leads that.
    pub most_working: Option<usize>,
    /// Why no more do, until the user has been told.
    pub untold_limit: Option<WorkLimit>,
    pub epoch: EpochId,
    pub stage: Stage,
    /// Whether the plan or the list of processes is left to [relays](crate::relay) for now.
    pub is_relayed: bool,
    /// What the authority held, once the epoch is sure not to begin before an announced commit.
    pub latest: Option<Latest>,
    /// Whether it is, and the leader has its own leases.
    pub may_print: bool,
    /// Whether its hosts are enough to commit.
    pub is_durable: bool,
    /// How often in a row the leader has had a line to print and no lease. Followers answer at once, with a longer one each time.
    pub lease_requests: u32,
    pub to_record: Option<CheckpointId>,
    /// It comes without its pieces.
    pub to_announce: Option<CommitDelta>,
}

/// What an authority holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latest {
    pub run: RunId,
    /// It may leave out what the epoch's plan knows already.
    pub time: Time,
    /// Its [generation](crate::Memory::generation_of). The leader adds that, from what the disks remember.
    pub generation: u32,
    /// The run's id in its store, if it has one. The leader adds that too.
    pub in_store: Option<RunId>,
}

/// What keeps a run from giving work to all its hosts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum WorkLimit {
    StolenTime,
    Parts,
    Network,
}

/// Whether the hosts that answer a leader are enough to commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reach {
    /// That has only just changed, or the leader is new.
    #[default]
    Unsettled,
    TooFew,
    Enough,
}

/// Of several leaders, hosts follow the one with the greatest claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// That of its last epoch which could print lines, unless etcd has shut that out.
    pub term: Option<Term>,
    /// Whether it had taken part in an epoch before it began to lead, or has in many view changes. A host that keeps
    /// restarting never has.
    pub is_experienced: bool,
}

/// Orders epochs. Where no majority is needed, two groups may both go on, and the larger is to keep its leader when they meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term {
    pub has_majority: bool,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Stage {
    #[default]
    ViewChange,
    /// Some members lack much of the plan. One that began while others had long to wait for theirs would take them for lost.
    SendingPlan,
    Loading,
    /// All members have begun.
    Running,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    /// These two are sent at once when they change, and the rest waits for the next heartbeat.
    pub activity: Activity,
    pub knowledge: Knowledge,
    /// The time of the last commit that the host knows of.
    pub floor: Time,
    /// For how long it has run, if it was given `--take-over`, and how long ago it heard of a new commit. Pauses count.
    pub take_over_age: Option<Duration>,
    pub commit_age: Option<Duration>,
    /// Whether its [login](crate::login) is steady.
    pub has_steady_login: bool,
    /// The greatest number of any term that it has heard of.
    pub term: u64,
    /// Its [`Config::machine_id`](crate::Config::machine_id).
    pub machine_id: Option<u64>,
    /// For how long its disk has not answered.
    pub disk_silence: Duration,
    /// Whether its disk has yet to make a listing, for any view change, and how long the last one took.
    pub is_listing: bool,
    pub listing_time: Duration,
    /// Whether it has had an [`Input::ListingOutdated`](crate::Input::ListingOutdated) since.
    pub is_listing_outdated: bool,
    /// For how long it has heard of no epoch, from any leader.
    pub without_epoch: Duration,
    /// The last [`Input::Used`](crate::Input::Used).
    pub used: Duration,
    /// The digest of the evictions that it has.
    pub evictions: u64,
    pub interruptions: Interruptions,
    pub measurements: Measurements,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Activity {
    #[default]
    Idle,
    Listing(EpochId),
    /// With the next part of its [`Report`], and how much of the plan has come.
    Listed(EpochId, Part, Receipt),
    /// It can't use the plan, for this reason.
    Refused(EpochId, String),
    Working(EpochId, Work),
}

impl Activity {
    pub fn work_in(&self, epoch: EpochId) -> Option<&Work> {
        match self {
            Self::Working(id, work) if *id == epoch => Some(work),
            _ => None,
        }
    }
}

/// A host's answer in a view change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub inventory: Inventory,
    pub workers: u32,
    pub stolen: u32,
    /// What it knows from its last epoch, if it has had one since it started.
    pub history: Option<History>,
    /// That epoch, with its token.
    pub token: Option<(EpochId, Token)>,
}

/// How far a member has come in its epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Work {
    pub pids: Option<Pids>,
    pub has_processes: bool,
    /// Whether it has told the user where the epoch resumes, and the last commit that it has told of.
    pub has_resumed: bool,
    pub announced: Option<Time>,
    /// Whether another leader's followers may still print, under a lease from this host.
    pub is_bound: bool,
    /// How often it has had a line to print and no lease. The leader answers each time at once.
    pub lease_requests: u32,
    /// The last [`Orders::lease_requests`].
    pub leaders_requests: u32,
    /// Its parts of the checkpoints that are not yet recorded.
    pub stored: BTreeMap<Time, Stored>,
    pub recorded: Option<CheckpointId>,
    /// The last of the keeper's batches for each purpose.
    pub batches: BTreeMap<Purpose, Progress>,
    pub failure: Option<Failure>,
    /// Every peer that it can't reach, or whose files it can't see.
    pub failed_peers: BTreeSet<HostId>,
}

impl Work {
    /// Whether it has no line left to print, if this is the epoch's last commit.
    pub fn has_printed(&self, commit: Option<&CommitDelta>) -> bool {
        self.has_resumed && self.announced >= commit.map(CommitDelta::time)
    }
}

/// One host's part of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    /// The events of its LPs.
    pub totals: Totals,
    /// The table rows that it has stored in this epoch.
    pub rows: PieceRange,
    /// The wall time that saving and packing it has cost its workers.
    pub cost: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub starved: Option<Duration>,
    pub load: Option<Arc<Load>>,
    /// The bytes of state in its latest checkpoint file.
    pub file_bytes: u64,
    /// How long each copy of that file took, or has taken so far.
    pub copy_times: Vec<(HostId, Duration)>,
}
