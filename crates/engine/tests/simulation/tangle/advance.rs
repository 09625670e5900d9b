//! Advancing an LP by the code of its handler, among its *chores*: work of its own, for which it has only wake-ups.

use warpsim_model::{Advance, Context, Event, Impossible, Model, Packets, Random, Time, mix};

use super::{Message, Node, Tangle};
use crate::extras::Flaw;

pub struct Advancer<'m> {
    pub model: &'m Tangle,
    /// That of the LP which last took a packet.
    pub stamp: u64,
}

impl Advance<Tangle> for Advancer<'_> {
    fn advance(
        &mut self,
        node: &mut Node,
        packets: &mut Packets,
        through: Time,
        cx: &mut Context<Tangle>,
    ) -> Result<(), Impossible> {
        let (model, before) = (self.model, node.due());
        model.extras.trip(Flaw::Advance, node.stamp);
        self.take_in_a_lane(node, packets, cx);
        packets.sort();
        while !cx.is_interrupted() {
            if node.due() <= packets.peek_time().unwrap_or(through) {
                model.do_chore(node, cx);
                model.extras.trip(Flaw::OnChore, node.stamp);
            } else if let Some((time, port, header)) = packets.next() {
                model.witness().advanced = true;
                cx.set_time(time);
                model.take(
                    node,
                    Message::from_packet(port, header).unwrap(),
                    model.far_end(node.me, port),
                    cx,
                )?;
                self.stamp = node.stamp;
                model.extras.trip(Flaw::OnPacket, node.stamp);
            } else {
                break;
            }
        }
        node.ask_for_wake_up(before, cx);
        Ok(())
    }

    fn finish(self, _: &mut Context<Tangle>) {
        self.model.extras.trip(Flaw::EndOfTurns, self.stamp);
    }
}

impl Advancer<'_> {
    /// Takes packets that are only passed on, if the LP can have no other event among them.
    fn take_in_a_lane(&self, node: &mut Node, packets: &mut Packets, cx: &mut Context<Tangle>) {
        let (model, count, owed) = (self.model, packets.len(), node.wallets[0].credits.owed(0, cx).into());
        let is_alone = node.chores.is_empty() && node.links.iter().all(|(link, _)| link.lp() != node.me);
        let message = |port, header: &_| Message::from_packet(port, header).unwrap();
        let is_dealt = |message| model.extras.deals && is_alone && model.is_plain(node, message, owed);
        let lanes = packets.deal(3, |(_, port, header)| is_dealt(message(port, header)).then_some((1, true)));
        let Some(lanes) = lanes else { return };
        model.witness().dealt |= count > 1;
        for (time, port, header) in lanes.packets(1)[1] {
            cx.set_time(time);
            model.pass_on(node, message(port, header), owed, &mut cx.wires());
            model.extras.trip(Flaw::InLane, node.stamp);
        }
    }
}

impl Tangle {
    pub(super) fn add_chore(&self, node: &mut Node, dice: &mut Random, cx: &Context<Self>) {
        node.chores
            .insert(cx.now() + Time(1 + (self.design.delay(cx.me(), cx.me(), dice).0 >> dice.below(8))));
    }

    pub(super) fn do_chore(&self, node: &mut Node, cx: &mut Context<Self>) {
        cx.set_time(node.chores.pop_first().unwrap());
        node.stamp = mix(node.stamp).wrapping_add(cx.now().0);
        let dice = &mut Random::new(node.stamp, 0);
        match dice.below(4) {
            0 => self.add_chore(node, dice, cx),
            1 => self.send_token(node, 0, dice, cx),
            2 => self.set_alarm(0, dice, cx),
            _ => {}
        }
    }
}

impl Node {
    pub(super) fn due(&self) -> Time {
        self.chores.first().copied().unwrap_or(Time::MAX)
    }

    /// Now and then it asks twice, and the two have one key.
    pub(super) fn ask_for_wake_up(&self, before: Time, cx: &mut Context<Tangle>) {
        if self.due() != before && self.due() < Time::MAX && self.due() > cx.now() {
            (0..=u64::from(self.stamp % 4 == 1)).for_each(|_| cx.wake_at(self.due(), Message::WakeUp));
        }
    }
}
