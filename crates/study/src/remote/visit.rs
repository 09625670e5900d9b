//! Reaching a [shelf](super::shelf) that is elsewhere.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::thread;
use std::time::Duration;

use serde_bytes::ByteBuf;
use warpsim_store::{DataFile, FileId};
use warpsim_transport::{Credentials, Line};

use super::copying::{Place, error};
use super::protocol::{Answer, Checkpoint, Request, RunName, Stock};

/// Files travel in parts of this size, each of which is asked for or confirmed. A shorter part is the last.
pub(super) const PART_BYTES: usize = 1 << 20;
/// How long another machine gets to pick up, and then to answer each request.
const PATIENCE: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(10)];
/// It gets a second more for so many bytes that it may have to sync.
const SYNCED_IN_A_SECOND: u64 = 20 << 20;

/// A way to a shelf.
pub(super) type Ask<'a> = dyn FnMut(Request) -> io::Result<Answer> + 'a;

/// A way to the shelf of the machine with this `id`. An address may lead to another, as through a tunnel.
pub(super) fn call(address: &str, id: u64, credentials: &Credentials) -> io::Result<Box<Ask<'static>>> {
    let line = Line::call(address, credentials, PATIENCE[0]).map_err(error)?;
    Ok(Box::new(move |request| {
        let sent = if let Request::Put { offset, .. } = request { offset } else { 0 };
        line.send(postcard::to_stdvec(&(id, request)).map_err(error)?);
        postcard::from_bytes(&line.receive(PATIENCE[1] + Duration::from_secs(sent / SYNCED_IN_A_SECOND))?)
            .map_err(error)
    }))
}

/// Answers another machine, on a thread of its own, until that hangs up.
pub(super) fn serve(line: Line, id: u64, answer: impl Fn(Request) -> Answer + Send + 'static) {
    _ = thread::Builder::new().spawn(move || -> io::Result<()> {
        loop {
            let answer = match postcard::from_bytes::<(u64, _)>(&line.receive(PATIENCE[1])?).map_err(error)? {
                (meant, request) if meant == id => answer(request),
                _ => Answer::Refused("this is another machine".into()),
            };
            line.send(postcard::to_stdvec(&answer).map_err(error)?);
        }
    });
}

pub(super) fn part_of(mut file: impl Read + Seek, offset: u64) -> io::Result<Answer> {
    let mut part = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.take(PART_BYTES as u64).read_to_end(&mut part).map(|_| Answer::Part(part.into()))
}

impl Answer {
    /// For one that is not what was asked for.
    fn into_error(self) -> io::Error {
        error(if let Self::Refused(why) = self { why } else { "the answer makes no sense".into() })
    }

    fn done(self) -> io::Result<()> {
        if let Self::Done = self { Ok(()) } else { Err(self.into_error()) }
    }
}

/// Fetches a whole file, by the request for its part at each offset.
pub(super) fn download(
    ask: &mut Ask,
    part_at: impl Fn(u64) -> Request,
    mut into: impl Write,
) -> io::Result<()> {
    for offset in (0..).step_by(PART_BYTES) {
        match ask(part_at(offset))? {
            Answer::Part(part) if part.len() < PART_BYTES => return into.write_all(&part),
            Answer::Part(part) => into.write_all(&part)?,
            other => return Err(other.into_error()),
        }
    }
    unreachable!("no file is that long")
}

/// A run's part of such a shelf.
pub(super) struct Visit<'a, 'b>(pub &'a mut Ask<'b>, pub &'a RunName);

impl Place for Visit<'_, '_> {
    fn stock(&mut self) -> io::Result<Stock> {
        match self.0(Request::Stock(self.1.clone()))? {
            Answer::Stock(stock) => Ok(stock),
            other => Err(other.into_error()),
        }
    }

    fn get(&mut self, id: FileId) -> io::Result<DataFile> {
        let mut bytes = Vec::new();
        download(self.0, |offset| Request::Get { run: self.1.clone(), id, offset }, &mut bytes)?;
        DataFile::check(id, bytes.into()).map_err(error)
    }

    fn put(&mut self, file: &DataFile) -> io::Result<()> {
        let (id, whole, upload) = (file.id(), file.bytes(), warpsim_transport::random());
        (0..=whole.len()).step_by(PART_BYTES).try_for_each(|offset| {
            let bytes = ByteBuf::from(&whole[offset..whole.len().min(offset + PART_BYTES)]);
            self.0(Request::Put { run: self.1.clone(), id, upload, offset: offset as u64, bytes })?.done()
        })
    }

    fn record(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.0(Request::Record(self.1.clone(), checkpoint.clone()))?.done()
    }
}
