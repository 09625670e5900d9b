//! Giving an output its name, in a folder that may be losing its files.
//!
//! Hosts that share a folder announce a verdict as soon as they see it, so a job's output is never taken back from it. If the
//! files that it stands on have gone by the time it has its name, they are put back instead.

use std::fs::{self, File};
use std::io::{self, Cursor, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use warpsim_store::{is_absent, own, unless_absent};

use crate::publishing::drafts::{write_and_place, write_atomically, write_once};
use crate::publishing::manifest::{self, TABLES};
use crate::publishing::receipts::{self, JOB};
use crate::publishing::spare_links::SpareLinks;
use crate::run_folder::job_file;
use crate::run_folder::removal::note_removal;
use crate::{FINAL_FILES, LOCK};

/// Writes an output that appears whole or not at all, unless a user's file has its name.
pub fn write_output(out: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    write_output_after(&[], out, name, contents)
}

/// The same, unless any of the `earlier` files is gone. They are opened once there is a draft, which a wiped disk would lose
/// too. So no output appears without its job, and no verdict without its tables. A removal takes one file after another, and
/// may miss the draft, so they are looked for again once the output has its name. A `job.json` that is not the run's
/// [job file](job_file) counts as gone. A verdict gets a [manifest] of the tables among them.
pub fn write_output_after(earlier: &[&str], out: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    write_output_by(earlier, out, name, contents, |draft, file| fs::rename(draft, file))
}

/// The same, with another way to `rename` its draft.
pub(crate) fn write_output_by(
    earlier: &[&str],
    out: &Path,
    name: &str,
    contents: &[u8],
    rename: impl FnOnce(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let place = |draft: &Path, file: &Path| {
        let _spares = FINAL_FILES.contains(&name).then(|| SpareLinks::make(out, earlier));
        let open =
            |&name| Ok((name, unless_absent(own::open(&out.join(name)))?.ok_or_else(|| removed(name))?));
        let earlier = earlier.iter().map(open).collect::<io::Result<_>>()?;
        let output = Output { out, name, file: own::open(draft)?, earlier };
        if output.job().map_or(Ok(false), |job| job_file::is_superseded_by(out, job))? {
            return Err(removed(JOB));
        }
        if output.job().is_some() && job_file::has_new_lock(out)? {
            return Err(removed(LOCK));
        }
        output.issue_receipt(contents)?;
        receipts::require_outputs(out, &[name])?;
        unless_absent(rename(draft, file))?.ok_or_else(|| removed("its draft"))?;
        // They have just been seen, and a look that fails does not show that they have gone.
        if output.first_missing().is_some() { output.put_back_earlier(contents) } else { Ok(()) }
    };
    write_and_place(out, name, |file| file.write_all(contents), place)
}

fn removed(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} has been removed"))
}

/// An output and the files before it. They are open, so they can be read though they lose their names.
struct Output<'a> {
    out: &'a Path,
    name: &'a str,
    file: File,
    earlier: Vec<(&'a str, File)>,
}

impl Output<'_> {
    fn job(&self) -> Option<&File> {
        self.earlier.iter().find(|(name, _)| *name == JOB).map(|(_, job)| job)
    }

    fn issue_receipt(&self, contents: &[u8]) -> io::Result<()> {
        receipts::issue(self.out, [(self.name.into(), Cursor::new(contents))])?;
        if FINAL_FILES.contains(&self.name) {
            let (name, manifest) = manifest::make(self.out, (self.name, contents), &self.earlier)?;
            write_atomically(&self.out.join(receipts::RECEIPTS), &name, &manifest)?;
        }
        Ok(())
    }

    fn first_missing(&self) -> Option<&str> {
        self.earlier.iter().map(|&(name, _)| name).find(|name| is_absent(&self.out.join(name)))
    }

    /// Each copy is checked once it has a draft, so none lands in a folder that has been wiped since.
    fn put_back_earlier(&self, contents: &[u8]) -> io::Result<()> {
        let out = self.out;
        let copy = |mut from: &File, to: &mut File| {
            from.rewind()?;
            io::copy(&mut from, to)?;
            self.require_in_place()
        };
        self.require_in_place()?;
        if let Some(job) = self.job() {
            let is_lost = is_absent(&out.join(JOB));
            if is_lost {
                note_removal(out)?;
                write_once(out, JOB, |to| copy(job, to))?;
            }
            // Another run's files may have been copied here, which leaves the draft. That run may be meant to stop earlier.
            let found = own::open(&out.join(JOB))?;
            let is_claimed_anew = !is_lost && found.metadata()?.ino() != job.metadata()?.ino();
            if (is_claimed_anew && !receipts::is_written(out, self.name)?)
                || receipts::hash_job(rewound(&found)?)? != receipts::hash_job(rewound(job)?)?
            {
                // It has no receipt of that run's, so nobody announces it here.
                self.require_in_place().and_then(|()| fs::remove_file(out.join(self.name)))?;
                return Err(removed(JOB));
            }
            if is_claimed_anew {
                note_removal(out)?;
            }
            job_file::keep(out, found)?;
        }
        // The removal may have taken the receipts too. A file that is still there gets none, since it may be the user's.
        own::require(&out.join(receipts::RECEIPTS), 0)?;
        self.issue_receipt(contents)?;
        for (name, file) in self.earlier.iter().filter(|(name, _)| *name != JOB && is_absent(&out.join(name)))
        {
            receipts::issue(out, [(name.into(), file)])?;
            let is_table = Path::new(name).starts_with(TABLES);
            let place = |draft: &Path, first_step: &Path| {
                let folder = if is_table { first_step } else { out };
                if is_table {
                    own::require(folder, 0)?;
                    own::make(folder)?;
                }
                receipts::require_outputs(out, &[name])?;
                fs::rename(draft, out.join(name))?;
                File::open(folder)?.sync_all()
            };
            write_and_place(out, if is_table { TABLES } else { name }, |to| copy(file, to), place)?;
        }
        self.first_missing().map_or(Ok(()), |name| Err(removed(name)))
    }

    /// Fails if the output has been removed too, or replaced. The folder is then no longer this writer's to mend.
    fn require_in_place(&self) -> io::Result<()> {
        let found = unless_absent(fs::symlink_metadata(self.out.join(self.name)))?;
        let is_in_place = found.map(|found| found.ino()) == Some(self.file.metadata()?.ino());
        if is_in_place { Ok(()) } else { Err(removed(self.first_missing().unwrap_or(self.name))) }
    }
}

fn rewound(mut file: &File) -> io::Result<File> {
    file.rewind().and_then(|()| file.try_clone())
}
