//! Keeping `warpsim join` going on each machine of `--hosts`, by the launcher's command.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use warpsim_recovery::HostId;
use warpsim_transport::Secret;

use super::office::Office;
use super::session::{Origin, Session};
use super::settings::WAIT_NOTICE;
use crate::launch::{Fleet, KeptCommand, MARK, Process};
use crate::remote::machine::BY_LOGIN;
use crate::remote::wire::{Way, Wire, frame_in};
use crate::remote::{DEALT, OF_A_HOST, lock, protocol};

/// So many bytes of what a command says are kept, for the notice of its failure.
const MOST_WORDS: usize = 1000;

pub(super) struct Logins {
    fleet: Fleet,
    /// The name that the study's folder has on the machines.
    out: PathBuf,
    secret: Secret,
    all: Vec<Login>,
}

#[derive(Default)]
struct Login {
    command: KeptCommand,
    wire: Option<Arc<Wire>>,
    heard: Arc<Heard>,
}

/// What the threads that read a command's lines have found.
#[derive(Default)]
struct Heard {
    /// The lines that were no messages, such as the errors of `ssh`.
    words: Mutex<String>,
    has_ended: AtomicBool,
}

impl Heard {
    fn note(&self, line: &str) {
        let mut words = lock(&self.words);
        if words.len() < MOST_WORDS {
            *words += &format!("\n  {}", line.trim());
        }
    }
}

impl Logins {
    pub fn new(fleet: Fleet, out: PathBuf, secret: Secret) -> Self {
        Self { all: fleet.hosts.0.iter().map(|_| Login::default()).collect(), fleet, out, secret }
    }

    /// Call it at each tick.
    pub fn tend(&mut self, office: &Arc<Office>, tick: Duration) {
        for host in 0..self.all.len() {
            let Login { command, wire, heard } = &mut self.all[host];
            command.advance(tick);
            command.has_closed_output = heard.has_ended.load(Relaxed);
            let mut board = lock(&office.board);
            if board.members[host].link.is_some() {
                command.note_connected();
            }
            let is_left_out = board.members[host].has_another_build;
            let why = if let Some((status, was_stable)) = command.reap() {
                command.plan_restart(was_stable, Duration::ZERO);
                board.members[host].failed_logins += 1;
                let what = if command.is_connected { "is lost" } else { "can't be reached" };
                let was_given_up = wire.take().is_none_or(|wire| wire.is_closed());
                (!was_given_up).then(|| format!("{what} ({status}){}", lock(&heard.words)))
            } else if wire.take_if(|wire| wire.is_closed()).is_some() {
                command.kill();
                None
            } else if command.is_connected {
                None
            } else {
                let stuck = command.kill_if_stuck().inspect(|_| *wire = None);
                if wire.is_some() && command.process.as_ref().is_some_and(|it| it.silence > WAIT_NOTICE) {
                    let member = &mut board.members[host];
                    member.tell(format!("waiting for {}", member.name));
                }
                stuck.map(|why| format!("can't be reached, since its command {why}"))
            };
            why.iter().for_each(|why| board.give_up(host, why));
            drop(board);
            if command.is_due() && !is_left_out {
                self.start(office, host);
            }
        }
    }

    fn start(&mut self, office: &Arc<Office>, host: usize) {
        let login = &mut self.all[host];
        let mut command = self.fleet.program_on(HostId(host as u32), login.command.has_shell);
        command.args(["join", BY_LOGIN]);
        login.heard = Arc::default();
        let ([output, errors, end], (give, given)) =
            ([(); 3].map(|()| login.heard.clone()), mpsc::channel::<Session>());
        let mut session = None;
        let on_output = move |line: &[u8]| {
            let (line, session) =
                (String::from_utf8_lossy(line), session.get_or_insert_with(|| given.recv()));
            match (frame_in(&line), session) {
                (Some(frame), Ok(session)) => session.take(frame),
                (None, Ok(session)) if line.contains(MARK) => session.end("sent a line that was cut short"),
                _ => output.note(&line),
            }
        };
        let on_error = move |line: &[u8]| errors.note(&String::from_utf8_lossy(line));
        match Process::with_readers(command, on_output, on_error, move || end.has_ended.store(true, Relaxed))
        {
            Ok(process) => {
                let wire = login.wire.insert(Wire::new(Way::Login(process.input())));
                let session = Session::new(office.clone(), wire.clone(), Origin::Listed(host));
                let name = &office.listed[host];
                let nth = office.listed[..host].iter().filter(|other| *other == name).count();
                let name = format!("{OF_A_HOST}{name}.{nth}").replace('/', "_");
                let folder = self.out.join(DEALT).join(name).into();
                wire.send(&protocol::Login { folder, secret: self.secret.clone() });
                _ = give.send(session);
                login.command.begin(process);
            }
            Err(error) => {
                login.command.plan_restart(false, Duration::ZERO);
                let mut board = lock(&office.board);
                board.members[host].failed_logins += 1;
                board.give_up(
                    host,
                    &format!("can't be reached, since the command of --launch can't be run: {error}"),
                );
            }
        }
    }

    /// Call it before the machines are told to leave.
    pub fn note_connections(&mut self, office: &Office) {
        let board = lock(&office.board);
        self.all
            .iter_mut()
            .zip(&board.members)
            .for_each(|(login, it)| login.command.is_connected = it.link.is_some());
    }

    /// Waits for the commands of machines that have been told to leave, and kills any other.
    pub fn end(&mut self, deadline: Instant) {
        self.all
            .iter_mut()
            .filter(|login| !login.command.is_connected)
            .for_each(|login| login.command.kill());
        for Login { command, .. } in &mut self.all {
            while command.process.as_mut().is_some_and(|it| it.exit_status().is_none())
                && Instant::now() < deadline
            {
                std::thread::sleep(crate::child::TICK);
            }
            command.kill();
        }
    }
}
