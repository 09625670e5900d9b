//! DOT's grammar, as Graphviz reads it. No subgraph is parsed twice, so the time follows the file's size.

use std::rc::Rc;

use winnow::ascii::{multispace1, till_line_ending};
use winnow::combinator::{
    alt, cut_err, delimited, opt, preceded, repeat, separated, separated_pair, terminated,
};
use winnow::error::{StrContext, StrContextValue};
use winnow::token::{any, none_of, take, take_until, take_while};
use winnow::{ModalResult, Parser};

use crate::text_file::{Flaw, LineIndex, at};

pub const FORM: &str = "write a graph such as `graph { a -- b [latency=\"50ns\", bandwidth=\"200Gbps\"]; h [kind=host]; h -- a }`";

/// Of braces, with the graph's own.
const DEEPEST: u32 = 8;
const KEYWORDS: [&str; 6] = ["strict", "graph", "digraph", "subgraph", "node", "edge"];

type Error = winnow::error::ErrMode<winnow::error::ContextError>;

pub type Text = Rc<str>;
pub type Attribute = (Text, Text);

pub struct Graph {
    pub is_strict: bool,
    pub is_directed: bool,
    pub statements: Vec<Statement>,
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

pub fn parse(text: &str) -> Result<Graph, Flaw> {
    let kind = alt((keyword("graph").value(false), keyword("digraph").value(true)));
    let head = (opt(keyword("strict")), kind.context(expected("`graph` or `digraph`")), opt(id));
    let parsed = (space, head, |input: &mut &str| body(input, 1)).parse(text);
    let ((), (strict, is_directed, _), statements) = parsed.map_err(|error| {
        let rest = &text[error.offset()..];
        let found = rest.lines().next().map_or("the end of the file".into(), |rest| format!("`{rest:.40}`"));
        let column = text[..error.offset()].chars().rev().take_while(|&c| c != '\n').count() + 1;
        let problem = match error.inner().context().next() {
            Some(StrContext::Label(_)) => format!("its braces are nested more than {DEEPEST} deep"),
            Some(StrContext::Expected(wanted)) => {
                format!("expected {wanted} in column {column}, and found {found}")
            }
            _ => format!("{found} follows the graph"),
        };
        at(LineIndex::new(text).line_at(error.offset()), FORM)(problem)
    })?;
    Ok(Graph { is_strict: strict.is_some(), is_directed, statements })
}

fn body(input: &mut &str, depth: u32) -> ModalResult<Vec<Statement>> {
    symbol("{").context(expected("`{`")).parse_next(input)?;
    if depth > DEEPEST {
        return cut_err(winnow::combinator::fail).context(StrContext::Label("depth")).parse_next(input);
    }
    let statements = repeat(0.., terminated(|input: &mut &str| statement(input, depth), opt(symbol(";"))));
    terminated(statements, cut_err(symbol("}")).context(expected("a statement or `}`"))).parse_next(input)
}

fn statement(input: &mut &str, depth: u32) -> ModalResult<Statement> {
    let rest = input.len();
    let chain = separated(1.., |input: &mut &str| group(input, depth), alt((symbol("--"), symbol("->"))));
    let subject = alt((
        keyword("graph").map(|()| Subject::Graph),
        keyword("node").map(|()| Subject::LaterNodes),
        keyword("edge").map(|()| Subject::LaterEdges),
        attribute.map(|_| Subject::Graph),
        chain.map(Subject::Chain),
    ));
    let (subject, lists): (_, Vec<_>) = (subject, repeat(0.., attribute_list)).parse_next(input)?;
    Ok(Statement { rest, subject, attributes: lists.concat() })
}

fn group(input: &mut &str, depth: u32) -> ModalResult<Group> {
    let port = repeat::<_, _, (), _, _>(0..=2, (symbol(":"), id));
    let subgraph = (opt(preceded(keyword("subgraph"), opt(id))), |input: &mut &str| body(input, depth + 1));
    alt((
        separated(1.., terminated(id, port), symbol(",")).map(Group::Nodes),
        subgraph.map(|(name, statements)| Group::Subgraph(name.flatten(), statements)),
    ))
    .parse_next(input)
}

fn attribute_list(input: &mut &str) -> ModalResult<Vec<Attribute>> {
    let attributes = repeat(0.., terminated(attribute, opt(alt((symbol(","), symbol(";"))))));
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
