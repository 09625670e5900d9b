//! What a host knows before it has talked to any other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::RunId;
use warpsim_model::{Segment, Time};
use warpsim_partition::Outlook;

use crate::{AuthorityKind, HostId, HostsFile, Location, Memory, Roster};

/// On how many machines each file of a commit is kept.
pub const COPIES: usize = 3;

/// How far apart some copies are: on how many hosts, machines and racks, each counted only as far as a commit needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread(usize, usize, usize);

impl Spread {
    /// That of one copy on each of the hosts that are in these places.
    pub(crate) fn of(locations: impl Iterator<Item = Location>) -> Self {
        let (mut hosts, mut machines, mut racks) = (0, BTreeSet::new(), BTreeSet::new());
        for Location { machine, rack } in locations {
            hosts += 1;
            machines.insert(machine);
            racks.extend(rack);
            if machines.len() >= COPIES && racks.len() > 1 {
                break;
            }
        }
        Self(hosts.min(COPIES), machines.len().min(COPIES), racks.len().min(2))
    }

    pub(crate) fn racks(self) -> usize {
        self.2
    }

    pub(crate) fn covers(self, wanted: Self) -> bool {
        self.0 >= wanted.0 && self.1 >= wanted.1 && self.2 >= wanted.2
    }
}

impl HostsFile {
    /// That of hosts in these places, whose lines have this hash.
    pub fn new(lines: u64, locations: &[Location]) -> Self {
        let machines = BTreeSet::from_iter(locations.iter().map(|at| at.machine)).len();
        Self { lines, hosts: locations.len(), machines }
    }
}

/// The processor time that each incarnation of each host has used.
pub type ProcessorTimes = BTreeMap<(HostId, u64), Duration>;

/// One host's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This host.
    pub me: HostId,
    /// The latest roster that it has heard of.
    pub roster: Arc<Roster>,
    /// Where each host is. Unlike the roster's, these allow for guests, and for hosts that have turned out to share a machine.
    pub locations: BTreeMap<HostId, Location>,
    /// The addresses of the *guests*: the hosts that have joined, though no file has ever listed them.
    pub guests: BTreeMap<HostId, String>,
    /// How many hosts the leader has to keep in touch with. Timeouts go by this.
    pub size: usize,
    /// What this host's machine calls itself. Hosts that give the same are on one machine, whatever their addresses.
    pub machine_id: Option<u64>,
    /// A random number, drawn anew each time the host starts.
    pub incarnation: u64,
    /// How many workers this host runs at once.
    pub workers: u32,
    /// How much time other VMs have taken from this host's machine, as a percentage of the time that it has run.
    pub stolen: u32,
    /// How many hosts may have work at first. Any more are *spares*, which keep copies and stand in for those that fail.
    pub most_working: usize,
    /// Whether that number is to change if the rounds show that another would be quicker.
    pub may_resize: bool,
    /// The model's LPs, as they may be divided.
    pub layout: Arc<[Segment]>,
    /// What else the model can tell of good partitions.
    pub outlook: Arc<Outlook>,
    /// Where the run's last commit is kept.
    pub authority: AuthorityKind,
    /// Whether to go on though the authority that the disks remember can't be read.
    pub takes_over: bool,
    /// Whether checkpoints go to one store that all hosts reach, and not to the hosts' disks.
    pub shared_store: bool,
    /// Whether old checkpoints stay.
    pub keeps_checkpoints: bool,
    /// Wall time between checkpoints. With none, it follows from their cost.
    pub checkpoint_every: Option<Duration>,
    /// The virtual time to stop at.
    pub until: Option<Time>,
    /// Whether a launcher has started this host, and prints its lines.
    pub is_launched: bool,
    /// The last commit that the launcher, or any folder on this host's disk, had recorded when this host started.
    pub floor: Time,
    /// The launchers' folders whose records are in that, unless they have none.
    pub launchers: BTreeSet<RunId>,
    /// The id of the launcher's folder of which this launcher's is a copy.
    pub copy_of: Option<RunId>,
    /// What the hosts' folders on its disk remember.
    pub memory: Memory,
    /// Those that its launcher had been told of when this host started.
    pub processor_times: ProcessorTimes,
}

impl Config {
    /// How many hosts are listed.
    pub fn host_count(&self) -> usize {
        self.roster.voters.len()
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = HostId> + Clone {
        self.roster.voters.iter().copied()
    }

    pub(crate) fn is_voter(&self, host: HostId) -> bool {
        self.roster.voters.contains(&host)
    }

    pub(crate) fn votes(&self, hosts: impl IntoIterator<Item = HostId>) -> usize {
        hosts.into_iter().filter(|&host| self.is_voter(host)).count()
    }

    /// Whether an epoch of these hosts may commit. Where records must be found again, only those of listed hosts count.
    pub(crate) fn can_commit(&self, hosts: impl Iterator<Item = HostId>) -> bool {
        let hosts = Vec::from_iter(hosts);
        (!self.authority.needs_majority() || self.are_most(hosts.iter().copied()))
            && self.is_durable_on(hosts)
    }

    /// Whether several hosts print the run's lines. A launcher prints them all, and drops any that comes late.
    pub(crate) fn needs_leases(&self) -> bool {
        !self.is_launched && self.locations.len() > 1
    }

    /// Whether a leader needs a lease even so: other hosts may go on without it, and without its launcher.
    pub(crate) fn leader_needs_lease(&self) -> bool {
        self.locations.len() > 1 || !self.authority.needs_majority()
    }

    pub(crate) fn is_majority(&self, hosts: usize) -> bool {
        hosts * 2 > self.host_count()
    }

    /// Whether these include most of the listed hosts.
    pub(crate) fn are_most(&self, hosts: impl IntoIterator<Item = HostId>) -> bool {
        self.is_majority(self.votes(hosts))
    }

    /// How many hosts lose their records, at most, if this many machines lose their disks.
    pub(crate) fn most_hosts_on(&self, machines: usize) -> usize {
        let mut hosts = BTreeMap::<_, usize>::new();
        self.hosts().for_each(|host| *hosts.entry(self.locations[&host].machine).or_default() += 1);
        let mut hosts = Vec::from_iter(hosts.into_values());
        hosts.sort_unstable();
        hosts.iter().rev().take(machines).sum()
    }

    /// Whether a file on these hosts has the copies that a commit needs: on three machines in two racks, or on as many as the
    /// run has.
    pub(crate) fn is_durable_on(&self, hosts: impl IntoIterator<Item = HostId>) -> bool {
        self.shared_store || self.is_spread_out(hosts)
    }

    /// Whether copies on these hosts are as far apart as the run's hosts allow.
    pub fn is_spread_out(&self, hosts: impl IntoIterator<Item = HostId>) -> bool {
        self.spread(hosts).covers(self.spread(self.hosts()))
    }

    /// Goes by this roster from now on. What is known of shared machines stays.
    pub fn adopt(&mut self, roster: Arc<Roster>) {
        for (&host, listed) in &roster.locations {
            let known = self.locations.get(&listed.machine).copied();
            self.locations.entry(host).or_insert(known.unwrap_or(*listed));
        }
        // A line that is gone no longer says where its machine is.
        let racks = BTreeMap::from_iter(
            roster
                .voters
                .iter()
                .rev()
                .map(|host| (self.locations[host].machine, roster.locations[host].rack)),
        );
        self.locations.values_mut().for_each(|at| at.rack = racks.get(&at.machine).copied().flatten());
        (self.size, self.roster) = (self.size.max(roster.voters.len()), roster);
    }

    /// Takes note that two hosts are on one machine. Returns whether that is news.
    pub fn join_machines(&mut self, hosts: [HostId; 2]) -> bool {
        let mut both = hosts.map(|host| self.locations[&host]);
        both.sort_by_key(|at| at.machine);
        let [first, second] = both;
        if first.machine == second.machine {
            return false;
        }
        // A line that is gone names no rack.
        let joined = Location { rack: first.rack.or(second.rack), ..first };
        let are_joined = |at: &&mut Location| at.machine == first.machine || at.machine == second.machine;
        self.locations.values_mut().filter(are_joined).for_each(|at| *at = joined);
        true
    }

    /// How far apart copies on these hosts are. Those that are not listed may be gone at the next start, so they never count.
    pub fn spread(&self, hosts: impl IntoIterator<Item = HostId>) -> Spread {
        Spread::of(hosts.into_iter().filter(|&host| self.is_voter(host)).map(|host| self.locations[&host]))
    }
}
