//! The launchers that listen to a host. They come and go, and none can hold the host up.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use warpsim_cluster::{Bulletin, Item, Publication};
use warpsim_recovery::Announcement;

use super::dispatch::{self, Dispatch};

/// How long a host that is done waits for a launcher to read each of its last lines, which hold the tables.
const LAST_WORDS_TIME: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Audience {
    seats: Mutex<Seats>,
    /// Set whenever a launcher has taken a line.
    has_written: Arc<AtomicBool>,
}

/// What waits to be written to a launcher.
#[derive(Clone)]
enum Output {
    Line(Arc<str>),
    /// The tables in this folder, which are read only as fast as the launcher takes them.
    Tables(PathBuf, Publication),
}

impl Output {
    fn write(self, mut write_line: impl FnMut(&str) -> io::Result<()>) -> io::Result<()> {
        match self {
            Self::Line(line) => write_line(&line),
            Self::Tables(out, files) => {
                // If a table can't be read, the launcher is left without the files, and asks another host.
                let mut chunks = files.table_chunks(&out);
                let mut chunks = (0..).zip(std::iter::from_fn(|| chunks.read().ok()?));
                chunks.try_for_each(|(index, bytes)| {
                    write_line(&dispatch::encode(&Dispatch::TableChunk { index, bytes: bytes.into() }))
                })
            }
        }
    }
}

#[derive(Default)]
struct Seats {
    listeners: Vec<(mpsc::Sender<Output>, JoinHandle<()>)>,
    /// What a latecomer is told first: that the host is ready, its processes, and the last commit.
    recap: [Option<Arc<str>>; 3],
}

impl Audience {
    fn seats(&self) -> MutexGuard<'_, Seats> {
        self.seats.lock().expect("nothing panics with the lock")
    }

    pub fn admit(&self, mut output: impl Write + Send + 'static) {
        let mut seats = self.seats();
        let (lines, queue) = mpsc::channel();
        let mut all = seats.recap.clone().into_iter().flatten().map(Output::Line).chain(queue);
        let has_written = self.has_written.clone();
        let mut write_line =
            move |line: &str| output.write_all(line.as_bytes()).map(|()| has_written.store(true, Relaxed));
        let writer = thread::spawn(move || drop(all.try_for_each(|next| next.write(&mut write_line))));
        seats.listeners.push((lines, writer));
    }

    /// Passes a bulletin on. If it lists published files, their tables in `out` follow it.
    pub fn tell_bulletin(&self, bulletin: Bulletin, out: &Path) {
        let tables = match &bulletin.item {
            Item::Files(files) => Some(Output::Tables(out.to_owned(), files.clone())),
            _ => None,
        };
        self.tell(&Dispatch::Bulletin(bulletin));
        if let Some(tables) = tables {
            self.seats().listeners.retain(|(lines, _)| lines.send(tables.clone()).is_ok());
        }
    }

    pub fn tell(&self, dispatch: &Dispatch) {
        let line: Arc<str> = dispatch::encode(dispatch).into();
        let mut seats = self.seats();
        seats.listeners.retain(|(lines, _)| lines.send(Output::Line(line.clone())).is_ok());
        let place = match dispatch {
            Dispatch::Ready => 0,
            Dispatch::Bulletin(Bulletin {
                item: Item::Announcement(Announcement::Started { .. }), ..
            }) => 1,
            Dispatch::Bulletin(Bulletin { item: Item::Announcement(Announcement::Commit(_)), .. }) => 2,
            _ => return,
        };
        seats.recap[place] = Some(line);
    }

    /// Waits until all that was told has been written.
    pub fn close(&self) {
        let writers: Vec<_> = self.seats().listeners.drain(..).map(|(_, writer)| writer).collect();
        let mut last_line = Instant::now();
        while !writers.iter().all(JoinHandle::is_finished) && last_line.elapsed() < LAST_WORDS_TIME {
            if self.has_written.swap(false, Relaxed) {
                last_line = Instant::now();
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}
