//! A ranking for people: the best designs, the finalists, and what follows from them.

use serde_json::{Map, Value};
use warpsim_command::figures;

use crate::choice::merit::in_words;
use crate::columns::{align, headed, short_keys};
use crate::screening::ranking::{Design, Finalist, Ranking, Refinement, TOO_CLOSE};

/// Of more designs than this, only the best and the front are listed.
pub(crate) const MOST_LISTED: usize = 40;
const BEST_LISTED: usize = 10;
/// So many of those that are too close to call are named.
const MOST_NAMED: usize = 5;

impl Ranking {
    fn exactly(&self, value: f64) -> String {
        figures::show(&self.figure, value, 4)
    }

    fn about(&self, value: f64) -> String {
        format!("about {}", figures::show(&self.figure, value, 3))
    }

    fn show(&self, value: f64) -> String {
        if self.is_of_estimates { self.about(value) } else { self.exactly(value) }
    }

    /// The tables and the findings.
    pub fn lines(&self) -> Vec<String> {
        let finalists = self.refinement.as_ref().map(|refinement| self.table_of_finalists(refinement));
        let parts = [self.table_of_designs(), finalists.unwrap_or_default(), self.findings.clone()];
        Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join(&String::new())
    }

    fn table_of_designs(&self) -> Vec<String> {
        let (mut listed, count) = (Vec::from_iter(&self.designs), self.designs.len());
        let mut note = None;
        if self.no_winner.is_some() {
            // Their order would be taken for a ranking.
            listed.sort_by_key(|design| design.runs[0]);
            listed.truncate(MOST_LISTED);
            note = (count > MOST_LISTED)
                .then(|| format!("  These are the first {MOST_LISTED} of {count} designs."));
        } else if count > MOST_LISTED {
            listed.retain(|design| design.rank <= Some(BEST_LISTED) || design.pareto == Some(true));
            let front = if listed.iter().any(|design| design.pareto.is_some()) {
                ", and the Pareto front"
            } else {
                ""
            };
            note = Some(format!("  These are the best {BEST_LISTED} of {count} designs{front}."));
        }
        if listed.is_empty() {
            return Vec::new();
        }
        let column = |heading: &str, cell: &dyn Fn(&Design) -> Option<String>| column(heading, &listed, cell);
        let mut columns = Vec::from_iter(column("rank", &|design| Some(design.rank?.to_string())));
        columns.extend(keys(&listed, |design| &design.values));
        columns.extend(column(&in_words(&self.figure), &|design| Some(self.show(design.value))));
        columns.extend(column("price", &|design| design.price.map(price)));
        columns.extend(column("pareto", &|design| Some(if design.pareto? { "*" } else { "" }.into())));
        align(&columns).into_iter().chain(note).collect()
    }

    fn table_of_finalists(&self, Refinement { overrides, finalists, .. }: &Refinement) -> Vec<String> {
        let listed = Vec::from_iter(finalists);
        if listed.is_empty() {
            return Vec::new();
        }
        let column =
            |heading: &str, cell: &dyn Fn(&Finalist) -> Option<String>| column(heading, &listed, cell);
        let mut columns = keys(&listed, |finalist| &finalist.values);
        columns.extend(column("status", &|it| Some(it.status.clone())));
        columns.extend(column("estimate", &|it| Some(self.about(it.estimate?))));
        columns.extend(column("packets", &|it| Some(self.exactly(it.packets?))));
        columns.extend(column("error", &|it| Some(format!("{:+.1}%", 100.0 * it.error?))));
        columns.extend(column("rank", &|it| Some(it.rank?.to_string())));
        [
            vec![format!(
                "The finalists' {}{}:",
                in_words(&self.figure),
                with(overrides).trim_end_matches(',')
            )],
            align(&columns),
        ]
        .concat()
    }

    /// What a reader should conclude.
    pub fn conclusions(&self) -> Vec<String> {
        let (figure, mut said) = (in_words(&self.figure), Vec::new());
        let at =
            |cost: Option<f64>| cost.map_or(String::new(), |cost| format!(", at a price of {}", price(cost)));
        said.extend(self.no_winner.iter().map(|why| format!("No winner is named. {why}")));
        match (&self.refinement, self.designs.first()) {
            (Some(Refinement { overrides, finalists, order_changed: Some(has_changed) }), _) => {
                let best =
                    finalists.iter().find_map(|it| Some((it, it.packets.filter(|_| it.rank == Some(1))?)));
                said.push(best.map_or("No finalist is fit to be chosen.".into(), |(best, value)| {
                    let (with, value, at) = (with(overrides), self.exactly(value), at(best.price));
                    format!(
                        "The best finalist as packets{with} is {}: its {figure} is {value}{at}.",
                        best.label
                    )
                }));
                said.extend((best.is_some() && finalists.len() > 1).then(|| {
                    format!(
                        "The packets {} the order of the finalists.",
                        if *has_changed { "changed" } else { "kept" }
                    )
                }));
            }
            (Some(_), _) => said.push("Not every finalist has been run to its end, so none is named.".into()),
            (None, Some(best)) if self.no_winner.is_none() => {
                let (value, at) = (self.show(best.value), at(best.price));
                let (what, tier) =
                    if self.is_of_estimates { ("estimate", " (flow estimate)") } else { ("design", "") };
                let yet = if self.is_whole { "" } else { " so far" };
                said.push(format!(
                    "The best {what}{yet} is {}: its {figure} is {value}{tier}{at}.",
                    best.label
                ));
            }
            (None, _) => {}
        }
        said.extend(self.too_close());
        if self.unranked > 0 {
            let total = self.unranked + self.designs.len();
            said.push(format!(
                "{} of the {total} designs are not ranked: they lack the figure, did not complete, miss an expectation, or \
                 don't fit a GPU's memory.",
                self.unranked
            ));
        }
        if self.is_of_estimates && self.refinement.is_none() {
            said.push("These are estimates. Add --refine 3 to run the best three as packets.".into());
        }
        said
    }

    /// The cheapest are named, since those would be chosen if they did as well.
    fn too_close(&self) -> Option<String> {
        let mut others =
            Vec::from_iter(self.designs.iter().filter(|it| it.too_close && self.no_winner.is_none()));
        others.sort_by(|one, other| one.price.unwrap_or(0.0).total_cmp(&other.price.unwrap_or(0.0)));
        let names = Vec::from_iter(others.iter().take(MOST_NAMED).map(|design| &*design.label)).join("; ");
        let within = format!("within {:.0}% of the best estimate", 100.0 * TOO_CLOSE);
        Some(match others.len() {
            0 => return None,
            1..=MOST_NAMED => format!("Too close to call, {within}: {names}."),
            count => format!(
                "Too close to call, {within}: {count} other designs, which the column too_close marks. The {} are {names}.",
                if others[0].price.is_some() { "cheapest" } else { "first" }
            ),
        })
    }
}

fn price(amount: f64) -> String {
    figures::show("price", amount, 4)
}

pub(crate) fn with(overrides: &[String]) -> String {
    if overrides.is_empty() { String::new() } else { format!(", with {},", overrides.join(" ")) }
}

/// `None` if no row has a cell.
fn column<T>(heading: &str, rows: &[&T], cell: &dyn Fn(&T) -> Option<String>) -> Option<Vec<String>> {
    let cells = Vec::from_iter(rows.iter().map(|row| cell(row)));
    let has_any = cells.iter().any(Option::is_some);
    has_any.then(|| headed(heading, cells.into_iter().map(|cell| cell.unwrap_or("-".into()))))
}

/// A column for each key that is varied.
fn keys<T>(rows: &[&T], values: fn(&T) -> &Map<String, Value>) -> Vec<Vec<String>> {
    let keys = Vec::from_iter(rows.iter().take(1).flat_map(|row| values(row).keys().cloned()));
    let of_key = |(key, heading): (&String, String)| {
        column(&heading, rows, &|row| Some(values(row)[key].as_str()?.into()))
    };
    keys.iter().zip(short_keys(&keys)).filter_map(of_key).collect()
}
