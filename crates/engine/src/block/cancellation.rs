//! Lazy cancellation of what undone events sent.
//!
//! An event that runs again after a rollback mostly sends just what it sent before. So those sends stand,
//! *unconfirmed*, until it has run again or is cancelled itself, and only what it does not repeat is
//! cancelled. GVT needs no word of them: their cause is pending, and so holds it back.

use warpsim_model::Model;
use warpsim_model::kernel::Envelope;

use super::Turn;
use super::rollback::Cause;
use crate::Malformed;
use crate::round::mailbox::AntiMessage;

impl<M: Model> Turn<'_, M> {
    /// Compares what an event has just sent with what is unconfirmed. It drops the sends that stand already,
    /// and cancels those that the event has not repeated.
    #[inline(always)]
    pub(super) fn confirm_or_cancel(&mut self, envelope: &Envelope<M::Event>) {
        if self.block.lps[self.block.index(envelope.to)].was_undone {
            self.compare_sends(envelope);
        }
    }

    #[inline(never)]
    fn compare_sends(&mut self, envelope: &Envelope<M::Event>) {
        let (index, block) = (self.block.index(envelope.to), &mut *self.block);
        let (unconfirmed, sends) = (&mut block.unconfirmed, &mut self.worker.effects.sends);
        let all = sends.len();
        sends.retain(|sent| !unconfirmed.confirm(sent));
        self.worker.activity.spared += (all - sends.len()) as u64;
        unconfirmed.refute(envelope.to, envelope.key);
        block.lps[index].was_undone = unconfirmed.has_sends_of(envelope.to);
        self.cancel_refuted();
    }

    /// Cancels all that is unconfirmed, without waiting for its causes to run again.
    pub(super) fn cancel_unconfirmed(&mut self) {
        while let Some((_, sent)) = self.block.unconfirmed.sends.pop_first() {
            self.block.unconfirmed.refuted.push(sent);
            self.cancel_refuted();
        }
        self.block.unconfirmed.causes.clear();
    }

    pub(super) fn handle_anti_message(&mut self, anti_message: AntiMessage) -> Result<(), Malformed> {
        let found = self.annihilate(anti_message);
        self.cancel_refuted();
        if found { Ok(()) } else { Err(Malformed::Unmatched(anti_message.key)) }
    }

    /// Removes an event, undoing it first if it has run, and refutes what it sent. Returns false if there
    /// is none.
    fn annihilate(&mut self, anti_message @ AntiMessage { to, key, .. }: AntiMessage) -> bool {
        let is_meant = |envelope: &Envelope<M::Event>| AntiMessage::of(envelope) == anti_message;
        let found = self.block.calendar.remove(to, key, is_meant) || {
            self.roll_back(to, key, Cause::AntiMessage);
            self.block.calendar.remove(to, key, is_meant)
        };
        let unconfirmed = &mut self.block.unconfirmed;
        let refuted = unconfirmed.refuted.len();
        unconfirmed.refute(to, key);
        self.worker.activity.cascades += u64::from(unconfirmed.refuted.len() > refuted);
        found
    }

    /// Sends anti-messages, and follows the cascade through this block's LPs.
    fn cancel_refuted(&mut self) {
        while let Some(sent @ Envelope { key, to, .. }) = self.block.unconfirmed.refuted.pop() {
            let anti_message = AntiMessage::of(&sent);
            self.worker.activity.anti_messages += 1;
            if self.block.ids.contains(&to.0) {
                assert!(self.annihilate(anti_message), "the anti-message for {key:?} found no event");
            } else {
                self.send_anti_message(anti_message);
            }
        }
    }
}
