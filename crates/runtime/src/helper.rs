//! A *helper*: a copy of the program that builds a job's model, and calls it on request. A call that aborts or never
//! returns then costs only that process.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::Pid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Job;
use crate::failures::process_limit::explain_refusal;
use crate::pool::{control, fork};
use crate::threads::BUILD_BLOCKED;

#[derive(Serialize, Deserialize)]
pub(crate) struct Config {
    #[serde(with = "crate::job::for_workers")]
    pub job: Job,
    pub handler_limit: Duration,
    parent: u32,
}

impl Config {
    /// For the helper: reads it from standard input, and ties this process's life to its parent's. Returns the socket too.
    pub fn receive() -> io::Result<(Self, UnixStream)> {
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let config: Self = control::read(&socket)?;
        fork::die_with(config.parent)?;
        Ok((config, socket))
    }
}

/// A helper, as its parent sees it. It is killed when this is dropped.
pub(crate) struct Helper {
    child: Child,
    socket: UnixStream,
}

impl Helper {
    /// Starts one with this `command`, and perhaps one more variable in its environment. Returns what it says once it
    /// has built the model.
    pub fn start<T: DeserializeOwned>(
        (command, variable): (&str, Option<(&str, String)>),
        job: &Job,
        handler_limit: Duration,
    ) -> io::Result<(Self, T)> {
        let (child, socket) = fork::spawn_copy(command, variable)?;
        let (helper, config) =
            (Self { child, socket }, Config { job: job.clone(), handler_limit, parent: std::process::id() });
        let answer = helper.ask_within(fork::LONGEST_WAIT, |socket| control::write(socket, &config))?;
        Ok((helper, answer))
    }

    /// Sends a request, and waits for the answer. A helper that stays stopped is killed.
    pub fn ask<T: DeserializeOwned>(
        &self,
        send: impl FnOnce(&UnixStream) -> io::Result<()>,
    ) -> io::Result<T> {
        self.ask_within(Duration::MAX, send)
    }

    fn ask_within<T: DeserializeOwned>(
        &self,
        longest_wait: Duration,
        send: impl FnOnce(&UnixStream) -> io::Result<()>,
    ) -> io::Result<T> {
        let ((waiting, news), was_blocked) = (mpsc::channel(), &AtomicBool::new(false));
        let pid = Pid::from_child(&self.child);
        let answer = thread::scope(|scope| {
            let _until_answered = waiting;
            thread::Builder::new()
                .stack_size(256 << 10)
                .spawn_scoped(scope, move || fork::kill_if_stuck(pid, &news, longest_wait, was_blocked))
                .map_err(explain_refusal)?;
            self.ask_unwatched(send)
        });
        if was_blocked.load(Relaxed) { Err(io::Error::other(BUILD_BLOCKED)) } else { answer }
    }

    /// Like [`Self::ask`], but it starts no thread, and waits for a helper that is stopped.
    pub fn ask_unwatched<T: DeserializeOwned>(
        &self,
        send: impl FnOnce(&UnixStream) -> io::Result<()>,
    ) -> io::Result<T> {
        send(&self.socket)
            .and_then(|()| control::read(&self.socket))
            .map_err(|error| io::Error::other(format!("it has ended ({error})")))
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        _ = self.child.kill().and(self.child.wait());
    }
}
