//! The kinds that one table of a scenario can choose from, each with keys of its own.
//!
//! A table such as `[topology]` is read in two steps. `serde` first takes it as it is written. The registry
//! then finds its `kind`, and gives that kind the keys that are its own.

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};
use toml::Table;
use warpsim_model::{Invalid, Malformed};

use crate::scenario::key_set::{KeySet, missing_key};
use crate::scenario::keys::Keys;
use crate::scenario::shared_key;
use crate::scenario::text_or_table::text_or_table;

/// A table with a `kind`, as it is written.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(transparent)]
pub struct KindTable(Table);

impl KindTable {
    /// Whether it gives anything but its `kind`.
    pub fn has_keys(&self) -> bool {
        self.0.keys().any(|key| key != "kind")
    }
}

/// [`Registry::describe`] fills this in.
impl JsonSchema for KindTable {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "KindTable".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": "object" })
    }
}

/// A key whose value is the name of a kind, or a table with a `kind` and that kind's keys.
#[derive(Clone, Debug, JsonSchema)]
#[schemars(with = "KindTable")]
pub struct KindChoice {
    pub table: KindTable,
    is_name: bool,
}

impl KindChoice {
    pub fn named(kind: &str) -> Self {
        Self { table: KindTable(Table::from_iter([("kind".to_owned(), kind.into())])), is_name: true }
    }
}

impl<'de> Deserialize<'de> for KindChoice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "a name in quotes, or { kind = \"NAME\", … }";
        text_or_table(
            deserializer,
            expected,
            |name: String| Self::named(&name),
            |table| Self { table, is_name: false },
        )
    }
}

/// The keys of a table that belong to its kind, ready to be parsed.
pub struct Given<'a> {
    table: Table,
    keys: Keys<'a>,
}

impl Given<'_> {
    pub fn parse<K: KeySet>(&self) -> Result<K, Invalid> {
        K::parse(&self.table).map_err(|error| match missing_key(&error) {
            Some(key) => self.keys.missing(key),
            None => invalid(self.keys, error),
        })
    }
}

/// The command line has [checked](Registry::check) the form already, and has better words for its faults.
fn invalid(keys: Keys, Malformed { path, message }: Malformed) -> Invalid {
    keys.invalid(&path.join("."), message, "correct it")
}

/// One value of `kind`. `Build` is the function that makes it.
pub struct Kind<Build: ?Sized> {
    pub name: &'static str,
    pub is_built_in: bool,
    about: &'static str,
    properties: Map<String, Value>,
    check: fn(&Table) -> Result<(), Malformed>,
    pub build: Box<Build>,
}

pub struct Registry<Build: ?Sized> {
    /// What the schema says of the key `kind`.
    about: &'static str,
    /// The kind of a table that names none.
    default: Option<&'static str>,
    kinds: Vec<Kind<Build>>,
}

impl<Build: ?Sized> Registry<Build> {
    pub fn new(about: &'static str, default: Option<&'static str>) -> Self {
        Self { about, default, kinds: Vec::new() }
    }

    /// A program's own kind takes the place of a built-in one of the same name, so a release can add kinds safely.
    pub fn add<K: KeySet>(&mut self, name: &'static str, about: &'static str, build: Box<Build>) {
        self.kinds.retain(|kind| !kind.is_built_in || kind.name != name);
        assert!(self.kinds.iter().all(|kind| kind.name != name), "two kinds are called `{name}`");
        self.kinds.push(Kind {
            name,
            is_built_in: false,
            about,
            properties: K::properties(),
            check: K::check,
            build,
        });
    }

    /// Says that all the kinds so far come with warpsim.
    pub fn mark_built_in(&mut self) {
        self.kinds.iter_mut().for_each(|kind| kind.is_built_in = true);
    }

    /// The kind that a table names, and the keys that are for it.
    pub fn select<'a>(
        &self,
        table: &KindTable,
        keys: Keys<'a>,
    ) -> Result<(&Kind<Build>, Given<'a>), Invalid> {
        let kind = self.check(table).map_err(|error| invalid(keys, error))?;
        let mut table = table.0.clone();
        table.retain(|key, _| kind.properties.contains_key(key));
        Ok((kind, Given { table, keys }))
    }

    /// Checks that the table's kind exists, and that each key has the form that this kind gives it. A key that is
    /// for other kinds must suit one of those.
    pub fn check(&self, KindTable(table): &KindTable) -> Result<&Kind<Build>, Malformed> {
        let others = || table.iter().filter(|(key, _)| *key != "kind");
        if let Some((key, _)) = others().find(|(key, _)| self.owners(key).next().is_none()) {
            let known = ["kind"].into_iter().chain(self.key_names());
            return Err(unknown(key, "field", key, known));
        }
        let chosen = self.chosen(table)?;
        for (key, value) in others() {
            let alone = Table::from_iter([(key.clone(), value.clone())]);
            let is_judge =
                |kind: &&Kind<Build>| kind.name == chosen.name || !chosen.properties.contains_key(key);
            let verdicts = self.owners(key).filter(is_judge).map(|kind| (kind.check)(&alone));
            verdicts.min_by_key(Result::is_err).unwrap_or(Ok(()))?;
        }
        Ok(chosen)
    }

    /// The same for a key that may be just a name.
    pub fn check_choice(&self, choice: &KindChoice) -> Result<(), Malformed> {
        let at_key =
            |error: Malformed| if choice.is_name { Malformed { path: Vec::new(), ..error } } else { error };
        self.check(&choice.table).map(drop).map_err(at_key)
    }

    fn chosen(&self, table: &Table) -> Result<&Kind<Build>, Malformed> {
        let name = match table.get("kind") {
            Some(value) => value.as_str().ok_or(Malformed {
                path: vec!["kind".to_owned()],
                message: format!("invalid type: {}, expected a string", value.type_str()),
            }),
            None => {
                self.default.ok_or(Malformed { path: Vec::new(), message: "missing field `kind`".into() })
            }
        }?;
        let found = self.kinds.iter().find(|kind| kind.name == name);
        found.ok_or_else(|| unknown("kind", "variant", name, self.kinds.iter().map(|kind| kind.name)))
    }

    fn owners(&self, key: &str) -> impl Iterator<Item = &Kind<Build>> {
        self.kinds.iter().filter(move |kind| kind.properties.contains_key(key))
    }

    /// The keys of all kinds, each once.
    fn key_names(&self) -> Vec<&str> {
        let mut names = Vec::new();
        for name in self.kinds.iter().flat_map(|kind| kind.properties.keys()) {
            if !names.contains(&name.as_str()) {
                names.push(name.as_str());
            }
        }
        names
    }

    /// Makes the schema of a [`KindChoice`] say both of its forms.
    pub fn describe_choice(&self, schema: &mut Value) {
        let mut table = json!({ "type": "object" });
        self.describe(&mut table);
        let name =
            json!({ "type": "string", "enum": Vec::from_iter(self.kinds.iter().map(|kind| kind.name)) });
        *schema = json!({ "description": schema["description"], "anyOf": [name, table] });
    }

    /// Adds `kind`, and the keys of every kind, to the schema of the table.
    pub fn describe(&self, schema: &mut Value) {
        let choice =
            |kind: &Kind<Build>| json!({ "description": kind.about, "type": "string", "const": kind.name });
        let mut kind =
            json!({ "description": self.about, "oneOf": Vec::from_iter(self.kinds.iter().map(choice)) });
        match self.default {
            Some(default) => kind["default"] = default.into(),
            None => schema["required"] = json!(["kind"]),
        }
        let keys = self.key_names().into_iter().map(|name| {
            let owners = Vec::from_iter(self.owners(name).map(|kind| (kind.name, &kind.properties[name])));
            (name.to_owned(), shared_key::describe(&owners, owners.len() == self.kinds.len()))
        });
        schema["properties"] = Value::Object([("kind".to_owned(), kind)].into_iter().chain(keys).collect());
        schema["additionalProperties"] = false.into();
    }
}

/// In the words that `serde` has for an unknown field or variant.
fn unknown<'a>(key: &str, what: &str, name: &str, known: impl Iterator<Item = &'a str>) -> Malformed {
    let message =
        format!("unknown {what} `{name}`, expected one of `{}`", Vec::from_iter(known).join("`, `"));
    Malformed { path: vec![key.to_owned()], message }
}
