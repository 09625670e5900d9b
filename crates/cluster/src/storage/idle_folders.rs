//! The folders of other hosts that are on this host's disk, and that nobody is using. Their hosts may be down, or may no longer
//! see this disk, as when a shared folder has been restored on one machine.

use std::path::PathBuf;

use warpsim_recovery::Plan;
use warpsim_run_folder::Lock;
use warpsim_store::{Store, own};

use crate::context::{Context, offload};
use crate::run_folder::folder::STORE_LEVELS;
use crate::{Folder, LOCK, saved_name};

/// Gives this host links to their files, for a plan that lacks its last checkpoint. Returns whether it has gained any part of a
/// later one than the plan begins with.
pub(crate) async fn salvage(context: &Context, plan: &Plan) -> bool {
    let (out, job, me) = (context.settings.out.clone(), saved_name(&context.settings.job), context.me);
    let link_all = move || {
        let link = |folder: PathBuf| {
            own::require(&folder, STORE_LEVELS)?;
            match Lock::try_take(&folder.join(LOCK), false)? {
                Some(idle) if idle.is_enforced => {
                    Store::link_checkpoints(&folder.join(&job), &Folder::of(&out, me).join(&job))
                }
                _ => Ok(()),
            }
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
