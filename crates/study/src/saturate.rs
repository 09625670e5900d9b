//! `warpsim saturate`: a bisection for the load at which the first traffic entry saturates the network.
//!
//! Its runs are short, so their answer is confirmed by longer ones. If those disagree, it searches on with such runs.
//! Its bounds are then widened until the stream's other seeds agree with them.
//! The loads that were carried are left as a sweep, so that `warpsim report` draws their latencies.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use clap::Args;
use miette::miette;
use serde_json::{Value, json};
use warpsim_files::Look;
use warpsim_run_folder::Made;

use super::capacity::{self, RATE, Service};
use super::goal;
use super::plan::{Plan, SATURATE};
use super::point::Point;
use super::probe::{Findings, LOAD, Length, Probe, Stream};
use super::remote::{Dealer, HostFlags, Limits};
use super::scheduler::{self, Resources, Scheduler};
use super::status;
use super::stored_search::stored_answer;
use super::study::{Study, rounded, show_answer};
use crate::console;
use crate::directory::SWEEP;
use crate::failure::{Failure, While};
use crate::preemption::StopSignals;
use crate::scenario::{ModelKind, Source};
use crate::upgrade::MODELS_MAY_DIFFER;

/// The search ends when its bounds are this close, and within this share of the upper one too.
const PRECISION: (f64, f64) = (0.01, 0.05);
/// No load below this is tried.
const LEAST_LOAD: f64 = 0.001;
/// A bisection tries few light loads, so these shares of the highest that was carried fill in the curve.
const LIGHT_LOADS: [f64; 3] = [0.25, 0.5, 0.75];
/// So many loads are run side by side at most, which are those of three steps.
const MOST_ABREAST: usize = 7;
/// A bound is confirmed at so many times the search's error beyond it.
const MARGIN: f64 = 2.0;
/// The bounds must hold for so many other seeds of the stream.
const OTHER_SEEDS: u64 = 2;

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    source: Source,

    /// The folder for the runs and saturation.json [default: the scenario's name, and -saturation]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,

    /// Worker processes of all runs together [default: one for each core]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,

    /// The messages of each endpoint in a run; four times as many halve the error [default: 400, or more if
    /// endpoints are few or sizes vary]. For inference: the requests to begin with
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(16..))]
    messages: Option<u32>,

    // Off, since people read the default; turn it on for a script. No gain was measured, and it has no journal entry.
    /// Print each load that is tried, and the answer, as JSON lines
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    hosts: HostFlags,
}

struct Search<'a> {
    stream: Stream<'a>,
    study: Study,
    length: Length,
    tried: Vec<(Findings, Point)>,
    /// Why the answer has not been confirmed in full.
    doubt: Option<&'static str>,
}

pub fn command(flags: &Flags, models: &[ModelKind]) -> Result<(), Failure> {
    let Flags { source, json, .. } = flags;
    let service = Service::new(source, flags.messages, models);
    let stream = service.is_none().then(|| Stream::new(source, flags.messages, models)).transpose();
    let (key, machines) = (if service.is_some() { RATE } else { LOAD }, flags.hosts.machines()?);
    let out = flags.out.clone().unwrap_or_else(|| format!("{}-saturation", source.name()).into());
    let accepted = stream.as_ref().ok().and_then(Option::as_ref);
    if let Some(answer) = stored_answer(&out, (source, models), accepted, service.as_ref())? {
        console::warn(&format!("Another release of warpsim made this search. {MODELS_MAY_DIFFER}"));
        let [load, low, high] = ["load", "low", "high"].map(|key| answer[key].as_f64().unwrap_or_default());
        let finding = answer["rate"].as_f64().map_or_else(|| finding(load, low, high), capacity::finding);
        show_answer(&out, *json, answer, &finding);
        return Ok(());
    }
    let stream = stream?;
    let _made = Made::of(&out);
    let plan = Plan { command: SATURATE, ..Plan::empty(source, out, vec![key.into()]) }.hold()?;
    let lock = |out: &Path| {
        let claim = status::try_lock(out).while_(format_args!("writing in {}", out.display()))?;
        claim.ok_or_else(|| Failure::BadInput(miette!("another search is using {}", out.display())))
    };
    // A new folder gets its lock only once nothing can refuse the command.
    let early = plan.out.join(SWEEP).is_present().then(|| lock(&plan.out)).transpose()?;
    let cores = flags.workers.map_or_else(scheduler::cores, usize::from);
    let all = Resources { cores, memory: scheduler::free_memory() };
    let scheduler = Scheduler { all, workers_per_run: None, tasks: 1 };
    let limits = Limits { cores: flags.workers.map(usize::from), ..Limits::default() };
    let connect = |machines| Dealer::connect(machines, &plan.out, limits, *json, &StopSignals::default());
    let mut dealer = machines.map(connect).transpose()?;
    // A search that has its answer may need no host.
    if !plan.out.join(crate::study::FILE).is_present() {
        dealer.iter().try_for_each(Dealer::await_a_host)?;
    }
    plan.claim()?;
    let _claim = early.map_or_else(|| lock(&plan.out), Ok)?;
    // Its machines go however it ends.
    dealer.iter_mut().for_each(|dealer| dealer.is_over = true);
    let study = Study { scheduler, plan, json: *json };
    if let Some(mut service) = service {
        service.dealer = dealer;
        return service.search(study);
    }
    let mut stream = stream.expect("what is no service is a stream");
    stream.dealer = dealer;
    let mut search = Search { stream, study, length: Length::Usual, tried: Vec::new(), doubt: None };

    let (mut low, mut high) = (0.0, 1.0);
    loop {
        while let Some(middle) = next_load(low, high) {
            search.run_ahead(&loads_to_come(low, high))?;
            *if search.is_saturated(middle)? { &mut high } else { &mut low } = middle;
        }
        search.run_checks_ahead(low, high)?;
        let mut goal = None;
        if search.confirm(low, high)? {
            search.try_light_loads(low)?;
            goal = search.within_expectations(high)?;
        }
        // A longer run may have moved a bound, and so does a lighter load that was too much.
        match search.bounds() {
            bounds if bounds == (low, high) => return search.conclude((low, high), goal),
            bounds => (low, high) = bounds,
        }
    }
}

fn finding(load: f64, low: f64, high: f64) -> String {
    match (low, high) {
        (0.0, _) if load <= LEAST_LOAD => format!("It is saturated even at a load of {high}."),
        (_, 1.0) if load > 1.0 - PRECISION.0 && next_load(low, high).is_none() => {
            format!("It carries every load that was tried, up to {low}.")
        }
        _ if low == 0.0 || high == 1.0 => {
            format!("It saturates at a load of about {load}, between {low} and {high}.")
        }
        _ => format!("It saturates at a load of about {load}: {low} was carried, and {high} was not."),
    }
}

/// The load to try between two bounds, unless they are close enough.
fn next_load(low: f64, high: f64) -> Option<f64> {
    (high - low > PRECISION.0.min(PRECISION.1 * high) && high > 2.0 * LEAST_LOAD)
        .then(|| rounded((low + high) / 2.0))
}

/// Every load that the next few steps may try, in the order of the steps.
fn loads_to_come(low: f64, high: f64) -> Vec<f64> {
    let (mut bounds, mut loads) = (VecDeque::from([(low, high)]), Vec::new());
    while let Some((low, high)) = bounds.pop_front().filter(|_| loads.len() < MOST_ABREAST) {
        if let Some(middle) = next_load(low, high) {
            bounds.extend([(low, middle), (middle, high)]);
            loads.push(middle);
        }
    }
    loads
}

impl Search<'_> {
    /// If the first of these `loads` is yet to be run, runs it beside as many of the others as fit in the cores that it
    /// can't use. That only fills their folders: the search takes the same steps on any machine.
    fn run_ahead(&self, loads: &[f64]) -> Result<(), Failure> {
        let first = self.stream.at(loads[0], self.length)?;
        if !Probe::is_in(&self.study.plan.path(&first)) {
            let (each, room) = self.room_for(&first);
            self.run_abreast(loads.iter().take(room).map(|&load| (load, self.length, None)), each, room);
        }
        Ok(())
    }

    /// Likewise for all that is still to be run if these bounds hold, the longest first.
    fn run_checks_ahead(&self, low: f64, high: f64) -> Result<(), Failure> {
        let (length, (each, room)) = (self.length, self.room_for(&self.stream.at(high, self.length)?));
        let beyond = [rounded(high * self.margin()), rounded(low / self.margin())];
        let is_tried = |load: &f64| (LEAST_LOAD..1.0).contains(load);
        // Runs that outlast timeouts are costly, and often move the bounds.
        if self.confirming_length(low, high) == Length::Double {
            let confirming = beyond
                .into_iter()
                .take(1)
                .filter(|_| length < Length::Double)
                .map(|it| (it, Length::Double, None));
            let seeded = beyond
                .into_iter()
                .flat_map(|load| (1..=OTHER_SEEDS).map(move |seed| (load, length, Some(seed))));
            let light = LIGHT_LOADS.map(|share| (rounded(share * low), length, None));
            self.run_abreast(
                confirming.chain(seeded).chain(light).filter(|(load, ..)| is_tried(load)),
                each,
                room,
            );
        }
        Ok(())
    }

    /// What a run like this one takes, and how many fit side by side.
    fn room_for(&self, point: &Point) -> (Resources, usize) {
        let each = self.study.resources_of(point);
        let dealer = self.stream.dealer.as_ref();
        (each, dealer.map_or(each.times_in(self.study.scheduler.all), |dealer| dealer.room_for(point)))
    }

    /// Each of the `probes` is a load, a length and a seed. With no `room` for two, they are left until they are needed.
    fn run_abreast(
        &self,
        probes: impl Iterator<Item = (f64, Length, Option<u64>)>,
        each: Resources,
        room: usize,
    ) {
        let probes = Vec::from_iter(probes.filter(|_| room > 1));
        let next = AtomicUsize::new(0);
        let work = || {
            while let Some(&(load, length, seed)) = probes.get(next.fetch_add(1, Relaxed)) {
                // A run that fails is tried again if the search comes to it, and is reported then.
                _ = self.stream.probe((load, length), seed, &self.study.plan, each);
            }
        };
        thread::scope(|scope| {
            (0..room.min(probes.len())).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, work))
        });
    }

    /// A bound is confirmed at this many times itself, or this part of it.
    fn margin(&self) -> f64 {
        1.0 + MARGIN * self.stream.error
    }

    fn has_lost_packets(&self, low: f64, high: f64) -> bool {
        [low, high].iter().filter_map(|&load| self.findings(load)).any(|it| it.has_lost_packets)
    }

    fn confirming_length(&self, low: f64, high: f64) -> Length {
        let needs_timeouts = self.has_lost_packets(low, high) && self.stream.timeout.is_some();
        self.length.max(if needs_timeouts { Length::Timeouts } else { Length::Double })
    }

    /// Moves a `bound` out, in ever longer steps, until the other seeds agree that the next step `is_too_much`, or is not.
    fn widen(&self, bound: f64, is_too_much: bool, length: Length) -> Result<f64, Failure> {
        let (mut load, mut factor, mut steps) = (bound, self.margin(), 0);
        loop {
            load = rounded(if is_too_much { load * factor } else { load / factor });
            let is_beyond_all = !(LEAST_LOAD..1.0).contains(&load);
            if is_beyond_all || self.do_other_seeds_agree(load, is_too_much, length)? {
                return Ok(match steps {
                    0 => bound,
                    _ if is_beyond_all => load.min(1.0).floor(),
                    _ => load,
                });
            }
            (factor, steps) = (factor.powi(1 + steps.min(1)), steps + 1);
        }
    }

    /// A seed disagrees only if it also does so in runs of the confirming `length`.
    fn do_other_seeds_agree(&self, load: f64, is_too_much: bool, length: Length) -> Result<bool, Failure> {
        for seed in 1..=OTHER_SEEDS {
            let differs = |length| {
                let resources = self.study.resources_of(&self.stream.at(load, length)?);
                let (findings, _) =
                    self.stream.probe((load, length), Some(seed), &self.study.plan, resources)?;
                let line = json!({ "type": "other_seed", "seed": seed, "probe": findings.probe });
                self.study.say(&line, &format!("{} (other seed {seed})", describe(&findings.probe)));
                Ok::<_, Failure>(findings.probe.saturated != is_too_much)
            };
            if differs(self.length)? && (length == self.length || differs(length)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The most load below the `limit` that meets the scenario's expectations, if it has any.
    fn within_expectations(&mut self, limit: f64) -> Result<Option<Value>, Failure> {
        let carried =
            self.tried.iter().map(|(it, _)| it).filter(|it| it.unmet.is_some() && it.probe.load < limit);
        let mut carried = Vec::from_iter(carried.map(|it| it.probe.load));
        carried.sort_by(f64::total_cmp);
        let unmet = |load| {
            let is_saturated = self.is_saturated(load)?;
            let unmet = self.findings(load).and_then(|it| it.unmet.clone()).filter(|_| !is_saturated);
            Ok(unmet.unwrap_or_else(|| vec!["the load is not carried".to_owned()]))
        };
        (!carried.is_empty()).then(|| goal::search(&carried, limit, unmet)).transpose()
    }

    /// Whether longer runs agree that the limit is between these bounds. If not, only they are believed from now on.
    fn confirm(&mut self, low: f64, high: f64) -> Result<bool, Failure> {
        let length = self.confirming_length(low, high);
        self.doubt = (self.has_lost_packets(low, high) && length < Length::Timeouts).then_some(
            "Packets were lost, and `transport.retransmit_after` is too long for any run to outlast. The limit may be far from this.",
        );
        if length <= self.length {
            return Ok(true);
        }
        let margin = self.margin();
        let (below, mut above) =
            (rounded(low / margin), Some(rounded(high * margin)).filter(|&load| load < 1.0));
        let is_of_few_flows = self.findings(high).is_some_and(|it| it.probe.stopped_at_ps.is_none());
        if above.take_if(|&mut load| is_of_few_flows && !self.stream.can_judge_flows(load, length)).is_some()
        {
            self.doubt = Some(
                "A link or a few flows set this limit. The network is too large to follow them through many timeouts, so it may be higher.",
            );
        }
        // Lost packets can also fill their windows so slowly that a short run does not see it.
        let below = (length == Length::Timeouts && below >= LEAST_LOAD).then_some(below);
        for (load, should_saturate) in [(above, true), (below, false)] {
            if let Some(load) = load
                && self.try_load(load, length)? != should_saturate
            {
                self.tried.retain(|(it, _)| [above, Some(load)].contains(&Some(it.probe.load)));
                self.length = length;
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn try_light_loads(&mut self, carried: f64) -> Result<(), Failure> {
        let light = LIGHT_LOADS.map(|share| rounded(share * carried));
        let light = Vec::from_iter(light.into_iter().filter(|&load| load >= LEAST_LOAD));
        for (place, &load) in light.iter().enumerate() {
            self.run_ahead(&light[place..])?;
            self.is_saturated(load)?;
        }
        Ok(())
    }

    /// The lowest load that was not carried, after the highest that was tried below it.
    fn bounds(&self) -> (f64, f64) {
        let probes = || self.tried.iter().map(|(findings, _)| &findings.probe);
        let high = probes().filter(|probe| probe.saturated).map(|probe| probe.load).fold(1.0, f64::min);
        (probes().map(|probe| probe.load).filter(|&load| load < high).fold(0.0, f64::max), high)
    }

    fn findings(&self, load: f64) -> Option<&Findings> {
        self.tried.iter().map(|(findings, _)| findings).find(|findings| findings.probe.load == load)
    }

    fn is_saturated(&mut self, load: f64) -> Result<bool, Failure> {
        match self.findings(load) {
            Some(findings) => Ok(findings.probe.saturated),
            None => self.try_load(load, self.length),
        }
    }

    /// Whether runs of a length are saturated. They take the place of any others at that load.
    fn try_load(&mut self, load: f64, length: Length) -> Result<bool, Failure> {
        let resources = self.study.resources_of(&self.stream.at(load, length)?);
        let (findings, point) = self.stream.probe((load, length), None, &self.study.plan, resources)?;
        self.study.say(&json!({ "type": "probe", "probe": findings.probe }), &describe(&findings.probe));
        let saturated = findings.probe.saturated;
        self.tried.retain(|(other, _)| other.probe.load != load);
        self.tried.push((findings, point));
        Ok(saturated)
    }

    fn conclude(mut self, (low, high): (f64, f64), goal: Option<Value>) -> Result<(), Failure> {
        // Where there is a doubt, longer runs are more than the search can afford.
        let length = if self.doubt.is_some() { self.length } else { self.confirming_length(low, high) };
        let widest = [self.widen(low, false, length)?, self.widen(high, true, length)?];
        self.tried.sort_by(|(one, _), (other, _)| one.probe.load.total_cmp(&other.probe.load));
        let (load, curve) =
            (rounded((low + high) / 2.0), Vec::from_iter(self.tried.iter().map(|(it, _)| &it.probe)));
        let bounds = curve.iter().filter(|probe| [low, high].contains(&probe.load));
        let mut notes = self.stream.conditions.notes(self.findings(low).map_or(&[], |it| &it.past_jobs));
        notes.extend(bounds.flat_map(|probe| probe.notes.clone()).chain(self.doubt.map(str::to_owned)));
        notes.extend((widest != [low, high]).then(|| {
            format!(
                "With the scenario's own seed the limit is between {low} and {high}. Other seeds disagree, so the bounds are wider. \
                 Either the limit depends on the partners that the stream draws, or the runs are too short: raise --messages."
            )
        }));
        let [low, high] = widest;
        let answer = json!({ "load": load, "low": low, "high": high, "notes": notes, "curve": curve });
        self.study
            .plan
            .points
            .extend(self.tried.into_iter().filter(|(it, _)| !it.probe.saturated).map(|(_, point)| point));
        self.study.conclude(answer, goal, &finding(load, low, high))
    }
}

fn describe(probe: &Probe) -> String {
    let microseconds = |statistic: &str| probe.message_latency_ps[statistic].as_f64().unwrap_or(0.0) / 1e6;
    let finding = match probe.stopped_at_ps {
        Some(stop) => format!(
            "saturated  {:.0}% carried, cut short at {:.1} µs",
            100.0 * probe.carried_share,
            stop as f64 / 1e6
        ),
        None if probe.saturated => {
            "saturated  a link or a flow is overloaded, messages failed, or the network deadlocked".into()
        }
        None if probe.message_latency_ps["mean"].is_null() => "carried    no latency was measured".into(),
        None => {
            format!("carried    latency {:.3} µs, p99 {:.3} µs", microseconds("mean"), microseconds("p99"))
        }
    };
    format!("load {:<8}{finding}", probe.load)
}
