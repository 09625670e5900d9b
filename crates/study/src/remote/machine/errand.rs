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
use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_run_folder::{Publication, is_written};
use warpsim_runtime::{Job, explain_refusal};
use warpsim_store::own;

use super::copying;
use super::workshop::Workshop;
use crate::child::{ChildProgress, ChildRun, Origin, Run};
use crate::directory::{self, ESTIMATE, PARTIAL};
use crate::remote::protocol::{Answer, Assignment, Ending, Keeper, Report, Request, RunName, Ticket};
use crate::remote::shelf::{self, Ask};
use crate::remote::wire::Wire;
use crate::remote::{lock, require_only_tuning};
use crate::scheduler::Resources;

/// How often a run's progress is noted.
const TICK: Duration = Duration::from_millis(250);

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
    /// It first ends the `former` errand of the run, and waits for that.
    pub fn start(
        shop: &Arc<Workshop>,
        former: Option<Self>,
        post: Post,
        (assignment, resources): (Assignment, Resources),
        copies: Vec<(Time, Keeper)>,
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
            let outcome = catch_unwind(AssertUnwindSafe(|| work.make(assignment, resources, &copies)));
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
        let thread = Self::after(former, move || {
            directory::remove_run(&run.inside(&shop.folder));
            shop.shelf.forget(&run);
        });
        Some(Self { messages: mpsc::channel().0, standing: None, thread: thread.ok()? })
    }

    fn after(former: Option<Self>, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
        former.iter().for_each(|former| former.tell(Message::Abandon));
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
            self.post().end(String::new(), Ending::Stopped);
            return Ok(());
        }
        let job = job.map_err(|error| format!("{error}, while fetching the scenario's files"))?;
        let flags = [assignment.flags, shop.own_flags.clone()].concat();
        let scratch = (!shop.trusts_study).then_some(&*shop.folder);
        let run = ChildRun::start_job(0, (&job, Origin::Sent { scratch }), &self.folder, resources, &flags);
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

    /// Fetches the latest copy that it can, if that is ahead of the run's folder.
    fn catch_up(&mut self, job: &Job, copies: &[(Time, Keeper)]) {
        let (run, folder) = (self.post().ticket.run, self.folder.clone());
        if copies.is_empty() || Publication::is_in(&folder) {
            return;
        }
        let own = copying::time_in(&folder, job);
        for (_, keeper) in copies.iter().filter(|(time, _)| *time > own) {
            // A later copy may take its place as it is being read.
            let take = |ask: &mut Ask| {
                copying::take(ask, &run, (&folder, job)).or_else(|_| copying::take(ask, &run, (&folder, job)))
            };
            if self.is_called_off() || self.visit(keeper, take).is_ok() {
                return;
            }
        }
    }

    fn follow(&mut self, run: &mut ChildRun, job: &Job) {
        while !run.has_ended() {
            lock(&self.standing).progress = run.progress();
            match self.put_off.pop_front().or_else(|| self.messages.try_recv().ok()) {
                Some(Message::Copy(keepers)) => self.copy(job, &keepers),
                Some(Message::Preempt) => run.preempt(),
                Some(Message::Abandon) => return,
                Some(Message::Answer(..) | Message::Unlinked) => {}
                None => thread::park_timeout(TICK),
            }
        }
        lock(&self.standing).running = None;
        let (post, ending) = (self.post(), self.ending_of(run));
        if matches!(ending, Ending::Stopped) && !post.study.is_closed() {
            // The last goes to the study, since other machines may be about to go too.
            self.copy(job, &[]);
        }
        post.end(run.log(), ending);
    }

    /// It sends the files of a run that has its verdict.
    fn ending_of(&self, run: &mut ChildRun) -> Ending {
        let folder = &self.folder;
        if Publication::is_in(folder) {
            return self.post().send_files(folder).map(|()| Ending::Published).unwrap_or_else(|error| {
                // They would otherwise be found damaged at every try.
                _ = fs::remove_dir_all(folder);
                Ending::Failed(format!("its files can't be read: {error}"))
            });
        }
        if let (Ok(true), Ok(estimate)) =
            (is_written(folder, ESTIMATE), own::read_to_string(&folder.join(ESTIMATE)))
        {
            return Ending::Estimated(estimate);
        }
        match (run.failure(), own::read_to_string(&folder.join(PARTIAL))) {
            (Some(why), _) => Ending::Failed(why),
            (None, Ok(partial)) if run.has_succeeded() => Ending::Reached(partial),
            (None, _) => Ending::Stopped,
        }
    }

    /// Copies the last checkpoint to those of the `keepers` that take it, or else to the study.
    fn copy(&mut self, job: &Job, keepers: &[Keeper]) {
        let (Post { study, ticket }, folder) = (self.post(), self.folder.clone());
        let (mut time, mut bytes, mut reached) = (Time::MAX, 0, Vec::new());
        for keeper in keepers.iter().filter(|keeper| **keeper != Keeper::Study).chain([&Keeper::Study]) {
            if (*keeper != Keeper::Study || reached.is_empty())
                && let Ok(copy) = self.visit(keeper, |ask| copying::put(ask, &ticket.run, (&folder, job)))
            {
                (time, bytes) = (time.min(copy.0), bytes.max(copy.1));
                reached.push(keeper.clone());
            }
        }
        study.send(&Report::Copied { ticket, time, bytes, keepers: reached });
    }

    pub fn visit<T>(
        &mut self,
        keeper: &Keeper,
        work: impl FnOnce(&mut Ask) -> io::Result<T>,
    ) -> io::Result<T> {
        match keeper {
            Keeper::Study => work(&mut |request| self.ask_study(request)),
            Keeper::Machine(_, address) => work(&mut *shelf::call(address, &self.shop.credentials)?),
        }
    }

    /// It fails if the link ends, or the run is abandoned.
    pub fn ask_study(&mut self, request: Request) -> io::Result<Answer> {
        let Post { study, ticket } = self.post();
        study.send(&Report::Request(ticket.clone(), request));
        while !study.is_closed() && !self.put_off.iter().any(|message| matches!(message, Message::Abandon)) {
            match self.messages.recv().map_err(io::Error::other)? {
                Message::Answer(number, answer) if number == ticket.number => return Ok(answer),
                other => self.put_off.push_back(other),
            }
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}
