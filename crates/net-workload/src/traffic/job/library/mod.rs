//! Which algorithm a collective takes by default, as a real library would choose it.
//!
//! A choice reads the operation, the size, the servers and an endpoint's own ports. It never reads the switches, their
//! routing or their faults, so two fabrics that are compared carry the same workload. See `journal/library.md`.

pub mod gpu;
mod mpi;

use warpsim_model::Time;

use self::gpu::Gpu;
use crate::host_costs::HostCosts;
use crate::scenario::server_keys::LibraryKind;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective, Operation};

fn kind(entry: &Blueprint) -> LibraryKind {
    let library = entry.host_costs().library();
    let has_gpus = library.has_costs() || entry.servers().scale_up.is_some();
    library.kind.unwrap_or(if has_gpus { LibraryKind::Gpu } else { LibraryKind::Axes })
}

/// What the entry's library charges, if anything.
pub fn costs(entry: &Blueprint) -> Option<Gpu> {
    let library = entry.host_costs().library();
    (kind(entry) == LibraryKind::Gpu && library.has_costs()).then(|| Gpu::new(library, entry))
}

/// Whether it takes the ranks server by server. A scan's result depends on their order, and MPI runs a textbook algorithm
/// that is named to it by their numbers.
pub fn seats(operation: Operation, named: Option<Algorithm>, entry: &Blueprint) -> bool {
    operation != Operation::Scan
        && (kind(entry) == LibraryKind::Gpu || named.is_none_or(Algorithm::knows_servers))
}

/// The collective by the `named` algorithm or else the library's, and with the library's protocol.
pub fn choose(collective: Collective, named: Option<Algorithm>, entry: &Blueprint) -> Collective {
    let has_axes = collective.operation.algorithms().contains(&Algorithm::Axes);
    let algorithm = match kind(entry) {
        LibraryKind::Gpu => {
            return match costs(entry) {
                Some(gpu) => gpu.choose(collective, named),
                None => Collective { protocol: None, ..Gpu::typical(entry).choose(collective, named) },
            };
        }
        LibraryKind::Axes if has_axes && collective.spread.axes.pay_for(collective.vector) => Algorithm::Axes,
        LibraryKind::Axes | LibraryKind::Mpi => {
            mpi::algorithm(&collective, entry.bandwidth_of(entry.members.at(0)))
        }
    };
    Collective { algorithm: named.unwrap_or(algorithm), ..collective }
}

/// How long after a rank has begun a collective its first messages leave.
pub fn lead(collective: &Collective, costs: &HostCosts, library: Option<&Gpu>) -> Time {
    let launch =
        library.filter(|_| collective.ranks > 1).map_or(Time::ZERO, |library| library.lead(collective));
    collective.preparation(costs).saturating_add(launch)
}
