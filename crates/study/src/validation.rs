//! What can be said of a sweep's scenarios only when all of them are known.

use std::collections::HashMap;

use miette::miette;

use super::point::Point;
use crate::display;
use crate::failure::Failure;
use crate::scenario::{Finding, IgnoredKey};

/// Refuses a `--vary` that changes none of the runs: their results would be equal, with no word of why.
pub(super) fn refuse_axes_without_effect(keys: &[String], points: &[Point]) -> Result<(), Failure> {
    for (axis, key) in keys.iter().enumerate() {
        let Some(reason) = why_ignored_everywhere(points, key).or_else(|| why_all_alike(points, key, axis))
        else {
            continue;
        };
        let help = "vary a key that applies; `warpsim schema --markdown` says which kinds each key is for";
        let report = miette!(help = help, "--vary {key} applies in none of the runs, because {reason}");
        return Err(Failure::BadInput(report));
    }
    Ok(())
}

fn why_ignored_everywhere(points: &[Point], key: &str) -> Option<String> {
    let in_each = points.iter().map(|point| point.ignored.iter().find(|ignored| ignored.covers(key)));
    let in_all: Vec<&IgnoredKey> = in_each.collect::<Option<_>>()?;
    Some(in_all.first()?.reason.clone())
}

/// The values of an axis may be whole tables, which differ only in keys that are ignored.
fn why_all_alike(points: &[Point], key: &str, axis: usize) -> Option<String> {
    let mut first_in_line: HashMap<Vec<&String>, &Point> = HashMap::new();
    let mut reason = None;
    for point in points {
        let other_values = point.values[..axis].iter().chain(&point.values[axis + 1..]);
        let first = *first_in_line.entry(other_values.collect()).or_insert(point);
        if first.effective != point.effective {
            return None;
        }
        if first.job != point.job {
            let ignored = point.ignored.iter().chain(&first.ignored).map(|ignored| &ignored.key);
            reason = ignored.filter(|ignored| ignored.starts_with(key)).min().or(reason);
        }
    }
    reason.map(|key| format!("its values differ only in keys that are ignored, such as {key}"))
}

/// Prints each warning once, however many runs it is about.
pub(super) fn print_warnings(points: &[Point]) {
    let (mut counts, mut distinct) = (HashMap::new(), Vec::<&Finding>::new());
    for warning in points.iter().flat_map(|point| &point.warnings) {
        let count = counts.entry(warning.to_string()).or_insert(0);
        distinct.extend((*count == 0).then_some(warning));
        *count += 1;
    }
    for warning in distinct {
        let (count, mut warning) = (counts[&warning.to_string()], warning.clone());
        if count < points.len() {
            warning.invalid.problem += &format!(" (in {count} of the {} runs)", points.len());
            if warning.code == crate::scenario::IGNORED {
                warning.invalid.fix = "it changes only the runs that it applies to".to_owned();
            }
        }
        display::warn(&warning.render());
    }
}
