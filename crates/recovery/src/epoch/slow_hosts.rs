//! Finding the host that holds a run up, because its workers get no cores or its checkpoint copies are late.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::HostId;
use crate::message::Measurements;
use crate::sickness::eviction::max_outliers;

/// A host is slow once starving its workers has cost the run this much, which is about what a new epoch costs.
const STARVATION_LIMIT: Duration = Duration::from_millis(600);
/// A host's copies are late if their delay exceeds the median time of a copy times this factor, plus this margin.
const LATE_COPIES: (u32, Duration) = (2, Duration::from_millis(50));
/// A host is slow if its copies are late at this many checkpoints in a row, or late once by this much.
const LATE_LIMIT: (u32, Duration) = (3, Duration::from_millis(1500));

/// Finds the member that holds an epoch up, from the measurements of the working members.
#[derive(Default)]
pub(crate) struct SlowHostDetector {
    /// At how many checkpoints in a row each host's copies were late.
    late: BTreeMap<HostId, u32>,
}

impl SlowHostDetector {
    pub fn note_checkpoint(&mut self, measured: &[(HostId, &Measurements)]) {
        let count = |host| self.late.get(&host).map_or(1, |count| count + 1);
        self.late = lateness(measured).into_iter().map(|(host, _)| (host, count(host))).collect();
    }

    /// Returns a slow host, and what is wrong with it. Lack of cores singles none out if many are `crowded`.
    pub fn find(
        &self,
        measured: &[(HostId, &Measurements)],
        crowded: usize,
    ) -> Option<(HostId, &'static str)> {
        let starved = Vec::from_iter(measured.iter().filter_map(|(host, its)| Some((its.starved?, *host))));
        let is_exception = measured.len() > 1 && starved.len().max(crowded) <= max_outliers(measured.len());
        if let Some((_, host)) =
            starved.into_iter().max().filter(|(lost, _)| is_exception && *lost >= STARVATION_LIMIT)
        {
            return Some((host, "its workers are kept from running"));
        }
        let is_slow = |(host, by): &(HostId, Duration)| {
            *by >= LATE_LIMIT.1 || self.late.get(host) >= Some(&LATE_LIMIT.0)
        };
        let (host, _) = lateness(measured).into_iter().filter(is_slow).max_by_key(|(_, by)| *by)?;
        Some((host, "its disk or its network is slow"))
    }
}

/// The working hosts whose copies of the latest checkpoint are late, and by how much. A host is to blame if
/// every copy to it took longer than its sender's quickest, or every copy from it longer than its receiver's.
fn lateness(measured: &[(HostId, &Measurements)]) -> Vec<(HostId, Duration)> {
    let copies = copy_times_at_equal_sizes(measured);
    let copies = copies.iter().copied();
    let least_by_end = |time_of: &dyn Fn([HostId; 2], usize, Duration) -> Duration| {
        let mut least = BTreeMap::new();
        for ((ends, time), end) in copies.clone().flat_map(|copy| [(copy, 0), (copy, 1)]) {
            let known = least.entry((ends[end], end)).or_insert(Duration::MAX);
            *known = time_of(ends, end, time).min(*known);
        }
        least
    };
    let quickest = least_by_end(&|_, _, time| time);
    // A copy to the shared store names one host twice, and has no other to be compared with.
    let excess = least_by_end(&|ends, end, time| {
        time - quickest[&(ends[1 - end], 1 - end)] * u32::from(ends[0] != ends[1])
    });
    let mut times = Vec::from_iter(copies.clone().map(|(_, time)| time));
    times.sort();
    let Some(median) = times.get(times.len() / 2) else { return Vec::new() };
    let limit = median.saturating_mul(LATE_COPIES.0).saturating_add(LATE_COPIES.1);
    let worst = |host| excess.get(&(host, 0)).max(excess.get(&(host, 1)));
    measured.iter().filter_map(|&(host, _)| Some((host, worst(host)?.checked_sub(limit)?))).collect()
}

/// Each copy's sender and receiver, and its time. A host with busy LPs has a large file, which delays all copies that
/// it sends or gets meanwhile. So a time is scaled down by how much larger than usual the largest file at either end is.
fn copy_times_at_equal_sizes(measured: &[(HostId, &Measurements)]) -> Vec<([HostId; 2], Duration)> {
    let copies = measured.iter().flat_map(|(from, its)| {
        its.copy_times.iter().map(move |&(to, time)| ([*from, to], its.file_bytes, time))
    });
    let mut largest = BTreeMap::new();
    for (ends, bytes, _) in copies.clone() {
        ends.into_iter().for_each(|end| {
            _ = largest.entry(end).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes)
        });
    }
    let mut sizes = Vec::from_iter(copies.clone().map(|(_, bytes, _)| bytes.max(1)));
    sizes.sort_unstable();
    let at_usual_size = |([from, to], _, time): ([HostId; 2], u64, Duration)| {
        let excess = largest[&from].max(largest[&to]) as f64 / sizes[sizes.len() / 2] as f64;
        ([from, to], Duration::try_from_secs_f64(time.as_secs_f64() / excess.max(1.0)).unwrap_or(time))
    };
    copies.map(at_usual_size).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who is found slow among eight hosts, if the file of host 2 is this many times as large as the others, and all
    /// copies to it and from it take this many times as long.
    fn slow_host(larger: u64, longer: u32) -> Option<HostId> {
        let measure = |from: u32| {
            let time = |to: u32| Duration::from_millis(400) * if from == 2 || to == 2 { longer } else { 1 };
            let copy_times = [(from + 3) % 8, (from + 5) % 8].map(|to| (HostId(to), time(to))).into();
            let file_bytes = 10_000_000 * if from == 2 { larger } else { 1 };
            Measurements { file_bytes, copy_times, ..Measurements::default() }
        };
        let all = Vec::from_iter((0..8).map(measure));
        SlowHostDetector::default()
            .find(&Vec::from_iter((0..8).map(HostId).zip(&all)), 0)
            .map(|(host, _)| host)
    }

    #[test]
    fn a_host_whose_copies_take_longer_only_because_they_are_larger_is_not_slow() {
        assert_eq!(
            [slow_host(10, 10), slow_host(1, 10), slow_host(3, 30)],
            [None, Some(HostId(2)), Some(HostId(2))]
        );
    }
}
