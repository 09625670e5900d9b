//! When a timed list begins in earnest. A few messages that come long before the rest would hide its trend.

use warpsim_model::{Time, mix};

use super::operation::OpId;
use super::schedule::Schedule;

const SAMPLES: u64 = 1000;

/// The time of the `first` message, unless that is far ahead of the middle eight tenths: by over a quarter of the time that they take.
pub fn beginning(first: Time, schedule: &Schedule) -> Time {
    let count = schedule.operations().len() as u64;
    let actions =
        (0..SAMPLES).filter_map(|nth| Some(schedule.action(OpId(mix(nth).checked_rem(count)? as u32))));
    let mut times = Vec::from_iter(actions.filter(|it| it.message().is_some()).map(|it| it.not_before()));
    times.sort_unstable();
    let tenth = times.len() / 10;
    let Some((&early, &late)) = times.get(tenth).zip(times.iter().nth_back(tenth)) else { return first };
    let fence = early.saturating_sub(Time((late - early).0 / 4));
    if first >= fence { first } else { times[times.partition_point(|&time| time < fence)] }
}
