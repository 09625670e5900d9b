//! Finding out whether a launch can start its hosts, before anything is given up for it.

use std::collections::BTreeMap;
use std::time::Instant;

use miette::miette;
use warpsim_cluster::{Error, Settings};
use warpsim_recovery::HostId;

use super::Fleet;
use super::logins::Logins;
use super::protocol::Query;
use super::supervisor::LOGIN_TIMEOUT;
use crate::failure::Failure;
use crate::overwrite_order::FolderMark;

impl Fleet {
    /// Fails unless most hosts can be started and would take the run, without which the launch would fail.
    pub fn try_logins(&self, settings: Settings) -> Result<(), Failure> {
        let (mark, all) = (FolderMark::of(&settings.out), self.count_hosts());
        let hosts = (0..).map(HostId).zip(self.hosts.0.iter().map(|host| host.name.as_str()));
        let mut logins = Logins::open(self, hosts, &Query::Trial(Box::new(settings), mark));
        let (mut are_fit, mut why) = (BTreeMap::new(), Error::BadInput("no answer came".into()));
        let began = Instant::now();
        while are_fit.len() < all && began.elapsed() < LOGIN_TIMEOUT {
            if let Some((host, answer)) = logins.poll().filter(|(host, _)| !are_fit.contains_key(host)) {
                let answer = answer.map_err(Error::BadInput).and_then(|trial| of_host(host, trial));
                are_fit.insert(host, answer.map_err(|error| why = error).is_ok());
                if 2 * are_fit.values().filter(|&&is_fit| is_fit).count() > all {
                    return Ok(());
                }
            }
        }
        let help = "check --launch and the hosts file. Nothing has been removed";
        let report = miette!(help = help, "most hosts can't be started: {why}");
        Err(if let Error::Other(_) = why { Failure::Other(report) } else { Failure::BadInput(report) })
    }
}

fn of_host(host: HostId, trial: Result<(), Error>) -> Result<(), Error> {
    trial.map_err(|error| match error {
        Error::Other(why) => Error::Other(format!("{host}: {why}")),
        refusal => Error::BadInput(format!("{host}: {refusal}")),
    })
}
