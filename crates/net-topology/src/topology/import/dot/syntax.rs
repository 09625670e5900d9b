//! DOT's grammar, as Graphviz reads it. No subgraph is parsed twice, so the time follows the file's size.

use std::cell::Cell;
use std::rc::Rc;

use winnow::ascii::{multispace1, till_line_ending};
use winnow::combinator::{
    alt, cut_err, delimited, eof, opt, preceded, repeat, separated, separated_pair, terminated,
};
use winnow::error::{StrContext, StrContextValue};
use winnow::token::{any, none_of, take, take_until, take_while};
use winnow::{ModalResult, Parser};

use crate::text_file::{Flaw, LineIndex, at};

pub const FORM: &str = "write a graph such as `graph { a -- b [latency=\"50ns\", bandwidth=\"200Gbps\"]; h [kind=host]; h -- a }`";

/// Of braces, with the graph's own.
const DEEPEST: u32 = 8;
/// The graph's own statements are given out one by one, so only their time needs a limit.
const MOST_STATEMENTS: usize = 1 << 23;
/// But each is held whole, with its names, its attributes and the statements of its subgraphs.
const MOST_PARTS: usize = 1 << 22;
const KEYWORDS: [&str; 6] = ["strict", "graph", "digraph", "subgraph", "node", "edge"];

type Error = winnow::error::ErrMode<winnow::error::ContextError>;

pub type Text = Rc<str>;
pub type Attribute = (Text, Text);

pub struct Graph {
    pub is_strict: bool,
    pub is_directed: bool,
}

pub struct Statement {
    /// The bytes from its start to the end of the file.
    pub rest: usize,
    pub subject: Subject,
    pub attributes: Vec<Attribute>,
}

pub enum Subject {
    Graph,
    LaterNodes,
    LaterEdges,
    /// The nodes of a single group, or the edges from each group to the next.
    Chain(Vec<Group>),
}

pub enum Group {
    Nodes(Vec<Text>),
    Subgraph(Option<Text>, Vec<Statement>),
}

/// Where the parser is in one of the graph's own statements.
#[derive(Clone, Copy)]
struct Within<'a> {
    depth: u32,
    parts: &'a Cell<usize>,
}

impl Within<'_> {
    fn counted<'t, T>(self, mut part: impl Parser<&'t str, T, Error>) -> impl Parser<&'t str, T, Error> {
        move |input: &mut &'t str| {
            let part = part.parse_next(input)?;
            self.parts.set(self.parts.get() + 1);
            if self.parts.get() > MOST_PARTS { give_up(input, "parts") } else { Ok(part) }
        }
    }
}

fn give_up<T>(input: &mut &str, limit: &'static str) -> ModalResult<T> {
    cut_err(winnow::combinator::fail).context(StrContext::Label(limit)).parse_next(input)
}

/// Shows each of the graph's own statements to `take`, as soon as it has been read.
pub fn parse(
    text: &str,
    mut take: impl FnMut(&Graph, &Statement) -> Result<(), Flaw>,
) -> Result<Graph, Flaw> {
    let flaw = |rest: &str, error: Error| {
        let (offset, error) = (text.len() - rest.len(), error.into_inner().unwrap_or_default());
        let found = rest.lines().next().map_or("the end of the file".into(), |rest| format!("`{rest:.40}`"));
        let column = text[..offset].chars().rev().take_while(|&c| c != '\n').count() + 1;
        let problem = match error.context().next() {
            Some(StrContext::Label("depth")) => format!("its braces are nested more than {DEEPEST} deep"),
            Some(StrContext::Label("parts")) => {
                format!("one statement or subgraph has over {MOST_PARTS} parts")
            }
            Some(StrContext::Label(_)) => format!("it has over {MOST_STATEMENTS} statements"),
            Some(StrContext::Expected(wanted)) => {
                format!("expected {wanted} in column {column}, and found {found}")
            }
            _ => format!("{found} follows the graph"),
        };
        at(LineIndex::new(text).line_at(offset), FORM)(problem)
    };
    let (input, parts) = (&mut &*text, Cell::new(0));
    let kind = alt((keyword("graph").value(false), keyword("digraph").value(true)));
    let head = (opt(keyword("strict")), kind.context(expected("`graph` or `digraph`")), opt(id));
    let (strict, is_directed, _) =
        delimited(space, head, opening).parse_next(input).map_err(|error| flaw(input, error))?;
    let graph = Graph { is_strict: strict.is_some(), is_directed };
    for _ in 0..=MOST_STATEMENTS {
        parts.set(0);
        let next =
            opt(|input: &mut &str| statement(input, Within { depth: 1, parts: &parts })).parse_next(input);
        match next.map_err(|error| flaw(input, error))? {
            Some(statement) => take(&graph, &statement)?,
            None => {
                return (closing, eof).parse_next(input).map(|_| graph).map_err(|error| flaw(input, error));
            }
        }
    }
    give_up(input, "statements").map_err(|error| flaw(input, error))
}

fn opening(input: &mut &str) -> ModalResult<()> {
    symbol("{").context(expected("`{`")).parse_next(input)
}

fn closing(input: &mut &str) -> ModalResult<()> {
    cut_err(symbol("}")).context(expected("a statement or `}`")).parse_next(input)
}

fn body(input: &mut &str, within: Within) -> ModalResult<Vec<Statement>> {
    opening(input)?;
    if within.depth > DEEPEST {
        return give_up(input, "depth");
    }
    terminated(repeat(0.., within.counted(|input: &mut &str| statement(input, within))), closing)
        .parse_next(input)
}

fn statement(input: &mut &str, within: Within) -> ModalResult<Statement> {
    let rest = input.len();
    let group = within.counted(|input: &mut &str| group(input, within));
    let subject = alt((
        keyword("graph").map(|()| Subject::Graph),
        keyword("node").map(|()| Subject::LaterNodes),
        keyword("edge").map(|()| Subject::LaterEdges),
        attribute.map(|_| Subject::Graph),
        separated(1.., group, alt((symbol("--"), symbol("->")))).map(Subject::Chain),
    ));
    let lists = repeat(0.., within.counted(|input: &mut &str| attribute_list(input, within)));
    let (subject, lists): (_, Vec<_>) = terminated((subject, lists), opt(symbol(";"))).parse_next(input)?;
    Ok(Statement { rest, subject, attributes: lists.concat() })
}

fn group(input: &mut &str, within: Within) -> ModalResult<Group> {
    let port = repeat::<_, _, (), _, _>(0..=2, (symbol(":"), id));
    let inner = Within { depth: within.depth + 1, ..within };
    let subgraph = (opt(preceded(keyword("subgraph"), opt(id))), |input: &mut &str| body(input, inner));
    alt((
        separated(1.., terminated(within.counted(id), port), symbol(",")).map(Group::Nodes),
        subgraph.map(|(name, statements)| Group::Subgraph(name.flatten(), statements)),
    ))
    .parse_next(input)
}

fn attribute_list(input: &mut &str, within: Within) -> ModalResult<Vec<Attribute>> {
    let attributes = repeat(0.., terminated(within.counted(attribute), opt(alt((symbol(","), symbol(";"))))));
    delimited(symbol("["), attributes, cut_err(symbol("]")).context(expected("`name=\"value\"` or `]`")))
        .parse_next(input)
}

fn attribute(input: &mut &str) -> ModalResult<Attribute> {
    separated_pair(id, symbol("="), id).parse_next(input)
}

fn id(input: &mut &str) -> ModalResult<Text> {
    let is_name = |word: &str| {
        !word.starts_with(|c: char| c == '-' || c.is_ascii_digit())
            && !word.contains('.')
            && !KEYWORDS.iter().any(|keyword| keyword.eq_ignore_ascii_case(word))
    };
    let is_numeral = |word: &str| !word.contains(char::is_alphabetic) && word.parse::<f64>().is_ok();
    alt((
        word.verify(|word: &str| is_name(word) || is_numeral(word)).map(Text::from),
        separated(1.., quoted, symbol("+")).map(|parts: Vec<String>| parts.concat().into()),
        html.map(Text::from),
    ))
    .parse_next(input)
}

fn word<'t>(input: &mut &'t str) -> ModalResult<&'t str> {
    let letters = take_while(1.., |c: char| c.is_ascii_alphanumeric() || "_.".contains(c) || !c.is_ascii());
    terminated((opt('-'), letters).take(), space).parse_next(input)
}

fn quoted(input: &mut &str) -> ModalResult<String> {
    let inside = repeat::<_, _, (), _, _>(0.., alt((preceded('\\', any), none_of('"')))).take();
    let text: &str = delimited('"', inside, ('"', space)).parse_next(input)?;
    Ok(text.replace("\\\n", "").replace("\\\"", "\"").replace("\\n", " "))
}

fn html<'t>(input: &mut &'t str) -> ModalResult<&'t str> {
    '<'.parse_next(input)?;
    let mut depth = 1_i64;
    let length = input.chars().position(|c| {
        depth += i64::from(c == '<') - i64::from(c == '>');
        depth == 0
    });
    terminated(take(length.unwrap_or(0)), symbol(">")).parse_next(input)
}

fn keyword<'t>(wanted: &'static str) -> impl Parser<&'t str, (), Error> {
    word.verify(move |word: &str| word.eq_ignore_ascii_case(wanted)).void()
}

fn symbol<'t>(wanted: &'static str) -> impl Parser<&'t str, (), Error> {
    preceded(wanted, space)
}

/// With any comments.
fn space(input: &mut &str) -> ModalResult<()> {
    let to_line_end = preceded(alt(("//", "#")), till_line_ending);
    repeat(0.., alt((multispace1, to_line_end, delimited("/*", take_until(0.., "*/"), "*/"))))
        .parse_next(input)
}

fn expected(what: &'static str) -> StrContext {
    StrContext::Expected(StrContextValue::Description(what))
}
