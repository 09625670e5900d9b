//! The arguments that each of the leader's steps needs.

use std::time::Duration;

use crate::Config;
use crate::outbox::Outbox;
use crate::participant::Participant;

/// The clock, this host's own state and settings, and the outbox.
pub(crate) struct Context<'a> {
    pub now: Duration,
    pub me: &'a Participant,
    pub config: &'a Config,
    pub out: &'a mut Outbox,
}
