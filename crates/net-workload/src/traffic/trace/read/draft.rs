//! A trace while its file is read: the ranks' [sections](super::section) so far, which then become a schedule's bytes.

use std::io::{self, Write};

use warpsim_model::Invalid;

use super::fields::{Flaw, at};
use super::piles::Piles;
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
    tables: Piles,
}

/// A schedule's bytes, which may be too many to hold.
pub struct Compiled {
    index: Vec<u8>,
    tables: Piles,
}

impl Draft {
    /// It has so many ranks, because of what a line says.
    pub fn new(ranks: u32, ranks_line: u32) -> Self {
        Self {
            ranks,
            ranks_line,
            extents: vec![Extent::default(); ranks as usize + 1],
            tables: Piles::new(TABLES),
            ..Self::default()
        }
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
        let starts = std::array::from_fn(|table| self.tables.size_of(table));
        self.extents[rank as usize] = Extent { first_operation: operations as u32, roots, tables: starts };
        let mut start = 0;
        for (table, end) in ends.into_iter().enumerate() {
            self.tables
                .add(table, |all| all.extend_from_slice(&bytes[std::mem::replace(&mut start, end)..end]));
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

    pub fn finish(self, format: Format, entry: &Blueprint) -> Result<Compiled, Invalid> {
        let volume = self.volume(entry)?;
        let Self { ranks, ranks_line, own_units, contents, mut extents, tables, .. } = self;
        let before = |table: usize| (0..table).map(|earlier| tables.size_of(earlier)).sum::<usize>();
        let (starts, mut first): ([_; TABLES], _) = (std::array::from_fn(before), 0);
        for extent in &mut extents {
            first += std::mem::replace(&mut extent.first_operation, first);
            extent.tables.iter_mut().zip(starts).for_each(|(own, start)| *own += start);
        }
        let header = Header { format, ranks, ranks_line, own_units, contents, volume };
        let index = postcard::to_stdvec(&Index { header, extents }).expect("it is plain data");
        Ok(Compiled { index, tables })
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

impl Compiled {
    pub fn size(&self) -> usize {
        self.index.len() + (0..TABLES).map(|table| self.tables.size_of(table)).sum::<usize>() + PADDING
    }

    pub fn write(&self, to: &mut dyn Write) -> io::Result<()> {
        to.write_all(&self.index)?;
        (0..TABLES).try_for_each(|table| self.tables.write(table, to))?;
        to.write_all(&[0; PADDING])
    }
}
