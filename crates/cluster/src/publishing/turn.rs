//! Publishing in a folder that others may publish in too. A partial result and its tables have the names of any other
//! time's, and must never replace later ones, or a verdict's.
//!
//! Each writer makes a draft folder with a lock that is named for its time, and only then looks for the others'. It takes away
//! those of earlier times. The writer of a partial result moves all files through its own, so from then on it can change
//! nothing, however long it has been paused. It gives up if it finds a later writer that is alive. Nobody waits.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use warpsim_model::Time;
use warpsim_store::{Lock, entries_of, is_absent, own, unless_absent};

use crate::publishing::manifest::TABLES;
use crate::publishing::{output, receipts};
use crate::{FINAL_FILES, JOB, PARTIAL, Publication, draft_of, drafted_name, withdraw_output};

/// What the drafts of turns are named for.
pub const PARTIAL_TABLES: &str = "partial-tables";

/// One writer's right to publish. It ends when this is dropped, or its process does.
pub struct Turn {
    out: PathBuf,
    draft: PathBuf,
    time: Time,
    lock: Option<Lock>,
}

impl Turn {
    fn new(out: &Path, time: Time) -> io::Result<Self> {
        loop {
            let mut turn = Self { out: out.into(), draft: draft_of(out, PARTIAL_TABLES), time, lock: None };
            fs::create_dir(&turn.draft)?;
            turn.lock = Lock::try_take(&turn.draft.join(time.0.to_string()), true)?;
            // Otherwise another writer is just looking at it.
            if turn.lock.is_some() {
                return Ok(turn);
            }
        }
    }

    /// Keeps partial results out, and removes what must not be beside a verdict of this name. Hold it until that is there.
    pub fn for_verdict(out: &Path, verdict: &str) -> io::Result<Self> {
        let turn = Self::new(out, Time::MAX)?;
        turn.revoke_earlier()?;
        withdraw_output(out, PARTIAL)?;
        if verdict != FINAL_FILES[0] && !out.join(FINAL_FILES[0]).try_exists()? {
            ["summary.txt", TABLES].iter().try_for_each(|name| withdraw_output(out, name))?;
        }
        Ok(turn)
    }

    /// Makes way for a partial result. It fails if the folder has something later, or is about to.
    pub fn for_partial_result(out: &Path, until: Time) -> io::Result<Self> {
        let turn = Self::new(out, until)?;
        for (_, draft, lock) in turn.others()?.into_iter().filter(|&(time, ..)| time > until) {
            match unless_absent(Lock::try_take(&lock, false))? {
                Some(None) => return Err(overtaken()),
                Some(Some(lock)) if !lock.is_enforced => {
                    let draft = draft.display();
                    return Err(io::Error::other(format!(
                        "{}. If none is running, remove {draft}",
                        overtaken()
                    )));
                }
                _ => {}
            }
        }
        if Publication::look_in(out)? || time_of_partial_result(out)? > Some(until) {
            return Err(overtaken());
        }
        turn.revoke_earlier()?;
        Self::withdraw_partial_result_before(out, until)?;
        // Whoever has seen the earlier one meanwhile must not remove this one in its place.
        turn.revoke_earlier().map(|()| turn)
    }

    /// Removes a partial result of an earlier time, and its tables, so that they are not taken for this time's.
    pub fn withdraw_partial_result_before(out: &Path, until: Time) -> io::Result<()> {
        let is_earlier = || time_of_partial_result(out).map(|time| time.is_some_and(|time| time < until));
        if is_earlier()? {
            let turn = Self::new(out, Time::ZERO)?;
            if is_earlier()? {
                [PARTIAL, TABLES].iter().try_for_each(|name| turn.withdraw(name))?;
            }
        }
        Ok(())
    }

    /// The time, the draft and the lock of each other turn.
    fn others(&self) -> io::Result<Vec<(Time, PathBuf, PathBuf)>> {
        let mut others = Vec::new();
        for entry in entries_of(&self.out)? {
            let is_turn = entry.file_name().to_str().and_then(drafted_name) == Some(PARTIAL_TABLES);
            if is_turn && entry.path() != self.draft {
                for lock in entries_of(&entry.path())? {
                    let time = lock.file_name().to_str().and_then(|name| name.parse().ok());
                    others.extend(time.map(|time| (Time(time), entry.path(), lock.path())));
                }
            }
        }
        Ok(others)
    }

    fn revoke_earlier(&self) -> io::Result<()> {
        for (_, draft, _) in self.others()?.into_iter().filter(|&(time, ..)| time < self.time) {
            unless_absent(fs::rename(draft, draft_of(&self.draft, "revoked")))?;
        }
        Ok(())
    }

    /// Removes an output, unless this turn has been taken away.
    pub fn withdraw(&self, name: &str) -> io::Result<()> {
        receipts::withdraw_by(&self.out, name, |file| fs::rename(file, self.draft.join("withdrawn")))
    }

    /// Makes the folder in which to write a partial result's tables.
    pub fn draft_tables(&self) -> io::Result<PathBuf> {
        let tables = self.draft.join(TABLES);
        self.unless_revoked(fs::create_dir(&tables)).map(|()| tables)
    }

    /// Replaces the folder's tables with those that were drafted, if any were, and then writes `partial.json`.
    pub fn publish_partial_result(&self, text: &[u8]) -> io::Result<()> {
        let (Self { out, draft, .. }, tables) = (self, self.draft.join(TABLES));
        let publish = || {
            if tables.try_exists()? {
                File::open(&tables)?.sync_all()?;
                Publication::reveal_tables(&tables, out)?;
            } else if time_of_partial_result(out)? != Some(self.time) {
                self.withdraw(TABLES)?;
            }
            output::write_output_by(&[JOB], out, PARTIAL, text, |from, to| {
                fs::rename(from, draft.join(PARTIAL)).and_then(|()| fs::rename(draft.join(PARTIAL), to))
            })
        };
        self.unless_revoked(publish())
    }

    fn unless_revoked(&self, outcome: io::Result<()>) -> io::Result<()> {
        let is_revoked = || is_absent(&self.draft) && !is_absent(&self.out.join(JOB));
        outcome.map_err(|error| if is_revoked() { overtaken() } else { error })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // NFS keeps a file that is open under another name.
        self.lock = None;
        _ = fs::remove_dir_all(&self.draft);
    }
}

fn overtaken() -> io::Error {
    io::Error::other("another start of the run has taken this folder on to a later time")
}

/// A file that its user has edited has none.
fn time_of_partial_result(out: &Path) -> io::Result<Option<Time>> {
    if !receipts::is_written(out, PARTIAL)? {
        return Ok(None);
    }
    let text = unless_absent(own::read(&out.join(PARTIAL)))?.unwrap_or_default();
    let partial: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
    Ok(partial["until_ps"].as_u64().map(Time))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::publishing::publication_writer::tests::{claimed, published};

    const TABLE: &str = "tables/c.parquet";

    /// A writer that is paused once it has drafted its table.
    fn paused(out: &Path, time: u64, has_table: bool) -> Turn {
        let turn = Turn::for_partial_result(out, Time(time)).unwrap();
        if has_table {
            fs::write(turn.draft_tables().unwrap().join("c.parquet"), time.to_string()).unwrap();
        }
        turn
    }

    fn publish(turn: Turn) -> io::Result<()> {
        turn.publish_partial_result(format!(r#"{{"until_ps": {}}}"#, turn.time.0).as_bytes())
    }

    fn has_partial_result(out: &Path, time: u64) -> bool {
        time_of_partial_result(out).unwrap() == Some(Time(time))
            && fs::read_to_string(out.join(TABLE)).is_ok_and(|table| table == time.to_string())
    }

    #[test]
    fn late_partial_tables_neither_replace_nor_remove_those_of_a_verdict() {
        for has_table in [true, false] {
            let folder = published();
            let (out, right) = (folder.path(), fs::read(folder.path().join(TABLE)).unwrap());
            assert!(Turn::for_partial_result(out, Time(1)).is_err());
            fs::remove_file(out.join("result.json")).unwrap();
            let (early, verdict) =
                (paused(out, 1, has_table), Turn::for_verdict(out, "result.json").unwrap());
            assert!(Turn::for_partial_result(out, Time(1)).is_err());
            drop(verdict);
            assert!(publish(early).is_err() && fs::read(out.join(TABLE)).unwrap() == right);
            publish(paused(out, 1, has_table)).unwrap();
            assert_ne!(fs::read(out.join(TABLE)).ok(), Some(right));
        }
    }

    #[test]
    fn a_partial_result_is_replaced_only_by_a_later_one() {
        let folder = claimed();
        let out = folder.path();
        let (old, later) = (paused(out, 1, true), paused(out, 2, true));
        assert!(Turn::for_partial_result(out, Time(1)).is_err());
        publish(later).unwrap();
        assert!(publish(old).is_err() && Turn::for_partial_result(out, Time(1)).is_err());
        assert!(has_partial_result(out, 2));
        [paused(out, 3, true), paused(out, 3, true)].into_iter().try_for_each(publish).unwrap();
        assert!(has_partial_result(out, 3));
    }

    #[test]
    fn a_writer_that_has_died_is_in_nobodys_way() {
        let folder = claimed();
        let mut dead = Turn::for_verdict(folder.path(), "result.json").unwrap();
        dead.lock = None;
        publish(paused(folder.path(), 1, true)).unwrap();
        assert!(has_partial_result(folder.path(), 1));
    }

    #[test]
    fn a_host_that_was_paused_as_it_withdrew_an_earlier_partial_result_cannot_take_the_new_one() {
        let folder = claimed();
        let out = folder.path();
        let withdrawing = Turn::new(out, Time::ZERO).unwrap();
        publish(paused(out, 2, true)).unwrap();
        [PARTIAL, TABLES].iter().for_each(|name| withdrawing.withdraw(name).unwrap());
        for (until, stays) in [(2, true), (3, false)] {
            Turn::withdraw_partial_result_before(out, Time(until)).unwrap();
            assert_eq!([PARTIAL, TABLE].map(|name| out.join(name).exists()), [stays; 2]);
        }
    }
}
