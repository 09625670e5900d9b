//! `--set KEY=VALUE`.

use std::fmt;
use std::str::FromStr;

use toml::{Table, Value};
use warpsim_model::Invalid;

/// Tables are walked by recursion, so a key can't have any number of parts.
const MOST_PARTS: usize = 32;

/// A value that replaces, or adds to, the scenario's.
#[derive(Clone, Debug)]
pub struct Override {
    /// Names and positions, joined by dots. Once it is applied, an entry that was given by its `name` has its position.
    pub key: String,
    pub(super) typed_key: String,
    text: String,
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(argument: &str) -> Result<Self, Self::Err> {
        match argument.split_once('=') {
            Some((key, _)) if key.split('.').count() > MOST_PARTS => Err("this key has too many parts"),
            Some((key, text)) if key.split('.').all(|part| !part.trim().is_empty()) => Ok(Self {
                key: key.trim().to_owned(),
                typed_key: key.trim().to_owned(),
                text: text.trim().to_owned(),
            }),
            _ => Err("write a key, = and a value, as in --set traffic.0.load=0.6"),
        }
    }
}

impl fmt::Display for Override {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}={}", self.typed_key, self.text)
    }
}

impl Override {
    /// Sets the value. Text that is not TOML is taken as a string, so `100ns` needs no quotes.
    pub fn apply(&mut self, scenario: &mut Table) -> Result<(), Invalid> {
        let empty = || Value::Table(Table::new());
        let mut parts = Vec::from_iter(self.key.split('.').map(str::to_owned));
        let mut place = scenario.entry(&parts[0]).or_insert_with(empty);
        for part in &mut parts[1..] {
            let position = part.parse::<usize>().ok();
            if position.is_some() && *place == empty() {
                *place = Value::Array(Vec::new());
            }
            place = match place {
                Value::Table(table) => table.entry(&*part).or_insert_with(empty),
                Value::Array(list) => {
                    let position = position.or_else(|| list.iter().position(|it| name_of(it) == Some(part)));
                    let Some(position) = position.filter(|&position| position <= list.len()) else {
                        return Err(no_such_entry(&self.key, part, list));
                    };
                    *part = position.to_string();
                    list.extend((position == list.len()).then(empty));
                    &mut list[position]
                }
                value => {
                    let problem = format!("the value {value} has no part `{part}`");
                    return Err(Invalid::new(&self.key, problem, "set the value as a whole"));
                }
            };
        }
        *place = self.text.parse().unwrap_or_else(|_| Value::String(self.text.clone()));
        self.key = parts.join(".");
        Ok(())
    }
}

fn name_of(entry: &Value) -> Option<&str> {
    entry.get("name")?.as_str()
}

fn no_such_entry(key: &str, part: &str, list: &[Value]) -> Invalid {
    let problem = format!("`{part}` is not a position in this list of {}", list.len());
    let fix = "name an entry by its number, counting from 0, as in traffic.0.load";
    match Vec::from_iter(list.iter().filter_map(name_of)).join(", ") {
        names if names.is_empty() => Invalid::new(key, problem, fix),
        names => Invalid::new(key, problem + ", or a name in it", format!("{fix}, or by its name: {names}")),
    }
}
