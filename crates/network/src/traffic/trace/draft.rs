//! A trace while its file is read, and how it is then compiled into a [schedule](super::schedule).

use super::layout::{self, Header, Origin, Record, Tables, Waiter};
use super::operation::{Action, Dependency, Milestone, OpId, Selector};
use crate::traffic::Volume;

pub struct Operation {
    pub action: Action,
    pub rank: u32,
    pub line: u32,
    label_end: usize,
}

/// Here, operations are numbered in the order of the file.
#[derive(Default)]
pub struct Draft {
    pub ranks: u32,
    pub operations: Vec<Operation>,
    pub dependencies: Vec<Dependency>,
    labels: String,
}

impl Draft {
    pub fn add(&mut self, action: Action, rank: u32, line: u32, label: &str) -> Result<OpId, String> {
        let id = OpId(self.operations.len() as u32);
        if id.0 >> OpId::BITS != 0 {
            return Err(format!("a trace can have {} operations at most", id.0));
        }
        self.labels.push_str(label);
        self.operations.push(Operation { action, rank, line, label_end: self.labels.len() });
        Ok(id)
    }

    /// The bytes of the schedule.
    pub fn compile(mut self, volume: Volume) -> Vec<u8> {
        let header = self.header(volume);
        let mut tables = Tables::default();
        let order = self.renumber_by_rank(&mut tables.first_operations);
        self.fill_operations(&order, &mut tables);
        self.fill_roots(&order, &mut tables);
        drop(self);
        tables.into_bytes(&header)
    }

    fn header(&self, volume: Volume) -> Header {
        let action = |op: OpId| self.operations[op.index()].action;
        let has_wildcard = |op: &Operation| match op.action {
            Action::Receive { selector, .. } => selector.source.max(selector.tag) == Selector::ANY,
            _ => false,
        };
        let signals_trigger = |milestone| {
            self.dependencies
                .iter()
                .any(|each| each.milestone == milestone && action(each.waiter).is_trigger())
        };
        Header {
            ranks: self.ranks,
            has_wildcards: self.operations.iter().any(has_wildcard),
            awaits_flows: signals_trigger(Milestone::Finished),
            awaits_arrivals: signals_trigger(Milestone::Arrived),
            volume,
        }
    }

    /// Gives the dependencies the schedule's numbers, and sorts them by what they are on. Returns the place
    /// in the file of each of the schedule's operations.
    fn renumber_by_rank(&mut self, first_operations: &mut Vec<u32>) -> Vec<u32> {
        *first_operations = starts(self.ranks, self.operations.iter().map(|op| op.rank));
        let (mut next, mut order) = (first_operations.clone(), vec![0; self.operations.len()]);
        let mut numbers = Vec::with_capacity(order.len());
        for (place, operation) in (0..).zip(&self.operations) {
            let number = &mut next[operation.rank as usize];
            order[*number as usize] = place;
            numbers.push(OpId(*number));
            *number += 1;
        }
        for dependency in &mut self.dependencies {
            (dependency.on, dependency.waiter) =
                (numbers[dependency.on.index()], numbers[dependency.waiter.index()]);
        }
        self.dependencies.sort_by_key(|dependency| dependency.on);
        order
    }

    fn fill_operations(&self, order: &[u32], tables: &mut Tables) {
        let mut waiters = 0;
        for (number, &place) in (0..).map(OpId).zip(order) {
            let Operation { action, line, label_end, .. } = self.operations[place as usize];
            let label_start =
                place.checked_sub(1).map_or(0, |before| self.operations[before as usize].label_end);
            tables.labels.extend_from_slice(&self.labels.as_bytes()[label_start..label_end]);
            tables.origins.push(Origin { line, label_end: tables.labels.len() as u64 });
            waiters += self.dependencies[waiters..].iter().take_while(|each| each.on == number).count();
            let (envelope, record) = layout::encode(action);
            tables.envelopes.push(envelope);
            tables.records.push(Record { waiters_end: waiters as u32, ..record });
        }
        for &Dependency { waiter, milestone, .. } in &self.dependencies {
            tables.records[waiter.index()].inputs += 1;
            tables.waiters.push(Waiter::new(waiter, milestone));
        }
    }

    fn fill_roots(&self, order: &[u32], tables: &mut Tables) {
        let operation = |number: u32| &self.operations[order[number as usize] as usize];
        let is_root =
            |&op: &u32| tables.records[op as usize].inputs == 0 && !operation(op).action.is_trigger();
        tables.roots = (0..order.len() as u32).filter(is_root).collect();
        tables.first_roots = starts(self.ranks, tables.roots.iter().map(|&op| operation(op).rank));
        for rank in tables.first_roots.windows(2) {
            tables.roots[rank[0] as usize..rank[1] as usize]
                .sort_by_key(|&op| tables.records[op as usize].not_before);
        }
    }
}

/// Where each rank's items would begin if they were sorted by rank, and then where the last rank's would end.
fn starts(ranks: u32, items: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut starts = vec![0; ranks as usize + 1];
    items.for_each(|rank| starts[rank as usize + 1] += 1);
    (0..ranks as usize).for_each(|rank| starts[rank + 1] += starts[rank]);
    starts
}
