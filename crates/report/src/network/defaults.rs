//! The default of a key that a scenario leaves out, as the model's published schema gives it.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::de::DeserializeOwned;
use serde_json::Value;

static SCHEMA: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../../schemas/network.json")).expect("the schema is JSON")
});

/// All that are one value, by their keys. An entry of a list is `*` there, as in `traffic.*.class`.
pub fn defaults() -> BTreeMap<String, String> {
    let (mut found, mut open) = (BTreeMap::new(), vec![(String::new(), &*SCHEMA)]);
    while let Some((prefix, table)) = open.pop() {
        for (name, key) in table["properties"].as_object().into_iter().flatten() {
            let text = key.get("default").map(|it| it.as_str().map_or_else(|| it.to_string(), String::from));
            found.extend(text.map(|text| (format!("{prefix}{name}"), text)));
            open.extend([(format!("{prefix}{name}."), key), (format!("{prefix}{name}.*."), &key["items"])]);
        }
    }
    found
}

/// The value of a key that has a default.
pub fn given_or_default<T: DeserializeOwned>(scenario: &toml::Value, table: &str, key: &str) -> T {
    let given = scenario.get(table).and_then(|table| table.get(key)?.clone().try_into().ok());
    given.unwrap_or_else(|| {
        let default = &SCHEMA["properties"][table]["properties"][key]["default"];
        T::deserialize(default).expect("the schema has a default for this key")
    })
}
