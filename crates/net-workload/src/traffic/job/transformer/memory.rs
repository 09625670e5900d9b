//! What a job's fullest rank holds, and whether its GPU has the room.

use std::fmt;

use warpsim_model::{Bytes, Warning};

use crate::traffic::blueprint::Blueprint;

/// The bytes of each part at their peak, with the words that follow its number.
#[derive(Clone)]
pub struct Memory(pub Vec<(f64, &'static str)>);

impl Memory {
    pub fn total(&self) -> Bytes {
        Bytes(self.0.iter().map(|(bytes, _)| bytes).sum::<f64>().round() as u64)
    }

    pub fn fits(&self, entry: &mut Blueprint) -> bool {
        entry.gpu_memory().is_none_or(|room| self.total() <= room)
    }

    /// If it does not fit. `advice` is a sentence.
    pub fn warning(&self, advice: &str, entry: &mut Blueprint) -> Option<Warning> {
        let room = entry.gpu_memory().filter(|_| !self.fits(entry))?;
        let text = format!(
            "The model of {} does not fit in a GPU's memory of {:.1} GB, so no real machine would run it in this time. It needs \
             {self}. {advice}",
            entry.label(),
            room.0 as f64 / 1e9,
        );
        Some(Warning { code: "out_of_memory", text })
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let all = self.total().0 as f64;
        let (unit, name) = if all < 1e9 { (1e6, "MB") } else { (1e9, "GB") };
        let parts =
            Vec::from_iter(self.0.iter().map(|(bytes, words)| format!("{:.1} {words}", bytes / unit)));
        write!(f, "{:.1} {name} on the fullest rank: {}", all / unit, parts.join(", "))
    }
}
