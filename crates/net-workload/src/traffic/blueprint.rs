//! What a traffic pattern is built from, besides its own keys.

use std::cell::{Cell, RefCell};

use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Random, Time};

use super::entries::Entry;
use super::members::Members;
use super::selection::{Pool, Selection};
use super::volume::{Cost, LONGEST};
use super::workload::Sequencing;
use crate::host_costs::HostCosts;
use crate::ids::{EndpointId, EntryId};
pub use crate::layout::numbering::Numbering;
use crate::layout::placement::Placement;
use crate::layout::servers::Servers;
use crate::link::{BIT_PICOSECONDS_PER_BYTE, Links};
use crate::reduction::{Group, TreeId};
use crate::scenario::keys::Keys;
use crate::topology::Topology;

/// What traffic needs to know of the network that carries it.
#[derive(Clone, Copy)]
#[doc(hidden)]
pub struct Fabric<'a> {
    pub topology: &'a dyn Topology,
    pub placement: &'a Placement,
    pub pool: &'a Pool<'a>,
    /// The entry's number, and the groups of all entries so far that reduce in the network.
    pub reducing: (EntryId, &'a RefCell<Vec<Group>>),
    pub links: &'a Links,
    /// Of an endpoint with the scenario's own links, over all planes.
    pub bandwidth: Bandwidth,
    pub servers: &'a Servers,
    pub host: &'a HostCosts,
    /// The topology's `dimensions`, if it has that key.
    pub lattice: Option<&'a [u64]>,
    /// `topology.kind`.
    pub kind: &'a str,
    pub mtu: u32,
    pub header: u32,
    pub acknowledges: bool,
    pub has_connections: bool,
}

/// When a traffic entry begins, and where it runs.
#[derive(PartialEq)]
#[doc(hidden)]
pub struct Scope {
    /// The entry that it follows, from whose end its start then counts.
    pub after: Option<usize>,
    pub start: Time,
    /// That of what it draws at time zero, unless those are the endpoints' own random numbers.
    pub seed: Option<u64>,
    /// Its `endpoints`, and then those that its other keys select.
    pub selections: Vec<Members>,
}

/// One `[[traffic]]` entry, with what all kinds have in common already checked.
pub struct Blueprint<'a> {
    /// For checking the values of the entry's keys.
    pub keys: Keys<'a>,
    /// Its `endpoints`.
    pub members: Members,
    /// Whether the scenario says how many those are.
    pub(super) is_counted: bool,
    /// Its `start`.
    pub start: Time,
    /// Its own random numbers, for what all endpoints must agree on.
    pub random: Random,
    /// For reading files, and for warnings.
    pub inputs: &'a mut dyn Inputs,
    name: Option<String>,
    fabric: Fabric<'a>,
    #[doc(hidden)]
    pub scope: Scope,
    /// Whether it has asked for the host's costs, as every job does.
    pub is_job: Cell<bool>,
    /// The keys of `[host]` about a GPU that it has read.
    #[doc(hidden)]
    pub gpu_keys: Vec<&'static str>,
    /// Whether its kind lets an endpoint have several ranks, and the key to blame if one has them all the same.
    may_share: Cell<bool>,
    sharing_key: String,
}

impl<'a> Blueprint<'a> {
    #[doc(hidden)]
    pub fn new(keys: Keys<'a>, entry: Entry, fabric: Fabric<'a>, inputs: &'a mut dyn Inputs) -> Self {
        let Entry { name, start, members, is_counted, after, sharing_key, random, seed } = entry;
        let scope = Scope { after, start, seed, selections: vec![members.clone()] };
        let (is_job, gpu_keys, may_share) = Default::default();
        Self {
            keys,
            members,
            is_counted,
            start,
            random,
            inputs,
            name,
            fabric,
            scope,
            is_job,
            gpu_keys,
            sharing_key,
            may_share,
        }
    }

    /// What sentences call the entry: its `name`, or its number.
    pub fn label(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.keys.0.replace('.', " "))
    }

    /// The endpoints that one of the pattern's own keys selects.
    pub fn selection(&mut self, key: &str, given: &Selection) -> Result<Members, Invalid> {
        let mut pool = self.fabric.pool.clone();
        self.scope.selections.iter().for_each(|earlier| pool.take(earlier));
        self.select(&pool, key, given)
    }

    /// Likewise for a key that selects some of the entry's own `endpoints`.
    pub(super) fn subset(&mut self, key: &str, given: &Selection) -> Result<Members, Invalid> {
        if self.members.count == self.numbering().count() {
            return self.selection(key, given);
        }
        let mut pool = self.fabric.pool.only(&self.members);
        self.scope.selections[1..].iter().for_each(|earlier| pool.take(earlier));
        let subset = self.select(&pool, key, given)?;
        if let Some(outside) = subset.iter().find(|&endpoint| self.members.rank_of(endpoint).is_none()) {
            let problem =
                format!("{} is not among `endpoints`", self.fabric.placement.names.endpoint(outside));
            return Err(self.keys.invalid(
                key,
                problem,
                "select some of those, by their numbers in the network",
            ));
        }
        Ok(subset)
    }

    fn select(&mut self, pool: &Pool, key: &str, given: &Selection) -> Result<Members, Invalid> {
        let path = format!("{}.{key}", self.keys.0);
        let members = pool.select(given, Keys(&path), &mut self.random, self.inputs)?;
        require_one_rank_each(&members, Keys(&path), given.listing_key())?;
        self.scope.selections.push(members.clone());
        Ok(members)
    }

    pub(super) fn allow_shared_endpoints(&self) {
        self.may_share.set(true);
    }

    #[doc(hidden)]
    pub fn check_shared_endpoints(&self) -> Result<(), Invalid> {
        if self.may_share.get() {
            Ok(())
        } else {
            require_one_rank_each(&self.members, self.keys, &self.sharing_key)
        }
    }

    /// Refuses an `after` that the entry's own pattern, or the `earlier` one that it names, can't keep to.
    pub fn check_after(&self, own: Sequencing, earlier: impl Fn(usize) -> Sequencing) -> Result<(), Invalid> {
        let problem = match self.scope.after {
            Some(_) if own == Sequencing::Neither => {
                "this entry goes by the clock, so it can't follow another".into()
            }
            Some(it) if earlier(it) != Sequencing::Both => {
                format!("an endpoint can't tell when traffic.{it} has finished")
            }
            _ => return Ok(()),
        };
        Err(self.keys.invalid(
            "after",
            problem,
            "use `start` alone, or give a stream `messages` in place of its `duration`",
        ))
    }

    /// The topology's `dimensions`, if it has them and all its endpoints take part.
    pub(super) fn lattice(&self) -> Option<&[u64]> {
        self.fabric.lattice.filter(|_| self.members.count == self.fabric.topology.shape().endpoints)
    }

    /// The topology's `dimensions` and `kind`, if each of its routers has one endpoint.
    pub(super) fn chips(&self) -> Option<(&'a [u64], &'a str)> {
        let endpoints = u64::from(self.numbering().count());
        let dimensions = self.fabric.lattice.filter(|it| it.iter().product::<u64>() == endpoints)?;
        Some((dimensions, self.fabric.kind))
    }

    pub(super) fn numbering(&self) -> &'a Numbering {
        &self.fabric.placement.numbering
    }

    pub(super) fn servers(&self) -> &'a Servers {
        self.fabric.servers
    }

    /// Has the switches make a tree for ranks at these endpoints.
    pub(super) fn ask_for_tree(&self, endpoints: Vec<EndpointId>) -> TreeId {
        let (entry, mut groups) = (self.fabric.reducing.0, self.fabric.reducing.1.borrow_mut());
        groups.push(Group { entry, endpoints });
        TreeId(groups.len() as u32 - 1)
    }

    pub(super) fn host_costs(&self) -> &'a HostCosts {
        self.is_job.set(true);
        self.fabric.host
    }

    /// For an entry that gives its computations as counts of operations.
    pub(super) fn require_flops(&mut self) -> Result<(), Invalid> {
        self.gpu_keys.push("flops");
        let problem =
            format!("{} counts the operations that it computes, so it needs their rate", self.keys.0);
        let fix = "give it, as in `host.flops = 4e14`, or `inf` if computing is to take no time";
        self.fabric.host.flops.map(drop).ok_or_else(|| Invalid::new("host.flops", problem, fix))
    }

    pub(super) fn gpu_memory(&mut self) -> Option<Bytes> {
        self.gpu_keys.push("memory");
        self.fabric.host.memory
    }

    /// The endpoint that one of its keys names.
    pub fn endpoint(&self, key: &str, number: u64) -> Result<EndpointId, Invalid> {
        self.fabric.placement.numbering.named(self.keys, key, Some(number))
    }

    /// Tells the designer that one of its keys has no effect. `reason` is a clause that can follow "because".
    pub fn ignore(&mut self, key: &str, reason: &str) {
        self.inputs.ignore(&format!("{}.{key}", self.keys.0), reason);
    }

    /// `transport.mtu`.
    pub fn mtu(&self) -> Bytes {
        Bytes(self.fabric.mtu.into())
    }

    /// `transport.header`.
    pub fn header(&self) -> Bytes {
        Bytes(self.fabric.header.into())
    }

    /// Whether the transport acknowledges packets.
    pub fn acknowledges(&self) -> bool {
        self.fabric.acknowledges
    }

    /// Whether a NIC has connections, which take turns at its link.
    pub(super) fn has_connections(&self) -> bool {
        self.fabric.has_connections
    }

    /// The fastest endpoint's bandwidth over all planes, or `host.bandwidth` if that is less. Every [`Cost`] is reckoned at it.
    pub fn given_bandwidth(&self) -> Bandwidth {
        self.fabric.bandwidth
    }

    /// Of an endpoint's own links together.
    pub fn bandwidth_of(&self, endpoint: EndpointId) -> Bandwidth {
        self.fabric.placement.bandwidth_of(endpoint, self.fabric.topology, self.fabric.links)
    }

    /// The mean and the greatest of those bandwidths, among some endpoints.
    pub(super) fn bandwidths(&self, endpoints: impl Iterator<Item = EndpointId>) -> Option<[Bandwidth; 2]> {
        let (mut count, mut sum, mut most) = (0, 0, Bandwidth(0));
        let compared = if self.fabric.links.mixed { usize::MAX } else { 1 };
        for bandwidth in endpoints.take(compared).map(|endpoint| self.bandwidth_of(endpoint)) {
            (count, sum, most) = (count + 1, sum + u128::from(bandwidth.0), most.max(bandwidth));
        }
        Some([Bandwidth(sum.checked_div(count)? as u64), most])
    }

    /// No message may be larger.
    pub fn largest_message(&self) -> Bytes {
        self.mtu() * (1 << 31)
    }

    /// What a message of this size takes.
    pub fn cost(&self, size: Bytes) -> Cost {
        self.cost_of(size.0 as f64, size.0.div_ceil(self.mtu().0) as f64)
    }

    /// What so much payload takes, in so many packets.
    pub fn cost_of(&self, payload: f64, packets: f64) -> Cost {
        let bytes = payload + packets * f64::from(self.fabric.header);
        Cost { packets, wire_time: bytes * BIT_PICOSECONDS_PER_BYTE as f64 / self.given_bandwidth().0 as f64 }
    }

    /// The end of the pattern, if one endpoint can send so many packets and go on for so many picoseconds.
    /// If it can't, `key` is blamed.
    pub fn end(&self, key: &str, packets: f64, duration: f64) -> Result<Time, Invalid> {
        if packets > u32::MAX.into() {
            let problem = format!("an endpoint would send {packets:.0} packets");
            return Err(self.keys.invalid(key, problem, format!("one can send {} at most", u32::MAX)));
        }
        if duration > LONGEST.0 as f64 {
            let problem = format!(
                "this traffic would last {:.0} hours of virtual time, and an entry may last {}",
                duration / 3.6e15,
                LONGEST.0 / 3_600_000_000_000_000
            );
            return Err(self.keys.invalid(key, problem, "send less, or send it faster"));
        }
        Ok(self.start + Time(duration as u64))
    }
}

fn require_one_rank_each(members: &Members, keys: Keys, key: &str) -> Result<(), Invalid> {
    let mut ranks = 0..if members.slots().are_several() { members.count } else { 0 };
    ranks.find(|&rank| members.slot_of(rank) > 0).map_or(Ok(()), |rank| {
        let problem = format!("{:?} takes part twice", members.at(rank));
        Err(keys.invalid(key, problem, "in this kind of traffic, an endpoint has just one rank"))
    })
}
