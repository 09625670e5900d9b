//! A folder that was removed under its run, which went on and made it anew.
//!
//! A run can't tell a removal from a lost disk, so it must go on, and its commits must stay. But its user may have meant to
//! start afresh. So the folder is marked before anything is committed or published in it again, and a command that would
//! answer there with a later time than it was asked for is refused.

use std::io;
use std::path::{Path, PathBuf};

use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_store::{Store, entries_of, held, is_absent, own};

use crate::names::{FINAL_FILES, HOSTS, INODE, LOCK};
use crate::write_atomically;

/// It is among the hosts' folders, so that it goes when their commits do.
pub(crate) const MARK: &str = "remade";

/// Marks the run's folder, which is made if need be.
pub fn note_removal(out: &Path) -> io::Result<()> {
    held::confirm(out)?;
    let hosts = out.join(HOSTS);
    if hosts.join(MARK).try_is_present()? {
        return Ok(());
    }
    own::make(out)?;
    own::make(&hosts)?;
    write_atomically(&hosts, MARK, b"")
}

/// Marks it if a record has made it anew, because the removal came just after its run had looked. That run may have been
/// killed before it looked again. The record is then in a folder that nobody has opened, among only a part of a store.
pub fn note_unmarked_removal(out: &Path, job: &str, launchers_secret: PathBuf) -> io::Result<()> {
    let hosts = entries_of(&out.join(HOSTS)).unwrap_or_default().into_iter().map(|host| host.path());
    let hosts = hosts.map(|host| host.join(LOCK));
    // Each of these files is made when its folder is opened.
    let is_remade = |opened: PathBuf| {
        let store = opened.with_file_name(job);
        is_absent(&opened)
            && is_absent(&opened.with_file_name(INODE))
            && Store::lacks_a_part(&store)
            && Store::has_record(&store)
    };
    if hosts.chain([launchers_secret]).any(is_remade) { note_removal(out) } else { Ok(()) }
}

/// Whether the folder is marked, and `until` is before its last commit, which is at `floor`, or before its verdict.
pub fn is_remade_past(out: &Path, until: Time, floor: Time) -> io::Result<bool> {
    let is_too_late = |(name, key): (&str, &str)| {
        let verdict = own::read(&out.join(name)).ok().and_then(|text| serde_json::from_slice(&text).ok());
        verdict.is_some_and(|verdict: serde_json::Value| verdict[key].as_u64() >= Some(until.0))
    };
    let mut verdicts = FINAL_FILES.into_iter().zip(["end_time_ps", "time_ps"]);
    Ok(out.join(HOSTS).join(MARK).try_is_present()? && (floor > until || verdicts.any(is_too_late)))
}
