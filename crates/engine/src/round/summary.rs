//! A worker's output of a round, in one cache line.
//!
//! The whole host waits while one worker reads all the others' outputs from their caches. Of most, this is all that it needs.

use warpsim_model::Time;
use warpsim_model::kernel::Key;

use crate::gvt::{Pace, Report, WindowReport};

#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    floor: Key,
    last_real: Key,
    pub first_mailed: Time,
    committed: u32,
    processed: u32,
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
    pub fn new(report: &Report, first_mailed: Key, has_mail: bool) -> Self {
        let summary = Self {
            floor: report.floor,
            last_real: report.last_real,
            first_mailed: first_mailed.time(),
            committed: report.committed as u32,
            processed: report.processed as u32,
            waited: report.pace.waited as u32,
            rolled_back: report.rolled_back as u8,
            is_restless: report.window.is_restless,
            has_mail,
            is_whole: true,
        };
        Self { is_whole: summary.report().as_ref() == Some(report), ..summary }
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
