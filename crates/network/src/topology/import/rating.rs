//! The latency and the bandwidth that a file gives a link.

use warpsim_model::{Bandwidth, Time};

use crate::link_layer::link::BANDWIDTHS;
use crate::scenario::keys::LONGEST_DELAY;
use crate::table_file::{Column, cell};

const OF_LINKS: &[&str] = &["link", "cable", "wire", "one", "way", "oneway", "propagation", "in"];
/// What headings and attributes call them.
pub const LATENCY: Column = Column {
    names: &["latency", "delay"],
    fillers: OF_LINKS,
    unit: Some(cell::time_unit),
    is_required: false,
};
pub const BANDWIDTH: Column = Column {
    names: &["bandwidth", "bw", "speed", "rate", "capacity"],
    fillers: OF_LINKS,
    unit: Some(cell::bandwidth_unit),
    is_required: false,
};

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

    /// Reads a bandwidth, or a bare number of a `unit`. Cabling lists write `400G` for 400 Gb/s.
    pub fn read_bandwidth(&mut self, word: &str, unit: Option<u64>) -> Result<(), String> {
        let bare = unit.and_then(|unit| cell::scaled(word, unit));
        let gigabits = || cell::scaled(word.strip_suffix(['G', 'g'])?.trim_end(), 1_000_000_000);
        let bandwidth = bare.or_else(gigabits).map_or_else(|| word.parse(), |rate| Ok(Bandwidth(rate)))?;
        if !BANDWIDTHS.contains(&bandwidth) {
            return Err(format!("{bandwidth} is not from {} to {}", BANDWIDTHS.start(), BANDWIDTHS.end()));
        }
        self.bandwidth = Some(bandwidth);
        Ok(())
    }

    /// Refuses to pass over a bare number whose `name` suggests what is still open.
    pub fn check_unread(&self, name: &str, word: &str) -> Result<(), String> {
        let is_bare = || word.replace(',', ".").parse::<f64>().is_ok();
        for (column, is_open, example) in [
            (LATENCY, self.latency.is_none(), "latency_ns"),
            (BANDWIDTH, self.bandwidth.is_none(), "bandwidth_Gbps"),
        ] {
            if is_open && is_bare() && column.is_suggested_by(name) {
                return Err(format!(
                    "`{name:.40}` may be the link's {}: if so, name it like `{example}`, and if not, take it out",
                    column.names[0]
                ));
            }
        }
        Ok(())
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
