//! A sweep's designs in order of their merit, and the Pareto front of price against it. It is written as `ranking.json`.

use std::path::PathBuf;

use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::arguments::Fidelity;
use crate::choice::merit;
use crate::choice::merit::Merit;
use crate::plan::Plan;
use crate::status::{OUT_OF_MEMORY, Status};
use crate::summary::Row;

/// Estimates that differ by less than this share may be in the wrong order. See `docs/screening.md`.
pub(crate) const TOO_CLOSE: f64 = 0.1;
/// The columns that every row of a ranked table gains.
pub(crate) const COLUMNS: [&str; 2] = ["rank", "pareto"];

#[derive(Serialize)]
pub(crate) struct Ranking {
    /// As a result's column is called.
    pub figure: String,
    pub more_is_better: bool,
    pub is_of_estimates: bool,
    /// Why these estimates can't tell which design is the best.
    pub no_winner: Option<String>,
    /// Those that can be compared, the best first. Of two that are equal, the cheaper is the better.
    pub designs: Vec<Design>,
    /// How many can't.
    pub unranked: usize,
    /// Whether every run is over.
    pub is_whole: bool,
    pub refinement: Option<Refinement>,
    /// All that, in a few sentences.
    pub findings: Vec<String>,
}

/// The runs that differ only in their seed.
#[derive(Serialize)]
pub(crate) struct Design {
    /// Their places in the plan.
    #[serde(skip)]
    pub runs: Vec<usize>,
    pub label: String,
    pub values: Map<String, Value>,
    /// That of its first run.
    pub folder: PathBuf,
    /// The mean over the seeds.
    pub value: f64,
    pub price: Option<f64>,
    /// From 1. Neither it nor `pareto` is known if there is no winner.
    pub rank: Option<usize>,
    /// Whether no other is as good and as cheap, and better in one of the two.
    pub pareto: Option<bool>,
    /// Whether it is neither the best nor a finalist, and may yet beat those.
    pub too_close: bool,
}

/// What the finalists have shown.
#[derive(Serialize)]
pub(crate) struct Refinement {
    pub overrides: Vec<String>,
    /// In the order of their first estimates.
    pub finalists: Vec<Finalist>,
    /// Whether the packets put them in another. It is known once all have ended.
    pub order_changed: Option<bool>,
}

#[derive(Serialize)]
pub(crate) struct Finalist {
    pub label: String,
    pub values: Map<String, Value>,
    pub price: Option<f64>,
    /// The estimate that it was picked by.
    pub screened: f64,
    /// The estimate of what was run as packets.
    pub estimate: Option<f64>,
    pub packets: Option<f64>,
    /// Of the estimate, as a share of the packets' figure.
    pub error: Option<f64>,
    /// Among the finalists, by their packets. One that misses an expectation has none.
    pub rank: Option<usize>,
    pub status: String,
    pub folder: PathBuf,
}

/// A run's result, unless no buyer would choose by it.
fn fit_result(status: &Status) -> Option<&Value> {
    let fits = status.warnings().iter().all(|warning| warning.code != OUT_OF_MEMORY);
    status.complete_result().filter(|_| fits && !status.is_unmet())
}

/// The mean over some runs, if each has the figure.
pub(crate) fn mean<'a>(merit: &Merit, results: impl Iterator<Item = Option<&'a Value>>) -> Option<f64> {
    let values: Vec<f64> = results.map(|result| merit.find(result?)?.value).collect::<Option<_>>()?;
    (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
}

/// The same, if each is fit to be chosen.
pub(crate) fn fit_mean<'a>(merit: &Merit, runs: impl Iterator<Item = &'a Status>) -> Option<f64> {
    mean(merit, runs.map(fit_result))
}

impl Ranking {
    /// `None` if the sweep is not ranked, or no run has the figure yet.
    pub fn new(plan: &Plan, statuses: &[Status]) -> Option<Self> {
        let merit = plan.merit.as_ref()?;
        let results = || statuses.iter().filter_map(Status::result);
        let figure = results().find_map(|result| merit.find(result))?.name;
        let design = |runs: Vec<usize>| {
            let (label, values) = plan.design_of(runs[0]);
            let value = fit_mean(merit, runs.iter().map(|&run| &statuses[run]))?;
            let price = statuses[runs[0]].result()?["network"]["inventory"]["price"].as_f64();
            let folder = plan.points[runs[0]].folder.clone();
            Some(Design {
                runs,
                folder,
                label,
                values,
                value,
                price,
                rank: None,
                pareto: None,
                too_close: false,
            })
        };
        let all = plan.designs();
        let (count, designs) = (all.len(), Vec::from_iter(all.into_iter().filter_map(design)));
        let mut runs = designs.iter().flat_map(|design| &design.runs);
        let doubted = runs
            .find(|&&run| statuses[run].result().is_some_and(|it| it["network"]["ranks_designs"] == false));
        let mut ranking = Self {
            more_is_better: merit::is_more_better(&figure),
            figure,
            is_of_estimates: plan.fidelity == Fidelity::Flow,
            no_winner: doubted.map(|&run| {
                plan.points[run]
                    .no_winner
                    .clone()
                    .unwrap_or_else(|| "Estimates can't rank these designs.".into())
            }),
            unranked: count - designs.len(),
            is_whole: statuses.iter().all(Status::is_final),
            designs,
            refinement: None,
            findings: Vec::new(),
        };
        ranking.order();
        Some(ranking)
    }

    /// Less of it is better.
    pub fn demerit(&self, value: f64) -> f64 {
        if self.more_is_better { -value } else { value }
    }

    fn order(&mut self) {
        let mut designs = std::mem::take(&mut self.designs);
        let key = |design: &Design| [self.demerit(design.value), design.price.unwrap_or(f64::INFINITY)];
        designs
            .sort_by(|one, other| key(one).partial_cmp(&key(other)).expect("JSON has only finite numbers"));
        let (best, mut cheapest) = (designs.first().map_or(0.0, |best| best.value), [f64::INFINITY; 2]);
        for (place, design) in designs.iter_mut().enumerate() {
            let is_near = (design.value - best).abs() <= TOO_CLOSE * best.abs();
            design.too_close = self.is_of_estimates && (place > 0 && is_near || self.no_winner.is_some());
            let own @ [_, price] = key(design);
            if price < cheapest[1] {
                cheapest = own;
            }
            if self.no_winner.is_none() {
                (design.rank, design.pareto) = (Some(place + 1), design.price.map(|_| own == cheapest));
            }
        }
        self.designs = designs;
    }

    /// Fills in its columns of the table.
    pub fn mark(&self, rows: &mut [Row]) {
        for design in &self.designs {
            for &run in &design.runs {
                rows[run].extend(
                    COLUMNS.map(String::from).into_iter().zip([json!(design.rank), json!(design.pareto)]),
                );
                rows[run].extend(self.is_of_estimates.then(|| ("too_close".into(), json!(design.too_close))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each design's label, followed by * if it is on the front and by ? if it is too close to call.
    fn ranked(more_is_better: bool, designs: &[(&str, f64, f64)]) -> String {
        let design = |&(label, value, price): &(&str, f64, f64)| Design {
            runs: Vec::new(),
            folder: PathBuf::new(),
            label: label.into(),
            values: Map::new(),
            value,
            price: Some(price),
            rank: None,
            pareto: None,
            too_close: false,
        };
        let mut ranking = Ranking {
            figure: String::new(),
            more_is_better,
            is_of_estimates: true,
            no_winner: None,
            designs: designs.iter().map(design).collect(),
            unranked: 0,
            is_whole: true,
            refinement: None,
            findings: Vec::new(),
        };
        ranking.order();
        let mark = |is_marked, sign| if is_marked { sign } else { "" };
        let show =
            |it: &Design| [&*it.label, mark(it.pareto == Some(true), "*"), mark(it.too_close, "?")].concat();
        Vec::from_iter(ranking.designs.iter().map(show)).join(" ")
    }

    #[test]
    fn the_front_has_the_designs_that_none_beats_and_ties_go_to_the_cheaper() {
        let designs = [
            ("a", 10.0, 9.0),
            ("b", 10.0, 7.0),
            ("c", 10.9, 7.0),
            ("d", 12.0, 3.0),
            ("e", 12.0, 3.0),
            ("f", 20.0, 4.0),
        ];
        assert_eq!(ranked(false, &designs), "b* a? c? d* e* f");
        assert_eq!(ranked(true, &designs), "f* d* e* c b a");
    }
}
