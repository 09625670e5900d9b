//! Writing the files that a host sends into the launcher's folder, as they arrive.

use std::io;

use warpsim_cluster::{Status, StatusEvent};
use warpsim_run_folder::{Publication, PublicationWriter};

use super::protocol::HostMessage;
use crate::claim::Claim;

/// It runs on the thread that reads the host's output, so a slow disk slows the host and does not fill memory.
pub(super) struct Download {
    claim: Claim,
    writer: Option<PublicationWriter>,
}

impl Download {
    pub fn new(claim: Claim) -> Self {
        Self { claim, writer: None }
    }

    /// Takes the lines that hold files, and gives back any other.
    pub fn filter(&mut self, message: HostMessage) -> io::Result<Option<HostMessage>> {
        let writer = match (message, self.writer.take()) {
            (HostMessage::Status(StatusEvent { status: Status::Files(files), .. }), _) => {
                PublicationWriter::begin(files, &self.claim.out)?
            }
            (HostMessage::TableChunk { index, bytes }, Some(mut writer))
                if index == writer.chunks_written() && !Publication::is_in(&self.claim.out) =>
            {
                writer.write(&bytes)?;
                writer
            }
            // The tables are here already. Or else a line was lost, and the host will be asked again.
            (HostMessage::TableChunk { .. }, _) => return Ok(None),
            (other, writer) => {
                self.writer = writer;
                return Ok(Some(other));
            }
        };
        if writer.needs_chunk() {
            self.writer = Some(writer);
        } else {
            self.claim.confirm().map_err(|failure| io::Error::other(failure.to_string()))?;
            writer.finish()?;
        }
        Ok(None)
    }
}
