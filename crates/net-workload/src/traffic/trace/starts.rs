//! The computations that start in the moment in which they became ready, and what their starts set off.
//!
//! They go after all else that is ready at that moment, but the start of one can make more ready. So what then needs a cpu
//! for no time still passes the computation that has just taken it, unless it has waited for that one's start.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::operation::OpId;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Starts {
    /// By cpu.
    computations: BTreeMap<u16, OpId>,
    /// Those that each operation has had since the first of them started.
    inputs: BTreeMap<OpId, Vec<OpId>>,
}

impl Starts {
    pub fn note_computation(&mut self, op: OpId, cpu: u16) {
        self.computations.insert(cpu, op);
    }

    pub fn note_input(&mut self, waiter: OpId, from: OpId) {
        if !self.computations.is_empty() {
            self.inputs.entry(waiter).or_default().push(from);
        }
    }

    /// Whether one of them has the cpu, and the operation does not follow from its start.
    pub fn lets_pass(&self, op: OpId, cpu: u16) -> bool {
        let Some(&holder) = self.computations.get(&cpu) else { return false };
        let (mut causes, mut seen) = (vec![op], BTreeSet::new());
        while let Some(cause) = causes.pop() {
            if cause == holder {
                return false;
            }
            causes.extend(self.inputs.get(&cause).into_iter().flatten().filter(|&&input| seen.insert(input)));
        }
        true
    }
}
