//! An event laid out by hand, for models in which sending events is a large part of the cost.

use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// An event as a few numbers; see [`Event::pack`](crate::Event::pack).
///
/// Between machines, events of one form are sent as a table, and each field as its difference from that of an
/// earlier event. So give a form to each kind of event that is common, and a field to each number that varies widely.
#[derive(Clone, Copy, Debug)]
pub struct Packed {
    /// What the fields mean. It is below [`Self::FORMS`].
    pub form: u8,
    /// See [`Self::on_link`].
    pub is_on_link: bool,
    /// The numbers. Those that are not in use are zero.
    pub fields: [u32; Self::FIELDS],
}

impl Packed {
    /// How many forms a model may have.
    pub const FORMS: u8 = 13;
    /// The most fields that a form may have.
    pub const FIELDS: usize = 11;

    /// This many fields, of one form.
    #[inline]
    pub fn new<const N: usize>(form: u8, used: [u32; N]) -> Self {
        let mut fields = [0; Self::FIELDS];
        fields[..N].copy_from_slice(&used);
        Self { form, is_on_link: false, fields }
    }

    /// A value's bytes as they lie in memory, four to a field.
    #[inline]
    pub fn of_bytes<T: IntoBytes + Immutable>(form: u8, value: &T) -> Self {
        let mut packed = Self::new(form, []);
        packed.fields.as_mut_bytes()[..size_of::<T>()].copy_from_slice(value.as_bytes());
        packed
    }

    /// The inverse of [`Self::of_bytes`].
    #[inline]
    pub fn read<T: TryFromBytes>(&self) -> Option<T> {
        Some(T::try_read_from_prefix(self.fields.as_bytes()).ok()?.0)
    }

    /// Says that the event crosses a link: many others have the same sender, receiver and form.
    /// Hosts then remember the last of those, and send the next in far fewer bits.
    #[inline]
    #[must_use]
    pub fn on_link(self) -> Self {
        Self { is_on_link: true, ..self }
    }

    /// A 64-bit number as two fields.
    #[inline]
    pub fn split(number: u64) -> [u32; 2] {
        [number as u32, (number >> 32) as u32]
    }

    /// The inverse of [`Self::split`].
    #[inline]
    pub fn join(low: u32, high: u32) -> u64 {
        u64::from(high) << 32 | u64::from(low)
    }
}
