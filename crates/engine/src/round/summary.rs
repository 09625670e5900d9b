//! A worker's output of a round, in one cache line.
//!
//! The whole host waits while one worker reads all the others' outputs from their caches. Of most, this is all that it needs.

use warpsim_model::Time;
use warpsim_model::kernel::Key;

use crate::gvt::{Pace, Report, WindowReport};

/// A set of tasks, and of all whose numbers differ from theirs by a multiple of 64. It spares most blocks a look at most mail.
#[derive(Clone, Copy, Default)]
pub(crate) struct Receivers(u64);

impl Receivers {
    #[inline]
    pub fn insert(&mut self, task: usize) {
        self.0 |= 1 << (task % 64);
    }

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[inline]
    pub fn may_have(self, task: usize) -> bool {
        self.0 >> (task % 64) & 1 == 1
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    floor: Key,
    last_real: Key,
    pub receivers: Receivers,
    /// How long after the floor the first of its mail is due, or `u32::MAX` if the output must be asked.
    first_mailed: u32,
    committed: u16,
    processed: u16,
    waited: u32,
    rolled_back: u8,
    is_restless: bool,
    pub has_mail: bool,
    /// Whether the report has nothing more to say.
    is_whole: bool,
}

// The scheduler adds the round's number.
const _: () = assert!(size_of::<Summary>() + size_of::<u64>() <= 64);

impl Summary {
    #[inline]
    pub fn new(report: &Report, first_mailed: Key, has_mail: bool, receivers: Receivers) -> Self {
        let wait = first_mailed.time().0.checked_sub(report.floor.time().0);
        let summary = Self {
            floor: report.floor,
            last_real: report.last_real,
            receivers,
            first_mailed: wait.and_then(|wait| wait.try_into().ok()).unwrap_or(u32::MAX),
            committed: report.committed as u16,
            processed: report.processed as u16,
            waited: report.pace.waited as u32,
            rolled_back: report.rolled_back as u8,
            is_restless: report.window.is_restless,
            has_mail,
            is_whole: true,
        };
        Self { is_whole: summary.report().as_ref() == Some(report), ..summary }
    }

    /// When the first of its mail is due, if that fitted.
    #[inline]
    pub fn first_mailed(&self) -> Option<Time> {
        (self.first_mailed < u32::MAX).then(|| self.floor.time() + Time(self.first_mailed.into()))
    }

    /// The report that it was made from, if that fitted.
    #[inline(always)]
    pub fn report(&self) -> Option<Report> {
        self.is_whole.then_some(Report {
            floor: self.floor,
            last_real: self.last_real,
            committed: self.committed.into(),
            processed: self.processed.into(),
            rolled_back: self.rolled_back.into(),
            pace: Pace { waited: self.waited.into(), ..Report::EMPTY.pace },
            window: WindowReport { is_restless: self.is_restless, ..WindowReport::EMPTY },
            ..Report::EMPTY
        })
    }
}
