//! A quick estimate of a design's figures, by which the designs worth simulating are chosen.

use crate::{Impossible, Invalid, Summary, Warning};

/// Estimates one design, for `--fidelity flow`.
pub trait Estimator: Send + Sync {
    /// What can be said of the estimate without making it. The error is for a design that it would be blind to.
    fn screen(&self) -> Result<Screening, Invalid>;

    /// The keys of `estimate.json`, and lines for the terminal. It is only for a design that has passed the screening.
    fn estimate(&self) -> Result<Summary, Impossible>;

    /// The estimate of a run in which nothing happens, which has all the figures, if that can be had at once.
    fn blank(&self) -> Option<Summary> {
        None
    }
}

/// How far a design's estimate can be trusted.
#[derive(Clone, Debug, Default)]
pub struct Screening {
    /// Those of its warnings that are known in advance.
    pub warnings: Vec<Warning>,
    /// Why no design may be called better than another by such estimates, if that is so.
    pub no_winner: Option<String>,
    /// The keys and the tables that can't change it, as `--set` spells them.
    pub ignored: Vec<String>,
}

impl Screening {
    /// Whether the estimate is the same for any value of a key.
    pub fn ignores(&self, key: &str) -> bool {
        let covers = |rest: &str| rest.is_empty() || rest.starts_with('.');
        self.ignored.iter().any(|ignored| key.strip_prefix(ignored.as_str()).is_some_and(covers))
    }
}
