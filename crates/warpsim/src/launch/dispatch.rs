//! What a launcher and its hosts say to each other. It goes in marked lines of text, because `ssh`,
//! `srun` and login scripts add lines and labels of their own.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_cluster::{Bulletin, Error, Settings};
use warpsim_recovery::Ending;
use warpsim_transport::{Hosts, Secret};

use crate::preemption::Notice;

/// The line with which a launcher asks for a last checkpoint.
pub(super) const HURRY: &str = "hurry\n";
pub(super) const PULSE: Duration = Duration::from_secs(5);
const MARK: &str = "warpsim>";

/// The launcher's first line. Any further line but [`HURRY`] dismisses the host; the end of input does not.
#[derive(Serialize, Deserialize)]
pub(super) struct Briefing {
    pub settings: Settings,
    pub hosts: Hosts,
    pub secret: Secret,
    /// Whether the host is the launcher's child: it then shares its folder, and dies with it.
    pub is_local: bool,
    /// How long ago the run was launched.
    pub age: Duration,
}

/// A line from a host.
#[derive(Serialize, Deserialize)]
pub(super) enum Dispatch {
    /// It is running, so the command that starts it works. It says so every [`PULSE`].
    Ready,
    Bulletin(Bulletin),
    /// A part of the tables of the files that it has just listed. Parts are numbered from zero.
    TableChunk {
        index: u64,
        bytes: ByteBuf,
    },
    /// A signal has told it to stop.
    Noticed(Notice),
    /// A line that is not marked.
    Remark(String),
    /// Its last word.
    Ended(Result<Ending, Error>),
}

pub(super) fn encode(value: &impl Serialize) -> String {
    format!("{MARK}{}\n", BASE64_STANDARD.encode(postcard::to_stdvec(value).expect("it is plain data")))
}

pub(super) fn decode<T: DeserializeOwned>(line: &str) -> Option<T> {
    postcard::from_bytes(&BASE64_STANDARD.decode(line.split_once(MARK)?.1.trim_end()).ok()?).ok()
}

impl Dispatch {
    pub fn from_line(line: &[u8]) -> Self {
        let line = String::from_utf8_lossy(line);
        let garbled =
            || if line.contains(MARK) { "(a line was cut short, or is from another build)" } else { &line };
        decode(&line).unwrap_or_else(|| Self::Remark(garbled().trim_end().into()))
    }
}
