//! When a worker writes to other hosts, reads from them, and waits for them.
//!
//! A link is first in its queue: it sends its mail and the host's report, and reads what has come. Once the host has reported,
//! and has nothing to run ahead, the link's worker *listens* when it has no task left: it keeps the round open, and goes on
//! reading until the peer's report has come. So an exchange takes one round however the frames trickle in, and all of a
//! host's cores share it. See journal/listening.md.

use warpsim_model::Model;

use super::coordinator::Coordinator;
use super::link::Inbound;
use super::pool::Task;
use super::{Transport, Worker};
use crate::Malformed;
use crate::round::scheduler::Access;

impl<M: Model> Worker<'_, M> {
    /// For a worker that has no task left: sends or reads something, if it can. Says whether it did.
    #[inline]
    pub(super) fn serve_links(&mut self, transport: &mut impl Transport) -> Result<bool, Malformed> {
        if self.pool.links.is_empty() {
            return Ok(false);
        }
        Ok(self.send_early(self.pool.setup.tuning.least_lanes, transport) || self.listen(transport)?)
    }

    /// Says whether it had at `least` so many bytes for any link.
    pub(super) fn send_early(&mut self, least: usize, transport: &mut impl Transport) -> bool {
        let access = self.participant.access().filter(|it| it.control.plan.may_send_early);
        let Some(Access { control: Coordinator { plan, .. }, output, .. }) = access else { return false };
        let bytes = self.coders.send_early(output.mail.boxes(&plan.routes), (plan, least), transport);
        output.report.frame_bytes += bytes as u64;
        bytes > 0
    }

    /// Reads one of the links that it listens to, if any has news. Says whether it did.
    fn listen(&mut self, transport: &mut impl Transport) -> Result<bool, Malformed> {
        let Some(place) = self.listened_to().position(|channel| transport.has_input(channel)) else {
            return Ok(false);
        };
        self.participant.resume(self.listening.swap_remove(place).0);
        self.read_link(transport).map(|()| true)
    }

    /// Reads what has come by the link in hand, which it must have kept.
    pub(super) fn read_link(&mut self, transport: &mut impl Transport) -> Result<(), Malformed> {
        let Some(Access { control, task: Some(&mut Task::Link(link_task, ref mut link)), output, .. }) =
            self.participant.access()
        else {
            unreachable!("it has a link in hand")
        };
        let (model, plan, tuning) = (self.model, &control.plan, &self.pool.setup.tuning);
        let floor = std::mem::replace(&mut output.report.floor, output.first_imported);
        link.import(Inbound { model, link_task, plan, tuning, output }, &mut self.coders, transport)?;
        output.first_imported = output.report.floor;
        output.report.floor = floor.min(output.first_imported);
        self.listening.extend(link.awaited(plan).map(|channel| (link_task, channel)));
        Ok(())
    }

    /// Whether anything has come by a channel that it listens to. Between rounds, every peer that holds up GVT must have sent
    /// something, since reading frames one by one would only take more rounds.
    pub fn has_awaited_frames(&self, transport: &impl Transport) -> bool {
        match self.listening.is_empty() {
            true => self.awaited.iter().all(|&peer| transport.has_input(peer)),
            false => self.listened_to().any(|channel| transport.has_input(channel)),
        }
    }

    /// The channels of the links that it has run, and whose reports it keeps the round open for. It must not sleep while it
    /// [could steal](Self::could_steal), or another link might never send the host's own.
    pub fn listened_to(&self) -> impl Iterator<Item = usize> + Clone {
        self.listening.iter().map(|&(_, channel)| channel)
    }
}
