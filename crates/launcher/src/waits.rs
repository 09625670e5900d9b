//! Says what the launcher waits for, when no host does.

use std::path::Path;
use std::time::Duration;

use warpsim_recovery::timeouts::WAIT_NOTICE;

use super::supervisor::Supervisor;

const REPEAT_AFTER: Duration = Duration::from_secs(60);
const HOSTS_NAMED: usize = 5;

#[derive(Default)]
pub(super) struct Waits {
    /// For how long no host has had anything to show.
    quiet: Duration,
    /// How long the quiet had lasted at the last notice.
    told_at: Option<Duration>,
}

impl Waits {
    pub fn note_news(&mut self) {
        *self = Self::default();
    }

    /// Lets time pass. Returns a notice if one is due.
    pub fn advance(&mut self, elapsed: Duration, hosts: &[Supervisor], out: &Path) -> Option<String> {
        self.quiet += elapsed;
        if self.quiet < self.told_at.map_or(WAIT_NOTICE, |at| at + REPEAT_AFTER) {
            return None;
        }
        let silent =
            Vec::from_iter(hosts.iter().filter(|host| host.is_silent()).map(|host| host.host.to_string()));
        let more = if silent.len() > HOSTS_NAMED {
            format!(" and {} more", silent.len() - HOSTS_NAMED)
        } else {
            String::new()
        };
        let notice = if hosts.iter().any(Supervisor::awaits_disk) {
            format!("waiting for the disk of {} to take the result", out.display())
        } else if !silent.is_empty() {
            let named = silent[..silent.len().min(HOSTS_NAMED)].join(", ");
            format!("waiting for an answer from {named}{more}: a login may hang, or a machine be paused")
        } else {
            return None;
        };
        self.told_at = Some(self.quiet);
        Some(notice)
    }
}
