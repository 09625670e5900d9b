//! What a run shows as it goes: a progress bar, or JSON lines.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressDrawTarget, ProgressStyle};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use warpsim_cluster::{Completion, Status};
use warpsim_engine::Totals;
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_recovery::{Announcement, Ending, HostId, Move};
use warpsim_runtime::Progress;
use warpsim_store::held;
use warpsim_transport::Hosts;

use crate::bar_terminal::BarTerminal;
use crate::console::{HAS_JSON_LINES, print, warn};
use crate::failure::{Failure, While};
use crate::forecast::Forecast;
use crate::outcome::Assessment;
use crate::publish::{MODEL_VERSION, RunMetrics};
use crate::{directory, outlet};

const JSON_PROGRESS_EVERY: Duration = Duration::from_millis(250);
const BAR_STEPS: u64 = 1000;
const BAR_DRAWS_PER_SECOND: u8 = 20;

/// A host or a worker, as the `started` line lists them.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Process {
    pub host: usize,
    pub pid: u32,
}

pub struct Display {
    /// `None` if the output is JSON lines.
    bar: Option<ProgressBar>,
    forecast: Forecast,
    /// The first progress since the workers last started, from which rates are measured.
    first_progress: Option<(Instant, Progress)>,
    /// When the next `progress` line is due. None is before the `started` line, which scripts expect first.
    next_line: Option<Instant>,
    /// Whether the run was over before this command began.
    was_finished: bool,
    /// Whether it tells of rollbacks and of the workers' time.
    pub is_verbose: bool,
    /// It is called after each commit's line.
    pub on_commit: Option<Box<dyn Fn() + Send + Sync>>,
}

impl Display {
    pub fn new(json: bool, forecast: Forecast) -> Self {
        HAS_JSON_LINES.store(json, Relaxed);
        let bar = (!json).then(|| ProgressBar::new(BAR_STEPS).with_style(bar_style(None)));
        if let Some(bar) = bar.as_ref().filter(|bar| !bar.is_hidden()) {
            let terminal = Box::<BarTerminal>::default();
            bar.set_draw_target(ProgressDrawTarget::term_like_with_hz(terminal, BAR_DRAWS_PER_SECOND));
        }
        Self {
            bar,
            forecast,
            first_progress: None,
            next_line: None,
            was_finished: false,
            is_verbose: false,
            on_commit: None,
        }
    }

    /// Notes that an earlier command finished the run, so that its timing is not shown as new.
    pub fn found_finished(&mut self) {
        self.was_finished = true;
        self.note("This run has already finished, so nothing is simulated now.");
    }

    pub fn show(&mut self, status: Status) {
        match status {
            Status::Progress(progress) => self.progress(progress),
            Status::Announcement(Announcement::Started { leader, roster, .. }) => {
                let process = |host: &HostId, pid: &u32| Process { host: host.index(), pid: *pid };
                let hosts = roster.iter().map(|(host, pids)| process(host, &pids.host));
                let workers = roster
                    .iter()
                    .flat_map(|(host, pids)| pids.workers.iter().map(move |pid| process(host, pid)));
                self.started(leader, &Vec::from_iter(hosts), &Vec::from_iter(workers));
            }
            Status::Announcement(Announcement::Resumed(time)) => {
                self.print_json(&json!({ "type": "resumed", "time_ps": time.0 }));
                self.note(&format!("going on from {time}"));
            }
            Status::Announcement(Announcement::Recomputing { from, to }) => {
                self.print_json(&json!({ "type": "recomputing", "from_ps": from.0, "to_ps": to.0 }));
                self.warn(&format!(
                    "part of the checkpoint at {to} is lost, so it is computed again from {from}"
                ));
            }
            Status::Announcement(Announcement::Commit(commit)) => self.commit(commit.time(), commit.totals),
            Status::Announcement(Announcement::Moving(reason)) => self.moving(reason),
            Status::Announcement(Announcement::Notice(text)) => self.warn(&text),
            Status::Files(_)
            | Status::EpochOver
            | Status::HandingOver
            | Status::Remember(_)
            | Status::Used(..)
            | Status::Roster(..) => {}
        }
    }

    pub fn started(&mut self, leader: HostId, hosts: &[Process], workers: &[Process]) {
        self.first_progress = None;
        // The next progress is shown at once, since a new epoch may have set it back.
        self.next_line = Some(Instant::now());
        self.print_json(&json!({ "type": "started", "workers": workers, "hosts": hosts, "leader": leader }));
    }

    /// Tells at which time a what-if starts from the run in `parent`, and why at no later checkpoint of it.
    pub fn branched(&self, parent: &Path, time: Time, why_not_later: Option<&str>) {
        let from = parent.to_string_lossy();
        self.print_json(
            &json!({ "type": "branched", "from": from, "time_ps": time.0, "reason": why_not_later }),
        );
        match why_not_later {
            Some(why) if time == Time::ZERO => {
                self.warn(&format!("The run starts from zero, because {why}."))
            }
            Some(why) => self.note(&format!("The run starts at {time}, and no later, because {why}.")),
            None => self.note(&format!("The run starts at {time}, the last checkpoint in {from}.")),
        }
    }

    fn moving(&self, reason: Move) {
        let (line, text) = match reason {
            Move::Evict(host, why) => (
                json!({ "type": "moving", "reason": "slow", "hosts": [host], "why": why }),
                format!("moving work off {host}, because {why}"),
            ),
            Move::Uneven => {
                (json!({ "type": "moving", "reason": "uneven" }), "moving work, to even out the load".into())
            }
            Move::Resize(count, why) => (
                json!({ "type": "moving", "reason": "resize", "working": count, "why": why }),
                format!("moving the work to {count} of the hosts, because {why}"),
            ),
            Move::Leave(hosts) => (
                json!({ "type": "moving", "reason": "leave", "hosts": hosts }),
                format!("moving work off {} of the hosts, so that they can leave", hosts.len()),
            ),
            Move::Retry => {
                (json!({ "type": "moving", "reason": "retry" }), "trying a host that was slow again".into())
            }
        };
        self.print_json(&line);
        self.note(&text);
    }

    pub fn progress(&mut self, progress: Progress) {
        let now = Instant::now();
        let (since, first) = *self.first_progress.get_or_insert((now, progress));
        let seconds = (now - since).as_secs_f64().max(1e-9);
        let rate = progress.committed.saturating_sub(first.committed) as f64 / seconds;
        let rolled_back = progress.rolled_back as f64 / progress.processed.max(1) as f64;
        let [began, share] = [first, progress].map(|at| self.forecast.share(at.time, at.committed));
        let left = began.zip(share).filter(|(began, share)| began < share).and_then(|(began, share)| {
            Duration::try_from_secs_f64(seconds * (1.0 - share) / (share - began)).ok()
        });
        if let Some(bar) = &self.bar {
            if outlet::is_terminal_stopped() {
                return;
            }
            let left = left.map(|left| format!(" · {} left", HumanDuration(left))).unwrap_or_default();
            let (time, rate) = (progress.time.0 as f64 / 1e6, rate / 1e6);
            let undone = if self.is_verbose {
                format!(" · {:.1}% rolled back", 100.0 * rolled_back)
            } else {
                String::new()
            };
            bar.set_message(format!("{time:.2} µs · {rate:.1} M events/s{undone}{left}"));
            bar.set_style(bar_style(share));
            bar.set_position((share.unwrap_or(0.0) * BAR_STEPS as f64) as u64);
        } else if self.next_line.is_some_and(|due| now >= due) {
            self.next_line = Some(now + JSON_PROGRESS_EVERY);
            self.print_json(&json!({
                "type": "progress",
                "time_ps": progress.time.0,
                "events": progress.committed,
                "events_per_s": rate.round(),
                "rolled_back_share": rolled_back,
                "share_done": share,
                "left_s": left.map(|left| left.as_secs_f64()),
            }));
        }
    }

    /// Announces the events before `time`.
    pub fn commit(&self, time: Time, totals: Totals) {
        let (events, digest) = (totals.events(), totals.digest.to_string());
        self.print_json(&json!({ "type": "commit", "time_ps": time.0, "events": events, "digest": digest }));
        self.on_commit.iter().for_each(|call| call());
    }

    /// The bar shows only the commit that a run stops at.
    pub fn stopped_at(&self, time: Time, totals: Totals) {
        self.print_final(&format!(
            "commit: {} events before {}ps, digest {}",
            totals.events(),
            time.0,
            totals.digest
        ));
    }

    /// Prints a partial result's summary, and where the result is.
    pub fn partial_result(&self, summary: &str, file: &Path) {
        summary.lines().for_each(|line| self.print_final(line));
        let file = &*PathBuf::from(held::named(&file.to_string_lossy()));
        let file = std::env::current_dir().ok().and_then(|here| file.strip_prefix(here).ok()).unwrap_or(file);
        self.print_final(&format!("These figures are partial, and are in {}", file.display()));
    }

    /// Tells scripts that a signal has stopped the run, and at which commit if it has made one since.
    pub fn preempted(&self, saved: Option<Time>) {
        self.print_json(&json!({ "type": "preempted", "time_ps": saved.map(|time| time.0) }));
    }

    /// Tells how the hosts' run has ended.
    pub fn ending(&self, out: &Path, ending: Ending) -> Result<(), Failure> {
        match ending {
            Ending::Published(_) => return self.verdict(out),
            Ending::Failed(why) => return Err(Failure::Other(miette::miette!("{why}"))),
            Ending::Refused(why) => return Err(Failure::BadInput(miette::miette!("{why}"))),
            Ending::Left(has_handed_over) => {
                let how = if has_handed_over { "has handed over" } else { "could not hand over" };
                return Err(Failure::Other(miette::miette!(
                    "stopped by a signal: this host {how}, and leaves the run to the others"
                )));
            }
            Ending::Preempted(saved) => {
                self.preempted(saved);
                return Err(crate::failure::stopped_by_signal(saved));
            }
            Ending::Reached(commit) => self.stopped_at(commit.time(), commit.totals),
        }
        Ok(())
    }

    /// Tells what is published in `out`, whichever process or machine put it there.
    pub fn verdict(&self, out: &Path) -> Result<(), Failure> {
        directory::require_replaceable(out, &warpsim_run_folder::FINAL_FILES)?;
        if self.was_finished {
            let checked = warpsim_run_folder::Publication::refuse_earlier_tables(out);
            checked.map_err(|error| Failure::BadInput(miette::miette!("{error}")))?;
        }
        let result = out.join("result.json");
        if !result.is_present() {
            return Err(Failure::Impossible(read_json(&out.join("diagnostic.json"))?));
        }
        let read = |name: &str| warpsim_store::own::read(&out.join(name)).ok();
        let name = held::named(&result.to_string_lossy());
        self.summarise(&read_json(&result)?, read, ("result", json!(name)), &format!("in {name}"))
    }

    /// Tells of a result that only other hosts have.
    pub fn verdict_elsewhere(&self, completion: &Completion, hosts: &Hosts) -> Result<(), Failure> {
        let read = |name: &str| completion.summary.file(name).map(Vec::from);
        let result = serde_json::from_slice(&read("result.json").unwrap_or_default());
        let name = |host: &HostId| Some(format!("{host} ({})", hosts.0.get(host.index())?.name));
        let keepers = Vec::from_iter(completion.keepers.iter().filter_map(name)).join(", ");
        let location_json = ("result_hosts", json!(completion.keepers));
        self.summarise(
            &result.while_("reading how the run ended")?,
            read,
            location_json,
            &format!("on {keepers}"),
        )
    }

    /// Prints a result's summary, outcome and warnings, and where the result is. It fails if an expectation is not met.
    fn summarise(
        &self,
        published: &Value,
        read: impl Fn(&str) -> Option<Vec<u8>>,
        location_json: (&str, Value),
        location_text: &str,
    ) -> Result<(), Failure> {
        let read = |name| read(name).unwrap_or_default();
        let metrics: RunMetrics = serde_json::from_slice(&read("run.json")).unwrap_or_default();
        let number = |pointer| published.pointer(pointer).and_then(Value::as_u64).unwrap_or(0);
        let (end, events) = (number("/end_time_ps"), number("/events/real") + number("/events/maintenance"));
        let assessment = Assessment::of(published);
        self.print_json(&json!({
            "type": "done",
            "end_time_ps": end,
            "events": events,
            "digest": published["digest"],
            MODEL_VERSION: published[MODEL_VERSION],
            "wall_s": metrics.wall_s,
            "already_finished": self.was_finished,
            "outcome": assessment.outcome,
            "warnings": assessment.warnings,
            "unmet": Vec::from_iter(assessment.unmet().map(|unmet| &unmet.figure)),
            location_json.0: location_json.1,
        }));
        let summary = String::from_utf8(read("summary.txt")).unwrap_or_default();
        // The warnings that it ends with are printed last of all.
        let warnings = String::from_iter(assessment.warnings.iter().map(|warning| format!("\n{warning}")));
        let summary = summary.strip_suffix(&warnings).unwrap_or(&summary);
        if !summary.is_empty() {
            self.print_final(summary.trim_end());
        }
        let extent = format!("{} events to {:.3} µs", HumanCount(events), end as f64 / 1e6);
        if self.was_finished {
            self.print_final(&extent);
        } else {
            let turns = match metrics.workers_at_once {
                at_once if at_once < metrics.workers => format!(" ({at_once} at a time)"),
                _ => String::new(),
            };
            self.print_final(&format!(
                "{extent} in {:.2} s on {} worker{}{turns}",
                metrics.wall_s,
                metrics.workers,
                if metrics.workers == 1 { "" } else { "s" },
            ));
            if self.is_verbose {
                let undone = metrics.events_rolled_back as f64 / metrics.events_processed.max(1) as f64;
                self.print_final(&format!("{:.1}% of the events that ran were rolled back", 100.0 * undone));
                metrics.worker_time_s.shares().inspect(|line| self.print_final(line));
            }
            metrics.worker_time_s.advice(metrics.workers_at_once).inspect(|line| self.print_final(line));
        }
        assessment.lines().iter().for_each(|line| self.print_final(line));
        self.print_final(&format!("The result is {location_text}"));
        assessment.require_met()
    }

    /// Prints a line above the bar, if there is one.
    pub fn note(&self, text: &str) {
        self.bar.iter().for_each(|bar| above(bar, || print(text)));
    }

    /// Prints a line on standard error, above the bar.
    pub fn warn(&self, text: &str) {
        self.bar.as_ref().map_or_else(|| warn(text), |bar| above(bar, || warn(text)));
    }

    fn print_json(&self, line: &Value) {
        if self.bar.is_none() {
            print(&line.to_string());
        }
    }

    /// Removes the bar, and prints a line in its place.
    fn print_final(&self, text: &str) {
        if let Some(bar) = &self.bar {
            clear(bar);
            print(text);
        }
    }
}

/// Drawing on a terminal that is stopped would keep a signal from being answered, so the bar then stays as it is.
fn above(bar: &ProgressBar, print: impl FnOnce()) {
    if outlet::is_terminal_stopped() { print() } else { bar.suspend(print) }
}

fn clear(bar: &ProgressBar) {
    if !outlet::is_terminal_stopped() {
        bar.finish_and_clear();
    }
}

/// A bar, or a spinner while there is no telling how much of the run is done.
fn bar_style(share: Option<f64>) -> ProgressStyle {
    let template = if share.is_some() { "{bar:20} {wide_msg}" } else { "{spinner} {wide_msg}" };
    ProgressStyle::with_template(template).expect("the templates are valid")
}

fn read_json<T: DeserializeOwned>(file: &Path) -> Result<T, Failure> {
    directory::read_json(file).while_(format_args!("reading {}", file.display()))
}

impl Drop for Display {
    fn drop(&mut self) {
        if let Some(bar) = self.bar.take().inspect(clear).filter(|bar| !bar.is_finished()) {
            // Dropping it would draw.
            std::mem::forget(bar);
        }
    }
}
