//! The scenario keys of one kind of topology, routing rule or traffic pattern.

use schemars::JsonSchema;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};
use toml::Table;
use warpsim_model::{Malformed, schema_of};

/// The scenario keys of a kind: any struct with named fields that derives `Deserialize` and `JsonSchema`.
///
/// Each field's doc comment describes its key, in the form that [`warpsim_model::schema_of`] gives. The registry
/// adds which kinds the key is for, and refuses keys that no kind has.
pub trait KeySet: Sized {
    /// The JSON Schema of each key, by name.
    fn properties() -> Map<String, Value>;

    /// Reads those keys of the table that are its own.
    fn parse(table: &Table) -> Result<Self, Malformed>;

    /// Checks the form of the keys that are given, however many are missing.
    fn check(table: &Table) -> Result<(), Malformed> {
        Self::parse(table).err().filter(|error| missing_key(error).is_none()).map_or(Ok(()), Err)
    }
}

impl<T: DeserializeOwned + JsonSchema> KeySet for T {
    fn properties() -> Map<String, Value> {
        schema_of::<T>().get("properties").and_then(Value::as_object).cloned().unwrap_or_default()
    }

    fn parse(table: &Table) -> Result<Self, Malformed> {
        serde_path_to_error::deserialize(OwnKeys(table.clone()))
            .map_err(|error| Malformed::new(error.path(), error.inner().message()))
    }
}

/// Shows a struct only the keys that it has fields for, so that it may deny unknown ones.
struct OwnKeys(Table);

impl<'de> Deserializer<'de> for OwnKeys {
    type Error = toml::de::Error;

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        self.0.retain(|key, _| fields.contains(&key));
        self.deserialize_any(visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.0.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

/// The keys of a kind that has none.
#[derive(Deserialize, JsonSchema)]
pub struct NoKeys {}

/// Two sets of keys side by side, for kinds that have some keys in common. Unlike `#[serde(flatten)]`, it keeps
/// the place of an error.
pub struct Both<A, B>(pub A, pub B);

impl<A: KeySet, B: KeySet> KeySet for Both<A, B> {
    fn properties() -> Map<String, Value> {
        A::properties().into_iter().chain(B::properties()).collect()
    }

    fn parse(table: &Table) -> Result<Self, Malformed> {
        Ok(Self(A::parse(table)?, B::parse(table)?))
    }

    fn check(table: &Table) -> Result<(), Malformed> {
        A::check(table).and_then(|()| B::check(table))
    }
}

/// The key of the table itself that an error says is missing.
pub fn missing_key(error: &Malformed) -> Option<&str> {
    error.message.strip_prefix("missing field `")?.strip_suffix('`').filter(|_| error.path.is_empty())
}
