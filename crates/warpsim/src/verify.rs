//! `warpsim verify`: replays a run sequentially, and holds all that the run recorded to the replay.

use std::path::Path;
use std::{fs, io};

use miette::miette;
use warpsim_cluster::Publication;
use warpsim_engine::sequential::Pause;
use warpsim_engine::{Diagnostic, Totals, check};
use warpsim_model::Time;
use warpsim_runtime::{Progress, Replay};

use crate::display::{self, Display};
use crate::failure::Failure;
use crate::scenario::{self, ModelKind};
use crate::{arguments, directory, publish, records, sequential};

pub(crate) fn verify(arguments: &arguments::Verify, models: &[ModelKind]) -> Result<(), Failure> {
    let out = arguments.folder.as_path();
    let job = directory::job_in(out).map_err(|error| {
        Failure::BadInput(miette!("{} holds no run that can be read: {error}", out.display()))
    })?;
    let simulation = scenario::rebuild(&job, models)?;
    let commits = records::audit(out, &job)?;

    sequential::watch_handlers(simulation.clone(), arguments.handler_limit)?;
    let (mut replay, mut bar) = (simulation.replay(false), Display::new(false, simulation.expected_end()));
    for (&time, copies) in &commits {
        let reached = advance(&mut *replay, time, &mut bar).is_ok();
        let replayed = replay.totals();
        if let Some(wrong) = copies.iter().find(|&&recorded| !reached || recorded != replayed) {
            let describe = |totals: &Totals| format!("{} events, digest {}", totals.events(), totals.digest);
            let (wrong, replayed) = (describe(wrong), describe(&replayed));
            return Err(Failure::Other(miette!(
                "the checkpoint at {time} has {wrong}; the replay has {replayed}"
            )));
        }
    }
    bar.note(&format!("{} checkpoints match the sequential run", commits.len()));
    if !Publication::is_in(out) {
        bar.note("the run is not over, so there is no result to compare");
        return Ok(());
    }
    let ending = advance(&mut *replay, Time::MAX, &mut bar);
    drop(bar);
    match ending.and_then(|()| replay.conclude()) {
        Ok(conclusion) => compare(out, "result.json", &publish::result_json(&conclusion)),
        Err(diagnostic) => compare_diagnostic(out, &diagnostic),
    }
}

fn advance(replay: &mut dyn Replay, until: Time, bar: &mut Display) -> Result<(), Box<Diagnostic>> {
    loop {
        match replay.run(until, sequential::STRETCH) {
            Ok(Pause::Spent(time)) => {
                let events = replay.totals().events();
                bar.progress(Progress { time, committed: events, processed: events, rolled_back: 0 });
            }
            Ok(Pause::Reached | Pause::Ended) => return Ok(()),
            Err(check::Failure::Impossible(bug) | check::Failure::Handler(bug)) => return Err(bug),
        }
    }
}

fn compare_diagnostic(out: &Path, diagnostic: &Diagnostic) -> Result<(), Failure> {
    compare(out, "diagnostic.json", &directory::pretty(diagnostic))
}

fn compare(out: &Path, name: &str, replayed: &str) -> Result<(), Failure> {
    let problem = match fs::read(out.join(name)) {
        Ok(published) if published == replayed.as_bytes() => {
            display::print(&format!("{name} matches the sequential run, byte for byte"));
            return Ok(());
        }
        Ok(_) => "differs from the sequential run's".into(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            "is missing, and the sequential run has one".into()
        }
        Err(error) => format!("can't be read: {error}"),
    };
    Err(Failure::Other(miette!("{} {problem}", out.join(name).display())))
}
