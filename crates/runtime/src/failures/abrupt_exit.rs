//! The one way out for a process that can't return from `main`, as for want of memory or threads.

use std::sync::Mutex;

type LastAct = Box<dyn FnOnce(u8) + Send>;

static LAST_ACT: Mutex<Option<LastAct>> = Mutex::new(None);

/// Has a function called with the status before such an exit. It need not return.
pub fn before_abrupt_exit(act: impl FnOnce(u8) + Send + 'static) {
    if let Ok(mut slot) = LAST_ACT.lock() {
        *slot = Some(Box::new(act));
    }
}

/// If the last act fails in the same way, this is called again and finds none.
pub(crate) fn exit_abruptly(status: u8) -> ! {
    let act = LAST_ACT.try_lock().ok().and_then(|mut slot| slot.take());
    act.into_iter().for_each(|act| act(status));
    signal_hook::low_level::exit(status.into())
}
