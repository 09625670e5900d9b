//! A model in which everything depends on everything before it, so that no mistake goes unnoticed.
//!
//! Tokens wander and split. Clients make requests, and find it impossible that an acknowledgement should
//! be late, which it often seems to be on speculation. Greetings never stop, and may start new tokens.
//! Tokens earn [credit](crate::wallet) for others, any event may spend some, and a purchase that has to wait starts a token when it is paid.
//! Tokens also send packets over wires, which a switch passes on in a hop unless it is deep in debt.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use warpsim_model::{
    Cell, Context, Credit, Credits, Event, Header, Hops, Impossible, Layers, Link, LpId, Model, Output,
    PORTS, Packed, Portable, Random, Segment, TableId, Time, Wires, ensure, impossible, mix,
};

use crate::design::Design;
use crate::dice::Dice;
use crate::wallet::{WALLETS, Wallet, random_sum};

/// A row for each event: its time, sender, LP and payload, and the state that it left.
pub const EVENTS: TableId = TableId(0);
/// A row for each LP at the end.
pub const STATES: TableId = TableId(1);
pub type Row = [Cell; 5];

pub struct Tangle {
    design: Design,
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
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Message {
    Token { hops: u8, stamp: u64, padding: Padding },
    Request(u32),
    Acknowledgement { request: u32, stamp: u64 },
    Deadline(u32),
    Timer,
    Alarm(u8),
    Greeting { stamp: u64 },
    Fuse { is_maintenance: bool },
    Credit(Credit),
    Packet { port: u16, hops: u8, stamp: u64 },
}

impl Event for Message {
    fn is_maintenance(&self) -> bool {
        match *self {
            Self::Timer | Self::Greeting { .. } => true,
            Self::Deadline(request) => request % 2 == 0,
            Self::Fuse { is_maintenance } => is_maintenance,
            Self::Token { .. }
            | Self::Request(_)
            | Self::Alarm(_)
            | Self::Acknowledgement { .. }
            | Self::Credit(_)
            | Self::Packet { .. } => false,
        }
    }

    fn as_credit(&self) -> Option<Credit> {
        if let Self::Credit(credit) = *self { Some(credit) } else { None }
    }

    fn from_credit(credit: Credit) -> Option<Self> {
        Some(Self::Credit(credit))
    }

    fn from_packet(port: u16, &[hops, .., low, high]: &Header) -> Option<Self> {
        Some(Self::Packet { port, hops: hops as u8, stamp: Packed::join(low, high) })
    }

    fn as_packet(&self) -> Option<(u16, Header)> {
        let Self::Packet { port, hops, stamp } = *self else { return None };
        Some((port, header(hops, stamp)))
    }

    fn as_alarm(&self) -> Option<u32> {
        if let Self::Alarm(rings) = *self { Some(rings.into()) } else { None }
    }

    fn from_alarm(rings: u32) -> Option<Self> {
        Some(Self::Alarm(rings as u8))
    }

    /// Odd and even numbers of fields are packed, and the rest is left to serde, so that batches mix them.
    fn pack(&self) -> Option<Packed> {
        match *self {
            Self::Request(request) => Some(Packed::new(0, [request]).on_link()),
            Self::Greeting { stamp } => Some(Packed::new(1, Packed::split(stamp))),
            Self::Token { hops, stamp, padding: Padding(0) } if hops % 2 == 0 => {
                let [low, high] = Packed::split(stamp);
                Some(Packed::new(2, [hops.into(), low, high]).on_link())
            }
            _ => None,
        }
    }

    fn unpack(packed: &Packed) -> Option<Self> {
        match (packed.form, packed.fields) {
            (0, [request, ..]) => Some(Self::Request(request)),
            (1, [low, high, ..]) => Some(Self::Greeting { stamp: Packed::join(low, high) }),
            (2, [hops, low, high, ..]) => {
                Some(Self::Token { hops: hops as u8, stamp: Packed::join(low, high), padding: Padding(0) })
            }
            _ => None,
        }
    }
}

fn header(hops: u8, stamp: u64) -> Header {
    let [low, high] = Packed::split(stamp);
    [hops.into(), 0, 0, 0, 0, 0, low, high]
}

/// The first of the ports, one for each wallet, at which all LPs hear from this one. The last LPs have none.
fn first_port(sender: LpId) -> Option<u16> {
    u16::try_from(sender.index() * WALLETS).ok().filter(|&port| port < PORTS)
}

/// This many bytes on the wire, which fill batches and frames.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[serde(into = "String", from = "String")]
pub struct Padding(u16);

impl From<Padding> for String {
    fn from(padding: Padding) -> Self {
        " ".repeat(padding.0.into())
    }
}

impl From<String> for Padding {
    fn from(text: String) -> Self {
        Self(text.len() as u16)
    }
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
}

impl Node {
    fn is_ahead(&self, cx: &Context<Tangle>) -> bool {
        self.wallets.iter().any(|wallet| wallet.is_ahead(cx))
    }
}

impl Tangle {
    pub fn new(seed: u64) -> Self {
        Self { design: Design::random(seed), witness: Mutex::default() }
    }

    pub fn has_credits(&self) -> bool {
        self.design.earning > 0.0
    }

    pub fn witness(&self) -> MutexGuard<'_, Witness> {
        self.witness.lock().unwrap()
    }

    fn react(&self, node: &mut Node, message: Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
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
                if dice.chance(self.design.packets) {
                    self.send_packet(node, hops.min(6), &mut cx.wires());
                }
            }
            Message::Alarm(0) => {}
            Message::Alarm(rings) => self.set_alarm(rings - 1, &mut dice, cx),
            Message::Request(request) => {
                let last = node.served.insert(cx.sender(), request).unwrap_or(0);
                ensure!(request == last + 1, "request {request} follows {last}");
                self.send(
                    cx.sender(),
                    Message::Acknowledgement { request, stamp: node.stamp },
                    &mut dice,
                    cx,
                );
            }
            Message::Acknowledgement { request, stamp } => {
                self.witness().note_acknowledgement(cx.me(), request, stamp);
                node.acknowledged += 1;
                ensure!(request == node.acknowledged, "request {request} was acknowledged out of turn");
                self.request(node, &mut dice, cx);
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
            Message::Greeting { .. } => {}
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
                match first_port(cx.me()).filter(|_| delay > Time::ZERO && node.numbered < PORTS) {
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
        *last =
            (wires.now() + self.design.delay(node.me, link.lp(), dice)).max(wires.now().max(*last) + Time(1));
        wires.send_packet(*link, port, *last - wires.now(), &header(0, node.stamp), |header| {
            header[0] = hops.into()
        });
    }

    /// Has a switch that owes so much pass a packet on, if that is all that there is to do.
    fn pass_on(&self, node: &mut Node, message: Message, owed: u64, wires: &mut Wires<Self>) -> bool {
        let Message::Packet { hops, stamp, .. } = message else { return false };
        let is_plain = self.design.is_switch(node.me)
            && stamp % 4 > 0
            && owed <= 4 * u64::from(self.design.largest_credit);
        if is_plain {
            node.stamp = mix(node.stamp ^ hash(&message)).wrapping_add(wires.now().0);
            self.send_packet(node, hops, wires);
        }
        is_plain
    }

    fn request(&self, node: &Node, dice: &mut Random, cx: &mut Context<Self>) {
        let request = node.acknowledged + 1;
        if request <= self.design.requests {
            self.send(node.server, Message::Request(request), dice, cx);
            let round_trip = self.design.longest_delay(cx.me(), node.server) * 2;
            cx.schedule(round_trip + Time(1), Message::Deadline(request));
        }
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
        let node = Node {
            me,
            links: neighbours.into_iter().map(|to| (cx.link_to(to), Time::ZERO)).collect(),
            numbered: 0,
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
            self.request(&node, dice, cx);
        }
        if dice.chance(design.greeters) {
            cx.schedule(design.delay(me, me, dice), Message::Timer);
        }
        for fuse in design.fuses.iter().filter(|fuse| fuse.lp == me) {
            cx.schedule(fuse.time, Message::Fuse { is_maintenance: fuse.is_maintenance });
        }
        node
    }

    fn handle(&self, node: &mut Node, &message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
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
        cx.observe([cx.now().0, cx.sender().0.into(), cx.me().0.into(), payload, node.stamp].map(Cell));
        self.react(node, message, cx).inspect_err(|reason| {
            self.witness().failed_ahead |= node.is_ahead(cx);
            assert!(!self.design.panics, "{reason}");
        })
    }

    fn credits<'lp>(&self, node: &'lp mut Node, port: u16) -> Option<&'lp mut Credits> {
        Some(&mut node.wallets[usize::from(port) % WALLETS].credits)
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

    fn layers(&self, host_of: &dyn Fn(LpId) -> usize) -> Option<Layers> {
        self.design.layers(host_of)
    }

    fn hop(&self, hops: impl Hops<Self>) {
        let hop = |node: &mut Node, port, header: &Header, wires: &mut Wires<Self>| {
            let [owed, _] = node.wallets[0].credits.bounds(0, wires);
            let has_hopped = self.pass_on(node, Message::from_packet(port, header).unwrap(), owed, wires);
            self.witness().hopped |= has_hopped;
            has_hopped
        };
        if self.design.seed.is_multiple_of(3) {
            return hops.each(hop);
        }
        let route = |node: &Node, port: u16, header: &Header| hash(&(node.me, port, header)) as u32;
        hops.each_routed(route, |node, port, header, way, wires| {
            assert_eq!(way, route(node, port, header), "a packet was given the way of another");
            hop(node, port, header, wires)
        });
    }

    fn tally(&self, row: Row, output: &mut Output<()>) {
        output.record(EVENTS, &row);
    }

    fn finish(&self, id: LpId, node: &Node, end: Time, output: &mut Output<()>) {
        let row: Row =
            [id.0.into(), end.0, node.acknowledged.into(), node.stamp, hash(&format!("{node:?}"))].map(Cell);
        output.record(STATES, &row);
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
