//! Reading every combination of a sweep's values, on all cores, and leaving out those that are not to be run.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use miette::miette;
use serde_json::Value;

use crate::arguments::Fidelity;
use crate::choice::filter::{self, Inventory};
use crate::failure::Failure;
use crate::flags::Flags;
use crate::inputs::Inputs;
use crate::plan::{Plan, Skipped};
use crate::point::{self, Point};
use crate::scenario::{Finding, ModelKind, Scenario, Source};
use crate::status::OUT_OF_MEMORY;
use crate::{console, scheduler, validation};

/// As much as the main thread has.
pub(crate) const STACK: usize = 8 << 20;

/// A valid combination.
pub(crate) struct Candidate {
    pub point: Point,
    pub inventory: Inventory,
    /// Why no real machine could run it.
    too_large: Option<String>,
}

/// Reads a sweep's scenarios, from any thread.
pub(crate) struct Reader<'a> {
    keys: &'a [String],
    models: &'a [ModelKind],
    inputs: Mutex<Inputs>,
    /// It takes a visit to every link.
    needs_inventory: bool,
}

impl<'a> Reader<'a> {
    pub fn new(keys: &'a [String], models: &'a [ModelKind]) -> Self {
        Self { keys, models, inputs: Mutex::default(), needs_inventory: true }
    }

    /// The `source` has the `values` applied.
    pub fn read(
        &self,
        source: Source,
        values: Vec<String>,
        fidelity: Fidelity,
    ) -> Result<Candidate, Failure> {
        let mut scenario = Scenario::read(&source, self.models)?;
        let screening = match fidelity {
            Fidelity::Packet => scenario.require_memory(1).map(|()| None)?,
            Fidelity::Flow => Some(scenario.screen()?),
        };
        self.inputs.lock().expect("nothing panics with the lock").admit(&mut scenario)?;
        let inventory =
            filter::flatten(self.needs_inventory.then(|| scenario.overview.inventory()).flatten());
        let too_large =
            scenario.model_warnings.iter().find(|it| it.code == OUT_OF_MEMORY).map(|it| it.text.clone());
        let mut point = Point::of(scenario, screening, source, self.keys, values);
        point.price = inventory.get("inventory.price").and_then(Value::as_f64);
        Ok(Candidate { point, inventory, too_large })
    }

    /// Each combination in order. It may stop after the first that `is_fatal`.
    fn read_all(
        &self,
        combinations: &[Vec<String>],
        read: impl Fn(&Self, &[String]) -> Result<Candidate, Failure> + Sync,
        is_fatal: impl Fn(&Failure) -> bool + Sync,
        flags: &Flags,
    ) -> Vec<Result<Candidate, Failure>> {
        let (next, done) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
        let lock = || done.lock().expect("nothing panics with the lock");
        // It returns the memory that a valid one's model takes.
        let read_next = || {
            let place = next.fetch_add(1, Relaxed);
            let outcome = read(self, combinations.get(place)?);
            if outcome.as_ref().is_err_and(&is_fatal) {
                next.store(combinations.len(), Relaxed);
            }
            let memory = outcome.as_ref().ok().map(|candidate| candidate.point.memory_to_read);
            lock().insert(place, outcome);
            Some(memory)
        };
        // The first tells how many fit in memory at once, as large traces may not.
        let memory = std::iter::from_fn(read_next).flatten().next().map_or(0, |memory| memory.0);
        let room = flags.total_memory.unwrap_or_else(scheduler::free_memory).0 / (2 * memory).max(1);
        let cores = flags.workers.map_or(usize::MAX, usize::from).min(scheduler::cores());
        let work = || while read_next().is_some() {};
        thread::scope(|scope| {
            for _ in 1..cores.min(room as usize).min(combinations.len() - 1) {
                // With fewer threads it only takes longer.
                _ = thread::Builder::new().stack_size(STACK).spawn_scoped(scope, work);
            }
            work();
        });
        warpsim_runtime::release_free_memory();
        std::mem::take(&mut *lock()).into_values().collect()
    }
}

/// Validates the `combinations`, and gives the `plan` its points.
pub(crate) fn admit(
    plan: &mut Plan,
    combinations: &[Vec<String>],
    source_of: impl Fn(&[String]) -> Source + Sync,
    flags @ Flags { choice, .. }: &Flags,
    models: &[ModelKind],
) -> Result<(), Failure> {
    let keys = &plan.keys.clone();
    let reader =
        Reader { needs_inventory: choice.dry_run || !choice.filters.is_empty(), ..Reader::new(keys, models) };
    let read =
        |reader: &Reader, values: &[String]| reader.read(source_of(values), values.into(), choice.fidelity);
    let is_fatal = |failure: &Failure| !choice.skip_invalid || key_at_fault(failure).is_none();
    let skipped = |values: &[String], why: String, reason: String| Skipped {
        values: point::by_key(keys, values),
        why,
        reason,
    };
    let (mut valid, mut first_refusal) = (Vec::new(), None);
    let refuse = |values: &[String], failure: Failure| {
        if matches!(&failure, Failure::BadInput(_)) {
            let could_skip =
                !choice.skip_invalid && combinations.len() > 1 && key_at_fault(&failure).is_some();
            let hint = if could_skip { " (--skip-invalid leaves invalid combinations out)" } else { "" };
            console::warn(&format!("Nothing was run, because of {}{hint}:", point::label(keys, values)));
        }
        failure
    };
    for (values, outcome) in combinations.iter().zip(reader.read_all(combinations, read, is_fatal, flags)) {
        match outcome {
            Ok(candidate) => valid.push(candidate),
            Err(failure) if is_fatal(&failure) => return Err(refuse(values, failure)),
            Err(failure) => {
                let why = format!("{} is invalid", key_at_fault(&failure).unwrap_or_default());
                plan.skipped.push(skipped(values, why, failure.to_string()));
                first_refusal = first_refusal.or(Some((values, failure)));
            }
        }
    }
    if let Some((values, failure)) = first_refusal.filter(|_| valid.is_empty()) {
        return Err(refuse(values, failure));
    }
    let points = Vec::from_iter(valid.iter().map(|candidate| &candidate.point));
    validation::refuse_what_estimates_ignore(&points)?;
    validation::refuse_axes_without_effect(keys, &points)?;
    for filter in &choice.filters {
        filter.require_figure(valid.iter().map(|candidate| &candidate.inventory))?;
    }
    for Candidate { point, inventory, too_large } in valid {
        let too_large = too_large
            .filter(|_| choice.skip_invalid)
            .map(|text| ("a job does not fit a GPU's memory".into(), text));
        let mut filters = choice.filters.iter();
        match too_large
            .or_else(|| filters.find_map(|it| Some((Skipped::why_by(it), it.objection(&inventory)?))))
        {
            Some((why, reason)) => plan.skipped.push(skipped(&point.values, why, reason)),
            None => plan.points.push(point),
        }
    }
    if plan.points.is_empty() {
        return Err(Failure::BadInput(miette!(
            help = describe(plan).join("\n"),
            "no combination is left to run"
        )));
    }
    Ok(())
}

/// If it is a scenario that was refused, and not a file that can't be read.
fn key_at_fault(failure: &Failure) -> Option<&str> {
    let Failure::BadInput(report) = failure else { return None };
    Some(&*report.downcast_ref::<Finding>()?.invalid.key).filter(|key| !key.is_empty())
}

/// How many combinations were left out for each reason, with the first of them.
pub(crate) fn describe(Plan { skipped, points, .. }: &Plan) -> Vec<String> {
    let mut groups = BTreeMap::<&str, Vec<&Skipped>>::new();
    skipped.iter().for_each(|one| groups.entry(&one.why).or_default().push(one));
    let line = |(why, group): (&str, Vec<&Skipped>)| {
        let label = group[0]
            .values
            .iter()
            .map(|(key, value)| format!("{key}={}", value.as_str().unwrap_or_default()));
        format!(
            "  {} because {why}, such as {}: {}",
            group.len(),
            Vec::from_iter(label).join(" "),
            group[0].reason
        )
    };
    let heading = format!("Skipped {} of the {} combinations:", skipped.len(), skipped.len() + points.len());
    (!skipped.is_empty()).then_some(heading).into_iter().chain(groups.into_iter().map(line)).collect()
}
