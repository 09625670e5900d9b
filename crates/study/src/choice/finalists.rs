//! `--refine`: the best designs by their estimates are run again as packets.
//!
//! They follow from the estimates alone, so the same command picks the same ones, and goes on where it stopped. Under
//! `--refine-set` they are estimated again too, so that an error compares like with like.

use std::path::PathBuf;

use serde::Serialize;
use serde_json::{Map, Value, json};
use warpsim_command::figures;

use super::ChoiceFlags;
use super::ranking::{Ranking, fit_mean, mean};
use crate::arguments::Fidelity;
use crate::candidates::{Candidate, Reader};
use crate::display;
use crate::failure::Failure;
use crate::plan::Plan;
use crate::point::{self, Point};
use crate::scenario::ModelKind;
use crate::status::Status;
use crate::summary::Row;
use crate::table::Table;

/// So many of a sweep's runs stand for its finalists, until those are known.
const SAMPLE: usize = 8;

/// The finalists' runs. The three lists are in one order.
pub(crate) struct Finalists {
    /// Those that they come from, as places in the sweep's plan.
    pub screened: Vec<usize>,
    pub estimates: Plan,
    pub packets: Plan,
    /// Those of `--refine-set`.
    pub overrides: Vec<String>,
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

/// A run again, in each tier, with the `--refine-set`.
fn refine(point: &Point, reader: &Reader, flags: &ChoiceFlags) -> Result<[Point; 2], Failure> {
    let read = |fidelity| {
        let source = point.source.with(flags.refine_set.iter().cloned());
        reader.read(source, point.values.clone(), fidelity).map(|Candidate { point, .. }| point)
    };
    Ok([read(Fidelity::Flow)?, read(Fidelity::Packet)?])
}

/// Some of the runs as finalists. It refuses a `--refine-set` that suits none of them, before any time is spent.
pub(crate) fn sample(plan: &Plan, flags: &ChoiceFlags, models: &[ModelKind]) -> Result<Vec<Point>, Failure> {
    let reader = Reader::new(&plan.keys, models);
    let (mut found, mut refusal) = (Vec::new(), None);
    for point in point::sample(&plan.points, SAMPLE) {
        match refine(point, &reader, flags) {
            Ok([_, packets]) => found.push(packets),
            Err(failure) => refusal = refusal.or(Some(failure)),
        }
    }
    match refusal.filter(|_| found.is_empty()) {
        Some(failure) => {
            display::warn("Nothing was run, because the finalists could not be run as packets:");
            Err(failure)
        }
        None => Ok(found),
    }
}

impl Finalists {
    /// With `--skip-invalid`, a design that can't take the `--refine-set` leaves its place to the next.
    pub fn choose(
        plan: &Plan,
        ranking: &Ranking,
        flags: &ChoiceFlags,
        models: &[ModelKind],
    ) -> Result<Self, Failure> {
        let reader = Reader::new(&plan.keys, models);
        let mut chosen = Self::none(plan, flags.refine_set.iter().map(ToString::to_string).collect());
        let mut left = flags.refine.map_or(0, usize::from);
        for design in &ranking.designs {
            if left == 0 {
                break;
            }
            let runs = design.runs.iter().map(|&run| Ok((run, refine(&plan.points[run], &reader, flags)?)));
            match runs.collect::<Result<Vec<_>, Failure>>() {
                Ok(runs) => {
                    runs.into_iter().for_each(|(run, points)| chosen.add(run, points));
                    left -= 1;
                }
                Err(failure @ Failure::BadInput(_)) if flags.skip_invalid => {
                    display::warn(&format!("{} is no finalist: {failure}", design.label))
                }
                Err(failure) => {
                    display::warn(&format!("No finalist was run, because of {}:", design.label));
                    return Err(failure);
                }
            }
        }
        chosen.estimates.settle_folders()?;
        chosen.packets.settle_folders()?;
        Ok(chosen)
    }

    pub fn none(plan: &Plan, overrides: Vec<String>) -> Self {
        let [estimates, packets] = [Fidelity::Flow, Fidelity::Packet].map(|fidelity| plan.beside(fidelity));
        Self { screened: Vec::new(), estimates, packets, overrides }
    }

    pub fn add(&mut self, screened: usize, [estimate, packets]: [Point; 2]) {
        self.screened.push(screened);
        self.estimates.points.push(estimate);
        self.packets.points.push(packets);
    }

    /// As `sweep.json` lists them.
    pub fn manifest(&self) -> Value {
        let runs = self.screened.iter().zip(&self.estimates.points).zip(&self.packets.points);
        let entry = |((run, estimate), packets): ((&usize, &Point), &Point)| {
            let mut entry = self.packets.entry(packets);
            (entry["run"], entry["estimate"]) = (json!(run), json!(estimate.folder.to_string_lossy()));
            entry
        };
        runs.map(entry).collect()
    }

    /// Reads their folders, and adds what those have to the sweep's `ranking` and `rows`. It returns the runs' statuses.
    pub fn read(&self, plan: &Plan, ranking: &mut Ranking, rows: &mut [Row]) -> Vec<Status> {
        let [estimates, packets] = [&self.estimates, &self.packets].map(Table::read);
        let merit = plan.merit.as_ref().expect("it has a ranking");
        let (mut finalists, mut fit, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for design in &mut ranking.designs {
            let own = design.runs.iter().map(|run| self.screened.iter().position(|it| it == run));
            let Some(own) = own.collect::<Option<Vec<_>>>() else { continue };
            let figure =
                |table: &Table| mean(merit, own.iter().map(|&run| table.statuses[run].complete_result()));
            let (estimate, exact) = (figure(&estimates), figure(&packets));
            let statuses = own.iter().map(|&run| &packets.statuses[run]);
            let worst = statuses
                .clone()
                .find(|it| it.complete_result().is_none())
                .unwrap_or(&packets.statuses[own[0]]);
            fit.extend(fit_mean(merit, statuses).map(|value| (value, finalists.len())));
            design.too_close = false;
            finalists.push(Finalist {
                label: design.label.clone(),
                values: design.values.clone(),
                price: design.price,
                screened: design.value,
                estimate,
                packets: exact,
                error: estimate
                    .zip(exact)
                    .map(|(estimate, exact)| estimate / exact - 1.0)
                    .filter(|it| it.is_finite()),
                rank: None,
                status: worst.word().into(),
                folder: self.packets.points[own[0]].folder.clone(),
            });
            places.push(own);
        }
        let are_over = packets.statuses.iter().all(Status::is_final);
        fit.sort_by(|one, other| ranking.demerit(one.0).total_cmp(&ranking.demerit(other.0)));
        for (place, &(_, finalist)) in fit.iter().enumerate().filter(|_| are_over) {
            finalists[finalist].rank = Some(place + 1);
        }
        for (finalist, own) in finalists.iter().zip(places) {
            for run in own {
                let row = &mut rows[self.screened[run]];
                let Finalist { rank, estimate, packets: exact, error, .. } = finalist;
                let found = json!({ "rank": rank, "estimate": estimate, "packets": exact, "error": error });
                figures::flatten(REFINED, found, row);
                let exact = packets.rows[run].iter().filter(|(name, _)| !plan.keys.contains(name));
                row.extend(exact.map(|(name, value)| (format!("{REFINED}.{name}"), value.clone())));
            }
        }
        let order_changed = are_over.then(|| !fit.iter().map(|&(_, finalist)| finalist).eq(0..fit.len()));
        ranking.refinement = Some(Refinement { overrides: self.overrides.clone(), finalists, order_changed });
        let own_estimates = estimates.statuses.into_iter().filter(|_| !self.overrides.is_empty());
        packets.statuses.into_iter().chain(own_estimates).collect()
    }
}

/// The columns of a finalist's packets begin with this.
const REFINED: &str = "refined";
