//! How the files of a run that is over spread among its hosts.
//!
//! A folder with `result.json` has the tables too. But those may be large, and sending them from one
//! host to a hundred could take longer than the run. So some hosts fetch all the files, and the rest
//! only learn who does.

use std::sync::Arc;

use tokio::task::JoinHandle;
use warpsim_recovery::{HostId, Input, Plan};

use crate::bulk::{self, Request};
use crate::context::{Context, Event, offload};
use crate::transfer::{self, Failure};
use crate::{Completion, Error, Publication, PublicationWriter, Status};

/// How many hosts get the files, however large.
const KEEPERS: usize = 3;
/// Further hosts get the files too, as long as their copies of the tables add up to no more than this many bytes.
const TABLE_BUDGET: u64 = 8 << 20;

/// Publishes here with `write`, and then lets the protocol tell all hosts.
pub(crate) async fn publish(
    context: Arc<Context>,
    plan: Arc<Plan>,
    write: impl FnOnce() -> Result<(), String> + Send + 'static,
) {
    let here = context.clone();
    let publish = offload(move || write().map_err(Error::Other).and_then(|()| show_published(&here)));
    match context.say_if_slow(format!("{} to write the run's files", context.me), publish).await {
        Ok(mut completion) => {
            tracing::info!("published");
            let members = plan.members.iter().map(|member| member.host).take(completion.quota());
            completion.keepers.extend(members.filter(|&host| host != context.me));
            context.tell(Input::Published(completion.to_bytes()));
        }
        Err(error) => context.raise(Event::Fatal(error)),
    }
}

/// Shows the files that are published in this host's folder.
pub(crate) fn show_published(context: &Context) -> Result<Completion, Error> {
    let files = Publication::read(&context.settings.out).map_err(Error::other)?;
    (context.confirm_claim)()?;
    let (summary, table_bytes) = (files.without_tables(), files.table_bytes());
    context.raise(Event::Show(Status::Files(files)));
    Ok(Completion { keepers: vec![context.me], summary, table_bytes })
}

/// Looks for the run's result in this host's folder, which it may share with the host that published. Failing that, it
/// uses the completion that the host was `told` of before it restarted: by now the keepers have had time to offer their
/// files.
pub(crate) fn look_for_result(context: Arc<Context>, told: Option<Completion>) -> JoinHandle<()> {
    let look = move || {
        if let Some(found) = show_published(&context).ok().or(told) {
            context.tell(Input::Published(found.to_bytes()));
        }
    };
    tokio::task::spawn_blocking(look)
}

impl Completion {
    /// How many hosts are to have the files. They are the first in the hosts file, since users look on host 0.
    fn quota(&self) -> usize {
        KEEPERS + (TABLE_BUDGET / self.table_bytes.max(1)) as usize
    }

    /// Publishes here too, if this host is to have the files. The `source` stays up meanwhile.
    pub(crate) async fn fetch_files(self, context: Arc<Context>, source: HostId) {
        let (out, summary) = (context.settings.out.clone(), self.summary.clone());
        let confirm_claim = context.confirm_claim.clone();
        if let Err(error) = offload(move || confirm_claim()).await {
            return context.raise(Event::Fatal(error));
        }
        let is_keeper = context.me.index() < self.quota() || self.keepers.contains(&context.me);
        let folder = out.clone();
        let mut fetched = if is_keeper && !offload(move || Publication::is_in(&folder)).await {
            Err(Failure::Sender)
        } else {
            Ok(())
        };
        if fetched.is_err() && self.table_bytes == 0 {
            fetched = offload(move || PublicationWriter::begin(summary, &out)?.finish())
                .await
                .map_err(Failure::Disk);
        }
        let others = self.keepers.iter().filter(|&&keeper| keeper != source && keeper != context.me);
        for &keeper in [&source].into_iter().chain(others).take(KEEPERS) {
            if matches!(fetched, Err(Failure::Sender)) {
                let fetch = async {
                    let link = bulk::open(&context, keeper, Request::Publication).await;
                    transfer::receive(link.map_err(|_| Failure::Sender)?, &context).await
                };
                fetched =
                    context.say_if_slow(format!("the run's files to be copied from {keeper}"), fetch).await;
            }
        }
        match fetched {
            Ok(()) => context.tell(Input::Published(self.to_bytes())),
            Err(Failure::Disk(error)) => {
                _ = context.fail(format!("writing the result in {}: {error}", context.settings.out.display()))
            }
            Err(Failure::Sender) => {
                context.notice("the run is over, but its files could not be fetched, so this host goes on");
                context.tell(Input::FetchFailed);
            }
        }
    }
}
