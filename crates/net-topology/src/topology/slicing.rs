//! How the ports that lead down in a tree are grouped into *slices*, which are LPs of their own.
//!
//! ```text
//!        ┌ parent ┐   ┌ parent ┐        each parent's LP keeps only its ports that lead up
//!         │      ╲     ╱      │
//!       ┌─┴───────┴┐ ┌┴───────┴─┐       a slice has the ports of several parents that lead to one child,
//!       │  slice   │ │  slice   │       and lies in that child's segment
//!       └──child───┘ └──child───┘
//! ```
//!
//! So a packet between two children of one host never leaves that host, wherever their parents are. Its sender works out
//! which output it will take at the parent, and sends it to the slice that has that. `journal/switch-slices.md` has the reasons.

use std::ops::Range;

use foldhash::HashMap;
use warpsim_model::{LpId, PORTS};

use super::fork::Fork;
use super::wiring::{Topology, Wire};
use crate::ids::{PortId, RouterId};

/// Switches stay whole if they have so many inputs that a slice could not have this many outputs.
const LEAST_OUTPUTS: u16 = 8;

/// The far ends of some of a child's ports that lead up.
#[derive(Clone)]
pub struct Slice {
    pub lp: LpId,
    pub child: RouterId,
    pub ports: Range<u16>,
}

/// A switch whose ports that lead down are in slices.
pub struct Parent {
    pub router: RouterId,
    pub fork: Fork,
    /// The lowest LP of its slices, and the highest.
    pub slices: [LpId; 2],
    /// Where its children's slices begin in [`Slicing::targets`], and which of their outputs is its first.
    first_target: u32,
    first_output: u16,
    /// A bit for each of its ports that is ever held to be dead. Ports that are 64 apart share one.
    mortal_ports: u64,
}

impl Parent {
    /// It is false if a `port` is never held to be dead. Most parents need not ask which port that is.
    #[inline(always)]
    pub fn may_lose(&self, port: impl FnOnce() -> PortId) -> bool {
        self.mortal_ports != 0 && self.mortal_ports & bit_of(port()) != 0
    }
}

#[inline(always)]
fn bit_of(port: PortId) -> u64 {
    1_u64.rotate_left(port.0.into())
}

pub struct Slicing {
    /// An event's port at a slice is the parent's input in so many bits, and the slice's output above those.
    pub input_bits: u32,
    /// By ascending LP.
    pub slices: Vec<Slice>,
    parents: Vec<Parent>,
    /// By LP: a place in `parents`, or one past its end.
    parent_places: Vec<u32>,
    /// Parents with the same children share their lists.
    targets: Vec<LpId>,
}

impl Slice {
    /// The parent and its port that one of the slice's outputs is.
    pub fn origin(&self, output: PortId, topology: &dyn Topology) -> Wire {
        wire(topology, self.child, (self.ports.start + output.0).into())
    }
}

fn wire(topology: &dyn Topology, router: RouterId, port: u32) -> Wire {
    topology.wire(router, PortId(port as u16)).expect("all of a tree's ports are wired")
}

impl Slicing {
    /// One with no slices yet, if the topology is a tree that can have any.
    pub fn new(topology: &dyn Topology) -> Option<Self> {
        let shape = topology.shape();
        let input_bits = u32::from(shape.most_ports).next_power_of_two().ilog2();
        let outputs = u32::from(PORTS) >> input_bits;
        let mut forks = (0..shape.routers).map(|router| topology.fork(RouterId(router)));
        let is_possible = outputs >= LEAST_OUTPUTS.into()
            && forks.all(|fork| fork.is_some_and(|fork| fork.ports_to_child <= outputs))
            && (1..=u64::from(LpId::LIMIT - shape.routers - shape.endpoints)).contains(&shape.links);
        let (slices, parents, parent_places, targets) = Default::default();
        is_possible.then_some(Self { input_bits, slices, parents, parent_places, targets })
    }

    /// Makes the slices of a `child` the LPs from `first` on, and returns how many there are.
    pub fn add(&mut self, child: RouterId, first: LpId, topology: &dyn Topology) -> u32 {
        let ports_up = topology.fork(child).map_or(0, |fork| fork.ports_up) as u16;
        let Some(above) = (ports_up > 0).then(|| topology.fork(wire(topology, child, 0).router)).flatten()
        else {
            return 0;
        };
        // Parallel cables stay together.
        let (most, cables) = (PORTS >> self.input_bits, above.ports_to_child as u16);
        let (outputs, before) = (most - most % cables, self.slices.len());
        let runs = (0..ports_up).step_by(outputs.into()).map(|start| start..ports_up.min(start + outputs));
        self.slices.extend(runs.zip(first.0..).map(|(ports, lp)| Slice { lp: LpId(lp), child, ports }));
        (self.slices.len() - before) as u32
    }

    /// Finds each parent's slices, once all so many `lps` are placed.
    pub fn link(&mut self, lps: u32, lp_of: impl Fn(RouterId) -> LpId, topology: &dyn Topology) {
        let mut lists = HashMap::default();
        self.parent_places = vec![u32::MAX; lps as usize];
        for router in (0..topology.shape().routers).map(RouterId) {
            let Some(fork) = topology.fork(router).filter(|fork| fork.leaves > 0) else { continue };
            let downwards =
                (fork.ports_up..topology.ports(router).into()).step_by(fork.ports_to_child as usize);
            let (targets, outputs): (Vec<_>, Vec<_>) = downwards
                .map(|port| wire(topology, router, port))
                .filter_map(|far| self.output_to(lp_of(far.router), far))
                .unzip();
            assert!(outputs.iter().all(|&it| it == outputs[0]), "a tree's children are not wired alike");
            let slices = [targets.iter().min(), targets.iter().max()].map(|lp| *lp.expect("it has children"));
            let first_target = *lists.entry(targets).or_insert_with_key(|targets| {
                self.targets.extend(targets);
                (self.targets.len() - targets.len()) as u32
            });
            self.parent_places[lp_of(router).index()] = self.parents.len() as u32;
            self.parents.push(Parent {
                router,
                fork,
                slices,
                first_target,
                first_output: outputs[0].0,
                mortal_ports: 0,
            });
        }
    }

    /// Takes the `ports` that will ever be held to be dead.
    pub fn expect_dead_ports(&mut self, ports: impl Iterator<Item = (RouterId, PortId)>) {
        let mut by_router = HashMap::<_, u64>::default();
        ports.for_each(|(router, port)| *by_router.entry(router).or_default() |= bit_of(port));
        for parent in &mut self.parents {
            parent.mortal_ports = by_router.get(&parent.router).copied().unwrap_or(0);
        }
    }

    /// The slice and its output that send to a child's port, which must lead up. The child has this `lp`.
    pub fn output_to(&self, lp: LpId, Wire { router, port, .. }: Wire) -> Option<(LpId, PortId)> {
        let mut later = self.slices[self.before(lp)..].iter();
        let slice = later.find(|slice| slice.child == router && slice.ports.contains(&port.0))?;
        Some((slice.lp, PortId(port.0 - slice.ports.start)))
    }

    /// How many slices come before an LP.
    pub fn before(&self, lp: LpId) -> usize {
        self.slices.partition_point(|slice| slice.lp < lp)
    }

    pub fn slice(&self, lp: LpId) -> Option<&Slice> {
        self.slices.get(self.before(lp)).filter(|slice| slice.lp == lp)
    }

    #[inline(always)]
    pub fn parent(&self, lp: LpId) -> Option<&Parent> {
        self.parents.get(self.parent_places[lp.index()] as usize)
    }

    /// The LP and the port for the event of a packet that comes to a parent's `input`, and leaves by a `cable` to a `child`.
    #[inline(always)]
    pub fn address(&self, parent: &Parent, input: PortId, (child, cable): (u32, u32)) -> (LpId, PortId) {
        let output = parent.first_output + cable as u16;
        (self.targets[(parent.first_target + child) as usize], PortId(output << self.input_bits | input.0))
    }

    /// The same for any child, if the parent has one cable to each and never loses a port: the LPs by child, and the port.
    #[inline(always)]
    pub fn plain_way(&self, parent: &Parent, input: PortId) -> Option<(&[LpId], PortId)> {
        let port = PortId(parent.first_output << self.input_bits | input.0);
        (parent.mortal_ports == 0 && parent.fork.cables() == 1)
            .then(|| (&self.targets[parent.first_target as usize..], port))
    }

    /// The output and the input that make up the port of an event at a slice.
    #[inline(always)]
    pub fn split(PortId(port): PortId, input_bits: u32) -> [PortId; 2] {
        [port >> input_bits, port % (1 << input_bits)].map(PortId)
    }
}
