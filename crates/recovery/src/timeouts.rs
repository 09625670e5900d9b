//! Every wait of the protocol and of a host. They decide how soon a run goes on, and never what it computes.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The time between heartbeats. It grows so that a leader sends at most 500 a second.
pub fn heartbeat(hosts: usize) -> Duration {
    QUICK_HEARTBEAT.max(millis(2) * hosts as u32)
}

/// A host that is silent for this long is suspected. It grows while epochs end without a commit.
pub fn suspicion(hosts: usize) -> Duration {
    millis(200) + heartbeat(hosts) * 3
}

/// What a wait grows by for a host that is crowded by this factor. Among few hosts, [`suspicion`] then grows by that factor.
pub fn for_crowding(factor: u32) -> Duration {
    suspicion(0) * factor.saturating_sub(1)
}

/// Whether these are so many that heartbeats alone would be slow to show a silent one, or to renew a lease.
pub(crate) fn are_many(hosts: usize) -> bool {
    suspicion(hosts) > ANSWER * 2
}

/// The time that a leader allows for this many bytes to reach it, on a slow network.
pub fn to_receive(bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64)
}

/// The time that a host allows for a file of this many bytes to be read or synced, on a slow disk that answers all else.
pub fn for_file(bytes: u64) -> Duration {
    millis(30_000) + Duration::from_micros(bytes)
}

/// The time between the heartbeats of a few hosts, or of two neighbours among many.
pub(crate) const QUICK_HEARTBEAT: Duration = millis(100);
/// Among many hosts, one that is silent to a neighbour for this long is probed, and then has as long again to answer.
pub(crate) const ANSWER: Duration = millis(500);
/// How long a leader leaves a plan or a list of processes to relays.
pub(crate) const RELAY: Duration = millis(1_000);
/// How many times its usual length a wait may stretch to.
pub(crate) const MOST_STRETCH: u32 = 12;
/// The longest time between two inputs, unless the node [may sleep](crate::Node::may_sleep).
pub const TICK: Duration = millis(20);
/// A host that has waited some times as long as this for a core is [crowded](crate::crowding) by that factor, up to this one.
pub const USUAL_WAIT: Duration = millis(25);
pub(crate) const MOST_CROWDING: u32 = 16;
/// That factor halves once there has been no such wait for this long.
pub(crate) const CROWDING: Duration = millis(10_000);
/// A host keeps being paused if that has happened twice within this time.
pub(crate) const PAUSES: Duration = millis(20_000);
/// A link that is silent for this many times the [`suspicion`] timeout is broken.
pub const LINK_FACTOR: u32 = 4;
/// When the leader is lost, each host waits this long for each one before it, and then leads.
pub const SUCCESSION: Duration = millis(40);
/// How long a view change waits for a host's disk. If the host is needed, twice the time of its last listing is added.
pub const INVENTORY: Duration = millis(3_000);
/// A disk that is silent for this long hangs, and its host is left out until it answers.
pub const DISK_HANG: Duration = millis(5_000);
/// So does a disk that answers probes, and has not made a listing or a record in this many times as long. That stretches.
pub const DISK_TASK_FACTOR: u32 = 12;
/// The time between two probes of a host's disk.
pub const DISK_PROBE: Duration = millis(1_000);
/// The pause between two passes in which a host reads its files again, to find damage.
pub const SCRUB: Duration = millis(10_000);
/// How long a host's first epoch waits for the beginning of the first pass.
pub const SCRUB_HEAD_START: Duration = millis(20_000);
/// The least and the most time before a request that the shared store has failed is made again.
pub const STORE_BACKOFF: [Duration; 2] = [millis(100), millis(2_000)];
/// How long a host waits for a shared store that fails, if it has worked before. Otherwise it is [`GIVE_UP`].
pub const STORE_OUTAGE: Duration = millis(900_000);
/// How long a file that one host has put in the shared store may take to be seen by another.
pub const STORE_LAG: Duration = millis(2_000);
/// For this long after it was asked, the shared store's answer lets an epoch print a line.
pub const STORE_LEASE: Duration = millis(1_000);
/// For this long after it has sent a message, its leader's answer lets a follower print a line.
pub const LEASE: Duration = millis(500);
/// A leader's lease lasts while its followers would wait for it, and this long at most.
pub const LONGEST_LEASE: Duration = millis(6_000);
/// A line that is not printed within this time of being decided is dropped, and decided afresh.
pub const PRINTING: Duration = millis(200);
/// A leader that another has overtaken, in etcd or in the store, leaves that one alone for this long.
pub const TURN: Duration = millis(3_000);
/// A leader that its launcher has not answered for this long makes way for a host that it does answer.
pub const LOGIN: Duration = millis(5_000);
/// How long a member may take to begin an epoch, since more of the plan last reached any member.
pub const BEGINNING: Duration = millis(30_000);
/// How long a run that has just started waits for each listed host, before it prints a line with a time.
pub const LISTENING: Duration = millis(40_000);
/// How long `--take-over` waits for hosts that may only be slow to start.
pub const TAKE_OVER: Duration = millis(30_000);
/// The user is told what commits wait for, once they have for this long.
pub const HOLDUP_NOTICE: Duration = millis(3_000);
/// The user is told of a step that takes this long.
pub const WAIT_NOTICE: Duration = millis(5_000);
/// How long a run that is starting waits for one more host, once most are there.
pub const START: Duration = millis(5_000);
/// How long half of the hosts or fewer wait for more, before they go on by themselves.
pub const MINORITY: Duration = millis(10_000);
/// Likewise if all of them have just started, so that the others may well be on their way.
pub const RESTARTED_MINORITY: Duration = millis(30_000);
/// How long hosts that have never taken part wait for the others, and a host for its port.
pub const GIVE_UP: Duration = millis(120_000);
/// However often the leader changes, those four waits last only this many times as long.
pub const NEW_LEADERS_FACTOR: u32 = 3;
/// A new host is admitted once it has waited this long, times the number of working hosts. By then the work that it
/// could have done is worth a new epoch.
pub const ADMISSION: Duration = millis(400);
/// It waits no longer than this, or than so many times what its epoch took to start.
pub(crate) const LONGEST_ADMISSION: (Duration, u32) = (millis(5_000), 5);
/// While failures are so frequent that a move would hardly pay, it waits this long for the next recovery to take it in.
pub(crate) const ADMISSION_UNDER_CHURN: Duration = millis(8_000);
/// The least and the most time between checkpoints, unless the user sets it.
pub const CHECKPOINT_INTERVAL: [Duration; 2] = [millis(500), millis(60_000)];
/// The longest that an epoch works before a checkpoint that is overdue, or whose cost is not yet known.
pub const FIRST_CHECKPOINT: Duration = millis(1_000);
/// Likewise if its cost is known, and the last epoch has had one.
pub const FIRST_CHECKPOINT_INFORMED: Duration = millis(2_000);
/// How long a lone host works before a checkpoint whose cost is not yet known.
pub const FIRST_CHECKPOINT_ALONE: Duration = millis(5_000);
/// How long a checkpoint that has been asked for, and is not yet recorded, keeps the next from being asked for.
pub const CHECKPOINT_REQUEST: Duration = millis(10_000);
/// How long a run that is stopping takes no further checkpoint: after the line of the one that it has taken for that, and at most.
pub const STOP_AT_CHECKPOINT: [Duration; 2] = [millis(500), millis(8_000)];
/// The least and the most time before the keeper orders a copy again that has failed.
pub(crate) const COPY_RETRY: [Duration; 2] = [millis(500), millis(30_000)];
/// How long the commit at `--until` may wait for hosts or for the authority: in one epoch, and in all.
pub const LAST_COMMIT: [Duration; 2] = [millis(60_000), millis(300_000)];
/// How long a host is first left out for being slow, and how long an offence is remembered.
pub const EVICTION: Duration = millis(30_000);
/// How long a leader remembers that a host has lost touch with it. That is rare once timeouts have stretched.
pub const LAPSE: Duration = millis(120_000);
/// How long a host is first left out for making epochs fail.
pub const QUARANTINE: Duration = millis(5_000);
/// How long a failure counts against its hosts, if commits can't do without all that are under suspicion.
pub const EVIDENCE: Duration = millis(120_000);
/// How long one request to etcd may take. It grows while requests fail.
pub const ETCD_REQUEST: Duration = millis(700);
/// The pause after a request to etcd has failed.
pub const ETCD_RETRY: Duration = millis(40);
/// The time between a follower's requests to etcd, while the leader's fail.
pub const ETCD_PROBE: Duration = millis(3_000);
/// For this long after it was asked, the site's etcd's answer lets an epoch print lines.
pub const ETCD_LEASE: Duration = millis(1_000);
/// If it is slow to answer, the lease may be this much longer at most.
pub const ETCD_ALLOWANCE: Duration = millis(30_000);
/// How long a host that is to leave tries to hand over.
pub const HAND_OVER: Duration = millis(60_000);
/// How long a host that is done stays up for another that has yet to hear of it, or to fetch the files.
pub const LINGER: Duration = millis(10_000);
/// If a host's copy of the run's files gets no further for this long, another host makes one too.
pub const KEEPER: Duration = millis(20_000);
/// How long a host waits for a link to copy a file on, and for its last writes when it exits.
pub const TRANSFER: Duration = millis(10_000);
/// How long a host waits for the next part of a published table, and for its disk to take it.
pub const TABLE_CHUNK: Duration = millis(60_000);
