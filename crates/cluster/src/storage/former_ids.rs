//! Finds the ids that a run's disks remember among the parts of a shared store, for a host or a sequential run.
//!
//! Hosts that were started by hand may be started again without having heard of a launcher, and the other way round. So a run that goes
//! to or from their empty name takes its id along, and parts that share an id have one last commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use warpsim_catalog::RunId;
use warpsim_model::Time;
use warpsim_store::{Error, SharedStore, Store};

use crate::Settings;
use crate::context::Context;
use crate::storage::shared_store::{persist, run_key};

/// How many parts are listed at once. A store may have thousands, and each listing waits for a round trip.
const LISTINGS_AT_ONCE: usize = 16;
/// For how long in all a search waits for parts that are refused.
pub(super) const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);

/// What is looked for, where, and by whom.
pub(crate) struct FormerIds<'a> {
    /// Each with whether only copies of folders remember it.
    pub ids: &'a BTreeMap<RunId, bool>,
    pub all: &'a SharedStore,
    pub settings: &'a Settings,
    /// A host waits out the store's failures. With none, each request is made once.
    pub host: Option<&'a Context>,
}

/// What has been found.
#[derive(Default)]
pub(crate) struct Listing {
    /// The ids and the last commit of each part that could be read. A `--run-name` makes a run another from here on, so it finds no commits.
    read: Vec<(BTreeSet<RunId>, Time)>,
    pub unread: Vec<(Store, Error)>,
}

impl Listing {
    /// For each id, the last commit in any part that it leads to, through ids that parts share. A run whose disks remember one
    /// of them has not lost its store, and announces nothing below that commit.
    pub fn last_commits(&self) -> BTreeMap<RunId, Time> {
        let (mut times, mut has_changed) = (BTreeMap::new(), true);
        while std::mem::take(&mut has_changed) {
            for (ids, last) in &self.read {
                let latest = ids.iter().filter_map(|id| times.get(id).copied()).fold(*last, Time::max);
                ids.iter().for_each(|&id| has_changed |= times.insert(id, latest) != Some(latest));
            }
        }
        times
    }

    fn count_parts_with(&self, id: &RunId) -> usize {
        self.read.iter().filter(|(ids, _)| ids.contains(id)).count()
    }
}

impl FormerIds<'_> {
    /// Lists all parts.
    pub async fn look_for(&self) -> Result<Listing, Error> {
        let (mut listing, mut failed) = (Listing::default(), Vec::new());
        let parts = ask(self.host, || self.all.runs()).await?;
        let answers = side_by_side(parts.iter().map(|part| self.read(part)).collect()).await;
        for (part, answer) in parts.into_iter().zip(answers) {
            match answer {
                Ok(found) => listing.read.push(found),
                Err(_) => failed.push(part),
            }
        }
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        for part in failed {
            let needs = self.ids.keys().any(|id| listing.count_parts_with(id) == 0);
            match ask_other_part(self.host, needs, deadline, || self.read(&part)).await {
                Ok(found) => listing.read.push(found),
                Err(error) => listing.unread.push((part, error)),
            }
        }
        Ok(listing)
    }

    async fn read(&self, part: &Store) -> Result<(BTreeSet<RunId>, Time), Error> {
        let last = if self.settings.has_run_name { None } else { part.checkpoints().await?.pop_last() };
        Ok((part.run_ids().await?, last.map_or(Time::ZERO, |last| last.time)))
    }

    /// Adds them to the run's `own` part, if either part has the empty name.
    pub async fn take_along(&self, own: &Store, listing: &Listing) -> Result<(), Error> {
        let mut former =
            BTreeSet::from_iter(self.ids.keys().copied().filter(|id| listing.count_parts_with(id) > 0));
        if former.is_empty() || self.settings.has_run_name {
            return Ok(());
        }
        let nameless = run_key(&self.settings.job, "");
        if self.settings.etcd_key != nameless {
            let part = self.all.to_read(&nameless);
            let theirs = match ask_other_part(self.host, true, Instant::now(), || part.run_ids()).await {
                Err(error) if error.may_pass() => return Err(error),
                answer => answer.unwrap_or_default(),
            };
            // A copy of a folder is a run of its own, if another path has taken the id already.
            former.retain(|id| theirs.contains(id) && !(self.ids[id] && listing.count_parts_with(id) > 1));
        }
        for &id in former.difference(&ask(self.host, || own.run_ids()).await?) {
            ask(self.host, || own.add_run_id(id)).await?;
        }
        Ok(())
    }
}

pub(super) async fn side_by_side<F: Future>(requests: Vec<F>) -> Vec<F::Output> {
    stream::iter(requests).buffered(LISTINGS_AT_ONCE).collect().await
}

async fn ask<T, F>(host: Option<&Context>, request: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    match host {
        Some(context) => persist(context, request).await,
        None => request().await,
    }
}

/// [Repeats](persist) a request if this run `needs` what it had under a former name. Otherwise one try is enough.
/// A part of a bucket that is refused may well be another user's, so that is waited out only until the `deadline`.
pub(super) async fn ask_other_part<T, F>(
    host: Option<&Context>,
    needs: bool,
    deadline: Instant,
    request: impl Fn() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let is_bucket = host.and_then(|context| context.shared.as_ref()).is_some_and(Store::is_bucket);
    let try_once = || async {
        match request().await {
            Err(error) if needs && (error.may_pass() || is_bucket && Instant::now() < deadline) => Err(error),
            answer => Ok(answer),
        }
    };
    ask(host, try_once).await?
}
