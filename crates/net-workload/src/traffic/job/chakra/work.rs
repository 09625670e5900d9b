//! How much a node has to do, how long that takes, and which of its rank's resources does it.

use warpsim_model::{Bandwidth, Bytes, Invalid, Time};

use super::format::{self, Node};
use super::keys::{ChakraKeys, Flaw};
use crate::host_costs::HostCosts;
use crate::link::{BANDWIDTHS, BIT_PICOSECONDS_PER_BYTE};
use crate::scenario::keys::{Keys, LONGEST_DELAY};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::program::{Resource, Task};

#[derive(Clone, Copy)]
pub struct Work {
    costs: HostCosts,
    element: Bytes,
    memory: Rate,
    storage: Rate,
    needs_flops: bool,
}

#[derive(Clone, Copy)]
struct Rate {
    key: &'static str,
    given: Option<Bandwidth>,
    is_used: bool,
}

impl Rate {
    fn new(key: &'static str, given: Option<Bandwidth>, keys: Keys) -> Result<Self, Invalid> {
        let given = given.map(|rate| keys.within(key, rate, BANDWIDTHS)).transpose()?;
        Ok(Self { key, given, is_used: false })
    }

    /// The picoseconds for so many bytes, unless there are some and the scenario has no rate.
    fn time_for(&mut self, bytes: f64, default: Option<Bandwidth>) -> Option<f64> {
        self.is_used |= bytes > 0.0;
        let time = self.given.or(default).map(|rate| bytes * BIT_PICOSECONDS_PER_BYTE as f64 / rate.0 as f64);
        time.or((bytes == 0.0).then_some(0.0))
    }
}

impl Work {
    pub fn new(given: &ChakraKeys, costs: HostCosts, keys: Keys) -> Result<Self, Invalid> {
        Ok(Self {
            costs,
            element: keys.within("element", given.element.unwrap_or(Bytes(1)), Bytes(1)..=Bytes(1 << 20))?,
            memory: Rate::new("memory_bandwidth", given.memory_bandwidth, keys)?,
            storage: Rate::new("storage_bandwidth", given.storage_bandwidth, keys)?,
            needs_flops: false,
        })
    }

    /// So many times a node's `comm_size`.
    pub fn size(&self, node: &Node, times: u32) -> Result<Bytes, String> {
        let bytes = u128::from(node.required("comm_size")?) * u128::from(self.element.0) * u128::from(times);
        if bytes >> 56 == 0 { Ok(Bytes(bytes as u64)) } else { Err("its `comm_size` is too large".into()) }
    }

    /// The task of a node that does not communicate.
    pub fn local(&mut self, node: &Node) -> Result<Task, Flaw> {
        let picoseconds = match node.duration_micros {
            _ if node.kind == format::INVALID => 0.0,
            0 => self.reckon(node)?,
            micros => micros as f64 * 1e6,
        };
        let time = Time(picoseconds.round() as u64);
        if time > LONGEST_DELAY {
            return Err("it would take over an hour".to_owned().into());
        }
        Ok(match (node.is_on_host()?, node.kind) {
            (true, _) => Task::Occupy(Resource::Host, time),
            (false, format::COMPUTE) => Task::Compute(time),
            (false, _) => Task::Occupy(Resource::Storage, time),
        })
    }

    /// The picoseconds of a node that has no duration: those of its operations or of its bytes, whichever are more.
    fn reckon(&mut self, node: &Node) -> Result<f64, Flaw> {
        let operations = node.number("num_ops")?.unwrap_or(0);
        self.needs_flops |= operations > 0;
        let tensor = node.number("tensor_size")?.unwrap_or(0) as f64 * self.element.0 as f64;
        let moving = if node.kind == format::COMPUTE {
            self.memory.time_for(tensor, self.costs.memory_bandwidth).unwrap_or(0.0)
        } else {
            let bytes = node.file_bytes().map_or(tensor, |bytes| bytes as f64);
            self.storage.time_for(bytes, None).ok_or_else(|| {
                let fix = "give its rate, as in `storage_bandwidth = \"200Gbps\"`";
                Flaw::new(format!("it moves {bytes} bytes, and has no duration"), fix)
                    .of_key(self.storage.key)
            })?
        };
        Ok(moving.max(self.costs.computing(operations as f64)))
    }

    /// Notes the rates that a copy of it has needed.
    pub fn merge(&mut self, other: &Self) {
        self.memory.is_used |= other.memory.is_used;
        self.storage.is_used |= other.storage.is_used;
        self.needs_flops |= other.needs_flops;
    }

    /// Asks for the rates that the trace has needed, and reports those that it has not.
    pub fn check_rates(&self, entry: &mut Blueprint) -> Result<(), Invalid> {
        for rate in
            [&self.memory, &self.storage].into_iter().filter(|rate| rate.given.is_some() && !rate.is_used)
        {
            entry.ignore(rate.key, "no such node of the trace has a size and lacks a duration");
        }
        entry
            .gpu_keys
            .extend((self.memory.is_used && self.memory.given.is_none()).then_some("memory_bandwidth"));
        if self.needs_flops { entry.require_flops() } else { Ok(()) }
    }
}
