//! Reading the files that a user or a scenario names.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Take};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flate2::bufread::MultiGzDecoder;
use warpsim_files::outside as fs;
use warpsim_model::{Inputs, Invalid, SharedBytes, TextPieces};
use warpsim_runtime::CompiledFiles;

use super::IgnoredKey;
use super::text::Decoded;

/// The code of a warning about a value which is allowed but probably unwise, unless the model has its own.
pub const DOUBTFUL: &str = "doubtful_value";
/// A file may hold so much more than its size says, as the kernel's own do. Some of those have no end.
const MOST_BEYOND_SIZE: u64 = 16 << 20;
/// A job holds no larger trace, whether that is one file of text or many binary ones. It has only its hash and its path.
const LARGEST_HELD: u64 = 256 << 20;
/// A small file can unpack to more than any memory, so one that is read whole may have only so much.
const LARGEST_UNPACKED: u64 = 1 << 30;
const GZIP: [u8; 2] = [0x1f, 0x8b];

/// A file or a pipe that the user named. A device, such as `/dev/zero`, might never end.
struct NamedFile(Take<File>);

impl NamedFile {
    fn open(path: &Path) -> io::Result<Self> {
        let found = fs::metadata(path)?;
        let kind = found.file_type();
        if kind.is_char_device() || kind.is_block_device() {
            return Err(io::Error::other("it is a device"));
        }
        Ok(Self(fs::open(path)?.take(if kind.is_file() { found.len() + MOST_BEYOND_SIZE } else { u64::MAX })))
    }

    fn rewind(&mut self) -> io::Result<()> {
        let read = self.0.get_mut().stream_position()?;
        self.0.set_limit(self.0.limit() + read);
        self.0.get_mut().rewind()
    }

    fn read_all(self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(self.0.get_ref().metadata()?.len() as usize)?;
        Contents::of(self, LARGEST_UNPACKED)?.read_to_end(&mut bytes).map(|_| bytes)
    }
}

impl Read for NamedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.limit() {
            0 => Err(io::Error::other("it goes on far beyond its size")),
            _ => self.0.read(buffer),
        }
    }
}

/// What a file holds, whether or not it is gzipped.
enum Contents<R> {
    Plain(BufReader<R>),
    Gzipped(Take<MultiGzDecoder<BufReader<R>>>),
}

impl<R: Read> Contents<R> {
    /// It may unpack to less than `limit` bytes.
    fn of(file: R, limit: u64) -> io::Result<Self> {
        let mut file = BufReader::new(file);
        Ok(match file.fill_buf()?.starts_with(&GZIP) {
            true => Self::Gzipped(MultiGzDecoder::new(file).take(limit)),
            false => Self::Plain(file),
        })
    }
}

impl<R: Read> Read for Contents<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(file) => file.read(buffer),
            Self::Gzipped(file) if file.limit() == 0 => Err(io::Error::other(format!(
                "it unpacks to {} GiB or more, so gunzip it first",
                LARGEST_UNPACKED >> 30
            ))),
            Self::Gzipped(file) => file.read(buffer).map_err(|error| match error.raw_os_error() {
                None => io::Error::other(format!("its gzip data is damaged or cut short: {error}")),
                Some(_) => error,
            }),
        }
    }
}

/// The size of what a file holds, as far as that is needed to tell whether it can be [held](LARGEST_HELD).
fn size_of_contents(path: &Path) -> io::Result<u64> {
    let found = fs::metadata(path)?;
    // A pipe can be read only once.
    match found.is_file().then(|| Contents::of(NamedFile::open(path)?, u64::MAX)).transpose()? {
        Some(gzipped @ Contents::Gzipped(_)) => {
            io::copy(&mut gzipped.take(LARGEST_HELD + 1), &mut io::sink())
        }
        _ => Ok(found.len()),
    }
}

fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    NamedFile::open(path)?.read_all()
}

pub fn read_text(path: &Path) -> io::Result<String> {
    let mut text = String::new();
    text.try_reserve_exact(fs::metadata(path)?.len() as usize)?;
    Decoded::new(Contents::of(NamedFile::open(path)?, LARGEST_UNPACKED)?)
        .try_for_each(|piece| piece.map(|piece| text += &piece))?;
    Ok(text)
}

/// The files that a scenario names: those already read, and those in its folder, if it has one.
#[derive(Default)]
pub(super) struct Files {
    pub folder: Option<PathBuf>,
    pub read: Arc<BTreeMap<String, String>>,
    /// See [`warpsim_runtime::Job::large_files`].
    pub large: BTreeMap<String, String>,
    /// The files that are not text: the names of those that are held, and the bytes of all.
    pub binary: (Vec<String>, u64),
    pub compiled: CompiledFiles,
    /// Each with its code.
    pub warnings: Vec<(&'static str, Invalid)>,
    /// Those of a job that has been validated.
    pub earlier_warnings: Vec<(String, String)>,
    pub ignored: Vec<IgnoredKey>,
    /// Those that have no effect, though most scenarios need them.
    pub required_in_vain: Vec<IgnoredKey>,
    pub is_for_witness: bool,
}

impl Files {
    /// Where a file is, unless the job has been validated.
    fn find(&self, path: &str) -> io::Result<PathBuf> {
        Ok(self.folder.as_ref().ok_or(io::ErrorKind::NotFound)?.join(path))
    }

    fn note_as_large(&mut self, path: &str) -> io::Result<()> {
        // All cores are about to parse it.
        warpsim_runtime::use_a_heap_for_each_thread();
        let place = std::path::absolute(self.find(path)?)?;
        self.large.insert(path.to_owned(), place.to_string_lossy().into_owned());
        Ok(())
    }

    /// Holds one more binary file, or else lets go of them all. A job holds its files as text, so each byte is kept as the
    /// character with that number.
    fn add_binary(&mut self, path: &str) -> io::Result<()> {
        let file = self.find(path)?;
        self.binary.1 += size_of_contents(&file)?;
        self.binary.0.push(path.to_owned());
        if self.binary.1 <= LARGEST_HELD {
            let text = read_file(&file)?.into_iter().map(char::from).collect();
            Arc::make_mut(&mut self.read).insert(path.to_owned(), text);
            return Ok(());
        }
        std::mem::take(&mut self.binary.0).iter().try_for_each(|held| {
            // It may never be read again, and is still a part of the job.
            if let Some(text) = Arc::make_mut(&mut self.read).get_mut(held) {
                *text = describe(blake3::Hasher::new().update(&bytes_of(text)));
            }
            self.note_as_large(held)
        })
    }

    /// Opens a large file. A validated job may come from anybody's folder, so it can't name a pipe.
    fn open_large(&self, place: &str) -> io::Result<NamedFile> {
        let open = || match self.was_validated() && !fs::metadata(place)?.is_file() {
            true => Err(io::Error::other("it is not a plain file")),
            false => NamedFile::open(place.as_ref()),
        };
        open().map_err(|error| {
            let most = LARGEST_HELD >> 20;
            io::Error::other(format!(
                "{error}; a run keeps no copy of a trace over {most} MiB, so every machine needs it at {place}"
            ))
        })
    }

    /// Notes the [description](describe) of a large file, which must be what it was when the job first read it.
    fn note_hash(&mut self, path: &str, found: String) -> io::Result<()> {
        match self.read.get(path) {
            None if !self.was_validated() => _ = Arc::make_mut(&mut self.read).insert(path.to_owned(), found),
            Some(known) if *known == found => {}
            _ => return Err(self.has_changed(path)),
        }
        Ok(())
    }

    fn has_changed(&self, path: &str) -> io::Error {
        io::Error::other(format!("{} is not the file that the run began with", self.large[path]))
    }
}

/// What a job has in place of a large file.
fn describe(all: &blake3::Hasher) -> String {
    format!("{} bytes, BLAKE3 {}", all.count(), all.finalize())
}

fn describe_text(file: impl Read) -> io::Result<String> {
    let mut all = blake3::Hasher::new();
    Decoded::new(Contents::of(file, u64::MAX)?)
        .try_for_each(|piece| piece.map(|piece| _ = all.update(piece.as_bytes())))?;
    Ok(describe(&all))
}

fn bytes_of(held: &str) -> Vec<u8> {
    held.chars().map(|byte| byte as u8).collect()
}

/// Whether a file is the one that a job of any release has `stored`: as text, as bytes, or if it `is_large` as the hash of either.
pub(super) fn is_stored_as(file: &Path, stored: &str, is_large: bool) -> io::Result<bool> {
    if is_large {
        return Ok(describe(
            blake3::Hasher::new().update_reader(Contents::of(NamedFile::open(file)?, u64::MAX)?)?,
        ) == stored
            || describe_text(NamedFile::open(file)?)? == stored);
    }
    // 0.1.0 kept a text's byte order mark and line ends.
    let bytes = read_file(file)?;
    Ok(bytes == stored.as_bytes()
        || bytes.iter().copied().map(char::from).eq(stored.chars())
        || describe_text(&*bytes)? == describe_text(stored.as_bytes())?)
}

impl Inputs for Files {
    fn read(&mut self, path: &str) -> io::Result<String> {
        self.read_in_place(path).map(Cow::into_owned)
    }

    fn read_in_place(&mut self, path: &str) -> io::Result<Cow<'_, str>> {
        if !self.read.contains_key(path) {
            let text = read_text(&self.find(path)?)?;
            Arc::make_mut(&mut self.read).insert(path.to_owned(), text);
        }
        Ok(Cow::Borrowed(&self.read[path]))
    }

    fn read_in_pieces(&mut self, path: &str) -> io::Result<TextPieces<'_>> {
        if self.find(path).and_then(|file| size_of_contents(&file)).is_ok_and(|size| size > LARGEST_HELD) {
            self.note_as_large(path)?;
        }
        let Some(place) = self.large.get(path) else {
            return Ok(Box::new([Ok(self.read_in_place(path)?)].into_iter()));
        };
        let mut file = self.open_large(place)?;
        if self.was_validated() {
            // A parser quotes what it can't read, so it is given nothing but the job's own file.
            let found = describe_text(&mut file).map_err(|error| {
                if error.raw_os_error().is_some() { error } else { self.has_changed(path) }
            })?;
            self.note_hash(path, found)?;
            file.rewind()?;
        }
        let mut pieces = Decoded::new(Contents::of(file, u64::MAX)?);
        let (path, mut all) = (path.to_owned(), Some(blake3::Hasher::new()));
        Ok(Box::new(std::iter::from_fn(move || {
            let Some(piece) = pieces.next() else {
                return self.note_hash(&path, describe(&all.take()?)).err().map(Err);
            };
            all.as_mut()?.update(piece.as_deref().unwrap_or_default().as_bytes());
            Some(piece.map(Cow::Owned))
        })))
    }

    fn read_bytes(&mut self, path: &str) -> io::Result<Vec<u8>> {
        if !self.read.contains_key(path) && !self.large.contains_key(path) {
            self.add_binary(path)?;
        }
        let Some(place) = self.large.get(path) else {
            return Ok(bytes_of(&self.read[path]));
        };
        let bytes = self.open_large(place)?.read_all()?;
        self.note_hash(path, describe(blake3::Hasher::new().update(&bytes))).map(|()| bytes)
    }

    fn share_compiled(&mut self, key: &str, path: &str, bytes: Vec<u8>) -> SharedBytes {
        self.compiled.insert(key, path, bytes)
    }

    fn share_written(
        &mut self,
        key: &str,
        path: &str,
        size: usize,
        write: &dyn Fn(&mut dyn io::Write) -> io::Result<()>,
    ) -> io::Result<SharedBytes> {
        self.compiled.insert_written(key, path, size, write)
    }

    fn compiled(&mut self, key: &str) -> io::Result<Option<SharedBytes>> {
        self.compiled.get(key)
    }

    fn warn(&mut self, warning: Invalid) {
        self.warn_as(DOUBTFUL, warning);
    }

    fn warn_as(&mut self, code: &'static str, warning: Invalid) {
        self.warnings.push((code, warning));
    }

    fn ignore(&mut self, key: &str, reason: &str) {
        self.ignored.push(IgnoredKey { key: key.to_owned(), reason: reason.to_owned() });
    }

    fn ignore_required(&mut self, key: &str, reason: &str) {
        self.required_in_vain.push(IgnoredKey { key: key.to_owned(), reason: reason.to_owned() });
    }

    fn earlier_warning(&self, code: &str) -> Option<&str> {
        self.earlier_warnings.iter().find(|(known, _)| known == code).map(|(_, text)| text.as_str())
    }

    fn was_validated(&self) -> bool {
        self.folder.is_none()
    }

    fn is_for_witness(&self) -> bool {
        self.is_for_witness
    }
}
