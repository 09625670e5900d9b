//! What can go wrong in a store. Only a bad checksum is damage, and only "not found" is absence.

use std::io;

/// The errors of a machine and of a process that can open no more files. They have no `io::ErrorKind`.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

/// S3's codes for them, and its client's words for a request that it won't send. The client gives both only as text.
const WRONG_SETTINGS: [(&str, &str); 8] = [
    ("<Code>NoSuchBucket<", "the bucket's name"),
    ("<Code>InvalidBucketName<", "the bucket's name"),
    ("<Code>InvalidAccessKeyId<", "AWS_ACCESS_KEY_ID"),
    ("<Code>SignatureDoesNotMatch<", "AWS_SECRET_ACCESS_KEY"),
    ("<Code>AuthorizationHeaderMalformed<", "AWS_REGION"),
    ("incorrectly configured region", "AWS_REGION"),
    ("HTTP error: Invalid URI", "AWS_ENDPOINT_URL"),
    ("HTTP error: builder error", "AWS_ENDPOINT_URL and AWS_ALLOW_HTTP"),
];

/// How [`Error::Full`] begins.
pub const DISK_IS_FULL: &str = "the disk is full";

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// What a store could not do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is not there.
    #[error("{0} is missing")]
    Missing(String),
    /// The file is not what was written.
    #[error("{0} is damaged: it does not match its checksum")]
    Damaged(String),
    /// Every try to read the file has failed, though its store answers all else. It may well be intact.
    #[error("can't read {0}: {1}")]
    Unreadable(String, Cause),
    /// There is no room.
    #[error(
        "{DISK_IS_FULL}, so {0} could not be written; what was committed is safe: make room, and run again"
    )]
    Full(String),
    /// This process or its machine can open no more files.
    #[error("can't open {0}, since too many files are open: raise `ulimit -n`")]
    TooManyFiles(String),
    /// Anything else.
    #[error("can't use {0}: {1}")]
    Other(String, Cause),
}

impl Error {
    /// Whether a store that could not be opened is wrongly named, so that trying again won't help.
    pub fn is_bad_input(&self) -> bool {
        use io::ErrorKind::{
            AlreadyExists, InvalidInput, NotADirectory, PermissionDenied, ReadOnlyFilesystem,
        };
        match self {
            Self::Other(_, cause) => io_cause(cause).map(io::Error::kind).is_none_or(|kind| {
                matches!(
                    kind,
                    AlreadyExists | InvalidInput | NotADirectory | PermissionDenied | ReadOnlyFilesystem
                )
            }),
            error => matches!(error, Self::Missing(_)),
        }
    }

    /// Whether the file is a link, a pipe or another user's, and so is not used.
    pub fn is_foreign(&self) -> bool {
        matches!(self, Self::Other(_, cause) | Self::Unreadable(_, cause)
            if io_cause(cause).is_some_and(warpsim_files::is_refusal))
    }

    /// Whether S3 or the file system has denied the request.
    fn is_denied(&self) -> bool {
        matches!(self, Self::Other(_, cause) if is_refusal(cause)
            || io_cause(cause).is_some_and(|cause| cause.kind() == io::ErrorKind::PermissionDenied))
    }

    /// Whether it is worth waiting for.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Other(..)) && !self.is_denied() && self.wrong_setting().is_none()
    }

    /// What to mend, if a bucket has been wrongly set up. Waiting for that would be in vain.
    pub fn wrong_setting(&self) -> Option<&'static str> {
        let Self::Other(_, cause) = self else { return None };
        let text = cause.to_string();
        WRONG_SETTINGS.iter().find(|(words, _)| text.contains(words)).map(|&(_, setting)| setting)
    }
}

pub(crate) fn explain(file: String, error: Cause) -> Error {
    let cause = io_cause(&error);
    match cause.map(io::Error::kind) {
        _ if matches!(cause.and_then(io::Error::raw_os_error), Some(ENFILE | EMFILE)) => {
            Error::TooManyFiles(file)
        }
        Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Error::Full(file),
        Some(io::ErrorKind::NotFound) => Error::Missing(file),
        _ => Error::Other(file, error),
    }
}

/// Whether S3 has refused a request, as it does for an object that has been archived. Its other errors may pass.
pub(crate) fn is_refusal(error: &Cause) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::PermissionDenied { .. }))
}

fn io_cause(error: &Cause) -> Option<&io::Error> {
    let first: &dyn std::error::Error = &**error;
    std::iter::successors(Some(first), |error| error.source()).find_map(|cause| cause.downcast_ref())
}
