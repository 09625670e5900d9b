//! Takes the place of the `etcd` module in a build without the `etcd` feature. Such a build can run only one host.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;

use warpsim_recovery::{Action, EtcdMode};
use warpsim_transport::{Credentials, Hosts, Network};

use crate::context::Context;
use crate::{Error, Settings};

const ADVICE: &str = "a run on several hosts, or with --etcd, needs etcd, and this program was built without it. \
                      Add \"etcd\" to the features of warpsim in its Cargo.toml";

/// Fails, with how to build a program that can run several hosts.
pub fn require_program() -> Result<(), Error> {
    Err(Error::BadInput(ADVICE.into()))
}

/// No value of this type can be made.
pub(crate) struct Etcd {
    pub mode: EtcdMode,
    never: Infallible,
}

impl Etcd {
    pub fn new(_: &Settings, _: &Hosts, _: &Network, _: Credentials, _: &Path) -> Result<Self, Error> {
        Err(Error::BadInput(ADVICE.into()))
    }

    pub fn of_site(_: &Settings) -> Result<Self, Error> {
        Err(Error::BadInput(ADVICE.into()))
    }

    pub fn perform(&self, _: Action, _: &Arc<Context>) {
        match self.never {}
    }

    pub fn close(self) {}
}
