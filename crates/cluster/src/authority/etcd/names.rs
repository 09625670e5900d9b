//! The keys of one scenario's runs in etcd, and which of them holds a given run.

use std::collections::BTreeSet;

use warpsim_catalog::RunId;
use warpsim_model::Time;
use warpsim_recovery::RunState;

use super::api::{Entry, Range, Transaction};
use super::grpc::{Answer, Connection};
use crate::shared_ids::last_commits;

/// What a key held when it was read.
pub(super) struct Value {
    pub key: String,
    pub state: RunState,
    revision: i64,
}

impl Value {
    pub async fn read(etcd: &Connection, key: &str) -> Answer<Self> {
        let Some(entry) = etcd.call(Range::one(key)).await?.entries.pop() else {
            return Ok(Self { key: key.into(), state: RunState::default(), revision: 0 });
        };
        Self::of(entry).ok_or_else(|| format!("{key} holds something that is not a run's state").into())
    }

    fn of(Entry { key, mod_revision, value }: Entry) -> Option<Self> {
        let (key, state) = (String::from_utf8(key).ok()?, serde_json::from_slice(&value).ok()?);
        Some(Self { key, state, revision: mod_revision })
    }

    /// Fails if the key has changed since it was read.
    pub async fn replace(&mut self, etcd: &Connection, next: RunState) -> Answer<()> {
        if !etcd
            .call(Transaction::swap(&self.key, self.revision, serde_json::to_vec(&next)?))
            .await?
            .succeeded
        {
            return Err("another leader wrote at the same moment".into());
        }
        self.state = next;
        Ok(())
    }

    /// The same build's runs under other names in the scenario's `folder`.
    async fn others(&self, etcd: &Connection, folder: &str) -> Answer<Vec<Self>> {
        let build = &self.key[self.key.rfind('/').unwrap_or(0)..];
        let all = etcd.call(Range::under(folder)).await?.entries.into_iter().filter_map(Self::of);
        Ok(all.filter(|it| it.key.ends_with(build) && it.key != self.key && it.state.number > 0).collect())
    }

    /// From a name to the value that has one of the run's `ids`, if any has. If it `may_write`, the name keeps that id, so that it
    /// leads there when no disk remembers it.
    pub async fn follow(
        mut self,
        etcd: &Connection,
        folder: &str,
        mut ids: BTreeSet<RunId>,
        may_write: bool,
    ) -> Answer<Self> {
        let has_run = self.state.number > 0;
        ids.extend(self.state.former_ids.iter().filter(|_| !has_run));
        if ids.is_empty() || has_run && ids.contains(&self.state.run) {
            return Ok(self);
        }
        let homes = self.others(etcd, folder).await?.into_iter().filter(|it| ids.contains(&it.state.run));
        let Some(home) = homes.max_by_key(|it| it.state.last_commit()) else { return Ok(self) };
        let mut pointer = self.state.clone();
        if pointer.former_ids.insert(home.state.run) && may_write {
            self.replace(etcd, pointer).await?;
        }
        Ok(home)
    }

    /// The last commit under any other name that shares an id with this one.
    pub async fn last_commit_elsewhere(&self, etcd: &Connection, folder: &str) -> Answer<Time> {
        let ids = |state: &RunState| state.former_ids.iter().copied().chain([state.run]).collect();
        let others = self.others(etcd, folder).await?;
        let names = others.iter().map(|other| (ids(&other.state), other.state.last_commit()));
        Ok(last_commits(&Vec::from_iter(names.chain([(ids(&self.state), Time::ZERO)])))[&self.state.run])
    }
}
