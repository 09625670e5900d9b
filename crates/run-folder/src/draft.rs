//! The one way to publish: outputs are written in a hidden folder, get their receipts, and then their names.
//!
//! The last name commits them all, since readers go by `result.json`, `diagnostic.json` or `partial.json`. Whoever takes a
//! folder over first takes its drafts away, so a writer that was paused finds nothing to rename.
//!
//! No call renames a file on condition that others exist, and a verdict is never taken back, since other hosts announce it at
//! once. So what is removed meanwhile is put back. If the writer is killed first, the next command does that from the draft.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_store::{entries_of, is_absent, own, sync_and_close, unless_absent};

use crate::job_file::{self, removed};
use crate::names::{EARLIER_FILES, FINAL_FILES, JOB, TABLES};
use crate::receipts::{self, Receipts};
use crate::turn::{self, Turn};
use crate::{Publication, note_removal, write_once};

/// Outputs that are to appear together, in the order in which they were added. Dropping it leaves nothing.
pub struct Draft {
    /// They are closed before their folder is removed, which NFS needs.
    outputs: Vec<Output>,
    turn: Turn,
    /// Whether they stand on the `job.json` that this process has claimed.
    is_of_run: bool,
}

/// It is open, so it can be read though it loses its name.
struct Output {
    /// Its path from the run's folder, and from the draft.
    name: String,
    file: File,
    /// Otherwise the folder has it already.
    is_new: bool,
}

/// Publishes one file, unless a user's has its name.
pub fn write_output(out: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let mut draft = Draft::new(Turn::unordered(out, name)?, false);
    draft.write(name, contents).and_then(|()| draft.publish())
}

/// The same, but only in a folder that is still this process's run's.
pub fn write_output_of_run(out: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let mut draft = Draft::new(Turn::unordered(out, name)?, true);
    draft.write(name, contents).and_then(|()| draft.publish())
}

impl Draft {
    fn new(turn: Turn, is_of_run: bool) -> Self {
        Self { outputs: Vec::new(), turn, is_of_run }
    }

    /// Begins the files of a run that is over. From now on no partial result can be published.
    pub fn for_verdict(out: &Path) -> io::Result<Self> {
        Ok(Self::new(Turn::for_verdict(out)?, true))
    }

    /// Begins a partial result, and withdraws any earlier one. It fails if the folder has something later, or is about to.
    pub fn for_partial_result(out: &Path, until: Time) -> io::Result<Self> {
        Ok(Self::new(Turn::for_partial_result(out, until)?, true))
    }

    /// Makes the folder in which to write and sync the tables.
    pub fn tables(&self) -> io::Result<PathBuf> {
        self.turn.unless_revoked(receipts::make_subfolder(&self.turn.draft, TABLES))
    }

    /// Adds one that has been written there.
    pub fn add_table(&mut self, file_name: &str) -> io::Result<()> {
        let added = self.add(&format!("{TABLES}/{file_name}"));
        self.turn.unless_revoked(added)
    }

    /// Adds a table that the run's folder has already.
    pub(crate) fn keep_table(&mut self, name: String) -> io::Result<()> {
        let path = self.turn.out.join(&name);
        _ = self.tables().and_then(|_| fs::hard_link(&path, self.turn.draft.join(&name)));
        own::open(&path).map(|file| self.outputs.push(Output { name, file, is_new: false }))
    }

    /// How many outputs it has.
    pub(crate) fn count(&self) -> usize {
        self.outputs.len()
    }

    /// Adds a file.
    pub fn write(&mut self, name: &str, contents: &[u8]) -> io::Result<()> {
        let written = self.fill(name, |file| file.write_all(contents));
        self.turn.unless_revoked(written)
    }

    fn fill(&mut self, name: &str, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        let mut file = fs::create_new(&self.turn.draft.join(name))?;
        fill(&mut file).and_then(|()| sync_and_close(file)).and_then(|()| self.add(name))
    }

    fn add(&mut self, name: &str) -> io::Result<()> {
        let file = own::open(&self.turn.draft.join(name))?;
        self.outputs.push(Output { name: name.into(), file, is_new: true });
        Ok(())
    }

    /// Gives the outputs their names. It fails with [`io::ErrorKind::AlreadyExists`] if a user's file has one.
    pub fn publish(self) -> io::Result<()> {
        self.turn.unless_revoked(self.name_all())
    }

    /// Publishes only the tables that a folder lacks, which has its verdict already.
    pub(crate) fn mend(mut self) -> io::Result<()> {
        self.outputs.retain(|output| output.is_new && is_absent(&self.turn.out.join(&output.name)));
        self.is_of_run = false;
        self.publish()
    }

    fn name_all(&self) -> io::Result<()> {
        let (out, Some(last)) = (&*self.turn.out, self.outputs.last()) else { return Ok(()) };
        // It is opened once there is a draft, which a run that begins here later takes away.
        let job = self.is_of_run.then(|| job_file::open(out)).transpose()?;
        let receipts = Receipts::of(out, job.as_ref(), self.outputs.iter().map(|it| (&*it.name, &it.file)))?;
        let has_tables = self.outputs.iter().any(Output::is_table);
        let sync = || {
            let tables =
                has_tables.then(|| unless_absent(fs::open_dir(out.join(TABLES)))).transpose()?.flatten();
            tables.into_iter().chain([fs::open_dir(out)?]).try_for_each(|folder| folder.sync_all())
        };
        self.turn.make_way(&last.name, has_tables)?;
        receipts.issue(out)?;
        for (at, output) in self.outputs.iter().enumerate() {
            if at > 0 && output.name == last.name {
                sync()?;
            }
            put_back(out, job.as_ref(), &self.outputs[..at], &receipts)?;
            if output.is_new {
                self.name(output, FINAL_FILES.contains(&&*last.name) && output.name != last.name)?;
            }
        }
        put_back(out, job.as_ref(), &self.outputs, &receipts).and_then(|()| sync())
    }

    /// If the draft `keeps_a_link`, and the file system has hard links, it stays whole.
    fn name(&self, output: &Output, keeps_a_link: bool) -> io::Result<()> {
        let Turn { out, draft, .. } = &self.turn;
        let (original, link) = (draft.join(&output.name), draft.join("link"));
        let from = if keeps_a_link && fs::hard_link(&original, &link).is_ok() { link } else { original };
        let name = || {
            if output.is_table() {
                own::require(&receipts::make_subfolder(out, TABLES)?, 0)?;
            }
            receipts::require_outputs(out, &[&output.name])?;
            unless_absent(self.turn.reveal(&from, &output.name))
        };
        // Whoever withdraws tables removes their folder if it is empty.
        name().transpose().or_else(|| name().transpose()).unwrap_or_else(|| Err(removed("its draft")))
    }
}

impl Output {
    fn is_table(&self) -> bool {
        Path::new(&self.name).starts_with(TABLES)
    }

    /// Fails if it has been removed or replaced. The folder is then no longer its writer's to mend.
    fn require_in(&self, out: &Path) -> io::Result<()> {
        let found = unless_absent(fs::symlink_metadata(out.join(&self.name)))?;
        let is_in_place = found.map(|found| found.ino()) == Some(self.file.metadata()?.ino());
        if is_in_place { Ok(()) } else { Err(removed(&self.name)) }
    }
}

fn copy(mut from: &File, to: &mut File) -> io::Result<()> {
    from.rewind().and_then(|()| io::copy(&mut from, to)).map(drop)
}

/// Puts back what the latest of the `named` outputs stands on, if it has gone: the job, the receipts and the earlier outputs.
fn put_back(out: &Path, job: Option<&File>, named: &[Output], receipts: &Receipts) -> io::Result<()> {
    let earlier = named.split_last().map_or(named, |(_, earlier)| earlier);
    let names = || job.map(|_| JOB).into_iter().chain(earlier.iter().map(|output| &*output.name));
    let first_missing = || names().find(|name| is_absent(&out.join(name)));
    let Some(missing) = first_missing() else { return Ok(()) };
    let latest = named.last().ok_or_else(|| removed(missing))?;
    latest.require_in(out)?;
    job.map_or(Ok(()), |job| put_back_job(out, job, latest))?;
    receipts.issue(out)?;
    copy_back(out, earlier, || latest.require_in(out))?;
    first_missing().map_or(Ok(()), |name| Err(removed(name)))
}

/// If another run has claimed the folder instead, the `latest` output is taken back. It has no receipt of that run's, so
/// nobody has announced it.
fn put_back_job(out: &Path, job: &File, latest: &Output) -> io::Result<()> {
    let is_lost = is_absent(&out.join(JOB));
    if is_lost {
        note_removal(out)?;
        write_once(out, JOB, |to| copy(job, to).and_then(|()| latest.require_in(out)))?;
    }
    let found = own::open(&out.join(JOB))?;
    let is_claimed_anew = !is_lost && found.metadata()?.ino() != job.metadata()?.ino();
    if (is_claimed_anew && !receipts::is_written(out, &latest.name)?)
        || receipts::hash_job(&found)? != receipts::hash_job(job)?
    {
        latest.require_in(out).and_then(|()| fs::remove_file(out.join(&latest.name)))?;
        return Err(removed(JOB));
    }
    if is_claimed_anew {
        note_removal(out)?;
    }
    job_file::keep(out, found)
}

/// Publishes copies of those that are absent, if they have receipts. `confirm` is asked once the copies are drafted.
fn copy_back(out: &Path, outputs: &[Output], confirm: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let mut draft = Draft::new(Turn::unordered(out, TABLES)?, false);
    draft.tables()?;
    for Output { name, file, .. } in outputs {
        if is_absent(&out.join(name)) && receipts::covers(out, name, file)? {
            draft.fill(name, |to| copy(file, to))?;
        }
    }
    confirm().and_then(|()| draft.publish())
}

/// Does what a writer that was killed as it named its verdict has left undone, and removes its draft.
pub fn finish_publishing(out: &Path) {
    for turn in turn::abandoned_verdicts(out, || Publication::is_in(out)) {
        let tables = entries_of(&turn.draft.join(TABLES)).unwrap_or_default().into_iter();
        let names = tables.map(|table| format!("{TABLES}/{}", table.file_name().display()));
        let open = |name: String| {
            Some(Output { file: own::open(&turn.draft.join(&name)).ok()?, name, is_new: false })
        };
        let outputs = Vec::from_iter(names.chain(EARLIER_FILES.map(String::from)).filter_map(open));
        _ = copy_back(out, &outputs, || Ok(()));
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::names::PARTIAL;
    use crate::publication_writer::tests::{claimed, published};
    use crate::withdraw_partial_result_before;

    const TABLE: &str = "tables/c.parquet";

    /// A writer that is paused once it has drafted its files.
    fn paused(out: &Path, time: u64, has_table: bool) -> Draft {
        let mut draft = Draft::for_partial_result(out, Time(time)).unwrap();
        if has_table {
            fs::write(draft.tables().unwrap().join("c.parquet"), time.to_string()).unwrap();
            draft.add_table("c.parquet").unwrap();
        }
        draft.write(PARTIAL, format!(r#"{{"until_ps": {time}}}"#).as_bytes()).unwrap();
        draft
    }

    fn has_partial_result(out: &Path, time: u64) -> bool {
        turn::time_of_partial_result(out).unwrap() == Some(Time(time))
            && fs::read_to_string(out.join(TABLE)).is_ok_and(|table| table == time.to_string())
    }

    #[test]
    fn late_partial_tables_neither_replace_nor_remove_those_of_a_verdict() {
        for has_table in [true, false] {
            let folder = published();
            let (out, right) = (folder.path(), fs::read(folder.path().join(TABLE)).unwrap());
            assert!(Draft::for_partial_result(out, Time(1)).is_err());
            fs::remove_file(out.join("result.json")).unwrap();
            let (early, verdict) = (paused(out, 1, has_table), Draft::for_verdict(out).unwrap());
            assert!(Draft::for_partial_result(out, Time(1)).is_err());
            drop(verdict);
            assert!(early.publish().is_err() && fs::read(out.join(TABLE)).unwrap() == right);
            paused(out, 1, has_table).publish().unwrap();
            assert_ne!(fs::read(out.join(TABLE)).ok(), Some(right));
        }
    }

    #[test]
    fn a_partial_result_is_replaced_only_by_a_later_one() {
        let folder = claimed();
        let out = folder.path();
        let (old, later) = (paused(out, 1, true), paused(out, 2, true));
        assert!(Draft::for_partial_result(out, Time(1)).is_err());
        later.publish().unwrap();
        assert!(old.publish().is_err() && Draft::for_partial_result(out, Time(1)).is_err());
        assert!(has_partial_result(out, 2));
        [paused(out, 3, true), paused(out, 3, true)].into_iter().try_for_each(Draft::publish).unwrap();
        assert!(has_partial_result(out, 3));
    }

    #[test]
    fn a_writer_that_has_died_is_in_nobodys_way() {
        let folder = claimed();
        let mut dead = Draft::for_verdict(folder.path()).unwrap();
        dead.turn.lock = None;
        paused(folder.path(), 1, true).publish().unwrap();
        assert!(has_partial_result(folder.path(), 1));
    }

    #[test]
    fn only_the_draft_of_a_writer_that_has_died_is_finished_by_another() {
        let folder = published();
        let mut draft = Draft::for_verdict(folder.path()).unwrap();
        draft.keep_table(TABLE.into()).unwrap();
        fs::remove_file(folder.path().join(TABLE)).unwrap();
        for is_alive in [true, false] {
            draft.turn.lock.take_if(|_| !is_alive);
            finish_publishing(folder.path());
            assert_eq!([draft.turn.draft.exists(), Publication::read(folder.path()).is_err()], [is_alive; 2]);
        }
    }

    #[test]
    fn a_host_that_was_paused_as_it_withdrew_an_earlier_partial_result_cannot_take_the_new_one() {
        let folder = claimed();
        let out = folder.path();
        let withdrawing = Turn::at(out, Time::ZERO).unwrap();
        paused(out, 2, true).publish().unwrap();
        [PARTIAL, TABLES].iter().for_each(|name| withdrawing.withdraw(name).unwrap());
        for (until, stays) in [(2, true), (3, false)] {
            withdraw_partial_result_before(out, Time(until)).unwrap();
            assert_eq!([PARTIAL, TABLE].map(|name| out.join(name).exists()), [stays; 2]);
        }
    }
}
