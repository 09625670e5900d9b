//! Tries the files that have been passed over again and again, since the run may be computing its work again for want of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use warpsim_recovery::Input;
use warpsim_store::{Entry, Error, Store};

use crate::context::Context;

/// The pause between two rounds. It doubles whenever a file comes back for a second time, since each return costs an epoch.
const PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// A try that takes longer goes on beside the others. It may hang, so the same file gets no other meanwhile.
const PATIENCE: Duration = Duration::from_secs(1);

/// Works for as long as the host does. The pause after a damaged file lets so many bytes a second be read.
pub(crate) async fn run(context: &Context, store: &Store, bytes_a_second: f64) {
    let (mut pause, mut have_returned, mut tries) = (PAUSE, BTreeSet::new(), BTreeMap::new());
    let mut packs = None;
    loop {
        sleep(pause).await;
        let mut returned = Vec::new();
        tries.retain(|&entry, _| store.passes_over(entry));
        for entry in store.passed_over() {
            let mut under_way = tries.remove(&entry);
            match outcome(&mut under_way, try_again(store.clone(), entry)).await {
                Some((Ok(()), _)) => returned.extend(store.readmit(entry).then_some(entry)),
                Some((Err(Error::Missing(_)), _)) => _ = store.readmit(entry),
                Some((Err(Error::Damaged(_)), bytes)) => {
                    sleep(Duration::from_secs_f64(bytes as f64 / bytes_a_second)).await
                }
                _ => {}
            }
            tries.extend(under_way.map(|task| (entry, task)));
        }
        let place = store.clone();
        let pack = outcome(&mut packs, async move { place.try_packs_again().await }).await.flatten();
        if let Some(name) = returned.first().map(|&entry| store.name_of(entry)).or(pack) {
            context.notice(format!("{name} can be read again"));
            context.tell(Input::ListingOutdated);
        }
        if returned.into_iter().filter(|&entry| !have_returned.insert(entry)).count() > 0 {
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}

/// With the file's size.
async fn try_again(store: Store, entry: Entry) -> (Result<(), Error>, u64) {
    (store.reread(entry).await, store.size_of(entry).await)
}

/// That of the try which is `under_way`, or else of a new one.
async fn outcome<T: Send + 'static>(
    under_way: &mut Option<JoinHandle<T>>,
    new: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let patience = if under_way.is_some() { Duration::ZERO } else { PATIENCE };
    let ended = timeout(patience, under_way.get_or_insert_with(|| tokio::spawn(new))).await.ok()?;
    *under_way = None;
    ended.ok()
}
