//! What a connection does about silence: when its timer is due, what is then sent again, and what it asks its receiver.

use warpsim_model::{Impossible, Random, Time, ensure};
use warpsim_net_base::scenario::keys::LONGEST_DELAY;
use warpsim_net_design::nic::Terms;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_design::wire::signal::Loss;
use warpsim_net_device::timer::next_check;

use super::{Connection, FormerTimeout, NicContext, Recovery, WaitsFor};
use crate::nic::feedback::Progress;
use crate::nic::go_back_n::GoBackN;
use crate::nic::plane_watch::PlaneWatch;

/// As in uet-htsim, a connection that has stopped asking relies on grants that nobody has asked for. But those come last, and
/// may never come, so after so many requests it asks for what it needs.
const MODEST_REQUESTS: u8 = 3;
/// From then on it doubles the time between its requests, so often at most.
const MOST_BACK_OFF: u8 = 10;
/// The least silence after which a connection sends a reminder, and how many times longer it must last for each further one.
const FIRST_REMINDER: Time = Time::from_ns(100_000);
const REMINDER_BACK_OFF: u64 = 4;

/// How much a request for grants asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Insistence {
    /// After a timeout: nothing new, [at first](MODEST_REQUESTS).
    Growing,
    /// For a new message: all that it needs.
    Full,
}

/// What a connection does when its timer goes off.
pub enum Expiry {
    GiveUp,
    Request(Frame),
    Nothing,
}

impl Connection {
    /// Hears that a watched `packet` is lost, or the answer to it. After a failure it is timed like any other. After
    /// congestion it has another try, at a time that is left to `chance`.
    pub fn on_loss(&mut self, packet: u32, cause: Loss, chance: f64, now: Time) {
        if let Recovery::GoBackN(state) = &mut self.recovery
            && packet == self.progress.unacknowledged
            && std::mem::take(&mut state.is_watching)
            && cause == Loss::Congestion
        {
            state.forgive(chance, self.timeout, now);
        }
    }

    /// Takes the timeout of new `terms`, for the packets that have left `since` the links changed. Earlier ones keep theirs, since
    /// the dead link has probably lost them, but get the time to come back by an idle detour.
    pub(super) fn change_timeout(&mut self, terms: &Terms, since: Time) {
        if terms.timeout != self.timeout {
            let by_detour = terms.slowest_round_trip + Time(terms.slowest_round_trip.0 / 4);
            let length = self.timeout_of(since.saturating_sub(Time(1))).max(by_detour).min(terms.timeout);
            (self.former_timeout, self.timeout) =
                (Some(Box::new(FormerTimeout { until: since, length })), terms.timeout);
        }
    }

    fn timeout_of(&self, sent: Time) -> Time {
        self.former_timeout
            .as_ref()
            .filter(|former| sent < former.until)
            .map_or(self.timeout, |former| former.length)
    }

    /// The last time at which a packet can have left that is overdue `now`.
    fn cutoff(&self, now: Time) -> Time {
        let FormerTimeout { until, length } = self.former_timeout.as_deref().copied().unwrap_or_default();
        now.saturating_sub(length).min(until.saturating_sub(Time(1))).max(now.saturating_sub(self.timeout))
    }

    /// When its timer is next to go off, if at all. That is within a timeout, since it may send in the meantime.
    pub fn next_check(&mut self, now: Time) -> Option<Time> {
        Some(next_check(self.deadline()?.min(now + self.timeout), self.last_active, now))
    }

    /// When something is overdue. A connection with nothing in flight may wait for a grant, which may have been lost. If its
    /// last request was answered, it only waits for its turn, and asks less and less often, or else the requests of a
    /// large flood would fill the link.
    fn deadline(&mut self) -> Option<Time> {
        if matches!(self.recovery, Recovery::GoBackN(GoBackN { is_watching: true, .. })) {
            return None;
        }
        if let Some(since) = self.waiting_since() {
            return Some(since + self.timeout_of(since));
        }
        let back_off = self.requests.saturating_sub(MODEST_REQUESTS).min(MOST_BACK_OFF);
        let wait = self.timeout * if self.probes == 0 { 1 << back_off } else { 1 };
        (self.waits_for == WaitsFor::Answer).then(|| self.last_active + wait.min(LONGEST_DELAY))
    }

    fn waiting_since(&mut self) -> Option<Time> {
        match &mut self.recovery {
            Recovery::Selective(board) => {
                board.oldest(&self.progress, self.last_active).map(|(_, sent)| sent)
            }
            Recovery::GoBackN(state) => state.waiting_since(&self.progress),
        }
    }

    /// Takes its last request for answered if one of its NIC's has since been answered late, at `answered_at`. Its own
    /// may be queued behind, and thousands of connections that asked again at once would get each other given up.
    pub fn note_late_answer(&mut self, answered_at: Time) {
        if answered_at > self.last_active {
            // Those before the last don't add to its back-off. If it is cut off, they may be dozens.
            let unanswered = self.probes.saturating_sub(1).try_into().unwrap_or(u8::MAX);
            self.requests = self.requests.saturating_sub(unanswered);
            self.probes = 0;
        }
    }

    /// Marks the overdue packets for retransmission. If the connection may not send, it asks its receiver, by way of `plane`.
    pub fn expire(
        &mut self,
        plane: usize,
        random: &mut Random,
        nic: NicContext,
    ) -> Result<Expiry, Impossible> {
        let NicContext { design, now, .. } = nic;
        if self.deadline().is_none_or(|deadline| deadline > now) {
            return Ok(self.remind(plane, random, nic).map_or(Expiry::Nothing, Expiry::Request));
        }
        self.has_news = true;
        let cutoff = self.cutoff(now);
        let overdue = match &mut self.recovery {
            Recovery::Selective(board) => board.expire(cutoff, &mut self.progress, &mut self.queue),
            Recovery::GoBackN(state) => state.expire(cutoff, &mut self.progress),
        };
        let view = self.view(nic);
        if overdue.bytes > 0 {
            self.window = self.control(nic).on_timeout(&mut self.congestion.control, overdue.bytes, &view);
            self.congestion.frozen_until = now + design.freeze;
            if let Some(watch) = &mut self.congestion.planes {
                watch.on_loss(cutoff, now, self.timeout);
            }
        } else {
            ensure!(
                design.needs.grants.is_some(),
                "the congestion control holds back a connection that has nothing in flight"
            );
        }
        if overdue.timeouts.max(self.probes) > design.max_retries {
            return Ok(Expiry::GiveUp);
        }
        let is_repeated = overdue.timeouts.max(self.probes) > 1;
        if overdue.bytes > 0 || is_repeated {
            let all = self
                .congestion
                .planes
                .iter_mut()
                .flat_map(PlaneWatch::all_entropies)
                .chain([&mut self.congestion.entropies]);
            all.for_each(|entropies| entropies.on_timeout(&design.load_balancing, is_repeated, now));
        }
        if !design.is_selective || self.may_send(nic).is_some() {
            return Ok(Expiry::Nothing);
        }
        Ok(Expiry::Request(self.request(overdue.bytes > 0, Insistence::Growing, plane, random, nic)))
    }

    /// A request by way of `plane`: for an acknowledgement if anything `is_overdue`, and for grants.
    pub fn request(
        &mut self,
        is_overdue: bool,
        insistence: Insistence,
        plane: usize,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        self.has_yet_to_ask = false;
        let is_counted = !is_overdue && insistence == Insistence::Growing;
        (self.probes, self.last_active) = (self.probes + u16::from(is_counted), nic.now);
        self.requests = self.requests.saturating_add(is_counted.into());
        let is_modest = is_counted && self.requests <= MODEST_REQUESTS;
        let mut request = self.blank_request(plane, random, nic);
        request.set(Flag::AsksForAck, is_overdue);
        if request.asks_only_for_grants() {
            request.set_sent(nic.now);
            // An earlier message may be closed before this gets there, and nobody would then answer.
            if self.progress.unsent < self.queue.packets {
                request.sequence = self.queue.packet(self.progress.unsent).sequence;
            }
        }
        request.set_running_total(if is_modest { self.granted } else { self.target(&self.view(nic), nic) });
        request
    }

    /// Asks for an acknowledgement after a long silence, in case all those of its window were lost. A timeout would take far longer.
    fn remind(&mut self, plane: usize, random: &mut Random, nic: NicContext) -> Option<Frame> {
        let first = FIRST_REMINDER.max(self.round_trip * 2);
        let patience = Time(first.0.saturating_mul(REMINDER_BACK_OFF.saturating_pow(self.reminders.into())));
        let is_due = nic.design.reminds() && nic.now - self.last_active >= patience;
        (is_due && self.waits_for == WaitsFor::Answer && self.waiting_since().is_some()).then(|| {
            self.reminders += 1;
            self.request_for_ack(plane, random, nic)
        })
    }

    /// One that asks for no more grants than it has had.
    pub(super) fn request_for_ack(&mut self, plane: usize, random: &mut Random, nic: NicContext) -> Frame {
        let mut request = self.blank_request(plane, random, nic);
        request.set(Flag::AsksForAck, true);
        request.set_running_total(self.granted);
        request
    }

    /// One that asks for nothing yet.
    fn blank_request(&mut self, plane: usize, random: &mut Random, nic: NicContext) -> Frame {
        let Progress { unacknowledged, next, unsent, .. } = self.progress;
        let about = self.queue.packet(next.min(unsent.saturating_sub(1)).max(unacknowledged));
        let mut request = self.frame(Kind::Request, about.sequence, plane, random, nic);
        request.set(Flag::Probe, true);
        request
    }
}
