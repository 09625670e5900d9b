//! Times as they are shown in sentences.

use warpsim_model::Time;

/// To four significant digits.
pub fn roughly(picoseconds: f64) -> Time {
    let exact = picoseconds.round() as u64;
    let step = 10u64.pow(exact.max(1).ilog10().saturating_sub(3));
    Time(exact.saturating_add(step / 2) / step * step)
}
