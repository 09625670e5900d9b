//! Finding out whether a launch can start its hosts, before anything is given up for it.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use miette::miette;
use warpsim_cluster::build_hash;
use warpsim_recovery::HostId;

use super::supervisor::LOGIN_TIMEOUT;
use super::{Fleet, POLL_INTERVAL, Process, decode, encode};
use crate::display;
use crate::failure::{Failure, While};

pub(crate) const BUILD_COMMAND: &str = "name-build";
const TO_DIE: Duration = Duration::from_secs(2);

/// What the trial runs on each machine.
pub(crate) fn name_build() -> Result<(), Failure> {
    display::print(encode(&build_hash().while_("reading this program")?).trim_end());
    Ok(())
}

struct Login {
    host: HostId,
    is_for_shell: bool,
    process: Process,
    /// Its lines, and `None` at the end of its standard output.
    lines: Receiver<Option<String>>,
}

impl Fleet {
    /// Fails unless this build can be started for most hosts, without which the launch would fail.
    pub fn try_logins(&self) -> Result<(), Failure> {
        let mut logins = Vec::new();
        let outcome = if self.is_local() { Ok(()) } else { self.await_most(&mut logins) };
        let deadline = Instant::now() + TO_DIE;
        for Login { mut process, .. } in logins {
            if process.exit_status().is_none() {
                process.kill();
            }
            process.await_end(deadline);
        }
        outcome.map_err(|why| {
            let help = "check --launch and the hosts file. Nothing has been removed";
            Failure::BadInput(miette!(help = help, "most hosts can't be started: {why}"))
        })
    }

    fn await_most(&self, logins: &mut Vec<Login>) -> Result<(), String> {
        let build = build_hash().map_err(|error| error.to_string())?;
        let mut due = Vec::from_iter((0..self.count_hosts() as u32).map(|host| (HostId(host), true)));
        let (mut answers, mut why) = (vec![None; self.count_hosts()], "no answer came".to_owned());
        let began = Instant::now();
        while answers.contains(&None) && began.elapsed() < LOGIN_TIMEOUT {
            for (host, is_for_shell) in due.drain(..) {
                logins.push(self.log_in(host, is_for_shell)?);
            }
            thread::sleep(POLL_INTERVAL);
            for Login { host, is_for_shell, process, lines } in logins.iter_mut() {
                let answer = &mut answers[host.index()];
                if process.wants_terminal() {
                    why = format!("the command that starts {host} asks a question on the terminal");
                    process.kill();
                }
                for line in lines.try_iter() {
                    match (line.as_deref().and_then(decode::<String>), line) {
                        (Some(theirs), _) if theirs == build => *answer = Some(true),
                        (Some(_), _) => (*answer, why) = (Some(false), format!("{host} has another build")),
                        _ if answer.is_some() => {}
                        (None, Some(text)) => why = format!("{host}: {text}"),
                        // There is no telling whether a shell reads the command.
                        (None, None) if *is_for_shell => due.push((*host, false)),
                        (None, None) => *answer = Some(false),
                    }
                }
            }
            if 2 * answers.iter().filter(|&&answer| answer == Some(true)).count() > answers.len() {
                return Ok(());
            }
        }
        Err(why)
    }

    fn log_in(&self, host: HostId, is_for_shell: bool) -> Result<Login, String> {
        let mut command = self.program_on(host, is_for_shell);
        command.arg(BUILD_COMMAND);
        let (program, (sender, lines)) = (command.get_program().to_owned(), mpsc::channel());
        let [on_output, on_error] = [sender.clone(), sender.clone()].map(|sender| {
            move |line: &[u8]| _ = sender.send(Some(String::from_utf8_lossy(line).into_owned()))
        });
        let process = Process::with_readers(command, on_output, on_error, move || _ = sender.send(None));
        let process = process.map_err(|error| format!("can't run {program:?}: {error}"))?;
        Ok(Login { host, is_for_shell, process, lines })
    }
}
