//! Saying which operations wait for what, in `result.json` and on the terminal.

use serde::Serialize;

use super::operation::{Action, Milestone, OpId, Selector};
use super::outcome::{Outcome, StallReason};
use super::remains::Remains;
use super::schedule::Schedule;
use crate::rounding::roughly;

/// How many waits `result.json` lists, and the terminal.
const LISTED: usize = 100;
const SHOWN: usize = 10;
/// How many of the things that one operation waits for are named.
const NAMED: usize = 3;

/// How a trace ended.
#[derive(Serialize)]
pub struct Account {
    pub finished: bool,
    /// Whether any unfinished operation waits for something, and is not just a message that was lost.
    #[serde(skip)]
    pub is_stuck: bool,
    pub operations: usize,
    pub unfinished_operations: usize,
    /// When the last operation finished or message arrived.
    end_time_ps: u64,
    /// Messages that arrived, but that no receive took.
    unreceived_messages: usize,
    waiting: Vec<Wait>,
}

#[derive(Default, Serialize)]
pub struct Wait {
    rank: u32,
    line: u32,
    operation: String,
    waits_for: String,
}

impl Account {
    pub(super) fn new(schedule: &Schedule, remains: &Remains) -> Self {
        let operations = schedule.header().contents.operations;
        let finished = Self {
            finished: true,
            is_stuck: false,
            operations: operations as usize,
            unfinished_operations: 0,
            end_time_ps: remains.end.0,
            unreceived_messages: remains.unreceived.len(),
            waiting: Vec::new(),
        };
        // That spares going through the whole trace.
        if remains.started == operations && remains.is_empty() {
            return finished;
        }
        let outcome = &Outcome::new(schedule, remains);
        let unfinished = outcome.unfinished().count();
        let stuck = if unfinished == 0 { Vec::new() } else { outcome.stuck() };
        let wait = |&(reason, op): &(StallReason, OpId)| Wait {
            rank: schedule.rank(op),
            line: schedule.line(op),
            operation: outcome.describe(op),
            waits_for: outcome.explain(op) + if reason == StallReason::Cycle { ", in a cycle" } else { "" },
        };
        Self {
            finished: unfinished == 0,
            is_stuck: outcome.unfinished().any(|op| !outcome.remains.lost.contains(&op)),
            unfinished_operations: unfinished,
            waiting: stuck.iter().take(LISTED).map(wait).collect(),
            ..finished
        }
    }

    /// For the terminal, after a run of the file at `path`.
    pub fn verdict(&self, path: &str) -> String {
        let Self { operations, unfinished_operations: unfinished, unreceived_messages, .. } = *self;
        if !self.finished {
            return format!(
                "UNFINISHED: {unfinished} of the {operations} operations in {path}{}",
                self.waits()
            );
        }
        let end = roughly(self.end_time_ps as f64);
        let line =
            format!("trace            all {operations} operations in {path} finished, the last at {end}");
        if unreceived_messages == 0 {
            line
        } else {
            format!("{line}; no receive took {unreceived_messages} of the messages")
        }
    }

    /// The first few waits, each on a new line.
    pub fn waits(&self) -> String {
        let line = |Wait { rank, line, operation, waits_for }: &Wait| {
            format!("\n  line {line}, rank {rank}: `{operation}` waits for {waits_for}")
        };
        let more = if self.waiting.len() > SHOWN { "\n  and more" } else { "" };
        self.waiting.iter().take(SHOWN).map(line).collect::<String>() + more
    }
}

impl Outcome<'_> {
    fn describe(&self, op: OpId) -> String {
        let or_any = |number: u64, wildcard: u64| {
            if number == wildcard { "any".to_owned() } else { format!("{number}") }
        };
        let action = match self.schedule.action(op) {
            Action::Flow { to, size, .. } => format!("{}->{to} size {}", self.schedule.rank(op), size.0),
            Action::Send { to, size, tag, .. } => format!("send {}b to {to} tag {tag}", size.0),
            Action::Receive { selector, .. } => {
                let source = or_any(selector.source.into(), Selector::ANY_SOURCE.into());
                format!("recv from {source} tag {}", or_any(selector.tag, Selector::ANY_TAG))
            }
            Action::Compute { time, .. } => format!("calc {time}"),
            Action::Barrier { count: 1 } => "oneshot".to_owned(),
            Action::Barrier { count } => format!("barrier count {count}"),
            Action::Multishot => "multishot".to_owned(),
        };
        match &*self.schedule.label(op) {
            "" => action,
            label => format!("{label}: {action}"),
        }
    }

    fn mention(&self, op: OpId) -> String {
        match (&*self.schedule.label(op), self.schedule.line(op)) {
            ("", line) => format!("line {line}"),
            (label, line) => format!("{label} (line {line})"),
        }
    }

    fn explain(&self, op: OpId) -> String {
        let (schedule, remains) = (self.schedule, self.remains);
        match schedule.action(op) {
            Action::Barrier { .. } | Action::Multishot => {
                let (had, possible) = (self.inputs[op.index()], schedule.inputs(op));
                if had < possible {
                    format!("a signal, having had {had}: {}", self.blockers(op))
                } else {
                    format!("a signal that no flow is left to give, having had {had}")
                }
            }
            _ if !self.reached(op, Milestone::Started) => self.blockers(op),
            Action::Receive { selector, .. } => self.missing_message(schedule.rank(op), selector),
            _ if remains.lost.contains(&op) => "its message, which the network did not deliver".into(),
            _ if remains.held_back.contains(&op) => {
                "an earlier message, which the network did not deliver".into()
            }
            Action::Send { to, .. } => format!("rank {to} to receive it, as it is above `eager_limit`"),
            _ => {
                "an acknowledgement, which was lost or came after `transport.max_retries` had run out".into()
            }
        }
    }

    fn blockers(&self, op: OpId) -> String {
        let mut unmet: Vec<_> = self.unmet().filter(|dependency| dependency.waiter == op).collect();
        unmet.sort_by_key(|dependency| self.schedule.line(dependency.on));
        let mut blockers = unmet.into_iter().map(|dependency| {
            let verb = match dependency.milestone {
                _ if self.schedule.action(dependency.on).is_trigger() => "fire",
                Milestone::Started => "start",
                Milestone::Finished => "finish",
                Milestone::Arrived => "arrive",
            };
            format!("{} to {verb}", self.mention(dependency.on))
        });
        let named = blockers.by_ref().take(NAMED).collect::<Vec<_>>().join(" and ");
        if blockers.next().is_some() { named + " and more" } else { named }
    }

    fn missing_message(&self, rank: u32, selector: Selector) -> String {
        let fits = |&send: &OpId| {
            self.schedule.action(send).message().is_some_and(|(to, _)| to == rank)
                && self.schedule.envelope(send).is_some_and(|envelope| envelope.widened().contains(&selector))
        };
        let mut fitting: Vec<_> = self.schedule.operations().filter(fits).collect();
        fitting.sort_by_key(|&send| self.schedule.line(send));
        let sent = fitting.iter().find(|&&send| self.remains.holds(send));
        let Some(&send) =
            sent.or_else(|| fitting.iter().find(|&&send| !self.reached(send, Milestone::Started)))
        else {
            let why =
                if fitting.is_empty() { "no send matches it" } else { "other receives took all that match" };
            return format!("a message, but {why}");
        };
        let fate = match sent {
            None => "is never sent",
            Some(send) if self.remains.lost.contains(send) => "the network did not deliver",
            Some(_) => "is behind one that the network did not deliver",
        };
        format!("the message of rank {}'s {}, which {fate}", self.schedule.rank(send), self.mention(send))
    }
}
