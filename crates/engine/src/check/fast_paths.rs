//! Checks `advance`, routes and narrow packets, which only a worker has: one worker runs the scenario again, and must
//! come to what the reference does.

use warpsim_model::{FastPaths, Impossible, LpId, Model, Time, impossible};

use super::output::{End, Part, Published};
use crate::diagnostic::show;
use crate::gvt::Grid;
use crate::partition::{ClusterShape, Partition};
use crate::sequential::{Pause, Sequential};
use crate::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Tuning, Worker};
use crate::{Diagnostic, Ledger, Totals};

/// The reference's rows are taken out after so many events.
const EVENTS_AT_A_TIME: u64 = 1 << 14;

/// What a run has come to.
#[derive(PartialEq)]
struct Standing {
    totals: Totals,
    /// Or the LP whose `finish` has failed, as it may in any run that has not ended.
    published: Result<Published, LpId>,
    /// The [fingerprints](Sequential::fingerprints) of its LPs, unless it has ended.
    lps: Vec<u128>,
}

/// For a run that the reference has taken to this `end` without a failure.
pub(super) fn check<M: Model>(model: &M, end: End) -> Result<(), Box<Diagnostic>> {
    let usual = Options { optimism: Optimism::None, ..Options::default() };
    // Calendars that are never tuned stage every quantum, so that each packet is advanced through.
    let staged = [true, false].map(|splits_calls| {
        let tuning = Tuning { splits_calls, census: usize::MAX, first_bucket: Time::MAX, ..usual.tuning };
        model.fast_paths().advancer().map(|_| Options { tuning, ..usual.clone() })
    });
    let all_options = Vec::from_iter(staged.into_iter().flatten().chain([usual]));
    for until in [Some(end.time), (!end.is_partial).then_some(Time::MAX)].into_iter().flatten() {
        let expected = by_reference(model, until);
        for options in &all_options {
            if !agree(&by_worker(model, options, until), &expected) {
                return Err(blame(model, options, until.min(end.time + Time(1))).into());
            }
        }
    }
    Ok(())
}

/// A run that has failed agrees with none.
fn agree(one: &Option<Standing>, other: &Option<Standing>) -> bool {
    one.is_some() && one == other
}

/// Finds out when and where a worker goes wrong, as it has by the time `wrong`.
fn blame<M: Model>(model: &M, options: &Options, mut wrong: Time) -> Diagnostic {
    let mut right = Time::ZERO;
    while right + Time(1) < wrong {
        let middle = Time(right.0.midpoint(wrong.0));
        let is_right = agree(&by_worker(model, options, middle), &by_reference(model, middle));
        *if is_right { &mut right } else { &mut wrong } = middle;
    }
    let expected = by_reference(model, wrong);
    let tuning = Tuning { skips_handlers: false, ..options.tuning };
    let is_header = by_worker(model, &Options { tuning, ..options.clone() }, wrong) != expected;
    let mut diagnostic =
        Diagnostic::between_events("(the events up to that time)", right, &reason(is_header));
    if let Some((expected, found)) = expected.zip(by_worker(model, options, wrong))
        && let Some(lp) = expected.lps.iter().zip(&found.lps).position(|(one, other)| one != other)
    {
        diagnostic.lp = show(|| model.name(LpId(lp as u32)));
    }
    diagnostic
}

fn reason(is_header: bool) -> Impossible {
    if is_header {
        return impossible!(
            "a parallel run has other events than `--sequential`. It holds a packet as the header that was sent, so \
             `Event::as_packet` must give back every word that `Event::from_packet` was given"
        );
    }
    impossible!(
        "a parallel run fails, or differs from `--sequential` in this LP's state, in what it is sent or in what is \
         observed. `Advance` and `FastPaths::hop` must do just what the handler does, however a call is split, and a hop's `route` \
         must not depend on anything that an event can change"
    )
}

fn by_reference<M: Model>(model: &M, until: Time) -> Option<Standing> {
    let (mut run, mut whole, tables) = (Sequential::new(model), Part::new(), model.tables());
    loop {
        match run.run(until, EVENTS_AT_A_TIME).ok()? {
            Pause::BudgetSpent(_) => whole.take_rows(run.output(), &tables),
            Pause::Reached => return Some(Standing::of_stopped(model, whole, run, until)),
            Pause::Ended => return Some(Standing::new(model, whole, run.finish(), Vec::new())),
        }
    }
}

fn by_worker<M: Model>(model: &M, options: &Options, until: Time) -> Option<Standing> {
    let (layout, options) = (model.layout(), Options { until: Some(until), ..options.clone() });
    let plan = Partition::new(&layout, &ClusterShape::even(1, 1)).plan(0, options.tuning.block_weight);
    let pool = Pool::new(&layout, &plan, Grid::new(1), &options, Time::ZERO);
    let (mut worker, mut whole, tables) = (Worker::new(model, &pool, 0, None), Part::new(), model.tables());
    loop {
        match worker.step(&mut NoPeers, false).ok()? {
            // A cut would move part of the time series out of the statistics.
            Step::Closed(_) if worker.next_cut().is_some() => whole.take_all(worker.output(), &tables),
            Step::Outcome(Outcome::Cut(checkpoint)) => {
                let run = Sequential::resume(model, &checkpoint).ok()?;
                return Some(Standing::of_stopped(model, whole, run, until));
            }
            Step::Outcome(Outcome::Ended(ledger)) => {
                return Some(Standing::new(model, whole, ledger, Vec::new()));
            }
            Step::Outcome(Outcome::Halted(_)) => return None,
            _ => whole.take_rows(worker.output(), &tables),
        }
    }
}

impl Standing {
    fn of_stopped<M: Model>(model: &M, whole: Part<M>, run: Sequential<M>, until: Time) -> Self {
        let lps = run.fingerprints();
        Self::new(model, whole, run.finish_early(until), lps)
    }

    fn new<M: Model>(
        model: &M,
        mut whole: Part<M>,
        Ledger { totals, mut output, failure }: Ledger<M::Statistics>,
        lps: Vec<u128>,
    ) -> Self {
        let (tables, stop) = (model.tables(), output.stopped_at());
        whole.take_all(&mut output, &tables);
        let end = End { time: stop.unwrap_or(totals.end), is_partial: stop.is_some() };
        let published = failure.map_or_else(|| Ok(whole.publish(model, end, &tables)), |(lp, _)| Err(lp));
        Self { totals, published, lps }
    }
}
