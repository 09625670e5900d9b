//! `verify --windows`: replays stretches between a run's kept checkpoints, side by side.

use std::num::NonZero;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use miette::miette;
use warpsim_catalog::Commit;
use warpsim_engine::Diagnostic;
use warpsim_model::Time;
use warpsim_runtime::{Job, Replay, Simulation, Verdict};

use super::comparison::{compare_diagnostic, compare_result, compare_totals};
use super::partial_result::PartialResult;
use super::tables::ReplayedTables;
use crate::failure::{Failure, While};
use crate::records::Stores;
use crate::{console, publish, sequential, what_if};

const READING: &str = "reading the checkpoints";
/// As much as the main thread usually has.
const STACK_BYTES: usize = 8 << 20;

/// The run that is being verified.
pub(super) struct Run<'a> {
    pub out: &'a Path,
    pub job: &'a Job,
    pub simulation: &'a Arc<dyn Simulation>,
    pub stores: Stores,
    pub has_result: bool,
    pub partial: Option<PartialResult<'a>>,
}

/// From one checkpoint, or from zero, to the next, or to the run's end.
#[derive(Clone, Copy)]
struct Window<'a> {
    start: Option<&'a Commit>,
    end: Option<&'a Commit>,
}

impl Run<'_> {
    /// Replays so many windows, and at most `jobs` at once.
    pub fn verify(&self, count: NonZero<usize>, jobs: usize, handler_limit: Duration) -> Result<(), Failure> {
        // A run that is going on may commit meanwhile, so the last commit is read first.
        let last = self.stores.last_commit().while_(READING)?.filter(|_| !self.has_result);
        let mut kept = self.stores.whole_checkpoints().while_(READING)?;
        kept.dedup_by_key(|(commit, _)| commit.time());
        if kept.is_empty() {
            let help = "run it with --keep-checkpoints, give its --store, or leave out --windows";
            return Err(Failure::Other(miette!(
                help = help,
                "{} has no whole checkpoint",
                self.out.display()
            )));
        }
        if let Some((last, (whole, _))) = last.zip(kept.last()) {
            let pieces = self.stores.pieces().while_(READING)?;
            if whole.time() < last.time
                || !whole.rows.iter().flat_map(|rows| rows.ids()).all(|id| pieces.contains(&id))
            {
                let (help, time) = ("give the run's --store, or put its hosts' folders in one", last.time);
                return Err(Failure::Other(miette!(help = help, "the last commit, at {time}, lacks files")));
            }
        }
        let ends = kept.iter().map(|(commit, _)| Some(commit)).chain(self.has_result.then_some(None));
        let starts = [None].into_iter().chain(ends.clone());
        let all = Vec::from_iter(starts.zip(ends).map(|(start, end)| Window { start, end }));
        let chosen = Vec::from_iter(spread(count.get(), all.len()).map(|index| all[index]));

        let (next, has_failed, failure) = (AtomicUsize::new(0), AtomicBool::new(false), Mutex::new(None));
        let work = || {
            sequential::watch_handlers(self.simulation.clone(), handler_limit)?;
            while let Some(&window) = chosen.get(next.fetch_add(1, Relaxed)) {
                self.verify_window(window, &has_failed)?;
            }
            Ok(())
        };
        // The first failure is the one to tell, since it cuts the other replays short.
        let note = |outcome: Result<(), Failure>| {
            if let Err(first) = outcome {
                failure.lock().expect("no thread panics with it").get_or_insert(first);
                has_failed.store(true, Relaxed);
            }
        };
        thread::scope(|scope| {
            for _ in 1..jobs.min(chosen.len()) {
                // This thread does the work of any that can't be started.
                _ = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || note(work()));
            }
            note(work());
        });
        failure.into_inner().expect("no thread panics with it").map_or(Ok(()), Err)?;
        if let Some(partial) = &self.partial {
            let start = kept.iter().map(|(commit, _)| commit).rfind(|commit| commit.time() <= partial.until);
            self.verify_partial(partial, start)?;
        }
        console::print(&format!("{} of {} windows were replayed, and all match", chosen.len(), all.len()));
        Ok(())
    }

    /// Compares the partial result with a replay from the last checkpoint up to its time.
    fn verify_partial(&self, partial: &PartialResult, start: Option<&Commit>) -> Result<(), Failure> {
        let mut replay = self.load(start)?;
        let mut tables = (!self.has_result).then(|| self.tables_at(start)).transpose()?;
        let bug = advance(&mut *replay, partial.until, &mut tables, &AtomicBool::new(false))?;
        partial.compare(bug.is_none().then_some(&*replay), tables, (self.job, &**self.simulation))
    }

    fn verify_window(&self, Window { start, end }: Window, has_failed: &AtomicBool) -> Result<(), Failure> {
        let mut replay = self.load(start)?;
        let mut tables = end.is_none().then(|| self.tables_at(start)).transpose()?;
        let (from, events_before) = (start.map_or(Time::ZERO, Commit::time), replay.totals().events());
        let bug = advance(&mut *replay, end.map_or(Time::MAX, Commit::time), &mut tables, has_failed)?;
        let events = replay.totals().events() - events_before;
        let Some(end) = end else {
            console::print(&format!("from {from} to the end: {events} events were replayed"));
            return match bug.map_or_else(|| replay.conclude(), Err) {
                Ok(conclusion) => compare_result(self.out, &conclusion, tables, self.job),
                Err(diagnostic) => compare_diagnostic(self.out, &diagnostic),
            };
        };
        let time = end.time();
        compare_totals(time, &[end.totals], replay.totals(), bug.is_none())?;
        let (states, figures) = (replay.fingerprints(), self.figures(replay.conclude_partial(time)));
        let kept = self.load(Some(end))?;
        let differs = |what| {
            Failure::Other(miette!(
                "in the checkpoint at {time}, {what} not as the replay from {from} has it"
            ))
        };
        if let Some(lp) = states.iter().zip(kept.fingerprints()).position(|(&ours, theirs)| ours != theirs) {
            return Err(differs(format!("LP {lp} is")));
        }
        if figures != self.figures(kept.conclude_partial(time)) {
            return Err(differs("a figure is".into()));
        }
        console::print(&format!(
            "from {from} to {time}: {events} events, every LP's state and all figures match"
        ));
        Ok(())
    }

    /// With the rows that the run had stored by a checkpoint, or with none.
    fn tables_at(&self, commit: Option<&Commit>) -> Result<ReplayedTables, Failure> {
        let mut tables = ReplayedTables::new(&**self.simulation)?;
        for piece in commit.into_iter().flat_map(what_if::pieces_of) {
            tables.add_piece(&self.stores.get(piece).while_(READING)?)?;
        }
        Ok(tables)
    }

    /// A replay that starts from a checkpoint, or else from zero.
    fn load(&self, commit: Option<&Commit>) -> Result<Box<dyn Replay + '_>, Failure> {
        let Some(commit) = commit else { return Ok(self.simulation.replay(None)) };
        let files: Vec<_> =
            self.stores.files_of(commit.checkpoint).and_then(Iterator::collect).while_(READING)?;
        self.simulation.resume(&what_if::checkpoint_in(&files, commit.time())?).while_(READING)
    }

    /// There are none if the model can't sum up a run that has not ended.
    fn figures(&self, verdict: Verdict) -> Option<String> {
        verdict.ok().map(|conclusion| publish::result_json(&conclusion, self.job))
    }
}

/// So many places, evenly spread among `all`, and ending with the last.
fn spread(count: usize, all: usize) -> impl Iterator<Item = usize> {
    let count = count.min(all);
    (1..=count).map(move |nth| nth * all / count - 1)
}

fn advance(
    replay: &mut dyn Replay,
    until: Time,
    tables: &mut Option<ReplayedTables>,
    has_failed: &AtomicBool,
) -> Result<Option<Box<Diagnostic>>, Failure> {
    super::replay::advance(replay, until, |rows, _| match has_failed.load(Relaxed) {
        true => Err(Failure::Other(miette!("another window differs"))),
        false => tables.iter_mut().try_for_each(|tables| tables.add_rows(&rows)),
    })
}
