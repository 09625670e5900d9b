//! The first frame in each direction of a link. TLS has shown by then that the other side knows the
//! secret. One user's runs may share a secret, so this shows that it is the right host of the same run.

use serde::{Deserialize, Serialize};
use warpsim_catalog::HostId;

use crate::{Host, Secret};

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Control messages.
    Control,
    /// Events. Two hosts may have several such links, and this is its place among them.
    Events(u8),
    /// One request and its response.
    Bulk,
    /// Nothing but a request to dial the caller, who is on a spare port. It is closed once that has been tried.
    CallBack,
    /// A machine that knows nothing of the run's hosts asks what it needs to [join](crate::Guest).
    Join,
}

/// What the hosts of a run have in common: the name of each such thing, and its fingerprint.
pub type Identity = Vec<(String, String)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub identity: Identity,
    pub from: HostId,
    pub to: HostId,
    pub channel: Channel,
    /// Where the sender listens.
    pub port: u16,
    /// Where it takes the receiver to listen.
    pub to_port: u16,
    /// The sender's line, since it may be a guest, or have been listed later than the receiver knows. One that only asks to join has none.
    pub line: Option<Host>,
}

/// How the program at an address differs from the host that was looked for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It does not speak this protocol.
    #[error("it is not a host of this version of warpsim")]
    Protocol,
    /// It does not know this run's secret.
    #[error(
        "it has another secret. If it is meant to be in this run, set {} to the same random text on every \
         machine, or copy the .secret file that lies beside the hosts file",
        Secret::VARIABLE
    )]
    Secret,
    /// The first part of the [`Identity`] that differs.
    #[error("it has another {0}")]
    Identity(String),
    /// It is another host of this run.
    #[error("it is {0}")]
    Index(HostId),
    /// It is not the host, but a way to it. It could read nothing, but it could make a link as slow as it liked.
    #[error("it passes connections on to port {0}")]
    Port(u16),
}

impl Hello {
    /// Checks the other side's hello against this one.
    pub fn check(&self, theirs: &Self) -> Result<(), Mismatch> {
        if let Some((what, _)) = self.identity.iter().find(|part| !theirs.identity.contains(part)) {
            return Err(Mismatch::Identity(what.clone()));
        }
        if self.channel != Channel::Join && (theirs.from, theirs.to) != (self.to, self.from) {
            return Err(Mismatch::Index(theirs.from));
        }
        if (theirs.port, theirs.to_port) != (self.to_port, self.port) {
            return Err(Mismatch::Port(theirs.port));
        }
        Ok(())
    }
}
