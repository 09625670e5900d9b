//! `warpsim run --sequential`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use miette::miette;
use warpsim_cluster::{Folder, SequentialServices, Status, admit_start, may_lack_a_commit, remember_commit};
use warpsim_engine::sequential::Pause;
use warpsim_engine::worker::Activity;
use warpsim_engine::{Diagnostic, check};
use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_recovery::{Announcement, HostId};
use warpsim_rows::Sorter;
use warpsim_run_folder::FolderLock;
use warpsim_runtime::{ProcessFailure, Progress, Replay, Simulation, Usage, WitnessProcess};

use crate::claim::Claim;
use crate::console;
use crate::directory::{self, BY_PRODUCTS, VERDICT};
use crate::display::{Display, Process};
use crate::failure::{Failure, While, stopped_by_signal};
use crate::interruption::{self, Interruption, Sharing};
use crate::kept_checkpoints::CheckpointWriter;
use crate::preemption::{STOPPING, StopSignals, explain_interrupt};
use crate::publish::{self, RunMetrics};
use crate::records::Stores;
use crate::scenario::{self, ModelKind, Scenario};
use crate::what_if::Branch;
use crate::{arguments, forecast, partial};

/// How many events a sequential run lets happen between two looks at the progress bar.
pub(crate) const EVENTS_PER_UPDATE: u64 = 1 << 18;
/// A checked event takes hundreds of times as long.
const CHECKED_EVENTS_PER_UPDATE: u64 = 1 << 10;
/// How many happen between two looks for a signal.
const EVENTS_PER_LOOK: u64 = 1 << 10;

const WITNESSING: &str = "repeating the model's calls in another process";

/// With `signals` to note them in, it stops at a signal with a checkpoint, and resumes from such a one.
pub(crate) fn run(
    arguments: &arguments::Run,
    (scenario, models): (&Scenario, &[ModelKind]),
    claim: &Claim,
    branch: Option<Branch>,
    display: &mut Display,
    launch: Instant,
    signals: Option<&StopSignals>,
) -> Result<(), Failure> {
    match signals {
        Some(signals) => interruption::catch(signals)?,
        None => explain_interrupt("Stopped. This run is not resumed, so it starts afresh next time.")?,
    }
    watch_handlers(scenario.simulation.clone(), arguments.common.handler_limit)?;
    let me = [Process { host: 0, pid: std::process::id() }];
    display.started(HostId(0), &me, &me);
    let out = claim.out.clone();
    let claim = &claim.with_folder_lock(FolderLock::of_sequential_run(out.clone()).into());
    // It publishes even where the run is over.
    directory::require_replaceable(&out, &[VERDICT, BY_PRODUCTS].concat())?;
    // It may start afresh, but like any run it announces nothing below the folder's last commit.
    let last =
        Stores::of_run(&out, &scenario.job, None)?.last_commit().while_("looking for the last commit")?;
    let floor = last.map_or(Time::ZERO, |last| last.time);
    admit_start(&out, arguments.common.until, floor)?;
    let until = arguments.common.until.map_or(Time::MAX, |until| until.max(floor));
    let storing = format!("storing the rows of tables in {}", out.display());
    if !scenario.simulation.tables().is_empty() {
        match forecast::is_tiny(&*scenario.simulation) && !arguments.check_handlers {
            true => warpsim_runtime::start_rayon_on_this_thread(),
            false => warpsim_runtime::start_rayon(),
        }
    }
    let mut rows = Sorter::new(scenario.simulation.tables(), &out).while_(&storing)?;
    let mut cuts = BTreeSet::from_iter(arguments.common.checkpoint_times(scenario));
    let sharing = (arguments.expects_shared_commits() && signals.is_some()).then(|| {
        let name = fs::canonicalize(&out).while_("finding --out")?;
        let settings = arguments.common.settings(scenario, &name.to_string_lossy())?;
        Sharing::new(
            SequentialServices::new(claim.localise(settings), &*scenario.simulation)?,
            arguments.from.is_some(),
        )
    });
    let sharing = sharing.transpose()?;
    let shared_floor = sharing.as_ref().map_or(Ok(Some(Time::ZERO)), Sharing::fetch)?.unwrap_or(Time::MAX);
    let interrupted =
        signals.map_or(Ok(None), |_| Interruption::find(&out, scenario, arguments.from.is_some()))?;
    // A commit is announced only once it is saved.
    let keeps = arguments.common.keep_checkpoints;
    let new_writer = || CheckpointWriter::new(&out, &scenario.job, &*scenario.simulation, keeps);
    let writer_with = |rows: &mut Sorter| -> Result<_, Failure> {
        let mut writer = new_writer()?;
        rows.copy_pieces(|piece| writer.add_piece(piece).map_err(io::Error::other)).while_(&storing)?;
        Ok(writer)
    };
    let saves = keeps || !cuts.is_empty() || until < Time::MAX || interrupted.is_some();
    let mut checkpoints = saves.then(new_writer).transpose()?;
    let settings = || arguments.common.settings(scenario, "").map(|settings| claim.localise(settings));
    let must_be_silent = || -> Result<bool, Failure> {
        let settings = settings()?;
        let lacks = |found| may_lack_a_commit(&settings, &*scenario.simulation, &found);
        Ok(lacks(BTreeSet::new())? && sharing.as_ref().map_or(Ok(true), |it| lacks(it.run_ids()))?)
    };
    let announce = |display: &Display, time, totals| -> Result<(), Failure> {
        remember_commit(&settings()?, &*scenario.simulation, [None; 2], time)?;
        display.commit(time, totals);
        Ok(())
    };
    let is_silent = (saves || branch.is_some()) && must_be_silent()?;
    if is_silent {
        display.warn(
            "no commit is announced, because this run has had other machines, which may have a later one (--take-over gives that up)",
        );
    }
    let twin = arguments.check_handlers.then(|| scenario::rebuild(&scenario.job, models)).transpose()?;
    let witness = || WitnessProcess::start(&scenario.job, arguments.common.handler_limit).while_(WITNESSING);
    let check = twin.as_deref().map(|twin| witness().map(|witness| (twin, witness))).transpose()?;
    let (mut replay, start) = match (interrupted, branch) {
        (Some(interrupted), _) => {
            rows = interrupted.rows;
            checkpoints.iter_mut().for_each(|checkpoints| checkpoints.follow(&interrupted.commit));
            (interrupted.replay, Some(interrupted.commit.time()))
        }
        (None, Some(branch)) => {
            for piece in branch.pieces() {
                let piece = piece?;
                rows.add_piece(piece.rows().while_(&storing)?).while_(&storing)?;
                checkpoints
                    .iter_mut()
                    .try_for_each(|checkpoints| checkpoints.inherit(&piece, &branch.commit))
                    .while_(&storing)?;
            }
            (
                scenario.simulation.resume(&branch.checkpoint()?).while_("loading the checkpoint")?,
                Some(branch.commit.time()),
            )
        }
        (None, None) => (scenario.simulation.replay(check), None),
    };
    if let Some(start) = start.filter(|&start| start >= floor.max(shared_floor) && !is_silent) {
        display.show(Status::Announcement(Announcement::Resumed(start)));
    }
    let inherited_events = replay.totals().events();
    cuts.retain(|&cut| start.unwrap_or_default() < cut && cut < until);
    let budget = if arguments.check_handlers { CHECKED_EVENTS_PER_UPDATE } else { EVENTS_PER_UPDATE };
    let is_signalled = || signals.is_some_and(|signals| signals.strongest().is_some());
    let mut is_stopping = false;
    loop {
        let stop = cuts.first().copied().unwrap_or(until);
        let (pause, new_rows) = (advance(&mut *replay, (stop, budget), is_signalled), replay.take_rows());
        rows.add_rows(&new_rows).while_(&storing)?;
        if let Some(checkpoints) = &mut checkpoints {
            checkpoints.add_rows(&new_rows).while_(&storing)?;
            if matches!(pause, Ok(Pause::Reached)) {
                claim.confirm()?;
                if checkpoints.has_lost_a_piece().while_(&storing)? {
                    *checkpoints = writer_with(&mut rows)?;
                }
                checkpoints.keep(replay.cut(stop), replay.totals()).while_("storing a checkpoint")?;
                claim.confirm()?;
                if stop >= floor {
                    Folder::note_no_store(&out);
                }
            }
        }
        let committed = replay.totals().events();
        let processed = committed - inherited_events;
        match pause {
            Ok(Pause::BudgetSpent(time)) if is_signalled() && !is_stopping => {
                is_stopping = true;
                display.warn(STOPPING);
                // Some events of this instant may have happened, so the rest must too.
                cuts.extend(Some(time + Time(1)).filter(|&cut| cut < until));
                if checkpoints.is_none() {
                    checkpoints = Some(writer_with(&mut rows)?);
                }
            }
            Ok(Pause::Reached) if is_stopping && stop < until => {
                let noted = checkpoints.map(|it| it.note_interruption(stop, arguments.from.is_some()));
                let noted = noted.transpose().while_("storing a checkpoint")?;
                let may_announce = stop >= floor && !must_be_silent()?;
                let settings = settings()?;
                let remember = |ids| remember_commit(&settings, &*scenario.simulation, ids, stop);
                let is_committed = match sharing.as_ref().zip(noted) {
                    Some((sharing, noted)) => sharing.save(noted, may_announce, remember),
                    None => may_announce && remember([None; 2]).map(|()| true)?,
                };
                let saved =
                    is_committed.then_some(stop).inspect(|&time| display.commit(time, replay.totals()));
                signals.inspect(|signals| signals.answer(display, saved));
                return Err(stopped_by_signal(Some(stop)));
            }
            Ok(Pause::BudgetSpent(time)) => {
                display.progress(Progress { time, committed, processed, rolled_back: 0 })
            }
            Ok(Pause::Reached) if cuts.remove(&stop) => {
                if stop >= floor && !is_silent {
                    announce(display, stop, replay.totals())?
                }
            }
            Ok(Pause::Reached) => {
                let totals = replay.totals();
                if !is_silent {
                    announce(display, until, totals)?;
                }
                claim.confirm()?;
                let conclusion = partial::unless_panicked(replay.conclude_partial(until));
                partial::publish(&out, &scenario.job, until, conclusion, Some(rows), display)?;
                publish::metrics(claim, metrics(processed), launch)?;
                if !is_silent {
                    display.stopped_at(until, totals);
                }
                return Ok(());
            }
            Ok(Pause::Ended) => {
                let conclusion =
                    replay.conclude().map_err(|bug| halt(claim, *bug, metrics(processed), launch))?;
                publish::result(claim, &conclusion, rows, metrics(processed), launch)?;
                return display.verdict(&out);
            }
            Err(check::Failure::Impossible(diagnostic)) => {
                return Err(halt(claim, *diagnostic, metrics(processed), launch));
            }
            Err(check::Failure::Handler(diagnostic)) => return Err(Failure::Handler(diagnostic)),
            Err(check::Failure::Hook(panic)) => return Err(Failure::Other(miette!("{panic}"))),
            Err(check::Failure::Witness(error)) => return Err(error).while_(WITNESSING),
        }
    }
}

/// Spends the budget a little at a time, and no more of it once a signal has come.
fn advance(
    replay: &mut dyn Replay,
    (stop, budget): (Time, u64),
    is_signalled: impl Fn() -> bool,
) -> Result<Pause, check::Failure> {
    for _ in 1..budget / EVENTS_PER_LOOK {
        match replay.run(stop, EVENTS_PER_LOOK)? {
            Pause::BudgetSpent(_) if !is_signalled() => {}
            pause => return Ok(pause),
        }
    }
    replay.run(stop, EVENTS_PER_LOOK)
}

/// `--check-handlers --until` in a folder whose run is over. It saves and announces nothing.
pub(crate) fn check_prefix(
    (scenario, models): (&Scenario, &[ModelKind]),
    until: Time,
    handler_limit: Duration,
    display: &Display,
) -> Result<(), Failure> {
    watch_handlers(scenario.simulation.clone(), handler_limit)?;
    let twin = scenario::rebuild(&scenario.job, models)?;
    let witness = WitnessProcess::start(&scenario.job, handler_limit).while_(WITNESSING)?;
    let mut replay = scenario.simulation.replay(Some((&*twin, witness)));
    loop {
        match replay.run(until, EVENTS_PER_UPDATE) {
            Ok(Pause::BudgetSpent(_)) => drop(replay.take_rows()),
            // The folder's verdict tells of an impossible state.
            Ok(Pause::Reached | Pause::Ended) | Err(check::Failure::Impossible(_)) => break,
            Err(check::Failure::Handler(diagnostic)) => return Err(Failure::Handler(diagnostic)),
            Err(check::Failure::Hook(panic)) => return Err(Failure::Other(miette!("{panic}"))),
            Err(check::Failure::Witness(error)) => return Err(error).while_(WITNESSING),
        }
    }
    display.note(&format!("The handlers have passed their check, up to {until}."));
    Ok(())
}

/// Has the process exit with status 1 and advice, if a handler does not return or memory runs out.
pub(crate) fn watch_handlers(simulation: Arc<dyn Simulation>, limit: Duration) -> Result<(), Failure> {
    let report = move |failure: ProcessFailure| {
        let why = failure.explain(|call| simulation.describe_call(call));
        console::report_past_handler(Failure::Other(miette!("{why}")))
    };
    warpsim_runtime::watch_this_thread(limit, report).while_("starting to watch handlers")
}

pub(crate) fn metrics(processed: u64) -> RunMetrics {
    let usage = Usage { cpu: Usage::of_past_children(), ..Usage::own() };
    RunMetrics::new(1, Activity { processed, ..Activity::default() }, usage)
}

pub(crate) fn halt(claim: &Claim, diagnostic: Diagnostic, metrics: RunMetrics, launch: Instant) -> Failure {
    let published = publish::diagnostic(claim, &diagnostic, metrics, launch);
    published.err().unwrap_or(Failure::Impossible(Box::new(diagnostic)))
}
