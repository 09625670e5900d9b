//! Reads this host's files again and again, and replaces those that have been damaged with other hosts' copies. The leader does
//! the same for a shared store. A file that can't be replaced is passed over.
//!
//! A piece is not otherwise read until the tables are merged, so its copies could rot one by one, unnoticed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use warpsim_catalog::{CheckpointId, Commit};
use warpsim_recovery::{Failure, HostId, timeouts};
use warpsim_store::{DataFile, Entry, Error, FileId, Store};

use crate::bulk;
use crate::bulk::Request;
use crate::context::{Context, offload};
use crate::storage::shared_store::persist;
use crate::storage::{hangs, packs, record_transfer, replication, retries};

/// How much is read at most, once the head start is over.
const BYTES_A_SECOND: f64 = (8 << 20) as f64;
/// A smaller file counts as this large, since it takes a seek.
const LEAST_BYTES: u64 = 128 << 10;
/// So much is read without a pause when a host starts, since nothing has watched its disk while it was down.
const HEAD_START: u64 = 64 << 20;

struct Scrubber<'a> {
    context: &'a Context,
    /// This host's disk, or the shared store.
    store: &'a Store,
    /// The host that had the last copy that was wanted. It may well have the next.
    donor: Option<HostId>,
    /// The files that no host had a sound copy of.
    given_up: BTreeSet<Entry>,
    /// The pieces that could not be read in the last pass.
    suspects: BTreeSet<Entry>,
}

enum SoundCopy {
    File(DataFile),
    Record(Commit),
}

/// Holds a host's first commit back until the pieces and records of the head start are sound.
pub(crate) async fn await_head_start(context: &Context) {
    let is_past = &context.scrub.is_past_head_start;
    _ = timeout(timeouts::SCRUB_HEAD_START, is_past.subscribe().wait_for(|&is| is)).await;
    is_past.send_replace(true);
}

/// Works for as long as the host does.
pub(crate) async fn run(context: Arc<Context>) {
    let stores = [&context.disk].into_iter().chain(&context.shared);
    let retries = join_all(stores.map(|store| retries::run(&context, store, BYTES_A_SECOND)));
    tokio::join!(scrub_disk(&context), scrub_shared_store(&context), retries, packs::merge(&context));
}

async fn scrub_shared_store(context: &Context) {
    let Some(store) = &context.shared else { return };
    let mut scrubber = Scrubber::new(context, store);
    let leads = || context.scrub.plan.borrow().as_ref().is_some_and(|plan| plan.leader == context.me);
    loop {
        sleep(timeouts::SCRUB).await;
        let entries = if leads() { store.entries().await.unwrap_or_default() } else { Vec::new() };
        for entry in entries {
            if leads() {
                pause_after(scrubber.check(entry).await.max(LEAST_BYTES)).await;
            }
        }
    }
}

async fn pause_after(bytes: u64) {
    sleep(Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND)).await;
}

async fn scrub_disk(context: &Context) {
    let Context { disk, scrub, .. } = context;
    let (mut scrubber, mut read) = (Scrubber::new(context, disk), 0);
    loop {
        // A disk that can't be listed is found out by the next view change.
        let entries = hangs::limit(context, "list its files", 0, disk.entries()).await;
        for entry in entries.into_iter().flatten().flatten() {
            if read >= HEAD_START || matches!(entry, Entry::File(FileId::Checkpoint(_))) {
                scrub.is_past_head_start.send_replace(true);
            }
            let bytes = scrubber.check(entry).await.max(LEAST_BYTES);
            read += bytes;
            if *scrub.is_past_head_start.borrow() {
                pause_after(bytes).await;
            }
        }
        scrub.is_past_head_start.send_replace(true);
        sleep(timeouts::SCRUB).await;
    }
}

impl<'a> Scrubber<'a> {
    fn new(context: &'a Context, store: &'a Store) -> Self {
        Self { context, store, donor: None, given_up: BTreeSet::new(), suspects: BTreeSet::new() }
    }

    fn is_of_disk(&self) -> bool {
        std::ptr::eq(self.store, &self.context.disk)
    }

    /// Reads a file, and mends it if need be. Returns its size.
    async fn check(&mut self, entry: Entry) -> u64 {
        let (context, store) = (self.context, self.store);
        if self.given_up.contains(&entry) && store.passes_over(entry) {
            return 0;
        }
        let task = format!("read {}", store.name_of(entry));
        let size = hangs::limit(context, &task, 0, store.size_of(entry)).await.unwrap_or(0);
        match hangs::limit(context, &task, size, store.reread(entry)).await {
            Ok(Err(error @ (Error::Damaged(_) | Error::Unreadable(..)))) => self.mend(entry, error).await,
            Err(hung) => self.mend(entry, Error::Unreadable(store.name_of(entry), hung.into())).await,
            // It is sound, or has been pruned, or is not to blame.
            Ok(_) => _ = self.suspects.remove(&entry),
        }
        size
    }

    async fn mend(&mut self, entry: Entry, error: Error) {
        let (context, store) = (self.context, self.store);
        let copy = self.find_copy(entry).await;
        if !context.keeps_folder().await {
            return;
        }
        let written = match &copy {
            Ok(Some(SoundCopy::File(file))) => {
                let put = async {
                    if self.is_of_disk() {
                        store.put(file).await
                    } else {
                        persist(context, || store.put(file)).await
                    }
                };
                replication::write(context, store, file, put).await.is_ok()
            }
            Ok(Some(SoundCopy::Record(commit))) => {
                let task = format!("write {}", store.name_of(entry));
                matches!(hangs::limit(context, &task, 0, store.record(commit)).await, Ok(Ok(())))
            }
            Ok(None) | Err(_) => false,
        };
        if written {
            self.suspects.remove(&entry);
            let whose = if context.shared.is_none() { "another host's" } else { "a sound" };
            return context.notice(format!("{error}; it has been replaced with {whose} copy"));
        }
        let is_last_copy = matches!(copy, Ok(None));
        match (entry, &error) {
            // Without it the run goes back to before the piece, so its fault first gets time to pass.
            (Entry::File(FileId::Piece(_)), Error::Unreadable(..)) if self.suspects.insert(entry) => {}
            (Entry::File(id), _) => {
                replication::pass_over(context, store, id, &error);
                context.scrub.has_passed_over.notify_one();
            }
            (Entry::Record(checkpoint), Error::Damaged(_)) if is_last_copy => {
                context
                    .notice(format!("{error}; no host has a sound copy, so a later record takes its place"));
                store.pass_over(entry, &error);
                store.discard_record(checkpoint).await;
            }
            (Entry::Record(_), _) => _ = store.pass_over(entry, &error),
        }
        self.given_up.extend(is_last_copy.then_some(entry));
    }

    /// Asks the other members for a sound copy. It fails if none has sent one, and some could not be asked, or had too little.
    async fn find_copy(&mut self, entry: Entry) -> Result<Option<SoundCopy>, Failure> {
        let (context, mut plans) = (self.context, self.context.scrub.plan.subscribe());
        if let Some(other) = if self.is_of_disk() { context.shared.as_ref() } else { Some(&context.disk) }
            && let Ok(Some(copy)) =
                hangs::limit(context, &format!("read {}", other.name_of(entry)), 0, copy_in(other, entry))
                    .await
        {
            return Ok(Some(copy));
        }
        let plan = plans.wait_for(Option::is_some).await.ok().and_then(|plan| plan.clone());
        let members = plan.iter().flat_map(|plan| &plan.members).map(|member| member.host);
        let mut others = Vec::from_iter(members.filter(|&host| host != context.me));
        others.sort_by_key(|&host| Some(host) != self.donor);
        let mut outcome = Ok(None);
        for host in others {
            let copy = match entry {
                Entry::File(id) => ask_for_file(context, host, id).await,
                Entry::Record(checkpoint) => ask_for_record(context, host, checkpoint).await,
            };
            match copy {
                // Otherwise abridged copies would replace the whole ones of a kept checkpoint, one by one.
                Ok(Some(SoundCopy::Record(it))) if it.is_abridged() && self.may_hold(it.checkpoint).await => {
                    outcome = Err(Failure::Transient(format!("{host} has only an abridged record")));
                }
                Ok(Some(copy)) => {
                    self.donor = Some(host);
                    return Ok(Some(copy));
                }
                Ok(None) | Err(Failure::Transient(_)) => {}
                Err(failure) => outcome = Err(failure),
            }
        }
        outcome
    }

    /// Whether this store may have files of the checkpoint, which are of no use without its whole record.
    async fn may_hold(&self, checkpoint: CheckpointId) -> bool {
        match hangs::limit(self.context, "list its files", 0, self.store.checkpoint_files()).await {
            Ok(Ok(files)) => files.iter().any(|file| file.checkpoint == checkpoint),
            _ => true,
        }
    }
}

async fn copy_in(store: &Store, entry: Entry) -> Option<SoundCopy> {
    match entry {
        Entry::File(id) => store.get(id).await.ok().map(SoundCopy::File),
        Entry::Record(id) => {
            store.commit(id).await.ok().filter(|it| !it.is_abridged()).map(SoundCopy::Record)
        }
    }
}

async fn ask_for_file(context: &Context, host: HostId, id: FileId) -> Result<Option<SoundCopy>, Failure> {
    let bytes = bulk::ask(context, host, Request::Get(id, None), &[]).await?;
    Ok(offload(move || DataFile::check(id, bytes.into())).await.ok().map(SoundCopy::File))
}

async fn ask_for_record(
    context: &Context,
    host: HostId,
    id: CheckpointId,
) -> Result<Option<SoundCopy>, Failure> {
    Ok(record_transfer::ask(context, host, id).await?.map(SoundCopy::Record))
}
