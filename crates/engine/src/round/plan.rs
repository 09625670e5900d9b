//! What goes into a round on one host, and what comes out of it.

use crossbeam_utils::CachePadded;
use warpsim_model::kernel::Key;
use warpsim_model::{Model, Time};

use super::long_window::Verdict;
use super::mail::{Letters, Mail};
use super::mailbox::Mailbox;
use super::mode::Mode;
use super::routes::Routes;
use super::scheduler::{Outputs, WorkerOutput};
use super::summary::{Receivers, Summary};
use crate::gvt::Report;

/// What every task is told about the round.
pub(crate) struct RoundPlan {
    pub mode: Mode,
    /// The base of the narrow events in its mail: the host has nothing to run before this time.
    pub base: Time,
    /// That of the mail that is read in this round.
    pub mail_base: Time,
    /// No block can be sent anything below this key any more, once it has read its mail.
    pub horizon: Key,
    /// Whether that is later than in the round before. If not, most turns only read their mail.
    pub has_advanced: bool,
    /// The length of the longest buckets whose quanta can be staged, and that divide the lookahead between blocks evenly. It
    /// is zero if none can be.
    pub bucket_length: Time,
    /// That on the long window which closed with the round before.
    pub verdict: Option<Verdict>,
    /// Whether frames of the next round of GVT must wait until this one has ended, since either may be a long window.
    pub holds_frames: bool,
    /// Nothing at or after this key may run, because a checkpoint is to be cut there.
    pub barrier: Key,
    /// The latest real event that is known to belong to the run.
    pub last_real: Key,
    /// About how many nanoseconds of a worker the run has taken for each event that stands.
    pub event_time: u64,
    /// How often GVT has been computed for the whole run.
    pub gvt_rounds: u64,
    /// Whether parcels may leave before the round ends, as they may unless they could overtake an anti-message, or
    /// a report that begins or ends a long window.
    pub may_send_early: bool,
    /// The workers that sent mail in the round before, and to which blocks.
    pub senders: Vec<(usize, Receivers)>,
    /// The reports that the links are to send, each with its step in the round between hosts.
    pub reports: Vec<(usize, Report)>,
    /// The step whose reports the links are to wait for within this round, since the host has nothing else to do.
    pub listens_for: Option<usize>,
    /// How many tasks there are, and which has each LP. They seldom change, so they are kept apart from the rest.
    pub tasks: usize,
    pub routes: Box<CachePadded<Routes>>,
}

impl RoundPlan {
    /// The horizon that holds even if a long window is undone.
    #[inline]
    pub fn safe_horizon(&self) -> Key {
        self.mode.long_window().map_or(self.horizon, |window| window.safe_horizon)
    }

    /// Whether any event may run on speculation.
    #[inline]
    pub fn runs_ahead(&self) -> bool {
        self.mode.ahead().limit > self.horizon
    }

    /// What a block's task was sent in the round that gave these outputs.
    #[inline]
    pub fn mail_for<'a, M: Model>(
        &'a self,
        task: usize,
        outputs: &'a Outputs<RoundOutput<M>>,
    ) -> impl Iterator<Item = Letters<'a, M::Event>> + Clone {
        let senders = self.senders.iter().filter(move |(_, receivers)| receivers.may_have(task));
        let mails = senders.map(|&(sender, _)| &outputs.of(sender).mail);
        mails.clone().for_each(|mail| mail.prefetch_for_block(task));
        mails.filter_map(move |mail| mail.for_block(task))
    }

    /// The same for a link.
    pub fn mail_for_link<'a, M: Model>(
        &'a self,
        task: usize,
        outputs: &'a Outputs<RoundOutput<M>>,
    ) -> impl Iterator<Item = &'a Mailbox<M::Event>> + Clone {
        self.senders.iter().filter_map(move |&(sender, _)| outputs.of(sender).mail.for_link(task))
    }
}

/// What the tasks that one worker ran in a round have produced.
pub(crate) struct RoundOutput<M: Model> {
    /// Its counts are of this round alone.
    pub report: Report,
    pub has_mail: bool,
    /// The earliest event that blocks have put in the mail, and the earliest that has come from another host.
    pub first_mailed: Key,
    pub first_imported: Key,
    /// Whether any of that is an anti-message for another host.
    pub has_remote_anti_messages: bool,
    pub mail: Mail<M::Event>,
    /// The reports that have come from other hosts, each with its sender.
    pub received: Vec<(usize, Report)>,
}

impl<M: Model> Default for RoundOutput<M> {
    fn default() -> Self {
        Self {
            report: Report::EMPTY,
            has_mail: false,
            first_mailed: Key::MAX,
            first_imported: Key::MAX,
            has_remote_anti_messages: false,
            mail: Mail::default(),
            received: Vec::new(),
        }
    }
}

impl<M: Model> WorkerOutput for RoundOutput<M> {
    #[inline]
    fn summary(&self) -> Summary {
        Summary::new(&self.report, self.first_mailed, self.has_mail, self.mail.receivers())
    }

    fn reset(&mut self) {
        (self.report, self.first_mailed, self.first_imported) = (Report::EMPTY, Key::MAX, Key::MAX);
        if std::mem::take(&mut self.has_mail) {
            self.mail.clear();
        }
        self.has_remote_anti_messages = false;
        self.received.clear();
    }
}
