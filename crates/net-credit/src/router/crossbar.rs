//! A crossbar of limited speed, which takes one packet at a time from each input and to each output.
//!
//! Under `fifo` each virtual channel of each input is one queue, and only its *head* asks for an output. Under `voq`
//! every packet is a head. A free output takes the head that has asked for it longest, of those whose input is free
//! and that have their credit. With a speed-up, packets that have crossed may still have to wait for the link.
//!
//! With priority classes, an output considers only the highest class that has a head with credit. If that head must
//! wait, its input is kept from lower classes until then. Otherwise they could take its input and its output by turns.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::PortId;
use warpsim_net_base::priority::Priority;
use warpsim_net_design::Network;
use warpsim_net_design::per_channel::PerChannel;
use warpsim_net_design::scenario::Queueing;
use warpsim_net_design::wire::event::Event;

use crate::model::Context;
use crate::port::Buffered;
use crate::ports::Ports;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Crossbar {
    /// By input: the packets behind each FIFO's head.
    tails: PerChannel<Tail>,
    points: Vec<Crosspoint>,
    /// By input, then by priority: until when the input is kept for a higher class. With one class it is empty.
    reserved_until: Vec<Time>,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Tail {
    has_head: bool,
    packets: VecDeque<Buffered>,
}

/// One port's two sides of the crossbar.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Portable)]
struct Crosspoint {
    input_free_at: Time,
    output_free_at: Time,
    /// The heads that want the output, by priority and then oldest first.
    heads: VecDeque<Buffered>,
    wake_at: Option<Time>,
}

impl Crossbar {
    pub fn new(ports: usize, network: &Network) -> Self {
        let reservations =
            if network.priorities.are_several() { ports * network.priorities.count() } else { 0 };
        Self {
            tails: PerChannel::new(ports),
            points: vec![Crosspoint::default(); ports],
            reserved_until: vec![Time::ZERO; reservations],
        }
    }

    #[inline(never)]
    pub fn admit(
        &mut self,
        buffered: Buffered,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let (Buffered { packet, hop }, output) = (buffered, buffered.hop.output);
        let free_at = self.input_free_at(&buffered, network).max(self.points[output.index()].output_free_at);
        let tail = self.tails.at(packet.input, packet.channel);
        let unopposed = !tail.has_head && self.points[output.index()].heads.is_empty();
        let has_credit = ports.has_credit(hop, network, cx);
        if unopposed && free_at <= cx.now() && has_credit {
            ports.forward(&packet, hop, network, cx);
            self.cross(&buffered, ports, network, cx);
            return Ok(());
        }
        ports.hold((packet.input, packet.channel), hop, !has_credit, network, &mut cx.wires())?;
        if std::mem::replace(&mut tail.has_head, network.router.queueing == Queueing::Fifo) {
            tail.packets.push_back(buffered);
        } else {
            self.add_head(buffered, network);
            self.arbitrate(output, ports, network, cx);
        }
        Ok(())
    }

    pub fn on_wake(&mut self, output: PortId, ports: &mut Ports, network: &Network, cx: &mut Context) {
        self.points[output.index()].wake_at.take_if(|at| *at == cx.now());
        self.arbitrate(output, ports, network, cx);
    }

    /// Gives an output to a head if one can go now, and sees to it that the others get their turn.
    pub fn arbitrate(&mut self, output: PortId, ports: &mut Ports, network: &Network, cx: &mut Context) {
        let Some((place, ready_at)) = self.next_in_line(output, ports, network, cx) else { return };
        if ready_at > cx.now() {
            if network.priorities.are_several() {
                self.reserve_input(self.points[output.index()].heads[place], ready_at, network);
            }
            return self.wake(output, ready_at, cx);
        }
        let Some(head) = self.points[output.index()].heads.remove(place) else { return };
        self.points[output.index()].heads.release_spare();
        ports.release(&head, network, cx);
        let crossed_at = self.cross(&head, ports, network, cx);
        let tail = self.tails.at(head.packet.input, head.packet.channel);
        if let Some(next) = tail.packets.pop_front() {
            tail.packets.release_spare();
            self.add_head(next, network);
            self.wake(
                next.hop.output,
                crossed_at.max(self.points[next.hop.output.index()].output_free_at),
                cx,
            );
        } else {
            *tail = Tail::default();
        }
        if !self.points[output.index()].heads.is_empty() {
            self.wake(output, crossed_at, cx);
        }
    }

    #[inline]
    fn add_head(&mut self, head: Buffered, network: &Network) {
        let heads = &mut self.points[head.hop.output.index()].heads;
        if network.priorities.are_several() {
            heads.insert(
                heads.partition_point(|other| priority(other, network) >= priority(&head, network)),
                head,
            );
        } else {
            heads.push_back(head);
        }
    }

    /// Keeps lower classes off a head's input until the head has had its turn, which comes `at` that time.
    fn reserve_input(&mut self, head: Buffered, at: Time, network: &Network) {
        let lowest = { head.packet.input }.index() * network.priorities.count();
        for until in &mut self.reserved_until[lowest..][..priority(&head, network).index()] {
            *until = (*until).max(at + Time(1));
        }
    }

    /// When a packet may have its input.
    #[inline(always)]
    fn input_free_at(&self, waiting: &Buffered, network: &Network) -> Time {
        let input = { waiting.packet.input }.index();
        let free_at = self.points[input].input_free_at;
        if !network.priorities.are_several() {
            return free_at;
        }
        free_at
            .max(self.reserved_until[input * network.priorities.count() + priority(waiting, network).index()])
    }

    /// Occupies a packet's input and output while it crosses, and says until when.
    fn cross(
        &mut self,
        Buffered { packet, hop }: &Buffered,
        ports: &Ports,
        network: &Network,
        cx: &Context,
    ) -> Time {
        let link = &network.links[ports[hop.output].link];
        let speedup = network.router[link.near].speedup.unwrap_or(1.0);
        let crossed_at = cx.now() + Time((link.time_for(hop.bytes).0 as f64 / speedup).ceil() as u64);
        self.points[packet.input.index()].input_free_at = crossed_at;
        self.points[hop.output.index()].output_free_at = crossed_at;
        crossed_at
    }

    /// The place of the head that can take an output soonest, and when. A head that lacks credit
    /// keeps later ones off its channel, or small packets could starve it.
    fn next_in_line(
        &self,
        output: PortId,
        ports: &mut Ports,
        network: &Network,
        cx: &Context,
    ) -> Option<(usize, Time)> {
        let earliest = self.points[output.index()].output_free_at.max(cx.now());
        let mut starved = [false; 1 << u8::BITS];
        let mut best: Option<(usize, Time)> = None;
        let heads = &self.points[output.index()].heads;
        for (place, head) in heads.iter().enumerate() {
            if network.priorities.are_several()
                && best.is_some_and(|(best, _)| priority(head, network) < priority(&heads[best], network))
            {
                break;
            }
            starved[head.hop.channel.index()] |= !ports.has_credit(head.hop, network, cx);
            let ready_at = self.input_free_at(head, network).max(earliest);
            if !starved[head.hop.channel.index()] && best.is_none_or(|(_, best)| ready_at < best) {
                best = Some((place, ready_at));
                if ready_at == earliest {
                    break;
                }
            }
        }
        best
    }

    fn wake(&mut self, output: PortId, at: Time, cx: &mut Context) {
        let wake_at = &mut self.points[output.index()].wake_at;
        if wake_at.is_none_or(|pending| at < pending) {
            *wake_at = Some(at);
            cx.schedule(at - cx.now(), Event::Wake(output));
        }
    }

    pub fn heads(&self) -> impl Iterator<Item = &Buffered> {
        self.points.iter().flat_map(|crosspoint| &crosspoint.heads)
    }

    pub fn buffered(&self) -> impl Iterator<Item = &Buffered> {
        self.heads().chain(self.tails.values().iter().flat_map(|tail| &tail.packets))
    }
}

fn priority(waiting: &Buffered, network: &Network) -> Priority {
    network.priorities.of_channel(waiting.hop.channel)
}
