//! Who is trusted, and the error for what breaks the rules.

use std::io;
use std::path::Path;

/// A reason for a refusal.
pub const BEHIND_A_LINK: &str = "is reached through another user's link";
/// A reason for a refusal.
pub const A_LINK: &str = "is a link, and none among a run's files is followed";
/// A reason for a refusal.
pub const ANOTHER_USERS: &str = "belongs to another user";

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

/// Fails with a refusal of this path.
pub fn refuse<T>(path: &Path, why: &str) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::PermissionDenied, Refusal(format!("{} {why}", path.display()))))
}

/// Whether this error is a refusal, which trying again won't change.
pub fn is_refusal(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Refusal>())
}

/// Whether it is this process's user, or root, from whom nothing can be kept anyway.
pub fn is_trusted(user: u32) -> bool {
    user == 0 || user == rustix::process::geteuid().as_raw()
}
