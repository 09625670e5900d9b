//! Putting a [`Query`](super::protocol::Query) to many machines. Each first names its build, and is sent nothing unless that is the launcher's.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use warpsim_cluster::build_hash;
use warpsim_recovery::HostId;

use super::process::{POLL_INTERVAL, Process};
use super::protocol::decode;

pub const BUILD_COMMAND: &str = "name-build";
const TO_DIE: Duration = Duration::from_secs(2);

/// A line of a login, or `None` at the end of its standard output.
type Line = (HostId, Option<String>);

/// The command that runs the program on a machine, [for a shell](super::Fleet::program_on) or not, and the line of its query.
type Call<'f> = dyn Fn(HostId, bool) -> (Command, Arc<str>) + 'f;

/// Their commands are killed when it is dropped.
pub(super) struct Logins<'f> {
    call: Box<Call<'f>>,
    open: BTreeMap<HostId, Login>,
    ended: Vec<Process>,
    /// Those whose end has yet to be reported, each with its reason.
    failures: Vec<(HostId, String)>,
    sender: mpsc::SyncSender<Line>,
    lines: mpsc::Receiver<Line>,
}

struct Login {
    query: Arc<str>,
    is_for_shell: bool,
    process: Process,
    has_query: bool,
    /// What to tell the user if it ends.
    why: String,
}

impl<'f> Logins<'f> {
    pub fn open(count: usize, call: impl Fn(HostId, bool) -> (Command, Arc<str>) + 'f) -> Self {
        // Answers may be files, which must not pile up in memory.
        let ((sender, lines), (open, ended, failures)) = (mpsc::sync_channel(0), Default::default());
        let mut logins = Self { call: Box::new(call), open, ended, failures, sender, lines };
        (0..count as u32).for_each(|host| logins.add(HostId(host)));
        logins
    }

    pub fn add(&mut self, host: HostId) {
        self.ended.retain_mut(|process| process.exit_status().is_none());
        self.log_in(host, true, "no answer came".into())
    }

    fn log_in(&mut self, host: HostId, is_for_shell: bool, why: String) {
        let (mut command, query) = (self.call)(host, is_for_shell);
        command.arg(BUILD_COMMAND);
        let (program, sender) = (command.get_program().to_owned(), self.sender.clone());
        let [on_output, on_error] = [sender.clone(), sender.clone()].map(|sender| {
            move |line: &[u8]| _ = sender.send((host, Some(String::from_utf8_lossy(line).into_owned())))
        });
        match Process::with_readers(command, on_output, on_error, move || _ = sender.send((host, None))) {
            Ok(process) => {
                _ = self.open.insert(host, Login { query, is_for_shell, process, has_query: false, why })
            }
            Err(error) => self.failures.push((host, format!("can't run {program:?}: {error}"))),
        }
    }

    pub fn is_any_sending_file(&self) -> bool {
        self.open.values().any(|login| login.process.is_sending_file())
    }

    pub fn send(&self, host: HostId, line: String) {
        if let Some(login) = self.open.get(&host) {
            login.process.send(line);
        }
    }

    /// Waits a moment for a machine's next answer, or for why there will be no more.
    pub fn poll<T: DeserializeOwned>(&mut self) -> Option<(HostId, Result<T, String>)> {
        if let Some((host, why)) = self.failures.pop() {
            return Some((host, Err(why)));
        }
        let Ok((host, line)) = self.lines.recv_timeout(POLL_INTERVAL) else {
            for (host, login) in self.open.iter_mut().filter(|(_, login)| login.process.wants_terminal()) {
                login.why = format!("the command that starts {host} asks a question on the terminal");
                login.process.kill();
            }
            return None;
        };
        let Some(line) = line else {
            let Login { is_for_shell, process, has_query, why, .. } = self.open.remove(&host)?;
            self.ended.push(process);
            if has_query || !is_for_shell {
                return Some((host, Err(why)));
            }
            // There is no telling whether a shell reads the command.
            self.log_in(host, false, why);
            return None;
        };
        let login = self.open.get_mut(&host)?;
        if login.has_query
            && let Some(answer) = decode(&line)
        {
            return Some((host, Ok(answer)));
        }
        match decode::<String>(&line) {
            Some(build) if build_hash().is_ok_and(|own| own == build) => {
                login.has_query = true;
                login.process.send(login.query.clone());
            }
            Some(_) => {
                self.ended.extend(self.open.remove(&host).map(|login| login.process));
                return Some((host, Err(format!("{host} has another build"))));
            }
            None => login.why = format!("{host}: {line}"),
        }
        None
    }
}

impl Drop for Logins<'_> {
    fn drop(&mut self) {
        let deadline = Instant::now() + TO_DIE;
        let open = std::mem::take(&mut self.open).into_values().map(|login| login.process);
        for mut process in self.ended.drain(..).chain(open) {
            if process.exit_status().is_none() {
                process.kill();
            }
            process.await_end(deadline);
        }
    }
}
