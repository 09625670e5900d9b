//! A trace while its file is read: the ranks' [sections](super::section) so far, which then become a schedule's bytes.

use warpsim_model::Invalid;

use super::fields::{Flaw, at};
use super::section::{Section, Work};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::trace::format::Format;
use crate::traffic::trace::layout::{Contents, Extent, Header, Index, TABLES};
use crate::traffic::trace::operation::OpId;
use crate::traffic::trace::packed::PADDING;
use crate::traffic::volume::Volume;

#[derive(Default)]
pub struct Draft {
    ranks: u32,
    ranks_line: u32,
    pub own_units: [bool; 2],
    /// Of what the file asks for, and is left out.
    pub warnings: Vec<Flaw>,
    contents: Contents,
    operations: usize,
    /// By rank. As yet, each has its own number of operations for its first, and counts from its kind of table.
    extents: Vec<Extent>,
    work: Vec<Work>,
    tables: [Vec<u8>; TABLES],
}

impl Draft {
    /// It has so many ranks, because of what a line says.
    pub fn new(ranks: u32, ranks_line: u32) -> Self {
        Self { ranks, ranks_line, extents: vec![Extent::default(); ranks as usize + 1], ..Self::default() }
    }

    /// Ranks may come in any order.
    pub fn add(&mut self, section: Section) -> Result<(), Flaw> {
        let Section { rank, line, operations, roots, contents, work, bytes, ends } = section;
        self.operations += operations;
        if self.operations > 1 << OpId::BITS {
            return Err(at(line, "split it")(format!(
                "a trace can have {} operations at most",
                1 << OpId::BITS
            )));
        }
        let starts = self.tables.each_ref().map(Vec::len);
        self.extents[rank as usize] = Extent { first_operation: operations as u32, roots, tables: starts };
        let mut start = 0;
        for (all, end) in self.tables.iter_mut().zip(ends) {
            all.extend_from_slice(&bytes[std::mem::replace(&mut start, end)..end]);
        }
        self.work.push(work);
        self.contents.operations += contents.operations;
        self.contents.first_start = self.contents.first_start.into_iter().chain(contents.first_start).min();
        self.contents.last_nic = self.contents.last_nic.max(contents.last_nic);
        self.contents.has_wildcards |= contents.has_wildcards;
        self.contents.awaits_flows |= contents.awaits_flows;
        self.contents.awaits_arrivals |= contents.awaits_arrivals;
        Ok(())
    }

    pub fn into_bytes(self, format: Format, entry: &Blueprint) -> Result<Vec<u8>, Invalid> {
        let volume = self.volume(entry)?;
        let Self { ranks, ranks_line, own_units, contents, mut extents, tables, .. } = self;
        let before = |table: usize| tables[..table].iter().map(Vec::len).sum::<usize>();
        let (starts, mut first): ([_; TABLES], _) = (std::array::from_fn(before), 0);
        for extent in &mut extents {
            first += std::mem::replace(&mut extent.first_operation, first);
            extent.tables.iter_mut().zip(starts).for_each(|(own, start)| *own += start);
        }
        let header = Header { format, ranks, ranks_line, own_units, contents, volume };
        let index = postcard::to_stdvec(&Index { header, extents }).expect("it is plain data");
        // Its pages take no memory until they are written.
        let mut bytes = vec![0; index.len() + before(TABLES) + PADDING];
        let mut rest = &mut bytes[..];
        [index].into_iter().chain(tables).for_each(|part| move_to_front(part, &mut rest));
        Ok(bytes)
    }

    /// Its end is that of the rank with the most to send or to compute, as if that never waited.
    fn volume(&self, entry: &Blueprint) -> Result<Volume, Invalid> {
        let mut volume = Volume { start: entry.start, end: entry.start, ..Volume::default() };
        for &Work { messages, packets, payload, last_start, computing } in &self.work {
            let sending = entry.cost_of(payload, packets).wire_time;
            volume.messages += messages;
            volume.packets += packets;
            volume.wire_time += sending;
            let duration = sending.max(computing).max(last_start.0 as f64);
            volume.end = volume.end.max(entry.end("file", packets, duration)?);
        }
        Ok(volume)
    }
}

/// Moves a part to the front of `space`, which then begins after it. It is freed as it is copied.
fn move_to_front(mut part: Vec<u8>, space: &mut &mut [u8]) {
    const BYTES_AT_ONCE: usize = 8 << 20;
    let place = space.split_off_mut(..part.len()).expect("there is room for every part");
    while !part.is_empty() {
        let kept = part.len().saturating_sub(BYTES_AT_ONCE);
        place[kept..part.len()].copy_from_slice(&part[kept..]);
        part.truncate(kept);
        part.shrink_to_fit();
    }
}
