//! The secret that a run's hosts share. It is never put on a command line.

use std::collections::HashSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use warpsim_files::{self as fs, Look};

/// 128 random bits take this many characters in base64.
const MIN_LENGTH: usize = 22;
/// A random text of that length has more different pairs of neighbouring characters; a repeated word has fewer.
const MIN_DISTINCT_PAIRS: usize = 16;
/// It also changes between digits, capitals and small letters at every other character or so. Words seldom do.
const MIN_CHANGES_OF_KIND: usize = 5;

/// Whoever knows it may join the run.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(String);

/// A number that nobody can guess.
pub fn random() -> u64 {
    let mut bytes = [0; 8];
    let filled = rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty());
    assert_eq!(filled, Ok(8), "the kernel gives random numbers");
    u64::from_le_bytes(bytes)
}

/// Whether a digit and a letter meet, or a capital follows a small letter.
fn changes_kind(first: u8, second: u8) -> bool {
    let are_alphanumeric = first.is_ascii_alphanumeric() && second.is_ascii_alphanumeric();
    (are_alphanumeric && first.is_ascii_digit() != second.is_ascii_digit())
        || (first.is_ascii_lowercase() && second.is_ascii_uppercase())
}

impl Secret {
    /// The environment variable that may hold it.
    pub const VARIABLE: &str = "WARPSIM_SECRET";

    /// A new one.
    pub fn generate() -> Self {
        Self((0..4).map(|_| format!("{:016x}", random())).collect())
    }

    /// Refuses a text that is easy to guess. Anyone who connects to a host is shown a certificate that is
    /// derived from the secret, and can test guesses against it offline.
    fn from_text(text: String) -> Result<Self, String> {
        let distinct_pairs = HashSet::<&[u8]>::from_iter(text.as_bytes().windows(2)).len();
        let changes = text.as_bytes().windows(2).filter(|pair| changes_kind(pair[0], pair[1])).count();
        if text.len() >= MIN_LENGTH && distinct_pairs >= MIN_DISTINCT_PAIRS && changes >= MIN_CHANGES_OF_KIND
        {
            return Ok(Self(text));
        }
        Err(format!(
            "the secret is too weak. It needs {MIN_LENGTH} random characters or more, and not words. Use the \
             output of `openssl rand -hex 32`"
        ))
    }

    fn in_environment() -> Option<Result<Self, String>> {
        let text = std::env::var_os(Self::VARIABLE).filter(|text| !text.is_empty())?;
        let secret = Self::from_text(text.to_string_lossy().into_owned());
        Some(secret.map_err(|why| format!("{} can't be used: {why}", Self::VARIABLE)))
    }

    fn of_home() -> Option<Self> {
        let seed = Self::kept_in(&std::env::home_dir()?.join(".warpsim/secret"), Self::generate()).ok()?;
        Some(seed.derive(b"hosts file"))
    }

    /// For a host that has no hosts file: the one in the environment, or else the one that follows from the user's home.
    pub fn for_guest() -> Result<Self, String> {
        Self::in_environment()
            .unwrap_or_else(|| Self::of_home().ok_or(format!("set {} to the run's secret", Self::VARIABLE)))
    }

    /// For hosts that are started by hand: the one in the environment, or else in `FILE.secret`.
    /// That file is made on first use from one in the user's home, so hosts agree if they share
    /// either place.
    pub fn for_hosts_file(file: &Path) -> Result<Self, String> {
        if let Some(secret) = Self::in_environment() {
            return secret;
        }
        let beside = PathBuf::from(format!("{}.secret", file.display()));
        let seed = (!beside.is_present()).then(Self::of_home).flatten();
        let kept = Self::kept_in(&beside, seed.clone().unwrap_or_else(Self::generate));
        kept.or_else(|error| seed.filter(|_| !beside.is_present()).ok_or(error)).map_err(|error| {
            format!(
                "hosts need a shared secret, and {} can't be used: {error}. Or set {} to the same random text \
                 on every machine",
                beside.display(),
                Self::VARIABLE
            )
        })
    }

    /// The one in an owner-only file. If there is no file, it is made, with `fresh` in it.
    pub fn kept_in(file: &Path, fresh: Self) -> io::Result<Self> {
        if !file.is_present() {
            file.parent().map_or(Ok(()), fs::create_dir_all)?;
            // Hosts that start together must agree on one winner.
            let draft = file.with_extension(format!("{:x}", random()));
            let mut out = fs::create_private(&draft)?;
            let written = writeln!(out, "{}", fresh.0).and(out.sync_all());
            let closed = nix::unistd::close(out).map_err(io::Error::from);
            let placed = written.and(closed).and_then(|()| crate::place_once(&draft, file));
            _ = fs::remove_file(draft);
            placed.or_else(|error| if file.is_present() { Ok(()) } else { Err(error) })?;
        }
        Self::read(file)
    }

    /// The one in an owner-only file that is there already.
    pub fn read(file: &Path) -> io::Result<Self> {
        let require_own = |found: fs::Metadata| match found.uid() == rustix::process::geteuid().as_raw() {
            _ if found.is_symlink() => Err(io::Error::other("it is a link")),
            true => Ok(found),
            false => Err(io::Error::other("it belongs to another user")),
        };
        // The first check names the cause. It is the check of the open file that can be relied on.
        require_own(fs::symlink_metadata(file)?)?;
        let file = fs::open(file)?;
        if require_own(file.metadata()?)?.mode() & 0o077 != 0 {
            return Err(io::Error::other("others may read it (chmod 600 it)"));
        }
        Self::from_text(io::read_to_string(file)?.trim().to_owned()).map_err(io::Error::other)
    }

    /// Another secret, which says nothing of this one.
    pub fn derive(&self, context: &[u8]) -> Self {
        Self(blake3::keyed_hash(&self.key("derivation"), context).to_string())
    }

    /// Tells it from other secrets, and may be shown.
    pub fn public_name(&self) -> u64 {
        u64::from_le_bytes(*self.key("name").first_chunk().expect("a key has 32 bytes"))
    }

    pub(crate) fn key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(&format!("warpsim {purpose}"), self.0.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn short_and_repetitive_secrets_are_refused() {
        for weak in ["".into(), "demo".into(), "correct horse".into(), "x".repeat(64), "password1".repeat(8)]
        {
            assert!(Secret::from_text(weak.clone()).is_err(), "{weak}");
        }
        assert!(Secret::from_text("q3Zr8LxT0bVw5KpN2mYdHg".into()).is_ok());
        assert!(Secret::from_text(Secret::generate().0).is_ok());
    }

    #[test]
    fn words_are_refused_however_many() {
        let phrases = [
            "warpsim-cluster-password",
            "MyWarpsimClusterPassword2027!",
            "correct horse battery staple",
            "WARPSIM_SECRET_FOR_THE_LAB_CLUSTER",
            "abcdefghijklmnopqrstuvwxyz",
            "0123456789abcdef0123456789abcdef",
        ];
        for weak in phrases {
            assert!(Secret::from_text(weak.into()).is_err(), "{weak}");
        }
        for strong in ["7d2f61c4-9be0-4a53-8c17-e05b3fa96d28", "mK+vT1x/QeoZ8cWnb3JfyA5uLr0dHsPgXi7EaN2tBkU="]
        {
            assert!(Secret::from_text(strong.into()).is_ok(), "{strong}");
        }
    }

    #[test]
    fn the_first_secret_in_a_file_stays_and_only_its_owner_may_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("secret");
        let first = Secret::kept_in(&file, Secret::generate()).unwrap();
        assert_eq!(Secret::kept_in(&file, Secret::generate()).unwrap().0, first.0);
        fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(Secret::kept_in(&file, Secret::generate()).is_err());
    }
}
