//! The launchers that receive a host's messages. Each has a queue and a writer thread of its own, so they
//! can come and go, and none can block the host.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use warpsim_cluster::{Source, Status, StatusEvent};
use warpsim_recovery::Announcement;
use warpsim_run_folder::Publication;

use super::protocol::{self, HostMessage};

/// How long a host that is done waits for a launcher to read each [`WRITE_BYTES`] of its last lines, which hold its files.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
const WRITE_BYTES: usize = 64 << 10;

/// Places in [`State::replay`].
const HEARTBEAT: usize = 0;
const AUTHORITY: usize = 1;
const PROCESSES: usize = 2;
const LAST_COMMIT: usize = 3;

#[derive(Default)]
pub(super) struct Subscribers {
    state: Mutex<State>,
    /// Set whenever a launcher has taken a line or a part of one, or has said that it will.
    has_written: Arc<AtomicBool>,
}

/// What waits to be written to a launcher.
#[derive(Clone)]
enum Output {
    Line(Arc<str>),
    /// The tables in this folder, which are read only as fast as the launcher takes them.
    Tables(PathBuf, Publication),
    /// It is dropped once all before it is written.
    Flush {
        _done: mpsc::Sender<()>,
    },
}

impl Output {
    fn write(self, mut write_line: impl FnMut(&str) -> io::Result<()>) -> io::Result<()> {
        match self {
            Self::Line(line) => write_line(&line),
            Self::Flush { .. } => Ok(()),
            Self::Tables(out, files) => {
                // If a table can't be read, or is damaged, the launcher is left without the files, and asks another host.
                let mut chunks = files.table_chunks(&out);
                let mut chunks = (0..).zip(std::iter::from_fn(|| chunks.read().ok()?));
                chunks.try_for_each(|(index, bytes)| {
                    write_line(&protocol::encode(&HostMessage::TableChunk { index, bytes: bytes.into() }))
                })
            }
        }
    }
}

#[derive(Default)]
struct State {
    queues: Vec<(mpsc::Sender<Output>, JoinHandle<()>)>,
    /// What a new subscriber gets first: a heartbeat, what it is to remember, the epoch's processes, and the commit that it last made or resumed from.
    replay: [Option<Arc<str>>; 4],
    /// Since when it is known that another start of the run may overtake this one. That commit is then left out, and messages
    /// come with a [`HostMessage::Clock`] that counts from this.
    overtakable_since: Option<Instant>,
}

impl Subscribers {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the lock")
    }

    /// Has new subscribers wait for the next commit, and lets all tell how old a message is.
    pub fn allow_for_overtaking(&self) {
        self.state().overtakable_since = Some(Instant::now());
    }

    /// Keeps a new start of the launcher from hearing of a commit that others may have passed while this host was paused. Its
    /// own record may be an old one.
    pub fn forget_last_commit(&self) {
        self.state().replay[LAST_COMMIT] = None;
    }

    pub fn add(&self, mut output: impl Write + Send + 'static) {
        let mut state = self.state();
        let (lines, queue) = mpsc::channel();
        let mut all = state.replay.clone().into_iter().flatten().map(Output::Line).chain(queue);
        let has_written = self.has_written.clone();
        let mut write_line = move |line: &str| {
            let mut parts = line.as_bytes().chunks(WRITE_BYTES);
            parts.try_for_each(|part| output.write_all(part).map(|()| has_written.store(true, Relaxed)))
        };
        let writer = thread::spawn(move || drop(all.try_for_each(|next| next.write(&mut write_line))));
        state.queues.push((lines, writer));
    }

    /// Broadcasts a status event. If it lists published files, their tables in `out` follow it.
    pub fn broadcast_status(&self, status: StatusEvent, out: &Path) {
        let tables = match &status.status {
            // The epoch's processes are gone, and another leader may commit more, so none of it is replayed.
            Status::EpochOver => return self.state().replay[PROCESSES..].fill(None),
            Status::Files(files) => Some(Output::Tables(out.to_owned(), files.clone())),
            _ => None,
        };
        self.broadcast(&HostMessage::Status(status));
        if let Some(tables) = tables {
            self.state().queues.retain(|(lines, _)| lines.send(tables.clone()).is_ok());
        }
    }

    pub fn broadcast(&self, message: &HostMessage) {
        let line: Arc<str> = protocol::encode(message).into();
        let mut state = self.state();
        let clock =
            state.overtakable_since.map(|since| protocol::encode(&HostMessage::Clock(since.elapsed())));
        let sent = clock.map_or(line.clone(), |clock| (clock + &line).into());
        state.queues.retain(|(lines, _)| lines.send(Output::Line(sent.clone())).is_ok());
        let place = match message {
            HostMessage::Heartbeat => HEARTBEAT,
            HostMessage::Status(StatusEvent { status: Status::Remember(_), .. }) => AUTHORITY,
            HostMessage::Status(StatusEvent { status: Status::Announcement(announcement), source }) => {
                match announcement {
                    // The other hosts may have passed a minority too.
                    Announcement::Resumed(_) | Announcement::Commit(_)
                        if state.overtakable_since.is_some() || *source == Source::MinorityLeader =>
                    {
                        return state.replay[LAST_COMMIT] = None;
                    }
                    Announcement::Started { .. } => PROCESSES,
                    Announcement::Resumed(_) | Announcement::Recomputing { .. } | Announcement::Commit(_) => {
                        LAST_COMMIT
                    }
                    Announcement::Moving(_) | Announcement::Notice(_) => return,
                }
            }
            _ => return,
        };
        state.replay[place] = Some(line);
    }

    /// Takes note that a launcher is only slow, so that [`Self::close`] goes on waiting for it.
    pub fn note_sign_of_life(&self) {
        self.has_written.store(true, Relaxed);
    }

    /// Waits until all that is queued has been written. Returns whether any launcher is left that has taken it in time.
    pub fn flush(&self) -> bool {
        let (done, written) = mpsc::channel();
        self.state()
            .queues
            .retain(move |(lines, _)| lines.send(Output::Flush { _done: done.clone() }).is_ok());
        while written.recv_timeout(WRITE_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
            if !self.has_written.swap(false, Relaxed) {
                return false;
            }
        }
        !self.state().queues.is_empty()
    }

    /// Waits until every queue has been written out.
    pub fn close(&self) {
        let writers: Vec<_> = self.state().queues.drain(..).map(|(_, writer)| writer).collect();
        let mut last_line = Instant::now();
        while !writers.iter().all(JoinHandle::is_finished) && last_line.elapsed() < WRITE_TIMEOUT {
            if self.has_written.swap(false, Relaxed) {
                last_line = Instant::now();
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;
    use crate::statuses::{commit, resumed, started};

    fn event(status: Status) -> StatusEvent {
        StatusEvent { source: Source::Leader, status }
    }

    #[test]
    fn a_new_launcher_hears_where_an_epoch_stands_only_while_it_lasts() {
        let subscribers = Subscribers::default();
        for (status, expected) in [
            (started(100), vec![started(100)]),
            (resumed(100), vec![started(100), resumed(100)]),
            (commit(200), vec![started(100), commit(200)]),
            (Status::EpochOver, vec![]),
        ] {
            subscribers.broadcast_status(event(status), Path::new(""));
            let ((mut reader, writer), mut text) = (io::pipe().unwrap(), String::new());
            subscribers.add(writer);
            subscribers.close();
            reader.read_to_string(&mut text).unwrap();
            let line = |status| protocol::encode(&HostMessage::Status(event(status)));
            assert_eq!(text, String::from_iter(expected.into_iter().map(line)));
        }
    }

    #[test]
    fn a_new_launcher_hears_of_no_commit_that_another_start_may_have_passed() {
        let subscribers = Subscribers::default();
        subscribers.allow_for_overtaking();
        for status in [started(100), resumed(100), commit(200)] {
            subscribers.broadcast_status(event(status), Path::new(""));
            assert_eq!(subscribers.state().replay.iter().flatten().count(), 1);
        }
    }
}
