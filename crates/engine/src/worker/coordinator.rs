//! What happens between two rounds on a host: the outputs of one are turned into the plan of the next.
//!
//! It is no process of its own. Whichever worker finishes a round's last task does this work.

use std::time::Instant;

use warpsim_model::kernel::{Key, Spacing, prefetch_all_to_write};
use warpsim_model::{Model, Segment, Time};

use super::balancer::{Balancer, EVENT_TIME};
use super::choice::{Merging, SOLO_ROUNDS, Sharing};
use super::long_window::LongWindows;
use super::stride::Stride;
use super::window::Window;
use crate::Malformed;
use crate::gvt::{Decision, Exchange, Grid, Pace, Report, Termination, horizon};
use crate::partition::HostPlan;
use crate::round::long_window::Verdict;
use crate::round::mode::{Ahead, Mode};
use crate::round::options::{Optimism, Options};
use crate::round::plan::{RoundOutput, RoundPlan};
use crate::round::routes::Routes;
use crate::round::scheduler::{Demand, Outputs};

/// About how many rounds make up the moving average of their frames' size.
const RECENT: u64 = 8;
/// With this many bytes in a round's frames, it pays to wake all workers to read them.
const WORTH_SHARING: u64 = 32 << 10;
/// A round gives up one part in so many of its span to end with a bucket, and one round in so many gives up what it takes.
const IN_STEP: u64 = 64;
/// An anti-message has left the host so many GVTs later. It may miss one report, and the next may be sent only in the
/// round that follows its own GVT.
const GVTS_TO_LEAVE: u64 = 3;

pub(super) struct Coordinator {
    pub plan: RoundPlan,
    /// Someone has asked for a checkpoint, and none has been cut since.
    pub wants_cut: bool,
    workers: usize,
    /// It knows the lookahead between the host's blocks.
    pub balancer: Balancer,
    /// The lookahead between hosts.
    host_lookahead: Time,
    /// This host's part in the rounds between hosts, if there are others.
    exchange: Option<Exchange>,
    /// No other host can send anything before this.
    safe: Key,
    /// The host reports when its own GVT reaches the `goal`, or makes no progress past what it had `reached` in the
    /// round before.
    goal: Key,
    reached: Key,
    /// Or when it has finished its safe events and run `enough_work` in this round of GVT, if all that is certain.
    work: u64,
    enough_work: u64,
    /// Whether it has peers, and may not speculate.
    is_conservative: bool,
    /// The bytes that it had sent at the last GVT, and a moving average of those between two, times [`RECENT`].
    sent_bytes: u64,
    recent_bytes: u64,
    /// The round of GVT by which all its anti-messages so far have been sent.
    anti_messages_gone: u64,
    termination: Termination,
    stride: Stride,
    /// What the host covers of that in this round of GVT. It must not grow once the host has reported that it is at rest.
    span: Time,
    /// The buckets that calendars prefer, if the model has a least delay.
    buckets: Option<Spacing>,
    /// The lookahead that they divide.
    divided: Option<Time>,
    window: Window,
    /// What that allows in this round of GVT.
    ahead: Ahead,
    long_windows: LongWindows,
    /// The earliest event that came from another host in the last round, and the earliest that blocks put in the mail.
    imported: Key,
    mailed: Key,
    /// The host's counts so far.
    counts: Report,
    pace: Pace,
    /// When its first round closed.
    began: Option<Instant>,
    sharing: Sharing,
    merging: Merging,
    /// How much work the worker that opens the next round is to do alone, if any.
    pub solo_work: Option<usize>,
}

/// What the worker that closed a round has to know.
pub(super) struct ClosedRound {
    /// The report of the whole run, if GVT has just been computed.
    pub run: Option<Report>,
    /// Who is wanted in the next round. If nobody is, it must not open until the [awaited](Coordinator::awaited)
    /// peers have sent something.
    pub demand: Option<Demand>,
}

impl Coordinator {
    /// For an epoch that begins at `start`.
    pub fn new(
        layout: &[Segment],
        host: &HostPlan,
        grid: &Grid,
        options: &Options,
        start: Time,
        balancer: Balancer,
        (routes, tasks): (Routes, usize),
    ) -> Self {
        // A run that is asked to stop in its past stops where it is.
        let until = options.until.map(|until| until.max(start));
        let cuts = options.cut_at.iter().copied().filter(|&cut| cut > start).chain(until).collect();
        let termination = Termination::new(cuts, options.is_cautious);
        Self {
            plan: RoundPlan {
                mode: Mode::Start,
                base: start,
                mail_base: start,
                horizon: Key::ZERO,
                has_advanced: true,
                verdict: None,
                holds_frames: false,
                bucket_length: Time::ZERO,
                barrier: termination.barrier(),
                last_real: Key::ZERO,
                event_time: 0,
                gvt_rounds: 0,
                may_send_early: false,
                senders: Vec::new(),
                reports: Vec::new(),
                listens_for: None,
                tasks,
                routes: Box::new(routes.into()),
            },
            wants_cut: false,
            workers: host.workers(),
            merging: Merging::new(options, !host.has_peers() && host.workers() > 1, balancer.merging_time()),
            balancer,
            host_lookahead: host.host_lookahead,
            exchange: host.has_peers().then(|| Exchange::new(grid, host.rank)),
            safe: Key::ZERO,
            goal: Key::ZERO,
            reached: Key::ZERO,
            work: 0,
            enough_work: options.tuning.speculation as u64,
            is_conservative: host.has_peers() && options.optimism == Optimism::None,
            sent_bytes: 0,
            recent_bytes: 0,
            anti_messages_gone: 0,
            termination,
            span: Time::ZERO,
            buckets: None,
            divided: None,
            stride: Stride::new(layout, &options.tuning),
            window: Window::new(options.optimism, &options.tuning, host.has_peers()),
            ahead: Ahead::NONE,
            long_windows: LongWindows::new(options, host),
            imported: Key::MAX,
            mailed: Key::MAX,
            counts: Report::EMPTY,
            pace: Pace { workers: host.workers() as u32, ..Pace::default() },
            began: None,
            sharing: Sharing::new(&options.tuning),
            solo_work: None,
        }
    }

    /// Makes the plan of the next round, from the [report](Self::gather) of the last.
    pub fn close_round(
        &mut self,
        round: Report,
        least_delay: Time,
        clock: Option<fn() -> Instant>,
    ) -> Result<ClosedRound, Malformed> {
        let Report { finished, committed, processed, rolled_back, frame_bytes, .. } =
            self.counts.merge(round);
        self.counts = Report { finished, committed, processed, rolled_back, frame_bytes, ..Report::EMPTY };
        let host = Report {
            wants_cut: self.wants_cut,
            finished,
            committed,
            processed,
            rolled_back,
            frame_bytes,
            ..round
        };
        let mut host = Report { pace: self.measure_pace(&round, clock), ..host };
        host.window = self.long_windows.note_round(&round, (self.imported, self.mailed), &mut self.plan);
        host.window.is_restless |= self.is_restless(host.gvt());
        if let Mode::LongWindow(window) = &self.plan.mode {
            (self.goal, host.last_real) = (window.end(), window.last_real);
        }
        self.plan.reports.clear();
        let run = match &mut self.exchange {
            Some(exchange) => {
                self.work += round.processed;
                let is_busy =
                    self.ahead.is_certain && host.gvt() >= self.safe && self.work >= self.enough_work;
                let is_one_round =
                    self.plan.mode.long_window().is_some_and(|window| window.is_between_blocks);
                // A turn that had too many safe events may be in a storm that lies past another host's bug.
                let has_yielded =
                    !matches!(self.plan.mode, Mode::LongWindow(_)) && host.floor < self.plan.horizon;
                let is_done = host.gvt() >= self.goal
                    || host.gvt() <= self.reached
                    || is_busy
                    || is_one_round
                    || has_yielded;
                self.reached = host.gvt();
                if is_done && !exchange.is_waiting() {
                    // The report says how far the host has run.
                    let window = self.plan.mode.long_window().inspect(|window| window.end_by(Time::ZERO));
                    self.plan.holds_frames = window.is_some() || !host.window.is_restless;
                }
                let run = exchange.advance(&host, is_done, &mut self.plan.reports);
                run.map(|run| self.termination.check(run)).transpose()?
            }
            None => Some(host),
        };
        let before = (self.plan.horizon, self.ahead.limit, self.plan.last_real);
        if !self.is_in_window() {
            self.plan.last_real = self.plan.last_real.max(host.last_real);
        }
        let last_gvt = self.termination.gvt();
        self.plan.verdict =
            run.and_then(|run| self.long_windows.close(&run, last_gvt, self.stride.span(), &mut self.plan));
        let (host, run) = (self.without_undone(host), run.map(|run| self.without_undone(run)));
        let decision = run.map_or(Decision::Continue, |run| self.decide(&run, least_delay));
        self.plan.base = host.gvt().min(self.safe).time();
        self.set_bounds(host.gvt());
        // A long window lasts until the next GVT.
        if run.is_some() || !self.is_in_window() {
            self.plan.mode = Mode::after(decision, self.ahead);
        }
        if let Some(run) = run.filter(|run| run.gvt() > last_gvt && self.may_open_long_window(run)) {
            self.long_windows.open(run.gvt(), self.stride.span(), &mut self.plan);
        }
        if let Mode::LongWindow(window) = &self.plan.mode {
            let lookahead = if window.is_between_blocks { Time::MAX } else { self.balancer.lookahead };
            self.plan.horizon = window.end().min(horizon(host.gvt(), lookahead));
        }
        self.plan.has_advanced = self.plan.horizon > before.0 || self.plan.verdict.is_some();
        self.plan.may_send_early = self.exchange.is_some()
            && self.plan.gvt_rounds >= self.anti_messages_gone
            && !self.is_in_window()
            && self.plan.verdict.is_none();
        let is_at_rest = self.plan.mode.is_routine() && !self.plan.runs_ahead() && !self.plan.has_advanced;
        self.plan.listens_for = self.exchange.as_ref().and_then(Exchange::step).filter(|_| is_at_rest);

        let has_changed = before != (self.plan.horizon, self.ahead.limit, self.plan.last_real);
        if self.exchange.is_none() {
            let is_long = self.is_in_window() || self.plan.verdict == Some(Verdict::Undo);
            let planned = self.sharing.plan_round(is_long);
            self.solo_work = if self.is_always_solo() { Some(usize::MAX) } else { planned };
        }
        Ok(ClosedRound { run, demand: self.demand(&round, has_changed || run.is_some()) })
    }

    fn is_in_window(&self) -> bool {
        self.plan.mode.long_window().is_some()
    }

    fn is_always_solo(&self) -> bool {
        self.workers == 1 || self.balancer.is_merged()
    }

    /// Whether a host that has got to `host_gvt` wants a plain round of GVT next, or may send more in this one.
    fn is_restless(&self, host_gvt: Key) -> bool {
        let is_waiting_for_window = self.long_windows.is_due()
            && !self.window.is_open()
            && host_gvt >= self.safe.max(self.plan.horizon);
        self.balancer.postponed.is_some()
            || self.exchange.is_some() && !self.is_in_window() && !is_waiting_for_window
    }

    fn may_open_long_window(&self, run: &Report) -> bool {
        self.long_windows.is_due()
            && !run.window.is_restless
            && !run.pace.is_resting()
            && !self.window.is_open()
            && matches!(self.plan.mode, Mode::Plain(_))
            && self.stride.span() == self.lookahead()
    }

    /// Takes a report back to the last GVT, if the long window that it is of has been undone.
    #[inline]
    fn without_undone(&self, mut report: Report) -> Report {
        if self.plan.verdict == Some(Verdict::Undo) {
            (report.floor, report.trigger) = (self.termination.gvt(), Key::MAX);
            report.last_real = self.plan.last_real;
        }
        report
    }

    /// Has calendars and rounds keep to buckets of the length that suits the lookahead between blocks, unless that is zero.
    pub fn fit_buckets(&mut self, length_for: impl FnOnce(Time) -> Time) {
        let lookahead = self.lookahead().min(self.balancer.lookahead);
        if self.divided.replace(lookahead) != Some(lookahead) {
            let length = length_for(lookahead);
            (self.plan.bucket_length, self.buckets) =
                (length, (length > Time::ZERO).then(|| Spacing::new(length)));
        }
    }

    /// Merges the workers' reports.
    pub fn gather<M: Model>(&mut self, outputs: &Outputs<RoundOutput<M>>) -> Report {
        #[inline(always)]
        fn add(all: &mut Report, own: Report) {
            *all = all.merge(own);
            all.pace.busiest = all.pace.busiest.max(own.committed);
            all.window.work = all.window.work.max(own.processed);
        }
        // The whole host waits for this, and most of what it reads and writes is in other cores' caches. See journal/closing.md.
        if self.solo_work.is_none() {
            outputs.touch();
            prefetch_all_to_write(self);
            prefetch_all_to_write(&self.plan.senders[..]);
            self.sharing.prefetch();
        }
        // Most of a summary's report is known to be empty, so those take few instructions if they are merged apart.
        let (mut brief, mut full, mut first_mailed) = (Report::EMPTY, Report::EMPTY, Key::MAX);
        self.plan.senders.clear();
        (self.plan.mail_base, self.imported, self.mailed) = (self.plan.base, Key::MAX, Key::MAX);
        for (worker, summary, output) in outputs.iter() {
            match summary.report() {
                Some(own) => add(&mut brief, own),
                None => add(&mut full, output.report),
            }
            if summary.has_mail {
                self.plan.senders.push((worker, summary.receivers));
                first_mailed =
                    first_mailed.min(summary.first_mailed().map_or_else(|| output.first_mailed, Key::at));
            }
        }
        let mut report = full.merge(brief);
        self.pace.busiest = self.pace.busiest.saturating_add(std::mem::take(&mut report.pace.busiest));
        let Some(exchange) = &mut self.exchange else {
            report.window.note_crossing(self.plan.horizon, first_mailed);
            return report;
        };
        for (_, _, output) in outputs.iter() {
            output.received.iter().for_each(|&(peer, report)| exchange.receive(peer, report));
            if output.has_remote_anti_messages {
                self.anti_messages_gone = self.plan.gvt_rounds + GVTS_TO_LEAVE;
            }
            self.imported = self.imported.min(output.first_imported);
            self.mailed = self.mailed.min(output.first_mailed);
        }
        report
    }

    /// With no clock, the time is reckoned from the work and the waiting.
    fn measure_pace(&mut self, round: &Report, clock: Option<fn() -> Instant>) -> Pace {
        let (pace, blocks) = (&mut self.pace, self.balancer.parts.len() as u64);
        pace.waited += round.pace.waited;
        let before = pace.elapsed;
        pace.elapsed = match clock.map(|clock| clock()) {
            Some(now) => (now - *self.began.get_or_insert(now)).as_nanos() as u64,
            None => {
                let work = (round.processed + round.rolled_back + blocks) * EVENT_TIME;
                pace.elapsed + (work + round.pace.waited) / self.workers as u64
            }
        };
        if round.pace.rests_until > 0 {
            pace.rests_until = pace.rests_until.max(pace.elapsed.saturating_add(round.pace.rests_until));
        }
        let (time, is_typical) = (pace.elapsed - before, self.plan.mode.is_routine());
        let is_serial = self.solo_work.is_some() || self.sharing.gains_little();
        if !self.is_always_solo() {
            self.sharing
                .note_round(round.processed + blocks, (is_typical && clock.is_some()).then_some(time));
        }
        if is_typical && self.merging.is_wanted() == self.balancer.is_merged() {
            // A replay's density has been seen in its window.
            let rounds =
                if self.plan.verdict == Some(Verdict::Undo) { u64::MAX } else { round.window.rounds };
            self.merging.note_round(round.processed, rounds, time, is_serial);
            self.balancer.want_merged(self.merging.is_wanted());
        }
        self.pace
    }

    fn decide(&mut self, run: &Report, least_delay: Time) -> Decision {
        self.plan.gvt_rounds += 1;
        self.plan.holds_frames = false;
        self.reached = run.gvt();
        let bytes =
            self.counts.frame_bytes - std::mem::replace(&mut self.sent_bytes, self.counts.frame_bytes);
        self.recent_bytes = self.recent_bytes - self.recent_bytes / RECENT + bytes;
        self.plan.last_real = self.plan.last_real.max(run.last_real);
        (self.pace.busiest, self.work) = (0, 0);
        self.pace.rests_until = self.pace.rests_until.max(run.pace.rests_until);
        let standing = run.processed.saturating_sub(run.rolled_back);
        self.plan.event_time =
            run.pace.elapsed.saturating_mul(run.pace.workers.into()).checked_div(standing).unwrap_or(0);
        self.ahead.is_certain = self.is_conservative && least_delay == Time::ZERO;
        self.stride.adapt(run, self.lookahead(), least_delay);
        self.span = self.span_in_step(run.gvt().time());
        let span = self.stride.span().max(self.long_windows.proven_span(run.gvt()));
        let decision = self.termination.decide(run, span);
        self.ahead.is_storm = self.window.is_storm(run);
        if self.window.is_adaptive() {
            let is_needless = self.long_windows.are_thriving() && !self.window.is_open();
            let run =
                &Report { pace: Pace { busiest: self.as_if_shared(run.pace.busiest), ..run.pace }, ..*run };
            self.window.adapt(run, self.stride.span(), decision == Decision::Continue && !is_needless);
        }
        self.wants_cut &= !matches!(decision, Decision::Cut(_));
        decision
    }

    /// What the `busiest` worker of a solo round would have had in a shared one that is as full, beside its own cost.
    fn as_if_shared(&self, busiest: u64) -> u64 {
        match self.solo_work {
            None => busiest,
            Some(_) if self.is_always_solo() => busiest.saturating_mul(SOLO_ROUNDS),
            Some(_) => busiest / self.workers as u64,
        }
    }

    /// How far past GVT events are safe.
    fn lookahead(&self) -> Time {
        if self.exchange.is_some() { self.host_lookahead } else { self.balancer.lookahead }
    }

    fn set_bounds(&mut self, host_gvt: Key) {
        if self.plan.gvt_rounds == 0 {
            return;
        }
        let gvt = self.termination.gvt();
        let (span, plan) = (self.span, &mut self.plan);
        plan.barrier = self.termination.barrier();
        self.safe = horizon(gvt, span).min(plan.barrier).min(self.window.ceiling(gvt));
        self.safe = self.safe.max(self.long_windows.proven);
        plan.horizon = plan.horizon.max(self.safe.min(horizon(host_gvt, self.balancer.lookahead)));
        if self.exchange.is_none() {
            plan.horizon = plan.horizon.max(self.long_windows.proven);
        }
        let limit = match self.ahead.is_certain {
            // The stride is short, and a sparse run that kept to it would need an exchange for each event.
            true => horizon(gvt, self.host_lookahead).min(plan.barrier),
            // A replay is proven only of what really happens. A wrong guess could send another host something earlier.
            false if self.exchange.is_some() && self.long_windows.proven > gvt => Key::ZERO,
            false if self.pace.is_resting() => Key::ZERO,
            false => self.window.limit(gvt, self.safe).min(plan.barrier),
        };
        self.ahead.limit =
            if self.ahead.is_certain { limit.min(horizon(host_gvt, self.balancer.lookahead)) } else { limit };
        // A host also finishes its window, and repairs what stragglers undid in it, before it reports. Its own rounds
        // are much quicker than those between hosts, and whatever it sends only after its report waits for the next.
        self.goal = if self.window.is_unbounded() { self.safe } else { self.safe.max(limit) };
    }

    /// The stride's span, or a little less if that ends where a bucket does. Busy rounds then stay in step with the
    /// buckets, and cut none in two.
    fn span_in_step(&self, gvt: Time) -> Time {
        let span = self.stride.span();
        let Some(buckets) = self.buckets.filter(|buckets| buckets.length() <= span) else { return span };
        let shorter = buckets.start_of(buckets.bucket_of(gvt.saturating_add(span))).saturating_sub(gvt);
        let is_worth_it = span - shorter <= Time(span.0 / IN_STEP) || self.plan.gvt_rounds % IN_STEP == 2;
        if is_worth_it && shorter > Time::ZERO { shorter } else { span }
    }

    fn demand(&self, round: &Report, has_news: bool) -> Option<Demand> {
        if !matches!(self.plan.mode, Mode::Plain(_) | Mode::Prepare(..) | Mode::LongWindow(_)) {
            return Some(Demand::Everyone);
        }
        let is_waiting = self.exchange.as_ref().is_some_and(Exchange::is_waiting);
        if !is_waiting || has_news || !self.plan.reports.is_empty() {
            return Some(if self.solo_work.is_some() { Demand::Solo } else { Demand::Many });
        }
        let was_active = round.processed + round.rolled_back > 0 || !self.plan.senders.is_empty();
        was_active.then(|| self.demand_while_waiting())
    }

    /// Who is wanted in a round that only reads frames and mail, or runs ahead.
    pub fn demand_while_waiting(&self) -> Demand {
        let is_much = self.plan.runs_ahead() || self.recent_bytes / RECENT >= WORTH_SHARING;
        if is_much { Demand::Many } else { Demand::Solo }
    }

    /// Whether the last round sent any mail. That of a host's only worker does not count while it repairs its window,
    /// since it is either for the worker itself or leaves with the report.
    pub fn has_mail_in_flight(&self) -> bool {
        let is_repairing = self.exchange.as_ref().is_some_and(|exchange| !exchange.is_waiting())
            && self.reached >= self.safe;
        !(self.plan.senders.is_empty() || self.workers == 1 && is_repairing)
    }

    /// The peers that hold up the next GVT.
    pub fn awaited(&self) -> impl Iterator<Item = usize> {
        self.exchange.iter().flat_map(Exchange::awaited)
    }
}
