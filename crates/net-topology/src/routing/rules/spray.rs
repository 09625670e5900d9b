//! Each packet takes a random shortest path.

use warpsim_model::Invalid;

use crate::routing::rule::{Blueprint, Choice, Rule};
use crate::scenario::key_set::NoKeys;
use crate::topology::Paths;

pub const ABOUT: &str = "A random shortest path for each packet.";

pub struct Spray;

impl Spray {
    pub fn new(_: NoKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self)
    }
}

impl Rule for Spray {
    type State = ();

    fn choice(&self) -> Option<Choice> {
        Some(Choice::Pick)
    }

    fn is_oblivious(&self) -> bool {
        true
    }

    fn paths(&self) -> Paths {
        Paths::Any
    }
}
