//! Reading the files that a user or a scenario names.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use warpsim_model::{Inputs, Invalid, SharedBytes};
use warpsim_runtime::CompiledFiles;

use super::IgnoredKey;

/// The code of a warning about a value which is allowed but probably unwise, unless the model has its own.
pub(crate) const DOUBTFUL: &str = "doubtful_value";
/// A file may hold so much more than its size says, as the kernel's own do. Some of those have no end.
const MOST_BEYOND_SIZE: u64 = 16 << 20;

/// Reads a file or a pipe that the user named. A device, such as `/dev/zero`, might never end.
fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let found = std::fs::metadata(path)?;
    let kind = found.file_type();
    if kind.is_char_device() || kind.is_block_device() {
        return Err(io::Error::other("it is a device"));
    }
    let most = if kind.is_file() { found.len() + MOST_BEYOND_SIZE } else { u64::MAX };
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(found.len() as usize)?;
    if std::fs::File::open(path)?.take(most).read_to_end(&mut bytes)? as u64 == most {
        return Err(io::Error::other("it goes on far beyond its size"));
    }
    Ok(bytes)
}

/// The same, for one that must be text: UTF-8, or UTF-16 with a byte order mark. All its lines end in LF or CRLF.
pub(crate) fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = read_file(path)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed {
        let line = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default().split('\n').count();
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("line {line} is not UTF-8; save it as UTF-8 text"),
        ));
    }
    if !text.split('\r').skip(1).all(|rest| rest.starts_with('\n')) {
        return Ok(text.replace("\r\n", "\n").replace('\r', "\n"));
    }
    match text {
        Cow::Owned(text) => Ok(text),
        // A trace may be too large to copy. All that it has lost is any byte order mark.
        Cow::Borrowed(text) => {
            let mark = bytes.len() - text.len();
            bytes.drain(..mark);
            String::from_utf8(bytes).map_err(io::Error::other)
        }
    }
}

/// The files that a scenario names: those already read, and those in its folder, if it has one.
#[derive(Default)]
pub(super) struct Files {
    pub folder: Option<PathBuf>,
    pub read: Arc<BTreeMap<String, String>>,
    pub compiled: CompiledFiles,
    /// Each with its code.
    pub warnings: Vec<(&'static str, Invalid)>,
    /// Those of a job that has been validated.
    pub earlier_warnings: Vec<(String, String)>,
    pub ignored: Vec<IgnoredKey>,
    /// Those that have no effect, but must be given.
    pub required_in_vain: Vec<IgnoredKey>,
    pub is_for_witness: bool,
}

impl Inputs for Files {
    fn read(&mut self, path: &str) -> io::Result<String> {
        self.read_in_place(path).map(Cow::into_owned)
    }

    fn read_in_place(&mut self, path: &str) -> io::Result<Cow<'_, str>> {
        if !self.read.contains_key(path) {
            let folder = self.folder.as_ref().ok_or(io::ErrorKind::NotFound)?;
            Arc::make_mut(&mut self.read).insert(path.to_owned(), read_text(&folder.join(path))?);
        }
        Ok(Cow::Borrowed(&self.read[path]))
    }

    /// A job holds its files as text, so each byte is kept as the character with that number.
    fn read_bytes(&mut self, path: &str) -> io::Result<Vec<u8>> {
        if !self.read.contains_key(path) {
            let bytes = read_file(&self.folder.as_ref().ok_or(io::ErrorKind::NotFound)?.join(path))?;
            Arc::make_mut(&mut self.read)
                .insert(path.to_owned(), bytes.into_iter().map(char::from).collect());
        }
        Ok(self.read[path].chars().map(|byte| byte as u8).collect())
    }

    fn share_compiled(&mut self, key: &str, path: &str, bytes: Vec<u8>) -> SharedBytes {
        self.compiled.insert(key, path, bytes)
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
