//! A folder that was [removed](crate::run_folder::removal) only on its launcher's machine, while the other hosts kept theirs.

use std::io;
use std::path::Path;

use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_store::{own, unless_absent};

use crate::{Error, FINAL_FILES, Folder, Place, note_removal, refuse_removed_run, write_atomically};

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
                fs::open_dir(Folder::of_launcher(out))?.sync_all()?;
            }
            io::Result::Ok(())
        };
        settle().map_err(|error| Error::Other(format!("can't write in {}: {error}", out.display())))?;
    }
    refuse_removed_run(out, until, floor)
}

/// Keeps a host out of a run that its folder would take past `--until`: by its `floor` if the run is under way, or by the
/// verdict of an earlier run that the launcher knows nothing of.
pub(crate) fn refuse_latecomer(
    place: &Place,
    out: &Path,
    until: Option<Time>,
    floor: Time,
) -> Result<(), Error> {
    let is_under_way = place.guest.is_some() || place.launch.is_some_and(|launch| launch.has_committed);
    let is_fresh = place.launch.is_some_and(|launch| launch.run.is_some() && launch.floor == Time::ZERO);
    let state = match until {
        Some(until) if is_under_way && until < floor => format!("got to {floor}"),
        Some(until) if (is_under_way || is_fresh) && time_of_verdict(out) >= Some(until) => {
            "has ended".into()
        }
        _ => return Ok(()),
    };
    Err(Error::BadInput(format!(
        "{} on this host's machine holds an earlier run that {state}, past this run's --until. Move that folder away, \
         or give --out another",
        out.display()
    )))
}

/// That of the last event of a run that is over.
fn time_of_verdict(out: &Path) -> Option<Time> {
    FINAL_FILES.iter().zip(["end_time_ps", "time_ps"]).find_map(|(name, key)| {
        let verdict: serde_json::Value = serde_json::from_slice(&own::read(&out.join(name)).ok()?).ok()?;
        verdict[key].as_u64().map(Time)
    })
}
