//! Which host gets a run, and what becomes of a run that fails there.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use miette::miette;
use warpsim_runtime::Job;
use warpsim_store::held;

use super::link::{AgentLink, Dealt, Limits, SharedLink, Study, WAIT_NOTICE};
use super::protocol::{BEAT, Ending, Order};
use crate::child::{ChildProgress, Run, Setback, TICK};
use crate::claim::Claim;
use crate::failure::{Failure, While};
use crate::launch::Fleet;
use crate::point::Point;
use crate::preemption::StopSignals;
use crate::scheduler::Resources;
use crate::{directory, display};

/// A study gives up once no host has answered for this long, or if none has after so many tries.
/// A run that has failed on the other hosts waits for one that has been away for less.
const LONGEST_OUTAGE: Duration = Duration::from_secs(120);
const FIRST_TRIES: u32 = 3;
/// A run has failed once it has done so on all hosts, or on this many that had not just failed another.
const SOUND_HOSTS_TRIED: usize = 3;
/// How long agents get to tidy up at the end.
const FAREWELL: Duration = Duration::from_secs(5);

pub(crate) struct Dealer {
    hosts: Arc<Hosts>,
    resumes: bool,
    /// The thread that tends the links ends when this is dropped.
    tending: Option<(mpsc::Sender<()>, thread::JoinHandle<()>)>,
}

struct Hosts {
    links: Vec<SharedLink>,
    /// By the run's name.
    failures: Mutex<HashMap<String, Failures>>,
    /// For how long none has answered. It is counted in heartbeats, so a pause of this process is no outage.
    outage: Mutex<Duration>,
}

/// Where a run has failed, and how many of those hosts were not suspect.
#[derive(Clone, Default)]
struct Failures {
    hosts: BTreeSet<usize>,
    sound: usize,
}

/// A run that has its place on a host, until it is dropped.
pub(crate) struct RemoteRun {
    pub host: usize,
    index: usize,
    name: String,
    resources: Resources,
    hosts: Arc<Hosts>,
    is_preempted: bool,
}

fn name_of(point: &Point) -> String {
    point.folder.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn lock<T>(shared: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Hosts {
    fn count(&self, test: impl Fn(&AgentLink) -> bool) -> usize {
        self.links.iter().filter(|link| test(&link.lock())).count()
    }

    fn count_answering(&self) -> usize {
        self.count(|link| link.scheduler.is_some())
    }

    /// Whether a host on which a run has not failed passes a `test`.
    fn any_untried(&self, failures: &Failures, test: impl Fn(&AgentLink) -> bool) -> bool {
        let mut links = self.links.iter().enumerate();
        links.any(|(host, link)| !failures.hosts.contains(&host) && test(&link.lock()))
    }

    /// Whether such a host answers, or may yet do so.
    fn has_untried(&self, failures: &Failures) -> bool {
        self.any_untried(failures, |link| {
            link.scheduler.is_some() || !link.has_another_build && link.outage < LONGEST_OUTAGE
        })
    }

    fn discard(&self, name: &str) {
        self.links.iter().for_each(|link| link.lock().discard(name));
    }
}

impl Dealer {
    /// Starts an agent on each host. It waits a little for them all, so that the first does not get the runs that others
    /// have checkpoints of, or too many workers for each.
    pub fn connect(
        fleet: Fleet,
        out: &Path,
        limits: Limits,
        resumes: bool,
        signals: &StopSignals,
    ) -> Result<Self, Failure> {
        let links = (0..).zip(&fleet.hosts.0).map(|(index, host)| SharedLink::new(index, host.name.as_str()));
        let hosts =
            Arc::new(Hosts { links: links.collect(), failures: Mutex::default(), outage: Mutex::default() });
        let full_path = std::path::absolute(held::name_of(out)).while_("finding --out")?;
        let study = Arc::new(Study { fleet, out: out.into(), full_path, limits, resumes });
        let ((guard, dropped), tended) = (mpsc::channel(), hosts.clone());
        let tend = move || {
            loop {
                tended.links.iter().for_each(|link| link.tend(&study));
                let outage =
                    if tended.count_answering() > 0 { Duration::ZERO } else { *lock(&tended.outage) + BEAT };
                *lock(&tended.outage) = outage;
                if outage == WAIT_NOTICE {
                    display::warn("waiting for a host to answer");
                }
                if dropped.recv_timeout(BEAT) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        };
        let tending = Some((guard, thread::Builder::new().spawn(tend).while_("starting the hosts")?));
        let began = Instant::now();
        while hosts.count(AgentLink::is_logging_in) > 0
            && began.elapsed() < WAIT_NOTICE
            && signals.strongest().is_none()
        {
            thread::sleep(TICK);
        }
        Ok(Self { hosts, resumes, tending })
    }

    /// Those of the hosts that answer.
    pub fn cores(&self) -> usize {
        self.hosts.links.iter().filter_map(|link| Some(link.lock().scheduler.as_ref()?.all.cores)).sum()
    }

    /// How many runs like this one can go side by side, each with all the workers that it can use.
    pub fn room_for(&self, point: &Point) -> usize {
        let room = |link: &SharedLink| {
            let link = link.lock();
            let scheduler = link.scheduler.as_ref()?;
            Some(scheduler.fit(point, 1, &[])?.times_in(scheduler.all).max(1))
        };
        self.hosts.links.iter().filter_map(room).sum()
    }

    /// Fails if there is no hope of a host.
    pub fn require_hosts(&self) -> Result<(), Failure> {
        let (hosts, outage) = (&self.hosts, *lock(&self.hosts.outage));
        let is_worth_a_try = |link: &AgentLink| {
            !link.has_another_build && (link.has_ever_answered || link.attempts <= FIRST_TRIES)
        };
        if outage.is_zero() || outage < LONGEST_OUTAGE && hosts.count(is_worth_a_try) > 0 {
            return Ok(());
        }
        Err(match hosts.count(|link| !link.has_another_build) {
            0 => Failure::BadInput(miette!("every host has another build of warpsim")),
            _ => Failure::Other(miette!("no host answers; run again to go on")),
        })
    }

    /// Whether a run has failed on all hosts that answer, and waits for one that is away. Other runs may go before it.
    pub fn awaits_a_host(&self, point: &Point) -> bool {
        lock(&self.hosts.failures).get(&name_of(point)).is_some_and(|failures| {
            self.hosts.has_untried(failures)
                && !self.hosts.any_untried(failures, |link| link.scheduler.is_some())
        })
    }

    /// Finds room for a run, which is one of so many that are `waiting`. It prefers a host that has a folder of the run, then
    /// one that is not suspect, and then the one with most free cores.
    pub fn book(&self, index: usize, point: &Point, waiting: usize) -> Option<RemoteRun> {
        // The lock is held throughout, so that two threads do not book the same cores.
        let (name, all_failures) = (name_of(point), lock(&self.hosts.failures));
        let failures = all_failures.get(&name).filter(|failures| self.hosts.has_untried(failures));
        let share = waiting.div_ceil(self.hosts.count_answering().max(1));
        let offer = |(host, link): (usize, &SharedLink)| {
            let link = link.lock();
            let scheduler =
                link.scheduler.as_ref().filter(|_| failures.is_none_or(|it| !it.hosts.contains(&host)))?;
            let taken = Vec::from_iter(link.runs.values().map(|run| run.resources));
            let resources = scheduler.fit(point, share, &taken)?;
            let free = scheduler.all.cores.saturating_sub(taken.iter().map(|it| it.cores).sum());
            Some(((link.folders.contains(&name), !link.is_suspect, free), host, resources))
        };
        let offers = self.hosts.links.iter().enumerate().rev().filter_map(offer);
        let (_, host, resources) = offers.max_by_key(|(merit, ..)| *merit)?;
        let mut link = self.hosts.links[host].lock();
        let ending = link.scheduler.is_none().then_some(Ending::Stopped);
        let dealt = Dealt {
            folder: None,
            resources,
            progress: ChildProgress::default(),
            ending,
            starter: thread::current(),
        };
        link.runs.insert(name.clone(), dealt);
        Some(RemoteRun { host, index, name, resources, hosts: self.hosts.clone(), is_preempted: false })
    }

    /// Makes a run, on as many hosts in turn as it takes. Returns why it failed, if it did.
    pub fn run(&self, point: &Point, folder: &Path, flags: &[OsString]) -> Result<Option<String>, Failure> {
        loop {
            self.require_hosts()?;
            let Some(mut run) = self.book(0, point, 1) else {
                thread::sleep(TICK);
                continue;
            };
            run.start(point, folder, flags)?;
            while !run.has_ended() {
                thread::park_timeout(BEAT);
            }
            match run.setback() {
                None => return Ok(None),
                Some(Setback::Failed(why)) => return Ok(Some(why)),
                Some(_) => {}
            }
        }
    }

    /// Removes whatever the hosts have of a run.
    pub fn discard(&self, point: &Point) {
        self.hosts.discard(&name_of(point));
    }
}

impl Drop for Dealer {
    fn drop(&mut self) {
        if let Some((guard, thread)) = self.tending.take() {
            drop(guard);
            _ = thread.join();
        }
        let dismiss = |link: &SharedLink| {
            let mut link = link.lock();
            link.folders.clone().iter().filter(|_| !self.resumes).for_each(|name| link.discard(name));
            link.dismiss()
        };
        let (commands, deadline) =
            (Vec::from_iter(self.hosts.links.iter().filter_map(dismiss)), Instant::now() + FAREWELL);
        for mut command in commands {
            while command.exit_status().is_none() && Instant::now() < deadline {
                thread::sleep(TICK);
            }
            if command.exit_status().is_none() {
                command.kill();
            }
        }
    }
}

impl RemoteRun {
    pub fn start(&self, point: &Point, folder: &Path, flags: &[OsString]) -> Result<(), Failure> {
        Claim::new(folder, &point.job)?;
        // An earlier command may have been killed as it wrote the files.
        directory::remove_drafts(folder);
        let mut link = self.hosts.links[self.host].lock();
        let Some(run) = link.runs.get_mut(&self.name).filter(|run| run.ending.is_none()) else {
            return Ok(());
        };
        run.folder = Some(folder.into());
        let files =
            link.files.iter().position(|sent| Arc::ptr_eq(sent, &point.job.files)).unwrap_or_else(|| {
                link.send(&Order::Files(point.job.files.clone()));
                link.files.push(point.job.files.clone());
                link.files.len() - 1
            });
        let (name, job) = (self.name.clone(), Job { files: Arc::default(), ..point.job.clone() });
        link.folders.insert(name.clone());
        link.send(&Order::Start { name, job, files, resources: self.resources, flags: flags.into() });
        Ok(())
    }

    /// The host may be to blame, as when its disk is full, so the run is tried on others first.
    fn judge_failure(&self, why: &str) -> Setback {
        let (was_suspect, host) = {
            let mut link = self.hosts.links[self.host].lock();
            (std::mem::replace(&mut link.is_suspect, true), link.name.clone())
        };
        let mut all = lock(&self.hosts.failures);
        let failures = all.entry(self.name.clone()).or_default();
        failures.sound += usize::from(failures.hosts.insert(self.host) && !was_suspect);
        if failures.sound >= SOUND_HOSTS_TRIED || !self.hosts.has_untried(failures) {
            all.remove(&self.name);
            return Setback::Failed(format!("on {host}: {why}"));
        }
        if !was_suspect {
            display::warn(&format!("A run failed on {host}, and is tried elsewhere: {why}"));
        }
        Setback::HostFailed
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
        self.hosts.links[self.host].lock().runs[&self.name].progress
    }

    fn preempt(&mut self) {
        self.is_preempted = true;
        self.hosts.links[self.host].lock().send(&Order::Preempt(self.name.clone()));
    }

    fn has_ended(&mut self) -> bool {
        self.hosts.links[self.host].lock().runs[&self.name].ending.is_some()
    }

    fn setback(&mut self) -> Option<Setback> {
        let dealt = self.hosts.links[self.host].lock().runs.remove(&self.name);
        match dealt?.ending? {
            Ending::Published | Ending::Estimated(_) => {
                self.hosts.discard(&self.name);
                None
            }
            Ending::Reached(_) => None,
            Ending::Stopped => (!self.is_preempted).then_some(Setback::HostFailed),
            Ending::Failed(why) => Some(self.judge_failure(&why)),
        }
    }
}

impl Drop for RemoteRun {
    fn drop(&mut self) {
        self.hosts.links[self.host].lock().runs.remove(&self.name);
    }
}
