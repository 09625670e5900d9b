//! The folders of other hosts that are on this host's disk, and that nobody is using. Their hosts may be down, or may no longer
//! see this disk, as when a shared folder has been restored on one machine.

use std::path::PathBuf;

use warpsim_catalog::Retention;
use warpsim_recovery::Plan;
use warpsim_run_folder::Lock;
use warpsim_store::Store;

use crate::context::{Context, offload};
use crate::{Folder, LOCK, saved_name};

/// The folders whose files a host has [taken over](Folder::store) under another number. No host would prune them otherwise.
pub(crate) struct FormerFolders(Vec<PathBuf>);

impl FormerFolders {
    pub async fn find(context: &Context) -> Self {
        let out = context.settings.out.clone();
        let folders = move || Folder::all(&out).into_iter().flatten().map(|(_, folder)| folder);
        Self(offload(move || folders().filter(|it| Folder::last_machine(it).is_none()).collect()).await)
    }

    /// Prunes them like this host's own, until they are empty or have a host again.
    pub async fn prune(&mut self, context: &Context, retention: &Retention) {
        for folder in std::mem::take(&mut self.0) {
            let (path, job) = (folder.clone(), saved_name(&context.settings.job));
            let open = move || {
                Folder::last_machine(&path).is_none().then(|| Store::existing(&path.join(job)).ok())?
            };
            if let Some(store) = offload(open).await
                && store.prune(retention).await.is_ok()
                && store.checkpoint_files().await.is_ok_and(|left| !left.is_empty())
            {
                self.0.push(folder);
            }
        }
    }
}

/// Gives this host links to their files, for a plan that lacks its last checkpoint. Returns whether it has gained any part of a
/// later one than the plan begins with.
pub(crate) async fn salvage(context: &Context, plan: &Plan) -> bool {
    let (out, job, me) = (context.settings.out.clone(), saved_name(&context.settings.job), context.me);
    let link_all = move || {
        let link = |folder: PathBuf| match Lock::try_take(&folder.join(LOCK), false)? {
            Some(idle) if idle.is_enforced => {
                Store::link_checkpoints(&folder.join(&job), &Folder::of(&out, me).join(&job))
            }
            _ => Ok(()),
        };
        for (_, folder) in Folder::all(&out).into_iter().flatten().filter(|(host, _)| *host != me) {
            link(folder).unwrap_or_else(|error| tracing::info!("an idle folder is passed over: {error}"));
        }
    };
    let later_files = async || {
        let files = context.disk.checkpoint_files().await.unwrap_or_default();
        files.iter().filter(|file| file.checkpoint.time > plan.start()).count()
    };
    let before = later_files().await;
    offload(link_all).await;
    later_files().await > before
}
