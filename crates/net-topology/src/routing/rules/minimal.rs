//! Each flow keeps to one shortest path, as under ECMP.

use warpsim_model::Invalid;

use crate::routing::rule::{Blueprint, Choice, Rule};
use crate::scenario::key_set::NoKeys;

pub const ABOUT: &str =
    "One shortest path for each flow, picked by a hash; dimension order on a torus, mesh or HyperX.";

pub const ABOUT_ECMP: &str =
    "Another name for `minimal`. An Ethernet switch hashes the packet's entropy too.";

pub struct Minimal;

impl Minimal {
    pub fn new(_: NoKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self)
    }
}

impl Rule for Minimal {
    type State = ();

    fn choice(&self) -> Option<Choice> {
        Some(Choice::Pick)
    }

    fn is_oblivious(&self) -> bool {
        true
    }

    fn keeps_flows_together(&self) -> bool {
        true
    }
}
