//! Finds out whether this host's disk hangs, by syncing one byte every second.
//!
//! A run waits for disks in many places, and some of those waits are rightly long. One probe covers them all.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use warpsim_recovery::{Input, timeouts};
use warpsim_store::own;

use crate::context::{Context, offload};
use crate::storage::shared_store;

/// In a host's folder.
const PROBE: &str = "probe";
/// How often a silence is reported.
const REPORT_EVERY: Duration = Duration::from_millis(250);

/// Tells the protocol for how long the disk or the shared store has been silent. The disk's error is an answer too.
pub(crate) async fn watch(context: Arc<Context>, folder: PathBuf) {
    context.disk.hangs().note_probing();
    loop {
        sleep(timeouts::DISK_PROBE * context.crowding.load(Relaxed)).await;
        let file = folder.join(PROBE);
        let mut probe = pin!(async {
            if context.keeps_folder().await {
                _ = offload(move || sync_a_byte(&file)).await;
            }
            if let Some(shared) = &context.shared {
                shared_store::probe(&context, shared).await;
            }
        });
        // It is added up and not read from a clock, so that a pause of this host is not blamed on its disk.
        let mut silence = Duration::ZERO;
        while timeout(REPORT_EVERY, &mut probe).await.is_err() {
            silence += REPORT_EVERY;
            context.tell(Input::DiskSilent(silence));
        }
        context.tell(Input::DiskSilent(Duration::ZERO));
        context.disk.hangs().note_answer();
        context.buffers.free_idle();
    }
}

fn sync_a_byte(path: &Path) -> io::Result<()> {
    let mut file = own::overwrite(path)?;
    // A backup of hard links is left as it is.
    if file.metadata()?.nlink() > 1 {
        file = own::create(path)?;
    }
    file.write_all(b"\n")?;
    file.sync_data()
}
