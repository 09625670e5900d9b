//! What one link of a machine says. Each has a thread, which also writes its files: so a slow disk slows the machine, and
//! neither fills memory nor holds up the others.

use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use warpsim_cluster::build_hash;
use warpsim_files::Look;
use warpsim_recovery::HostId;
use warpsim_run_folder::PublicationWriter;
use warpsim_transport::Line;

use super::member::{Link, Member, Site};
use super::office::Office;
use super::settings::Limits;
use crate::claim::Claim;
use crate::console::warn;
use crate::directory::{self, ESTIMATE, LOG_HEADING, PARTIAL};
use crate::failure::{Failure, While};
use crate::remote::lock;
use crate::remote::protocol::{Answer, Ending, Hello, Keeper, Order, Report, Request, RunName, Ticket};
use crate::remote::wire::{Assembly, Way, Wire};
use crate::scheduler::{Resources, Scheduler, lacks_open_files};

/// A machine that calls has so long to say who it is.
const HELLO_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) enum Origin {
    /// With its line of the hosts file.
    Listed(usize),
    Joined(IpAddr),
}

pub(super) struct Session {
    office: Arc<Office>,
    wire: Arc<Wire>,
    origin: Origin,
    assembly: Assembly,
    has_this_build: bool,
    /// Once it has said hello.
    host: Option<usize>,
    /// The files that are arriving, or why they can't be written.
    downloads: HashMap<Ticket, io::Result<PublicationWriter>>,
}

/// Hears a machine that has called, until its link ends.
pub(super) fn serve(office: Arc<Office>, line: Line) {
    let line = Arc::new(line);
    let mut session = Session::new(
        office,
        Wire::new(Way::Tls(line.clone())),
        Origin::Joined(line.peer.ip().to_canonical()),
    );
    while let Ok(frame) = line.receive(session.host.map_or(HELLO_TIMEOUT, |_| Duration::MAX)) {
        session.take(frame);
    }
    session.end("is lost");
}

impl Session {
    pub fn new(office: Arc<Office>, wire: Arc<Wire>, origin: Origin) -> Self {
        wire.send(&build_hash().unwrap_or_default());
        let (assembly, downloads) = Default::default();
        Self { office, wire, origin, assembly, has_this_build: false, host: None, downloads }
    }

    pub fn end(&self, why: &str) {
        let mut board = lock(&self.office.board);
        if let Some(host) = self.host.filter(|&host| board.link(host, &self.wire).is_some()) {
            board.lose(host, why);
        }
        self.wire.close();
    }

    pub fn take(&mut self, frame: Vec<u8>) {
        let outcome = match self.host {
            _ if self.wire.is_closed() => None,
            None if !self.has_this_build => {
                self.assembly.add(frame).map(|build| build.map(|it| self.check_build(it)))
            }
            None => self.assembly.add(frame).map(|hello| hello.map(|it| self.greet(it))),
            Some(host) => {
                self.note_activity(host, true);
                let outcome = self.assembly.add(frame).map(|report| report.map(|it| self.read(host, it)));
                self.note_activity(host, false);
                outcome
            }
        };
        // It may have told of a run's end, which would then be waited for in vain.
        if let Some(Err(_)) = outcome {
            self.end("sent something that was cut short or makes no sense");
        }
    }

    fn note_activity(&self, host: usize, awaits_disk: bool) {
        let mut board = lock(&self.office.board);
        if let Some(link) = board.link(host, &self.wire) {
            link.awaits_disk = awaits_disk;
            board.members[host].heard = board.now;
        }
    }

    fn check_build(&mut self, build: String) {
        const REFUSAL: &str = "has another build of warpsim, and is left out";
        self.has_this_build = build_hash().is_ok_and(|own| own == build);
        if self.has_this_build {
            return;
        }
        match self.origin {
            Origin::Listed(host) => {
                let member = &mut lock(&self.office.board).members[host];
                member.has_another_build = true;
                member.tell(format!("{} {REFUSAL}", member.name));
            }
            Origin::Joined(address) => warn(&format!("The machine at {address} {REFUSAL}")),
        }
        _ = self.wire.flush();
        self.wire.close();
    }

    fn greet(&mut self, hello: Hello) {
        let office = self.office.clone();
        // What else it has may be another study's.
        let is_over = |run: &&RunName| match run.is_trial() {
            true => !lock(&office.board).trials.contains(*run),
            false => run.is_over_in(&office.out),
        };
        let held = hello.folders.iter().chain(hello.copies.iter().map(|(run, _)| run));
        let over = HashSet::from_iter(held.filter(is_over).cloned());
        let foreign =
            hello.owed.iter().filter(|run| !run.in_study(&office.out).is_present()).cloned().collect();
        let mut board = lock(&office.board);
        let (host, machine, all, shelf) = match self.origin {
            Origin::Listed(host) => {
                let name = &office.listed[host];
                let shelf = hello.port.map(|port| name.with_port(port));
                (host, Site::Listed(name.to_string()), office.share_of(host, hello.resources), shelf)
            }
            Origin::Joined(address) => {
                let next = board.members.len();
                let host = *board.joined.entry(hello.id).or_insert(next);
                if host == next {
                    let name = String::from_iter(hello.name.chars().filter(char::is_ascii_graphic).take(64));
                    board
                        .members
                        .push(Member::named(format!("{} ({name} at {address})", HostId(host as u32))));
                }
                let machine = if address.is_loopback() { Site::Own(host) } else { Site::At(address) };
                // Others could not reach it by that address.
                let is_hidden = address.is_loopback() && !office.is_on_loopback;
                let shelf =
                    hello.port.filter(|_| !is_hidden).map(|port| SocketAddr::new(address, port).to_string());
                (host, machine, hello.resources, shelf)
            }
        };
        let Limits { workers_per_run, cores, .. } = office.limits;
        let all = Resources { cores: all.cores.min(cores.unwrap_or(usize::MAX)).max(1), ..all };
        let link = Link {
            wire: self.wire.clone(),
            scheduler: Scheduler { all, workers_per_run, tasks: 1 },
            since: board.now,
            runs: HashMap::new(),
            folders: Default::default(),
            foreign,
            shelf: shelf.map(|address| Keeper::Machine(host, address, hello.id)),
            machine,
            is_leaving: hello.is_leaving,
            awaits_disk: false,
        };
        if !self.wire.is_closed() {
            board.greet(host, link, hello, &over);
            self.host = Some(host);
        }
    }

    fn read(&mut self, host: usize, report: Report) {
        let office = self.office.clone();
        let board = || lock(&office.board);
        match report {
            Report::Pong(runs) => {
                let mut board = board();
                runs.into_iter().for_each(|(ticket, progress)| board.note_progress(host, &ticket, progress));
            }
            Report::Leaving => {
                board().link(host, &self.wire).into_iter().for_each(|link| link.is_leaving = true)
            }
            Report::Request(ticket, request) => {
                let answer = match request {
                    Request::Source(key) if office.catalogue.is_small(key) => {
                        Answer::Source(Some(Keeper::Study))
                    }
                    Request::Source(key) => Answer::Source(board().source_for(host, key)),
                    Request::Input { key, offset } => office.catalogue.part(key, offset),
                    _ if !self.takes_copies(host, &ticket) => Answer::Refused("the run is elsewhere".into()),
                    request => office.leftovers.shelf.answer(request),
                };
                self.wire.send(&Order::Answer(ticket, answer));
            }
            Report::Fetched(key) => board().sources.note_fetched(host, key),
            Report::Copied { ticket, time, bytes, keepers } => {
                board().note_copied(host, &ticket, (time, bytes), &keepers)
            }
            Report::Files(ticket, files) => {
                let begin = |folder: PathBuf| PublicationWriter::begin(files, &folder);
                // A machine that fails to read them begins again.
                self.downloads.remove(&ticket);
                if let Some(folder) = self.claim_folder(host, &ticket) {
                    let writer =
                        folder.map_err(|failure| io::Error::other(failure.to_string())).and_then(begin);
                    self.downloads.insert(ticket, writer);
                }
            }
            Report::TableChunk(ticket, chunk) => {
                if board().task_of(host, &ticket).is_none() {
                    self.downloads.remove(&ticket);
                }
                // The folder may have the tables already.
                if let Some(download) = self.downloads.get_mut(&ticket)
                    && let Ok(writer) = download
                    && writer.needs_chunk()
                    && let Err(error) = writer.write(&chunk)
                {
                    *download = Err(error);
                }
            }
            Report::Ended { ticket, log, ending } => {
                let download = self.downloads.remove(&ticket);
                let written = self
                    .claim_folder(host, &ticket)
                    .map(|folder| write_ending(&folder?, download, &log, &ending));
                self.wire.send(&Order::Heard(ticket.clone()));
                let ending = match written {
                    None => return,
                    Some(Ok(())) => ending,
                    // The machine keeps the files, and sends them again.
                    Some(Err(failure)) if lacks_open_files(&failure) && board().may_have_room_soon() => {
                        Ending::Stopped
                    }
                    Some(Err(failure)) if failure.shortage().is_some() => Ending::NoRoom(failure.to_string()),
                    Some(Err(failure)) => Ending::Failed(failure.to_string()),
                };
                let mut board = board();
                if board.task_of(host, &ticket).is_some() {
                    board.end_attempt(&ticket.run, host, ending);
                }
            }
        }
    }

    /// Whether the study's shelf serves a ticket: one that still counts, or a keeper's if the study wants its copy.
    fn takes_copies(&self, host: usize, ticket: &Ticket) -> bool {
        match ticket.number {
            Ticket::OF_A_KEEPER => {
                let is_open = ticket.run.is_open_in(&self.office.out);
                let board = lock(&self.office.board);
                board.called_in.contains_key(&ticket.run) || is_open && board.may_be_stranded(&ticket.run)
            }
            _ => lock(&self.office.board).task_of(host, ticket).is_some(),
        }
    }

    /// The run's folder in the study's, if the ticket still counts. An attempt wins a race only once its files are there.
    fn claim_folder(&self, host: usize, ticket: &Ticket) -> Option<Result<PathBuf, Failure>> {
        let mut board = lock(&self.office.board);
        let task = board.task_of(host, ticket)?;
        let (folder, job) = task.work.as_ref().map(|work| (work.folder.clone(), work.job.clone()))?;
        task.attempts.iter_mut().for_each(|attempt| attempt.is_arriving |= attempt.host == host);
        drop(board);
        Some(Claim::new(&folder, &job).map(|_| folder))
    }
}

fn write_ending(
    folder: &Path,
    download: Option<io::Result<PublicationWriter>>,
    log: &str,
    ending: &Ending,
) -> Result<(), Failure> {
    let doing = format!("writing in {}", folder.display());
    directory::start_log(folder)?.write_all(log.trim_start_matches(LOG_HEADING).as_bytes()).while_(&doing)?;
    match ending {
        Ending::Published => download
            .ok_or("its files have not arrived")
            .while_(&doing)?
            .and_then(PublicationWriter::finish)
            .while_(&doing),
        Ending::Reached(partial) => directory::publish_for_run(folder, PARTIAL, partial),
        Ending::Estimated(estimate) => directory::publish_for_run(folder, ESTIMATE, estimate),
        Ending::Stopped | Ending::Lost | Ending::Failed(_) | Ending::NoRoom(_) => Ok(()),
    }
}
