//! Requests to stores from outside a host, which has its own way to wait for them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use tokio::runtime::Runtime;
use warpsim_recovery::timeouts;
use warpsim_store::Error;

use crate::console;

pub(crate) struct Requests {
    pub runtime: Runtime,
    /// It is cleared once a store has been waited for in vain.
    is_patient: AtomicBool,
}

impl Requests {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, is_patient: AtomicBool::new(false) }
    }

    pub fn be_patient(&self) {
        self.is_patient.store(true, Relaxed);
    }

    /// If it is patient, it repeats a request to a store that `is_shared` while that fails in a way that may pass.
    pub fn make<T, F>(&self, is_shared: bool, request: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (began, [least, most]) = (Instant::now(), timeouts::STORE_BACKOFF);
        let mut pause = least;
        loop {
            let error = match self.runtime.block_on(request()) {
                Err(error) if is_shared && self.is_patient.load(Relaxed) && error.may_pass() => error,
                answer => return answer,
            };
            if pause == least {
                console::warn(&format!("waiting for the shared store: {error}"));
            }
            thread::sleep(pause);
            pause = most.min(pause * 2);
            self.is_patient.fetch_and(began.elapsed() < timeouts::GIVE_UP, Relaxed);
        }
    }
}
