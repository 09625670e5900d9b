//! A folder that was [removed](crate::run_folder::removal) only on its launcher's machine, while the other hosts kept theirs.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use warpsim_model::Time;
use warpsim_store::{own, unless_absent};

use crate::{Error, Folder, Place, note_removal, refuse_removed_run, write_atomically};

/// In a launcher's folder: the `--until` of a launch that began with no commit.
const FIRST_UNTIL: &str = "first-until";

/// Notes that a launch begins with no commit. The folder may have been removed on this machine alone, and a host here would
/// then record the others' later commit in it, even if the launcher is killed.
pub fn note_first_launch(out: &Path, until: Time) -> io::Result<()> {
    write_atomically(&Folder::of_launcher(out), FIRST_UNTIL, until.0.to_string().as_bytes())
}

/// [Refuses](refuse_removed_run) likewise, for a start that has read the folder's `floor`. It first marks the folder if that
/// is later than its [first launch](note_first_launch) was to go.
pub fn admit_start(out: &Path, until: Option<Time>, floor: Time) -> Result<(), Error> {
    let note = Folder::of_launcher(out).join(FIRST_UNTIL);
    if let Some(first) = own::read_to_string(&note).ok().and_then(|text| text.parse().ok()).map(Time) {
        let settle = || {
            if floor > first {
                note_removal(out)?;
            }
            // From here on, the run may pass that time by itself.
            if floor > Time::ZERO || until != Some(first) {
                unless_absent(fs::remove_file(&note))?;
                File::open(Folder::of_launcher(out))?.sync_all()?;
            }
            io::Result::Ok(())
        };
        settle().map_err(|error| Error::Other(format!("can't write in {}: {error}", out.display())))?;
    }
    refuse_removed_run(out, until, floor)
}

/// Keeps a host out of a run that is under way, if the `floor` of its folder would take that run past `--until`.
pub(crate) fn refuse_latecomer(
    place: &Place,
    out: &Path,
    until: Option<Time>,
    floor: Time,
) -> Result<(), Error> {
    let is_under_way = place.guest.is_some() || place.launch.is_some_and(|launch| launch.has_committed);
    if is_under_way && until.is_some_and(|until| until < floor) {
        return Err(Error::BadInput(format!(
            "{} on this host's machine holds an earlier run that got to {floor}, past this run's --until. Move that \
             folder away if the host is to take part",
            out.display()
        )));
    }
    Ok(())
}
