//! Finding out whether a launch can start its hosts, before anything is set aside for it, and undoing that if it fails all the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use miette::miette;
use warpsim_cluster::{Error, Settings, say_if_slow};
use warpsim_recovery::HostId;
use warpsim_recovery::timeouts::LISTENING;

use super::Fleet;
use super::kept_command::LOGIN_TIMEOUT;
use super::logins::Logins;
use super::protocol::{Query, encode};
use crate::console;
use crate::failure::{Failure, stopped_by_signal};
use crate::overwrite_order::FolderMark;
use crate::preemption::StopSignals;

const GIVING_UP: Duration = Duration::from_secs(15);
const GIVING_UP_URGENTLY: Duration = Duration::from_secs(4);

impl Fleet {
    /// Fails if any host would refuse the run, or if most can't be started. Returns whether every machine has said that it
    /// has nothing of this run.
    pub fn try_logins(&self, settings: Settings, signals: &StopSignals) -> Result<bool, Failure> {
        let (mark, all) = (FolderMark::of(&settings.out), self.count_hosts());
        let mut logins = self.ask_all(&Query::Trial(Box::new(settings), mark));
        let (mut are_fit, mut why, began) = (BTreeMap::new(), "no answer came".to_owned(), Instant::now());
        let (mut are_most_fit, mut new_to_it) = (false, 0);
        let _slow =
            say_if_slow("all hosts to say whether they can start".into(), |text| console::warn(&text));
        while are_fit.len() < all && began.elapsed() < if are_most_fit { LISTENING } else { LOGIN_TIMEOUT } {
            if signals.strongest().is_some() {
                return Err(stopped_by_signal(None));
            }
            if let Some((host, answer)) = logins.poll().filter(|(host, _)| !are_fit.contains_key(host)) {
                are_fit.insert(host, answer.is_ok());
                match answer {
                    Ok(Ok::<bool, _>(is_new)) => {
                        new_to_it += usize::from(is_new);
                        are_most_fit = 2 * are_fit.values().filter(|&&is_fit| is_fit).count() > all;
                    }
                    Ok(Err(error)) => return Err(refusal(host, error)),
                    Err(failure) => why = failure,
                }
            }
        }
        let help = "check --launch and the hosts file. Nothing has been removed";
        let failure = || Failure::BadInput(miette!(help = help, "most hosts can't be started: {why}"));
        are_most_fit.then_some(new_to_it == all).ok_or_else(failure)
    }

    /// Has each machine put its former run back. One that does not answer does so when that run's host next starts there.
    pub fn give_up(&self, settings: Settings, order: Option<u64>, signals: &StopSignals) {
        let _slow = say_if_slow("the hosts to put the former run back".into(), |text| console::warn(&text));
        let mut logins = self.ask_all(&Query::GiveUp { settings: Box::new(settings), order });
        let (mut done, began) = (BTreeSet::new(), Instant::now());
        while done.len() < self.count_hosts()
            && began.elapsed() < if signals.is_urgent() { GIVING_UP_URGENTLY } else { GIVING_UP }
        {
            done.extend(logins.poll::<bool>().map(|(host, _)| host));
        }
    }

    fn ask_all(&self, query: &Query) -> Logins<'_> {
        let query = Arc::<str>::from(encode(query));
        Logins::open(self.count_hosts(), move |host, is_for_shell| {
            (self.program_on(host, is_for_shell), query.clone())
        })
    }
}

fn refusal(host: HostId, error: Error) -> Failure {
    let report = miette!(help = "nothing has been removed", "{host}: {error}");
    if let Error::Other(_) = error { Failure::Other(report) } else { Failure::BadInput(report) }
}
