//! A place that did not answer as the run left it is still owed its [note](super::forwarding). Every launch keeps trying to
//! deliver those, in the background.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use warpsim_recovery::timeouts;
use warpsim_runtime::start_thread;

use super::forwarding::ForwardingNote;
use super::holdings::Transfer;
use super::machine_list::{MachineFile, MachineList};
use super::recall::Asker;
use crate::failure::{Failure, While};
use crate::preemption::StopSignals;

/// The least and the most time between two rounds of logins.
const PAUSE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];
/// A run whose machines come and go may owe thousands.
const LOGINS_AT_ONCE: usize = 64;

/// It stops when it is dropped. The first round is finished first, or a short launch would never deliver anything.
pub(super) struct Courier {
    stop: mpsc::Sender<()>,
    has_stopped: mpsc::Receiver<()>,
    is_under_way: Arc<AtomicBool>,
}

impl Courier {
    pub fn start(asker: Asker, file: MachineFile, signals: StopSignals) -> Result<Self, Failure> {
        let ((stop, orders), (stopped, has_stopped)) = (mpsc::channel(), mpsc::channel());
        let is_under_way = Arc::new(AtomicBool::new(!file.last_written().owed.is_empty()));
        let courier = Self { stop, has_stopped, is_under_way: is_under_way.clone() };
        let serve = move || {
            let (mut pause, mut is_first) = (PAUSE[0], true);
            loop {
                let list = file.last_written();
                is_under_way.store(!list.owed.is_empty(), Relaxed);
                let mut is_dismissed = false;
                deliver(&asker, &list, &file, || {
                    is_dismissed |= orders.try_recv().is_ok();
                    (is_dismissed && !is_first) || signals.strongest().is_some()
                });
                // If this fails, the next launch only delivers them again.
                _ = file.settle();
                is_under_way.store(false, Relaxed);
                pause = if list.owed.is_empty() { PAUSE[0] } else { PAUSE[1].min(pause * 2) };
                is_first = false;
                if is_dismissed || orders.recv_timeout(pause) != Err(mpsc::RecvTimeoutError::Timeout) {
                    _ = stopped.send(());
                    return;
                }
            }
        };
        start_thread(thread::Builder::new(), serve).while_("starting").map(|()| courier)
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        _ = self.stop.send(());
        if self.is_under_way.load(Relaxed) {
            _ = self.has_stopped.recv_timeout(2 * timeouts::START);
        }
    }
}

fn deliver(asker: &Asker, list: &MachineList, file: &MachineFile, mut must_stop: impl FnMut() -> bool) {
    let mut routes = asker.routes(&list.owed, &list.places);
    routes.sort_by_cached_key(|_| warpsim_transport::random());
    routes.truncate(LOGINS_AT_ONCE);
    let mut logins = asker.log_in(&routes, ForwardingNote::to(&list.places, list.struck_at));
    let (mut heard, began) = (BTreeSet::new(), Instant::now());
    while heard.len() < routes.len() && began.elapsed() < timeouts::START && !must_stop() {
        let Some((route, answer)) = logins.poll() else { continue };
        if heard.insert(route) && matches!(answer, Ok(Transfer::Offer(offer)) if offer.has_note) {
            file.note_told(routes[route.index()].places.iter().cloned());
        }
    }
}
