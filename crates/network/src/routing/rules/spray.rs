//! Each packet takes a random shortest path.

use warpsim_model::Invalid;

use super::Rule;
use crate::scenario::Scenario;
use crate::topology::Paths;

pub struct Spray;

impl Rule for Spray {
    fn new(_: &Scenario, _: u32) -> Result<Self, Invalid> {
        Ok(Self)
    }

    fn reads_load(&self) -> bool {
        false
    }

    fn paths(&self) -> Paths {
        Paths::Any
    }
}
