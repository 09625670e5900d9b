//! The protocol's thread: it feeds the node, and hands each action to whoever carries it out.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use warpsim_recovery::{Action, Announcement, Config, Ending, HostId, Input, Node, Plan, Registry, Timing};
use warpsim_runtime::Simulation;
use warpsim_store::Store;

use crate::clerk::{self, Chore};
use crate::context::{Context, Event};
use crate::harvest::{self, Barn};
use crate::peers::{Doorway, Peers};
use crate::shift::Shift;
use crate::{
    Bulletin, Error, Folder, Item, Outcome, Place, Publication, Publisher, Settings, Tidings, Voice,
};

/// The longest time between two inputs.
const TICK: Duration = Duration::from_millis(50);
/// How often to look whether a host that shares the folder has published.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long the last letters may take to leave.
const LAST_POST: Duration = Duration::from_millis(200);
/// How long the last records and dying workers may take.
const CLOSING_TIME: Duration = Duration::from_secs(10);

/// One machine's part of a run.
pub struct Host {
    /// The scenario and how to run it.
    pub settings: Settings,
    /// Which host this is, and among whom.
    pub place: Place,
    /// The scenario's model.
    pub simulation: Arc<dyn Simulation>,
    /// Called if this host leads when the run ends.
    pub publisher: Arc<Publisher>,
    /// Gets what the user should see.
    pub bulletins: mpsc::Sender<Bulletin>,
}

/// Stops a host, from another thread.
#[derive(Clone)]
pub struct Dismissal(mpsc::Sender<Event>);

impl Dismissal {
    /// Makes [`Host::run`] return [`Error::Dismissed`].
    pub fn serve(&self) {
        _ = self.0.send(Event::Fatal(Error::Dismissed));
    }

    /// Warns of it: from now on, if this host leads, one checkpoint follows another.
    pub fn foretell(&self) {
        _ = self.0.send(Event::Input(Input::Hurry));
    }
}

struct Supervisor {
    context: Arc<Context>,
    node: Node,
    peers: Option<Peers>,
    chores: UnboundedSender<Chore>,
    shift: Option<Shift>,
    voice: Voice,
    /// The harvests of the last epoch that this host led.
    barn: Option<Barn>,
    /// How many checkpoints this host has seen settled.
    checkpoints: u64,
    /// When the run began, as far as the node knows.
    launch: Option<Instant>,
    publisher: Arc<Publisher>,
    is_publishing: bool,
    hearsay: Option<Tidings>,
    bulletins: mpsc::Sender<Bulletin>,
    ending: Option<Ending>,
}

impl Host {
    /// Takes part in the run until it is over. `on_start` is given the means to stop it sooner.
    pub fn run(self, folder: &Folder, on_start: impl FnOnce(Dismissal)) -> Result<Ending, Error> {
        // Two threads carry frames; all that blocks is sent elsewhere.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.map_err(Error::other)?;
        let (events, inbox) = mpsc::channel();
        on_start(Dismissal(events.clone()));
        let (chores, queue) = unbounded_channel();
        let inside = runtime.enter();
        let mut supervisor = self.prepare(folder, events, &inbox, chores)?;
        let clerk = supervisor.context.spawn(clerk::serve(supervisor.context.clone(), queue));
        let ending = supervisor.supervise(&inbox);

        let Supervisor { shift, chores, peers, .. } = supervisor;
        drop((shift, chores));
        if let Some(peers) = peers {
            peers.messenger.drain(LAST_POST);
            runtime.block_on(peers.etcd.close(matches!(ending, Ok(Ending::Published(_)))));
        }
        _ = runtime.block_on(tokio::time::timeout(CLOSING_TIME, clerk));
        drop(inside);
        runtime.shutdown_timeout(CLOSING_TIME);
        ending
    }

    fn prepare(
        self,
        folder: &Folder,
        events: mpsc::Sender<Event>,
        inbox: &mpsc::Receiver<Event>,
        chores: UnboundedSender<Chore>,
    ) -> Result<Supervisor, Error> {
        let Self { settings, place, simulation, publisher, bulletins } = self;
        let (me, machines, job) = (place.me, place.machines(), settings.job.fingerprint());
        let disk = folder.store(&settings.out, &job, me, place.cluster.as_ref().map(|(hosts, _)| hosts))?;
        let shared = settings.store.as_ref().map(|url| Store::shared(url, &job)).transpose();
        let shared = shared.map_err(|error| Error::BadInput(error.to_string()))?;
        let cluster = place.cluster.filter(|_| machines.len() > 1);
        let notify = |text| {
            let item = Item::Announcement(Announcement::Notice(text));
            _ = bulletins.send(Bulletin { voice: Voice::Follower, item });
        };
        let doorway = cluster.map(|(hosts, secret)| {
            Doorway::open(&settings, me, hosts, &secret, folder.path(), inbox, notify)
        });
        let doorway = doorway.transpose()?;
        let network = doorway.as_ref().map(|doorway| doorway.network.clone());
        let context = Arc::new(Context {
            me,
            settings,
            layout: simulation.layout().into(),
            simulation,
            disk,
            shared,
            network,
            pending_links: Arc::default(),
            career: Default::default(),
            events,
        });
        let timing = Timing::for_hosts(machines.len());
        let peers = doorway.map(|doorway| doorway.serve(&context, &timing));
        let registry = peers.as_ref().map_or(Registry::None, |peers| peers.etcd.registry());
        let config = configure(&context, machines, registry, timing);
        let tidings = recall_ending(&context)?;
        Ok(Supervisor {
            node: match tidings.clone() {
                Some(tidings) => Node::finished(config, tidings),
                None => Node::new(config),
            },
            is_publishing: tidings.is_some(),
            ending: tidings.map(Ending::Published),
            hearsay: place.hearsay,
            context,
            peers,
            chores,
            shift: None,
            voice: Voice::Follower,
            barn: None,
            checkpoints: 0,
            launch: None,
            publisher,
            bulletins,
        })
    }
}

fn configure(context: &Context, machines: Vec<HostId>, registry: Registry, timing: Timing) -> Config {
    let Context { me, settings, layout, .. } = context;
    Config {
        me: *me,
        incarnation: warpsim_transport::random(),
        workers: settings.workers_of(*me, &machines),
        machines,
        layout: layout.clone(),
        registry,
        shared_store: settings.store.is_some(),
        checkpoint_every: settings.checkpoint_every,
        until: settings.options.until,
        timing,
    }
}

/// If the run in this host's folder is over already, shows its files and returns its [`Tidings`].
fn recall_ending(context: &Context) -> Result<Option<Vec<u8>>, Error> {
    if !Publication::is_in(&context.settings.out) {
        return Ok(None);
    }
    let files = Publication::read(&context.settings.out).map_err(Error::other)?;
    let tidings = Tidings::new(context.me, &files);
    context.raise(Event::Show(Item::Files(files)));
    Ok(Some(tidings.to_bytes()))
}

impl Supervisor {
    fn supervise(&mut self, inbox: &mpsc::Receiver<Event>) -> Result<Ending, Error> {
        let (born, mut looked) = (Instant::now(), Instant::now());
        let tick = TICK.min(self.context.settings.checkpoint_every / 4).max(Duration::from_millis(1));
        let mut input = Input::Tick;
        loop {
            let now = Instant::now();
            self.node.handle(now - born, input);
            self.launch = now.checked_sub(self.node.age());
            while let Some(action) = self.node.poll_action() {
                if let Action::Exit = action {
                    inbox.try_iter().for_each(|event| drop(self.take(event)));
                    return Ok(self.ending.take().expect("a run ends before its hosts exit"));
                }
                self.perform(action)?;
            }
            if self.shift.is_none() && looked.elapsed() > LOOK_EVERY {
                looked = Instant::now();
                self.look_for_result();
            }
            input = inbox.recv_timeout(tick).map_or(Ok(Input::Tick), |event| self.take(event))?;
        }
    }

    fn take(&mut self, event: Event) -> Result<Input, Error> {
        match event {
            Event::Input(input) => {
                self.is_publishing &= !matches!(input, Input::EmptyHanded);
                return Ok(input);
            }
            Event::Fatal(error) => return Err(error),
            Event::Show(item) => self.show(item),
            Event::Undeliverable(peer, error) => {
                self.peers.iter_mut().for_each(|peers| peers.undeliverable(&self.context, peer, &error));
            }
            Event::Harvest(round, host, harvest) => {
                if let Some(barn) = self.barn.as_mut().filter(|barn| barn.plan.round == round) {
                    barn.bring_in(host, *harvest);
                    if barn.holds_an_ending() {
                        match barn.diagnostic() {
                            Some(bug) => self.publish(Outcome::Halted(bug)),
                            None => barn.gather_rows(self.context.clone()),
                        }
                    }
                }
            }
            Event::Gathered(round, rows) => {
                if self.barn.as_ref().is_some_and(|barn| barn.plan.round == round) {
                    self.publish(Outcome::Ended(rows));
                }
            }
        }
        Ok(Input::Tick)
    }

    fn perform(&mut self, action: Action) -> Result<(), Error> {
        let shared = self.voice != Voice::Follower;
        let chore = |chore| drop(self.chores.send(chore));
        match (action, &mut self.peers) {
            (Action::Send(to, letter), Some(peers)) => peers.messenger.send(to, letter),
            (Action::Sit(seat), Some(peers)) => peers.etcd.sit(seat, &self.context),
            (Action::Register(council, entry), Some(peers)) => {
                peers.etcd.register(council, entry, &self.context)
            }
            (Action::Send(..) | Action::Sit(_) | Action::Register(..), None) => unreachable!("it is alone"),
            (Action::TakeStock(round), _) => chore(Chore::TakeStock(round)),
            (Action::Survey(round), _) => chore(Chore::Survey(round)),
            (Action::Record(commit), _) => chore(Chore::Record { commit, shared }),
            (Action::Prune(retention), _) => {
                self.checkpoints += 1;
                chore(Chore::Prune { retention, shared });
            }
            (Action::Start(plan, silence), _) => self.start(plan, silence),
            (Action::Stop, _) => self.shift = None,
            // Hosts that announce nothing would creep to the end, from one checkpoint to the next.
            (Action::Cut { is_awaited: false, after: Some(last) }, _)
                if self.context.settings.is_leashed_at(last) => {}
            (Action::Cut { .. }, _) => self.shift.iter().for_each(Shift::cut),
            (Action::Collect(informant, bytes), _) => {
                self.is_publishing = true;
                let tidings = Tidings::from_bytes(&bytes).map_err(Error::other)?;
                self.context.spawn(tidings.collect(self.context.clone(), informant));
            }
            (Action::Announce(announcement), _) => self.show(Item::Announcement(announcement)),
            (Action::End(ending), _) => {
                // A leader that has been replaced, and has not worked since, still has its old barn.
                if let (Ending::Reached(commit), Some(barn)) = (&ending, &mut self.barn)
                    && barn.plan.round == commit.checkpoint.round
                {
                    (self.publisher)(Outcome::Reached, barn.tally(self.checkpoints, self.launch))
                        .map_err(Error::Other)?;
                }
                self.ending = Some(ending);
            }
            (Action::Exit, _) => unreachable!("the caller exits"),
        }
        Ok(())
    }

    fn show(&self, item: Item) {
        // If nobody listens, the run goes on all the same.
        _ = self.bulletins.send(Bulletin { voice: self.voice, item });
    }

    fn start(&mut self, plan: Arc<Plan>, silence: Duration) {
        let leads = plan.leader == self.context.me;
        self.voice = match (leads, plan.quorate) {
            (true, true) => Voice::Leader,
            (true, false) => Voice::Minority,
            (false, _) => Voice::Follower,
        };
        self.context.career.begin_epoch(&plan);
        let kept_events = self.context.career.record().kept_events;
        self.barn = leads.then(|| Barn::new(plan.clone(), kept_events));
        self.shift = Some(Shift::start(self.context.clone(), plan, silence));
    }

    /// Publishes this outcome, with what the barn holds. Whatever fails from here on, it is right.
    fn publish(&mut self, outcome: Outcome) {
        let Some(barn) = self.barn.as_mut().filter(|_| !self.is_publishing) else { return };
        self.is_publishing = true;
        let (tally, publisher) = (barn.tally(self.checkpoints, self.launch), self.publisher.clone());
        let write = move || publisher(outcome, tally);
        self.context.spawn(harvest::publish(self.context.clone(), barn.plan.clone(), write));
    }

    /// A host that has missed the ending may still find it, in a folder that it shares. One that has
    /// only heard of it has by now given the keepers a chance to offer the files.
    fn look_for_result(&self) {
        let (context, hearsay) = (self.context.clone(), self.hearsay.clone());
        if !self.is_publishing && self.ending.is_none() {
            tokio::task::spawn_blocking(move || {
                let found =
                    Publication::read(&context.settings.out).map(|files| Tidings::new(context.me, &files));
                if let Some(tidings) = found.ok().or(hearsay) {
                    context.tell(Input::Published(tidings.to_bytes()));
                }
            });
        }
    }
}
