//! A connection's steps in a [lane](crate::nic::lanes). Each is what its general step comes to there.

use warpsim_model::{Impossible, Random, Time};
use warpsim_net_design::Network;
use warpsim_net_design::nic::NicDesign;
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::{Connection, NicContext, Recovery};

impl Connection {
    /// The sequence number of its next packet, if that is routine, and what is added to its entropies.
    #[inline(always)]
    pub fn numbering(&self) -> (u32, u16) {
        (self.progress.next.wrapping_sub(self.queue.likely_number_of(0)), self.first_entropy)
    }

    /// Whether the entropy of its next packet is a random one, if that leaves `now` or later.
    #[inline(always)]
    pub fn will_draw(&self, now: Time) -> bool {
        self.congestion.entropies.will_draw() && self.congestion.frozen_until <= now
    }

    /// That entropy, whether or not it is.
    #[inline(always)]
    pub fn next_entropy(&mut self, now: Time, random: &mut Random, design: &NicDesign) -> u16 {
        self.congestion.entropies.next(
            (&design.load_balancing, design.entropies),
            [now, self.congestion.frozen_until],
            random,
        )
    }

    /// [Routine](Self::send_routine) packets have begun to leave at these `times`. If there are any, it returns their number and the last.
    #[inline(always)]
    pub fn note_sent(&mut self, times: impl Iterator<Item = Time>) -> Option<(u32, Time)> {
        let Recovery::Selective(board) = &mut self.recovery else { unreachable!("it is steady") };
        let (first, mut note) = (self.progress.next, board.noting_new());
        let (next, last) = times.fold((first, Time::ZERO), move |(next, _), time| {
            note(next, time);
            (next + 1, time)
        });
        (next > first).then(|| {
            (self.progress.next, self.progress.unsent) = (next, next);
            self.note_routine(u64::from(next - first) * u64::from(self.queue.full_bytes()), last);
            (next - first, last)
        })
    }

    /// Takes the [plain](Frame::is_plain_ack_for) acknowledgement of a packet that is of its first part, and is not the last of that.
    #[inline(always)]
    pub fn take_ack_in_lane(
        &mut self,
        ack: Frame,
        nic: NicContext,
        network: &Network,
    ) -> Result<(), Impossible> {
        let part = self.queue.inner_of_oldest();
        let packet = part.start + (ack.sequence - part.first);
        if self.take_plain_ack((&ack, packet), nic) {
            Ok(())
        } else {
            self.take_other_ack(ack, packet, nic, network)
        }
    }

    #[cold]
    #[inline(never)]
    fn take_other_ack(
        &mut self,
        ack: Frame,
        packet: u32,
        nic: NicContext,
        network: &Network,
    ) -> Result<(), Impossible> {
        self.on_answer((&ack, Kind::Ack), packet, nic, network)
    }
}
