//! What a connection learns from acknowledgements, negative ones and grants.

use warpsim_model::{Impossible, Time};
use warpsim_net_design::Network;
use warpsim_net_design::balancing::Echo;
use warpsim_net_design::congestion::Ack;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind, serial_difference};

use super::{Connection, NicContext, Recovery};
use crate::nic::feedback::Feedback;

impl Connection {
    /// Takes the `answer` to a `packet`. Its kind is given apart, so that the code for each common one is compiled by itself.
    #[inline(always)]
    pub fn on_answer(
        &mut self,
        (answer, kind): (&Frame, Kind),
        packet: u32,
        nic: NicContext,
        network: &Network,
    ) -> Result<(), Impossible> {
        self.follow_path(nic, network);
        self.follow_answer(answer, nic, network);
        match kind {
            Kind::Ack if answer.is_for_whole_part() => self.on_ack_of_part(*answer, packet, nic)?,
            Kind::Ack => self.on_ack(answer, packet, nic)?,
            Kind::Nack => self.on_nack(answer, packet, nic),
            _ => self.on_grant(answer, nic),
        }
        Ok(())
    }

    /// Takes the acknowledgement of a `packet` that is [for its whole part](Frame::is_for_whole_part).
    #[cold]
    #[inline(never)]
    fn on_ack_of_part(&mut self, mut ack: Frame, packet: u32, nic: NicContext) -> Result<(), Impossible> {
        // Its receiver has forgotten the count of bytes.
        ack.set_acknowledged(packet, self.queue.end_of_part(packet), self.progress.arrived_bytes as u32);
        self.on_ack(&ack, packet, nic)
    }

    /// Takes the acknowledgement of a `packet`.
    #[inline(always)]
    fn on_ack(&mut self, ack: &Frame, packet: u32, nic: NicContext) -> Result<(), Impossible> {
        let now = self.note_answer(ack, nic);
        // It is so old that its count of bytes may have wrapped round, and later ones cover it.
        if self.progress.unacknowledged.saturating_sub(packet) > nic.design.span {
            return Ok(());
        }
        let Self { progress, queue, .. } = self;
        let feedback = match &mut self.recovery {
            Recovery::Selective(board) => board.on_ack((ack, packet), progress, queue, now)?,
            Recovery::GoBackN(state) => state.on_ack((ack, packet), progress, queue, now)?,
        };
        self.echo(ack, ack.has(Flag::Marked), feedback.round_trip, nic);
        if let (Some(watch), Some(round_trip)) = (&mut self.congestion.planes, feedback.round_trip) {
            watch.note_carried(ack.input.index(), now - round_trip);
        }
        self.round_trip = feedback.round_trip.unwrap_or(self.round_trip);
        if packet > self.progress.unacknowledged && nic.design.takes_gaps_for_losses && !ack.has(Flag::Probe)
        {
            self.on_gap(packet, nic);
        }
        let (is_marked, view) = (ack.has(Flag::Marked), self.view(nic));
        let mut round_trip = self.on_present_path(feedback, now);
        if let Some(time) = &mut round_trip {
            *time += self.head_start_of(packet, nic);
        }
        let news = Ack::new(feedback.bytes, is_marked, round_trip);
        self.window = self.control(nic).on_ack(&mut self.congestion.control, news, &view);
        if self.telemetry.is_some() {
            self.read_telemetry(*ack, packet, nic);
        }
        Ok(())
    }

    /// Gives the control what the acknowledgement of a `packet` has brought.
    #[cold]
    fn read_telemetry(&mut self, ack: Frame, packet: u32, nic: NicContext) {
        let path = self.telemetry.as_mut().and_then(|held| held.take(packet, self.progress.unacknowledged));
        if let Some(path) = path.filter(|_| !ack.has(Flag::Retransmitted) && !ack.has(Flag::Probe)) {
            let view = self.view(nic);
            self.window = self.control(nic).on_telemetry(&mut self.congestion.control, &path, &view);
        }
    }

    /// A `packet` has overtaken others on a path that keeps their order.
    #[cold]
    fn on_gap(&mut self, packet: u32, nic: NicContext) {
        while let Recovery::Selective(board) = &mut self.recovery
            && let Some(feedback) = board.lose_one_before(packet, &mut self.progress, &mut self.queue)
        {
            self.tell_control_of_loss(feedback, nic);
        }
    }

    fn tell_control_of_loss(&mut self, Feedback { bytes, round_trip }: Feedback, nic: NicContext) {
        let view = self.view(nic);
        self.window =
            self.control(nic).on_nack(&mut self.congestion.control, bytes as u32, round_trip, &view);
    }

    /// Takes the negative acknowledgement of a `packet`.
    fn on_nack(&mut self, nack: &Frame, packet: u32, nic: NicContext) {
        let now = self.note_answer(nack, nic);
        // Trimmed headers come back quickly, but a larger window would only make more of them.
        self.filled_window_at = Time::MAX;
        let Self { progress, queue, .. } = self;
        let feedback = match &mut self.recovery {
            Recovery::Selective(board) => board.on_nack((nack, packet), progress, queue, now),
            Recovery::GoBackN(state) => state.on_nack(nack.cumulative(packet), progress, queue, now),
        };
        let Some(mut feedback) = feedback else { return };
        // Going back can make up for all that a dead plane loses, and then no timeout comes.
        if !nic.design.is_selective
            && (now - self.profile_taken).0 > self.timeout.0 / 2
            && let Some(watch) = &mut self.congestion.planes
        {
            watch.on_loss(now, now, self.timeout);
        }
        feedback.round_trip = self.on_present_path(feedback, now).map(|time| time + self.head_start(0, nic));
        self.tell_control_of_loss(feedback, nic);
        // A trim at the last hop would have happened on any path.
        self.echo(nack, nack.has(Flag::Marked) || !nack.has(Flag::TrimmedAtLastHop), None, nic);
    }

    fn on_grant(&mut self, grant: &Frame, nic: NicContext) {
        self.note_answer(grant, nic);
        let (bytes, view) =
            (serial_difference(grant.running_total(), self.granted).max(0) as u32, self.view(nic));
        self.granted = self.granted.wrapping_add(bytes);
        self.control(nic).on_grant(&mut self.congestion.control, bytes, &view);
    }

    #[inline(always)]
    pub(super) fn note_answer(&mut self, answer: &Frame, nic: NicContext) -> Time {
        if let Some(watch) = &mut self.congestion.planes {
            watch.hear(answer.input.index(), nic.now);
        }
        (self.probes, self.reminders, self.last_active, self.has_news) = (0, 0, nic.now, true);
        nic.now
    }

    /// Tells its load balancer of an `answer`, unless that says nothing of a data packet's path.
    #[inline(always)]
    pub(super) fn echo(
        &mut self,
        answer: &Frame,
        is_congested: bool,
        round_trip: Option<Time>,
        nic: NicContext,
    ) {
        if !answer.has(Flag::Probe) {
            let entropy = answer.entropy.wrapping_sub(self.first_entropy);
            let echo = Echo::new(nic.now, entropy, is_congested, round_trip);
            self.congestion.entropies(answer.input.index()).on_echo(&nic.design.load_balancing, echo);
        }
    }
}
