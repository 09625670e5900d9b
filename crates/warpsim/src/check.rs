//! `warpsim check`: validates a scenario and says how large it is, without running it.

use indicatif::HumanBytes;
use serde_json::{Value, json};
use warpsim_engine::count_lps;

use crate::arguments::Source;
use crate::display;
use crate::failure::Failure;
use crate::outcome::Warning;
use crate::scenario::{Finding, ModelKind, Scenario, memory};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    pub source: Source,

    /// Print one JSON object, with the inventory, the warnings and any error
    #[arg(long)]
    json: bool,
}

pub(crate) fn command(Arguments { source, json }: &Arguments, models: &[ModelKind]) -> Result<(), Failure> {
    let read = if *json { Scenario::read } else { Scenario::load };
    let checked = read(source, models).and_then(|scenario| scenario.require_memory(1).map(|()| scenario));
    match (&checked, json) {
        (Ok(scenario), false) => display::print(&as_text(scenario)),
        (Ok(scenario), true) => display::print(&as_json(scenario).to_string()),
        (Err(failure), true) => display::print(&refusal_as_json(source, failure).to_string()),
        (Err(_), false) => {}
    }
    checked.map(drop)
}

fn as_text(scenario: &Scenario) -> String {
    let lps = count_lps(&scenario.simulation.layout());
    let mut lines = vec![
        format!("{} is a valid {} scenario", scenario.name(), scenario.job.model),
        format!("{lps} logical processes, in about {}", HumanBytes(scenario.memory.total().0)),
        format!(
            "in a parallel run each worker adds about {}, and up to --memory for speculation",
            HumanBytes(memory::PROCESS.0)
        ),
        match scenario.simulation.useful_machines() {
            1 => "it should be quickest on one machine".into(),
            machines => format!("it can use about {machines} machines, or more if their network is fast"),
        },
    ];
    lines.extend(scenario.memory.caveats.iter().map(|caveat| format!("memory is uncertain: {caveat}")));
    lines.extend_from_slice(&scenario.description);
    lines.extend(scenario.model_warnings.iter().map(Warning::to_string));
    lines.join("\n  ")
}

fn as_json(scenario: &Scenario) -> Value {
    let mut warnings = Vec::from_iter(scenario.model_warnings.iter().map(|warning| json!(warning)));
    warnings.extend(scenario.warnings().iter().map(Finding::json));
    json!({
        "type": "check",
        "scenario": scenario.name(),
        "valid": true,
        "errors": [],
        "warnings": warnings,
        "model": scenario.job.model,
        "logical_processes": count_lps(&scenario.simulation.layout()),
        "memory_bytes": scenario.memory.total().0,
        "memory_bytes_per_worker": memory::PROCESS.0,
        "memory_caveats": scenario.memory.caveats,
        "useful_machines": scenario.simulation.useful_machines(),
        "inventory": scenario.inventory,
        "description": scenario.description,
    })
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
