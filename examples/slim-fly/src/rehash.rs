//! A load balancer in the manner of PLB (Qureshi et al., SIGCOMM 2022): one path at a time, and another if that stays congested.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable, Random, Time};
use warpsim_network::balancing::{Balancer, Echo, KEYS};

pub const ABOUT: &str = "Always the same, until several answers in a row tell of congestion.";

#[derive(Deserialize, JsonSchema)]
pub struct RehashKeys {
    /// A connection moves after so many such answers. Default: `8`.
    patience: Option<u64>,
}

pub struct Rehash {
    patience: u32,
}

/// What a sender remembers of a connection.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Path {
    entropy: Option<u16>,
    congested: u32,
}

impl Rehash {
    pub fn new(given: RehashKeys) -> Result<Self, Invalid> {
        Ok(Self { patience: KEYS.repeats("patience", given.patience.unwrap_or(8))? })
    }
}

impl Balancer for Rehash {
    type State = Path;

    fn start(&self, _: Time) -> Path {
        Path::default()
    }

    fn choose(&self, path: &mut Path, count: u32, _: Time, random: &mut Random) -> u16 {
        *path.entropy.get_or_insert_with(|| random.below(count.into()) as u16)
    }

    fn on_echo(&self, path: &mut Path, echo: Echo) {
        if path.entropy == Some(echo.entropy) {
            path.congested = if echo.is_congested { path.congested + 1 } else { 0 };
        }
        if path.congested == self.patience {
            *path = Path::default();
        }
    }

    fn on_timeout(&self, path: &mut Path, _: Time) {
        *path = Path::default();
    }
}
