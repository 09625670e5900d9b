//! Reading a key whose value is either a string (or a flag or a number) or a table.
//!
//! An untagged enum would do that too, but would swallow the complaints about units and keys.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, IntoDeserializer};
use serde::{Deserialize, Deserializer};

/// Makes a value `from_text` or `from_table`. Anything else is refused as not what was `expected`.
pub fn text_or_table<'de, D: Deserializer<'de>, Text: Deserialize<'de>, Table: Deserialize<'de>, Value>(
    deserializer: D,
    expected: &'static str,
    from_text: fn(Text) -> Value,
    from_table: fn(Table) -> Value,
) -> Result<Value, D::Error> {
    deserializer.deserialize_any(Either { expected, from_text, from_table })
}

struct Either<Text, Table, Value> {
    expected: &'static str,
    from_text: fn(Text) -> Value,
    from_table: fn(Table) -> Value,
}

impl<'de, Text: Deserialize<'de>, Table: Deserialize<'de>, Value> de::Visitor<'de>
    for Either<Text, Table, Value>
{
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.expected)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        Text::deserialize(text.into_deserializer()).map(self.from_text)
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<Value, E> {
        let text: Result<Text, E> = Text::deserialize(flag.into_deserializer());
        text.map(self.from_text).map_err(|_| E::invalid_type(de::Unexpected::Bool(flag), &self))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Value, E> {
        let text: Result<Text, E> = Text::deserialize(number.into_deserializer());
        text.map(self.from_text).map_err(|_| E::invalid_type(de::Unexpected::Signed(number), &self))
    }

    fn visit_map<A: de::MapAccess<'de>>(self, table: A) -> Result<Value, A::Error> {
        Table::deserialize(MapAccessDeserializer::new(table)).map(self.from_table)
    }
}
