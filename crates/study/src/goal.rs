//! The most load, or the highest rate, at which a scenario meets its `[[expect]]`.

use serde_json::{Value, json};

use super::study::rounded;
use crate::failure::Failure;
use crate::outcome::Assessment;

/// The search ends when its bounds are within this share of the upper one.
const PRECISION: f64 = 0.02;
/// Nothing lighter is tried than this share of the limit.
const LIGHTEST: f64 = 0.01;

/// What a `result` misses, in sentences. It is `None` if nothing is expected of it.
pub(super) fn unmet(result: &Value) -> Option<Vec<String>> {
    let assessment = Assessment::of(result);
    let texts = assessment.unmet().map(|it| it.text.clone());
    (!assessment.expectations.is_empty()).then(|| texts.collect())
}

/// Bisects above the heaviest of the `tried` loads that meets them, since an expectation of throughput fails under light loads.
/// Those are in rising order, and below the `limit`. `unmet` says what a load misses.
pub(super) fn search(
    tried: &[f64],
    limit: f64,
    mut unmet: impl FnMut(f64) -> Result<Vec<String>, Failure>,
) -> Result<Value, Failure> {
    let (mut low, mut high, mut missed) = (0.0, limit, Vec::new());
    let mut tried = tried.iter().copied().rev();
    loop {
        let load = match tried.next().filter(|_| low == 0.0) {
            Some(load) => load,
            None if high - low > PRECISION * high && high > LIGHTEST * limit => rounded((low + high) / 2.0),
            None => return Ok(json!({ "low": low, "high": high, "unmet": missed })),
        };
        match unmet(load)? {
            none if none.is_empty() => low = load,
            some => (high, missed) = (load, some),
        }
    }
}
