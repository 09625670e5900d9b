//! What a host knows before it has talked to any other.

use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::HostId;
use warpsim_model::{Segment, Time};

use crate::Registry;
use crate::plan::COPIES;

/// One host's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This host.
    pub me: HostId,
    /// For each host, the first host on its machine. Copies go to different machines.
    pub machines: Vec<HostId>,
    /// A random number, drawn anew each time the host starts.
    pub incarnation: u64,
    /// How many workers this host runs.
    pub workers: u32,
    /// The model's LPs, as they may be divided.
    pub layout: Arc<[Segment]>,
    /// Where epochs and commits are registered.
    pub registry: Registry,
    /// Whether checkpoints go to one store that all hosts reach, and not to the hosts' disks.
    pub shared_store: bool,
    /// Wall time between checkpoints.
    pub checkpoint_every: Duration,
    /// The virtual time to stop at.
    pub until: Option<Time>,
    /// How long to wait for what.
    pub timing: Timing,
}

impl Config {
    pub(crate) fn hosts(&self) -> usize {
        self.machines.len()
    }

    pub(crate) fn majority(&self) -> usize {
        self.hosts() / 2 + 1
    }

    /// How many hosts, all of which have just started, are sure to know of every announced commit even
    /// if two disks were lost: so many that three of them are in any majority. A shared store knows itself.
    pub(crate) fn cold_quorum(&self) -> usize {
        if self.shared_store {
            self.majority()
        } else {
            self.hosts().min(self.hosts() - self.majority() + COPIES)
        }
    }
}

/// The protocol's waits. They decide how soon a run goes on, and never what it computes.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Between messages to a leader or a follower, when there is nothing new to say.
    pub heartbeat: Duration,
    /// A host that is silent for this long is lost. It stretches while epochs keep failing.
    pub silence: Duration,
    /// While hosts arrive at shorter intervals than this, more are expected.
    pub lull: Duration,
    /// How long a run that is starting waits for one more host, once it has a majority.
    pub grace: Duration,
    /// How long survivors who are no majority wait, before they go on without announcing.
    pub patience: Duration,
    /// How long too few hosts wait for more, when those may well be on their way.
    pub solitude: Duration,
    /// How long hosts that have never taken part in the run wait for a majority.
    pub give_up: Duration,
}

impl Timing {
    /// Waits that keep the leader's heartbeats under 400 a second each way.
    pub fn for_hosts(hosts: usize) -> Self {
        let heartbeat = (Duration::from_micros(2500) * hosts as u32).max(Duration::from_millis(200));
        Self {
            heartbeat,
            silence: Duration::from_millis(600) + heartbeat * 3,
            lull: Duration::from_millis(200) + heartbeat,
            grace: Duration::from_secs(4) + heartbeat * 5,
            patience: Duration::from_secs(8) + heartbeat * 10,
            solitude: Duration::from_secs(30),
            give_up: Duration::from_secs(120),
        }
    }
}
