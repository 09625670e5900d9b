//! Writing the files that a host sends into the launcher's folder, as they arrive.

use std::io;
use std::path::PathBuf;

use warpsim_cluster::{Installation, Publication, Status, StatusEvent};

use super::protocol::HostMessage;

/// It runs on the thread that reads the host's output, so a slow disk slows the host and does not fill memory.
pub(super) struct Download {
    out: PathBuf,
    installation: Option<Installation>,
}

impl Download {
    pub fn new(out: PathBuf) -> Self {
        Self { out, installation: None }
    }

    /// Takes the lines that hold files, and gives back any other.
    pub fn filter(&mut self, message: HostMessage) -> io::Result<Option<HostMessage>> {
        let installation = match (message, self.installation.take()) {
            (HostMessage::Status(StatusEvent { status: Status::Files(files), .. }), _) => {
                Installation::begin(files, &self.out)?
            }
            (HostMessage::TableChunk { index, bytes }, Some(mut installation))
                if index == installation.chunks_written() && !Publication::is_in(&self.out) =>
            {
                installation.write(&bytes)?;
                installation
            }
            // The tables are here already. Or else a line was lost, and the host will be asked again.
            (HostMessage::TableChunk { .. }, _) => return Ok(None),
            (other, installation) => {
                self.installation = installation;
                return Ok(Some(other));
            }
        };
        if installation.needs_chunk() {
            self.installation = Some(installation);
        } else {
            installation.finish()?;
        }
        Ok(None)
    }
}
