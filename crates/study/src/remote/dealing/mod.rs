//! The study's side: it takes machines on, and deals runs to them.
//!
//! | module | what it does |
//! | --- | --- |
//! | `board`, `member`, `task` | which machine has which run |
//! | `office`, `settings` | what all threads share |
//! | `blame` | what becomes of a run that fails |
//! | `copies` | keeps each run's checkpoint on other machines |
//! | `races` | gives a slow machine's run to an idle one too |
//! | `catalogue`, `sources` | spread the scenarios' files |
//! | `session` | hears one machine, and writes what it sends |
//! | `logins` | starts the machines of `--hosts` |

mod blame;
mod board;
mod catalogue;
mod copies;
mod logins;
mod member;
mod office;
mod races;
mod session;
mod settings;
mod sources;
mod task;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use board::Board;
use catalogue::Catalogue;
use logins::Logins;
use member::Member;
use miette::miette;
use office::Office;
use serde_json::json;
pub(crate) use settings::Limits;
use settings::{LONGEST_OUTAGE, Settings, WAIT_NOTICE};
use task::Work;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_store::held;
use warpsim_transport::{Credentials, Line, Secret};

use super::protocol::{Ending, Keeper, LONGEST_PAUSE, RunName};
use super::{Leftovers, Machines, lock, shared_secret};
use crate::child::{ChildProgress, Run, Setback, TICK};
use crate::failure::{Failure, While};
use crate::point::Point;
use crate::preemption::StopSignals;
use crate::scheduler::Resources;
use crate::{console, directory};

/// The step of the board's clock.
const BOARD_TICK: Duration = Duration::from_millis(100);
/// A study that none can join also gives up if no host has answered after so many tries.
const FIRST_TRIES: u32 = 3;
/// The machines of a study that is started again get this long to call, before their runs are dealt to others.
const HOMECOMING: Duration = Duration::from_secs(20);
/// How long machines get to tidy up at the end.
const FAREWELL: Duration = Duration::from_secs(5);
/// A study that is over has listened for this long at least, so that every machine which was waiting for it is told.
const ROLL_CALL: Duration = LONGEST_PAUSE.saturating_add(Duration::from_millis(500));

pub(crate) struct Dealer {
    office: Arc<Office>,
    /// Whether its machines may go, and need not wait for the same command to be given again.
    pub is_over: bool,
    /// The thread that keeps the board's time ends when this is dropped.
    tending: Option<(mpsc::Sender<()>, thread::JoinHandle<Option<Logins>>)>,
    signals: StopSignals,
    began: Instant,
    challenged_at: Mutex<Instant>,
}

/// A run that has its place on a machine, until it is dropped.
pub(crate) struct RemoteRun {
    pub host: usize,
    index: usize,
    name: RunName,
    resources: Resources,
    office: Arc<Office>,
}

/// A search's run that is taken from stop to stop. Once this is dropped, nobody keeps anything of it.
pub(crate) struct Trial<'a>(&'a Dealer, RunName);

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        let Self(dealer, run) = self;
        dealer.board().trials.remove(run);
        dealer.board().discard(run);
        dealer.office.leftovers.shelf.forget(run, Time::MAX);
    }
}

impl Dealer {
    /// Opens the port, and logs in to each host. It waits a little for those, so that the first does not get the runs that
    /// others have checkpoints of, or too many workers for each. It may refuse the command, and writes nothing.
    pub fn connect(
        Machines { fleet, listen, checkpoint_traffic }: Machines,
        out: &Path,
        limits: Limits,
        json: bool,
        signals: &StopSignals,
    ) -> Result<Self, Failure> {
        let secret = if listen.is_some() { shared_secret()? } else { Secret::generate() };
        let listed =
            Vec::from_iter(fleet.iter().flat_map(|fleet| &fleet.hosts.0).map(|host| host.name.clone()));
        let members =
            (0..).zip(&listed).map(|(host, name)| Member::named(format!("{} ({name})", HostId(host))));
        let in_all = if listen.is_some() { limits } else { Limits { cores: None, memory: None, ..limits } };
        let settings = Settings { limits: in_all, is_listening: listen.is_some(), checkpoint_traffic };
        let (mut board, leftovers) = (Board::new(settings, members.collect()), Leftovers::in_study(out));
        leftovers.shelf.copies().iter().for_each(|(run, time)| board.note_copy(run, *time, &Keeper::Study));
        let is_on_loopback = listen.is_some_and(|address| address.ip().is_loopback());
        let (board, catalogue) = (board.into(), Catalogue::default());
        let office =
            Arc::new(Office { board, out: out.into(), leftovers, catalogue, listed, limits, is_on_loopback });
        if let Some(address) = listen {
            announce(open_port(&office, address, &Credentials::derive(&secret))?, json);
        }
        let full_path = std::path::absolute(held::name_of(out)).while_("finding --out")?;
        let mut logins = fleet.map(|fleet| Logins::new(fleet, full_path, secret));
        let ((guard, dropped), tended) = (mpsc::channel(), office.clone());
        let tend = move || {
            loop {
                logins.iter_mut().for_each(|logins| logins.tend(&tended, BOARD_TICK));
                if dropped.recv_timeout(BOARD_TICK) != Err(RecvTimeoutError::Timeout) {
                    logins.iter_mut().for_each(|logins| logins.note_connections(&tended));
                    return logins;
                }
                lock(&tended.board).tick(BOARD_TICK);
            }
        };
        let tending = Some((guard, thread::Builder::new().spawn(tend).while_("starting the hosts")?));
        let is_logging_in = |member: &Member| !member.has_ever_answered && member.failed_logins == 0;
        let began = Instant::now();
        while lock(&office.board).members.iter().any(is_logging_in)
            && began.elapsed() < WAIT_NOTICE
            && signals.strongest().is_none()
        {
            thread::sleep(TICK);
        }
        let dealer = Self {
            office,
            is_over: false,
            tending,
            signals: signals.clone(),
            began,
            challenged_at: began.into(),
        };
        dealer.require_build().map(|()| dealer)
    }

    /// Until a host has answered, the command may yet prove a mistake, and must write nothing. It fails if none will.
    pub fn await_a_host(&self) -> Result<(), Failure> {
        let has_host = |board: &Board| {
            board.settings.is_listening || board.members.iter().any(|it| it.has_ever_answered)
        };
        while !has_host(&self.board()) && self.signals.strongest().is_none() {
            self.require_hosts()?;
            thread::sleep(TICK);
        }
        Ok(())
    }

    fn require_build(&self) -> Result<(), Failure> {
        let Board { members, settings, .. } = &*self.board();
        match !settings.is_listening && members.iter().all(|member| member.has_another_build) {
            true => Err(Failure::BadInput(miette!("every host has another build of warpsim"))),
            false => Ok(()),
        }
    }

    fn board(&self) -> MutexGuard<'_, Board> {
        lock(&self.office.board)
    }

    /// How many machines answer, and their cores.
    pub fn size(&self) -> (usize, usize) {
        let board = self.board();
        (board.links().count(), board.links().map(|(_, link)| link.scheduler.all.cores).sum())
    }

    /// How many runs like this one can go side by side, each with all the workers that it can use.
    pub fn room_for(&self, point: &Point) -> usize {
        let room = |it: &crate::scheduler::Scheduler| Some(it.fit(point, 1, &[])?.times_in(it.all).max(1));
        self.board().links().filter_map(|(_, link)| room(&link.scheduler)).sum()
    }

    /// Fails if there is no hope of a machine.
    pub fn require_hosts(&self) -> Result<(), Failure> {
        self.require_build()?;
        let Board { members, outage, settings, .. } = &*self.board();
        let is_worth_a_try =
            |it: &Member| !it.has_another_build && (it.has_ever_answered || it.failed_logins < FIRST_TRIES);
        if outage.is_zero()
            || settings.is_listening
            || *outage < LONGEST_OUTAGE && members.iter().any(is_worth_a_try)
        {
            return Ok(());
        }
        Err(Failure::Other(miette!("no host answers; run again to go on")))
    }

    /// If machines have come that have runs, it returns how soon a run is to be dealt, the least first: one that is going
    /// on, one that has a folder there, and then any other.
    pub fn take_findings(&self) -> Option<impl Fn(&Point) -> u8 + use<>> {
        let mut board = self.board();
        let (found, offered) =
            (std::mem::take(&mut board.found), HashSet::<_>::from_iter(board.offered().cloned()));
        if found.is_empty() && offered.is_empty() {
            return None;
        }
        Some(move |point: &Point| {
            [&offered, &found].iter().filter(|set| !set.contains(&RunName::of_point(point))).count() as u8
        })
    }

    /// Whether a run waits for a machine that is away, since it has failed on the others or that `may_have_it` from an earlier
    /// command. Other runs may go before it.
    pub fn awaits_a_host(&self, point: &Point, may_have_it: bool) -> bool {
        let (board, name) = (self.board(), RunName::of_point(point));
        let is_unclaimed = || !board.has_been_found(&name);
        let may_come = || board.settings.is_listening || board.members.iter().any(|it| !it.has_ever_answered);
        may_have_it && board.now < HOMECOMING && may_come() && is_unclaimed() || board.awaits_a_host(&name)
    }

    /// Finds room for a run, which is one of so many that are `waiting`.
    pub fn book(&self, index: usize, point: &Point, waiting: usize) -> Option<RemoteRun> {
        let name = RunName::of_point(point);
        let (host, resources) = self.board().book(&name, index, point.demand(), waiting)?;
        Some(RemoteRun { host, index, name, resources, office: self.office.clone() })
    }

    /// Call it while no run waits. It returns the places of the runs that have been given a second machine, with that.
    pub fn use_idle_machines(&self) -> Vec<(usize, usize)> {
        let mut last = lock(&self.challenged_at);
        if last.elapsed() < BOARD_TICK * 5 {
            return Vec::new();
        }
        *last = Instant::now();
        self.board().challenge()
    }

    /// Makes a run, on as many machines in turn as it takes. Returns why it failed, if it did.
    pub fn run(&self, point: &Point, folder: &Path, flags: &[OsString]) -> Result<Option<String>, Failure> {
        loop {
            self.require_hosts()?;
            let Some(mut run) = (!self.awaits_a_host(point, false)).then(|| self.book(0, point, 1)).flatten()
            else {
                thread::sleep(TICK);
                continue;
            };
            run.start(point, folder, flags);
            while !run.has_ended() {
                thread::park_timeout(BOARD_TICK);
            }
            match run.setback() {
                None => return Ok(None),
                Some(Setback::Failed(why)) => return Ok(Some(why)),
                Some(_) => {}
            }
        }
    }

    /// Has the machines keep what they have of a trial, for as long as it lasts.
    pub fn begin_trial(&self, point: &Point) -> Trial<'_> {
        let run = RunName::of_point(point);
        self.board().trials.insert(run.clone());
        Trial(self, run)
    }
}

fn open_port(
    office: &Arc<Office>,
    address: SocketAddr,
    credentials: &Credentials,
) -> Result<SocketAddr, Failure> {
    let office = office.clone();
    let on_line = move |line| {
        let office = office.clone();
        // A machine that finds no thread calls again.
        _ = thread::Builder::new().stack_size(512 << 10).spawn(move || session::serve(office, line));
    };
    Line::listen(address, credentials, on_line)
        .map_err(|error| Failure::BadInput(miette!("can't listen on {address}: {error}")))
}

fn announce(address: SocketAddr, json: bool) {
    let name = match address.ip().is_unspecified() {
        true => format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), address.port()),
        false => address.to_string(),
    };
    console::print(&match json {
        true => json!({ "type": "listening", "address": name }).to_string(),
        false => format!("To add a machine, run there: warpsim join {name}"),
    });
}

impl Drop for Dealer {
    fn drop(&mut self) {
        // The next command may have other machines.
        let copied = Vec::from_iter(self.board().copies.keys().cloned());
        copied
            .iter()
            .filter(|run| run.is_open_in(&self.office.out))
            .for_each(|run| self.board().call_in(run));
        let began = Instant::now();
        while !self.board().called_in.is_empty()
            && began.elapsed() < LONGEST_OUTAGE
            && !self.signals.is_urgent()
        {
            thread::sleep(TICK);
        }
        let logins = self.tending.take().and_then(|(guard, thread)| {
            drop(guard);
            thread.join().ok()?
        });
        let mut board = self.board();
        board.farewell = Some(self.is_over);
        (0..board.members.len()).for_each(|host| board.take_leave(host));
        drop(board);
        let (deadline, listed) = (Instant::now() + FAREWELL, self.office.listed.len());
        logins.into_iter().for_each(|mut logins| logins.end(deadline));
        let calls_the_roll = self.is_over && self.board().settings.is_listening;
        while self.board().links().any(|(host, _)| host >= listed) && Instant::now() < deadline
            || calls_the_roll && self.began.elapsed() < ROLL_CALL
        {
            thread::sleep(TICK);
        }
        if self.is_over {
            let Office { leftovers: Leftovers { shelf, .. }, out, .. } = &*self.office;
            let is_over = |run: &&RunName| run.is_trial() || run.is_over_in(out);
            shelf.runs().iter().filter(is_over).for_each(|run| shelf.forget(run, Time::MAX));
        }
        self.office.leftovers.tidy();
    }
}

impl RemoteRun {
    fn board(&self) -> MutexGuard<'_, Board> {
        lock(&self.office.board)
    }

    pub fn start(&self, point: &Point, folder: &Path, flags: &[OsString]) {
        // An earlier command may have been killed as it wrote the files.
        directory::remove_drafts(folder);
        if let Some(time) = self.office.leftovers.shelve(&self.name, point, folder) {
            self.board().note_copy(&self.name, time, &Keeper::Study);
        }
        let assignment = self.office.catalogue.assign(&point.job, flags.into());
        self.board().start(&self.name, Work { assignment, folder: folder.into(), job: point.job.clone() });
    }
}

impl Run for RemoteRun {
    fn index(&self) -> usize {
        self.index
    }

    fn resources(&self) -> Resources {
        self.resources
    }

    fn progress(&self) -> ChildProgress {
        self.board().tasks[&self.name].leader().map(|attempt| attempt.progress).unwrap_or_default()
    }

    fn preempt(&mut self) {
        self.board().preempt(&self.name);
    }

    fn has_ended(&mut self) -> bool {
        self.board().tasks[&self.name].ending.is_some()
    }

    fn setback(&mut self) -> Option<Setback> {
        let mut board = self.board();
        let task = board.tasks.get_mut(&self.name)?;
        let (is_preempted, (host, ending)) = (task.is_preempted, task.ending.take()?);
        match ending {
            Ending::Published | Ending::Estimated(_) => {
                board.discard(&self.name);
                None
            }
            Ending::Reached(_) => None,
            Ending::NoRoom(why) => Some(Setback::Failed(why)),
            Ending::Stopped | Ending::Lost if is_preempted => None,
            Ending::Stopped => Some(Setback::HostFailed),
            Ending::Lost => Some(board.judge_loss(&self.name)),
            Ending::Failed(why) => Some(board.judge_failure(&self.name, host, &why)),
        }
    }
}

impl Drop for RemoteRun {
    fn drop(&mut self) {
        let mut board = self.board();
        board.abandon(&self.name, |_| true);
        board.tasks.remove(&self.name);
    }
}
