//! Following the packets that [switches reduce](warpsim_net_device::reduction).
//!
//! A switch sends a sum on when its last child's packet has come, so the sum goes on with that packet's trail. Each packet of a
//! rank's result thus has the path that decided when it came: up from some rank, and down to this one.

use warpsim_model::{Bytes, LpId, Time};
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_design::wire::reduction::{PieceId, Signal};
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::traced::SentPiece;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_workload::reduction::{Contribution, TreeId};

use super::blame::{Charge, Evidence};
use super::crossing::{Hop, Owner};
use super::flight::{Held, Journey};
use super::root::{Reason, Root};
use super::tracer::{News, Tracer};
use super::trails::{OpenReduction, Trail};

impl Tracer<'_> {
    /// Takes an event of a reduction, which may have completed a rank's `result`.
    pub(super) fn on_reduction(
        &mut self,
        (here, now): (LpId, Time),
        signal: Signal,
        result: Option<Manifest>,
        seen: &[Observation],
    ) {
        let (mut trail, mut awaited) = (None, Vec::new());
        match signal {
            Signal::Join(Contribution { tree, tag, rank, vector, .. }) => {
                let open = OpenReduction { created: now, vector, evidence: Evidence::default() };
                self.reductions.open.insert((tree, tag, rank), open);
            }
            Signal::Arrival(piece) => {
                trail = self.reductions.coming.remove(&(here, piece.id()));
                if let Some(trail) = &mut trail {
                    trail.transit += now - trail.hops.last().map_or(now, |hop| hop.start);
                }
                if let Some(trail) = trail.take_if(|_| matches!(self.node(here), Node::Endpoint(_))) {
                    awaited = trail.hops[trail.hops.len() / 2..].to_vec();
                    self.on_result(piece.id(), *trail, result, now);
                }
            }
            Signal::Resend(piece) => trail = self.reductions.waiting.remove(&(here, piece.id())),
            Signal::Turn(_) => {}
        }
        for observation in seen {
            match *observation {
                Observation::PieceQueued(id) => self.on_queued((here, id), trail.clone(), &awaited, now),
                Observation::PieceSent(sent) => self.on_piece(here, sent),
                _ => {}
            }
        }
    }

    fn on_queued(
        &mut self,
        place @ (here, id): (LpId, PieceId),
        trail: Option<Box<Trail>>,
        awaited: &[Hop],
        now: Time,
    ) {
        let rank = self.reductions.open.get(&(id.tree, id.tag, id.rank));
        let rank = rank.filter(|_| matches!(self.node(here), Node::Endpoint(_)));
        let new =
            || Some(Box::new(Trail { began: rank?.created, awaited: awaited.to_vec(), ..Trail::default() }));
        if let Some(mut trail) = trail.or_else(new) {
            trail.ready = now;
            self.reductions.waiting.insert(place, trail);
        }
    }

    fn on_piece(&mut self, here: LpId, sent: SentPiece) {
        let SentPiece { id, bytes, stretch, is_whole, far_end, start, gets_across } = sent;
        let (network, owner) = (self.network, Some(Owner::Reduction(id.tree, id.tag)));
        let times = |kind, _| [start, start + network.links[kind].time_for(stretch)];
        let crossing = self.links.book((here, far_end), times, owner, network);
        if !is_whole {
            return;
        }
        let Some(mut trail) = self.reductions.waiting.remove(&(here, id)) else {
            self.is_blind |= start >= self.since;
            return;
        };
        let (group, link, ready) = (&network.forest[id.tree].group, crossing.link, trail.ready);
        if !gets_across {
            let root = Root { link, reason: Reason::of_loss(far_end, start, network) };
            self.tell(here, News::Blamed(root, Charge::Loss((group.entry, bytes), start)));
            trail.losses.push((root, start));
            if trail.losses.iter().filter(|(root, _)| root.link == link).count() as u32
                > network.forest.max_retries
            {
                for (rank, &endpoint) in (0..).zip(&group.endpoints) {
                    let failure = News::ReductionFailed((id.tree, id.tag, rank), root, start);
                    self.tell(network.placement.endpoint_lp(endpoint), failure);
                }
            } else {
                self.reductions.waiting.insert((here, id), trail);
            }
            return;
        }
        // If it went flit by flit, the turns of others in between count as its wait.
        let start = start.saturating_sub(network.links[crossing.kind].time_for(bytes - stretch)).max(ready);
        // It needs no credit, and no pause holds it, so it waits only for the link itself.
        let root = (start > ready).then(|| crossing.as_root());
        if let Some(root) = root.filter(|_| start >= self.since) {
            self.accounts.entry(root).or_default().note_wait((group.entry, bytes), [ready, start]);
        }
        let is_own_wait =
            root.is_some_and(|root| self.links.is_own_wait(root, &crossing, ready, (None, owner), network));
        trail.hops.push(Hop { link, kind: crossing.kind, ready, start, root, is_own_wait });
        self.tell(far_end.0, News::Piece((far_end.0, PieceId { port: far_end.1, ..id }), trail));
    }

    /// Takes a packet of a rank's result, and its `manifest` if that is now whole.
    fn on_result(&mut self, id: PieceId, trail: Trail, manifest: Option<Manifest>, now: Time) {
        let rank = (id.tree, id.tag, id.rank);
        let Some(OpenReduction { evidence, .. }) = self.reductions.open.get_mut(&rank) else { return };
        evidence.note_waits(&trail.awaited);
        evidence.note_waits(&trail.hops);
        trail.losses.iter().for_each(|&(root, time)| evidence.note_loss(root, time));
        let Some(manifest) = manifest else { return };
        let Some(OpenReduction { created, vector, evidence }) = self.reductions.open.remove(&rank) else {
            return;
        };
        if created < self.since {
            return;
        }
        // No link is to blame for a rank that joins late.
        let delay =
            (now - created.max(trail.began)).saturating_sub(self.time_to_reduce(id.tree, vector, &trail));
        let (lost, root) = (evidence.lost, self.charge(evidence, delay, now, true));
        let destination = self.network.forest[id.tree].group.endpoints[id.rank as usize];
        // Sequence numbers count up from zero, so these count down.
        self.reductions.completed = self.reductions.completed.wrapping_sub(1);
        let journey =
            Journey { destination, manifest, hops: trail.hops.into_vec(), held: Held::default(), lost, root };
        self.keep_if_slow(now - created, (destination, self.reductions.completed), || journey);
    }

    /// What a `vector` would take in an idle network, if its last packet left this `trail`.
    fn time_to_reduce(&self, tree: TreeId, vector: Bytes, trail: &Trail) -> Time {
        let network = self.network;
        let (ahead, packet) =
            (network.transport.packets(vector) - 1, Bytes(network.transport.largest_packet().into()));
        let pace = trail.hops.iter().map(|hop| network.links.full_rate(hop.kind).time_for(packet)).max();
        let on_links = pace.unwrap_or_default() * (ahead / u64::from(network.placement.planes));
        trail.transit + on_links.max(trail.transit * (ahead / network.forest[tree].window as u64))
    }
}
