//! What a host is told when it starts.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_engine::Scaling;
use warpsim_engine::worker::Options;
use warpsim_model::Time;
use warpsim_recovery::{AuthorityKind, Config, HostId, HostsFile, Location, Memory, ProcessorTimes};
use warpsim_runtime::{Job, PausePoint, Simulation, WatchdogLimits};
use warpsim_transport::{Guest, Hosts, Identity, Secret};

use crate::roster::{Edits, roster_of};
use crate::{Completion, build_hash};

/// At least this many machines get work in a run that can't change its number of hosts later, since the forecast may be
/// wrong.
const USED_UNMEASURED: usize = 8;

/// A model of this many pieces has too little work in each to gain from cutting them, which shortens every round.
const MANY_PIECES: usize = 128;

/// Whoever asks for several workers on one core is testing how they interact, so this many run at once in any case.
const FEWEST_SEATS: usize = 2;

/// What all hosts of a run are told alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The scenario.
    pub job: Job,
    /// The run's folder, on each host's own disk.
    pub out: PathBuf,
    /// Workers on all hosts together; by default, one for each core.
    pub workers: Option<usize>,
    /// The cores allotted to each host. With none, hosts share all of their machines'.
    pub cores: Vec<usize>,
    /// How the workers run. Each epoch sets its own cuts and tuning.
    pub options: Options,
    /// For testing: batches between workers are held for a random time up to this.
    pub delay: Duration,
    /// For testing: what keeps the run from ending.
    pub pause_point: Option<PausePoint>,
    /// Wall time between checkpoints. With none, it follows from their cost.
    pub checkpoint_every: Option<Duration>,
    /// Whether old checkpoints stay, for what-ifs.
    pub keeps_checkpoints: bool,
    /// When a worker is given up.
    pub limits: WatchdogLimits,
    /// The URL of a store that all hosts reach, in place of their own disks.
    pub store: Option<String>,
    /// The URLs of the site's etcd. With none, another authority keeps the last commit.
    pub etcd: Vec<String>,
    /// The run's key in etcd. It depends on nothing that a lost disk or another set of hosts would change.
    pub etcd_key: String,
    /// Whether its user has chosen the name in that key.
    pub has_run_name: bool,
    /// Whether to go on though the authority that the disks remember can't be read.
    pub takes_over: bool,
}

/// One host's place in a run.
#[derive(Clone)]
pub struct Place {
    /// Which host it is.
    pub me: HostId,
    /// All hosts and their secret, unless it is the only one.
    pub cluster: Option<(Hosts, Secret)>,
    /// How the run ended, if this host was told when it last ran, and was not given the files.
    pub completion: Option<Completion>,
    /// What its launcher has told it. A host that is started by hand has none.
    pub launch: Option<Launch>,
    /// What that has changed in its hosts file.
    pub edits: Edits,
    /// What that launcher's folder remembers.
    pub launchers_memory: Memory,
    /// What hosts have told that launcher of their processor time.
    pub processor_times: ProcessorTimes,
    /// Who this host is, if no file lists it.
    pub guest: Option<Guest>,
}

/// What a launcher tells its hosts of the run's past.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Launch {
    /// The last commit that it, or an earlier run in its folder, may have announced.
    pub floor: Time,
    /// Whether it has announced a commit since it was started.
    pub has_committed: bool,
    /// The id in its folder. It keeps no record there if its hosts are its children.
    pub run: Option<RunId>,
    /// The id that the folder came with, if it is a copy.
    pub copy_of: Option<RunId>,
    /// Tells this launch from one with other flags, or that began with another hosts file.
    pub name: u64,
}

impl Place {
    /// That of the only host.
    pub fn alone() -> Self {
        Self {
            me: HostId(0),
            cluster: None,
            completion: None,
            launch: None,
            edits: Edits::default(),
            launchers_memory: Memory::default(),
            processor_times: ProcessorTimes::new(),
            guest: None,
        }
    }
}

impl Settings {
    /// The protocol's settings for one host, short of what its disk remembers.
    pub(crate) fn config(
        &self,
        Place { me, cluster, launch, edits, launchers_memory, processor_times, guest, .. }: &Place,
        simulation: &dyn Simulation,
    ) -> Config {
        let hosts = cluster.as_ref().map(|(hosts, _)| hosts);
        let machines = hosts.map_or(vec![*me], Hosts::machines);
        let roster = roster_of(hosts, edits);
        let mut locations = roster.locations.clone();
        let Launch { floor, run, copy_of, .. } = launch.unwrap_or_default();
        let authority = match run {
            _ if !self.etcd.is_empty() => AuthorityKind::Etcd,
            _ if self.store.is_some() => AuthorityKind::Store,
            Some(run) => AuthorityKind::Launcher(run),
            None if launch.is_some() || locations.len() == 1 => AuthorityKind::Disk,
            None => AuthorityKind::Hosts(HostsFile::new(
                roster.lines,
                &Vec::from_iter(locations.values().copied()),
            )),
        };
        if let Some((guest, Hosts(hosts))) = guest.as_ref().zip(hosts) {
            let neighbour = hosts.iter().position(|host| host.name == guest.name);
            let unknown = Location { machine: *me, rack: None };
            locations.insert(*me, neighbour.map_or(unknown, |host| locations[&HostId(host as u32)]));
        }
        Config {
            me: *me,
            locations,
            size: roster.voters.len(),
            roster,
            guests: guest.iter().map(|guest| (guest.id, guest.name.to_string())).collect(),
            machine_id: None,
            incarnation: warpsim_transport::random(),
            workers: self.seats_of(*me, &machines) as u32,
            stolen: warpsim_runtime::stolen_percent(),
            most_working: machines.len(),
            // With messages held up for a test, the rounds say nothing about the machines.
            may_resize: self.workers.is_none() && self.delay.is_zero() && self.pause_point.is_none(),
            layout: simulation.layout().into(),
            outlook: hosts.map(|_| simulation.outlook()).unwrap_or_default().into(),
            authority,
            takes_over: self.takes_over,
            shared_store: self.store.is_some(),
            keeps_checkpoints: self.keeps_checkpoints,
            checkpoint_every: self.checkpoint_every,
            until: self.options.until,
            is_launched: launch.is_some(),
            floor,
            launchers: run.filter(|_| floor > Time::ZERO).into_iter().collect(),
            copy_of,
            memory: launchers_memory.clone(),
            processor_times: processor_times.clone(),
        }
    }

    /// How many hosts get work at first: all that the model has pieces for if the workers were asked for, or else those of the machines that are
    /// expected to be useful on a network with this `round_trip`.
    pub(crate) fn useful_hosts(&self, config: &Config, scaling: &Scaling, round_trip: Duration) -> usize {
        let hosts = config.host_count();
        let machines =
            BTreeSet::from_iter(config.roster.voters.iter().map(|host| config.locations[host].machine)).len();
        if self.workers.is_some() {
            return if scaling.pieces >= MANY_PIECES { hosts.min(scaling.pieces) } else { hosts };
        }
        let useful = scaling.useful_hosts(machines, config.workers as usize * hosts / machines, round_trip);
        hosts.min(useful.max(if config.may_resize { 1 } else { USED_UNMEASURED }) * hosts / machines)
    }

    /// This host's share of the workers that were asked for, if any were. It is one at least, and `spares` have none.
    pub(crate) fn workers_of(&self, me: HostId, hosts: usize, spares: &[HostId]) -> Option<usize> {
        let place = me.index() - spares.iter().filter(|&&spare| spare < me).count();
        self.workers.map(|workers| share(workers, hosts.saturating_sub(spares.len()).max(1), place))
    }

    /// How many of this host's workers run at once: no more than its share of its machine's cores. The work is divided
    /// by that number, and any further workers take turns.
    fn seats_of(&self, me: HostId, machines: &[HostId]) -> usize {
        let neighbours = |hosts: &[HostId]| hosts.iter().filter(|&&at| at == machines[me.index()]).count();
        let cores = self.cores.get(me.index()).copied().unwrap_or_else(|| {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            machines
                .get(..me.index())
                .map_or(cores, |earlier| share(cores, neighbours(machines), neighbours(earlier)))
        });
        self.workers_of(me, machines.len(), &[])
            .map_or(cores, |workers| workers.min(cores.max(FEWEST_SEATS)))
            .max(1)
    }

    /// What all hosts of a run must have in common. A host that differs in any of it is refused.
    pub(crate) fn identity(&self, hosts: &Hosts, launch: Option<Launch>) -> std::io::Result<Identity> {
        // A launcher may change its hosts file.
        let hosts = launch.map_or_else(
            || ("hosts file", blake3::hash(format!("{hosts:?}").as_bytes()).to_string()),
            |launch| ("launcher, or other flags", launch.name.to_string()),
        );
        self.identity_with(
            [hosts].into_iter().chain(self.naming_flags().map(|(flag, _, value)| (flag, value))),
        )
    }

    /// What a guest must have in common with the run that it is to join. It takes all else from the run.
    pub(crate) fn guests_identity(&self) -> std::io::Result<Identity> {
        self.identity_with(
            self.naming_flags()
                .into_iter()
                .filter_map(|(flag, is_given, value)| is_given.then_some((flag, value))),
        )
    }

    /// The flags that tell two runs of one scenario apart, each with whether it was given, and its value.
    fn naming_flags(&self) -> [(&'static str, bool, String); 5] {
        let Self { options, keeps_checkpoints, store, etcd, etcd_key, .. } = self;
        [
            ("--until", options.until.is_some(), format!("{:?}", options.until)),
            ("--keep-checkpoints", *keeps_checkpoints, format!("{:?}", (keeps_checkpoints, &options.cut_at))),
            ("--store", store.is_some(), format!("{store:?}")),
            ("--etcd", !etcd.is_empty(), format!("{etcd:?}")),
            ("--run-name", !etcd_key.ends_with('/'), etcd_key.clone()),
        ]
    }

    fn identity_with(&self, more: impl Iterator<Item = (&'static str, String)>) -> std::io::Result<Identity> {
        let parts = [("build of warpsim", build_hash()?.to_owned()), ("scenario", self.job.fingerprint())];
        Ok(parts.into_iter().chain(more).map(|(what, value)| (what.into(), value)).collect())
    }
}

/// The share of `all` that falls to this `place` among so many. It is one at least.
fn share(all: usize, among: usize, place: usize) -> usize {
    (all / among + usize::from(place < all % among)).max(1)
}
