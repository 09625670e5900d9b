//! What a message loads on its way, and how long its last byte takes.

mod resources;
mod spread;
mod tree;

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::{Bytes, Time};
use warpsim_net_base::ids::{EndpointId, EntryId, RouterId};
use warpsim_net_topology::shortest_path;
use warpsim_network::fluid::{Spreading, Strand, View};

pub use self::resources::Resources;
use self::resources::{Side, rate};
use self::spread::Spreads;
use crate::demand::Load;

/// Acknowledgements that are less than this share of the payload are charged to the way there, which halves the loads.
const FEW_ANSWERS: f64 = 0.05;

pub struct Fabric<'a> {
    view: View<'a>,
    pub resources: Resources,
    spreading: Spreading,
    spreads: Spreads,
    /// The bytes on the wire of a packet's header, and of its share of acknowledgements.
    overheads: [f64; 2],
    /// By the ends' routers, or in a tree by their distance.
    latencies: HashMap<[u32; 2], Latency>,
}

/// From when a message's last byte has left, for a last packet of no bytes and for a full one.
#[derive(Clone, Copy, Default)]
struct Latency([f64; 2]);

/// A message, as far as its way depends on it.
#[derive(Clone, Copy)]
pub struct Parcel {
    pub ends: [EndpointId; 2],
    pub entry: EntryId,
    pub size: Bytes,
    /// Its place among its sender's.
    pub number: u32,
}

/// One leg of a message's way: through a scale-up switch, or from NIC to NIC.
#[derive(Clone, Copy)]
pub struct Leg {
    /// How long its bytes take to leave if it is alone, and the last of them to arrive.
    pub transfer: f64,
    pub latency: f64,
    /// How long it takes up its connection's window, if messages follow each other.
    pub held: f64,
}

impl<'a> Fabric<'a> {
    pub fn new(view: View<'a>) -> Self {
        let (spreads, latencies) = Default::default();
        let (resources, spreading, overheads) = (Resources::new(view), view.spreading(), view.overheads());
        Self { view, resources, spreading, spreads, overheads, latencies }
    }

    /// Whether a flow's loads depend on which links routers trust.
    pub fn has_paths(&self) -> bool {
        self.resources.tree.is_none()
    }

    pub fn forget_paths(&mut self) {
        self.spreads = Spreads::default();
    }

    /// Adds the loads of a message from one port of a scale-up switch to another.
    pub fn through_switch(&self, [from, to]: [EndpointId; 2], size: Bytes, loads: &mut Vec<Load>) -> Leg {
        let switch = self.view.servers.scale_up.expect("only such a switch takes messages past the NIC");
        let ports = [(from, Side::Sending), (to, Side::Receiving)];
        loads.extend(ports.map(|(end, side)| (self.resources.port(self.view.position(end), side), 1.0)));
        Leg { transfer: size.0 as f64 / rate(switch.bandwidth), latency: switch.latency.0 as f64, held: 0.0 }
    }

    /// Adds those of a message from one NIC to another. A resource may come more than once.
    pub fn between_nics(&mut self, parcel: Parcel, now: Time, loads: &mut Vec<Load>) -> Leg {
        let (view, first, size) = (self.view, loads.len(), parcel.size.0 as f64);
        let packets = parcel.size.0.div_ceil(view.mtu.into()) as f64;
        let [headers, answers] = self.overheads.map(|bytes| bytes * packets / size);
        if answers < FEW_ANSWERS {
            self.add_way(parcel, 1.0 + headers + answers, now, loads);
        } else {
            self.add_way(parcel, 1.0 + headers, now, loads);
            self.add_way(Parcel { ends: [parcel.ends[1], parcel.ends[0]], ..parcel }, answers, now, loads);
        }
        let Latency([least, most]) = self.latency(parcel.ends);
        let latency = least + (most - least) * (size / f64::from(view.mtu)).min(1.0);
        let slowest =
            |time: f64, &(resource, load): &Load| time.max(f64::from(load) * self.resources.pace(resource));
        let pace = loads[first..].iter().fold(0.0, slowest);
        // Each full window before the last takes a round trip.
        let round_trip = least + most + pace * f64::from(view.mtu);
        let windows = view.window(parcel.ends[0]).map_or(0.0, |window| size / window.0 as f64);
        let held = windows * round_trip;
        Leg { transfer: (size * pace).max(held - round_trip), latency, held }
    }

    fn add_way(&mut self, parcel: Parcel, load: f64, now: Time, loads: &mut Vec<Load>) {
        let view = self.view;
        let mut strands = SmallVec::<[Strand; 8]>::new();
        view.strands(parcel.ends, (parcel.entry, parcel.size, parcel.number), |strand| strands.push(strand));
        if view.keeps_to_planes() {
            let load = (load / strands.len() as f64) as f32;
            for &strand in &strands {
                self.add_nics(parcel.ends, strand.plane, load, loads);
                if !self.add_links(parcel.ends, strand, load, now, loads) {
                    loads.push((Resources::NOWHERE, load));
                }
            }
        } else {
            self.add_nics(parcel.ends, 0, load as f32, loads);
            let (links, ways) = (loads.len(), if self.has_paths() { &strands[..] } else { &strands[..1] });
            let live =
                ways.iter().filter(|&&strand| self.add_links(parcel.ends, strand, load as f32, now, loads));
            match live.count() {
                0 => loads.push((Resources::NOWHERE, 1.0)),
                1 => {}
                planes => loads[links..].iter_mut().for_each(|(_, load)| *load /= planes as f32),
            }
        }
    }

    fn add_nics(&self, [from, to]: [EndpointId; 2], plane: u8, load: f32, loads: &mut Vec<Load>) {
        let nics = [(from, Side::Sending), (to, Side::Receiving)];
        loads
            .extend(nics.map(|(end, side)| (self.resources.nic(self.view.position(end), plane, side), load)));
    }

    /// Adds those between routers, if there is a path. It returns whether there is.
    fn add_links(
        &mut self,
        ends: [EndpointId; 2],
        strand: Strand,
        load: f32,
        now: Time,
        loads: &mut Vec<Load>,
    ) -> bool {
        let (view, first, resources) = (self.view, loads.len(), &self.resources);
        let routers = ends.map(|end| view.placement.home_in(strand.plane, end).0);
        let has_path = if let Some(tree) = &resources.tree {
            tree.follow(routers, |bundle| loads.push((resources.bundle(bundle), load)))
        } else if self.spreading == Spreading::Pinned {
            view.follow(ends, strand, now, |router, port| loads.push((resources.link(router, port), load)))
        } else {
            let spread = self.spreads.between(routers, now, view, resources);
            loads.extend(
                spread.iter().flat_map(|shares| shares.iter()).map(|&(link, share)| (link, share * load)),
            );
            spread.is_some()
        };
        if !has_path {
            loads.truncate(first);
        }
        has_path
    }

    fn latency(&mut self, ends: [EndpointId; 2]) -> Latency {
        let view = self.view;
        let [from, to]: [RouterId; 2] = ends.map(|end| view.placement.home(end).0);
        let key = match view.is_tree() {
            true => [u32::from(from != to), view.topology.distance_bound(from, to)],
            false => [from.0, to.0],
        };
        *self.latencies.entry(key).or_insert_with(|| {
            let Some(path) = shortest_path::links(ends, view.topology, view.placement) else {
                return Latency::default();
            };
            let slowest =
                path.iter().map(|&link| rate(view.links[link].bandwidth)).fold(f64::INFINITY, f64::min);
            // A flow's time has that of its last packet at the rate of all planes.
            let after = |bytes: f64| {
                let own = bytes / slowest / f64::from(view.placement.planes);
                (view.transit(&path, Bytes(bytes as u64)).0 as f64 - own).max(0.0)
            };
            Latency([0.0, f64::from(view.mtu)].map(|payload| after(payload + self.overheads[0])))
        })
    }
}
