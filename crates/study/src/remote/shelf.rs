//! A folder with copies of checkpoints, the latest of each run, and with the files that scenarios name.
//!
//! The study has one, and so has each machine. A shelf knows nothing of what it holds. It syncs nothing, since whoever
//! uses a file checks it, and a copy that is lost costs only time.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use serde_bytes::ByteBuf;
use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_store::own;
use warpsim_transport::{Credentials, Line};

use super::lock;
use super::protocol::{Answer, Contents, Key, Request, RunName};

/// Files travel in parts of this size, each of which is asked for or confirmed. A shorter part is the last.
pub(super) const PART_BYTES: usize = 1 << 20;
/// The subfolder that it is, and the file in a run's folder there that lists the others, with their lengths.
const FOLDER: &str = "shelf";
const CONTENTS: &str = "contents";
const INPUTS: &str = "inputs";
/// How long another machine gets to pick up, and then to answer each request.
const PATIENCE: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(10)];

/// A way to a shelf.
pub(super) type Ask<'a> = dyn FnMut(Request) -> io::Result<Answer> + 'a;

pub(super) struct Shelf {
    folder: PathBuf,
    /// Two machines may complete copies of one run.
    turn: Mutex<()>,
}

impl Shelf {
    pub fn inside(folder: &Path) -> Arc<Self> {
        Arc::new(Self { folder: folder.join(FOLDER), turn: Mutex::default() })
    }

    pub fn answer(&self, request: Request) -> Answer {
        let answer = match request {
            Request::Source(_) => Ok(Answer::Source(None)),
            Request::Contents(run) => Ok(Answer::Contents(self.contents(&run))),
            Request::Get { run, key, offset } => {
                let file = run.map_or_else(|| self.input(key), |run| key.inside(&run.inside(&self.folder)));
                own::open(&file).and_then(|file| part_of(file, offset))
            }
            Request::Put { run, key, offset, bytes } => {
                self.put(&run, key, offset, &bytes).map(|()| Answer::Done)
            }
            Request::Complete(run, contents) => self.complete(&run, &contents).map(|()| Answer::Done),
        };
        answer.unwrap_or_else(|error| Answer::Refused(error.to_string()))
    }

    /// There are none if a power cut has left a file short. No file that is listed is sent again, so it would spoil all later copies.
    fn contents(&self, run: &RunName) -> Option<Contents> {
        let folder = run.inside(&self.folder);
        let (contents, lengths): (Contents, Vec<u64>) =
            postcard::from_bytes(&own::read(&folder.join(CONTENTS)).ok()?).ok()?;
        (lengths_in(&folder, &contents)? == lengths).then_some(contents)
    }

    fn put(&self, run: &RunName, key: Key, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let folder = run.inside(&self.folder);
        let (file, mut draft) = (key.inside(&folder), key.inside(&folder));
        draft.set_extension("part");
        let mut open = if offset == 0 { self.begin(&draft)? } else { own::append(&draft)? };
        if open.metadata()?.len() != offset {
            return Err(io::Error::other("a part is missing"));
        }
        // What a full disk has taken would only be in the way.
        open.write_all(bytes).inspect_err(|_| _ = fs::remove_file(&draft))?;
        if bytes.len() < PART_BYTES { fs::rename(draft, file) } else { Ok(()) }
    }

    /// Makes a file afresh, in a subfolder of the shelf.
    pub fn begin(&self, file: &Path) -> io::Result<File> {
        Vec::from_iter(file.ancestors().skip(1).take(3)).into_iter().rev().try_for_each(own::make)?;
        _ = fs::remove_file(file);
        own::create(file)
    }

    fn complete(&self, run: &RunName, contents: &Contents) -> io::Result<()> {
        let (_turn, folder) = (lock(&self.turn), run.inside(&self.folder));
        let lengths = lengths_in(&folder, contents).ok_or_else(|| io::Error::other("a file is missing"))?;
        let (list, draft) = (folder.join(CONTENTS), folder.join(CONTENTS).with_extension("part"));
        self.begin(&draft)?
            .write_all(&postcard::to_stdvec(&(contents, lengths)).map_err(io::Error::other)?)?;
        fs::rename(draft, &list)?;
        let files = BTreeSet::from_iter(contents.files.iter().map(|key| key.inside(&folder)).chain([list]));
        let found = fs::read_dir(folder)?.flatten().map(|entry| entry.path());
        found.filter(|file| !files.contains(file)).for_each(|file| _ = fs::remove_file(file));
        Ok(())
    }

    /// Where a file that a scenario names is, once it has been fetched.
    pub fn input(&self, key: Key) -> PathBuf {
        key.inside(&self.folder.join(INPUTS))
    }

    /// The time of a copy that is not complete is zero.
    pub fn copies(&self) -> Vec<(RunName, Time)> {
        let time = |run: &RunName| self.contents(run).map_or(Time::ZERO, |contents| contents.time);
        RunName::all_in(&self.folder).into_iter().map(|run| (run.clone(), time(&run))).collect()
    }

    pub fn forget(&self, run: &RunName) {
        _ = fs::remove_dir_all(run.inside(&self.folder));
    }

    /// Removes the scenarios' files, and the shelf too unless it has copies.
    pub fn tidy(&self) {
        _ = fs::remove_dir_all(self.folder.join(INPUTS));
        _ = fs::remove_dir(&self.folder);
    }

    /// Answers another machine, on a thread of its own, until that hangs up.
    pub fn serve(self: Arc<Self>, line: Line) {
        _ = thread::Builder::new().spawn(move || -> io::Result<()> {
            loop {
                let request = postcard::from_bytes(&line.receive(PATIENCE[1])?).map_err(io::Error::other)?;
                line.send(postcard::to_stdvec(&self.answer(request)).map_err(io::Error::other)?);
            }
        });
    }
}

/// The lengths of a copy's files, unless one is missing.
fn lengths_in(folder: &Path, contents: &Contents) -> Option<Vec<u64>> {
    contents.files.iter().map(|key| Some(fs::metadata(key.inside(folder)).ok()?.len())).collect()
}

/// A way to another machine's shelf.
pub(super) fn call(address: &str, credentials: &Credentials) -> io::Result<Box<Ask<'static>>> {
    let line = Line::call(address, credentials, PATIENCE[0]).map_err(io::Error::other)?;
    Ok(Box::new(move |request| {
        line.send(postcard::to_stdvec(&request).map_err(io::Error::other)?);
        postcard::from_bytes(&line.receive(PATIENCE[1])?).map_err(io::Error::other)
    }))
}

pub(super) fn part_of(mut file: impl Read + Seek, offset: u64) -> io::Result<Answer> {
    let mut part = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.take(PART_BYTES as u64).read_to_end(&mut part).map(|_| Answer::Part(part.into()))
}

impl Answer {
    /// For one that is not what was asked for.
    pub fn into_error(self) -> io::Error {
        io::Error::other(if let Self::Refused(why) = self { why } else { "the answer makes no sense".into() })
    }

    pub fn done(self) -> io::Result<()> {
        if let Self::Done = self { Ok(()) } else { Err(self.into_error()) }
    }
}

/// Fetches a whole file.
pub(super) fn get(ask: &mut Ask, run: Option<&RunName>, key: Key, mut into: impl Write) -> io::Result<()> {
    for offset in (0..).step_by(PART_BYTES) {
        match ask(Request::Get { run: run.cloned(), key, offset })? {
            Answer::Part(part) if part.len() < PART_BYTES => return into.write_all(&part),
            Answer::Part(part) => into.write_all(&part)?,
            other => return Err(other.into_error()),
        }
    }
    unreachable!("no file is that long")
}

/// Sends one.
pub(super) fn put(ask: &mut Ask, run: &RunName, key: Key, bytes: &[u8]) -> io::Result<()> {
    (0..=bytes.len()).step_by(PART_BYTES).try_for_each(|offset| {
        let bytes = ByteBuf::from(&bytes[offset..bytes.len().min(offset + PART_BYTES)]);
        ask(Request::Put { run: run.clone(), key, offset: offset as u64, bytes })?.done()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_counts_once_it_is_whole_and_then_replaces_the_one_before() {
        let (folder, run) = (tempfile::tempdir().unwrap(), RunName::of("a-0123456789ab".as_ref()).unwrap());
        let shelf = Shelf::inside(folder.path());
        let ask: &mut Ask = &mut |request| Ok(shelf.answer(request));
        let files =
            [0, 5, PART_BYTES, 2 * PART_BYTES + 1].map(|size| (Key::of(&size), vec![size as u8; size]));
        let complete = |time, files: &[(Key, _)]| {
            let files = files.iter().map(|file| file.0).collect();
            shelf.answer(Request::Complete(run.clone(), Contents { time: Time(time), files })).done()
        };
        files[..3].iter().for_each(|(key, bytes)| put(ask, &run, *key, bytes).unwrap());
        assert!(complete(1, &files[..3]).is_ok() && complete(2, &files[1..]).is_err());
        assert_eq!(shelf.copies(), [(run.clone(), Time(1))]);
        put(ask, &run, files[3].0, &files[3].1).unwrap();
        complete(2, &files[1..]).unwrap();
        for (nth, (key, bytes)) in files.iter().enumerate() {
            let mut found = Vec::new();
            assert_eq!(get(ask, Some(&run), *key, &mut found).is_ok() && found == *bytes, nth > 0);
        }
    }
}
