//! Compiles one rank's operations, which takes no knowledge of any other rank's.

use warpsim_model::{Bytes, Time};

use crate::traffic::trace::layout::{self, Contents, RECORD, TABLES};
use crate::traffic::trace::operation::{Action, Milestone, Place, Selector};
use crate::traffic::trace::packed::Packer;

/// As its file has it.
#[derive(Clone, Copy)]
pub struct Operation<'a> {
    pub label: &'a str,
    pub action: Action,
    pub line: u32,
}

/// A rank's part of a schedule.
#[derive(Default)]
pub struct Section {
    pub rank: u32,
    /// That of its last operation.
    pub line: u32,
    /// With triggers.
    pub operations: usize,
    pub roots: u32,
    pub contents: Contents,
    pub work: Work,
    /// Its tables, one after another, and where each ends.
    pub bytes: Vec<u8>,
    pub ends: [usize; TABLES],
}

/// What a rank sends, and the picoseconds for which its first cpu computes.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub messages: f64,
    pub packets: f64,
    pub payload: f64,
    pub last_start: Time,
    pub computing: f64,
}

/// It keeps its lists from rank to rank, since threads that grew new ones would wait for the allocator's lock.
#[derive(Default)]
pub struct Compiler {
    section: Section,
    mtu: Bytes,
    envelopes: Packer<2>,
    records: Packer<RECORD>,
    waiters: Packer<3>,
    roots: Vec<(Time, u32)>,
    sorted_roots: Packer<1>,
    origins: Packer<2>,
    labels: Vec<u8>,
    bytes: Vec<u8>,
}

impl Compiler {
    pub fn new(mtu: Bytes) -> Self {
        Self { mtu, ..Self::default() }
    }

    /// Adds an operation that is the waiter of so many dependencies, with those that wait for it.
    pub fn add(
        &mut self,
        Operation { label, action, line }: Operation,
        inputs: u32,
        waiters: impl IntoIterator<Item = (Milestone, Place)>,
    ) {
        let Section { operations, contents, work, .. } = &mut self.section;
        for (milestone, Place { rank, index }) in waiters {
            self.waiters.push([milestone as u64, rank.into(), index.into()]);
            contents.awaits_flows |=
                matches!((action, milestone), (Action::Flow { .. }, Milestone::Finished));
            contents.awaits_arrivals |= milestone == Milestone::Arrived;
        }
        match action {
            Action::Flow { size, .. } | Action::Send { size, .. } => {
                work.messages += 1.0;
                work.packets += size.0.div_ceil(self.mtu.0) as f64;
                work.payload += size.0 as f64;
                work.last_start = work.last_start.max(action.not_before());
            }
            Action::Receive { selector, .. } => {
                contents.has_wildcards |=
                    selector.source == Selector::ANY_SOURCE || selector.tag == Selector::ANY_TAG
            }
            Action::Compute { time, cpu: 0 } => work.computing += time.0 as f64,
            _ => {}
        }
        if let Action::Send { nic, .. } = action {
            contents.last_nic = contents.last_nic.max(nic);
        }
        if !action.is_trigger() {
            contents.operations += 1;
            let start = (inputs == 0).then_some(action.not_before());
            contents.first_start = contents.first_start.into_iter().chain(start).min();
            self.roots.extend(start.map(|start| (start, *operations as u32)));
        }
        (*operations, self.section.line) = (*operations + 1, line);
        let (envelope, [amount, start, peer, cpu, nic]) = layout::encode(action);
        self.envelopes.push(envelope);
        self.records.push([amount, start, peer, cpu, nic, inputs.into(), self.waiters.rows() as u64]);
        self.labels.extend_from_slice(label.as_bytes());
        self.origins.push([line.into(), self.labels.len() as u64]);
    }

    /// Ends the operations of a rank. Those of the next can then be added.
    pub fn finish(&mut self, rank: u32) -> Section {
        let (roots, bytes) = (self.roots.len() as u32, &mut self.bytes);
        self.roots.sort_unstable();
        self.roots.drain(..).for_each(|(_, index)| self.sorted_roots.push([index.into()]));
        bytes.clear();
        let ends = [
            self.envelopes.append_to(bytes),
            self.records.append_to(bytes),
            self.waiters.append_to(bytes),
            self.sorted_roots.append_to(bytes),
            self.origins.append_to(bytes),
            bytes.len() + self.labels.len(),
        ];
        let bytes = [&bytes[..], &self.labels].concat();
        self.labels.clear();
        Section { rank, roots, bytes, ends, ..std::mem::take(&mut self.section) }
    }
}
