//! An LP as its block holds it.

use std::borrow::Borrow;

use warpsim_model::Model;

use super::page::Mark;
use crate::execution::Process;

/// What every event looks at comes first.
#[repr(C, align(64))]
pub(super) struct Lp<M: Model> {
    /// Its last step in the history.
    pub mark: Mark,
    /// Whether it may have been rolled back since its last event, or have sends that are unconfirmed.
    pub was_undone: bool,
    pub process: Process<M>,
}

impl<M: Model> Lp<M> {
    pub fn new(process: Process<M>) -> Self {
        Self { mark: Mark::NOWHERE, was_undone: false, process }
    }

    /// Whether its next safe event must look at its history, or at sends that are unconfirmed.
    #[inline]
    pub fn has_history(&self) -> bool {
        self.mark != Mark::NOWHERE
    }
}

impl<M: Model> Borrow<Process<M>> for Lp<M> {
    fn borrow(&self) -> &Process<M> {
        &self.process
    }
}
