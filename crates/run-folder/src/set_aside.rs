//! Moving a run out of the way of the one that replaces it, and back.
//!
//! ```text
//! warpsim-replaced/
//!   1/, 2/, …   each is the folder of a whole run, and the last was set aside last
//!   moving/     what the run in DIR lacks, if a move was cut short
//!   order       the launch that has made the run in DIR anew, on a host's own disk
//! ```
//!
//! The verdict leaves first and returns last, and the job the other way round. Nobody else may be using the folder.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use warpsim_files::{self as fs, Look};
use warpsim_store::{entries_of, is_absent, own, unless_absent};

use crate::clearing::working_files;
use crate::names::{FINAL_FILES, HOSTS, JOB, LAUNCHER, RECEIPTS, REPORT, TABLES};
use crate::receipts::withdraw_by;
use crate::{removal, rename, report_page, write_atomically, write_once};

/// The folder that holds them.
pub const REPLACED: &str = "warpsim-replaced";
const MOVING: &str = "warpsim-replaced/moving";
const ORDER: &str = "order";

fn numbers_in(out: &Path) -> Vec<u64> {
    let folder = out.join(REPLACED);
    let entries = own::require(&folder, 1).and_then(|()| entries_of(&folder)).unwrap_or_default();
    let mut numbers = Vec::from_iter(entries.iter().filter_map(|it| it.file_name().to_str()?.parse().ok()));
    numbers.sort_unstable();
    numbers
}

fn numbered(out: &Path, number: u64) -> PathBuf {
    out.join(REPLACED).join(number.to_string())
}

/// The runs that have been set aside, in that order.
pub fn runs_in(out: &Path) -> Vec<PathBuf> {
    numbers_in(out).into_iter().map(|it| numbered(out, it)).filter(|run| run.join(JOB).is_present()).collect()
}

/// Whether a move is under way, or was cut short.
pub fn is_moving(out: &Path) -> bool {
    out.join(MOVING).is_folder()
}

/// Notes which launch's order has had the folder's run made anew.
pub fn note_order(out: &Path, order: u64) {
    _ = write_atomically(&out.join(REPLACED), ORDER, order.to_string().as_bytes());
}

/// What was noted.
pub fn order_in(out: &Path) -> Option<u64> {
    own::read_to_string(&out.join(REPLACED).join(ORDER)).ok()?.parse().ok()
}

/// Removes that note.
pub fn forget_order(out: &Path) -> io::Result<()> {
    let note = out.join(REPLACED).join(ORDER);
    if note.is_plain_file() && own::require(&out.join(REPLACED), 0).is_ok() {
        unless_absent(fs::remove_file(note))?;
    }
    Ok(())
}

/// Sets the folder's run aside. The files that its user has added stay.
pub fn move_out(out: &Path) -> io::Result<()> {
    let moving = out.join(MOVING);
    own::require(&out.join(REPLACED), 1)?;
    forget_order(out)?;
    [&out.join(REPLACED), &moving].iter().try_for_each(|folder| own::make(folder))?;
    let take =
        |file: PathBuf| move_over(&file, &moving.join(file.strip_prefix(out).expect("it is inside")), true);
    FINAL_FILES.iter().try_for_each(|name| withdraw_by(out, name, take))?;
    sync([&moving, out])?;
    removal::outputs_of_run().iter().try_for_each(|name| withdraw_by(out, name, take))?;
    let rest = [vec![out.join(REPORT)], sorted(working_files(out)?), removal::receipts_in(out)?];
    rest.concat().into_iter().try_for_each(take)?;
    removal::remove_drafts(out);
    _ = [HOSTS, RECEIPTS].map(|name| fs::remove_dir(out.join(name)));
    sync([TABLES, HOSTS, RECEIPTS, ""].map(|name| moving.join(name)))?;
    take(out.join(JOB))?;
    number_moved_files(out)
}

fn number_moved_files(out: &Path) -> io::Result<()> {
    let run = numbered(out, numbers_in(out).last().map_or(1, |last| last.saturating_add(1)));
    rename(&out.join(MOVING), &run)?;
    sync([&run, &out.join(REPLACED), out])
}

/// Returns a `run` that has been set aside to a folder that has none.
pub fn move_back(out: &Path, run: &Path) -> io::Result<()> {
    forget_order(out)?;
    rename(run, &out.join(MOVING))?;
    sync([out.join(REPLACED)])?;
    make_whole(out)
}

/// Gives the folder's run back what a move has taken. A file whose name its user has taken since stays aside.
pub fn make_whole(out: &Path) -> io::Result<()> {
    if !is_moving(out) {
        return Ok(());
    }
    own::require(&out.join(REPLACED), 1)?;
    let moving = out.join(MOVING);
    if is_absent(&moving.join(JOB)) || is_absent(&out.join(JOB)) {
        let mut names = Vec::from_iter(entries_of(&moving)?.iter().map(fs::DirEntry::file_name));
        names.sort_by_key(|name| (name != JOB, FINAL_FILES.iter().any(|verdict| name == verdict)));
        for name in names {
            // A host that failed as it made its folder may have left files which can't be shown to be warpsim's.
            move_over(&moving.join(&name), &out.join(&name), name == HOSTS || name == LAUNCHER)?;
            sync([&out.join(name), out])?;
        }
    }
    fs::remove_dir(&moving).or_else(|_| number_moved_files(out))?;
    _ = fs::remove_dir(out.join(REPLACED));
    Ok(())
}

/// Removes the runs that have been set aside, but for what their user has added or edited there.
pub fn remove_all(out: &Path) -> io::Result<()> {
    for run in numbers_in(out).into_iter().map(|number| numbered(out, number)) {
        _ = report_page::withdraw_into(&run, out);
        // Hosts that share the folder may be removing it too.
        removal::remove_files_of_run(&run)
            .or_else(|why| is_absent(&run.join(JOB)).then_some(()).ok_or(why))?;
        removal::remove_run(&run);
    }
    _ = forget_order(out);
    _ = fs::remove_dir(out.join(REPLACED));
    Ok(())
}

/// Renames a file or a folder, if it is there. A folder that is there already gets the other's files.
fn move_over(from: &Path, to: &Path, may_replace: bool) -> io::Result<()> {
    let Some(found) = unless_absent(fs::symlink_metadata(from))? else { return Ok(()) };
    let (folder, name) = to.parent().zip(to.file_name()).expect("it is in a run's folder");
    if is_absent(folder) {
        own::make(folder)?;
        let permissions = fs::metadata(from.with_file_name("."))?.permissions();
        _ = fs::open_folder(folder).and_then(|folder| folder.set_permissions(permissions));
    }
    if found.is_dir() {
        // Overlayfs renames no folder of a lower layer, and nothing renames a mount point.
        if !is_absent(to) || rename(from, to).is_err() {
            own::require(to, 0).and_then(|()| own::make(to))?;
            for name in sorted(entries_of(from)?.iter().map(|entry| entry.file_name().into()).collect()) {
                move_over(&from.join(&name), &to.join(&name), may_replace)?;
            }
            sync([to])?;
            _ = fs::remove_dir(from);
        }
    } else if may_replace || is_absent(to) {
        match rename(from, to) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                if found.is_file() {
                    let copy = |copy: &mut File| io::copy(&mut own::open(from)?, copy).map(drop);
                    write_once(folder, &name.to_string_lossy(), copy)?;
                }
                fs::remove_file(from)?
            }
            renamed => renamed?,
        }
    }
    Ok(())
}

/// A lock's file then moves before its holder's note, whose absence beside it would mean that the lock was lost.
fn sorted(mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
    paths.sort_unstable();
    paths
}

/// Syncs those that are folders.
fn sync(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
    paths.into_iter().filter(|it| it.as_ref().is_folder()).try_for_each(|it| fs::open_dir(it)?.sync_all())
}
