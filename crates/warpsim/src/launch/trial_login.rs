//! Finding out whether a launch can start its hosts, before anything is given up for it.

use std::collections::BTreeMap;
use std::time::Instant;

use miette::miette;
use warpsim_cluster::{Error, Settings};
use warpsim_recovery::HostId;
use warpsim_recovery::timeouts::LISTENING;

use super::Fleet;
use super::logins::Logins;
use super::protocol::Query;
use super::supervisor::LOGIN_TIMEOUT;
use crate::failure::Failure;
use crate::overwrite_order::FolderMark;

impl Fleet {
    /// Fails if any host would refuse the run, or if most can't be started.
    pub fn try_logins(&self, settings: Settings) -> Result<(), Failure> {
        let (mark, all) = (FolderMark::of(&settings.out), self.count_hosts());
        let hosts = (0..).map(HostId).zip(self.hosts.0.iter().map(|host| host.name.as_str()));
        let mut logins = Logins::open(self, hosts, &Query::Trial(Box::new(settings), mark));
        let (mut are_fit, mut why, began) = (BTreeMap::new(), "no answer came".to_owned(), Instant::now());
        let mut are_most_fit = false;
        while are_fit.len() < all && began.elapsed() < if are_most_fit { LISTENING } else { LOGIN_TIMEOUT } {
            if let Some((host, answer)) = logins.poll().filter(|(host, _)| !are_fit.contains_key(host)) {
                are_fit.insert(host, answer.is_ok());
                match answer {
                    Ok(Ok(())) => are_most_fit = 2 * are_fit.values().filter(|&&is_fit| is_fit).count() > all,
                    Ok(Err(error)) => return Err(refusal(host, error)),
                    Err(failure) => why = failure,
                }
            }
        }
        let help = "check --launch and the hosts file. Nothing has been removed";
        let failure = || Failure::BadInput(miette!(help = help, "most hosts can't be started: {why}"));
        are_most_fit.then_some(()).ok_or_else(failure)
    }
}

fn refusal(host: HostId, error: Error) -> Failure {
    let report = miette!(help = "nothing has been removed", "{host}: {error}");
    if let Error::Other(_) = error { Failure::Other(report) } else { Failure::BadInput(report) }
}
