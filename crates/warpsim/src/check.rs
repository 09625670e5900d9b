//! `warpsim check`: validates a scenario and says how large it is and what it will cost, without running it.

use indicatif::HumanBytes;
use serde_json::{Value, json};
use warpsim_engine::{Scaling, count_lps};
use warpsim_model::Time;

use crate::arguments::HostsFlag;
use crate::console;
use crate::failure::Failure;
use crate::forecast::{SLOW_RUN, core_seconds, roughly};
use crate::host::{count_machines, parse_hosts};
use crate::outcome::Warning;
use crate::scenario::{Finding, ModelKind, Scenario, Source, memory};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    pub source: Source,

    /// Judge memory by the machines of these hosts, as `run` would, taking each to be like this one
    #[arg(long, value_name = "H|FILE")]
    hosts: Option<HostsFlag>,

    // Off, since people read the default; turn it on for a script. No gain was measured, and it has no journal entry.
    /// Print one JSON object, with the inventory, the warnings and any error
    #[arg(long)]
    json: bool,
}

pub(crate) fn command(
    Arguments { source, hosts, json }: &Arguments,
    models: &[ModelKind],
) -> Result<(), Failure> {
    let read = if *json { Scenario::read } else { Scenario::load };
    let machines = || match hosts {
        Some(HostsFlag::File(file)) => parse_hosts(file, false).map(|hosts| count_machines(&hosts)),
        _ => Ok(1),
    };
    let checked =
        read(source, models).and_then(|scenario| scenario.require_memory(machines()?).map(|()| scenario));
    match (&checked, json) {
        (Ok(scenario), false) => console::print(&as_text(scenario)),
        (Ok(scenario), true) => console::print(&as_json(scenario).to_string()),
        (Err(failure), true) => console::print(&refusal_as_json(source, failure).to_string()),
        (Err(_), false) => {}
    }
    checked.map(drop)
}

fn as_text(scenario: &Scenario) -> String {
    let (lps, scaling) = (count_lps(&scenario.simulation.layout()), scenario.simulation.scaling());
    let mut lines = vec![format!("{} is a valid {} scenario", scenario.name(), scenario.job.model)];
    lines.extend(scenario.overview.description());
    lines.extend(scenario.overview.verdicts().text.lines().map(String::from));
    lines.push(format!("{lps} logical processes, in about {}", HumanBytes(scenario.memory.total().0)));
    lines.push(format!(
        "in a parallel run each worker adds about {}, and up to --memory for speculation",
        HumanBytes(memory::PROCESS.0)
    ));
    lines.extend(scenario.memory.caveats.iter().map(|caveat| format!("memory is uncertain: {caveat}")));
    lines.extend(scenario.simulation.expected_events().map(|events| {
        let core_s = core_seconds(events, &*scenario.simulation);
        format!(
            "about {} events, which take about {} core-seconds, or up to {} if it is congested",
            roughly(events as f64),
            roughly(core_s),
            roughly(SLOW_RUN * core_s),
        )
    }));
    lines.push(match scaling.useful_vms() {
        1 => format!("it should be quickest on one machine: {}", reason(scaling)),
        machines => format!(
            "it can use about {machines} machines, or more if their network is fast: {}",
            reason(scaling)
        ),
    });
    lines.extend(scenario.model_warnings.iter().map(Warning::to_string));
    lines.join("\n  ")
}

/// Why a run can use no more machines than it can.
fn reason(scaling: Scaling) -> String {
    let (Scaling { lookahead, events_in_a_round, pieces }, machines) = (scaling, scaling.useful_vms());
    match lookahead {
        _ if pieces == 1 => "the model is one piece, which can't be shared out".to_owned(),
        None => format!("the model has {pieces} pieces, which never exchange events"),
        Some(Time::ZERO) => {
            "the model has no lookahead, so hosts would wait for each other at every step".to_owned()
        }
        Some(lookahead) if machines == pieces => {
            format!("the model has only {pieces} pieces that are a lookahead of about {lookahead} apart")
        }
        Some(lookahead) => format!(
            "hosts exchange events once in each lookahead of {lookahead}, which holds about {} events, and with {} \
             those exchanges would cost more than they save",
            roughly(events_in_a_round),
            if machines == 1 { "several machines" } else { "more machines" },
        ),
    }
}

fn as_json(scenario: &Scenario) -> Value {
    let mut warnings = Vec::from_iter(scenario.model_warnings.iter().map(|warning| json!(warning)));
    warnings.extend(scenario.warnings().iter().map(Finding::json));
    let (events, scaling) = (scenario.simulation.expected_events(), scenario.simulation.scaling());
    let lps = count_lps(&scenario.simulation.layout());
    let mut checked = json!({
        "type": "check",
        "scenario": scenario.name(),
        "valid": true,
        "errors": [],
        "warnings": warnings,
        "model": scenario.job.model,
        "logical_processes": lps,
        "memory_bytes": scenario.memory.total().0,
        "memory_bytes_per_worker": memory::PROCESS.0,
        "memory_caveats": scenario.memory.caveats,
        "expected_events": events,
        "expected_core_s": events.map(|events| core_seconds(events, &*scenario.simulation)),
        "useful_machines": scaling.useful_vms(),
        "useful_machines_reason": reason(scaling),
        "inventory": scenario.overview.inventory(),
        "description": scenario.overview.description(),
    });
    scenario.overview.verdicts().json.into_iter().for_each(|(key, value)| checked[key] = value);
    checked
}

fn refusal_as_json(source: &Source, failure: &Failure) -> Value {
    let report = if let Failure::BadInput(report) = failure { Some(report) } else { None };
    let error = report.and_then(|report| report.downcast_ref()).map(Finding::json).unwrap_or_else(|| {
        let fix = report.and_then(|report| report.help()).map(|help| help.to_string());
        json!({ "code": "unreadable", "text": failure.to_string(), "fix": fix })
    });
    json!({
        "type": "check",
        "scenario": source.scenario.to_string_lossy(),
        "valid": false,
        "errors": [error],
        "warnings": [],
    })
}
