//! The default of a key that a scenario leaves out, as the model's published schema gives it.

use std::sync::LazyLock;

use serde::de::DeserializeOwned;
use serde_json::Value;

static SCHEMA: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../../schemas/network.json")).expect("the schema is JSON")
});

/// The value of a key that has a default.
pub fn given_or_default<T: DeserializeOwned>(scenario: &toml::Value, table: &str, key: &str) -> T {
    let given = scenario.get(table).and_then(|table| table.get(key)?.clone().try_into().ok());
    given.unwrap_or_else(|| {
        let default = &SCHEMA["properties"][table]["properties"][key]["default"];
        T::deserialize(default).expect("the schema has a default for this key")
    })
}
