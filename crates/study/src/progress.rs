//! What a sweep shows as it goes: a progress bar and a line for each run, or JSON lines.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};
use warpsim_model::Time;

use super::child::Run;
use super::overview;
use super::plan::Plan;
use super::point::Point;
use super::status::{ESTIMATED, Status};
use super::table::Table;
use crate::arguments::Fidelity;
use crate::console::{print, warn};
use crate::preemption::STOPPING;

const PROGRESS_EVERY: Duration = Duration::from_millis(250);
/// The bar's steps for each run.
const STEPS: u64 = 100;

pub(super) struct Progress<'a> {
    plan: &'a Plan,
    /// `None` if the output is JSON lines.
    bar: Option<ProgressBar>,
    ended: usize,
    next_progress: Instant,
}

impl<'a> Progress<'a> {
    /// `ended` runs were finished before.
    pub fn new(plan: &'a Plan, json: bool, ended: usize, cores: usize) -> Self {
        let runs = plan.points.len();
        let style = ProgressStyle::with_template("{bar:20} {wide_msg}").expect("the template is valid");
        let bar =
            ProgressBar::new(runs as u64 * STEPS).with_style(style).with_finish(ProgressFinish::AndClear);
        let progress = Self { plan, bar: (!json).then_some(bar), ended, next_progress: Instant::now() };
        let before = if ended > 0 { format!(", {ended} of them finished before") } else { String::new() };
        let on_cores = if cores > 0 { format!(" on {cores} cores") } else { String::new() };
        let what = if plan.fidelity == Fidelity::Flow { "estimates" } else { "runs" };
        progress.print(
            json!({ "type": "sweep", "runs": runs, "finished": ended, "workers": cores }),
            Some(format!("{runs} {what}{on_cores}{before}")),
        );
        progress
    }

    pub fn sharing(&self, runs: usize, until: Time) {
        self.print(
            json!({ "type": "beginning", "runs": runs, "until_ps": until.0 }),
            Some(format!("{runs} runs begin alike, so the first {until} are computed once")),
        );
    }

    /// `host` is the number of its machine, if the runs are dealt out.
    pub fn started(&self, point: &Point, workers: usize, host: Option<usize>) {
        let mut line = json!({ "type": "run_started", "workers": workers });
        host.into_iter().for_each(|host| line["host"] = host.into());
        self.print(self.with_run(point, line), None);
    }

    pub fn challenged(&self, point: &Point, host: usize) {
        self.print(self.with_run(point, json!({ "type": "run_challenged", "host": host })), None);
    }

    pub fn ended(&mut self, point: &Point) {
        let status = Status::of(&self.plan.path(point));
        self.ended += usize::from(!matches!(status, Status::Unfinished));
        let (status, reason, warnings) = (status.word(), status.reason(), status.warnings());
        let why = reason.map(|why| format!(" ({why})")).unwrap_or_default();
        self.print(
            self.with_run(
                point,
                json!({ "type": "run_ended", "status": status, "reason": reason, "warnings": warnings }),
            ),
            // Estimates come by the thousand, and the bar counts them.
            (status != ESTIMATED).then(|| {
                format!("[{}/{}] {}: {status}{why}", self.ended, self.plan.points.len(), point.label)
            }),
        );
    }

    pub fn stopping(&self) {
        self.bar.as_ref().map_or_else(|| warn(STOPPING), |bar| bar.suspend(|| warn(STOPPING)));
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.next_progress
    }

    /// `machines` is how many answer, if the runs are dealt out.
    pub fn update(&mut self, running: &[&dyn Run], waiting: usize, machines: Option<usize>) {
        // A JSON line lists every run under way.
        self.next_progress = Instant::now() + PROGRESS_EVERY * (1 + running.len() as u32 / 100);
        let runs = running.iter().map(|run| (&self.plan.points[run.index()], run.progress()));
        if let Some(bar) = &self.bar {
            let under_way: f64 = runs.map(|(_, progress)| progress.share).sum();
            bar.set_position(((self.ended as f64 + under_way) * STEPS as f64) as u64);
            let on = machines.map(|count| format!(" on {count} machines")).unwrap_or_default();
            bar.set_message(format!(
                "{} ended · {} running{on} · {waiting} waiting",
                self.ended,
                running.len()
            ));
        } else {
            let running = Vec::from_iter(runs.map(|(point, progress)| {
                self.with_run(point, json!({ "started": progress.has_started, "time_ps": progress.time.0, "committed_ps": progress.committed.0 }))
            }));
            let mut line =
                json!({ "type": "progress", "ended": self.ended, "waiting": waiting, "running": running });
            machines.into_iter().for_each(|count| line["machines"] = count.into());
            self.print(line, None);
        }
    }

    fn with_run(&self, point: &Point, mut line: Value) -> Value {
        let entry = self.plan.entry(point);
        ["folder", "values"].into_iter().for_each(|key| line[key] = entry[key].clone());
        line
    }

    fn print(&self, line: Value, text: Option<String>) {
        match (&self.bar, text) {
            (None, _) => print(&line.to_string()),
            (Some(bar), Some(text)) => bar.suspend(|| print(&text)),
            (Some(_), None) => {}
        }
    }
}

/// Prints a sweep's last words.
pub(super) fn conclude(plan: &Plan, table: &Table, json: bool) {
    let [csv, parquet, summary] =
        Table::FILES.map(|name| warpsim_store::held::name_of(&plan.out.join(name)).display().to_string());
    print(&if json {
        let mut line = json!({ "type": "table", "csv": csv, "parquet": parquet, "summary": summary, "rows": table.rows });
        table.ranking.iter().for_each(|ranking| line["ranking"] = json!(ranking));
        if !plan.skipped.is_empty() {
            line["skipped"] = json!(plan.skipped);
        }
        line.to_string()
    } else {
        let means = plan.seeds.map_or(String::new(), |_| format!(", and their means in {summary}"));
        format!("\n{}\nAll the columns are in {csv} and {parquet}{means}", overview::render(table, plan))
    });
}
