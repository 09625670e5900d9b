//! The memory of one checkpoint's files serves for the next one's, if that comes soon. Fresh pages would cost a quarter of the host's
//! part in a checkpoint. See journal/cheap-losses.md.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use warpsim_store::DataFile;

/// Where checkpoints are further apart, their cost matters little.
const KEPT_FOR: Duration = Duration::from_secs(4);

/// Each with when it was last used.
#[derive(Default)]
pub(crate) struct Buffers(Mutex<Vec<(Vec<u8>, Instant)>>);

impl Buffers {
    fn all(&self) -> MutexGuard<'_, Vec<(Vec<u8>, Instant)>> {
        self.0.lock().expect("nothing panics while it is locked")
    }

    pub fn take(&self) -> Vec<u8> {
        self.all().pop().map(|(buffer, _)| buffer).unwrap_or_default()
    }

    pub fn give_back(&self, file: DataFile) {
        self.all().extend(file.into_room().map(|buffer| (buffer, Instant::now())));
    }

    pub fn free_idle(&self) {
        self.all().retain(|(_, used)| used.elapsed() < KEPT_FOR);
    }
}
