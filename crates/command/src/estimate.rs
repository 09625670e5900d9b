//! `run --fidelity flow`: a quick estimate in place of a result. A folder holds one or the other, and never both.

use std::path::{Path, PathBuf};
use std::time::Instant;

use miette::miette;
use serde_json::{Value, json};
use warpsim_model::Summary;
use warpsim_run_folder::set_aside;
use warpsim_runtime::Job;

use crate::arguments::Run;
use crate::claim::{self, Claim};
use crate::directory::{self, ESTIMATE, HOSTS, LAUNCHER, PARTIAL, VERDICT};
use crate::failure::Failure;
use crate::outcome::{Assessment, add_warnings};
use crate::overwrite::Successor;
use crate::publish::MODEL_VERSION;
use crate::scenario::{ModelKind, Scenario};
use crate::{console, overwrite, upgrade};

pub fn run(arguments: &Run, models: &[ModelKind]) -> Result<(), Failure> {
    let (launch, common) = (Instant::now(), &arguments.common);
    refuse_flags_for_packets(arguments)?;
    let name =
        common.out.clone().unwrap_or_else(|| PathBuf::from(format!("{}.estimate", common.out().display())));
    if !(arguments.claimed_job || arguments.overwrite)
        && let Some(estimate) = upgrade::stored_estimate(&name, common, models)
    {
        return show(&estimate, "", (&name, launch), common.json);
    }
    let scenario = match arguments.claimed_job {
        true => Scenario::of_job(claim::require_job(&name)?, models)?,
        false => Scenario::load(&common.source, models)?,
    };
    scenario.screen()?;
    refuse_packets(&name)?;
    Successor::enter(&name, &scenario.job)?;
    refuse_packets(&name)?;
    let replaces = arguments.overwrite && !claim::has_job(&name, &scenario.job);
    // The old one is checked first, and stays in its place until the new one is ready to be written.
    if replaces {
        overwrite::require_replaceable(&name, &scenario.job)
    } else {
        claim::require_claimable(&name, &scenario.job)
    }?;
    let summary = scenario.estimate()?;
    let estimate = contents(&summary, &scenario.job);
    let publish = || {
        if replaces {
            overwrite::replace_other_run(&name, &scenario.job, None, || refuse_packets(&name))?;
        }
        let claim = Claim::hold_for_estimate(&name, &scenario.job)?;
        let _lock = claim.lock(true)?;
        refuse_packets(&name)?;
        directory::publish_for_run(&claim.out, ESTIMATE, directory::pretty(&estimate))
    };
    let published = publish();
    if let Err(failure) = overwrite::conclude(&name) {
        console::warn(&failure.to_string());
    }
    published?;
    show(&estimate, &summary.text, (&name, launch), common.json)
}

fn show(estimate: &Value, text: &str, (out, launch): (&Path, Instant), is_json: bool) -> Result<(), Failure> {
    let (assessment, file, wall) =
        (Assessment::of(estimate), out.join(ESTIMATE), launch.elapsed().as_secs_f64());
    if is_json {
        let line = json!({
            "type": "estimated",
            "wall_s": wall,
            "outcome": assessment.outcome,
            "warnings": assessment.warnings,
            "unmet": Vec::from_iter(assessment.unmet().map(|unmet| &unmet.figure)),
            "estimate": file.to_string_lossy(),
        });
        console::print(&line.to_string());
    } else {
        text.lines().for_each(console::print);
        assessment.lines().iter().for_each(|line| console::print(line));
        console::print(&format!(
            "This is an estimate, and not a result. It took {wall:.2} s, and is in {}",
            file.display()
        ));
    }
    match assessment.unmet().count() {
        0 => Ok(()),
        count => Err(Failure::Unmet(format!(
            "An estimate meets none of the scenario's {count} expectations. To judge them, run it without `--fidelity flow`."
        ))),
    }
}

/// An `estimate.json` that has all its figures, and no values.
pub fn blank(scenario: &Scenario) -> Option<Value> {
    Some(contents(&scenario.blank_estimate()?, &scenario.job))
}

fn contents(summary: &Summary, job: &Job) -> Value {
    let mut estimate = json!({ "fidelity": "flow", MODEL_VERSION: job.version });
    summary.json.iter().for_each(|(key, value)| estimate[key] = value.clone());
    add_warnings(&mut estimate, job);
    estimate
}

/// Those that only tune a run are let be, so that one command line serves both tiers.
fn refuse_flags_for_packets(arguments: &Run) -> Result<(), Failure> {
    let common = &arguments.common;
    let flags = [
        ("--from", arguments.from.is_some()),
        ("--hosts", arguments.hosts.is_some()),
        ("--check-handlers", arguments.check_handlers),
        ("--until", common.until.is_some()),
        ("--keep-checkpoints", common.keep_checkpoints),
        ("--store", common.store.is_some()),
        ("--etcd", !common.etcd.is_empty()),
    ];
    flags.into_iter().find(|flag| flag.1).map_or(Ok(()), |(flag, _)| {
        let help = format!("leave out {flag}, or `--fidelity flow`");
        Err(Failure::BadInput(miette!(
            help = help,
            "an estimate is one short process with no checkpoints, and has no {flag}"
        )))
    })
}

/// An estimate never takes the place of packets, even with `--overwrite` or if they are set aside: they may have taken days.
fn refuse_packets(out: &Path) -> Result<(), Failure> {
    for folder in [out.into()].into_iter().chain(set_aside::runs_in(out)) {
        if let Some(name) = directory::first_taken(&folder, &[VERDICT, &[PARTIAL, HOSTS, LAUNCHER]].concat())?
        {
            let what = format!("a run of packets ({name}), which an estimate must not be mixed with");
            return Err(directory::occupied(&folder, &what));
        }
    }
    Ok(())
}
