//! The launcher's record of the commits that it announces. Each is synced before its line is printed, so the record is a
//! floor that outlives every host's disk. It is written by a thread of its own, since that disk may hang.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use warpsim_catalog::{Commit, CommitDelta};
use warpsim_cluster::{
    Folder, LauncherId, LaunchersMemory, Settings, last_recorded, remembered_in, saved_name,
};
use warpsim_model::Time;
use warpsim_recovery::{Memory, Note, timeouts};
use warpsim_run_folder::{fence, note_removal};
use warpsim_runtime::start_thread;
use warpsim_store::{Error, Store, is_absent, unless_absent};

use super::machine_list::{IN_STORE, MachineFile, MachineList};
use super::place::{Place, Places, machines_of};
use crate::failure::{Failure, While};
use crate::{console, directory, records};

/// The pause after a write has failed.
const RETRY: Duration = Duration::from_millis(500);
/// The record only grows, so listing it may take one part in so many of the launcher's time.
const LOOK_SHARE: u32 = 10;
/// The pause after each record that is read again.
const SCRUB_PAUSE: Duration = Duration::from_millis(16);

/// A commit that is to be shown once it is recorded, unless that is after its `end`.
pub(super) struct HeldBack {
    pub commit: CommitDelta,
    pub since: Instant,
    pub end: Option<Instant>,
}

/// Reads the records again and again. Only the latest is needed, so a later one takes the place of any that is damaged.
async fn discard_damaged(store: &Store) {
    let mut named = BTreeSet::new();
    loop {
        for checkpoint in store.checkpoints().await.into_iter().flatten() {
            if let Err(error @ Error::Damaged(_)) = store.commit(checkpoint).await
                && named.insert(checkpoint)
            {
                console::warn(&format!("{error}; a later record takes its place"));
                store.discard_record(checkpoint).await;
            }
            thread::sleep(SCRUB_PAUSE);
        }
        thread::sleep(timeouts::SCRUB);
    }
}

pub(super) struct Recorder {
    pub folder: PathBuf,
    next_look: Instant,
    commits: mpsc::Sender<(Commit, Option<(u64, MachineList)>)>,
    answers: mpsc::Receiver<Result<Time, String>>,
    synced: Time,
    /// The last commit in the hosts' folders on this disk, when it was opened. An earlier run on this machine may have
    /// announced it, though no host is here now.
    pub hosts_floor: Time,
    /// What the folder remembered of its authority then, and where to send what it is to remember by the next commit.
    pub remembered: Memory,
    notes: mpsc::Sender<Note>,
    pub machines: MachineFile,
    /// The machines that are listed, as they were last written down.
    listed: Option<(u64, MachineList)>,
    /// Whether the user has been told that lines are held back, and not yet that they no longer are.
    has_complained: bool,
}

impl Recorder {
    pub fn open(out: &Path, settings: &Settings, id: LauncherId) -> Result<Self, Failure> {
        let name = saved_name(&settings.job);
        let folder = directory::of_launcher(out).join(&name);
        let store = Store::folder(&folder).while_("preparing to record commits")?;
        let synced = last_recorded(&directory::of_launcher(out), &name)?;
        let mut hosts_floor = Time::ZERO;
        let folders = Folder::all(out).while_("listing the hosts' folders")?;
        for (_, folder) in &folders {
            match last_recorded(folder, &name) {
                // With a record of its own, a launcher can do without any host's disk.
                Err(error) if synced > Time::ZERO => console::warn(&format!("{error}; it is passed over")),
                recorded => hosts_floor = hosts_floor.max(recorded?),
            }
        }
        let ((commits, to_record), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        let (runtime, scrubber, scrubbed) = (records::runtime()?, records::runtime()?, store.clone());
        start_thread(thread::Builder::new(), move || scrubber.block_on(discard_damaged(&scrubbed)))
            .while_("starting")?;
        let mut memory = LaunchersMemory::read(out, &name, |text| console::warn(&text));
        let in_folders = Vec::from_iter(folders.iter().map(|(_, folder)| remembered_in(folder, &name)));
        let remembered = memory.memory().with_folders(&in_folders, synced);
        let ((notes, to_note), mut noted) = (mpsc::channel(), Vec::new());
        let (out, machines) = (out.to_owned(), MachineFile::new(folder.clone()));
        let (list, mut remained) = (machines.clone(), None);
        let mut record = move |(commit, remaining): &(Commit, Option<_>)| {
            // Only a launcher that starts makes the secret, so the folder has been removed since.
            if is_absent(&directory::secret(&out)) {
                note_removal(&out).map_err(|error| error.to_string())?;
            }
            fence().map_err(|error| error.to_string())?;
            runtime.block_on(store.record(commit)).map_err(|error| error.to_string())?;
            fence().map_err(|error| error.to_string())?;
            noted.extend(to_note.try_iter());
            memory.update(&noted).map_err(|error| error.to_string())?;
            noted.clear();
            if let Some(news) = remaining.as_ref().filter(|_| *remaining != remained) {
                list.strike_out(news, commit.time()).map_err(|error| error.to_string())?;
                remained.clone_from(remaining);
            }
            // If the folder is being removed, the next commit gives it the id again.
            unless_absent(id.renew(&out, &name, commit.time())).map(drop).map_err(|error| error.to_string())
        };
        let serve = move || {
            let mut next = to_record.recv().ok();
            while let Some(commit) = next {
                let written = record(&commit).map(|()| commit.0.time());
                let is_written = written.is_ok();
                if answer.send(written).is_err() {
                    return;
                }
                next = if is_written {
                    to_record.recv().ok()
                } else {
                    thread::sleep(RETRY);
                    to_record.try_iter().last().or(Some(commit))
                };
            }
        };
        start_thread(thread::Builder::new(), serve).while_("starting")?;
        Ok(Self {
            folder,
            next_look: Instant::now(),
            commits,
            answers,
            synced,
            hosts_floor,
            remembered,
            notes,
            machines,
            listed: None,
            has_complained: false,
        })
    }

    pub fn remember(&self, note: Note) {
        _ = self.notes.send(note);
    }

    /// Syncs the machines that are `listed` now, beside the `former` ones and any that are written down already.
    pub fn write_down(&mut self, listed: MachineList, former: Option<&MachineList>) -> Result<(), Failure> {
        let (additions, written) = self.machines.write_down(&listed, former.cloned());
        self.listed = Some((additions, listed));
        written.while_("writing down the run's machines")
    }

    /// Takes note that these places have their notes. One that is listed will need another when it is left.
    pub fn note_told(&self, places: impl IntoIterator<Item = Place>) {
        let is_listed = |it: &Place| self.listed.iter().any(|(_, list)| it.is_among(&list.places));
        self.machines.note_told(places.into_iter().filter(|place| !is_listed(place)));
    }

    /// The time of the last commit that is recorded.
    pub fn synced(&self) -> Time {
        self.synced
    }

    /// The last commit in the record as it is now, unless the disk fails or it has just been listed.
    /// Another launcher may be adding to it.
    pub fn look(&mut self) -> Option<Time> {
        if self.has_complained || Instant::now() < self.next_look { None } else { self.look_now() }
    }

    /// Likewise, however lately it has been listed.
    pub fn look_now(&mut self) -> Option<Time> {
        let began = Instant::now();
        let (folder, (answer, answers)) = (self.folder.clone(), mpsc::channel());
        thread::Builder::new().spawn(move || answer.send(Store::last_recorded(&folder))).ok()?;
        let answer = answers.recv_timeout(timeouts::WAIT_NOTICE);
        self.next_look = began + began.elapsed() * LOOK_SHARE;
        answer.ok()?.ok()
    }

    /// Begins to record a commit. Returns whether the disk has been keeping up.
    ///
    /// The record is abridged, since a floor needs no rows.
    /// Once it is synced, all machines are struck out but those that are listed, and the commit's `members`, if those are known.
    pub fn record(&self, commit: &CommitDelta, members: Option<Places>) -> bool {
        let remaining = self.listed.clone().zip(members).map(|((additions, mut list), members)| {
            let listed = machines_of(&list.places).len();
            list.places.extend(members);
            if machines_of(&list.places).len() > listed && list.copies != IN_STORE {
                list.copies = 1;
            }
            (additions, list)
        });
        self.commits.send((Commit::abridged(commit.checkpoint, commit.totals), remaining)).is_ok()
            && !self.has_complained
    }

    /// Waits at most this long for a commit of this time to be recorded, and says so if it is not.
    pub fn await_sync(&mut self, time: Time, wait: Duration, warn: impl Fn(&str)) -> bool {
        let deadline = Instant::now() + wait;
        let mut complain = |why: &str| {
            if !std::mem::replace(&mut self.has_complained, true) {
                warn(&format!(
                    "commits are not announced until the launcher can record them ({why}); work goes on"
                ));
            }
        };
        while self.synced < time {
            match self.answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Ok(synced)) => self.synced = self.synced.max(synced),
                Ok(Err(why)) => complain(&why),
                Err(_) => {
                    complain("its disk does not answer");
                    return false;
                }
            }
        }
        if std::mem::take(&mut self.has_complained) {
            warn("the launcher's disk answers again");
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_record_is_not_listed_for_every_line() {
        let folder = tempfile::tempdir().unwrap();
        let commits = folder.path().join("commits");
        std::fs::create_dir(&commits).unwrap();
        (0..2000).for_each(|name| std::fs::write(commits.join(name.to_string()), "").unwrap());
        let mut recorder = Recorder {
            folder: folder.path().into(),
            next_look: Instant::now(),
            commits: mpsc::channel().0,
            answers: mpsc::channel().1,
            synced: Time::ZERO,
            hosts_floor: Time::ZERO,
            remembered: Memory::default(),
            notes: mpsc::channel().0,
            machines: MachineFile::new(folder.path().into()),
            listed: None,
            has_complained: false,
        };
        assert!((0..100).filter_map(|_| recorder.look()).count() < 100);
    }
}
