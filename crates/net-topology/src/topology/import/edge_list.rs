//! Reads an edge list: a table with a link in each row.

use foldhash::HashSet;

use super::builder::{Builder, Id, Kind, Node};
use super::fields::{BANDWIDTH, Fields, LATENCY};
use super::options::Options;
use super::rating::Rating;
use super::spellings::Spellings;
use crate::table_file::{Column, Marks, Row, Table, cell, is_spreadsheet_error};
use crate::text_file::{Flaw, at};

pub const FORM: &str = "write a link a line, as in `0,1,50ns,200Gbps` or `leaf1,spine2`, and `0,e7` for an endpoint; \
                        with other columns, begin with a heading such as `from,to,latency_ns,bandwidth_Gbps`; \
                        for another kind of file, name its `format`";
const AMBIGUOUS: &str =
    "it may be a heading or a link; write a heading as `from,to`, and a link as the others are";

const OF_NODES: &[&str] = &["switch", "router", "node", "device", "end", "side", "name", "id"];
const COLUMNS: [Column; 4] = [
    Column {
        names: &["from", "a", "1", "u", "source", "src", "local"],
        fillers: OF_NODES,
        unit: None,
        is_required: true,
    },
    Column {
        names: &["to", "b", "z", "2", "v", "target", "destination", "dst", "dest", "remote", "peer"],
        fillers: OF_NODES,
        unit: None,
        is_required: true,
    },
    LATENCY,
    BANDWIDTH,
];

/// What spreadsheets and scripts write where they have no value.
const NO_VALUES: [&str; 6] = ["n/a", "na", "nan", "null", "none", "tbd"];

pub fn parse(text: &str, options: Options) -> Result<Builder, Flaw> {
    let mut table = Table::open(text, &COLUMNS)?;
    table.check_units(&[2, 3], "write it as in `latency_ns` or `bandwidth_Gbps`, or rename the column")?;
    let mut builder = Reader::read(&mut table, options)?;
    let mut first = u32::MAX;
    while let Some(line) = first_link_above(&table, &builder).filter(|&line| line < first) {
        (first, builder) = (line, Reader::read(&mut Table::from_line(text, line), options)?);
    }
    Ok(builder)
}

/// A row of names is a link, and no title or heading, if they are routers' names.
fn first_link_above(table: &Table<4>, builder: &Builder) -> Option<u32> {
    let is_node = |cell: &str| builder.has_name(cell) || is_numbered(cell);
    let has_only_names = table.heading.is_none() && !builder.has_numbered_routers();
    let is_link = |row: &Row| row.filled().take(2).any(is_node) || has_only_names && row.width() > 1;
    let title = table.titles.iter().find(|title| is_link(&title.row())).map(|title| title.line);
    let is_in_a_title =
        |cell: &String| table.titles.iter().any(|title| title.cells.len() == 2 && title.cells.contains(cell));
    let heading = table.heading.as_ref().filter(|heading| {
        let mut ends = heading.cells.iter().take(2);
        !heading.is_comment
            && heading.columns[2..] == [None; 2]
            && ends.any(|end| is_node(end) || is_in_a_title(end))
    });
    title.or(heading.map(|heading| heading.line))
}

fn is_numbered(cell: &str) -> bool {
    Node::parse(cell, None).is_ok_and(|node| matches!(node.id, Id::Number(_)))
}

#[derive(Default)]
struct Reader<'a> {
    builder: Builder,
    endpoint_prefix: Option<&'a str>,
    marks: Marks,
    /// The line and the ends of the first link, and whether it has nothing else.
    first: Option<(u32, [String; 2], bool)>,
    /// Whether a later link has an end that is like one of those.
    is_first_like_others: bool,
    /// The first router that has a bare number, and the first that has a name.
    examples: [Option<String>; 2],
    spellings: Spellings,
}

impl<'a> Reader<'a> {
    fn read(table: &mut Table<4>, options: Options<'a>) -> Result<Builder, Flaw> {
        let (builder, endpoint_prefix) = (Builder::new(options.both_ways), options.endpoint_prefix);
        let mut reader = Self { builder, endpoint_prefix, marks: table.marks([2, 3]), ..Self::default() };
        let (places, mut links) = (table.places(), 0);
        let headings = table.heading.iter().flat_map(|heading| heading.cells.iter().map(String::as_str));
        let (others, names): (Vec<_>, Vec<_>) =
            headings.enumerate().filter(|&(place, _)| !places[..2].contains(&Some(place))).unzip();
        let fields = Fields::new(&names).map_err(at(table.heading.as_ref().map_or(1, |it| it.line), FORM))?;
        while let Some(row) = table.rows.next()? {
            let cell = |column: usize| row.cell(places[column]);
            let is_a_name = |place| places[..2].contains(&Some(place)) && !is_numbered(row.cells[place]);
            if let Some(rest) = row.cut_off.filter(|_| is_a_name(row.cells.len() - 1)) {
                let fix = "put the name in quotes, or reword the comment";
                return Err(at(row.line, fix)(format!(
                    "`{rest:.40}` may be a comment, or the rest of a name"
                )));
            }
            let rating = match &table.heading {
                Some(heading) if row.width() > heading.cells.len().max(4) => {
                    Err(format!("it has {} fields, and the heading has {}", row.width(), heading.cells.len()))
                }
                Some(heading) if heading.cells[..] == row.cells[..row.width()] => {
                    Err("it repeats the heading, which may therefore be a link".into())
                }
                heading => {
                    let values = Vec::from_iter(others.iter().map(|&place| row.cell(Some(place))));
                    reader
                        .rating(&fields, &values, &row, heading.as_ref().map_or(2, |it| it.cells.len()))
                        .and_then(|rating| Ok((rating, fields.cables(&values)?)))
                }
            };
            reader.link([cell(0), cell(1)], rating, &row).map_err(at(row.line, FORM))?;
            links += 1;
        }
        if let Some((line, ends, is_bare)) = reader.first.filter(|_| links > 1 && table.heading.is_none())
            && is_bare
        {
            if !reader.is_first_like_others && ends.iter().all(|end| end.starts_with(char::is_alphabetic)) {
                return Err(at(line, FORM)(AMBIGUOUS.into()));
            }
            if counts_the_rest(&ends, &reader.builder) {
                let fix =
                    "take out the line if it has counts, and otherwise put the heading `from,to` above it";
                return Err(at(line, fix)(
                    "it may be a link, or the counts of the nodes and their links".into(),
                ));
            }
        }
        let is_used =
            |place| others.binary_search(&place).is_ok_and(|nth| fields.has_used(nth, &reader.builder));
        let unused = table.unused(is_used);
        reader.builder.wiring.warnings.extend(unused);
        Ok(reader.builder)
    }

    /// From the `values` that have a heading. The cells from `unheaded` on must tell by their units what they are.
    fn rating(
        &mut self,
        fields: &Fields,
        values: &[&str],
        row: &Row,
        unheaded: usize,
    ) -> Result<Rating, String> {
        let with_point = |word| self.marks.read(word);
        let mut rating = fields.read(values, with_point, row.line, &mut self.builder)?;
        // networkx writes `{}` for a link that has no attributes.
        for word in row.cells.iter().skip(unheaded).filter(|word| !["", "{}"].contains(word)) {
            if !rating.read_either(&with_point(word)?)? {
                return Err(format!("`{word:.40}` is not the link's latency or bandwidth, with its unit"));
            }
        }
        Ok(rating)
    }

    fn link(
        &mut self,
        ends: [&str; 2],
        cables: Result<(Rating, u32), String>,
        row: &Row,
    ) -> Result<(), String> {
        if row.cells.iter().any(|cell| cell.contains("{'")) {
            return Err(
                "it has attributes in braces; have networkx write them as columns, or use `data=False`"
                    .into(),
            );
        }
        let nodes = [self.node(ends[0])?, self.node(ends[1])?];
        match &self.first {
            None => self.first = Some((row.line, ends.map(String::from), row.width() == 2)),
            Some(_) if self.is_first_like_others => {}
            Some((_, first, _)) => {
                self.is_first_like_others =
                    first.iter().any(|first| ends.iter().any(|end| is_like(first, end)));
            }
        }
        let (rating, count) = cables?;
        if count == 0 {
            nodes.iter().for_each(|&node| _ = self.builder.declare(node, row.line));
        }
        (0..count).try_for_each(|_| self.builder.listed_link(nodes, rating, row.line))
    }

    fn node<'c>(&mut self, word: &'c str) -> Result<Node<'c>, String> {
        let node = Node::parse(word, self.endpoint_prefix)?;
        let is_named = matches!(node.id, Id::Name(_));
        if is_named && !self.builder.has_name(word) {
            check_name(word)?;
            self.spellings.add(node, self.endpoint_prefix)?;
        }
        if node.kind == Kind::Router && (is_named || cell::is_numeric(word)) {
            self.examples[usize::from(is_named)].get_or_insert_with(|| word.into());
            if let [Some(number), Some(name)] = &self.examples {
                return Err(format!(
                    "`{name:.40}` is not a number, and other routers have one, such as {number}"
                ));
            }
        }
        Ok(node)
    }
}

/// Whether the `ends` of the first link are the count of the other links' nodes, and the count of those links.
fn counts_the_rest(ends: &[String; 2], builder: &Builder) -> bool {
    let [Some(first), Some(second)] = ends.each_ref().map(|end| cell::integer::<usize>(end)) else {
        return false;
    };
    // A link from a router to itself is not among the cables.
    let cables = builder.wiring.cables.iter().skip(usize::from(first != second));
    let endpoints = builder.wiring.endpoints.len();
    let (links, attached) = (cables.len(), builder.wiring.endpoints.values().map(|link| link.0));
    let routers = HashSet::from_iter(cables.flat_map(|cable| cable.ends).chain(attached));
    let counts_nodes = |count| [routers.len(), routers.len() + endpoints].contains(&count);
    // A link may be counted, or listed, from both of its ends.
    let counts_links = |count| [links, links + endpoints, 2 * links].contains(&count) || 2 * count == links;
    let is_router = |number| routers.contains(&(number as u32));
    let is_degree = second * routers.len() == 2 * links;
    links > 0
        && (counts_nodes(first) && (counts_links(second) || is_degree && !is_router(first))
            || counts_links(first) && counts_nodes(second) && first >= second && !is_router(first))
}

/// Whether two ends are the same, or begin with the same letters and go on to a number, as `r0` and `r7` do.
fn is_like(one: &str, other: &str) -> bool {
    let letters =
        |end: &str| end.find(|c: char| c.is_ascii_digit()).map(|digits| end[..digits].trim().to_owned());
    one == other || letters(one).is_some() && letters(one) == letters(other)
}

fn check_name(name: &str) -> Result<(), String> {
    // As in `0 1`, where a row has two kinds of separator.
    let has_numbers = name.split_once(' ').is_some_and(|(first, _)| first.parse::<f64>().is_ok());
    let problem = match name {
        "" => return Err("an end of the link is missing".into()),
        _ if is_spreadsheet_error(name) || name.starts_with("Err:") => "is a spreadsheet's error",
        _ if NO_VALUES.iter().any(|word| word.eq_ignore_ascii_case(name)) => "stands for a missing value",
        _ if has_numbers || !name.starts_with(char::is_alphanumeric) || name.contains(char::is_control) => {
            "is neither a router nor an endpoint"
        }
        _ => return Ok(()),
    };
    Err(format!("`{:.40}` {problem}", name.escape_debug().to_string()))
}
