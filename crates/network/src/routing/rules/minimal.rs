//! Each flow keeps to one shortest path, as under ECMP.

use warpsim_model::Invalid;

use super::Rule;
use crate::scenario::Scenario;

pub struct Minimal;

impl Rule for Minimal {
    fn new(_: &Scenario, _: u32) -> Result<Self, Invalid> {
        Ok(Self)
    }

    fn reads_load(&self) -> bool {
        false
    }

    fn keeps_flows_together(&self) -> bool {
        true
    }
}
