//! `warpsim join`: a machine makes the runs that it is dealt, and sends their files back.
//!
//! A run's folder stays until the study says that it has the files. So an interrupted run resumes from its checkpoint, and
//! one that had finished is not computed again. A machine that has called the study goes on with its runs while that is away.
//!
//! | module | what it does |
//! | --- | --- |
//! | `uplink` | reaches the study, and hears it |
//! | `workshop` | what all its runs use |
//! | `errand` | sees one run through |
//! | `inputs` | fetches the files that its scenario names |

mod errand;
mod inputs;
mod uplink;
mod workshop;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Args;
use errand::{Errand, Message, Post};
use miette::miette;
use uplink::Event;
use warpsim_cluster::Error;
use warpsim_files as fs;
use warpsim_model::{Bytes, Time};
use warpsim_run_folder::{LOCK, Lock, Made, Publication, remove_if_empty, write_atomically};
use warpsim_store::held;
use warpsim_transport::{Credentials, Line, Secret};
use workshop::Workshop;

use super::protocol::{Hello, Login, Order, Report, RunName, Ticket};
use super::shelf::Shelf;
use super::wire::Wire;
use super::{DEALT, shared_secret, visit};
use crate::arguments::wall_time;
use crate::child::folder_flag;
use crate::failure::{Failure, While};
use crate::preemption::StopSignals;
use crate::scheduler::{self, Resources};
use crate::{console, directory};

/// What a study that logs in gives as its address.
pub(super) const BY_LOGIN: &str = "-";
/// A machine that joins works in a subfolder of its `--out`, whose name is this and a number.
const SUBFOLDER: &str = "warpsim-machine-";
/// How often a machine looks for signals.
const TICK: Duration = Duration::from_millis(200);
/// It syncs this file so often. A machine whose disk hangs thus falls silent, and its runs go elsewhere.
const PROBE: (&str, Duration) = (".probe", Duration::from_secs(5));
/// Other machines call it at the first of these that is free, or else at any.
const PORTS: std::ops::Range<u16> = 7440..7456;

#[derive(Args)]
pub struct JoinFlags {
    /// The machine and the port at which the sweep listens
    #[arg(value_name = "NAME:PORT")]
    address: String,

    /// The folder for the runs under way. Nothing is read or written outside it
    #[arg(long, value_name = "DIR", default_value = DEALT)]
    out: PathBuf,

    /// Worker processes of all its runs together [default: one for each core]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,

    /// The memory that all its runs together may be expected to need [default: what is free]
    #[arg(long, value_name = "SIZE")]
    total_memory: Option<Bytes>,

    /// How long to wait for a sweep that does not answer, before giving up
    #[arg(long, value_name = "WALL", default_value = "10m", value_parser = wall_time)]
    patience: Duration,

    // It keeps runs from ending before a test has struck. Turn it on only in fault tests. See journal/fault-findings.md.
    /// For testing: give each run of packets this --pause-file
    #[arg(long, value_name = "FILE", hide = true)]
    pause_file: Option<PathBuf>,
}

struct Machine {
    shop: Arc<Workshop>,
    id: u64,
    resources: Resources,
    port: Option<u16>,
    study: Option<Arc<Wire>>,
    errands: BTreeMap<RunName, Errand>,
    /// The runs of which the study has yet to hear the end, with their tickets' numbers.
    owed: BTreeMap<RunName, u64>,
    /// Once it is to exit, as soon as its runs have stopped and nothing is owed.
    outcome: Option<Result<(), Failure>>,
}

pub fn join(flags: &JoinFlags) -> Result<(), Failure> {
    let trusts_study = flags.address == BY_LOGIN;
    let (events, folder, secret, (_lock, _made)) = if trusts_study { be_started()? } else { call(flags)? };
    let signals = StopSignals::catch()?;
    signals.catch_interrupt()?;
    let (shelf, credentials) = (Shelf::inside(&folder), Credentials::derive(&secret));
    let id = warpsim_transport::random();
    let port = open_shelf(&shelf, id, &credentials, is_loopback(&flags.address));
    let own_flags = flags.pause_file.iter().map(|file| folder_flag("--pause-file", file)).collect();
    let (file_sets, large_files) = (Mutex::default(), Mutex::default());
    let shop =
        Workshop { folder, shelf, file_sets, large_files, credentials, trusts_study, own_flags }.into();
    let resources = Resources {
        cores: flags.workers.map_or_else(scheduler::cores, usize::from),
        memory: flags.total_memory.unwrap_or_else(scheduler::free_memory),
    };
    let (study, errands, owed, outcome) = Default::default();
    let mut machine = Machine { shop, id, resources, port, study, errands, owed, outcome };

    let mut last_probe = Instant::now();
    while !(signals.is_urgent()
        || machine.outcome.is_some() && machine.errands.is_empty() && machine.owed.is_empty())
    {
        match events.recv_timeout(if machine.outcome.is_some() { crate::child::TICK } else { TICK }) {
            Ok(event) => machine.note(event),
            Err(RecvTimeoutError::Disconnected) => std::thread::sleep(crate::child::TICK),
            Err(RecvTimeoutError::Timeout) => {}
        }
        if signals.strongest().is_some() {
            machine.leave(Ok(()));
        }
        machine.errands.retain(|_, errand| !errand.is_over());
        if last_probe.elapsed() >= PROBE.1 {
            _ = write_atomically(&machine.shop.folder, PROBE.0, b"");
            last_probe = Instant::now();
        }
    }
    machine.tidy();
    machine.outcome.unwrap_or(Ok(()))
}

/// What the study says, and the folder, the secret, the folder's lock, and the folders that were made on the way to it.
type Beginning = (Receiver<Event>, PathBuf, Secret, (Lock, Made));

fn be_started() -> Result<Beginning, Failure> {
    let (Login { folder, secret }, events, is_gone) = uplink::answer_login()?;
    let made = Made::of(folder.as_ref());
    let folder = directory::hold(folder.as_ref())?;
    // An earlier process may still be stopping its runs here. It is waited for as long as the study waits for this one.
    loop {
        match warpsim_cluster::lock(&folder, true) {
            Err(Error::Busy(_)) if !is_gone() => {}
            lock => return Ok((events, folder, secret, (lock?, made))),
        }
    }
}

fn call(flags: &JoinFlags) -> Result<Beginning, Failure> {
    if flags.address.rsplit_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_err()) {
        let help = "give the port of the sweep's --listen too, as in head:7400";
        return Err(Failure::BadInput(miette!(help = help, "{} is no name:port", flags.address)));
    }
    let secret = shared_secret()?;
    let out = std::path::absolute(&flags.out).while_("finding --out")?;
    let made = Made::of(&out);
    let (folder, lock) = take_a_subfolder(&out)?;
    let events = uplink::keep_calling(flags.address.clone(), &secret, flags.patience).while_("starting")?;
    Ok((events, folder, secret, (lock, made)))
}

/// The first that no other process has. Machines may share a home, and what else is in `out` is the user's.
fn take_a_subfolder(out: &Path) -> Result<(PathBuf, Lock), Failure> {
    directory::make(out)?;
    directory::require_own(out)?;
    for number in 0.. {
        let folder = out.join(format!("{SUBFOLDER}{number}"));
        match directory::make(&folder) {
            // It is another user's machine's, or is a file.
            Err(Failure::BadInput(_)) if fs::symlink_metadata(&folder).is_ok() => continue,
            made => made?,
        }
        let lock = Lock::try_take(&folder.join(LOCK), true);
        if let Some(lock) = lock.while_(format_args!("locking {}", folder.display()))? {
            return Ok((directory::hold(&folder)?, lock));
        }
    }
    unreachable!("there are fewer processes than numbers")
}

/// A machine that reaches its study by loopback is known to others by no other address.
fn is_loopback(study: &str) -> bool {
    std::net::ToSocketAddrs::to_socket_addrs(study).is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()))
}

/// Returns its port. A machine can do without one.
fn open_shelf(shelf: &Arc<Shelf>, id: u64, credentials: &Credentials, is_loopback: bool) -> Option<u16> {
    let listen = |address: IpAddr, port| {
        let shelf = shelf.clone();
        let serve = move |line| {
            let shelf = shelf.clone();
            visit::serve(line, id, move |request| shelf.answer(request))
        };
        Line::listen((address, port).into(), credentials, serve).ok()
    };
    if is_loopback {
        let port = PORTS.chain([0]).find_map(|port| listen(Ipv4Addr::LOCALHOST.into(), port))?.port();
        // A name such as `localhost` may have led to either.
        listen(Ipv6Addr::LOCALHOST.into(), port);
        return Some(port);
    }
    let addresses = [Ipv6Addr::UNSPECIFIED.into(), Ipv4Addr::UNSPECIFIED.into()];
    let found =
        PORTS.chain([0]).find_map(|port| addresses.into_iter().find_map(|address| listen(address, port)));
    found.map(|address| address.port())
}

impl Machine {
    fn note(&mut self, event: Event) {
        match event {
            Event::Linked(wire) => {
                let hello = self.hello();
                // The study answers for each of these, and for no other.
                self.owed.retain(|run, _| hello.under_way.iter().any(|(other, _)| other == run));
                wire.send(&hello);
                self.study = Some(wire);
                if self.outcome.is_some() {
                    self.return_copies();
                }
            }
            Event::Order(order) => self.obey(order),
            Event::Unlinked => {
                self.study = None;
                self.errands.values().for_each(|errand| errand.tell(Message::Unlinked));
            }
            Event::GivenUp(outcome) => {
                if !std::mem::take(&mut self.owed).is_empty() && outcome.is_err() {
                    self.outcome = None;
                }
                self.leave(outcome)
            }
        }
    }

    fn hello(&self) -> Hello {
        let folders = RunName::all_in(&self.shop.folder);
        let under_way = folders.iter().filter_map(|run| {
            // A run that this machine can go on with is dealt again like any other.
            let is_to_send = || {
                self.outcome.is_some() && self.owed.contains_key(run)
                    || Publication::is_in(&run.inside(&self.shop.folder))
            };
            let finished = || is_to_send().then_some(Resources { cores: 1, memory: Bytes(1) });
            Some((run.clone(), self.errands.get(run).and_then(Errand::resources).or_else(finished)?))
        });
        let computing = self.errands.iter().filter(|(_, errand)| errand.resources().is_some());
        Hello {
            computing: computing.map(|(run, _)| run.clone()).collect(),
            owed: self.owed.keys().cloned().collect(),
            id: self.id,
            name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            resources: self.resources,
            port: self.port,
            under_way: under_way.collect(),
            copies: self.shop.shelf.copies(),
            is_leaving: self.outcome.is_some(),
            folders,
        }
    }

    fn obey(&mut self, order: Order) {
        let Some(study) = self.study.clone() else { return };
        if let Order::Abandon(run) | Order::Discard(run) = &order {
            self.owed.remove(run);
        }
        let tell = |run: &RunName, message| self.errands.get(run).map(|errand| errand.tell(message));
        match order {
            Order::Ping => {
                study.send(&Report::Pong(self.errands.values().filter_map(Errand::progress).collect()))
            }
            Order::Start { ticket, assignment, resources, copies } => {
                self.owed.insert(ticket.run.clone(), ticket.number);
                let (run, post) = (ticket.run.clone(), Post { study, ticket });
                if !self.errands.get(&run).is_some_and(|errand| errand.report_to(&post)) {
                    let former = (self.errands.remove(&run), self.outcome.is_some());
                    let errand = Errand::start(&self.shop, former, post, (*assignment, resources), copies);
                    self.errands.extend(errand.map(|errand| (run, errand)));
                }
            }
            Order::Copy(ticket, keepers) => _ = tell(&ticket.run, Message::Copy(keepers)),
            Order::Answer(ticket, answer) => _ = tell(&ticket.run, Message::Answer(ticket.number, answer)),
            Order::Preempt(run) => _ = tell(&run, Message::Preempt),
            Order::Abandon(run) => _ = tell(&run, Message::Abandon),
            Order::Discard(run) => self.discard(run),
            Order::Forget(run, before) => self.shop.shelf.forget(&run, before),
            Order::Return(run) => self.return_copy(run),
            Order::Heard(ticket) => {
                self.owed.retain(|run, number| (run, *number) != (&ticket.run, ticket.number))
            }
            Order::Leave { is_over } => {
                // A sender that was lost half way may have left files which are no copy.
                self.shop.shelf.runs().iter().for_each(|run| self.shop.shelf.forget(run, Time(1)));
                if is_over || self.shop.trusts_study {
                    self.owed.clear();
                    self.leave(Ok(()));
                } else {
                    self.errands.values().for_each(|errand| errand.tell(Message::Preempt));
                    console::warn("The sweep has stopped before its end, and is waited for.");
                    study.close();
                }
            }
        }
    }

    /// Offers the study the copies on the shelf, whose runs may have no other.
    fn return_copies(&mut self) {
        self.shop.shelf.runs().into_iter().for_each(|run| self.return_copy(run));
    }

    fn return_copy(&mut self, run: RunName) {
        let Some(study) = self.study.clone() else { return };
        let ticket = Ticket { run: run.clone(), number: Ticket::OF_A_KEEPER };
        match self.errands.get(&run).filter(|errand| !errand.is_over()) {
            // The run itself has taken that copy, or it is on its way.
            Some(_) => {
                study.send(&Report::Copied { ticket, time: Time::ZERO, bytes: 0, keepers: Vec::new() })
            }
            None => self
                .errands
                .extend(Errand::return_copy(&self.shop, Post { study, ticket }).map(|it| (run, it))),
        }
    }

    fn discard(&mut self, run: RunName) {
        let former = self.errands.remove(&run);
        let errand = Errand::discard(&self.shop, former, run.clone());
        self.errands.extend(errand.map(|errand| (run, errand)));
    }

    /// Stops all runs at checkpoints.
    fn leave(&mut self, outcome: Result<(), Failure>) {
        if self.outcome.is_none() {
            self.outcome = Some(outcome);
            self.study.iter().for_each(|study| study.send(&Report::Leaving));
            self.errands.values().for_each(|errand| errand.tell(Message::Preempt));
            self.return_copies();
            if self.study.is_none() && !self.owed.is_empty() {
                console::warn(
                    "This machine leaves once the sweep has answered and taken its work, or --patience ends.",
                );
            }
        }
    }

    fn tidy(&self) {
        let Workshop { folder, shelf, trusts_study, .. } = &*self.shop;
        shelf.tidy();
        if RunName::all_in(folder).is_empty() {
            [PROBE.0, LOCK].iter().for_each(|name| _ = fs::remove_file(folder.join(name)));
            // After a login, also the folder of all hosts. Any above those are the user's, unless this process has made them.
            held::name_of(folder).ancestors().take(1 + usize::from(*trusts_study)).for_each(remove_if_empty);
        }
    }
}
