//! Finds the ids that a run's disks remember among the parts of a shared store, for a host or a sequential run.
//!
//! A folder may come back as it was before a move, and a move to another file system can't be told from a copy. So a run takes its
//! ids along to each new default name, and parts that share an id have one last commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use warpsim_catalog::RunId;
use warpsim_model::Time;
use warpsim_store::{Error, SharedStore, Store};

use crate::Settings;
use crate::context::Context;
use crate::shared_ids::last_commits;
use crate::storage::shared_store::persist;

/// How many parts are listed at once. A store may have thousands, and each listing waits for a round trip.
const LISTINGS_AT_ONCE: usize = 16;
/// For how long in all a search waits for parts that are refused.
pub(super) const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);

/// What is looked for, where, and by whom.
pub(crate) struct FormerIds<'a> {
    pub ids: &'a BTreeSet<RunId>,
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
        last_commits(&self.read)
    }

    fn has(&self, id: &RunId) -> bool {
        self.read.iter().any(|(ids, _)| ids.contains(id))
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
            let needs = self.ids.iter().any(|id| !listing.has(id));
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

    /// Adds those that were found to the run's `own` part, unless a `--run-name` makes it another run.
    pub async fn take_along(&self, own: &Store, listing: &Listing) -> Result<(), Error> {
        let former = BTreeSet::from_iter(self.ids.iter().copied().filter(|id| listing.has(id)));
        if former.is_empty() || self.settings.has_run_name {
            return Ok(());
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
