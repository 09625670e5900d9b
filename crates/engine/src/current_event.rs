//! Says which event a thread is handling, where another thread or process can see it.
//!
//! A handler that loops for ever or aborts can't report itself. Whoever ends it reads this.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use warpsim_model::kernel::Key;
use warpsim_model::{LpId, Model, Time};

/// Three words: the two halves of the event's key, and then a count of calls in the high 32 bits and the event's LP
/// plus one in the low 32. The low bits are zero between calls. The words are not written atomically together, so a
/// reading is reliable only if the writer is stuck or dead.
#[derive(Clone, Copy)]
pub struct CurrentEvent<'w>(pub &'w [AtomicU64; 3]);

/// One call of a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// Its event's key, or [`Key::ZERO`] if the LP is being started. Another call that is no one event's has only its time.
    pub key: Key,
    /// Its LP.
    pub lp: LpId,
    /// Tells it from a later call for the same event.
    serial: u32,
}

impl Call {
    /// Stands for the key in a streak of hops or a call of `advance`, whose events are too short to name. None is after `end`, so a run that
    /// passes that time by the handler alone finds out which is to blame.
    #[inline(always)]
    pub(crate) fn stretch(end: Time) -> Key {
        Key::from_bits(Key::at(end).to_bits() | u128::from(u64::MAX))
    }

    /// The same for `finish`.
    pub(crate) fn finish(end: Time) -> Key {
        Key::from_bits(Self::stretch(end).to_bits() - 1)
    }

    /// Names the call for the designer.
    pub fn describe<M: Model>(&self, model: &M) -> String {
        let (lp, time) = (model.name(self.lp), self.key.time());
        if self.key == Key::ZERO {
            return format!("the start of {lp}");
        } else if self.key == Self::finish(time) {
            return format!("the finish of {lp}");
        } else if self.key == Self::stretch(time) {
            return format!("a hop or an `advance`, by {time}");
        }
        format!("the handler of {lp} at {time}, for an event from {}", model.name(self.key.sender(model)))
    }
}

thread_local! {
    static INSTALLED: Cell<Option<CurrentEvent<'static>>> = const { Cell::new(None) };
}

impl CurrentEvent<'static> {
    /// Has every handler that this thread calls from now on leave its mark here.
    pub fn install(self) {
        INSTALLED.set(Some(self));
    }

    /// That of this thread. One that has installed none gets one that nobody reads.
    #[inline]
    pub(crate) fn installed() -> Self {
        INSTALLED.get().unwrap_or_else(|| {
            let unread = Self(Box::leak(Box::default()));
            unread.install();
            unread
        })
    }

    #[inline(always)]
    pub(crate) fn around<T>(key: Key, lp: LpId, call: impl FnOnce() -> T) -> T {
        let current_event = Self::installed();
        current_event.marker()(key, lp);
        let value = call();
        current_event.clear();
        value
    }

    /// Returns a function that records the start of a call. It may be used for several events in a row.
    #[inline(always)]
    pub(crate) fn marker(self) -> impl Fn(Key, LpId) {
        let [.., mark] = self.0;
        let serial = (mark.load(Relaxed) | u64::from(u32::MAX)).wrapping_add(2);
        move |key, lp| {
            self.move_to(key);
            mark.store(serial + u64::from(lp.0), Relaxed);
        }
    }

    /// Records the start of another call at the same LP.
    #[inline(always)]
    pub(crate) fn move_to(self, key: Key) {
        let [high, low, _] = self.0;
        high.store((key.to_bits() >> 64) as u64, Relaxed);
        low.store(key.to_bits() as u64, Relaxed);
    }

    /// Notes that the last call is over.
    #[inline(always)]
    pub(crate) fn clear(self) {
        let [.., mark] = self.0;
        mark.store(mark.load(Relaxed) & !u64::from(u32::MAX), Relaxed);
    }
}

impl CurrentEvent<'_> {
    /// The call that is running, if any.
    pub fn read(self) -> Option<Call> {
        let [high, low, mark] = self.0.each_ref().map(|word| word.load(Relaxed));
        let lp = LpId((mark as u32).checked_sub(1)?);
        let key = Key::from_bits(u128::from(high) << 64 | u128::from(low));
        Some(Call { key, lp, serial: (mark >> 32) as u32 })
    }
}
