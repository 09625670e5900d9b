//! Reads a GOAL schedule: for each rank a block of sends, receives and computations, and their order.

use std::collections::BTreeMap;
use std::iter::Peekable;

use foldhash::{HashMap, HashMapExt};
use warpsim_model::Bytes;

use super::draft::Draft;
use super::fields::{self, Flaw, Terms, at, unexpected, whole};
use super::label_order;
use super::pieces::{Piece, Text};
use super::section::{Compiler, Operation, Section};
use crate::traffic::batches;
use crate::traffic::trace::operation::{Action, Milestone, Place, Selector};

const HEAD: &str = "begin with a line such as `num_ranks 16`";
const BLOCK: &str = "give each rank one block, as `rank 0 { … }`";
const FORM: &str = "write `a: send 8b to 1 tag 0`, `b: recv 8b from 1 tag 0`, `c: calc 100`, `c requires b` \
                    or `c irequires b`; `tag`, `cpu` and `nic` are optional";
const LABEL: &str = "give each operation of a rank its own label, as in `a: calc 100`";

pub fn parse(text: &mut Text, terms: &Terms) -> Result<Draft, Flaw> {
    let mut is_in_comment = false;
    let (first, others) = text.pieces(|run| end_of_last_block(run, &mut is_in_comment));
    let (ranks, line) = Reader::new(&first, 0, terms).head()?;
    let read = |(nth, piece): (usize, Piece)| {
        let mut reader = Reader::new(&piece, ranks, terms);
        if nth == 0 {
            reader.head()?;
        }
        let mut blocks = Vec::new();
        while reader.words.peek().is_some() {
            let rank = reader.opening().map_err(reader.blame(BLOCK))?;
            blocks.push((reader.line, reader.block(rank)?));
        }
        Ok(blocks)
    };
    let (mut draft, mut lines) = (Draft::new(ranks, line), BTreeMap::new());
    let mut add = |(line, section @ Section { rank, .. })| match lines.insert(rank, line) {
        Some(other) => Err(at(line, BLOCK)(format!("rank {rank} already has a block, on line {other}"))),
        None => draft.add(section),
    };
    let pieces = [first].into_iter().chain(others).enumerate();
    batches::map(
        pieces,
        |(_, piece)| piece.bytes(),
        read,
        |blocks| blocks.into_iter().try_for_each(&mut add),
    )?;
    Ok(draft)
}

/// The place after the last `}` in some whole lines that is not in a comment.
fn end_of_last_block(run: &str, is_in_comment: &mut bool) -> Option<usize> {
    let (mut rest, mut end) = (run, None);
    loop {
        if *is_in_comment {
            let Some((_, after)) = rest.split_once("*/") else { return end };
            (rest, *is_in_comment) = (after, false);
        }
        let Some(place) = memchr::memchr2(b'}', b'/', rest.as_bytes()) else { return end };
        let found = &rest.as_bytes()[place..];
        rest = &rest[place + 1..];
        match found {
            [b'}', ..] => end = Some(run.len() - rest.len()),
            [_, b'/', ..] => rest = rest.split_once('\n').unwrap_or_default().1,
            [_, b'*', ..] => (rest, *is_in_comment) = (&rest[1..], true),
            _ => {}
        }
    }
}

/// Words and their lines. Each of `:{}` is a word, and so is a `/*` that is never closed.
struct Words<'a> {
    rest: &'a str,
    line: u32,
}

impl<'a> Iterator for Words<'a> {
    type Item = (u32, &'a str);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let rest = self.rest;
            let (length, is_word) = match rest.as_bytes() {
                [] => return None,
                [b'/', b'/', ..] => (rest.find('\n').unwrap_or(rest.len()), false),
                [b'/', b'*', ..] => rest[2..].find("*/").map_or((2, true), |end| (end + 4, false)),
                [b':' | b'{' | b'}' | b'/', ..] => (1, true),
                [byte, ..] if byte.is_ascii_whitespace() => (1, false),
                bytes => {
                    let ends = |byte: &u8| byte.is_ascii_whitespace() || b":{}/".contains(byte);
                    (bytes.iter().position(ends).unwrap_or(bytes.len()), true)
                }
            };
            let word;
            (word, self.rest) = rest.split_at(length);
            if is_word {
                return Some((self.line, word));
            }
            self.line += word.bytes().filter(|&byte| byte == b'\n').count() as u32;
        }
    }
}

struct Reader<'a> {
    words: Peekable<Words<'a>>,
    /// That of the last word.
    line: u32,
    terms: &'a Terms,
    ranks: u32,
    /// Those of the block that is being read.
    operations: Vec<Operation<'a>>,
    orderings: Vec<Ordering<'a>>,
    compiler: Compiler,
}

/// A line, the label of a waiter, and what that waits for.
type Ordering<'a> = (u32, &'a str, Milestone, &'a str);

impl<'a> Reader<'a> {
    fn new(piece: &'a Piece, ranks: u32, terms: &'a Terms) -> Self {
        let line = piece.lines_before.saturating_add(1);
        let (words, compiler) = (Words { rest: &piece.text, line }.peekable(), Compiler::new(terms.mtu));
        Self { words, line, terms, ranks, operations: Vec::new(), orderings: Vec::new(), compiler }
    }

    /// The number of ranks, and its line.
    fn head(&mut self) -> Result<(u32, u32), Flaw> {
        self.expect("num_ranks").map_err(self.blame(HEAD))?;
        let ranks = whole(self.word(), "a number of ranks", 1..=u32::MAX).map_err(self.blame(HEAD))?;
        Ok((self.terms.seat(ranks, self.line)?, self.line))
    }

    fn blame(&self, fix: &'static str) -> impl Fn(String) -> Flaw + use<> {
        at(self.line, fix)
    }

    fn word_on_any_line(&mut self) -> Option<&'a str> {
        let word;
        (self.line, word) = self.words.next()?;
        Some(word)
    }

    /// The statement's next word. A statement keeps to its line.
    fn word(&mut self) -> Option<&'a str> {
        self.words.next_if(|&(line, word)| line == self.line && word != "}").map(|(_, word)| word)
    }

    fn expect(&mut self, wanted: &str) -> Result<(), String> {
        let word = self.word_on_any_line();
        if word == Some(wanted) { Ok(()) } else { Err(unexpected(word, &format!("`{wanted}`"))) }
    }

    fn opening(&mut self) -> Result<u32, String> {
        self.expect("rank")?;
        let rank = fields::rank(self.word(), self.ranks)?;
        self.expect("{").map(|()| rank)
    }

    fn block(&mut self, rank: u32) -> Result<Section, Flaw> {
        let unclosed = self.blame("end it with `}`");
        self.operations.clear();
        self.orderings.clear();
        loop {
            let first = match self.word_on_any_line() {
                Some("}") => break,
                Some("/*") => return Err(self.blame("end it with `*/`")("this comment never ends".into())),
                Some(word) => word,
                None => return Err(unclosed(format!("the block of rank {rank} never ends"))),
            };
            let line = self.line;
            let joint =
                |&(on, word): &(u32, &str)| on == line && [":", "requires", "irequires"].contains(&word);
            let (label, verb) = match self.words.next_if(joint) {
                None => ("", Some(first)),
                Some((_, ":")) => (first, self.word()),
                Some((_, joint)) => {
                    let on = self.word().ok_or_else(|| at(line, FORM)(unexpected(None, "a label")))?;
                    let milestone =
                        if joint == "requires" { Milestone::Finished } else { Milestone::Started };
                    self.orderings.push((line, first, milestone, on));
                    continue;
                }
            };
            let action = self.action(verb).map_err(self.blame(FORM))?;
            self.operations.push(Operation { label, action, line });
        }
        label_order::sort(&mut self.operations, rank);
        compile(rank, &self.operations, &self.orderings, &mut self.compiler)
    }

    fn action(&mut self, verb: Option<&str>) -> Result<Action, String> {
        let ranks = self.ranks;
        match verb {
            Some("calc") => {
                let time = self.terms.time(self.word())?;
                Ok(Action::Compute { time, cpu: self.attributes()?.1 })
            }
            Some("send") => {
                let size = self.size("to")?;
                let to = fields::rank(self.word(), ranks)?;
                let (tag, cpu, nic) = self.attributes()?;
                if tag == Selector::ANY_TAG {
                    return Err("only a receive can have a wildcard for its tag".into());
                }
                // A message needs a packet, and a packet without payload would be an acknowledgement.
                let (size, eager) = (size.max(Bytes(1)), size <= self.terms.eager_limit);
                Ok(Action::Send { to, size, tag, eager, cpu, nic })
            }
            Some("recv") => {
                self.size("from")?;
                let source = match self.word() {
                    Some("-1") => Selector::ANY_SOURCE,
                    word => fields::rank(word, ranks)?,
                };
                let (tag, cpu, _) = self.attributes()?;
                Ok(Action::Receive { selector: Selector { source, tag }, cpu })
            }
            _ => Err(unexpected(verb, "`send`, `recv` or `calc`")),
        }
    }

    /// As in `8b to`.
    fn size(&mut self, preposition: &str) -> Result<Bytes, String> {
        let size = self.word().map(|word| word.strip_suffix('b').unwrap_or(word));
        let size = self.terms.size(size, 0)?;
        let word = self.word();
        let word = if word == Some("b") { self.word() } else { word };
        if word == Some(preposition) { Ok(size) } else { Err(unexpected(word, &format!("`{preposition}`"))) }
    }

    /// The rest of the line: its `tag`, `cpu` and `nic`.
    fn attributes(&mut self) -> Result<(u64, u16, u16), String> {
        let (mut tag, mut cpu, mut nic) = (0, 0, 0);
        while let Some(key) = self.word() {
            match (key, self.word()) {
                ("tag", Some("-1")) => tag = Selector::ANY_TAG,
                ("tag", value) => tag = whole(value, "a tag", 0..=Selector::ANY_TAG)?,
                ("cpu", value) => cpu = whole(value, "the number of a cpu", 0..=u16::MAX)?,
                ("nic", value) => nic = whole(value, "the number of a nic", 0..=u16::MAX)?,
                _ => return Err(unexpected(Some(key), "`tag`, `cpu`, `nic` or the end of the line")),
            }
        }
        Ok((tag, cpu, nic))
    }
}

fn compile(
    rank: u32,
    operations: &[Operation],
    orderings: &[Ordering],
    compiler: &mut Compiler,
) -> Result<Section, Flaw> {
    let mut labels = HashMap::<&str, u32>::with_capacity(operations.len());
    for (index, &Operation { label, line, .. }) in (0..).zip(operations) {
        if let Some(other) = labels.insert(label, index).filter(|_| !label.is_empty()) {
            let other = operations[other as usize].line;
            return Err(at(line, LABEL)(format!("line {other} already has the label `{label:.40}`")));
        }
    }
    let (mut inputs, mut dependencies) = (vec![0; operations.len()], Vec::with_capacity(orderings.len()));
    for &(line, waiter, milestone, on) in orderings {
        let find = |label: &str| {
            let unknown = || at(line, LABEL)(format!("rank {rank} has no operation `{label:.40}`"));
            labels.get(label).copied().ok_or_else(unknown)
        };
        let waiter = find(waiter)?;
        inputs[waiter as usize] += 1;
        dependencies.push((find(on)?, waiter, milestone));
    }
    dependencies.sort_unstable_by_key(|&(on, waiter, milestone)| (on, waiter, milestone as u8));
    let mut dependencies = dependencies.into_iter().peekable();
    for (own, (&operation, inputs)) in (0..).zip(operations.iter().zip(inputs)) {
        let waiters = std::iter::from_fn(|| dependencies.next_if(|&(on, ..)| on == own));
        compiler.add(
            operation,
            inputs,
            waiters.map(|(_, index, milestone)| (milestone, Place { rank, index })),
        );
    }
    Ok(compiler.finish(rank))
}
