//! Reading what the [writer](super::writer) wrote.

use serde::de::{self, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, Visitor};

use super::Error;

/// The bytes that are yet to be read.
pub(super) struct Reader<'de>(pub &'de [u8]);

impl<'de> Reader<'de> {
    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (first, rest) = self.0.split_first_chunk().ok_or_else(mismatch)?;
        self.0 = rest;
        Ok(*first)
    }

    #[inline(always)]
    fn length(&mut self) -> Result<usize, Error> {
        self.array().map(usize::from_ne_bytes)
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'de [u8], Error> {
        let length = self.length()?;
        self.0.split_off(..length).ok_or_else(mismatch)
    }
}

#[cold]
fn mismatch() -> Error {
    Error::custom("its `Deserialize` does not read what its `Serialize` wrote")
}

/// Methods that differ only in what they tell the visitor.
macro_rules! methods {
    ($reader:ident, $visitor:ident; $($($method:ident($($name:tt: $type:ty),*))|+ => $body:expr,)*) => {$($(
        #[inline]
        fn $method<V: Visitor<'de>>($reader, $($name: $type,)* $visitor: V) -> Result<V::Value, Error> {
            $body
        }
    )+)*};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    methods! { self, visitor;
        deserialize_u8() => visitor.visit_u8(u8::from_ne_bytes(self.array()?)),
        deserialize_u16() => visitor.visit_u16(u16::from_ne_bytes(self.array()?)),
        deserialize_u32() => visitor.visit_u32(u32::from_ne_bytes(self.array()?)),
        deserialize_u64() => visitor.visit_u64(u64::from_ne_bytes(self.array()?)),
        deserialize_u128() => visitor.visit_u128(u128::from_ne_bytes(self.array()?)),
        deserialize_i8() => visitor.visit_i8(i8::from_ne_bytes(self.array()?)),
        deserialize_i16() => visitor.visit_i16(i16::from_ne_bytes(self.array()?)),
        deserialize_i32() => visitor.visit_i32(i32::from_ne_bytes(self.array()?)),
        deserialize_i64() => visitor.visit_i64(i64::from_ne_bytes(self.array()?)),
        deserialize_i128() => visitor.visit_i128(i128::from_ne_bytes(self.array()?)),
        deserialize_f32() => visitor.visit_f32(f32::from_ne_bytes(self.array()?)),
        deserialize_f64() => visitor.visit_f64(f64::from_ne_bytes(self.array()?)),
        deserialize_bool() => visitor.visit_bool(self.array()? != [0]),
        deserialize_char() => visitor.visit_char(char::from_u32(u32::from_ne_bytes(self.array()?)).ok_or_else(mismatch)?),
        deserialize_str() | deserialize_string() => {
            visitor.visit_borrowed_str(str::from_utf8(self.bytes()?).map_err(Error::custom)?)
        },
        deserialize_bytes() | deserialize_byte_buf() => visitor.visit_borrowed_bytes(self.bytes()?),
        deserialize_option() => if self.array()? == [0] { visitor.visit_none() } else { visitor.visit_some(self) },
        deserialize_unit() | deserialize_unit_struct(_: &str) => visitor.visit_unit(),
        deserialize_newtype_struct(_: &str) => visitor.visit_newtype_struct(self),
        deserialize_seq() => visitor.visit_seq(Parts { left: self.length()?, reader: self }),
        deserialize_map() => visitor.visit_map(Parts { left: self.length()?, reader: self }),
        deserialize_tuple(left: usize) | deserialize_tuple_struct(_: &str, left: usize) => {
            visitor.visit_seq(Parts { left, reader: self })
        },
        deserialize_struct(_: &str, fields: &[&str]) => self.deserialize_tuple(fields.len(), visitor),
        deserialize_enum(_: &str, _: &[&str]) => visitor.visit_enum(self),
    }

    methods! { self, _visitor;
        deserialize_any() | deserialize_identifier() | deserialize_ignored_any() => {
            Err(Error::custom("a saved state has no names or types in it, so it can't be flattened or untagged"))
        },
    }
}

/// The items of a list, the entries of a map or the fields of a struct.
struct Parts<'r, 'de> {
    left: usize,
    reader: &'r mut Reader<'de>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.reader)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let variant = u32::from_ne_bytes(self.array()?);
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(variant))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Error;

    #[inline]
    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    methods! { self, visitor;
        tuple_variant(length: usize) => self.deserialize_tuple(length, visitor),
        struct_variant(fields: &[&str]) => self.deserialize_tuple(fields.len(), visitor),
    }
}
