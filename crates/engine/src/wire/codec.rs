//! Sorting entries into the tables of a batch, and getting them out again.
//!
//! ```text
//! the tag of a batch | which tables are plain | the length of the serialised events | those events | those tables
//! or: the tag | zero | likewise, the serialised events | for each table: whether it has rows, and those, compressed
//! ```

use std::array::from_fn;

use warpsim_model::kernel::Envelope;
use warpsim_model::{Event, Packed};

use super::append::append;
use super::bits::{Reader, Writer};
use super::entry::{Entry, Malformed};
use super::links::Links;
use super::plain;
use super::row::{self, NARROW, WIDE};
use super::table::{MOST_ROWS, Table};
use crate::panics::attempt;

/// The first byte of a batch.
const TAG: u8 = 0;

/// The tables of narrow rows, which have no links. An event with no packed form has its length for its number.
const ANTI_MESSAGES: usize = 0;
const SERIALISED: usize = 1;
const NARROW_TABLES: usize = 2;
/// The tables of wide rows: two for each form. Only those with odd numbers have links.
const WIDE_TABLES: usize = 2 * Packed::FORMS as usize;

const _: () = assert!(NARROW_TABLES + WIDE_TABLES <= u32::BITS as usize, "each has a bit in one number");

/// Plain batches gain nothing by being long, and short ones stay in the fastest caches.
const MOST_PLAIN_ROWS: usize = 1024;
/// The most links that a host remembers for one form and direction, on all its connections, beyond a batch on each.
const LINKS_OF_A_HOST: usize = 1 << 19;

/// What one end of a connection remembers of all that has crossed it in one direction.
pub struct Dictionary {
    narrow: [Links<NARROW>; NARROW_TABLES],
    wide: [Links<WIDE>; WIDE_TABLES],
}

impl Dictionary {
    /// For a run on this many hosts. The two ends of a connection must agree on that.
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
    /// Whether it writes tables plain. It reads both kinds.
    is_plain: bool,
    narrow: [Table<NARROW>; NARROW_TABLES],
    wide: [Table<WIDE>; WIDE_TABLES],
    serialised: Vec<u8>,
    rows: usize,
}

impl Codec {
    /// One that `compresses` saves about a third of the bytes, and takes several times as long.
    pub fn new(compresses: bool) -> Self {
        Self { is_plain: !compresses, ..Self::default() }
    }

    /// Adds an entry to the batch in hand. If that fills it, it is [finished](Self::finish).
    #[inline(always)]
    pub fn push<E: Event>(&mut self, entry: Entry<E>, dictionary: &mut Dictionary, frame: &mut Vec<u8>) {
        let Envelope { key, to, .. } = entry.address();
        let narrow = |number| row::from_fields(key, to, Packed::split(number));
        match entry {
            Entry::AntiMessage(Envelope { event, .. }) => self.narrow[ANTI_MESSAGES].rows.push(narrow(event)),
            Entry::Event(Envelope { event, .. }) => match attempt(
                // An event that was sent on a wrong guess may be one that the model can't pack.
                #[inline(always)]
                || event.pack().filter(|packed| packed.form < Packed::FORMS),
            ) {
                Some(Packed { form, is_on_link, fields }) => {
                    let table = 2 * usize::from(form) + usize::from(is_on_link);
                    self.wide[table].rows.push(row::from_fields(key, to, fields));
                }
                None => {
                    let start = self.serialised.len();
                    append(&event, &mut self.serialised);
                    self.narrow[SERIALISED].rows.push(narrow((self.serialised.len() - start) as u64));
                }
            },
        }
        self.rows += 1;
        if self.rows == if self.is_plain { MOST_PLAIN_ROWS } else { MOST_ROWS } {
            self.finish(dictionary, frame);
        }
    }

    /// Appends the batch in hand to `frame`, unless it is empty.
    #[inline(never)]
    pub fn finish(&mut self, dictionary: &mut Dictionary, frame: &mut Vec<u8>) {
        if std::mem::take(&mut self.rows) == 0 {
            return;
        }
        let (narrow, wide) = (
            self.narrow.iter().map(|table| table.rows.len()),
            self.wide.iter().map(|table| table.rows.len()),
        );
        let with_rows = narrow.chain(wide).rev().fold(0_u32, |bits, rows| bits << 1 | u32::from(rows > 0));
        append(
            &(TAG, if self.is_plain { with_rows } else { 0 }, serde_bytes::Bytes::new(&self.serialised)),
            frame,
        );
        self.serialised.clear();
        if self.is_plain {
            write_plain(&mut self.narrow, frame);
            return write_plain(&mut self.wide, frame);
        }
        let mut bits = Writer::new(frame);
        write_tables(&mut self.narrow, &mut dictionary.narrow, false, &mut bits);
        write_tables(&mut self.wide, &mut dictionary.wide, true, &mut bits);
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
            self.read_one(&mut batches, dictionary, &mut visit)?;
        }
        Ok(())
    }

    /// The same for one batch, which it takes off the front of `frame`.
    #[inline]
    pub(crate) fn read_one<E: Event>(
        &mut self,
        frame: &mut &[u8],
        dictionary: &mut Dictionary,
        mut visit: impl FnMut(Entry<E>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let Ok(((TAG, plain_tables, mut serialised), mut tables)) =
            postcard::take_from_bytes::<(u8, u32, &[u8])>(frame)
        else {
            return Err(Malformed::Framing);
        };
        let (mut bits, is_compressed) = (Reader::new(tables), plain_tables == 0);
        let (narrow, wide) = (&mut self.narrow[0], &mut self.wide[0]);
        for (table, links) in dictionary.narrow.iter_mut().enumerate() {
            if is_compressed && bits.take(1) == 1 {
                narrow.read(links, false, &mut bits)?;
            } else if plain_tables >> table & 1 == 1 {
                plain::read(&mut tables, &mut narrow.rows_read)?;
            } else {
                continue;
            }
            visit_narrow(table, &narrow.rows_read, &mut serialised, &mut visit)?;
        }
        for (table, links) in dictionary.wide.iter_mut().enumerate() {
            if is_compressed && bits.take(1) == 1 {
                wide.read(links, table % 2 == 1, &mut bits)?;
            } else if plain_tables >> (NARROW_TABLES + table) & 1 == 1 {
                plain::read(&mut tables, &mut wide.rows_read)?;
            } else {
                continue;
            }
            visit_wide(table, &wide.rows_read, &mut visit)?;
        }
        *frame = if is_compressed { bits.rest()? } else { tables };
        Ok(())
    }
}

#[inline]
fn visit_narrow<E: Event>(
    table: usize,
    rows: &[[u32; NARROW]],
    serialised: &mut &[u8],
    visit: &mut impl FnMut(Entry<E>) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let mut rows = rows.iter().map(|row| row::to_fields(row).map(|[low, high]| Packed::join(low, high)));
    match table {
        ANTI_MESSAGES => rows.try_for_each(|row| visit(Entry::AntiMessage(row))),
        _ => rows.try_for_each(|Envelope { key, to, event: length }| {
            let bytes = serialised.split_off(..length as usize).ok_or(Malformed::Framing)?;
            let event = postcard::from_bytes(bytes).map_err(|_| Malformed::Event(key))?;
            visit(Entry::Event(Envelope { key, to, event }))
        }),
    }
}

#[inline]
fn visit_wide<E: Event>(
    table: usize,
    rows: &[[u32; WIDE]],
    visit: &mut impl FnMut(Entry<E>) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let (form, is_on_link) = ((table / 2) as u8, table % 2 == 1);
    for row in rows {
        let Envelope { key, to, event: fields } = row::to_fields(row);
        let event = E::unpack(&Packed { form, is_on_link, fields }).ok_or(Malformed::Event(key))?;
        visit(Entry::Event(Envelope { key, to, event }))?;
    }
    Ok(())
}

/// Writes the tables that have any rows, and empties them.
fn write_plain<const N: usize>(tables: &mut [Table<N>], frame: &mut Vec<u8>) {
    for table in tables.iter_mut().filter(|table| !table.rows.is_empty()) {
        plain::write(&table.rows, frame);
        table.rows.clear();
    }
}

/// Writes a bit for each table, and after it the table if it has any rows.
fn write_tables<const N: usize>(
    tables: &mut [Table<N>],
    links: &mut [Links<N>],
    are_wide: bool,
    bits: &mut Writer,
) {
    for (number, (table, links)) in tables.iter_mut().zip(links).enumerate() {
        bits.put(u32::from(!table.rows.is_empty()), 1);
        if !table.rows.is_empty() {
            table.write(links, are_wide && number % 2 == 1, bits);
        }
    }
}
