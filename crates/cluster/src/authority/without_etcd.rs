//! Takes the place of the `etcd` module in a build without the `etcd` feature.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::RunId;
use warpsim_recovery::{Proposal, RunState};

use crate::{Error, Settings};

/// No value of this type can be made.
pub(crate) enum Etcd {}

impl Etcd {
    pub fn new(_: &Settings) -> Result<Self, Error> {
        let advice = "this program was built without --etcd. Add \"etcd\" to the features of warpsim in its Cargo.toml";
        Err(Error::BadInput(advice.into()))
    }

    pub fn remember(&self, _: &BTreeSet<RunId>) {
        match *self {}
    }

    pub fn check_access(&self, _: &Result<RunState, String>) -> Result<(), Error> {
        match *self {}
    }

    pub async fn propose(&self, _: &Proposal, _: Duration) -> Result<RunState, String> {
        match *self {}
    }
}
