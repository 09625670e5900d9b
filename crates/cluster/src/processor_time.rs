//! What the protocol is told of this host's processor time: how long it has waited for a core, and how much it has used, for `cpu_s`.
//! Workers that are running count their own.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use warpsim_files::outside as fs;
use warpsim_recovery::{Input, timeouts};
use warpsim_runtime::Usage;

use crate::context::{Context, Event, Status};

/// A launcher may have a thousand hosts, so it is told only once this much more has been used.
const LAUNCHERS_GRAIN: Duration = Duration::from_millis(500);

/// It is read whenever its thread is awake anyway.
pub(crate) struct Meter {
    schedstat: Option<File>,
    read_at: Duration,
    waited: Duration,
    told: Duration,
}

impl Meter {
    pub fn of_this_thread() -> Self {
        let (read_at, waited, told) = Default::default();
        Self { schedstat: fs::open("/proc/thread-self/schedstat").ok(), read_at, waited, told }
    }

    fn waited_so_far(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }

    /// The leader and the launcher are kept told, since a host sends no result if it has no work, or is lost.
    pub fn read(&mut self, clock: Duration, context: &Context) -> Option<Input> {
        (clock - self.read_at >= timeouts::USUAL_WAIT * 2).then(|| self.read_at = clock)?;
        let used = Usage::own_cpu() + Usage::of_past_children();
        if context.config.is_launched && used >= self.told + LAUNCHERS_GRAIN {
            context.raise(Event::Show(Status::Used(context.config.incarnation, used)));
            self.told = used;
        }
        let so_far = self.waited_so_far().unwrap_or(self.waited);
        Some(Input::ProcessorTime {
            used,
            waited: so_far.saturating_sub(std::mem::replace(&mut self.waited, so_far)),
        })
    }
}
