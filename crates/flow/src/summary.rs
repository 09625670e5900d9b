//! The `network` part of `estimate.json`, and the same in a few lines for the terminal.

use serde_json::{Value, json};
use warpsim_model::expectation::part_of;
use warpsim_model::{Invalid, Screening, Statistics, Summary};
use warpsim_net_base::rounding::roughly;
use warpsim_net_workload::traffic::open_lists;
use warpsim_network::fluid::View;

use crate::run::Ending;
use crate::world::Progress;

/// Where the values of a summary's lines begin.
const LABEL_WIDTH: usize = 17;

pub fn of(view: View, screening: Screening, Ending { entries, mut hangs, warnings }: Ending) -> Summary {
    let (mut traffic, mut lines) = (Vec::new(), Vec::new());
    let last = entries.iter().map(|entry| entry.last_delivery.0).max().unwrap_or(0);
    for ((pattern, name), Progress { tally, last_delivery }) in
        view.traffic.iter().zip(view.names).zip(entries)
    {
        let mut json = json!({ "completion_time_ps": last_delivery.0 });
        if let Some(name) = name {
            json["name"] = json!(name);
        }
        if let Some(conclusion) = pattern.conclude(&tally.total()) {
            hangs |= conclusion.is_stuck;
            conclusion.summary.json.into_iter().for_each(|(key, value)| json[key] = value);
            lines.extend(conclusion.summary.text.lines().filter_map(hedged));
        }
        traffic.push(json);
    }
    if hangs {
        traffic.iter_mut().for_each(|entry| entry["completion_time_ps"] = Value::Null);
    } else {
        lines.insert(
            0,
            format!("{:LABEL_WIDTH$}about {} (flow estimate)", "completion", roughly(last as f64)),
        );
    }
    let (shape, warnings) = (view.topology.shape(), [view.warnings(), screening.warnings, warnings].concat());
    let mut json = json!({
        "outcome": if hangs { "unfinished" } else { "completed" },
        "warnings": warnings,
        "ranks_designs": screening.no_winner.is_none(),
        "inventory": view.inventory(),
        "endpoints": shape.endpoints,
        "routers": shape.routers,
        "completion_time_ps": (!hangs).then_some(last),
        "deadlock_free": view.is_deadlock_free(),
        "traffic": traffic,
    });
    let verdicts = Vec::from_iter(view.expected_figures().map(|figure| {
        let text = format!("{figure} is not known, since this is only an estimate");
        json!({ "figure": figure, "value": null, "met": false, "text": text })
    }));
    if !verdicts.is_empty() {
        json["expectations"] = verdicts.into();
    }
    Summary { json: [("network".to_owned(), json)].into_iter().collect(), text: lines.join("\n") }
}

/// One of a pattern's lines with "about" before its figure. Those that don't begin with one are left to the file.
fn hedged(line: &str) -> Option<String> {
    let (label, value) = line.split_at_checked(LABEL_WIDTH)?;
    (label.ends_with(' ') && value.starts_with(|first: char| first.is_ascii_digit()))
        .then(|| format!("{label}about {value}"))
}

/// That of a run in which nothing happens, which has all the figures.
pub fn blank(view: View) -> Summary {
    let entries = view.traffic.iter().map(|_| Progress::default()).collect();
    let mut blank = of(view, Screening::default(), Ending { entries, hangs: false, warnings: Vec::new() });
    open_lists(&mut blank.json["network"]);
    blank
}

/// Refuses an expectation of what an estimate does not have.
pub fn check_expectations(view: View) -> Result<(), Invalid> {
    let mut figures = view.expected_figures().enumerate().peekable();
    if figures.peek().is_none() {
        return Ok(());
    }
    let blank = blank(view).json;
    let is_absent = |figure: &str| {
        let mut steps = figure.strip_prefix("network.").unwrap_or(figure).split('.');
        steps.try_fold(&blank["network"], part_of).is_none()
    };
    let Some((number, figure)) = figures.find(|(_, figure)| is_absent(figure)) else { return Ok(()) };
    let problem = format!("a flow estimate has no packets or queues, and so no `{figure}`");
    Err(Invalid::new(
        format!("expect.{number}.figure"),
        problem,
        "run it packet by packet, without `--fidelity flow`",
    ))
}
