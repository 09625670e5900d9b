//! A model in which everything depends on everything before it, so that no mistake goes unnoticed.
//!
//! Tokens wander and split. Clients make requests, and find it impossible that an acknowledgement should
//! be late, which it often seems to be on speculation. Greetings never stop, and may start new tokens.
//! Tokens earn [credit](crate::wallet) for others, any event may spend some, and a purchase that has to wait starts a token when it is paid.
//! Tokens also send packets over wires, which a switch passes on in a hop unless it is deep in debt.

mod advance;
mod message;
pub mod mishap;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use warpsim_model::{
    Advance, Cell, Context, Credit, Credits, Event, FastPaths, Header, Hops, Impossible, Link, LpId, Model,
    Output, PORTS, Portable, Random, Segment, TableId, Time, Wires, ensure, impossible, mix,
};

use self::advance::Advancer;
use self::message::{Message, Padding, header};
use self::mishap::{Costs, Lapse};
use crate::design::Design;
use crate::dice::Dice;
use crate::extras::{Extras, Flaw};
use crate::wallet::{WALLETS, Wallet, random_sum};

/// A row for each event: its time, sender, LP and payload, and the state that it left.
pub const EVENTS: TableId = TableId(0);
/// A row for each LP at the end.
pub const STATES: TableId = TableId(1);
pub type Row = [Cell; 5];

/// The number of the credits that [fill slots](Tangle::fill_slot).
const SLOT_NUMBER: u16 = PORTS - 1;

pub struct Tangle {
    design: Design,
    pub extras: Extras,
    witness: Mutex<Witness>,
}

/// What handlers have seen, speculation included. They write it and never read it.
#[derive(Default)]
pub struct Witness {
    /// The server's state in each client's acknowledgement of each request.
    stamps: BTreeMap<(LpId, u32), u64>,
    /// A client had the same acknowledgement again, from a server in another state.
    pub replayed_acknowledgement: bool,
    pub blown_fuses: BTreeSet<(Time, LpId)>,
    /// When a maintenance event last sent a real one.
    pub latest_revival: Time,
    /// What befell a wallet whose credits had been counted early: it was audited, it had to take them back, or its
    /// LP's handler failed.
    pub audited_ahead: bool,
    pub recalled: bool,
    pub failed_ahead: bool,
    /// A switch took a packet in a hop.
    pub hopped: bool,
    /// An LP was advanced through a packet, and through several that it had dealt out.
    pub advanced: bool,
    pub dealt: bool,
    pub reused_key: bool,
    pub has_lapsed: bool,
    pub costs: Costs,
    pub had_errands: bool,
}

/// The first of the ports, one for each wallet, at which all LPs hear from this one. The last LPs have none.
fn first_port(sender: LpId) -> Option<u16> {
    u16::try_from(sender.index() * WALLETS).ok().filter(|&port| port < PORTS)
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Node {
    /// A hash of every event so far, in order.
    stamp: u64,
    /// Grows and shrinks, so that snapshots are taken at uneven intervals.
    ballast: Vec<u64>,
    server: LpId,
    acknowledged: u32,
    /// The last request of each client.
    served: BTreeMap<LpId, u32>,
    revivals_left: u8,
    wallets: [Wallet; WALLETS],
    me: LpId,
    /// Its links for packets, each with when its last packet arrives. No two lead to the same LP.
    links: Vec<(Link, Time)>,
    /// How many credits it has numbered.
    numbered: u16,
    /// When each of its [chores](advance) is due.
    chores: BTreeSet<Time>,
    /// When the packet and the credit that followed its last request arrive.
    slot: Time,
    lapse: Option<Lapse>,
}

impl Node {
    fn is_ahead(&self, cx: &Context<Tangle>) -> bool {
        self.wallets.iter().any(|wallet| wallet.is_ahead(cx))
    }
}

impl Tangle {
    pub fn new(seed: u64) -> Self {
        Self { design: Design::random(seed), extras: Extras::random(seed), witness: Mutex::default() }
    }

    pub fn has_credits(&self) -> bool {
        self.design.earning > 0.0
    }

    pub fn witness(&self) -> MutexGuard<'_, Witness> {
        self.witness.lock().unwrap()
    }

    fn take(
        &self,
        node: &mut Node,
        message: Message,
        sender: LpId,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        if self.pass_on(node, message, node.wallets[0].credits.owed(0, cx).into(), &mut cx.wires()) {
            return Ok(());
        }
        let payload = hash(&message);
        node.stamp = mix(node.stamp ^ payload).wrapping_add(cx.now().0);
        if node.ballast.len() < self.design.ballast && node.stamp.is_multiple_of(2) {
            node.ballast.push(node.stamp);
        } else {
            node.stamp ^= node.ballast.pop().unwrap_or(0);
        }
        cx.observe([cx.now().0, sender.0.into(), cx.me().0.into(), payload, node.stamp].map(Cell));
        self.react(node, message, sender, cx).inspect_err(|reason| {
            self.witness().failed_ahead |= node.is_ahead(cx);
            assert!(!self.design.panics, "{reason}");
        })
    }

    fn react(
        &self,
        node: &mut Node,
        message: Message,
        sender: LpId,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        let mut dice = Random::new(node.stamp, cx.random().bits());
        match message {
            Message::Credit(credit) => {
                let wallet = &mut node.wallets[usize::from(credit.port()) % WALLETS];
                if wallet.deposit(credit, cx) {
                    self.send_token(node, 0, &mut dice, cx);
                }
            }
            Message::Packet { hops, .. } if dice.chance(0.8) => self.send_packet(node, hops, &mut cx.wires()),
            Message::Packet { .. } => self.send_token(node, 0, &mut dice, cx),
            Message::Token { hops: 0, .. } => {
                ensure!(!(self.design.is_brittle && dice.chance(0.1)), "a token broke")
            }
            Message::Token { hops, .. } => {
                self.send_token(node, hops - 1, &mut dice, cx);
                if dice.chance(0.1) {
                    self.send_token(node, hops / 4, &mut dice, cx);
                }
                if dice.chance(0.2) {
                    self.set_alarm(2, &mut dice, cx);
                }
                if self.extras.has_chores && dice.chance(0.4) {
                    self.add_chore(node, &mut dice, cx);
                }
                if self.extras.has_errands {
                    self.ask_for_errands(&mut dice, cx);
                }
                if dice.chance(self.design.packets) {
                    self.send_packet(node, hops.min(6), &mut cx.wires());
                }
            }
            Message::Alarm(rings) => {
                if rings > 0 {
                    self.set_alarm(rings - 1, &mut dice, cx);
                }
            }
            Message::Request(request) => {
                let last = node.served.insert(sender, request).unwrap_or(0);
                ensure!(request == last + 1, "request {request} follows {last}");
                self.send(sender, Message::Acknowledgement { request, stamp: node.stamp }, &mut dice, cx);
            }
            Message::Acknowledgement { request, stamp } => {
                self.witness().note_acknowledgement(cx.me(), request, stamp);
                node.acknowledged += 1;
                ensure!(request == node.acknowledged, "request {request} was acknowledged out of turn");
                self.request(node, &mut dice, cx);
            }
            Message::Deadline(request) if self.extras.mishap.is_some() && node.acknowledged < request => {
                self.lapse(node, self.extras.mishap.unwrap(), &mut dice, cx);
            }
            Message::Storm => return self.rage(node, &mut dice, cx),
            Message::Errand(kind) => {
                self.witness().had_errands = true;
                if kind == 0 {
                    self.send_token(node, 0, &mut dice, cx);
                }
            }
            Message::Deadline(request) if self.extras.reuses_keys && node.acknowledged < request => {
                self.witness().reused_key = true;
                let (time, stamp) = (node.slot + Time(dice.below(2)), dice.pick(&[0, node.stamp]));
                (0..dice.size(3)).for_each(|_| self.fill_slot(node, time, stamp, cx));
            }
            Message::Deadline(request) => ensure!(node.acknowledged >= request, "request {request} is lost"),
            Message::Timer => {
                cx.schedule(self.design.period, Message::Timer);
                let to = self.design.destination(cx.me(), &mut dice);
                self.send(to, Message::Greeting { stamp: node.stamp }, &mut dice, cx);
            }
            Message::Greeting { .. } if node.revivals_left > 0 && dice.chance(self.design.revival) => {
                node.revivals_left -= 1;
                self.send_token(node, 2, &mut dice, cx);
                self.witness().note_revival(cx.now());
            }
            Message::Greeting { .. } | Message::WakeUp => {}
            Message::Fuse { .. } => {
                self.witness().blown_fuses.insert((cx.now(), cx.me()));
                return Err(impossible!("a fuse blew"));
            }
        }
        if self.design.earning > 0.0 {
            self.trade(node, message, &mut dice, cx);
        }
        ensure!(!dice.chance(self.design.fragility), "state {} is unlucky", node.stamp);
        Ok(())
    }

    fn trade(&self, node: &mut Node, message: Message, dice: &mut Random, cx: &mut Context<Self>) {
        // The tokens that purchases start have no hops left, and so earn nothing, or the run might never end.
        if matches!(message, Message::Token { hops: 1.., .. }) && dice.chance(self.design.earning) {
            let to = self.design.destination(cx.me(), dice);
            for _ in 0..dice.size(8) {
                let (link, delay) = (cx.link_to(to), self.design.delay(cx.me(), to, dice));
                let sum = random_sum(self.design.largest_credit, dice);
                match first_port(cx.me()).filter(|_| delay > Time::ZERO && node.numbered < SLOT_NUMBER) {
                    Some(first) => {
                        let credit = Credit::new(first + sum.port(), sum.channel(), sum.amount()).unwrap();
                        cx.wires().return_credit(link, delay, credit, node.numbered);
                        node.numbered += 1;
                    }
                    None => cx.send_credit(link, delay, sum),
                }
            }
            // It comes among them, so that a handler meets credits that were counted early.
            self.send(to, Message::Token { hops: 0, stamp: node.stamp, padding: Padding(0) }, dice, cx);
        }
        if dice.chance(self.design.auditing) {
            self.witness().audited_ahead |= node.is_ahead(cx);
            node.stamp ^= hash(&node.wallets.each_ref().map(|wallet| wallet.audit(cx)));
        }
        if dice.chance(self.design.spending) {
            let (purchase, was_ahead) = (random_sum(self.design.largest_credit, dice), node.is_ahead(cx));
            node.wallets[usize::from(purchase.port())].buy(purchase, cx);
            self.witness().recalled |= was_ahead && !node.is_ahead(cx);
        }
    }

    /// Sends a packet on, unless it has no `hops` left.
    fn send_packet(&self, node: &mut Node, hops: u8, wires: &mut Wires<Self>) {
        let (Some(port), Some(hops)) = (first_port(node.me), hops.checked_sub(1)) else { return };
        let dice = &mut Random::new(node.stamp, 0);
        let choice = dice.index(node.links.len());
        let (link, last) = &mut node.links[choice];
        let haste = Time(self.extras.has(Flaw::Lookahead, node.stamp).into());
        let delay = self.design.delay(node.me, link.lp(), dice).saturating_sub(haste);
        *last = (wires.now() + delay).max(wires.now().max(*last) + Time(1));
        wires.send_packet(*link, port, *last - wires.now(), &header(0, node.stamp), |header| {
            header[0] = hops.into()
        });
    }

    /// Has a switch that owes so much pass a packet on, if that is all that there is to do.
    fn pass_on(&self, node: &mut Node, message: Message, owed: u64, wires: &mut Wires<Self>) -> bool {
        let Message::Packet { hops, .. } = message else { return false };
        let is_plain = self.is_plain(node, message, owed);
        if is_plain {
            node.stamp = mix(node.stamp ^ hash(&message)).wrapping_add(wires.now().0);
            self.send_packet(node, hops, wires);
        }
        is_plain
    }

    fn is_plain(&self, node: &Node, message: Message, owed: u64) -> bool {
        self.design.is_switch(node.me)
            && matches!(message, Message::Packet { stamp, .. } if stamp % 4 > 0)
            && owed <= 4 * u64::from(self.design.largest_credit)
    }

    /// Sends a client's server a packet and a credit, which arrive at this `time`.
    fn fill_slot(&self, node: &Node, time: Time, stamp: u64, cx: &mut Context<Self>) {
        let Some(port) = first_port(node.me) else { return };
        let (link, delay) = (cx.link_to(node.server), time - cx.now());
        cx.send_packet(link, port + 1, delay, &header(2, stamp), |_| {});
        cx.wires().return_credit(link, delay, Credit::truncated(port, 0, 1 + stamp as u32 % 7), SLOT_NUMBER);
    }

    fn request(&self, node: &mut Node, dice: &mut Random, cx: &mut Context<Self>) {
        let request = node.acknowledged + 1;
        if request <= self.design.requests {
            self.send(node.server, Message::Request(request), dice, cx);
            let round_trip = self.design.longest_delay(cx.me(), node.server) * 2;
            cx.schedule(round_trip + Time(1), Message::Deadline(request));
            if self.extras.reuses_keys {
                node.slot = node.slot.max(cx.now() + round_trip * 2 + Time(1)) + Time(1);
                self.fill_slot(node, node.slot, 0, cx);
            }
        }
    }

    /// Asks for wake-ups at the next edge of a clock, as other events of the LP may. Their number and their order both show.
    fn ask_for_errands(&self, dice: &mut Random, cx: &mut Context<Self>) {
        let period = (self.design.period.0 >> dice.pick(&[0, 0, 3])).max(1);
        let edge = Time((cx.now().0 / period + 1) * period);
        (0..dice.below(4)).for_each(|_| cx.wake_at(edge, Message::Errand(dice.below(3) as u8)));
    }

    fn set_alarm(&self, rings: u8, dice: &mut Random, cx: &mut Context<Self>) {
        let delay = Time(self.design.delay(cx.me(), cx.me(), dice).0 >> dice.below(8));
        cx.schedule(delay, Message::Alarm(rings));
    }

    fn send_token(&self, node: &Node, hops: u8, dice: &mut Random, cx: &mut Context<Self>) {
        let padding = Padding(dice.below(u64::from(self.design.padding) + 1) as u16);
        let to = self.design.destination(cx.me(), dice);
        self.send(to, Message::Token { hops, stamp: node.stamp, padding }, dice, cx);
    }

    fn send(&self, to: LpId, message: Message, dice: &mut Random, cx: &mut Context<Self>) {
        cx.send(to, self.design.delay(cx.me(), to, dice), message);
    }
}

impl Model for Tangle {
    type Lp = Node;
    type Event = Message;
    type Observation = Row;
    type Statistics = ();

    fn seed(&self) -> u64 {
        self.design.seed
    }

    fn layout(&self) -> Vec<Segment> {
        self.design.layout.clone()
    }

    fn start(&self, cx: &mut Context<Self>) -> Node {
        let (design, me) = (&self.design, cx.me());
        let dice = &mut Random::new(cx.random().bits(), 0);
        let others = &mut Random::new(design.seed, me.0.into());
        let neighbours = BTreeSet::from_iter((0..3).map(|_| design.destination(me, others)));
        self.extras.trip(Flaw::Start, design.seed + u64::from(me.0));
        let mut node = Node {
            me,
            links: neighbours.into_iter().map(|to| (cx.link_to(to), Time::ZERO)).collect(),
            numbered: 0,
            chores: BTreeSet::new(),
            slot: Time::ZERO,
            lapse: None,
            ballast: vec![u64::MAX; dice.index(design.ballast + 1)],
            server: design.destination(me, dice),
            revivals_left: dice.pick(&[0, 1, 3]),
            stamp: 0,
            acknowledged: 0,
            served: BTreeMap::new(),
            wallets: std::array::from_fn(|_| Wallet::new(design.largest_credit)),
        };
        for _ in 0..(design.tokens + dice.fraction()) as usize {
            self.send_token(&node, design.hops, dice, cx);
        }
        if dice.chance(design.clients) {
            self.request(&mut node, dice, cx);
        }
        if dice.chance(design.greeters) {
            cx.schedule(design.delay(me, me, dice), Message::Timer);
        }
        for fuse in design.fuses.iter().filter(|fuse| fuse.lp == me) {
            cx.schedule(fuse.time, Message::Fuse { is_maintenance: fuse.is_maintenance });
        }
        // No run gets this far, though lookahead may prove it safe.
        if let Some(fuse) = design.fuses.iter().find(|fuse| !fuse.is_maintenance)
            && self.extras.has_storm_after_bug
            && fuse.lp != me
            && dice.chance(0.2)
        {
            cx.schedule(fuse.time + Time(1), Message::Storm);
        }
        node
    }

    fn handle(&self, node: &mut Node, &message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
        let before = node.due();
        if before == cx.now() {
            self.do_chore(node, cx);
        }
        if !matches!(message, Message::WakeUp) {
            self.take(node, message, cx.sender(), cx)?;
        }
        node.ask_for_wake_up(before, cx);
        Ok(())
    }

    fn credits<'lp>(&self, node: &'lp mut Node, port: u16) -> Option<&'lp mut Credits> {
        self.extras.counts_credits.then_some(&mut node.wallets[usize::from(port) % WALLETS].credits)
    }

    fn least_delay(&self) -> Time {
        self.design.least_delay
    }

    fn is_switch(&self, lp: LpId) -> bool {
        self.design.is_switch(lp)
    }

    fn least_delay_except_downlinks(&self) -> Time {
        self.design.least_delay_except_downlinks
    }

    fn far_end(&self, _: LpId, port: u16) -> LpId {
        LpId(u32::from(port) / WALLETS as u32)
    }

    fn tally(&self, row: Row, output: &mut Output<()>) {
        self.extras.trip(Flaw::Tally, row[4].0);
        output.record(EVENTS, &row);
    }

    fn finish(&self, id: LpId, node: &Node, end: Time, output: &mut Output<()>) {
        self.extras.trip(Flaw::Finish, node.stamp);
        let row: Row =
            [id.0.into(), end.0, node.acknowledged.into(), node.stamp, hash(&format!("{node:?}"))].map(Cell);
        output.record(STATES, &row);
    }

    #[inline(always)]
    fn fast_paths(&self) -> &impl FastPaths<Self> {
        self
    }
}

impl FastPaths<Self> for Tangle {
    fn hop(&self, hops: impl Hops<Self>) {
        if !self.extras.has_hops {
            return;
        }
        let hop = |node: &mut Node, port, header: &Header, wires: &mut Wires<Self>| {
            assert!(self.is_switch(node.me), "a hop was offered a packet at an endpoint");
            let [owed, _] = node.wallets[0].credits.bounds(0, wires);
            let has_hopped = node.due() > wires.now()
                && self.pass_on(node, Message::from_packet(port, header).unwrap(), owed, wires);
            self.witness().hopped |= has_hopped;
            self.extras.trip(Flaw::Hop, node.stamp);
            has_hopped
        };
        if self.design.seed.is_multiple_of(3) {
            return hops.each(hop);
        }
        let route = |node: &Node, port: u16, header: &Header| {
            assert!(self.is_switch(node.me), "a packet at an endpoint was routed");
            hash(&(node.me, port, header)) as u32
        };
        hops.each_routed(route, |node, port, header, way, wires| {
            assert_eq!(way, route(node, port, header), "a packet was given the way of another");
            hop(node, port, header, wires)
        });
    }

    fn advancer(&self) -> Option<impl Advance<Self>> {
        self.extras.advances.then_some(Advancer { model: self, stamp: 0 })
    }
}

impl Witness {
    fn note_acknowledgement(&mut self, client: LpId, request: u32, stamp: u64) {
        let earlier = self.stamps.insert((client, request), stamp);
        self.replayed_acknowledgement |= earlier.is_some_and(|earlier| earlier != stamp);
    }

    fn note_revival(&mut self, time: Time) {
        self.latest_revival = self.latest_revival.max(time);
    }
}

fn hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
