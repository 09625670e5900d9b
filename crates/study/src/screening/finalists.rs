//! `--refine`: the best designs by their estimates are run again as packets.
//!
//! They follow from the estimates alone, so the same command picks the same ones, and goes on where it stopped. Under
//! `--refine-set` they are estimated again too, so that an error compares like with like.

use crate::arguments::Fidelity;
use crate::candidates::{Candidate, Reader};
use crate::choice::ChoiceFlags;
use crate::console;
use crate::failure::Failure;
use crate::plan::{Finalists, Plan};
use crate::point::{self, Point};
use crate::scenario::ModelKind;
use crate::screening::ranking::Ranking;

/// So many of a sweep's runs stand for its finalists, until those are known.
const SAMPLE: usize = 8;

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
            console::warn("Nothing was run, because the finalists could not be run as packets:");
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
                    console::warn(&format!("{} is no finalist: {failure}", design.label))
                }
                Err(failure) => {
                    console::warn(&format!("No finalist was run, because of {}:", design.label));
                    return Err(failure);
                }
            }
        }
        chosen.estimates.settle_folders()?;
        chosen.packets.settle_folders()?;
        Ok(chosen)
    }
}
