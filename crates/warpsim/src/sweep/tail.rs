//! Whether a few of a stream's flows are overloaded, though too few for its backlog to show it.
//!
//! Whatever holds them back, be it a link, a window, grants or timeouts, their wait grows in proportion to the run's
//! length. At the very limit it grows with the square root of that, and below the limit it levels off. So a load whose
//! slowest message is suspect is run again, twice as long each time, until one of these shows.

/// No run is more than so many times as long as the first.
const LONGEST_STRETCH: f64 = 64.0;
/// A run shows no trend if one wait, such as a timeout, takes up more than this share of it.
const LONGEST_SHARE: f64 = 0.25;
/// In a run that is four times as long, an overload's wait is four times as long, and a random walk's twice.
const IN_PROPORTION: f64 = 3.0;

/// The slowest message of a finished run. All are picoseconds.
#[derive(Clone, Copy)]
pub(super) struct Tail {
    /// Of the run.
    pub length: f64,
    /// How much longer that message took than the fastest of the first run.
    pub wait: f64,
    /// What the unluckiest source would wait by chance, if all that wait were at their very limit. Half of it comes
    /// after the run's first quarter.
    pub chance: f64,
}

impl Tail {
    pub fn is_too_short(&self) -> bool {
        self.wait > LONGEST_SHARE * self.length
    }
}

/// Whether these `runs`, each twice as long as the one before, show an overload of more than the share `error`.
/// It is `None` if that takes another.
pub(super) fn is_overloaded(runs: &[Tail], error: f64) -> Option<bool> {
    let (first, last) = (runs.first()?, runs.last()?);
    let rises = |from: &Tail, to: &Tail, share: f64| to.wait - from.wait > share * (to.length - from.length);
    // A single step up is one more timeout. An overload adds its part each time.
    let steps = |from, to| rises(from, to, error / 2.0);
    let may_grow = match runs {
        [.., early, middle, _] => {
            let is_beyond_chance =
                last.wait > IN_PROPORTION * early.wait || last.wait - early.wait > last.chance / 2.0;
            if steps(early, middle) && steps(middle, last) && rises(early, last, error) && is_beyond_chance {
                return Some(true);
            }
            false
        }
        [_, _] => steps(first, last),
        _ => last.wait > error * last.length,
    };
    let can_outlast_it = last.wait < LONGEST_SHARE * LONGEST_STRETCH * first.length;
    let needs_another = may_grow || last.is_too_short() && can_outlast_it;
    (!needs_another).then_some(false)
}
