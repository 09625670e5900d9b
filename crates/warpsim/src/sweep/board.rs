//! What a sweep shows as it goes: a progress bar and a line for each run, or JSON lines.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};

use super::plan::{Plan, Point};
use super::standing::Standing;
use super::table::Table;
use super::trial::Trial;
use crate::display::{print, warn};
use crate::preemption::STOPPING;

const PROGRESS_EVERY: Duration = Duration::from_millis(250);
/// The bar's steps for each run.
const STEPS: u64 = 100;

pub(super) struct Board<'a> {
    plan: &'a Plan,
    /// `None` if the output is JSON lines.
    bar: Option<ProgressBar>,
    ended: usize,
    next_progress: Instant,
}

impl<'a> Board<'a> {
    /// `ended` runs were finished before.
    pub fn new(plan: &'a Plan, json: bool, ended: usize, cores: usize) -> Self {
        let runs = plan.points.len();
        let style = ProgressStyle::with_template("{bar:20} {wide_msg}").expect("the template is valid");
        let bar =
            ProgressBar::new(runs as u64 * STEPS).with_style(style).with_finish(ProgressFinish::AndClear);
        let board = Self { plan, bar: (!json).then_some(bar), ended, next_progress: Instant::now() };
        let before = if ended > 0 { format!(", {ended} of them finished before") } else { String::new() };
        board.tell(
            json!({ "type": "sweep", "runs": runs, "finished": ended, "workers": cores }),
            Some(format!("{runs} runs on {cores} cores{before}")),
        );
        board
    }

    pub fn started(&self, point: &Point, workers: usize) {
        self.tell(self.about(point, json!({ "type": "run_started", "workers": workers })), None);
    }

    pub fn ended(&mut self, point: &Point) {
        let standing = Standing::of(&self.plan.path(point));
        self.ended += usize::from(!matches!(standing, Standing::Unfinished));
        let (status, reason) = (standing.word(), standing.reason());
        let why = reason.map(|why| format!(" ({why})")).unwrap_or_default();
        self.tell(
            self.about(point, json!({ "type": "run_ended", "status": status, "reason": reason })),
            Some(format!("[{}/{}] {}: {status}{why}", self.ended, self.plan.points.len(), point.label)),
        );
    }

    pub fn stopping(&self) {
        self.bar.as_ref().map_or_else(|| warn(STOPPING), |bar| bar.suspend(|| warn(STOPPING)));
    }

    pub fn progress(&mut self, trials: &[&Trial], waiting: usize) {
        if Instant::now() < self.next_progress {
            return;
        }
        self.next_progress = Instant::now() + PROGRESS_EVERY;
        let runs = trials.iter().map(|trial| (&self.plan.points[trial.index], trial.heard()));
        if let Some(bar) = &self.bar {
            let shares =
                runs.filter_map(|(point, heard)| Some(heard.time.0 as f64 / point.expected_end?.0 as f64));
            let under_way: f64 = shares.map(|share| share.min(0.99)).sum();
            bar.set_position(((self.ended as f64 + under_way) * STEPS as f64) as u64);
            bar.set_message(format!("{} ended · {} running · {waiting} waiting", self.ended, trials.len()));
        } else {
            let running = Vec::from_iter(runs.map(|(point, heard)| {
                self.about(point, json!({ "started": heard.has_started, "time_ps": heard.time.0, "committed_ps": heard.committed.0 }))
            }));
            self.tell(
                json!({ "type": "progress", "ended": self.ended, "waiting": waiting, "running": running }),
                None,
            );
        }
    }

    pub fn conclude(self, table: &Table) {
        self.bar.iter().for_each(ProgressBar::finish_and_clear);
        let [csv, parquet] = Table::FILES.map(|name| self.plan.out.join(name).display().to_string());
        self.tell(
            json!({ "type": "table", "csv": csv, "parquet": parquet, "rows": table.rows }),
            Some(format!(
                "\n{}\nAll the columns are in {csv} and {parquet}",
                table.overview(&self.plan.keys)
            )),
        );
    }

    fn about(&self, point: &Point, mut line: Value) -> Value {
        let entry = self.plan.entry(point);
        ["folder", "values"].into_iter().for_each(|key| line[key] = entry[key].clone());
        line
    }

    fn tell(&self, line: Value, text: Option<String>) {
        match (&self.bar, text) {
            (None, _) => print(&line.to_string()),
            (Some(bar), Some(text)) => bar.suspend(|| print(&text)),
            (Some(_), None) => {}
        }
    }
}
