//! Stretches of time in which a link is out, as a list that is in order and has no overlaps.

use std::ops::Range;

/// Makes such a list of any.
pub fn coalesce<T: Copy + Ord>(spans: &mut Vec<Range<T>>) {
    spans.sort_by_key(|span| span.start);
    spans.dedup_by(|later, earlier| {
        let touches = later.start <= earlier.end;
        earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
        touches
    });
}

pub fn is_within<T: Copy + Ord>(spans: &[Range<T>], time: T) -> bool {
    spans.get(spans.partition_point(|span| span.end <= time)).is_some_and(|span| span.start <= time)
}
