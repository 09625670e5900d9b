//! On trial: two ways of undoing an event without a snapshot.
//!
//! In an *undo log*, containers [`log`] what they are about to overwrite, and the engine plays that
//! backwards. For a *reverse handler*, the forward one [`leave`]s notes of the path that it took.
#![expect(unsafe_code)]

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ptr;

/// Records, one after another.
pub type Words = Vec<MaybeUninit<u64>>;

thread_local! {
    static LOG: Cell<*mut Words> = const { Cell::new(ptr::null_mut()) };
    static NOTES: Cell<*mut Words> = const { Cell::new(ptr::null_mut()) };
    static LP: Cell<usize> = const { Cell::new(0) };
    static LAST: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

#[inline]
fn push<R: Copy>(words: &mut Words, record: R) {
    let length = size_of::<R>().div_ceil(8);
    words.reserve(length);
    // SAFETY: the room was reserved, and the words need not be initialised.
    unsafe {
        words.as_mut_ptr().add(words.len()).cast::<R>().write_unaligned(record);
        words.set_len(words.len() + length);
    }
}

/// What one event left, to be read from the end.
pub struct Trail<'a>(pub &'a [MaybeUninit<u64>]);

impl Trail<'_> {
    /// Takes the last record, which must be an `R`.
    #[inline]
    pub fn pop<R: Copy>(&mut self) -> Option<R> {
        let (rest, last) = self.0.split_at(self.0.len().checked_sub(size_of::<R>().div_ceil(8))?);
        self.0 = rest;
        // SAFETY: only if the caller names the type that was written. That is part of this design's price.
        Some(unsafe { last.as_ptr().cast::<R>().read_unaligned() })
    }

    /// Plays an undo log backwards on the LP that wrote it.
    pub fn play_back<L>(mut self, lp: &mut L) {
        while let Some((offset, revert)) = self.pop::<(usize, Revert)>() {
            revert(ptr::from_mut(lp).cast::<u8>().wrapping_add(offset), &mut self);
        }
    }
}

type Revert = fn(*mut u8, &mut Trail);

/// A container that lies within an LP, and can take a change back.
pub trait Undo {
    /// What it takes to.
    type Record: Copy;
    /// Takes the change back.
    fn undo(&mut self, record: Self::Record);
}

/// Logs a change to a container, unless the last one logged was to the same `part` of it.
#[inline]
pub fn log<C: Undo>(container: &C, part: Option<usize>, record: impl FnOnce() -> C::Record) {
    // SAFETY: the engine lends the words for as long as the handler runs.
    let Some(words) = (unsafe { LOG.get().as_mut() }) else { return };
    let address = ptr::from_ref(container).addr();
    if part.is_some_and(|part| LAST.replace((address, part)) == (address, part)) {
        return;
    }
    let revert: Revert = |container, trail| {
        // SAFETY: a `C` was at this offset in the LP when the record was written.
        unsafe { &mut *container.cast::<C>() }.undo(trail.pop().expect("each entry has a record"));
    };
    push(words, record());
    push(words, (address - LP.get(), revert));
}

/// Leaves a note for the reverse handler.
#[inline]
pub fn leave<R: Copy>(note: impl FnOnce() -> R) {
    // SAFETY: the engine lends the words for as long as the handler runs.
    if let Some(words) = unsafe { NOTES.get().as_mut() } {
        push(words, note());
    }
}

/// For engines: sends an LP's undo log, or its notes, to `words` until [`end`].
#[inline]
pub fn begin<L>(is_log: bool, lp: &L, words: &mut Words) {
    if is_log {
        LOG.set(words);
        LP.set(ptr::from_ref(lp).addr());
        LAST.set((0, 0));
    } else {
        NOTES.set(words);
    }
}

/// For engines: see [`begin`].
#[inline]
pub fn end() {
    LOG.set(ptr::null_mut());
    NOTES.set(ptr::null_mut());
}
