//! Going down to the coarsest graph, and back up with an assignment.

use warpsim_catalog::Owners;
use warpsim_model::LpId;

use super::assignment::Assignment;
use super::{Aim, Graph};
use crate::history::History;
use crate::units::Units;

/// Gives the `units` to hosts with these `capacities`. Besides the traffic so far, these flows are `expected`.
pub(crate) fn divide(
    history: &History,
    expected: &[[LpId; 2]],
    units: &Units,
    capacities: &[usize],
) -> Owners {
    let ((graph, phases), capacity) =
        (Graph::new(history, expected, units), capacities.iter().sum::<usize>() as f64);
    let aim = Aim { phases, hosts: capacities.iter().map(|&own| own as f64 / capacity).collect() };
    let assignment = graph.assign(&aim);
    Owners::new(capacities.len(), units.ends.iter().copied().zip(assignment.hosts))
}

impl Graph {
    fn assign<'a>(&self, aim: &'a Aim) -> Assignment<'a> {
        let mut assignment = match self.coarsen(aim) {
            Some((coarse, clusters)) => {
                let mut assignment = coarse.assign(aim);
                assignment.hosts = clusters.iter().map(|&cluster| assignment.hosts[cluster]).collect();
                assignment
            }
            None => Assignment::heaviest_first(self, aim),
        };
        assignment.refine(self);
        assignment
    }
}
