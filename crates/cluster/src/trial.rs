//! Finding out whether a run can use its `--store` and its `--etcd`, before anything is given up for it.

use std::time::Duration;

use tokio::time::timeout;
use warpsim_model::Time;
use warpsim_recovery::Proposal;

use crate::authority::Etcd;
use crate::{Error, Settings};

const STORE_LIMIT: Duration = Duration::from_secs(60);
const ETCD_LIMIT: Duration = Duration::from_secs(10);

impl Settings {
    /// Fails unless the store can be written and the etcd can be read now, and neither is past `--until`. It waits out no outage.
    pub async fn try_services(&self) -> Result<(), Error> {
        if let Some(store) = self.own_store()? {
            let written = timeout(STORE_LIMIT, store.probe_by_writing()).await;
            let written = written.map_err(Error::other).and_then(|written| written.map_err(Error::other));
            written.map_err(|why| Error::Other(format!("can't write in --store: {why}")))?;
            self.require_not_past("--store", store.inventory(drop).await.map_err(Error::other)?.recorded)?;
        }
        if self.etcd.is_empty() {
            return Ok(());
        }
        let (etcd, mut why) = (Etcd::new(self)?, String::new());
        // Each failure moves on to another member.
        for _ in &self.etcd {
            match etcd.propose(&Proposal::Read, ETCD_LIMIT).await {
                Ok(state) => {
                    return self.require_not_past("--etcd", state.last_commit());
                }
                Err(failure) => why = failure,
            }
        }
        Err(Error::Other(format!("can't use --etcd: {why}")))
    }

    /// A run in an empty folder would refuse such a commit.
    fn require_not_past(&self, place: &str, committed: Time) -> Result<(), Error> {
        match self.options.until.filter(|&until| until < committed) {
            Some(until) => Err(Error::BadInput(format!(
                "{place} has a commit of this run at {committed}, past --until {until}: give --run-name to make this another run"
            ))),
            None => Ok(()),
        }
    }
}
