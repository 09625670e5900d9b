//! Which flits cross the router next. An input sends one at a time, and an output takes one at a time.
//!
//! Queues are offered their turns by priority, and then the one that has waited longest first.

use smallvec::SmallVec;
use warpsim_model::Time;
use warpsim_net_base::ids::PortId;
use warpsim_net_base::priority::Priority;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_figures::occupancy::Lane;

use super::FlitQueues;
use crate::model::Context;
use crate::ports::Ports;
use crate::worm::choose_channel;

/// A queue is overdue once it has waited as long as so many flits take.
const PATIENCE: u64 = 16;

/// Ports are not in step, so others could take a flit's input and its output by turns for ever. A flit that will soon have
/// both therefore keeps them from lower classes, and if it is overdue, from all that come after it.
struct Claim {
    input: PortId,
    output: PortId,
    priority: Priority,
    is_overdue: bool,
}

/// What a queue can do with its turn.
enum Prospect {
    Send,
    WaitUntil(Time),
    /// It lacks a flit, a channel or a credit, or has given way to a claim. Each of those ends with an event of its own.
    Nothing,
}

impl FlitQueues {
    pub fn on_wake(&mut self, ports: &mut Ports, network: &Network, cx: &mut Context) {
        if self.wake_at.take_if(|at| *at == cx.now()).is_some() {
            self.allocate(ports, network, cx);
        }
    }

    /// Sends the flits that can go now, and arranges to be called when the next can.
    #[inline(never)]
    pub fn allocate(&mut self, ports: &mut Ports, network: &Network, cx: &mut Context) {
        let (mut turns, mut served) = (std::mem::take(&mut self.turns), SmallVec::<[_; 8]>::new());
        let (mut claims, mut next) = (Vec::new(), Time::MAX);
        turns.retain(|&lane| {
            match self.prospect(lane, &mut claims, ports, network, cx) {
                Prospect::Send => {
                    served.push((lane, self.line_of(lane, network)));
                    self.send(lane, ports, network, cx);
                    return false;
                }
                Prospect::WaitUntil(time) => next = next.min(time),
                Prospect::Nothing => {}
            }
            true
        });
        self.turns = turns;
        if !served.is_empty() {
            for (lane, line) in served {
                line.inspect(|&line| self.move_up(line, network));
                self.await_turn(lane, network, cx);
            }
            // Those flits have taken ports, and may have freed channels.
            self.allocate(ports, network, cx);
        } else if next < self.wake_at.unwrap_or(Time::MAX) {
            self.wake_at = Some(next);
            cx.schedule(next - cx.now(), Event::Wake(PortId(0)));
        }
    }

    /// A head that can go is given its channel.
    fn prospect(
        &mut self,
        (input, channel): Lane,
        claims: &mut Vec<Claim>,
        ports: &mut Ports,
        network: &Network,
        cx: &Context,
    ) -> Prospect {
        let (queue, priority) = (self.queues.at(input, channel), network.priorities.of_channel(channel));
        let Some(worm) = queue.worms.front_mut().filter(|_| queue.flits > 0) else {
            return Prospect::Nothing;
        };
        let (hop, output) = (worm.flit_hop(), worm.whole.hop.output);
        let onward = match worm.has_begun() {
            true => ports.has_credit(hop, network, cx).then_some(hop.channel),
            false => choose_channel(hop, |it| self.taken.get(output, it) != Some(&true), ports, network, cx),
        };
        let gives_way = claims.iter().any(|claim| {
            (claim.input == input || claim.output == output)
                && (claim.is_overdue || claim.priority > priority)
        });
        let Some(onward) = onward.filter(|_| !gives_way) else { return Prospect::Nothing };
        let [coming, going] = [input, output].map(|port| worm.next_time_on(&network.links[ports[port].link]));
        // On a faster link, a flit's last bit must not leave before it has come.
        let ready_at =
            if queue.flits == 1 { queue.last_came_at + coming.saturating_sub(going) } else { Time::ZERO };
        let time = ready_at.max(self.input_free_at[input.index()]).max(ports[output].free_at);
        if time <= cx.now() {
            worm.whole.hop.channel = onward;
            return Prospect::Send;
        }
        let is_overdue = cx.now() - queue.waits_since > going * PATIENCE;
        if (is_overdue || priority > Priority(0))
            && time - cx.now() <= network.links[ports[input].link].time_for(hop.bytes)
        {
            claims.push(Claim { input, output, priority, is_overdue });
        }
        Prospect::WaitUntil(time)
    }

    fn send(&mut self, (input, channel): Lane, ports: &mut Ports, network: &Network, cx: &mut Context) {
        let queue = self.queues.at(input, channel);
        let Some(worm) = queue.worms.front_mut() else { return };
        let (packet, hop) = (worm.whole.packet, worm.flit_hop());
        let [from, to] = [input, hop.output].map(|port| &network.links[ports[port].link]);
        let (crossing, speedup) =
            (worm.next_time_on(from).min(worm.next_time_on(to)), network.router[to.near].speedup);
        self.input_free_at[input.index()] =
            cx.now() + Time((crossing.0 as f64 / speedup.unwrap_or(1.0)).ceil() as u64);
        ports.stop_holding(&packet, hop);
        worm.send_flit(ports, network, cx);
        ports.free_room(&packet, hop, ports[hop.output].free_at, network, cx);
        queue.flits -= 1;
        *self.taken.at(hop.output, hop.channel) = worm.flits_left() > 0;
        if worm.flits_left() == 0 {
            queue.worms.pop_front();
        }
    }
}
