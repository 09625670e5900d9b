//! A visitor that calls the handler, and so needs all that the handler's context knows.

use warpsim_model::{Batch, Context, Event, Header, Impossible, Lanes, Model, Visitor};

use super::{Message, Node, Tangle};
use crate::extras::Flaw;

pub struct Visit<'m, const TAKES_ALARMS: bool> {
    pub model: &'m Tangle,
    pub are_switches: bool,
    /// That of the LP which last took a packet.
    pub stamp: u64,
}

fn message((port, header): (u16, &Header)) -> Message {
    Message::from_packet(port, header).unwrap()
}

impl<const TAKES_ALARMS: bool> Visitor<Tangle> for Visit<'_, TAKES_ALARMS> {
    type State = Node;

    const ALARM: Message = if TAKES_ALARMS { Message::Alarm(1) } else { Message::Request(0) };
    const TAKES_BATCHES: bool = true;

    fn select<'lp>(&self, node: &'lp mut Node) -> Option<&'lp mut Node> {
        assert_eq!(self.model.is_switch(node.me), self.are_switches, "an LP has the wrong visitor");
        self.model.extras.trip(Flaw::Select, node.stamp);
        (node.stamp % 8 != 1).then_some(node)
    }

    fn on_packet(
        &mut self,
        node: &mut Node,
        packet: (u16, &Header),
        cx: &mut Context<Tangle>,
    ) -> Result<(), Impossible> {
        self.model.witness().visited = true;
        self.model.handle(node, &message(packet), cx)?;
        self.stamp = node.stamp;
        self.model.extras.trip(Flaw::OnPacket, node.stamp);
        Ok(())
    }

    fn on_alarm(&mut self, node: &mut Node, cx: &mut Context<Tangle>) {
        self.model.handle(node, &Self::ALARM, cx).unwrap();
        self.model.extras.trip(Flaw::OnAlarm, node.stamp);
    }

    /// Takes packets that are only passed on, if the LP can have no other event among them.
    fn on_batch(&mut self, node: &mut Node, batch: Batch, cx: &mut Context<Tangle>) -> bool {
        let (model, count, owed) = (self.model, batch.count(), node.wallets[0].credits.owed(0, cx).into());
        let is_alone = node.alarms == 0 && node.links.iter().all(|(link, _)| link.lp() != node.me);
        let lanes = batch.deal(1, |packet| model.is_plain(node, message(packet), owed).then_some(0));
        let Some(mut lanes) = lanes.filter(|_| model.extras.takes_batches && is_alone) else { return false };
        model.witness().batched |= count > 1;
        for (time, packet) in lanes.packets(0) {
            Lanes::set_time(cx, time);
            model.pass_on(node, message(packet), owed, &mut cx.wires());
            model.extras.trip(Flaw::OnBatch, node.stamp);
        }
        true
    }

    fn finish(self, _: &mut Context<Tangle>) {
        self.model.extras.trip(Flaw::EndOfVisits, self.stamp);
    }
}
