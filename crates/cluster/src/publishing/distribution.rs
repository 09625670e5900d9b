//! How the files of a run that is over spread among its hosts.
//!
//! A folder with `result.json` has the tables too. But those may be large, and sending them from one
//! host to a hundred could take longer than the run. So some hosts fetch all the files, and the rest
//! [wait for that](crate::ending::keepers), and then only learn who has them.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use tokio::task::JoinHandle;
use tokio::time::timeout;
use warpsim_recovery::{HostId, Input, Plan, timeouts};
use warpsim_store::is_absent;

use crate::bulk;
use crate::bulk::Request;
use crate::context::{Context, Event, offload};
use crate::ending::keepers::Verdict;
use crate::publishing::transfer::{self, Failure, cannot_hand_on};
use crate::storage::hangs;
use crate::{Completion, Error, Folder, Publication, PublicationWriter, Status};

/// How many hosts get the files, however large.
const KEEPERS: usize = 3;
/// Further hosts get the files too, as long as their copies of the tables add up to no more than this many bytes.
const TABLE_BUDGET: u64 = 8 << 20;

/// Publishes here with `write`, which has so many bytes to sum up, and then lets the protocol tell all hosts.
///
/// If that is overdue, another epoch computes the result again. This try goes on meanwhile, and the first to finish wins.
pub(crate) async fn publish(
    context: Arc<Context>,
    plan: Arc<Plan>,
    bytes: u64,
    write: impl FnOnce() -> Result<(), String> + Send + 'static,
) {
    let here = context.clone();
    let mut publish = pin!(offload(move || {
        // Another host in this folder may have published meanwhile, and what its user has done since must stay.
        if Publication::is_in(&here.settings.out)
            && let Err(why) = read_files(&here, Publication::read)
            && leave_if_over(&here, &why)
        {
            return Err(Error::other(why));
        }
        set_changed_files_aside(&here);
        write().map_err(Error::Other)?;
        let advise = |why| {
            leave_if_over(&here, &why);
            Error::Other(format!("{}; move it away", cannot_hand_on(&here.settings.out, &why)))
        };
        show_published(&here, read_files(&here, Publication::read).map_err(advise)?)
    }));
    let task = "write the run's files";
    let in_time = hangs::limit_waiting(&context, task, bytes, &mut publish);
    let published = match context.say_if_slow(format!("{} to {task}", context.me), in_time).await {
        Ok(published) => published,
        Err(hung) => {
            context.raise(Event::PublishingHangs(hung.blame(&context)));
            publish.await
        }
    };
    match published {
        Ok(mut completion) => {
            tracing::info!("published");
            let members = plan.members.iter().map(|member| member.host).take(completion.quota());
            completion.fetchers.extend(members.filter(|&host| host != context.me));
            completion
                .fetchers
                .extend(plan.further_holders(&[&[context.me][..], &completion.fetchers].concat()));
            completion.fetchers.iter().for_each(|&host| context.keepers.note_progress(host));
            context.tell(Input::Published(completion.to_bytes()));
        }
        Err(error) => context.raise(Event::Fatal(error)),
    }
}

/// Makes room for a result that has been computed again, since no host had a sound copy for the launcher. A change may be the
/// user's, so the file only gets another name. In the launcher's own folder the result has arrived, and nothing is moved.
fn set_changed_files_aside(context: &Context) -> Option<()> {
    let out = &context.settings.out;
    let is_hosts_own =
        context.has_launcher && context.hands_on_files && is_absent(&Folder::launchers_secret(out));
    while is_hosts_own && Publication::is_in(out) && (context.confirm_claim)().is_ok() {
        let (path, aside) = Publication::set_changed_file_aside(out)?;
        context.notice(format!(
            "{}: its {path} had changed, so it is now {aside}, and is written again",
            context.me
        ));
    }
    None
}

/// Shows the files that were in this host's folder when it started. If they are no longer as they were published, it says so
/// and goes on as if it had none: another host's copy is used, or they are computed again.
pub(crate) fn find_published(context: &Context) -> Result<Option<Completion>, Error> {
    let out = &context.settings.out;
    if !Publication::is_in(out) {
        return Ok(None);
    }
    let files = read_files(context, Publication::read_checked)
        .inspect_err(|why| context.notice(format!("{}: {}", context.me, cannot_hand_on(out, why))));
    files.ok().map(|files| show_published(context, files)).transpose()
}

/// Reads the files in this host's folder with `read`. If nobody else needs them, the verdict is enough, whatever its user
/// has done to the rest.
fn read_files(context: &Context, read: fn(&Path) -> io::Result<Publication>) -> io::Result<Publication> {
    let out = &context.settings.out;
    if context.hands_on_files {
        return read(out);
    }
    Publication::read(out).or_else(|why| Publication::is_in(out).then(Publication::default).ok_or(why))
}

/// Ends a host that was started by hand, if its folder has the verdict but the files can't be handed on. The change may be
/// its user's, so the run is over there all the same. A launcher needs the files, so its hosts go on. Returns
/// whether it leaves.
fn leave_if_over(context: &Context, why: &io::Error) -> bool {
    let out = &context.settings.out;
    let leaves = !context.has_launcher && Publication::is_in(out) && (context.confirm_claim)().is_ok();
    if leaves {
        context.notice(cannot_hand_on(out, why));
        context.raise(Event::OverAndChanged);
    }
    leaves
}

/// Shows the files that are published in this host's folder.
fn show_published(context: &Context, files: Publication) -> Result<Completion, Error> {
    (context.confirm_claim)()?;
    let (summary, table_bytes) = (files.without_tables(), files.table_bytes());
    context.raise(Event::Show(Status::Files(files)));
    context.keepers.note_synced([context.me]);
    Ok(Completion { keepers: vec![context.me], fetchers: Vec::new(), summary, table_bytes })
}

/// Looks for the run's result in this host's folder, which it may share with the host that published. Failing that, it
/// uses the completion that the host was `told` of before it restarted: by now the keepers have had time to offer their
/// files.
pub(crate) fn look_for_result(context: Arc<Context>, told: Option<Completion>) -> JoinHandle<()> {
    let look = move || {
        // The verdict is looked for first, so that one which comes meanwhile is not taken for a changed one.
        let files = Publication::is_in(&context.settings.out)
            .then(|| read_files(&context, Publication::read_checked))
            .and_then(|files| files.inspect_err(|why| _ = leave_if_over(&context, why)).ok());
        if let Some(found) = files.and_then(|files| show_published(&context, files).ok()).or(told) {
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

    /// Publishes here too, if this host is to have the files, and otherwise waits until others have. The `source` stays
    /// up meanwhile.
    pub(crate) async fn fetch_files(mut self, context: Arc<Context>, source: HostId) {
        match self.fetch_or_wait(&context, source).await {
            Ok(()) => context.tell(Input::Published(self.to_bytes())),
            Err(Failure::Disk(error)) => {
                _ = context.fail(format!("writing the result in {}: {error}", context.settings.out.display()))
            }
            // The launcher sees to the files, and then leaves no host that a guest could go on with.
            Err(Failure::Sender)
                if context.has_launcher && context.config.guests.contains_key(&context.me) =>
            {
                context.tell(Input::Published(self.to_bytes()))
            }
            Err(Failure::Sender) => {
                context.keepers.note_failure(context.me);
                context.notice("the run is over, but its files could not be fetched, so this host goes on");
                context.tell(Input::FetchFailed);
            }
        }
    }

    async fn fetch_or_wait(&mut self, context: &Context, source: HostId) -> Result<(), Failure> {
        let (me, all, out) = (context.me, context.config.locations.len(), context.settings.out.clone());
        let others = self.keepers.iter().chain(&self.fetchers).filter(|&&host| host != source && host != me);
        let mut sources = Vec::from_iter([&source].into_iter().chain(others).take(KEEPERS + 1).copied());
        let mut is_keeper = me.index() < self.quota() || self.fetchers.contains(&me);
        let is_relied_on = is_keeper && context.hands_on_files;
        let found = offload(move || own_copy(&out, is_relied_on)).await;
        transfer::confirm_claim(context).await.map_err(Failure::Disk)?;
        // The changes may be its user's, so they stay, but this host is no keeper.
        if let Some(Err(_)) = found {
            return Ok(());
        }
        let has_files = found.is_some();
        while !is_keeper {
            if has_files || context.current_config().is_spread_out(self.keepers.iter().copied()) {
                return Ok(());
            }
            let verdict = await_verdict(context, *sources.first().ok_or(Failure::Sender)?);
            match context.say_if_slow("other hosts to copy the run's files".into(), verdict).await {
                Some(Verdict::Leave(keepers)) => {
                    self.keepers = keepers;
                    return Ok(());
                }
                Some(Verdict::StandIn) => is_keeper = true,
                None => _ = sources.remove(0),
            }
        }
        if !has_files {
            context.keepers.note_progress(me);
            self.fetch(context, &sources).await?;
        }
        if !self.keepers.contains(&me) {
            self.keepers.push(me);
        }
        context.keepers.note_synced(self.keepers.iter().copied());
        // If all hosts get the files, none is waiting to hear of it.
        if self.quota() < all {
            _ = timeout(timeouts::TRANSFER, bulk::ask(context, sources[0], Request::Kept, &[])).await;
        }
        Ok(())
    }

    /// Publishes here what the first of the `sources` that can sends.
    async fn fetch(&self, context: &Context, sources: &[HostId]) -> Result<(), Failure> {
        transfer::confirm_claim(context).await.map_err(Failure::Disk)?;
        if self.table_bytes == 0 {
            let (out, summary) = (context.settings.out.clone(), self.summary.clone());
            let write = move || PublicationWriter::begin(summary, &out)?.finish();
            return transfer::on_disk(context, 0, write).await;
        }
        for &keeper in sources {
            let fetch = async {
                let link = bulk::open(context, keeper, Request::Publication).await;
                transfer::receive(link.map_err(|_| Failure::Sender)?, context).await
            };
            match context.say_if_slow(format!("the run's files to be copied from {keeper}"), fetch).await {
                Err(Failure::Sender) => {}
                fetched => return fetched,
            }
        }
        Err(Failure::Sender)
    }
}

/// The files that a follower has already, if it has the verdict. All their bytes are checked only if others will rely on
/// them, since a hundred hosts may share the folder.
pub(crate) fn own_copy(out: &Path, is_relied_on: bool) -> Option<io::Result<Publication>> {
    let read = if is_relied_on { Publication::read_checked } else { Publication::read };
    Publication::is_in(out).then(|| read(out))
}

/// Waits for a keeper's verdict on this host. There is none if the keeper is lost, or fails to get the files.
async fn await_verdict(context: &Context, keeper: HostId) -> Option<Verdict> {
    let mut link = bulk::open(context, keeper, Request::Verdict).await.ok()?;
    loop {
        if let Some(verdict) = timeout(timeouts::TABLE_CHUNK, link.receive_value()).await.ok()?.ok()? {
            return Some(verdict);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use warpsim_run_folder::{Draft, JOB};

    use super::*;

    #[test]
    fn a_copy_that_others_rely_on_is_checked_where_no_receipt_reaches() {
        let out = tempfile::tempdir().unwrap();
        std::fs::write(out.path().join(JOB), "{}").unwrap();
        let mut draft = Draft::for_verdict(out.path()).unwrap();
        std::fs::write(draft.tables().unwrap().join("a.parquet"), vec![0; 17 << 20]).unwrap();
        draft.add_table("a.parquet").unwrap();
        ["summary.txt", "run.json", "result.json"].iter().for_each(|name| draft.write(name, b"{}").unwrap());
        draft.publish().unwrap();
        assert!(own_copy(out.path(), true).unwrap().is_ok());
        warpsim_store::own::overwrite(&out.path().join("tables/a.parquet"))
            .unwrap()
            .write_all(b"rot")
            .unwrap();
        assert!(own_copy(out.path(), true).unwrap().is_err());
    }
}
