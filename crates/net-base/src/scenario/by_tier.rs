//! A key that is one value for all links, or a table with one for each tier.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};

use crate::scenario::text_or_table::text_or_table;

#[derive(Clone, Copy, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum ByTier<T> {
    All(T),
    Each(Tiers<T>),
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Tiers<T> {
    /// For a link between an endpoint and its router.
    endpoint: Option<T>,
    /// For one between two routers that is not global.
    local: Option<T>,
    /// For one between a dragonfly's groups, or to the top tier of a fat tree or a Clos.
    global: Option<T>,
}

impl<T: Copy> ByTier<T> {
    /// Whether it has a key of its own for the tier with this number.
    pub fn names(self, tier: usize) -> bool {
        matches!(self, Self::Each(_)) && self.entries("")[tier].1.is_some()
    }

    /// With the values of `other` for the tiers that it leaves out.
    pub fn or(self, other: Self) -> Self {
        let (Self::Each(own), [endpoint, local, global]) = (self, other.entries("").map(|(_, value)| value))
        else {
            return self;
        };
        Self::Each(Tiers {
            endpoint: own.endpoint.or(endpoint),
            local: own.local.or(local),
            global: own.global.or(global),
        })
    }

    /// For each tier: the key that gives its value, where the whole is called `name`, and that value.
    pub fn entries(self, name: &str) -> [(String, Option<T>); 3] {
        match self {
            Self::All(value) => [(); 3].map(|()| (name.to_owned(), Some(value))),
            Self::Each(Tiers { endpoint, local, global }) => {
                [("endpoint", endpoint), ("local", local), ("global", global)]
                    .map(|(tier, value)| (format!("{name}.{tier}"), value))
            }
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByTier<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "a value in quotes with its unit, or { endpoint = …, local = …, global = … }";
        text_or_table(deserializer, expected, Self::All, Self::Each)
    }
}
