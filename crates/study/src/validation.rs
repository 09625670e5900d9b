//! What can be said of a sweep's scenarios only when all of them are known.

use std::collections::HashMap;

use miette::miette;

use super::point::Point;
use crate::console;
use crate::failure::Failure;
use crate::scenario::{Finding, IgnoredKey};

/// Refuses a `--vary` that changes none of the runs: their results would be equal, with no word of why.
pub(super) fn refuse_axes_without_effect(keys: &[String], points: &[&Point]) -> Result<(), Failure> {
    for (axis, key) in keys.iter().enumerate() {
        let Some(reason) = why_ignored_everywhere(points, axis).or_else(|| why_all_alike(points, axis))
        else {
            continue;
        };
        let help = "vary a key that applies; `warpsim schema --markdown` says which kinds each key is for";
        let report = miette!(help = help, "--vary {key} applies in none of the runs, because {reason}");
        return Err(Failure::BadInput(report));
    }
    Ok(())
}

fn why_ignored_everywhere(points: &[&Point], axis: usize) -> Option<String> {
    let in_each =
        points.iter().map(|point| point.ignored.iter().find(|ignored| ignored.covers(&point.keys[axis])));
    let in_all: Vec<&IgnoredKey> = in_each.collect::<Option<_>>()?;
    Some(in_all.first()?.reason.clone())
}

/// The values of an axis may be whole tables, which differ only in keys that are ignored.
fn why_all_alike(points: &[&Point], axis: usize) -> Option<String> {
    let mut first_in_line: HashMap<Vec<&String>, &Point> = HashMap::new();
    let mut reason = None;
    for &point in points {
        let other_values = point.values[..axis].iter().chain(&point.values[axis + 1..]);
        let first = *first_in_line.entry(other_values.collect()).or_insert(point);
        if first.effective != point.effective {
            return None;
        }
        if first.job != point.job {
            let ignored = point.ignored.iter().chain(&first.ignored).map(|ignored| &ignored.key);
            reason = ignored.filter(|ignored| ignored.starts_with(&point.keys[axis])).min().or(reason);
        }
    }
    reason.map(|key| format!("its values differ only in keys that are ignored, such as {key}"))
}

/// Refuses two runs that only packets could tell apart. Their estimates would be equal, as if the key did not matter.
pub(super) fn refuse_what_estimates_ignore(points: &[&Point]) -> Result<(), Failure> {
    let mut alike = HashMap::new();
    for &point in points {
        let first = *alike.entry(point.effective).or_insert(point);
        let mut keys = point.unseen.keys().chain(first.unseen.keys());
        if let Some(key) = keys.find(|&key| point.unseen.get(key) != first.unseen.get(key)) {
            let help = "fix it with --set, and sweep it as packets on the design that you choose";
            let (one, other) = (&first.label, &point.label);
            let report = miette!(
                help = help,
                "{key} can't be swept with --fidelity flow, which ignores it: {one} and {other} would have one estimate"
            );
            return Err(Failure::BadInput(report));
        }
    }
    Ok(())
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
        console::warn(&warning.render());
    }
}
