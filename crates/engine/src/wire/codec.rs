//! Sorting entries into the tables of a batch, and getting them out again.
//!
//! ```text
//! the length of the serialised events | those events | for each table: whether it has rows, and those
//! ```

use std::array::from_fn;

use warpsim_model::{Envelope, Event, Packed};
use zerocopy::transmute;

use super::bits::{Reader, Writer};
use super::links::Links;
use super::row::{self, NARROW, WIDE};
use super::table::{MOST_ROWS, Table};
use super::{Entry, Malformed, append};
use crate::panics::hook;

/// The tables of narrow rows. An event with no packed form has its length for its field.
const ANTI_MESSAGES: usize = 0;
const CREDITS: usize = 1;
const SERIALISED: usize = 2;
const NARROW_TABLES: usize = 3;
/// The tables of wide rows: two for each form. Here as above, only those with odd numbers have links.
const WIDE_TABLES: usize = 2 * Packed::FORMS as usize;

/// The most links that a host remembers for one form and direction, on all its connections, beyond a batch on each.
const LINKS_OF_A_HOST: usize = 1 << 19;

/// What one end of a connection remembers of all that has crossed it in one direction.
pub struct Dictionary {
    narrow: [Links<NARROW>; NARROW_TABLES],
    wide: [Links<WIDE>; WIDE_TABLES],
}

impl Dictionary {
    /// For a run on so many hosts. The two ends of a connection must agree on that.
    pub fn new(hosts: usize) -> Self {
        let most = LINKS_OF_A_HOST / hosts.max(1) + MOST_ROWS;
        Self { narrow: from_fn(|_| Links::new(most)), wide: from_fn(|_| Links::new(most)) }
    }
}

impl Default for Dictionary {
    fn default() -> Self {
        Self::new(2)
    }
}

/// Writes and reads batches, one at a time. It keeps nothing between them but its memory.
#[derive(Default)]
pub struct Codec {
    narrow: [Table<NARROW>; NARROW_TABLES],
    wide: [Table<WIDE>; WIDE_TABLES],
    serialised: Vec<u8>,
    rows: usize,
}

impl Codec {
    /// Adds an entry to the batch in hand. If that fills it, it is [finished](Self::finish).
    #[inline(always)]
    pub fn push<E: Event>(&mut self, entry: Entry<E>, dictionary: &mut Dictionary, frame: &mut Vec<u8>) {
        let Envelope { key, to, .. } = entry.address();
        let narrow = |field| row::from_fields(key, to, [field]);
        match entry {
            Entry::AntiMessage(_) => self.narrow[ANTI_MESSAGES].rows.push(narrow(0)),
            Entry::Credit(Envelope { event, .. }) => {
                self.narrow[CREDITS].rows.push(narrow(transmute!(event)))
            }
            Entry::Event(Envelope { event, .. }) => match hook(
                "`pack`",
                #[inline(always)]
                || event.pack(),
            ) {
                Some(Packed { form, is_on_link, fields }) => {
                    assert!(form < Packed::FORMS, "an event was packed with a form that is too large");
                    let table = 2 * usize::from(form) + usize::from(is_on_link);
                    self.wide[table].rows.push(row::from_fields(key, to, fields));
                }
                None => {
                    let start = self.serialised.len();
                    append(&event, &mut self.serialised);
                    self.narrow[SERIALISED].rows.push(narrow((self.serialised.len() - start) as u32));
                }
            },
        }
        self.rows += 1;
        if self.rows == MOST_ROWS {
            self.finish(dictionary, frame);
        }
    }

    /// Appends the batch in hand to `frame`, unless it is empty.
    #[inline(never)]
    pub fn finish(&mut self, dictionary: &mut Dictionary, frame: &mut Vec<u8>) {
        if std::mem::take(&mut self.rows) == 0 {
            return;
        }
        append(&serde_bytes::Bytes::new(&self.serialised), frame);
        self.serialised.clear();
        let mut bits = Writer::new(frame);
        write_tables(&mut self.narrow, &mut dictionary.narrow, &mut bits);
        write_tables(&mut self.wide, &mut dictionary.wide, &mut bits);
        bits.finish();
    }

    /// Shows `visit` the entries of all the `batches`. If those were garbled, so may the entries be.
    #[inline]
    pub fn read<E: Event>(
        &mut self,
        mut batches: &[u8],
        dictionary: &mut Dictionary,
        mut visit: impl FnMut(Entry<E>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        while !batches.is_empty() {
            let (serialised, tables) = postcard::take_from_bytes(batches).map_err(|_| Malformed::Framing)?;
            let mut bits = Reader::new(tables);
            self.read_narrow(serialised, &mut dictionary.narrow, &mut bits, &mut visit)?;
            self.read_wide(&mut dictionary.wide, &mut bits, &mut visit)?;
            batches = bits.rest()?;
        }
        Ok(())
    }

    #[inline]
    fn read_narrow<E: Event>(
        &mut self,
        mut serialised: &[u8],
        links: &mut [Links<NARROW>; NARROW_TABLES],
        bits: &mut Reader,
        visit: &mut impl FnMut(Entry<E>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let open = |row: &[u32; NARROW]| row::to_fields(row).map(|[field]| field);
        for (table, links) in links.iter_mut().enumerate() {
            if bits.take(1) == 0 {
                continue;
            }
            let mut rows = self.narrow[0].read(links, table % 2 == 1, bits)?.map(open);
            match table {
                ANTI_MESSAGES => rows.try_for_each(|row| visit(Entry::AntiMessage(row.map(drop))))?,
                CREDITS => {
                    for row in rows {
                        visit(Entry::Credit(row.map(|word| transmute!(word))))?;
                    }
                }
                _ => rows.try_for_each(|Envelope { key, to, event: length }| {
                    let bytes = serialised.split_off(..length as usize).ok_or(Malformed::Framing)?;
                    let event = postcard::from_bytes(bytes).map_err(|_| Malformed::Event(key))?;
                    visit(Entry::Event(Envelope { key, to, event }))
                })?,
            }
        }
        Ok(())
    }

    #[inline]
    fn read_wide<E: Event>(
        &mut self,
        links: &mut [Links<WIDE>; WIDE_TABLES],
        bits: &mut Reader,
        visit: &mut impl FnMut(Entry<E>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        for (table, links) in links.iter_mut().enumerate() {
            if bits.take(1) == 0 {
                continue;
            }
            let (form, is_on_link) = ((table / 2) as u8, table % 2 == 1);
            for row in self.wide[0].read(links, is_on_link, bits)? {
                let Envelope { key, to, event: fields } = row::to_fields(row);
                let event = hook(
                    "`unpack`",
                    #[inline(always)]
                    || E::unpack(&Packed { form, is_on_link, fields }),
                )
                .ok_or(Malformed::Event(key))?;
                visit(Entry::Event(Envelope { key, to, event }))?;
            }
        }
        Ok(())
    }
}

/// Writes a bit for each table, and after it the table if it has any rows.
fn write_tables<const N: usize>(tables: &mut [Table<N>], links: &mut [Links<N>], bits: &mut Writer) {
    for (number, (table, links)) in tables.iter_mut().zip(links).enumerate() {
        bits.put(u32::from(!table.rows.is_empty()), 1);
        if !table.rows.is_empty() {
            table.write(links, number % 2 == 1, bits);
        }
    }
}
