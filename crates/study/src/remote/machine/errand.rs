//! One run on a machine, seen through by a thread of its own: from fetching what it needs to sending its files.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_bytes::ByteBuf;
use warpsim_model::Time;
use warpsim_run_folder::{Publication, is_written, remove_all_but_checkpoints};
use warpsim_runtime::{Job, explain_refusal};
use warpsim_store::own;

use super::workshop::Workshop;
use crate::child::{ChildProgress, ChildRun, Origin, Run};
use crate::console::warn;
use crate::directory::{self, ESTIMATE, PARTIAL};
use crate::failure::Failure;
use crate::remote::copying::{Place, RunFolder, copy};
use crate::remote::protocol::{Answer, Assignment, Ending, Keeper, Report, Request, RunName, Ticket};
use crate::remote::visit::{self, Ask, Visit};
use crate::remote::wire::Wire;
use crate::remote::{lock, require_only_tuning};
use crate::scheduler::Resources;

/// How often a run's progress is noted.
const TICK: Duration = Duration::from_millis(250);
/// How often a run's last files are read and sent, if that fails.
const TRIES: usize = 3;

/// Whom a run reports to.
#[derive(Clone)]
pub(super) struct Post {
    pub study: Arc<Wire>,
    pub ticket: Ticket,
}

pub(super) enum Message {
    /// With its ticket's number.
    Answer(u64, Answer),
    Copy(Vec<Keeper>),
    Preempt,
    Abandon,
    /// The link to the study has ended.
    Unlinked,
}

pub(super) struct Errand {
    messages: Sender<Message>,
    /// The removal of a run has none.
    standing: Option<Arc<Mutex<Standing>>>,
    thread: JoinHandle<()>,
}

struct Standing {
    post: Post,
    progress: ChildProgress,
    /// While its process runs, and has not been told to stop.
    running: Option<Resources>,
}

/// The thread's own side.
pub(super) struct Work {
    pub shop: Arc<Workshop>,
    folder: PathBuf,
    standing: Arc<Mutex<Standing>>,
    messages: Receiver<Message>,
    /// Those that came while it waited for an answer.
    put_off: VecDeque<Message>,
}

impl Errand {
    /// It first ends the `former` errand of the run, and waits for that. On a machine that `is_leaving`, it lets that one take its
    /// checkpoint, and only hands the run over.
    pub fn start(
        shop: &Arc<Workshop>,
        (former, is_leaving): (Option<Self>, bool),
        post: Post,
        (assignment, resources): (Assignment, Resources),
        copies: Vec<(Time, Keeper)>,
    ) -> Option<Self> {
        // One whose link lasts would wait for answers that now go to this one.
        former
            .iter()
            .filter(|it| !is_leaving || it.progress().is_some())
            .for_each(|former| former.tell(Message::Abandon));
        Self::with_work(shop, former, post, move |work| {
            work.put_off.extend(is_leaving.then_some(Message::Preempt));
            work.make(assignment, resources, &copies)
        })
    }

    /// One that sends the study what the shelf has of a run, if the study wants that.
    pub fn return_copy(shop: &Arc<Workshop>, post: Post) -> Option<Self> {
        Self::with_work(shop, None, post, |work| {
            let (shelf, run) = (work.shop.shelf.clone(), work.post().ticket.run);
            work.copy(&mut shelf.part(&run), &[]);
            Ok(())
        })
    }

    fn with_work(
        shop: &Arc<Workshop>,
        former: Option<Self>,
        post: Post,
        task: impl FnOnce(&mut Work) -> Result<(), String> + Send + 'static,
    ) -> Option<Self> {
        let (sender, messages) = mpsc::channel();
        let standing = Standing { post: post.clone(), progress: ChildProgress::default(), running: None };
        let (standing, folder) = (Arc::new(Mutex::new(standing)), post.ticket.run.inside(&shop.folder));
        let mut work = Work {
            shop: shop.clone(),
            folder,
            standing: standing.clone(),
            messages,
            put_off: VecDeque::new(),
        };
        let thread = Self::after(former, move || {
            let outcome = catch_unwind(AssertUnwindSafe(|| task(&mut work)));
            if let Err(why) = outcome.unwrap_or_else(|_| Err("warpsim has a bug".into())) {
                work.post().end(String::new(), Ending::Failed(why));
            }
        });
        let thread = thread.map_err(|error| post.end(String::new(), Ending::Failed(error.to_string())));
        Some(Self { messages: sender, standing: Some(standing), thread: thread.ok()? })
    }

    /// One that removes all that the machine has of a run.
    pub fn discard(shop: &Arc<Workshop>, former: Option<Self>, run: RunName) -> Option<Self> {
        let shop = shop.clone();
        former.iter().for_each(|former| former.tell(Message::Abandon));
        let thread = Self::after(former, move || {
            directory::remove_run(&run.inside(&shop.folder));
            shop.shelf.forget(&run, Time::MAX);
        });
        Some(Self { messages: mpsc::channel().0, standing: None, thread: thread.ok()? })
    }

    fn after(former: Option<Self>, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
        let in_turn = move || {
            _ = former.map(|former| former.thread.join());
            work()
        };
        thread::Builder::new().spawn(in_turn).map_err(explain_refusal)
    }

    pub fn tell(&self, message: Message) {
        if let (Message::Preempt | Message::Abandon, Some(standing)) = (&message, &self.standing) {
            lock(standing).running = None;
        }
        _ = self.messages.send(message);
        self.thread.thread().unpark();
    }

    /// Has a run that is going on report there from now on. Returns whether it is.
    pub fn report_to(&self, post: &Post) -> bool {
        let standing = self.standing.as_deref().map(lock).filter(|standing| standing.running.is_some());
        standing.map(|mut standing| standing.post = post.clone()).is_some()
    }

    pub fn resources(&self) -> Option<Resources> {
        lock(self.standing.as_ref()?).running
    }

    pub fn progress(&self) -> Option<(Ticket, ChildProgress)> {
        let standing = lock(self.standing.as_ref()?);
        (!standing.post.study.is_closed()).then(|| (standing.post.ticket.clone(), standing.progress))
    }

    pub fn is_over(&self) -> bool {
        self.thread.is_finished()
    }
}

impl Post {
    fn end(&self, log: String, ending: Ending) {
        self.study.send(&Report::Ended { ticket: self.ticket.clone(), log, ending });
        _ = self.study.flush();
    }

    fn send_files(&self, folder: &Path) -> io::Result<()> {
        let publication = Publication::read(folder)?;
        let mut chunks = publication.table_chunks(folder);
        self.study.send(&Report::Files(self.ticket.clone(), publication));
        while let Some(chunk) = chunks.read()?.filter(|_| self.study.flush().is_ok()) {
            self.study.send(&Report::TableChunk(self.ticket.clone(), ByteBuf::from(chunk)));
        }
        Ok(())
    }
}

impl Work {
    pub fn post(&self) -> Post {
        lock(&self.standing).post.clone()
    }

    fn make(
        &mut self,
        assignment: Assignment,
        resources: Resources,
        copies: &[(Time, Keeper)],
    ) -> Result<(), String> {
        let shop = self.shop.clone();
        if !shop.trusts_study {
            require_only_tuning(&assignment.flags)?;
        }
        let job = self.complete(&assignment);
        if let Ok(job) = &job {
            self.catch_up(job, copies);
        }
        if self.is_called_off() {
            match &job {
                Ok(job) => self.hand_over(job, None),
                Err(_) => self.post().end(String::new(), Ending::Stopped),
            }
            return Ok(());
        }
        let job = job.map_err(|error| format!("{error}, while fetching the scenario's files"))?;
        let flags = [assignment.flags, shop.own_flags.clone()].concat();
        let (scratch, folder) = ((!shop.trusts_study).then_some(&*shop.folder), self.folder.clone());
        let start = || ChildRun::start_job(0, (&job, Origin::Sent { scratch }), &folder, resources, &flags);
        let run = match start() {
            // Nobody but this machine writes in the folder, so what the run refuses there is damaged.
            Err(Failure::BadInput(_)) if remove_all_but_checkpoints(&folder).is_ok() => start(),
            run => run,
        };
        lock(&self.standing).running = run.as_ref().ok().map(|_| resources);
        let mut run = run.map_err(|failure| failure.to_string())?;
        self.follow(&mut run, &job);
        if run.has_ended() && run.failure().is_some() {
            self.doubt_large_files(assignment.large_files.into_values());
        }
        Ok(())
    }

    /// Whether a run that has yet to start is no longer wanted.
    pub fn is_called_off(&mut self) -> bool {
        self.put_off.extend(self.messages.try_iter());
        let is_stop = |message: &Message| matches!(message, Message::Preempt | Message::Abandon);
        self.put_off.iter().any(is_stop) || self.post().study.is_closed()
    }

    /// Gives the run's folder the latest checkpoint that it can: from this machine's shelf, or from one of the `copies`.
    fn catch_up(&mut self, job: &Job, copies: &[(Time, Keeper)]) {
        let (run, folder, shelf) = (self.post().ticket.run, self.folder.clone(), self.shop.shelf.clone());
        let (mut own, mut near) = (RunFolder::to_start_from(&folder, job), shelf.part(&run));
        if copies.is_empty() && !near.is_begun() || Publication::is_in(&folder) {
            return;
        }
        let mut reached = copy(&mut near, &mut own).map_or(Time::ZERO, |(time, _)| time);
        // A file may fail once, or later copies take its place as it is being read.
        for (time, keeper) in copies.iter().flat_map(|it| [it; 2]) {
            if *time > reached && !self.is_called_off() {
                let taken = self.visit(keeper, |ask| copy(&mut Visit(ask, &run), &mut own));
                reached = taken.map_or(reached, |(time, _)| time);
            }
        }
    }

    fn follow(&mut self, run: &mut ChildRun, job: &Job) {
        while !run.has_ended() {
            lock(&self.standing).progress = run.progress();
            match self.put_off.pop_front().or_else(|| self.messages.try_recv().ok()) {
                Some(Message::Copy(keepers)) => {
                    _ = self.copy(&mut RunFolder::new(&self.folder.clone(), job), &keepers)
                }
                Some(Message::Preempt) => run.preempt(),
                Some(Message::Abandon) => return,
                Some(Message::Answer(..) | Message::Unlinked) => {}
                None => thread::park_timeout(TICK),
            }
        }
        lock(&self.standing).running = None;
        self.hand_over(job, Some(run));
    }

    /// Tells the study how the run has ended, if it was started, and sends its files or its last checkpoint.
    fn hand_over(&mut self, job: &Job, mut run: Option<&mut ChildRun>) {
        let (post, folder) = (self.post(), self.folder.clone());
        let (ending, mut own) = (self.ending_of(run.as_deref_mut()), RunFolder::new(&folder, job));
        let is_wanted = |work: &Self| !post.study.is_closed() && !work.is_abandoned();
        // The last goes to the study, since other machines may be about to go too.
        if matches!(ending, Ending::Stopped)
            && own.stock().map_or(true, |stock| stock.time() > Time::ZERO)
            && !(0..TRIES).any(|_| !is_wanted(self) || self.copy(&mut own, &[]))
        {
            warn(&format!(
                "The sweep could not take the checkpoint in {}, so it is only there.",
                folder.display()
            ));
        }
        post.end(run.map(|run| run.log()).unwrap_or_default(), ending);
    }

    /// It sends the files of a run that has its verdict.
    fn ending_of(&self, run: Option<&mut ChildRun>) -> Ending {
        let folder = &self.folder;
        if Publication::is_in(folder) {
            let send = || self.post().send_files(folder);
            return match (1..TRIES).fold(send(), |sent, _| sent.or_else(|_| send())) {
                Ok(()) => Ending::Published,
                Err(error) => {
                    // The next attempt makes them again, from the last checkpoint.
                    _ = remove_all_but_checkpoints(folder);
                    Ending::Failed(format!("its files can't be read: {error}"))
                }
            };
        }
        if let (Ok(true), Ok(estimate)) =
            (is_written(folder, ESTIMATE), own::read_to_string(&folder.join(ESTIMATE)))
        {
            return Ending::Estimated(estimate);
        }
        let Some(run) = run else { return Ending::Stopped };
        match (run.failure(), own::read_to_string(&folder.join(PARTIAL))) {
            (Some(why), _) => Ending::Failed(why),
            (None, Ok(partial)) if run.has_succeeded() => Ending::Reached(partial),
            (None, _) => Ending::Stopped,
        }
    }

    /// Copies the last checkpoint to those of the `keepers` that take it, or else to the study. Returns whether any has.
    fn copy(&mut self, from: &mut dyn Place, keepers: &[Keeper]) -> bool {
        let Post { study, ticket } = self.post();
        let (mut time, mut bytes, mut reached) = (Time::MAX, 0, Vec::new());
        for keeper in keepers.iter().filter(|keeper| **keeper != Keeper::Study).chain([&Keeper::Study]) {
            if (*keeper != Keeper::Study || reached.is_empty())
                && let Ok(copied) = self.visit(keeper, |ask| copy(from, &mut Visit(ask, &ticket.run)))
                && copied.0 > Time::ZERO
            {
                (time, bytes) = (time.min(copied.0), bytes.max(copied.1));
                reached.push(keeper.clone());
            }
        }
        let has_reached_any = !reached.is_empty();
        study.send(&Report::Copied { ticket, time, bytes, keepers: reached });
        has_reached_any
    }

    fn is_abandoned(&self) -> bool {
        self.put_off.iter().any(|message| matches!(message, Message::Abandon))
    }

    pub fn visit<T>(
        &mut self,
        keeper: &Keeper,
        work: impl FnOnce(&mut Ask) -> io::Result<T>,
    ) -> io::Result<T> {
        match keeper {
            Keeper::Study => work(&mut |request| self.ask_study(request)),
            Keeper::Machine(_, address, id) => work(&mut *visit::call(address, *id, &self.shop.credentials)?),
        }
    }

    /// It fails if the link ends, or the run is abandoned.
    pub fn ask_study(&mut self, request: Request) -> io::Result<Answer> {
        let Post { study, ticket } = self.post();
        study.send(&Report::Request(ticket.clone(), request));
        while !study.is_closed() && !self.is_abandoned() {
            match self.messages.recv().map_err(io::Error::other)? {
                Message::Answer(number, answer) if number == ticket.number => return Ok(answer),
                other => self.put_off.push_back(other),
            }
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}
