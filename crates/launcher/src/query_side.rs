//! What answers a launcher's [`Query`] on each machine.

use std::io;
use std::path::Path;

use warpsim_cluster::{Error, Folder, Settings, build_hash};
use warpsim_files::outside as fs;
use warpsim_model::Time;
use warpsim_transport::Secret;

use super::control_socket::{Purpose, stop_other_launches};
use super::forwarding::{self, ForwardingNote};
use super::holdings::{Offer, Transfer};
use super::protocol::{Query, decode, encode};
use crate::failure::{Failure, While};
use crate::overwrite_order::FolderMark;
use crate::records::{self, Stores};
use crate::{console, directory, overwrite};

pub fn answer_query() -> Result<(), Failure> {
    say(&build_hash().while_("reading this program")?);
    let mut lines = io::stdin().lines().map_while(Result::ok);
    match lines.next().as_deref().and_then(decode) {
        Some(Query::Trial(settings, mark)) => {
            say(&try_host(&settings, mark).map_err(|failure| Error::from(failure).named()))
        }
        Some(Query::GiveUp { settings, order }) => {
            let keeps_checkpoints = order.is_none() || order != crate::set_aside::order_in(&settings.out);
            say(&overwrite::give_up(&settings.out, &settings.job, keeps_checkpoints).is_ok())
        }
        Some(Query::Recall { out, name, by, heir_of, note }) => {
            let places = recall(&out, &name, Purpose::Recall { by, heir_of })?;
            let moved_to = ForwardingNote::read(&out, &name, note.after).places;
            let offer = Offer::of(&places, Time::ZERO);
            // A disk that can't be written must still hand over its files.
            let left = ForwardingNote { after: note.after.max(offer.recorded), ..note }.leave(&out, &name);
            say(&Transfer::Offer(Offer { moved_to, has_note: left.is_ok(), ..offer }));
            while let Some(Transfer::Want(files)) = lines.next().as_deref().and_then(decode) {
                if files.is_empty() {
                    say(&Transfer::Offer(Offer::of(&places, Time::ZERO)));
                }
                files.into_iter().for_each(|id| say(&Transfer::of_file(id, &places)));
            }
        }
        None => eprintln!("the command in --launch must pass standard input on"),
    }
    Ok(())
}

fn say(answer: &impl serde::Serialize) {
    console::print(encode(answer).trim_end());
}

/// Returns whether the job is new to this machine.
fn try_host(settings: &Settings, launchers_folder: Option<FolderMark>) -> Result<bool, Failure> {
    // The launcher has judged its own folder, and holds its locks.
    if launchers_folder.is_none() || launchers_folder != FolderMark::of(&settings.out) {
        overwrite::Successor::enter(&settings.out, &settings.job)?;
        overwrite::try_disk(&settings.out, &settings.job)?;
    }
    for file in settings.job.large_files.values() {
        let file: &Path = file.as_ref();
        let open = fs::open(file);
        open.map_err(|error| Error::of_path(format_args!("can't read {}", file.display()), &error))?;
    }
    records::runtime()?.block_on(settings.try_services())?;
    Ok(!overwrite::has_run_of(&settings.out, &settings.job))
}

/// Stops the hosts of this launcher's earlier starts, and opens the checkpoints. Any other launcher's hosts have taken the machine
/// over. They are left running, but their commits count like any others.
fn recall(out: &Path, name: &str, purpose: Purpose) -> Result<Vec<Stores>, Failure> {
    directory::require_own(out)?;
    Folder::all(out).while_("listing the hosts' folders")?;
    stop_other_launches(out, &Secret::generate(), purpose);
    Ok(forwarding::folders(out, name).filter_map(|folder| Stores::in_folder(&folder).ok()).collect())
}
