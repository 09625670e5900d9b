//! Writing what an agent sends of a run into the study's folder. It runs on the thread that reads the agent's lines, so a
//! slow disk slows the agent and does not fill memory.

use std::io::{self, Write};
use std::path::Path;

use warpsim_run_folder::{Publication, PublicationWriter};

use super::protocol::Ending;
use crate::directory::{self, ESTIMATE, LOG_HEADING, PARTIAL};
use crate::failure::{Failure, While};

/// The files that are arriving, or why they can't be written.
#[derive(Default)]
pub(super) struct Download(Option<io::Result<PublicationWriter>>);

impl Download {
    pub fn begin(files: Publication, folder: &Path) -> Self {
        Self(Some(PublicationWriter::begin(files, folder)))
    }

    pub fn write(&mut self, chunk: &[u8]) {
        // The folder may have the tables already.
        if let Some(Ok(writer)) = &mut self.0
            && writer.needs_chunk()
            && let Err(error) = writer.write(chunk)
        {
            self.0 = Some(Err(error));
        }
    }

    pub fn finish(self, folder: &Path, log: &str, ending: &Ending) -> Result<(), Failure> {
        let doing = format!("writing in {}", folder.display());
        directory::start_log(folder)?
            .write_all(log.trim_start_matches(LOG_HEADING).as_bytes())
            .while_(&doing)?;
        match ending {
            Ending::Published => self
                .0
                .ok_or("its files have not arrived")
                .while_(&doing)?
                .and_then(PublicationWriter::finish)
                .while_(&doing),
            Ending::Reached(partial) => directory::publish_for_run(folder, PARTIAL, partial),
            Ending::Estimated(estimate) => directory::publish_for_run(folder, ESTIMATE, estimate),
            Ending::Stopped | Ending::Failed(_) => Ok(()),
        }
    }
}
