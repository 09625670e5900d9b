//! The latency and the bandwidth that a file gives a link.

use warpsim_model::{Bandwidth, Time};

use crate::link::BANDWIDTHS;
use crate::scenario::keys::LONGEST_DELAY;
use crate::table_file::cell;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Rating {
    pub latency: Option<Time>,
    pub bandwidth: Option<Bandwidth>,
}

impl Rating {
    /// Reads a time, or a bare number of a `unit`.
    pub fn read_latency(&mut self, word: &str, unit: Option<u64>) -> Result<(), String> {
        let latency =
            unit.and_then(|unit| cell::scaled(word, unit)).map_or_else(|| word.parse(), |it| Ok(Time(it)))?;
        if latency > LONGEST_DELAY {
            return Err(format!("a latency of {latency} is too long"));
        }
        self.latency = Some(latency);
        Ok(())
    }

    /// Reads a bandwidth, or a bare number of a `unit`.
    pub fn read_bandwidth(&mut self, word: &str, unit: Option<u64>) -> Result<(), String> {
        let bare = unit.and_then(|unit| cell::scaled(word, unit));
        let bandwidth = bare.map_or_else(|| bandwidth(word), |rate| Ok(Bandwidth(rate)))?;
        if !BANDWIDTHS.contains(&bandwidth) {
            return Err(format!("{bandwidth} is not from {} to {}", BANDWIDTHS.start(), BANDWIDTHS.end()));
        }
        self.bandwidth = Some(bandwidth);
        Ok(())
    }

    /// What either gives, unless they disagree.
    pub fn merged(self, other: Self) -> Option<Self> {
        Some(self.or(other)).filter(|&both| both == other.or(self))
    }

    /// What it leaves open comes from the `other`.
    pub fn or(self, other: Self) -> Self {
        Self { latency: self.latency.or(other.latency), bandwidth: self.bandwidth.or(other.bandwidth) }
    }

    /// Reads a word whose unit tells which of the two it is. Returns whether it was one that was still open.
    pub fn read_either(&mut self, word: &str) -> Result<bool, String> {
        if self.latency.is_none() && word.parse::<Time>().is_ok() {
            self.read_latency(word, None)?;
        } else if self.bandwidth.is_none() && word.parse::<Bandwidth>().is_ok() {
            self.read_bandwidth(word, None)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}

/// Cabling lists write `400G` or `400GbE` for 400 Gb/s.
pub fn bandwidth(word: &str) -> Result<Bandwidth, String> {
    let gigabits = word
        .trim_end_matches("bE")
        .strip_suffix(['G', 'g'])
        .and_then(|count| cell::scaled(count.trim_end(), 1_000_000_000));
    gigabits.map_or_else(|| word.parse(), |rate| Ok(Bandwidth(rate)))
}
