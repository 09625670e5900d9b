//! One seed: a model is run to its end, in as many epochs as it takes, and held to the reference.
//! Then it is run once more, with long windows wherever they can open.

use warpsim_engine::sequential::{self, Pause, Sequential};
use warpsim_engine::worker::{Checkpoint, Optimism};
use warpsim_engine::{Diagnostic, Ledger, Totals, count_lps};
use warpsim_model::kernel::Rows;
use warpsim_model::{LpId, Model, Random, TableId, Time};

use crate::cluster::{Cluster, Deployment, Milestone};
use crate::coverage::{Coverage, Situation};
use crate::dice::{Dice, LOAD_STREAM, STRIDE_STREAM, TRIAL_STREAM, WINDOW_STREAM};
use crate::extras;
use crate::layering::MIXED_SEEDS;
use crate::setup::Setup;
use crate::tangle::mishap::{Costs, ENDLESS, LARGE_CALL};
use crate::tangle::{EVENTS, Row, STATES, Tangle, Witness};

/// After this many epochs, the next is left to finish.
const RESTARTS: usize = 4;

struct Trial {
    seed: u64,
    favours_long_windows: bool,
    favours_merging: bool,
    random: Random,
    expected: Result<Ledger<()>, Box<Diagnostic>>,
    failed_finish: Option<Box<Diagnostic>>,
    /// The time of the last real event, or of the real bug.
    end: Time,
    /// Each with the rows that were committed before it.
    checkpoints: Vec<(Checkpoint, Rows)>,
    /// When a fast path failed in the last epoch, if one did.
    failed_by: Option<Time>,
    coverage: Coverage,
}

/// Panics if Time Warp differs from the reference in any way. Returns the situations that it met.
pub fn run(seed: u64) -> Coverage {
    let expected = sequential::simulate(&Tangle::new(seed));
    let end = expected.as_ref().map_or_else(|bug| Time(bug.time_ps), |ledger| ledger.totals.end);
    let model = &Tangle::new(seed);
    let conclude = || sequential::simulate(model).ok()?.conclude(model).err();
    let failed_finish = extras::SEEDS.contains(&seed).then(conclude).flatten();
    let random = Random::new(seed, TRIAL_STREAM);
    let mut trial = Trial {
        seed,
        favours_long_windows: false,
        favours_merging: false,
        random,
        expected,
        failed_finish,
        end,
        checkpoints: Vec::new(),
        failed_by: None,
        coverage: Coverage::default(),
    };
    (0..).find(|&epoch| trial.run_epoch(epoch < RESTARTS));
    trial.checkpoints.clear();
    trial.favours_long_windows = true;
    (0..).find(|&epoch| trial.run_epoch(epoch < RESTARTS));
    if seed.is_multiple_of(4) {
        trial.checkpoints.clear();
        (trial.favours_merging, trial.favours_long_windows) = (true, seed.is_multiple_of(8));
        (0..).find(|&epoch| trial.run_epoch(epoch < RESTARTS));
    }
    trial.coverage
}

impl Trial {
    /// Runs on new hosts, from the start or from any checkpoint so far. Returns true if the run is over.
    fn run_epoch(&mut self, may_stop: bool) -> bool {
        let mut setup = Setup::random(self.end, &mut self.random);
        setup.options.until.take_if(|_| !may_stop);
        // Mostly the latest, but copies of a checkpoint can be lost.
        let age = if self.random.chance(0.8) { 0 } else { self.random.index(self.checkpoints.len() + 1) };
        let (from, inherited_rows) = self.checkpoints.iter().rev().nth(age).cloned().unzip();
        let start = from.as_ref().map_or(Time::ZERO, |checkpoint| checkpoint.time);
        self.coverage.note(Situation::Resume, from.is_some());

        let has_extras = extras::SEEDS.contains(&self.seed);
        let is_cautious = self.failed_by.is_some() || has_extras && self.random.chance(0.1);
        if let Some(time) = self.failed_by.take() {
            setup.options.until = may_stop.then_some(time + Time(1));
        }
        let until = setup.options.until.map(|until| until.max(start));
        let planned = setup.options.cut_at.iter().copied().filter(|&time| time > start).chain(until);
        let mut planned: Vec<_> = planned.collect();
        let (model, reference_model) = (Tangle::new(self.seed), Tangle::new(self.seed));
        let mut reference = Sequential::new(&reference_model);
        let lookahead = model.layout().into_iter().map(|segment| segment.lookahead).max().unwrap_or_default();
        if model.has_credits() && self.random.chance(0.6) {
            setup.restrain_optimism(lookahead, &mut self.random);
        }
        let stride_dice = &mut Random::new(self.seed, STRIDE_STREAM + self.checkpoints.len() as u64);
        if stride_dice.chance(0.25) {
            setup.shorten_strides(lookahead, stride_dice);
        }
        let window_dice = &mut Random::new(self.seed, WINDOW_STREAM + self.checkpoints.len() as u64);
        let has_only_long_windows = self.favours_long_windows && setup.favour_long_windows(window_dice);
        if self.favours_merging {
            setup.favour_merging(&mut self.random);
        }
        if MIXED_SEEDS.contains(&self.seed) {
            setup.mix_optimism(lookahead, &mut self.random);
        }
        let load_dice = &mut Random::new(self.seed, LOAD_STREAM + self.checkpoints.len() as u64);
        if from.is_some() && load_dice.chance(0.5) {
            setup.measure_load(count_lps(&model.layout()), load_dice);
        }
        self.coverage.note(Situation::DividedByLoad, setup.profile.is_some());
        if has_extras {
            let size = self.random.size(3);
            (setup.options.tuning.splits_calls, setup.options.tuning.least_lined_up) = (size == 1, size);
        }
        if model.extras.mishap.is_some() {
            setup.prepare_for_storms();
        }
        if is_cautious {
            (setup.options.optimism, setup.options.is_cautious) = (Optimism::None, true);
        }
        let deployment = Deployment::new(&model, &setup, start);
        let mut cluster = Cluster::new(&model, &deployment, &setup, from.as_ref(), self.end);
        cluster.rows = inherited_rows.unwrap_or_default();
        let is_over = loop {
            match cluster.run(&mut self.random) {
                Milestone::Cut(checkpoint) => {
                    let time = checkpoint.time;
                    check_cut(&checkpoint, &mut reference);
                    assert!(planned.iter().all(|&cut| cut >= time), "a cut before {time} was left out");
                    self.coverage.note(Situation::PlannedCut, planned.contains(&time));
                    self.coverage.note(Situation::RequestedCut, !planned.contains(&time));
                    planned.retain(|&cut| cut != time);
                    self.checkpoints.push((checkpoint, cluster.rows.clone()));
                    if until == Some(time) || (may_stop && self.random.chance(0.15)) {
                        break false;
                    }
                }
                Milestone::FastPathFailed(time) => {
                    assert!(!is_cautious, "a cautious run took a fast path");
                    let is_real = self.expected.is_err() && self.end <= time;
                    assert!(
                        is_real
                            || model.extras.has_flawed_fast_path()
                            || model.extras.has_unreadable_guesses(),
                        "a sound fast path failed by {time}"
                    );
                    self.coverage.note(Situation::FailedFastPath, true);
                    self.failed_by = Some(time);
                    break false;
                }
                Milestone::Ended(ledger) if self.failed_finish.is_some() => {
                    assert_eq!(ledger.conclude(&model).err(), self.failed_finish);
                    self.coverage.note(Situation::FailedFinish, true);
                    break true;
                }
                Milestone::Ended(ledger) => {
                    cluster.rows.extend(ledger.output.rows());
                    self.check_ledger(&ledger, &cluster.rows, &model.witness());
                    let is_relayed = |row: &Row| cluster.relays(LpId(row[1].0 as u32), LpId(row[2].0 as u32));
                    let relayed = from.is_none() && rows(&cluster.rows, EVENTS).iter().any(is_relayed);
                    self.coverage.note(Situation::Relay, relayed);
                    break true;
                }
                Milestone::Halted(diagnostics) => {
                    self.check_diagnostics(&diagnostics, &model.witness());
                    break true;
                }
            }
        };
        if let Some(&cut) = planned.iter().min().filter(|_| is_over) {
            assert_ne!(reference.run(cut, u64::MAX), Ok(Pause::Reached), "the cut at {cut} was left out");
        }
        let activity = cluster.activity();
        assert!(setup.options.optimism != Optimism::None || activity.speculated == 0, "it ran ahead unasked");
        assert!(setup.options.optimism != Optimism::None || activity.corrected == 0, "it guessed unasked");
        // Only hosts with peers and no least delay to go by have a reason to keep a history unasked.
        let keeps_history = setup.shape.workers.len() > 1 && model.least_delay() == Time::ZERO;
        assert!(
            setup.options.optimism != Optimism::None || keeps_history || activity.rolled_back == 0,
            "it went back unasked"
        );
        self.check_costs(&model, &setup, activity.windows_given_up > 0);
        self.coverage.note_activity(&activity);
        if has_only_long_windows && is_over && self.expected.is_ok() {
            self.coverage.note_long_windows(&activity, setup.shape.hosts() > 1);
        }
        cluster.note_situations(&mut self.coverage);
        self.coverage.note_witness(&model.witness());
        is_over
    }

    /// Whatever a wrong guess does, memory and the wait for GVT stay within their budgets.
    fn check_costs(&mut self, model: &Tangle, setup: &Setup, has_given_window_up: bool) {
        let Costs { slow_calls, peak_bytes, longest_storm } = model.witness().costs;
        assert!(longest_storm < ENDLESS, "a storm was never stopped");
        assert!(model.extras.mishap.is_some() || !has_given_window_up, "a sound window was given up");
        // After a real bug, a client may lapse in a safe event.
        if self.expected.is_ok() {
            let workers = setup.shape.workers.iter().sum::<usize>() as u64;
            // A call can't be stopped once it has begun, and may be repeated to restore a state.
            assert!(slow_calls <= 2 * workers, "{workers} workers made {slow_calls} slow guesses");
            let most = 2 * setup.options.memory.0 * workers + LARGE_CALL * model.layout().len() as u64;
            assert!(peak_bytes <= most, "guesses took {peak_bytes} bytes, and may take {most}");
        }
        self.coverage.note(Situation::SlowGuess, self.expected.is_ok() && slow_calls > 0);
        self.coverage.note(Situation::LargeGuess, self.expected.is_ok() && peak_bytes > 0);
        self.coverage.note(
            Situation::UnreadableGuess,
            model.extras.has_unreadable_guesses() && model.witness().has_lapsed,
        );
        self.coverage.note(Situation::WindowGivenUp, has_given_window_up);
        self.coverage.note(Situation::StormAfterBug, self.expected.is_err() && longest_storm > 256);
    }

    fn check_ledger(&mut self, ledger: &Ledger<()>, all_rows: &Rows, witness: &Witness) {
        let expected = self.expected.as_ref().unwrap_or_else(|bug| panic!("the run went past {bug:?}"));
        for table in [EVENTS, STATES] {
            let (found, expected) = (rows(all_rows, table), rows(expected.output.rows(), table));
            assert_eq!(ledger.output.size(table).rows, expected.len() as u64);
            for row in 0..found.len().max(expected.len()) {
                assert_eq!(found.get(row), expected.get(row), "row {row} of {table:?} differs");
            }
        }
        assert_eq!(ledger.totals, expected.totals);
        self.coverage.note(Situation::NoRealEvents, ledger.totals.real == 0);
        self.coverage.note(Situation::BugAfterTheEnd, !witness.blown_fuses.is_empty());
        self.coverage.note(Situation::RevivalAfterTheEnd, witness.latest_revival > self.end);
    }

    fn check_diagnostics(&mut self, diagnostics: &[Diagnostic], witness: &Witness) {
        let Err(expected) = &self.expected else { panic!("a sound run halted with {diagnostics:?}") };
        assert_eq!(diagnostics, std::slice::from_ref(&**expected));
        self.coverage.note(Situation::RealBug, true);
        self.coverage.note(Situation::RealPanic, expected.reason.contains("panicked"));
        let at_once = witness.blown_fuses.iter().filter(|&&(time, _)| time == self.end).count();
        self.coverage.note(Situation::TwoRealBugsAtOnce, at_once > 1);
    }
}

/// The states and pending events in a cut are checked by the epochs that resume from it.
fn check_cut(checkpoint: &Checkpoint, reference: &mut Sequential<Tangle>) {
    let time = checkpoint.time;
    assert_eq!(reference.run(time, u64::MAX), Ok(Pause::Reached), "a cut at {time}, when the run was over");
    let mut totals = Totals::default();
    checkpoint.shards.iter().for_each(|shard| totals.merge(shard.totals));
    assert_eq!(totals, reference.totals(), "the cut at {time} differs");
}

fn rows(all_rows: &Rows, table: TableId) -> Vec<Row> {
    let mut rows = all_rows.cells(table).as_chunks().0.to_vec();
    rows.sort_unstable();
    rows
}
