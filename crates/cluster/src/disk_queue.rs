//! Carries out the protocol's actions on the disk and the shared store, one at a time and in order.

use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::mpsc;
use warpsim_recovery::{Action, Input};
use warpsim_store::Store;

use crate::context::{Context, offload};

/// Works until the sender is dropped. Each action comes with whether it is for the shared store too.
pub(crate) async fn serve(
    context: Arc<Context>,
    folder: PathBuf,
    mut actions: mpsc::UnboundedReceiver<(Action, bool)>,
) {
    let list = async |store: &Store| {
        store.inventory(|damaged| context.notice(damaged)).await.map_err(|error| context.fail(error))
    };
    while let Some((action, is_shared)) = actions.recv().await {
        let stores = Vec::from_iter(context.shared.iter().filter(|_| is_shared).chain([&context.disk]));
        let answer = match (action, &context.shared) {
            (Action::ListDisk(epoch), _) => {
                list(&context.disk).await.ok().map(|disk| Input::DiskListed(epoch, disk))
            }
            (Action::ListStore(epoch), Some(shared)) => {
                list(shared).await.ok().map(|store| Input::StoreListed(epoch, store))
            }
            (Action::Record(commit), _) => {
                let (mut written, id) = (Ok(()), commit.checkpoint);
                for store in stores {
                    written = written.and(context.check_write(store.record(&commit).await));
                }
                Some(
                    written.map_or_else(|failure| Input::Failed(id.epoch, failure), |()| Input::Recorded(id)),
                )
            }
            (Action::Prune(_), _) if context.settings.keeps_checkpoints => None,
            (Action::Prune(retention), _) => {
                for store in stores {
                    store.prune(&retention).await.unwrap_or_else(|error| context.notice(error));
                }
                None
            }
            (Action::RememberEtcd(cluster), _) => {
                let (context, folder) = (context.clone(), folder.clone());
                let remember = move || match context.memory.remember(&cluster) {
                    Ok(()) => Ok(Input::EtcdRemembered(cluster)),
                    Err(error) => Err(context.fail(format!("can't write in {}: {error}", folder.display()))),
                };
                offload(remember).await.ok()
            }
            (action, _) => unreachable!("{action:?} is not for a disk"),
        };
        answer.into_iter().for_each(|input| context.tell(input));
    }
}
