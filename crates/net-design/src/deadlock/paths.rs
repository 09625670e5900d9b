//! The dependencies of all the shortest paths to one router, among which any rule chooses.
//!
//! The leg after a waypoint is such a path too, on higher classes, so one walk serves for both legs.

use warpsim_net_base::containers::port_set::PortSet;
use warpsim_net_base::ids::RouterId;
use warpsim_net_topology::routing::Routing;
use warpsim_net_topology::topology::Trip;

use super::dependencies::Holder;
use super::outages::{Origin, Stranded};
use super::search::{Search, Walker};
use super::ways::Ways;

impl Search<'_> {
    pub fn follow_paths(&self, walker: &mut Walker, to: RouterId, salt: u64) {
        let (topology, traits) = (&*self.network.topology, &self.network.routing.traits);
        // The paths on which it is a waypoint come first, so that the ways in which they arrive are known.
        let (first, others): (Vec<_>, Vec<_>) = self.sources(to).partition(|&source| {
            traits.waypoints_from.is_some()
                && (!traits.goes_by_entrances || topology.entrance(source, to) == to)
        });
        walker.ports.clear();
        walker.routers.clear();
        let (ways, mut packets) = (Ways::new(topology, self.ports, to), Vec::new());
        let least_steps = walker.steps + ways.steps(self.ports);
        for (sources, is_waypoint) in [(first, true), (others, false)] {
            for at in sources {
                packets.push(Holder { at, previous: None });
                while let Some(holder) = packets.pop() {
                    match holder.at == to {
                        true => walker.turns.extend(
                            is_waypoint.then_some(holder.on_leg(self.network.routing.outbound_class)),
                        ),
                        false => {
                            self.hop(walker, &ways, holder, Trip { at: holder.at, to, salt }, &mut packets)
                        }
                    }
                }
            }
        }
        walker.steps = walker.steps.max(least_steps);
    }

    /// Adds all that a packet may wait for, and the `packets` that it may become at the next routers.
    #[inline]
    fn hop(&self, walker: &mut Walker, ways: &Ways, holder: Holder, trip: Trip, packets: &mut Vec<Holder>) {
        let (topology, Trip { at, to, .. }) = (&*self.network.topology, trip);
        let outputs = ways.next_hops(trip);
        walker.steps += 1;
        // No other packet waits for one that has just come from an endpoint.
        let Routing { outbound_class, inbound_class, .. } = self.network.routing;
        let legs = &[inbound_class, 0, outbound_class];
        let others = usize::from(inbound_class > 0) + usize::from(outbound_class > 0);
        let legs = &legs[..1 + holder.previous.map_or(0, |_| others)];
        if outbound_class > 0 && holder.previous.is_some() && topology.entrance(at, to) != at {
            walker.steps += self.ports.count_at(at) as u64 / 4;
            self.turn_aside(holder, trip);
        }
        if let Some(period) = self.outages.first_without(at, &outputs) {
            let stranded = |&base: &u8| Stranded { origin: Origin::new(holder.on_leg(base), period), to };
            walker.stranded.extend(legs.iter().map(stranded));
        }
        if self.dependencies.fold(u8::MAX) == 0 || topology.shape().classes == 1 {
            legs.iter().for_each(|&base| self.dependencies.add_all(holder.on_leg(base), &outputs, base));
            return self.spread(walker, at, &outputs, packets);
        }
        walker.steps += u64::from(outputs.sole().is_none()) * outputs.iter().count() as u64;
        for output in outputs.iter() {
            let class = topology.class(trip, holder.previous, output);
            for &base in legs {
                self.dependencies.add(holder.on_leg(base), output, class.saturating_add(base));
            }
            if walker.ports.insert(self.ports.number(at, output), class) {
                packets.extend(self.ports.far_end(at, output).map(|far| Holder::arrived(far, class)));
            }
        }
    }

    /// Under a rule that reconsiders, a direct packet may leave by any link.
    #[cold]
    fn turn_aside(&self, holder: Holder, trip: Trip) {
        for (output, _) in self.ports.neighbours(trip.at) {
            let class = self.network.routing.outbound_class + self.network.topology.class(trip, None, output);
            self.dependencies.add(holder, output, class);
        }
    }

    /// Where there is one class, all packets go on from a router alike, however they came.
    fn spread(&self, walker: &mut Walker, at: RouterId, outputs: &PortSet, packets: &mut Vec<Holder>) {
        if walker.routers.insert(at.index(), 0) {
            let far_ends = outputs.iter().filter_map(|output| self.ports.far_end(at, output));
            packets.extend(far_ends.map(|far| Holder::arrived(far, 0)));
        }
    }
}
