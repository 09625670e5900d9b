//! Advancing a switch output by output. Each output's state is then looked up once, and only its own few frames are sorted.
//!
//! That takes outputs that are *independent*: they share no buffer, and no frame's route depends on their loads. They must
//! also send nothing but narrow frames, since any other event is numbered in the order in which its LP sent it.

use warpsim_model::{Header, Impossible, Lanes, Packet, Packets, Time, Track, prefetch_at, prefetch_one};
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::switch::Buffer;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_topology::packet::Leg;
use warpsim_net_topology::topology::slicing::Slicing;
use warpsim_net_topology::with_homes;
use zerocopy::FromZeros;

use super::Switch;
use super::calm_outputs::{AHEAD, Pass};
use super::derived::needs_care;
use super::output::take_first;
use crate::model::Context;
use crate::routes::Chooser;

/// With more outputs than this for each frame, it is quicker to route the frames twice than to fetch all outputs.
const FEW_FRAMES: usize = 2;

impl Switch {
    /// Takes some `frames`, and sends all that begins to leave up to the time `through`.
    #[inline(never)]
    pub fn advance(
        &mut self,
        frames: &mut Packets,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        if self.may_go_by_output(frames.len(), network) {
            if through.saturating_sub(cx.now()) < self.least_span(network) {
                return self.advance_briefly(frames, through, network, cx);
            }
            let interval = self.records.interval_from(cx.now(), network);
            let is_sound =
                !*self.derived.has_dead_ports.get_or_insert_with(|| self.ports.iter().any(|port| port.dead));
            if is_sound && let Some(lanes) = self.deal_plainly(frames, network) {
                self.advance_by_output(lanes, &[], [interval, through], network, cx);
                return Ok(());
            } else if let Some((lanes, routed)) = self.deal_by_rule(frames, network, cx) {
                self.advance_by_output(lanes, &routed, [interval, through], network, cx);
                return Ok(());
            }
        }
        self.advance_in_order(frames, through, network, cx)
    }

    /// Gives each frame straight to its output, and then has those send what they can. Each keeps its own time, so no heap of departures is needed.
    #[inline(never)]
    fn advance_briefly(
        &mut self,
        frames: &mut Packets,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let frame = &mut Frame::new_zeroed();
        frames.sort();
        while let Some((time, port, header)) = frames.peek() {
            let output = self.live_plain_output(&Frame::read(port, header), network);
            let Some(id) = output.filter(|_| !needs_care(&Frame::read(port, header))) else {
                self.due = Time::ZERO;
                return self.advance_in_order(frames, through, network, cx);
            };
            frames.next();
            self.output(id, network).take(frame.refill((port, header)), time, cx);
            let waits = self.ports[id.index()].waiting > 0;
            self.derived.agenda(&self.ports).words_mut()[id.index() / 64] |= u64::from(waits) << (id.0 % 64);
        }
        let mut due = Time::MAX;
        for nth in 0..self.ports.len().div_ceil(64) {
            let busy = self.derived.agenda(&self.ports).words_mut()[nth];
            let pass = &mut Pass { first: 64 * nth as u16, busy, listed: 0, due };
            pass.skip_idle(busy, &self.ports, through);
            for bit in bits(pass.busy).map(|place| 1 << place) {
                let id = pass.first_of(bit);
                self.output(id, network).advance_to(through, cx);
                pass.finish(bit, (&self.ports[id.index()], &mut []), false);
            }
            (self.derived.agenda(&self.ports).words_mut()[nth], due) = (pass.listed, pass.due);
        }
        self.due = due;
        Ok(())
    }

    /// The time of a full packet on its quickest link. A shorter call has too few for each output to pay for dealing them out.
    #[inline(always)]
    fn least_span(&mut self, network: &Network) -> Time {
        let span = self.derived.least_span.unwrap_or_else(|| {
            let lengths = self.ports().map(|(_, port, _)| port.usual(network).full.length);
            lengths.min().unwrap_or_default()
        });
        *self.derived.least_span.insert(span)
    }

    #[inline(always)]
    pub(super) fn may_go_by_output(&mut self, frames: usize, network: &Network) -> bool {
        let is_independent = self.derived.is_independent.unwrap_or_else(|| self.is_independent(network));
        self.derived.is_independent = Some(is_independent);
        is_independent && (self.derived.is_carefree || self.look_for_care(frames))
    }

    #[cold]
    fn is_independent(&self, network: &Network) -> bool {
        network.ethernet().is_hashed
            && matches!(network.ethernet().switch.buffer, Buffer::Private)
            && !(network.transport.has_telemetry || self.lags.are_possible() || self.occupancy.is_some())
            && self.ports().all(|(_, port, _)| port.has_narrow_lane(network))
    }

    /// Says whether it has found that no frame which waits needs care. The look is paid for by as many `frames` as wait.
    #[cold]
    fn look_for_care(&mut self, frames: usize) -> bool {
        let derived = &mut self.derived;
        derived.frames_until_look = derived.frames_until_look.saturating_sub(frames.max(1));
        if derived.frames_until_look == 0 {
            let waiting = || self.queues.iter().map(|(_, frame)| frame).chain(self.control.iter());
            (derived.is_carefree, derived.frames_until_look) =
                (!waiting().any(needs_care), waiting().count());
        }
        derived.is_carefree
    }

    /// Deals frames out to their outputs, the data apart from the control, unless one needs care or the routing rule.
    #[inline(never)]
    fn deal_plainly<'a>(&self, frames: &'a mut Packets, network: &Network) -> Option<Lanes<'a>> {
        let outputs = self.ports.len();
        match self.input_bits {
            Some(bits) => frames.deal(
                outputs,
                #[inline(always)]
                |(_, port, header)| lane(Slicing::split(PortId(port), bits.into())[0], header),
            ),
            None if let Some((fork, chooser)) = self.fork.zip(Chooser::of(network)) => {
                let (id, twin, first_endpoint_port) = (self.id, self.twin, self.first_endpoint_port);
                with_homes!(network.placement.numbering, |home| frames.deal(
                    outputs,
                    #[inline(always)]
                    |(_, _, header)| {
                        let frame = || Frame::read(0, header);
                        let (leaf, place) = home(frame().destination());
                        if leaf == twin {
                            return lane(PortId(first_endpoint_port + place as u16), header);
                        }
                        let ports =
                            Some(fork.ports_towards(leaf)).filter(|_| frame().leg() == Leg::Direct)?;
                        lane(
                            PortId((ports.start + chooser.choose(ports.end - ports.start, id, frame)) as u16),
                            header,
                        )
                    }
                ))
            }
            None => frames.deal(
                outputs,
                #[inline(always)]
                |(_, port, header)| {
                    lane(self.output_by_destination(|| Frame::read(port, header), network)?, header)
                },
            ),
        }
    }

    /// The same, unless one needs care or has no path. It also gives a bit for each output that the rule has chosen.
    #[inline(never)]
    fn deal_by_rule<'a>(
        &mut self,
        frames: &'a mut Packets,
        network: &Network,
        cx: &mut Context,
    ) -> Option<(Lanes<'a>, Vec<u64>)> {
        let mut routed = vec![0; self.ports.len().div_ceil(64)];
        let lanes = frames.deal(self.ports.len(), |packet @ (_, port, header)| {
            let output = self.live_plain_output(&Frame::read(port, header), network).or_else(|| {
                let (output, _) = self.reroute(packet, network, cx)?;
                routed[output.index() / 64] |= 1 << (output.0 % 64);
                Some(output)
            });
            lane(output?, header)
        });
        Some((lanes?, routed))
    }

    /// The output that the routing rule gives a frame, and the frame as it leaves that.
    #[cold]
    #[inline(never)]
    fn reroute(
        &mut self,
        (time, port, header): Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Option<(PortId, Frame)> {
        let mut frame = Frame::read(port, header);
        cx.set_time(time);
        Some((self.ask_rule(&mut frame, network, cx)?, frame))
    }

    /// The outputs that have a bit in `routed` have frames for which the routing rule was asked.
    #[inline(always)]
    fn advance_by_output(
        &mut self,
        lanes: Lanes,
        routed: &[u64],
        times @ [_, through]: [Time; 2],
        network: &Network,
        cx: &mut Context,
    ) {
        let mut due = Time::MAX;
        for (nth, used) in lanes.used().iter().enumerate() {
            let busy = used | self.derived.agenda(&self.ports).words_mut()[nth];
            let pass = &mut Pass { first: 64 * nth as u16, busy, listed: 0, due };
            pass.skip_idle(busy & !used, &self.ports, through);
            if nth > 0 {
                bits(pass.busy)
                    .take(AHEAD)
                    .for_each(|place| self.queues.prefetch_next(pass.first_of(1 << place), &self.ports));
            }
            for bit in bits(routed.get(nth).copied().unwrap_or(0)).map(|place| 1 << place) {
                let id = pass.first_of(bit);
                let rest = self.take_routed(id, lanes.packets(id.index()), network, cx);
                self.advance_output((pass, bit), rest, through, network, cx);
            }
            while pass.busy != 0 {
                if let Some(taken) = self.advance_calmly(pass, &lanes, times, network, cx) {
                    let (bit, frames) = (
                        pass.busy & pass.busy.wrapping_neg(),
                        lanes.packets(pass.first_of(pass.busy).index()),
                    );
                    let rest = [0, 1].map(|track| frames[track].among(taken[track]..frames[track].len()));
                    self.advance_output((pass, bit), rest, through, network, cx);
                }
            }
            (self.derived.agenda(&self.ports).words_mut()[nth], due) = (pass.listed, pass.due);
        }
        self.due = due;
    }

    /// Takes the output that has this `bit` through the call, whatever its `frames` are.
    #[inline(never)]
    fn advance_output(
        &mut self,
        (pass, bit): (&mut Pass, u64),
        frames: [Track; 2],
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        let id = pass.first_of(bit);
        let was_draining = frames[0].is_empty() && self.ports[id.index()].waiting > 0;
        self.output(id, network).advance(frames, through, cx);
        pass.finish(bit, (&self.ports[id.index()], self.queues.of_output(id).0), was_draining);
    }

    /// Gives an output its frames, as far as the last for which the routing rule was asked, since that may begin a new leg. Returns the rest.
    #[inline(never)]
    fn take_routed<'a>(
        &mut self,
        output: PortId,
        mut frames: [Track<'a>; 2],
        network: &Network,
        cx: &mut Context,
    ) -> [Track<'a>; 2] {
        let is_plain = |switch: &Self, (_, port, header): Packet| {
            switch.live_plain_output(&Frame::read(port, header), network).is_some()
        };
        let mut routed = frames.into_iter().flatten().filter(|&packet| !is_plain(self, packet)).count();
        while routed > 0
            && let Some(packet @ (time, port, header)) = take_first(&mut frames)
        {
            let rerouted = if is_plain(self, packet) { None } else { self.reroute(packet, network, cx) };
            routed -= usize::from(rerouted.is_some());
            self.output(output, network).take(
                &rerouted.map_or(Frame::read(port, header), |(_, frame)| frame),
                time,
                cx,
            );
        }
        frames
    }

    /// How many of its first ports are outputs of its own. The others are in slices.
    #[inline(always)]
    fn own_outputs(&self, network: &Network) -> usize {
        let is_parent = network.placement.slicing.is_some() && self.input_bits.is_none();
        self.fork
            .and_then(|fork| fork.first_port_to_child())
            .filter(|_| is_parent)
            .map_or(self.ports.len(), |port| port.index())
    }

    /// Prefetches all its outputs, if its `frames` will use many of them.
    #[inline(always)]
    pub fn fetch_early(&self, frames: &Packets, network: &Network) {
        prefetch_at(self.derived.listed().as_ptr());
        let outputs = self.own_outputs(network);
        if FEW_FRAMES * frames.len() >= outputs {
            self.ports[..outputs].iter().for_each(prefetch_one);
            self.queues.prefetch(outputs);
        }
    }

    /// Then it prefetches the first queues, and otherwise the outputs of those frames.
    #[inline(always)]
    pub fn fetch_late(&self, frames: &Packets, network: &Network) {
        if FEW_FRAMES * frames.len() < self.own_outputs(network) {
            for (_, port, header) in frames.iter() {
                self.prefetch_output_of(&Frame::read(port, header), network);
            }
        } else if let Some(&listed) = self.derived.listed().first() {
            bits(listed)
                .take(AHEAD)
                .for_each(|output| self.queues.prefetch_next(PortId(output as u16), &self.ports));
        }
    }
}

/// The lane and the track of the frame that has this `header`, unless it needs care.
#[inline(always)]
fn lane(output: PortId, header: &Header) -> Option<(u16, bool)> {
    let frame = &Frame::read(0, header);
    (!needs_care(frame)).then_some((output.0, frame.kind() != Kind::Data))
}
