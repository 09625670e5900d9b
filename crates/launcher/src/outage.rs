//! How long a launcher goes on restarting hosts while none of them stays up.

use std::time::Duration;

use humantime::format_duration;

/// Long enough for all machines to reboot after a power cut.
pub(super) const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// Once a host has given the run up, the others only get time for their processes to be restarted.
const TIMEOUT_AFTER_GIVING_UP: Duration = Duration::from_secs(30);

/// Counts the time since the run last showed a sign of life. It adds up poll intervals and does not read a
/// clock, so the time for which the launcher itself was stopped does not count.
#[derive(Default)]
pub(super) struct OutageTimer {
    length: Duration,
}

impl OutageTimer {
    pub fn reset(&mut self) {
        self.length = Duration::ZERO;
    }

    /// Fails, with a message for the user, once the outage has lasted too long. `gave_up` is why a host gave up, if one has.
    pub fn advance(&mut self, elapsed: Duration, gave_up: Option<&str>) -> Result<(), String> {
        self.length += elapsed;
        match gave_up {
            Some(reason) if self.length > TIMEOUT_AFTER_GIVING_UP => {
                Err(format!("{reason}, and no other host is up; run again to resume"))
            }
            _ if self.length > OUTAGE_TIMEOUT => Err(format!(
                "no host has stayed up for {}; run again to resume",
                format_duration(OUTAGE_TIMEOUT)
            )),
            _ => Ok(()),
        }
    }
}
