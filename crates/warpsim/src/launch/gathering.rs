//! A run that stops may be launched again on other machines, or on fewer. So the launcher gathers the checkpoint that it stops
//! at in its own folder, and gives it to the hosts of the next launch if they may lack it. `checkpoint_transfer` is a host's side.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde_bytes::ByteBuf;
use warpsim_catalog::{CheckpointId, Commit};
use warpsim_cluster::{Folder, saved_name, say_if_slow, write_atomically};
use warpsim_recovery::{HostId, timeouts};
use warpsim_runtime::Job;
use warpsim_store::{DataFile, FileId, Store, own};

use super::checkpoint_transfer::{Holdings, Transfer};
use super::process::ProcessEvent;
use super::protocol::{HostConfig, HostMessage, Update, encode};
use super::supervisor::Supervisor;
use super::{Launcher, POLL_INTERVAL};
use crate::records::Stores;
use crate::{directory, display};

/// Lists the machines that had the checkpoint.
const MACHINES: &str = "machines";
/// The gathering is given up once no host has offered or sent a file for this long.
const PATIENCE: Duration = timeouts::TABLE_CHUNK;

type Outcome<T> = Result<T, Box<dyn Error>>;

pub(super) struct Gathering {
    out: PathBuf,
    job: Job,
    folder: PathBuf,
    state: State,
    /// A run with a store gathers nothing, but may have gained that since its last stop.
    has_store: bool,
    /// What each host has offered, and not failed to send.
    offers: BTreeMap<HostId, Holdings>,
    has_new_offers: bool,
}

enum State {
    /// The folder may have what an earlier launch gathered.
    Inherited,
    Empty,
    Receiving(Box<Receipt>),
    Over,
}

struct Receipt {
    store: Stores,
    commit: Commit,
    /// The files that are on their way, and from whom.
    asked: BTreeMap<FileId, HostId>,
    received: BTreeSet<FileId>,
}

impl Gathering {
    /// There is none for hosts that share the launcher's machine.
    pub fn new(out: &Path, config: &HostConfig) -> Option<Self> {
        let (job, has_store) = (&config.settings.job, config.settings.store.is_some());
        (!config.is_local).then(|| Self {
            out: out.into(),
            job: job.clone(),
            folder: folder_in(out, job),
            state: State::Inherited,
            has_store,
            offers: BTreeMap::new(),
            has_new_offers: false,
        })
    }

    /// What an earlier launch has gathered, and whether any machine that had it is missing from these.
    pub fn inherited(&self, machines: &BTreeSet<&str>) -> Option<(Holdings, bool)> {
        let former = own::read_to_string(&self.folder.join(MACHINES)).ok()?;
        let store = Stores::in_folder(&self.folder).ok()?;
        let holdings = Holdings::of(&store, store.last_commit().ok()??).ok()?;
        Some((holdings, former.lines().any(|name| !machines.contains(name))))
    }

    fn read(&self, id: FileId) -> Option<ByteBuf> {
        let store = matches!(self.state, State::Inherited).then(|| Stores::in_folder(&self.folder))?.ok()?;
        Some(store.get(id).ok()?.bytes().to_vec().into())
    }

    /// Removes what an earlier launch has gathered, now that the run is past it.
    pub fn note_progress(&mut self) {
        if let State::Inherited = self.state {
            self.clear(State::Empty);
        }
    }

    fn clear(&mut self, next: State) {
        self.state = next;
        _ = fs::remove_dir_all(&self.folder);
    }

    /// The files to ask each host for, of those that nobody has sent or is sending.
    fn choose(&mut self, checkpoint: CheckpointId) -> Outcome<BTreeMap<HostId, Vec<FileId>>> {
        self.offers.retain(|_, offer| offer.commit.checkpoint == checkpoint);
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        let Some(commit) = self.offers.values().next().map(|offer| offer.commit.clone()) else {
            return Ok(wanted);
        };
        self.note_progress();
        if let State::Empty = self.state {
            let here = Holdings::of(
                &Stores::of_run(&self.out, &self.job, None).map_err(|why| why.to_string())?,
                commit.checkpoint,
            );
            self.state = if here.is_ok_and(|here| is_whole(&commit, &here.files)) {
                State::Over
            } else {
                let (asked, received) = Default::default();
                let store = Stores::in_folder(&self.folder).map_err(|why| why.to_string())?;
                State::Receiving(Box::new(Receipt { store, commit, asked, received }))
            };
        }
        if let State::Receiving(receipt) = &mut self.state {
            receipt.asked.retain(|_, host| self.offers.contains_key(host));
            for (&host, offer) in &self.offers {
                for &id in offer.files.difference(&receipt.received) {
                    receipt.asked.entry(id).or_insert_with(|| {
                        wanted.entry(host).or_default().push(id);
                        host
                    });
                }
            }
        }
        Ok(wanted)
    }

    fn add<'m>(&mut self, file: &DataFile, machines: impl Fn() -> BTreeSet<&'m str>) -> Outcome<()> {
        let State::Receiving(receipt) = &mut self.state else { return Ok(()) };
        receipt.store.put(file)?;
        receipt.asked.remove(&file.id());
        receipt.received.insert(file.id());
        if receipt.asked.is_empty() && is_whole(&receipt.commit, &receipt.received) {
            receipt.store.record(&receipt.commit)?;
            write_atomically(&self.folder, MACHINES, Vec::from_iter(machines()).join("\n").as_bytes())?;
            self.state = State::Over;
        }
        Ok(())
    }

    fn note_unreadable(&mut self, host: HostId, id: FileId) {
        self.offers.entry(host).and_modify(|offer| _ = offer.files.remove(&id));
        if let State::Receiving(receipt) = &mut self.state {
            receipt.asked.remove(&id);
        }
        self.has_new_offers = true;
    }

    fn give_up(&mut self, why: impl std::fmt::Display) {
        self.clear(State::Over);
        display::warn(&format!(
            "the last checkpoint was not copied here ({why}), so the run can resume only on its present machines"
        ));
    }

    fn is_over(&self) -> bool {
        self.has_store || matches!(self.state, State::Over)
    }
}

fn folder_in(out: &Path, job: &Job) -> PathBuf {
    directory::of_launcher(out).join(saved_name(job)).join("gathered")
}

/// Gives a run on this machine alone what a launcher has gathered here. If that fails, it is only computed again.
pub(crate) fn link_gathered_checkpoint(out: &Path, job: &Job) {
    let folder = folder_in(out, job);
    if own::read(&folder.join(MACHINES)).is_ok()
        && own::require(&folder, 1).is_ok()
        && let Ok(host) = Folder::make(out, HostId(0))
    {
        _ = Store::link_files(&folder, &host.join(saved_name(job)));
    }
}

fn may_send(host: &Supervisor) -> bool {
    host.is_running() && !host.is_logging_in() && !host.is_silent()
}

fn is_whole(commit: &Commit, files: &BTreeSet<FileId>) -> bool {
    let pieces = commit.rows.iter().flat_map(|pieces| pieces.ids()).count();
    matches!(files.first(), Some(FileId::Checkpoint(first)) if first.of as usize + pieces == files.len())
}

impl Launcher<'_> {
    pub(super) fn handle_transfer(&mut self, host: HostId, transfer: Transfer) {
        let Self { gathering: Some(gathering), supervisors, fleet, .. } = self else { return };
        let listed =
            supervisors.iter().filter(|it| !it.is_removed).map(|it| fleet.hosts[it.host].name.as_str());
        let answer = |transfer| supervisors[host.index()].send(&encode(&Update::Transfer(transfer)).into());
        match transfer {
            Transfer::Offer(holdings) => {
                gathering.offers.insert(host, holdings);
                gathering.has_new_offers = true;
            }
            Transfer::Want(ids) => {
                ids.into_iter().for_each(|id| answer(Transfer::File(id, gathering.read(id))))
            }
            Transfer::File(id, bytes) => {
                match bytes.and_then(|bytes| DataFile::check(id, bytes.into_vec().into()).ok()) {
                    Some(file) => gathering
                        .add(&file, || listed.clone().collect())
                        .unwrap_or_else(|why| gathering.give_up(why)),
                    None => gathering.note_unreadable(host, id),
                }
            }
        }
    }

    /// Asks for the files that have been offered since, and asks others for those of a host that is lost.
    fn ask_for_files(&mut self, checkpoint: CheckpointId) {
        let Self { gathering: Some(gathering), supervisors, .. } = self else { return };
        let lost = gathering.offers.extract_if(.., |host, _| !may_send(&supervisors[host.index()])).count();
        if std::mem::take(&mut gathering.has_new_offers) || lost > 0 {
            for (host, files) in
                gathering.choose(checkpoint).map_err(|why| gathering.give_up(why)).unwrap_or_default()
            {
                supervisors[host.index()].send(&encode(&Update::Transfer(Transfer::Want(files))).into());
            }
        }
    }

    /// Stops the hosts, unless they have stopped by themselves, and waits for this checkpoint's files.
    pub(super) fn gather(&mut self, checkpoint: CheckpointId) {
        let is_under_way = |launcher: &Self| launcher.gathering.as_ref().is_some_and(|it| !it.is_over());
        if is_under_way(self) {
            let order = encode(&Update::StopAt(checkpoint)).into();
            self.supervisors.iter().for_each(|supervisor| supervisor.send(&order));
        }
        let _notice =
            say_if_slow("the hosts' files of the last checkpoint".into(), |text| display::warn(&text));
        let mut deadline = Instant::now() + PATIENCE;
        while is_under_way(self) {
            self.ask_for_files(checkpoint);
            if !is_under_way(self) {
                return;
            }
            if !self.supervisors.iter().any(may_send)
                || Instant::now() > deadline
                || self.preemption.signals.is_urgent()
            {
                return self.gathering.iter_mut().for_each(|it| it.give_up("not all of its files have come"));
            }
            let began = Instant::now();
            if let Ok((host, event)) = self.events.recv_timeout(POLL_INTERVAL) {
                self.supervisors[host.index()].observe(&event);
                if let ProcessEvent::Message(HostMessage::Transfer(transfer)) = event {
                    self.handle_transfer(host, transfer);
                    deadline = Instant::now() + PATIENCE;
                }
            }
            for supervisor in &mut self.supervisors {
                supervisor.advance(began.elapsed().min(POLL_INTERVAL));
                supervisor.reap();
            }
        }
    }
}
