//! Reads an htsim connection matrix: flows that start at a time, or when others signal their trigger.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::draft::Draft;
use super::fields::{self, Flaw, Terms, at, unexpected, whole};
use super::pieces::{Piece, Text, at_any_line};
use super::section::Operation;
use super::spool::{Flow, Spool};
use crate::traffic::batches;
use crate::traffic::trace::operation::{Action, Milestone, Place};

const HEAD: &str = "begin with `Nodes N` and `Connections C`, and then `Triggers T` if there are any";
const FLOW: &str = "write a flow as `0->1 id 1 start 0 size 4096`, or with `trigger G` in place of `start`, \
                    and perhaps with `send_done_trigger G` or `recv_done_trigger G`";
const TRIGGER: &str =
    "give each trigger one line: `trigger id G` and `oneshot`, `multishot` or `barrier count K`";
const UNIT: &str = "give the trace `time_unit = \"us\"` for the matrices of uet-htsim, or `time_unit = \"ps\"` \
                    for those of htsim's older programs";

/// The keys of the header that count lines.
const COUNTED: [&str; 3] = ["Connections", "Triggers", "Failures"];

/// The keys of a flow that change nothing, each with what to do instead.
const LEFT_OUT: [(&str, &str); 3] = [
    ("prio", "all flows have the entry's `class`, so give each priority a file and an entry of its own"),
    ("msg", "each flow is one message, on a connection of its own"),
    ("addon", "each flow has a connection of its own"),
];

type Words<'a> = std::iter::Peekable<std::str::SplitWhitespace<'a>>;

enum Line {
    /// One of [`COUNTED`], and its count.
    Header(usize, u32),
    /// With its source, and which of [`LEFT_OUT`] it has.
    Flow(u32, Connection, [bool; 3]),
    /// Its id, and [its count](Trigger::count).
    Trigger(u32, u32),
    Failure,
}

#[derive(Serialize, Deserialize)]
struct Connection {
    flow: Flow,
    id: Option<u32>,
    /// The trigger that it waits for, and those that it signals.
    awaited: Option<u32>,
    sent: Option<u32>,
    received: Option<u32>,
}

#[derive(Default)]
struct Trigger {
    id: u32,
    /// Its own, or until it has one the first that names it.
    line: u32,
    is_defined: bool,
    /// The signal at which it fires, or 0 if it is a multishot.
    count: u32,
    /// How many flows signal it.
    inputs: u32,
    waiters: SmallVec<[Place; 2]>,
    place: Place,
}

struct Matrix {
    flows: Spool<Connection>,
    triggers: Vec<Trigger>,
    /// Where each id is among those.
    by_id: HashMap<u32, u32>,
    /// For each of [`COUNTED`]: the header's line and count, and how many there are.
    declared: [Option<(u32, u32)>; 3],
    found: [u32; 3],
    first_failure: Option<u32>,
    /// The first line that has each of [`LEFT_OUT`].
    left_out: [Option<u32>; 3],
}

pub fn parse(text: &mut Text, terms: &Terms) -> Result<Draft, Flaw> {
    let (first, others) = text.pieces(at_any_line);
    let (ranks, head) = nodes(&first, terms)?;
    let read = |piece: Piece| -> Result<Vec<_>, _> {
        let lines = piece.lines().filter(|&(line, _)| line != head);
        lines.map(|(line, text)| Ok((line, parse_line(line, text, ranks, terms)?))).collect()
    };
    let (triggers, by_id, declared, found) = Default::default();
    let mut matrix = Matrix {
        flows: Spool::new(ranks),
        triggers,
        by_id,
        declared,
        found,
        first_failure: None,
        left_out: [None; 3],
    };
    batches::map([first].into_iter().chain(others), Piece::bytes, read, |lines| {
        lines.into_iter().try_for_each(|(line, content)| matrix.add(line, content))
    })?;
    check_counts(matrix.declared, matrix.found)?;
    let mut draft = Draft::new(ranks, head);
    draft.warnings.extend(matrix.first_failure.map(|line| {
        let problem = "failures are left out, since they name the links of htsim's own fat tree";
        at(line, "add a `link-down` to [[faults]] for each")(problem.into())
    }));
    let left_out = LEFT_OUT.iter().zip(matrix.left_out);
    draft.warnings.extend(
        left_out.filter_map(|((key, fix), line)| Some(at(line?, fix)(format!("`{key}` is not used")))),
    );
    matrix.compile(draft, terms)
}

/// The number of ranks, and its line. Only the rest of the header may come before it.
fn nodes(first: &Piece, terms: &Terms) -> Result<(u32, u32), Flaw> {
    for (line, text) in first.lines() {
        let mut words = text.split_whitespace().peekable();
        match words.next() {
            Some("Nodes") => return Ok((terms.seat(count(words, 1).map_err(at(line, HEAD))?, line)?, line)),
            Some(key) if COUNTED.contains(&key) => {}
            word => return Err(at(line, HEAD)(unexpected(word, "`Nodes`"))),
        }
    }
    Err(at(1, HEAD)(unexpected(None, "`Nodes`")))
}

fn parse_line(line: u32, text: &str, ranks: u32, terms: &Terms) -> Result<Line, Flaw> {
    let mut words = text.split_whitespace().peekable();
    let first = words.next().unwrap_or_default();
    if let Some(place) = COUNTED.iter().position(|&key| key == first) {
        Ok(Line::Header(place, count(words, 0).map_err(at(line, HEAD))?))
    } else if let Some(ends) = first.split_once("->") {
        let rank = |word| fields::rank(Some(word), ranks).map_err(at(line, FLOW));
        let (from, to) = (rank(ends.0)?, rank(ends.1)?);
        match connection(to, words, line, terms).map_err(at(line, FLOW))? {
            (_, true, _) if !terms.is_time_unit_given => {
                Err(at(line, UNIT)("the unit of its `start` is not known".into()))
            }
            (connection, _, left_out) => Ok(Line::Flow(from, connection, left_out)),
        }
    } else if first == "trigger" {
        trigger(words).map_err(at(line, TRIGGER))
    } else if first == "failure" {
        Ok(Line::Failure)
    } else {
        Err(at(line, FLOW)(unexpected(Some(first), "a flow, `trigger` or `failure`")))
    }
}

/// A file that was cut short is known by its header.
fn check_counts(declared: [Option<(u32, u32)>; 3], found: [u32; 3]) -> Result<(), Flaw> {
    let counts = COUNTED.iter().zip(declared).zip(found);
    let wrong = counts.filter_map(|((key, declared), found)| {
        let (line, declared) = declared.filter(|&(_, declared)| declared != found)?;
        Some((line, format!("declares {declared} {} but has {found}", key.to_lowercase())))
    });
    let (lines, problems): (Vec<_>, Vec<_>) = wrong.unzip();
    let Some(&line) = lines.first() else { return Ok(()) };
    Err(at(line, "add the lines that are missing, or correct the header")(format!(
        "the file {}",
        problems.join(", and ")
    )))
}

fn count(mut words: Words, least: u32) -> Result<u32, String> {
    let count = whole(words.next(), "a count", least..=u32::MAX)?;
    words.next().map_or(Ok(count), |word| Err(unexpected(Some(word), "the end of the line")))
}

fn id(word: Option<&str>) -> Result<u32, String> {
    whole(word, "an id", 1..=u32::MAX)
}

/// It also says whether its start needs a unit, and which of [`LEFT_OUT`] it has.
fn connection(
    to: u32,
    mut words: Words,
    line: u32,
    terms: &Terms,
) -> Result<(Connection, bool, [bool; 3]), String> {
    let (mut number, mut start, mut size, mut needs_unit) = (None, None, None, false);
    let (mut awaited, mut sent, mut received) = (None, None, None);
    let mut left_out = [false; 3];
    while let Some(key) = words.next() {
        left_out.iter_mut().zip(LEFT_OUT).for_each(|(has_it, (name, _))| *has_it |= key == name);
        match key {
            "id" => number = Some(id(words.next())?),
            "start" => {
                needs_unit |=
                    words.peek().is_some_and(|word| word.parse().is_ok_and(|start: f64| start > 0.0));
                start = Some(terms.time(words.next())?);
            }
            "size" => size = Some(terms.size(words.next(), 1)?),
            "trigger" => awaited = Some(id(words.next())?),
            "send_done_trigger" => sent = Some(id(words.next())?),
            "recv_done_trigger" => received = Some(id(words.next())?),
            "prio" => _ = whole(words.next(), "a priority", i64::MIN..=i64::MAX)?,
            "msg" => _ = words.next_if(|word| word.parse::<u64>().is_ok()),
            "addon" => {}
            _ => return Err(format!("a flow has no `{key:.40}`")),
        }
    }
    if start.is_some() == awaited.is_some() {
        return Err("a flow needs either a `start` or a `trigger`, and not both".into());
    }
    let size = size.ok_or_else(|| unexpected(None, "`size`"))?;
    let flow = Flow { to, size, not_before: start.unwrap_or_default(), line };
    Ok((Connection { flow, id: number, awaited, sent, received }, needs_unit, left_out))
}

fn trigger(mut words: Words) -> Result<Line, String> {
    let (mut number, mut kind, mut count) = (None, None, None);
    while let Some(key) = words.next() {
        match key {
            "id" => number = Some(id(words.next())?),
            "count" => count = Some(whole(words.next(), "a count", 1..=u32::MAX)?),
            "oneshot" | "multishot" | "barrier" if kind.is_none() => kind = Some(key),
            _ => return Err(format!("`{key:.40}` has no place in this trigger")),
        }
    }
    let count = match kind.ok_or("the kind of trigger is missing")? {
        "oneshot" => 1,
        "multishot" => 0,
        _ => count.ok_or_else(|| unexpected(None, "`count`"))?,
    };
    Ok(Line::Trigger(number.ok_or_else(|| unexpected(None, "`id`"))?, count))
}

impl Matrix {
    fn add(&mut self, line: u32, content: Line) -> Result<(), Flaw> {
        match content {
            Line::Header(key, count) => self.declared[key] = Some((line, count)),
            Line::Flow(from, connection @ Connection { awaited, sent, received, .. }, left_out) => {
                self.left_out =
                    std::array::from_fn(|key| self.left_out[key].or(left_out[key].then_some(line)));
                let place = self.flows.push(from, &connection);
                awaited.into_iter().for_each(|id| self.trigger(id, line).waiters.push(place));
                sent.into_iter().chain(received).for_each(|id| self.trigger(id, line).inputs += 1);
                self.found[0] += 1;
            }
            Line::Trigger(id, count) => {
                let trigger = self.trigger(id, line);
                if trigger.is_defined {
                    return Err(at(line, TRIGGER)(format!("line {} already has trigger {id}", trigger.line)));
                }
                (trigger.is_defined, trigger.line, trigger.count) = (true, line, count);
                self.found[1] += 1;
            }
            Line::Failure => {
                self.first_failure.get_or_insert(line);
                self.found[2] += 1;
            }
        }
        Ok(())
    }

    fn trigger(&mut self, id: u32, line: u32) -> &mut Trigger {
        let index = *self.by_id.entry(id).or_insert_with(|| {
            self.triggers.push(Trigger { id, line, ..Trigger::default() });
            self.triggers.len() as u32 - 1
        });
        &mut self.triggers[index as usize]
    }

    /// Joins flows to their triggers. A trigger lives at the source of the first flow that waits for it, and one that none
    /// waits for is left out.
    fn compile(self, draft: Draft, terms: &Terms) -> Result<Draft, Flaw> {
        let Self { mut flows, mut triggers, by_id, .. } = self;
        let mut by_rank = HashMap::<u32, Vec<u32>>::default();
        for (index, trigger) in (0..).zip(&mut triggers) {
            if !trigger.is_defined {
                return Err(at(trigger.line, TRIGGER)(format!("there is no trigger {}", trigger.id)));
            } else if let Some(first) = trigger.waiters.first() {
                trigger.place = flows.take_place(first.rank);
                by_rank.entry(first.rank).or_default().push(index);
            }
        }
        let signal = |(milestone, id): (Milestone, Option<u32>)| {
            let trigger = &triggers[by_id[&id?] as usize];
            trigger.waiters.first().map(|_| (milestone, trigger.place))
        };
        flows.compile(draft, terms.mtu, |rank, connections, compiler| {
            for Connection { flow, id, awaited, sent, received } in connections {
                let label = id.map_or_else(String::new, |id| format!("flow {id}"));
                let signals = [(Milestone::Finished, sent), (Milestone::Arrived, received)];
                compiler.add(
                    flow.labelled(&label),
                    awaited.is_some().into(),
                    signals.into_iter().filter_map(signal),
                );
            }
            for &index in by_rank.get(&rank).into_iter().flatten() {
                let &Trigger { id, line, count, inputs, ref waiters, .. } = &triggers[index as usize];
                let action = if count == 0 { Action::Multishot } else { Action::Barrier { count } };
                let waiters = waiters.iter().map(|&flow| (Milestone::Finished, flow));
                compiler.add(Operation { label: &format!("trigger {id}"), action, line }, inputs, waiters);
            }
        })
    }
}
