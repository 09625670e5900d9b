//! Works through a long list on all cores, while holding only a part of it.

use std::sync::Mutex;
use std::thread;

/// The bytes of the items that are held at once, and the least that are worth a thread.
const BATCH: usize = 128 << 20;
const FOR_A_THREAD: usize = 256 << 10;
/// A batch that has this much for each core is large enough, if it has an item for each too.
const FOR_A_CORE: usize = 2 << 20;

/// Has `work` done on each item, and gives `take` the results in the items' order. It stops at the first error in that order.
pub fn map<T: Send, U: Send, E: Send>(
    mut items: impl Iterator<Item = T>,
    bytes_of: impl Fn(&T) -> usize,
    work: impl Fn(T) -> Result<U, E> + Sync,
    mut take: impl FnMut(U) -> Result<(), E>,
) -> Result<(), E> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    loop {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH
            && (bytes < cores * FOR_A_CORE || batch.len() < cores)
            && let Some(item) = items.next()
        {
            bytes += bytes_of(&item);
            batch.push(item);
        }
        if batch.is_empty() {
            return Ok(());
        }
        let threads = cores.min(batch.len()).min(bytes / FOR_A_THREAD);
        let mut results = Vec::from_iter(batch.iter().map(|_| None));
        let queue = Mutex::new(batch.into_iter().zip(&mut results));
        let next = || queue.lock().ok()?.next();
        let drain = || std::iter::from_fn(next).for_each(|(item, result)| *result = Some(work(item)));
        thread::scope(|scope| {
            // If no other thread can be had, this one does it all.
            (1..threads).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, drain));
            drain();
        });
        drop(queue);
        results.into_iter().flatten().try_for_each(|result| take(result?))?;
    }
}
