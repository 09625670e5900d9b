//! A lock that goes straight from each holder to the next. Its home only knows who asked last.
//!
//! ```text
//!  asker ── Request ─▶ home ── Forward ─▶ whoever asked last
//!    ▲                                        │ once it has had its turn
//!    ╰───────────────── Lock ─────────────────╯
//! ```

use serde::{Deserialize, Serialize};
use warpsim_model::{
    Context, Distribution, Histogram, Impossible, LpId, Model, Output, Portable, Segment, Summary, Time,
    ensure, impossible,
};

use crate::scenario::QueueLock;

/// The node that takes requests, and starts with the lock.
const HOME: LpId = LpId(0);

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Event {
    // Messages.
    Request,
    Forward { to: LpId },
    Lock,
    // A node's own timers.
    Want,
    Finish,
    Deadline { asked: Time },
}

impl warpsim_model::Event for Event {}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Node {
    phase: Phase,
    has_lock: bool,
    turns_taken: u32,
    /// Who gets the lock after this node's turn.
    successor: Option<LpId>,
    /// Kept only at the home.
    asked_last: LpId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Portable)]
enum Phase {
    #[default]
    Thinking,
    Waiting {
        asked: Time,
    },
    Working,
}

impl Model for QueueLock {
    type Lp = Node;
    type Event = Event;
    type Observation = Time;
    type Statistics = Distribution;

    fn seed(&self) -> u64 {
        self.seed
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: self.latency }; self.nodes.into()]
    }

    fn start(&self, cx: &mut Context<Self>) -> Node {
        let mut node = Node { has_lock: cx.me() == HOME, asked_last: HOME, ..Node::default() };
        self.think(&mut node, cx);
        node
    }

    fn handle(&self, node: &mut Node, &event: &Event, cx: &mut Context<Self>) -> Result<(), Impossible> {
        match event {
            Event::Want if node.has_lock => self.take_turn(node, cx.now(), cx),
            Event::Want => {
                node.phase = Phase::Waiting { asked: cx.now() };
                cx.send(HOME, self.latency, Event::Request);
                cx.schedule(self.longest_wait(), Event::Deadline { asked: cx.now() });
            }
            Event::Request => {
                cx.send(node.asked_last, self.latency, Event::Forward { to: cx.sender() });
                node.asked_last = cx.sender();
            }
            Event::Forward { to } if self.is_busy(node) => node.successor = Some(to),
            Event::Forward { to } => self.hand_over(node, to, cx)?,
            Event::Lock => {
                let Phase::Waiting { asked } = node.phase else {
                    return Err(impossible!("the lock came unasked"));
                };
                self.take_turn(node, asked, cx);
            }
            Event::Finish => {
                self.think(node, cx);
                if let Some(successor) = node.successor.take() {
                    self.hand_over(node, successor, cx)?;
                }
            }
            Event::Deadline { asked } => {
                ensure!(node.phase != Phase::Waiting { asked }, "it has starved since {asked}");
            }
        }
        Ok(())
    }

    fn tally(&self, wait: Time, output: &mut Output<Distribution>) {
        output.statistics.record(wait.0);
    }

    fn conclude(&self, _end: Time, output: &mut Output<Histogram>) -> Summary {
        let waits = &output.statistics;
        let json = [("turns", waits.count()), ("longest_wait_ps", waits.max())];
        Summary {
            json: json.into_iter().map(|(key, value)| (key.to_owned(), value.into())).collect(),
            text: format!("{} turns; the longest wait was {}", waits.count(), Time(waits.max())),
        }
    }

    fn name(&self, lp: LpId) -> String {
        format!("node {}", lp.0)
    }
}

impl QueueLock {
    /// Whether a successor has to wait for this node's turn to end.
    fn is_busy(&self, node: &Node) -> bool {
        match node.phase {
            Phase::Thinking => false,
            Phase::Waiting { .. } => !self.planted_bug,
            Phase::Working => true,
        }
    }

    fn hand_over(&self, node: &mut Node, to: LpId, cx: &mut Context<Self>) -> Result<(), Impossible> {
        ensure!(node.has_lock, "it would give {} a lock that it does not have", self.name(to));
        node.has_lock = false;
        cx.send(to, self.latency, Event::Lock);
        Ok(())
    }

    fn take_turn(&self, node: &mut Node, wanted: Time, cx: &mut Context<Self>) {
        node.phase = Phase::Working;
        node.has_lock = true;
        node.turns_taken += 1;
        cx.observe(cx.now() - wanted);
        cx.schedule(self.work, Event::Finish);
    }

    fn think(&self, node: &mut Node, cx: &mut Context<Self>) {
        node.phase = Phase::Thinking;
        if node.turns_taken < self.turns {
            let pause = cx.random().exponential(self.think);
            cx.schedule(pause, Event::Want);
        }
    }

    /// Longer than a request, its forward, and a turn for every other node.
    fn longest_wait(&self) -> Time {
        (self.latency + self.work) * (u64::from(self.nodes) + 3)
    }
}
