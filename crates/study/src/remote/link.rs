//! One host: it keeps an agent going there, and knows which runs that has.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::Thread;
use std::time::{Duration, Instant};

use warpsim_cluster::build_hash;
use warpsim_model::Bytes;
use warpsim_recovery::HostId;
use warpsim_run_folder::Publication;

use super::download::Download;
use super::protocol::{AGENT_COMMAND, BEAT, Ending, Files, Order, Report};
use crate::child::ChildProgress;
use crate::display::warn;
use crate::launch::{Fleet, MARK, Process, decode, encode};
use crate::point::RUNS;
use crate::scheduler::{Resources, Scheduler};

/// The subfolder of the study's, on each host, that has the runs which are dealt to it.
const DEALT: &str = "dealt";
/// A host that is silent for this long is named.
pub(super) const WAIT_NOTICE: Duration = Duration::from_secs(5);
/// After this long it is given up. That doubles each time until it finishes a run, since a slow host must get on in the end.
const SILENCE: Duration = Duration::from_secs(15);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause before a command is tried again doubles, from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(8)];

/// So many bytes of what a command says are kept, for the notice of its failure.
const MOST_WORDS: usize = 1000;

/// What the user allows all hosts together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Limits {
    pub cores: Option<usize>,
    pub memory: Option<Bytes>,
    pub workers_per_run: Option<usize>,
}

/// What all links have in common.
pub(super) struct Study {
    pub fleet: Fleet,
    /// The study's folder, and the name that it has on the hosts.
    pub out: PathBuf,
    pub full_path: PathBuf,
    pub limits: Limits,
    /// Whether runs go on from what an earlier agent has left. A search's can't, since they may be past their stops.
    pub resumes: bool,
}

/// A run that a host has.
pub(super) struct Dealt {
    /// Unless it is only booked.
    pub folder: Option<PathBuf>,
    pub resources: Resources,
    pub progress: ChildProgress,
    /// A run whose host is lost counts as stopped.
    pub ending: Option<Ending>,
    /// It is unparked at the end.
    pub starter: Thread,
}

#[derive(Default)]
pub(super) struct AgentLink {
    host: u32,
    pub name: String,
    process: Option<Process>,
    /// Counts the commands, so that the lines of a former one are ignored.
    pub attempts: u32,
    /// For as long as its agent answers.
    pub scheduler: Option<Scheduler>,
    pub runs: HashMap<String, Dealt>,
    /// The runs that have a folder there.
    pub folders: BTreeSet<String>,
    /// The sets of files that the agent has.
    pub files: Vec<Files>,
    pub has_ever_answered: bool,
    /// For how long it has not answered. It is counted in heartbeats, so a pause of this process is no outage.
    pub outage: Duration,
    pub has_another_build: bool,
    /// Whether the last run that ended there failed.
    pub is_suspect: bool,
    /// The lines that were no reports, such as the errors of `ssh`.
    last_words: String,
    has_closed_output: bool,
    /// The last thing that the user was told of it, which is not repeated.
    pub notice: String,
    /// Failures since it last finished a run, and how many of them were silences.
    failures: u32,
    silences: u32,
    lacks_shell: bool,
    retry_at: Option<Instant>,
}

/// A link, which the threads that read its lines share.
#[derive(Clone)]
pub(super) struct SharedLink(Arc<Mutex<AgentLink>>);

impl SharedLink {
    pub fn new(host: u32, name: &str) -> Self {
        Self(Arc::new(Mutex::new(AgentLink {
            host,
            name: format!("{} ({name})", HostId(host)),
            ..AgentLink::default()
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, AgentLink> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it at each heartbeat.
    pub fn tend(&self, study: &Arc<Study>) {
        let mut link = self.lock();
        link.outage = if link.scheduler.is_some() { Duration::ZERO } else { link.outage + BEAT };
        if link.process.is_some() {
            link.send(&Order::Heartbeat);
            link.check();
        } else if !link.has_another_build && link.retry_at.is_none_or(|due| due <= Instant::now()) {
            self.start(&mut link, study);
        }
    }

    fn start(&self, link: &mut AgentLink, study: &Arc<Study>) {
        let mut command = study.fleet.program_on(HostId(link.host), !link.lacks_shell);
        command.arg(AGENT_COMMAND);
        (link.attempts, link.has_closed_output) = (link.attempts + 1, false);
        link.last_words.clear();
        let reader = || Reader {
            link: self.clone(),
            attempt: link.attempts,
            study: study.clone(),
            download: Download::default(),
        };
        let [mut output, mut errors, end] = [(); 3].map(|()| reader());
        let on_closed = move || end.link().into_iter().for_each(|mut link| link.has_closed_output = true);
        match Process::with_readers(
            command,
            move |line| output.read(line),
            move |line| errors.read(line),
            on_closed,
        ) {
            Ok(process) => link.process = Some(process),
            Err(error) => {
                link.lose(&format!("can't be reached, since the command of --launch can't be run: {error}"))
            }
        }
        link.send(&Order::Open(study.full_path.join(DEALT).join(link.host.to_string()).into()));
    }
}

impl AgentLink {
    pub fn send(&self, order: &Order) {
        self.process.iter().for_each(|process| process.send(encode(order)));
    }

    pub fn is_logging_in(&self) -> bool {
        self.scheduler.is_none() && self.attempts <= 1 && self.retry_at.is_none()
    }

    pub fn discard(&mut self, name: &str) {
        if self.folders.remove(name) {
            self.send(&Order::Discard(name.into()));
        }
    }

    /// Tells the agent to exit, and returns its command if that is worth waiting for.
    pub fn dismiss(&mut self) -> Option<Process> {
        self.send(&Order::Leave);
        self.process.iter_mut().filter(|_| self.scheduler.is_none()).for_each(Process::kill);
        self.process.take()
    }

    fn check(&mut self) {
        let Some(process) = &mut self.process else { return };
        process.advance(BEAT);
        let (is_up, silence) = (self.scheduler.is_some(), process.silence);
        if let Some(status) = process.exit_status().filter(|_| self.has_closed_output) {
            // Whether a shell is behind the template shows only by trying.
            self.lacks_shell ^= !self.has_ever_answered;
            self.lose(&format!(
                "{} ({status}){}",
                if is_up { "is lost" } else { "can't be reached" },
                self.last_words
            ));
        } else if !is_up && process.wants_terminal() {
            self.lose(
                "asks a question on the terminal. Log in by hand once, and use a key that needs no password",
            );
        } else if silence > if is_up { self.longest_silence() } else { LOGIN_TIMEOUT } {
            self.silences += u32::from(is_up);
            self.lose("does not answer");
        } else if silence > WAIT_NOTICE {
            self.tell(format!("waiting for {}", self.name));
        }
    }

    fn longest_silence(&self) -> Duration {
        SILENCE * (1 << self.silences.min(8))
    }

    /// A host that has finished a run is treated like one that has never failed.
    fn note_success(&mut self) {
        (self.failures, self.silences, self.is_suspect) = (0, 0, false);
        self.notice.clear();
    }

    fn lose(&mut self, why: &str) {
        if let Some(mut process) = self.process.take() {
            process.kill();
            process.await_end(Instant::now() + BEAT);
        }
        for run in self.runs.values_mut() {
            run.ending.get_or_insert(Ending::Stopped);
        }
        (self.scheduler, self.files, self.folders) = Default::default();
        self.retry_at = Some(Instant::now() + PAUSES[1].min(PAUSES[0] * (1 << self.failures.min(8))));
        self.failures += 1;
        self.tell(format!("{} {why}", self.name));
    }

    fn tell(&mut self, notice: String) {
        if notice != self.notice {
            warn(&notice);
            self.notice = notice;
        }
    }

    fn greet(&mut self, study: &Study, build: &str, machine: Resources, runs: Vec<String>) {
        self.has_another_build = !build_hash().is_ok_and(|own| own == build);
        if self.has_another_build {
            return self.lose("has another build of warpsim, and is left out");
        }
        if !self.notice.is_empty() {
            self.tell(format!("{} answers now", self.name));
        }
        let (Limits { cores, memory, workers_per_run }, machines) =
            (study.limits, study.fleet.hosts.machines());
        let (hosts, host) = (machines.len(), self.host as usize);
        let neighbours = machines.iter().filter(|&&other| other == machines[host]).count();
        let all = Resources {
            cores: cores
                .map_or(machine.cores / neighbours, |all| all / hosts + usize::from(host < all % hosts))
                .max(1),
            memory: Bytes(memory.map_or(machine.memory.0 / neighbours as u64, |all| all.0 / hosts as u64)),
        };
        (self.scheduler, self.has_ever_answered) = (Some(Scheduler { all, workers_per_run, tasks: 1 }), true);
        for name in runs {
            self.folders.insert(name.clone());
            if !study.resumes || Publication::is_in(&study.out.join(RUNS).join(&name)) {
                self.discard(&name);
            }
        }
    }
}

/// Takes the lines of one command.
struct Reader {
    link: SharedLink,
    attempt: u32,
    study: Arc<Study>,
    download: Download,
}

impl Reader {
    /// Unless the command has been given up.
    fn link(&self) -> Option<MutexGuard<'_, AgentLink>> {
        Some(self.link.lock()).filter(|link| link.attempts == self.attempt && link.process.is_some())
    }

    fn folder_of(&self, name: &str) -> Option<PathBuf> {
        self.link()?.runs.get(name).filter(|run| run.ending.is_none())?.folder.clone()
    }

    /// Files are written while the link is not locked.
    fn read(&mut self, line: &[u8]) {
        let line = String::from_utf8_lossy(line);
        match decode(&line) {
            Some(Report::Files(name, files)) => {
                self.download =
                    self.folder_of(&name).map(|folder| Download::begin(files, &folder)).unwrap_or_default()
            }
            Some(Report::TableChunk(chunk)) => self.download.write(&chunk),
            Some(Report::Ended { name, log, ending }) => {
                if let Some(folder) = self.folder_of(&name) {
                    self.end(&name, &folder, &log, ending);
                }
            }
            report => {
                let Some(mut link) = self.link() else { return };
                match report {
                    Some(Report::Hello { build, resources, runs }) => {
                        link.greet(&self.study, &build, resources, runs)
                    }
                    Some(Report::Heartbeat(runs)) => {
                        for (name, progress) in runs {
                            link.runs.entry(name).and_modify(|run| run.progress = progress);
                        }
                    }
                    // It may have told of a run's end, which would then be waited for in vain.
                    _ if line.contains(MARK) => {
                        link.lose("sent a line that was cut short, or is from another build")
                    }
                    _ if link.last_words.len() < MOST_WORDS => {
                        link.last_words += &format!("\n  {}", line.trim())
                    }
                    _ => {}
                }
            }
        }
    }

    fn end(&mut self, name: &str, folder: &Path, log: &str, ending: Ending) {
        let written = std::mem::take(&mut self.download).finish(folder, log, &ending);
        let ending = written.map_or_else(|failure| Ending::Failed(failure.to_string()), |()| ending);
        let Some(mut link) = self.link() else { return };
        if matches!(ending, Ending::Published | Ending::Reached(_) | Ending::Estimated(_)) {
            link.note_success();
        }
        if let Some(run) = link.runs.get_mut(name) {
            run.ending = Some(ending);
            run.starter.unpark();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_finishes_a_run_is_given_up_as_soon_as_at_first() {
        let mut link = AgentLink { silences: 2, ..AgentLink::default() };
        assert_eq!(link.longest_silence(), 4 * SILENCE);
        link.note_success();
        assert_eq!(link.longest_silence(), SILENCE);
    }
}
