//! What runs will cost, said before they start: all of them for `--dry-run`, and the finalists for `--refine`.

use serde_json::{Value, json};
use warpsim_command::figures;
use warpsim_command::forecast::{SLOW_RUN, roughly};

use crate::arguments::Fidelity;
use crate::columns::{align, headed, short_keys};
use crate::console::print;
use crate::flags::Flags;
use crate::plan::{Finalists, Plan};
use crate::point::Point;
use crate::scenario::ModelKind;
use crate::screening::answer::with;
use crate::screening::timing::{Timing, time_estimates};
use crate::status::Status;

/// A plan's runs that are not over, and what they would take.
struct Forecast<'a> {
    plan: &'a Plan,
    open: Vec<&'a Point>,
    /// Not every model has one.
    core_s: Option<f64>,
}

impl<'a> Forecast<'a> {
    fn new(plan: &'a Plan) -> Self {
        let is_open = |point: &&Point| !plan.is_stored && !Status::of(&plan.path(point)).is_final();
        let open = Vec::from_iter(plan.points.iter().filter(is_open));
        Self { plan, core_s: open.iter().try_fold(0.0, |sum, point| Some(sum + point.core_s?)), open }
    }

    fn json(&self, kind: &str) -> Value {
        let entry = |point: &&Point| {
            let mut entry = self.plan.entry(point);
            entry["row"] = self.plan.cells(point).into();
            (entry["price"], entry["expected_core_s"]) = (json!(point.price), json!(point.core_s));
            entry
        };
        json!({
            "type": kind,
            "finished": self.plan.points.len() - self.open.len(),
            "expected_core_s": self.core_s,
            "to_run": Vec::from_iter(self.open.iter().map(entry)),
        })
    }

    fn table(&self) -> Vec<String> {
        let keys = short_keys(&self.plan.keys).into_iter().enumerate();
        let cells = |cell: &dyn Fn(&Point) -> String| {
            Vec::from_iter(self.open.iter().map(|point| cell(point))).into_iter()
        };
        let mut columns =
            Vec::from_iter(keys.map(|(axis, key)| headed(&key, cells(&|point| point.values[axis].clone()))));
        if self.open.iter().any(|point| point.price.is_some()) {
            let price =
                |point: &Point| point.price.map_or("-".into(), |price| figures::show("price", price, 4));
            columns.push(headed("price", cells(&price)));
        }
        if self.open.iter().any(|point| point.core_s.is_some()) {
            columns.push(headed("core-seconds", cells(&|point| point.core_s.map_or("-".into(), roughly))));
        }
        if self.open.is_empty() { Vec::new() } else { align(&columns) }
    }

    fn sentence(&self, cores: Option<usize>) -> String {
        let (open, fidelity) = (self.open.len(), self.plan.fidelity);
        let what = if fidelity == Fidelity::Flow { "estimates" } else { "runs" };
        let finished = match self.plan.points.len() - open {
            0 => String::new(),
            finished => format!(", besides {finished} that are finished"),
        };
        match self.core_s {
            _ if open == 0 => format!("All {} {what} are finished.", self.plan.points.len()),
            Some(core_s) => format!("{open} {what} to do{finished}: {}.", cost(core_s, fidelity, cores)),
            None => format!("{open} {what} to do{finished}. Their cost can't be forecast."),
        }
    }
}

fn cost(core_s: f64, fidelity: Fidelity, cores: Option<usize>) -> String {
    let on_cores = |cores: usize| match core_s / cores as f64 {
        seconds @ ..120.0 => format!(", or {} seconds on {cores} cores", roughly(seconds)),
        seconds @ ..7200.0 => format!(", or {} minutes on {cores} cores", roughly(seconds / 60.0)),
        seconds => format!(", or {} hours on {cores} cores", roughly(seconds / 3600.0)),
    };
    let wall = cores.filter(|&cores| cores > 1).map_or(String::new(), on_cores);
    let doubt = if fidelity == Fidelity::Packet {
        format!(", and up to {SLOW_RUN} times that if congested")
    } else {
        String::new()
    };
    format!("about {} core-seconds{wall}{doubt}", roughly(core_s))
}

/// `sample` has some of the runs as finalists. `cores` are not known of hosts that have yet to answer.
pub(crate) fn show(plan: &Plan, sample: &[Point], flags: &Flags, models: &[ModelKind], cores: Option<usize>) {
    let (Flags { json, choice: flags, .. }, mut forecast) = (flags, Forecast::new(plan));
    let timing = (plan.fidelity == Fidelity::Flow).then(|| time_estimates(&forecast.open, models)).flatten();
    forecast.core_s =
        timing.as_ref().map(|each| each.core_s * forecast.open.len() as f64).or(forecast.core_s);
    let designs = flags.refine.map_or(0, usize::from).min(plan.designs().len());
    let each = sample.iter().map(|point| point.core_s).sum::<Option<f64>>().filter(|_| !sample.is_empty());
    let refining =
        each.map(|sum| sum / sample.len() as f64 * (designs * plan.seeds.map_or(1, usize::from)) as f64);
    if *json {
        let mut line = forecast.json("dry_run");
        (line["skipped"], line["expected_refine_core_s"]) = (json!(plan.skipped), json!(refining));
        line["is_lower_bound"] = timing.is_some_and(|timing| timing.is_cut_short).into();
        return print(&line.to_string());
    }
    let overrides = Vec::from_iter(flags.refine_set.iter().map(ToString::to_string));
    let mut lines =
        [forecast.table(), crate::candidates::describe(plan), vec![forecast.sentence(cores)]].concat();
    lines.extend(timing.map(|Timing { count, is_cut_short, .. }| {
        let doubt = if is_cut_short { " Some had not ended by then, so it may be far more." } else { "" };
        format!("That is from timing {count} of them for a few seconds.{doubt}")
    }));
    lines.extend(refining.map(|core_s| {
        let cost = cost(core_s, Fidelity::Packet, cores);
        format!(
            "Then {designs} finalists as packets{} if they are like the others: {cost}.",
            with(&overrides)
        )
    }));
    print(&(lines.join("\n") + "\nNothing was written."));
}

/// Says which the finalists are, before they start.
pub(crate) fn announce(Finalists { packets, overrides, .. }: &Finalists, json: bool, cores: Option<usize>) {
    let forecast = Forecast::new(packets);
    let heading = format!("\nThe finalists{} are run as packets.", with(overrides));
    print(&match json {
        true => forecast.json("finalists").to_string(),
        false => [vec![heading], forecast.table(), vec![forecast.sentence(cores)]].concat().join("\n"),
    });
}
