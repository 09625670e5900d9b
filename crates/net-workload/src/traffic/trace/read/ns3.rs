//! Reads the list of flows of HPCC's and SimAI's ns-3: their number, and then a line for each.

use smallvec::SmallVec;

use super::draft::Draft;
use super::fields::{Flaw, Terms, at, whole};
use super::pieces::{Piece, Text, at_any_line};
use super::spool::{Flow, Flows};
use crate::ids::EndpointId;
pub use crate::layout::numbering::Numbering;
use crate::traffic::batches;

const HEAD: &str = "begin with a line that has only the number of flows";
const FORM: &str = "write a flow as `2 1 3 100 4096 2.0`: its source, destination, priority group, port, bytes and \
                    start in seconds";

const COLUMNS: &str = "give each flow's bytes and its start, and leave out the fourth field";

struct Line {
    from: u32,
    flow: Flow,
    group: u32,
    /// Whether it also fits HPCC's ancestor, which has packets, a start and a stop for the port, the size and the start.
    may_have_a_stop: bool,
}

pub fn parse(text: &mut Text, terms: &Terms, numbering: &Numbering) -> Result<Draft, Flaw> {
    let (first, others) = text.pieces(at_any_line);
    let (head, count) = first.lines().next().map_or((1, None), |(line, text)| (line, Some(text)));
    let declared = whole(count, "a number of flows", 0..=u32::MAX).map_err(at(head, HEAD))?;
    // The lines beyond those that are declared may be anything, and are often notes.
    let read = |piece: Piece| {
        let lines = piece.lines().filter(|&(line, _)| line > head);
        Ok(Vec::from_iter(lines.map(|(line, text)| flow(line, text, terms, numbering).map_err(Box::new))))
    };
    let (mut flows, mut found, mut first_group) = (Flows::new(terms.endpoints), 0, None);
    let (mut surplus, mut other_group) = (None, None);
    let (mut first_line, mut may_all_have_stops) = (None, !terms.is_time_unit_given);
    batches::map([first].into_iter().chain(others), Piece::bytes, read, |lines| {
        for line in lines {
            if found == declared {
                surplus = surplus.or(line.ok().map(|line| line.flow.line));
                continue;
            }
            let Line { from, flow, group, may_have_a_stop } = line.map_err(|flaw| *flaw)?;
            first_line.get_or_insert(flow.line);
            may_all_have_stops &= may_have_a_stop;
            other_group = other_group.or((*first_group.get_or_insert(group) != group).then_some(flow.line));
            flows.extend([(from, flow)]);
            found += 1;
        }
        Ok(())
    })?;
    if found < declared {
        let fix = "add the lines that are missing, or correct the number";
        return Err(at(head, fix)(format!("the file declares {declared} flows but has {found}")));
    }
    if let Some(line) = first_line.filter(|_| may_all_have_stops) {
        let problem = "each flow's last two fields may be a size and a start, or a start and a stop";
        return Err(at(line, COLUMNS)(problem.into()));
    }
    let mut draft = flows.compile(terms.mtu)?;
    draft.warnings.extend(surplus.map(|line| {
        let problem =
            format!("the file declares {declared} flows, so those from here on are left out, as in ns-3");
        at(line, "raise the number, or take them out")(problem)
    }));
    draft.warnings.extend(other_group.map(|line| {
        let problem =
            "this flow has another priority group than the first, and yet all have the entry's `class`";
        at(line, "give each group a file and an entry of its own")(problem.into())
    }));
    Ok(draft)
}

fn flow(line: u32, text: &str, terms: &Terms, numbering: &Numbering) -> Result<Line, Flaw> {
    let blame = at(line, FORM);
    // Some of HPCC's descendants leave the port out.
    let words = SmallVec::<[_; 6]>::from_iter(text.split_whitespace());
    let ([from, to, group, _, size, start] | [from, to, group, size, start]) = words[..] else {
        return Err(blame(format!(
            "it has {} fields, and should have 6, or 5 without the port",
            words.len()
        )));
    };
    let may_have_a_stop =
        words.len() == 6 && size.parse().is_ok_and(|size: f64| start.parse().is_ok_and(|start| size < start));
    if may_have_a_stop && (size.contains('.') || words[3].parse::<u16>().is_err()) {
        return Err(blame(format!(
            "`{size:.40} {start:.40}` may be a size and a start, or a start and a stop"
        )));
    }
    // Switches have numbers among the nodes too, so those of endpoints may have gaps.
    let rank = |word| {
        let node = whole(Some(word), "a node", 0..=u32::MAX).map_err(&blame)?;
        let unknown = || {
            at(line, "use the topology that the list was made for")(format!("there is no endpoint {node}"))
        };
        numbering.position(EndpointId(node)).ok_or_else(unknown)
    };
    let (from, to) = (rank(from)?, rank(to)?);
    terms.seat(from.max(to) + 1, line)?;
    let group = whole(Some(group), "a priority group", 0..=u32::MAX).map_err(&blame)?;
    let size = terms.size(Some(size), 1).map_err(&blame)?;
    let flow = Flow { to, size, not_before: terms.time(Some(start)).map_err(&blame)?, line };
    Ok(Line { from, flow, group, may_have_a_stop })
}
