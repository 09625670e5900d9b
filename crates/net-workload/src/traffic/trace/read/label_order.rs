//! The order of a rank's operations in a GOAL schedule, which settles ties. It does not depend on the order of lines.

use super::section::Operation;
use crate::traffic::trace::layout;
use crate::traffic::trace::operation::{Action, Selector};

/// Labels go by the numbers in them, as generators count their
/// operations, and then by their text: `s1`, `r2`, `s2`, `r10`.
pub fn sort(operations: &mut [Operation], rank: u32) {
    // The first number settles most of it, and is read only once.
    let first = |label| {
        numbers(label).next().map(|(length, digits)| (length, digits.parse::<u64>().unwrap_or(u64::MAX)))
    };
    operations.sort_by_cached_key(|operation| first(operation.label));
    for run in operations.chunk_by_mut(|a, b| first(a.label) == first(b.label)) {
        run.sort_by(|one, other| match (one.label, other.label) {
            ("", "") => without_label(one.action, rank).cmp(&without_label(other.action, rank)),
            (a, b) => numbers(a).cmp(numbers(b)).then(a.cmp(b)),
        });
    }
}

/// Each as its length and its digits, which compare as a number of any size does.
fn numbers(label: &str) -> impl Iterator<Item = (usize, &str)> {
    let runs = label.split(|letter: char| !letter.is_ascii_digit()).filter(|digits| !digits.is_empty());
    runs.map(|digits| digits.trim_start_matches('0')).map(|digits| (digits.len(), digits))
}

/// Operations with no label go by all that they say. Peers count from the next rank on, so that ranks which all send to
/// each other do not all begin with the same one. Wildcards come last.
fn without_label(action: Action, rank: u32) -> impl Ord {
    let ([kind, tag], [amount, _, peer, cpu, nic]) = layout::encode(action);
    (peer as u32 == Selector::ANY_SOURCE, (peer as u32).wrapping_sub(rank + 1), [tag, amount, cpu, nic, kind])
}
