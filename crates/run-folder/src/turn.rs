//! The order among writers that share a folder. A partial result and its tables have the names of any other time's, and must
//! never replace later ones, or a verdict's.
//!
//! Each writer makes its draft's folder with a lock that is named for its time, and only then looks for the others'. It takes away
//! those of earlier times. A writer moves all files through its own, so from then on it can change nothing, however long it has
//! been paused. It gives up if it finds a later writer that is alive. Nobody waits.

use std::io;
use std::path::{Path, PathBuf};

use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_store::{entries_of, is_absent, own, unless_absent};

use crate::atomic::{draft_of, drafted_name};
use crate::names::{EARLIER_FILES, FINAL_FILES, JOB, PARTIAL, TABLES};
use crate::{Lock, Publication, receipts, rename, write_and_place};

/// One writer's right to publish. It ends when this is dropped, or its process does.
pub(crate) struct Turn {
    pub out: PathBuf,
    pub draft: PathBuf,
    /// A verdict's is the last of all.
    time: Option<Time>,
    pub lock: Option<Lock>,
}

impl Turn {
    /// For outputs that any writer may replace.
    pub fn unordered(out: &Path, name: &str) -> io::Result<Self> {
        let draft = draft_of(out, name);
        // `tables` may be more private than the folder around it.
        fs::create_private_dir(&draft)?;
        Ok(Self { out: out.into(), draft, time: None, lock: None })
    }

    pub fn at(out: &Path, time: Time) -> io::Result<Self> {
        loop {
            let mut turn = Self::unordered(out, TABLES)?;
            (turn.time, turn.lock) = (Some(time), Lock::try_take(&lock_in(&turn.draft, time), true)?);
            // Otherwise another writer is just looking at it.
            if turn.lock.is_some() {
                return Ok(turn);
            }
        }
    }

    pub fn for_verdict(out: &Path) -> io::Result<Self> {
        let turn = Self::at(out, Time::MAX)?;
        turn.revoke_earlier().map(|()| turn)
    }

    pub fn for_partial_result(out: &Path, until: Time) -> io::Result<Self> {
        let turn = Self::at(out, until)?;
        for (time, draft) in turns_in(out)?.into_iter().filter(|&(time, _)| time > until) {
            if let Some(None) = unless_absent(Lock::try_take(&lock_in(&draft, time), false))? {
                return Err(overtaken());
            }
        }
        if Publication::look_in(out)? || time_of_partial_result(out)? > Some(until) {
            return Err(overtaken());
        }
        turn.revoke_earlier()?;
        withdraw_partial_result_before(out, until)?;
        // Whoever has seen the earlier one meanwhile must not remove this one in its place.
        turn.revoke_earlier().map(|()| turn)
    }

    fn revoke_earlier(&self) -> io::Result<()> {
        for (_, draft) in turns_in(&self.out)?.into_iter().filter(|&(time, _)| Some(time) < self.time) {
            let revoked = draft_of(&self.out, PARTIAL);
            unless_absent(rename(&draft, &revoked))?;
            _ = fs::remove_dir_all(revoked);
        }
        Ok(())
    }

    /// Gives a file of the draft its name. It is copied where no file can change its folder, as under Landlock.
    pub fn reveal(&self, from: &Path, name: &str) -> io::Result<()> {
        let to = self.out.join(name);
        match (rename(from, &to), to.parent().zip(to.file_name())) {
            (Err(error), Some((folder, name))) if error.kind() == io::ErrorKind::CrossesDevices => {
                let copy = |to: &mut fs::File| io::copy(&mut own::open(from)?, to).map(drop);
                let place = |copy: &Path, to: &Path| fs::metadata(from).and_then(|_| rename(copy, to));
                write_and_place(folder, &name.to_string_lossy(), copy, place)
            }
            (renamed, _) => renamed,
        }
    }

    /// Removes what must not be beside the output that commits a draft.
    pub fn make_way(&self, last: &str, has_tables: bool) -> io::Result<()> {
        let [result, diagnostic] = FINAL_FILES;
        // Only a model that is not deterministic can have left the opposite verdict.
        let displaced: &[&str] = match self.time {
            Some(_) if last == result => &[diagnostic, PARTIAL],
            Some(_) if last == diagnostic => &[result, PARTIAL, EARLIER_FILES[1], TABLES],
            Some(_) if !has_tables && time_of_partial_result(&self.out)? != self.time => &[TABLES],
            _ => &[],
        };
        displaced.iter().try_for_each(|name| self.withdraw(name))?;
        if FINAL_FILES.contains(&last) {
            Publication::withdraw_report(&self.out);
        }
        Ok(())
    }

    /// Removes an output, unless this turn has been taken away.
    pub fn withdraw(&self, name: &str) -> io::Result<()> {
        receipts::withdraw_by(&self.out, name, |file| match rename(&file, &self.draft.join("withdrawn")) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => fs::remove_file(file),
            renamed => renamed,
        })
    }

    /// Gives the cause of a partial result's failure, if that is a later writer.
    pub fn unless_revoked<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        let is_partial = self.time.is_some_and(|time| time < Time::MAX);
        let is_revoked = || is_partial && is_absent(&self.draft) && !is_absent(&self.out.join(JOB));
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

fn lock_in(draft: &Path, time: Time) -> PathBuf {
    draft.join(time.0.to_string())
}

/// The time and the draft of each turn.
fn turns_in(out: &Path) -> io::Result<Vec<(Time, PathBuf)>> {
    let mut turns = Vec::new();
    for entry in entries_of(out)? {
        let draft = entry.path();
        if entry.file_name().to_str().and_then(drafted_name) == Some(TABLES)
            && own::require(&draft, 0).is_ok()
        {
            let times =
                entries_of(&draft)?.into_iter().filter_map(|it| it.file_name().to_str()?.parse().ok());
            turns.extend(times.map(|time| (Time(time), draft.clone())));
        }
    }
    Ok(turns)
}

/// Takes over the turns for a verdict whose writers have died, if they `are_wanted`.
pub(crate) fn abandoned_verdicts(out: &Path, are_wanted: impl Fn() -> bool) -> impl Iterator<Item = Turn> {
    let turns = turns_in(out).unwrap_or_default().into_iter();
    turns.filter(move |(time, _)| *time == Time::MAX && are_wanted()).filter_map(|(time, draft)| {
        let lock =
            own::require(&draft, 2).and_then(|()| Lock::try_take(&lock_in(&draft, time), true)).ok()??;
        Some(Turn { out: out.into(), draft, time: Some(time), lock: Some(lock) })
    })
}

/// Removes a partial result of an earlier time, and its tables, so that they are not taken for this time's.
pub fn withdraw_partial_result_before(out: &Path, until: Time) -> io::Result<()> {
    let is_earlier = || time_of_partial_result(out).map(|time| time.is_some_and(|time| time < until));
    if is_earlier()? {
        let turn = Turn::at(out, Time::ZERO)?;
        if is_earlier()? {
            [PARTIAL, TABLES].iter().try_for_each(|name| turn.withdraw(name))?;
        }
    }
    Ok(())
}

fn overtaken() -> io::Error {
    io::Error::other("another start of the run has taken this folder on to a later time")
}

/// A file that its user has edited has none.
pub(crate) fn time_of_partial_result(out: &Path) -> io::Result<Option<Time>> {
    if !receipts::is_written(out, PARTIAL)? {
        return Ok(None);
    }
    let text = unless_absent(own::read(&out.join(PARTIAL)))?.unwrap_or_default();
    let partial: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
    Ok(partial["until_ps"].as_u64().map(Time))
}
