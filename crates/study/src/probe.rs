//! One run of `warpsim saturate`, which tells whether a load is carried.
//!
//! The run is stopped after an eighth, a quarter, a half and all of its length, counted from when the [`Conditions`] have
//! settled, and goes on from a checkpoint each time.
//!
//! The backlogs at each two stops are put to the [test of overload](judge), and a run that fails it is not continued. A message that
//! fails is never carried, so it stays in the backlog. An overload of only a few flows is left to [`Tail`].
//!
//! A backlog also grows behind a burst, and while lost packets wait for their first timeout. So an overload must
//! [last](super::backlog), and a search confirms its answer with runs of another [`Length`].

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;

use miette::miette;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_network::Network;
use warpsim_network::overload::{Chance, Reading, Verdict, judge};

use super::backlog::Backlog;
use super::child::{ChildRun, Run, TICK};
use super::conditions::Conditions;
use super::goal;
use super::inputs::Inputs;
use super::plan::Plan;
use super::point::Point;
use super::remote::Dealer;
use super::scheduler::Resources;
use super::status::Status;
use super::tail::Tail;
use super::waits::{Wait, Waits};
use crate::directory::{self, PARTIAL};
use crate::failure::Failure;
use crate::outcome::Assessment;
use crate::scenario::{ModelKind, Override, Scenario, Source};

pub(super) const LOAD: &str = "traffic.0.load";
/// Keeps a run's [`Probe`] in its folder, so that it is made only once.
const FILE: &str = "probe.json";
/// The stream's other seeds count from here, clear of those that scenarios give.
const FIRST_SEED: u64 = 1 << 32;

/// By default each source creates this many messages of one size, and all sources together this many.
const MESSAGES_OF_EACH: f64 = 400.0;
const MESSAGES_OF_ALL: f64 = 200_000.0;
/// A stream lasts for this many round trips at least, so that the network is full well before the first stop.
const ROUND_TRIPS: u64 = 32;
/// And for this many times what its messages spend in hosts, which unlike a round trip is all on their way out.
const DELAYS_IN_HOSTS: u64 = 16;
/// No run is more than so many times as long as the first.
const LONGEST_STRETCH: u64 = 64;
/// A run shows no trend if one wait, such as a timeout, takes up more than this share of it.
const LONGEST_SHARE: f64 = 0.25;
/// A link that drops this share of what it can carry is overloaded. It is about the error of a search.
const SLIGHTEST_OVERLOAD: f64 = 0.02;
/// Links that lose fewer packets than this hardly ever lose one twice in a run.
const FREQUENT_LOSS: f64 = 1e-4;
/// A run that outlasts timeouts warms up for so many, and is then judged for so many.
const TIMEOUTS: [u64; 2] = [2, 4];
/// It is up to so many times as long, if that is what it takes to have so many messages.
const MOST_EXTENSION: u64 = 16;
const MESSAGES_AMONG_TIMEOUTS: f64 = 2.0 * MESSAGES_OF_ALL;
/// There are no such runs if a timeout takes over so many usual runs at full load.
const LONGEST_TIMEOUT: u64 = 1024;
/// Nor is one stretched if the timeouts would add more than so many messages to it.
const MOST_MESSAGES: f64 = 2e7;
/// A warm-up may take so many usual runs.
const LONGEST_WARM_UP: f64 = 256.0;

/// How long the runs at a load are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Length {
    Usual,
    Double,
    /// That, and several of the transport's timeouts too.
    Timeouts,
}

/// What a run has shown.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Probe {
    pub load: f64,
    pub saturated: bool,
    /// The share of the stream's messages that did not add to its backlog, between the last two stops.
    pub carried_share: f64,
    /// When the run was cut short, if it was.
    pub stopped_at_ps: Option<u64>,
    /// The stream's, unless it is saturated.
    pub message_latency_ps: Value,
    /// Relative to the search's own.
    pub folder: PathBuf,
    /// Why the verdict may depend on the run's length.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
}

/// One of the runs at a load.
#[derive(Clone, Copy)]
struct Trial {
    load: f64,
    length: Length,
    /// Its warm-up is so many times as long as that of the first.
    patience: u64,
    /// And the rest so many times.
    stretch: u64,
    /// The stream's, in place of the scenario's own.
    seed: Option<u64>,
}

impl Trial {
    fn first(load: f64, length: Length) -> Self {
        Self { load, length, patience: 1, stretch: 1, seed: None }
    }
}

/// What a run's folder keeps.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Findings {
    #[serde(flatten)]
    pub probe: Probe,
    #[serde(default)]
    waits: Waits,
    #[serde(default)]
    pub has_lost_packets: bool,
    #[serde(default)]
    backlog: Backlog,
    /// The jobs that were over before the load was judged.
    #[serde(default)]
    pub past_jobs: Vec<usize>,
    /// The expectations that a finished run missed, if there are any to miss.
    #[serde(default)]
    pub unmet: Option<Vec<String>>,
}

impl Probe {
    pub fn is_in(folder: &Path) -> bool {
        folder.join(FILE).is_present()
    }
}

/// The first traffic entry of a scenario.
pub(super) struct Stream<'a> {
    source: &'a Source,
    models: &'a [ModelKind],
    pub conditions: Conditions,
    /// With `--hosts`, it has all the runs.
    pub dealer: Option<Dealer>,
    /// The picoseconds for which it runs at a load of 1, and the least at any load.
    pub duration: f64,
    least_duration: Time,
    /// The transport's, if runs can outlast it.
    pub timeout: Option<Time>,
    /// How long the last fault may go on costing packets, and a sender that backs off may take to notice its repair.
    aftermath: Time,
    /// In picoseconds, at a load of 1.
    longest_warm_up: f64,
    sources: f64,
    /// Sources, times how much more their backlogs vary than if all messages had one size.
    walks: f64,
    /// The picoseconds between two messages of a source at a load of 1, times the same factor.
    step: f64,
    /// A message's at the slowest port, likewise. The queue of a port that many sources share walks in such steps.
    slowest_step: f64,
    /// The share of the load by which the search may be wrong.
    pub error: f64,
    /// Whether messages may fail at any load, because of faults or lossy links.
    is_fragile: bool,
    /// Whether some packet of a run may well be lost several times.
    loses_often: bool,
    inputs: Mutex<Inputs>,
}

impl<'a> Stream<'a> {
    pub fn new(source: &'a Source, messages: Option<u32>, models: &'a [ModelKind]) -> Result<Self, Failure> {
        let (mut scenario, mut inputs) =
            (Scenario::read(&source.with([set(LOAD, "1")]), models)?, Inputs::default());
        inputs.admit(&mut scenario)?;
        let network = Network::of_model(&*scenario.simulation);
        let Some((network, stream)) = network.and_then(|network| Some((network, network.first_stream()?)))
        else {
            let help = "put an entry first that has a `load`, such as kind = \"uniform\"";
            return Err(Failure::BadInput(miette!(help = help, "traffic.0: it has no load to raise")));
        };
        scenario.print_warnings();
        let sources = f64::from(stream.sources);
        let usual = MESSAGES_OF_EACH.max(MESSAGES_OF_ALL / sources) * stream.burstiness;
        let messages = messages.map_or(usual, f64::from);
        // The error goes by the square root of the messages, and is the same from the least default up to this one.
        let enough = messages.clamp(MESSAGES_OF_EACH * stream.burstiness, usual);
        let least_duration =
            network.round_trip() * ROUND_TRIPS + network.delay_in_hosts(stream) * DELAYS_IN_HOSTS;
        let usual_duration = Time((usual * stream.gap) as u64).max(least_duration);
        let conditions = Conditions::new(network, stream.period.start, usual_duration)?;
        Ok(Self {
            source,
            models,
            longest_warm_up: usual_duration.0 as f64 * LONGEST_WARM_UP,
            conditions,
            dealer: None,
            duration: messages * stream.gap,
            least_duration,
            timeout: Some(network.timeout())
                .filter(|timeout| timeout.0 / LONGEST_TIMEOUT <= usual_duration.0),
            aftermath: match network.last_link_change() {
                Time::ZERO if !network.has_lasting_fault() => Time::ZERO,
                change => change.saturating_add(network.detection_time()).saturating_sub(stream.period.start),
            },
            sources,
            walks: sources * stream.burstiness,
            step: stream.gap * stream.burstiness,
            slowest_step: stream.bit_picoseconds / network.slowest_port().0 as f64 * stream.burstiness,
            error: SLIGHTEST_OVERLOAD * (enough / messages).sqrt(),
            is_fragile: network.may_have_lost_packets(Time::MAX),
            loses_often: network.loss() >= FREQUENT_LOSS,
            inputs: inputs.into(),
        })
    }

    /// When a trial's warm-up ends, and then its stops.
    fn times(&self, Trial { load, length, patience, stretch, .. }: Trial) -> [Time; 5] {
        let times = |time: Time, factor: u64| Time(time.0.saturating_mul(factor));
        let start = self.conditions.start();
        let mut warm_up = self.conditions.settled - start;
        let mut duration = Time((self.duration / load) as u64).max(self.least_duration);
        if length > Length::Usual {
            duration = times(duration, 2);
        }
        if let (Length::Timeouts, Some(timeout)) = (length, self.timeout) {
            // Few flows meet few timeouts, and chance would decide.
            let span = self.messages_in(times(timeout, TIMEOUTS[1]), load);
            let timeout = times(timeout, ((MESSAGES_AMONG_TIMEOUTS / span) as u64).clamp(1, MOST_EXTENSION));
            warm_up = warm_up.saturating_add(self.aftermath).saturating_add(times(timeout, TIMEOUTS[0]));
            duration = duration.max(times(timeout, TIMEOUTS[1]));
        }
        let eighth = Time(duration.0.div_ceil(8));
        // A burst may be left from before the stream's start, when there is no warm-up to double.
        let warm = start.saturating_add(warm_up).saturating_add(times(warm_up.max(eighth), patience - 1));
        [0, 1, 2, 4, 8].map(|eighths| warm.saturating_add(times(eighth, eighths * stretch)))
    }

    fn can_afford(&self, trial: Trial) -> bool {
        let [end, without_timeouts] =
            [trial, Trial { length: Length::Double, ..trial }].map(|it| self.times(it)[4]);
        self.messages_in(end.saturating_sub(without_timeouts), trial.load) <= MOST_MESSAGES
    }

    /// How many all sources create.
    fn messages_in(&self, time: Time, load: f64) -> f64 {
        self.walks * time.0 as f64 * load / self.step
    }

    /// Whether runs of a length can be stretched far enough to show an overload of a few flows.
    pub fn can_judge_flows(&self, load: f64, length: Length) -> bool {
        self.can_afford(Trial { stretch: 4, ..Trial::first(load, length) })
    }

    /// The scenario at a load, measured over the later half of the stream.
    pub fn at(&self, load: f64, length: Length) -> Result<Point, Failure> {
        self.point(Trial::first(load, length))
    }

    fn point(&self, trial @ Trial { load, seed, .. }: Trial) -> Result<Point, Failure> {
        let [.., from, to] = self.times(trial);
        let durations = self.conditions.lasting.iter().map(|&(number, start)| {
            set(&format!("traffic.{number}.duration"), &format!("{}ps", (to - start).0))
        });
        let window = set("output.measure", &format!("{{ from = '{}ps', to = '{}ps' }}", from.0, to.0));
        let seed = seed.map(|seed| set("traffic.0.seed", &(FIRST_SEED + seed).to_string()));
        let source =
            self.source.with([set(LOAD, &load.to_string()), window].into_iter().chain(durations).chain(seed));
        let mut inputs = self.inputs.lock().expect("nothing panics with the lock");
        let point = Point::new(source, &[LOAD.into()], vec![load.to_string()], self.models, &mut inputs)?;
        inputs.require_one_file_set().map(|()| point)
    }

    /// Judges a `load`, and again after ever longer warm-ups for as long as an overload may pass. It returns the run that
    /// stands for the load.
    pub fn probe(
        &self,
        (load, length): (f64, Length),
        seed: Option<u64>,
        plan: &Plan,
        resources: Resources,
    ) -> Result<(Findings, Point), Failure> {
        let (mut trial, mut earlier) = (Trial { seed, ..Trial::first(load, length) }, None);
        let has_changed = self.conditions.settled > self.conditions.start();
        let has_timeouts = length == Length::Timeouts && self.timeout > Some(Time::ZERO);
        let may_recover = has_timeouts || length > Length::Usual && has_changed;
        loop {
            let (mut findings, point) = self.stretch(trial, plan, resources)?;
            let (backlog, room) = (
                findings.backlog,
                self.longest_warm_up
                    / load
                    / (self.times(trial)[1] - self.conditions.start()).0.max(1) as f64,
            );
            trial.patience *= 2;
            let has_grown = earlier.is_some_and(|it| backlog.has_grown(it));
            if backlog.is_in_doubt && has_grown {
                (findings.probe.saturated, findings.probe.message_latency_ps) = (true, Value::Null);
            }
            let may_grow =
                backlog.is_in_doubt && earlier.is_none_or(|it: Backlog| backlog.of_stream > it.of_stream);
            let may_pass = match backlog.of_bursts {
                0 => may_recover && self.can_afford(trial) && !has_grown,
                _ => earlier.is_none_or(|it| backlog.will_drain(it, room)),
            };
            if (findings.probe.saturated || may_grow) && may_pass && room >= 2.0 {
                earlier = Some(backlog);
                continue;
            }
            findings.probe.notes.extend((findings.probe.saturated && backlog.of_bursts > 0).then(|| {
                format!("At a load of {load} a burst hardly drains, so that load was judged beside it.")
            }));
            return Ok((findings, point));
        }
    }

    /// Runs a trial, and then longer ones for as long as its slowest flows leave a doubt.
    fn stretch(
        &self,
        mut trial: Trial,
        plan: &Plan,
        resources: Resources,
    ) -> Result<(Findings, Point), Failure> {
        let run = |trial| {
            let point = self.point(trial)?;
            // If a run failed because the scenario was edited meanwhile, reading that again says so.
            self.run_once(trial, &point, &plan.path(&point), resources)
                .or_else(|failure| self.point(trial).and(Err(failure)))
                .map(|findings| (findings, point))
        };
        let (load, (mut first, point)) = (trial.load, run(trial)?);
        let latency = |run: &Findings, key| run.probe.message_latency_ps[key].as_f64().unwrap_or(0.0);
        let (mut last, fastest) = (first.clone(), latency(&first, "min"));
        let step = (self.step / load).max(self.slowest_step);
        let [mut flows, mut receivers] = [(); 2].map(|()| Tail::new(self.sources, step, self.error));
        while !last.probe.saturated {
            let ([warm, .., end], Waits { of_a_flow, at_a_receiver }) = (self.times(trial), last.waits);
            let length = (end - warm).0 as f64;
            let of_a_flow = Wait { picoseconds: of_a_flow.picoseconds - fastest, ..of_a_flow };
            // Where packets are often lost, the slowest messages are only those that had most timeouts.
            let (verdict, slowest) = match self.loses_often {
                true => {
                    let of_flows = flows.add(length, Wait { flows: f64::MAX, ..of_a_flow });
                    (receivers.add(length, at_a_receiver).max(of_flows), "p999")
                }
                false => (flows.add(length, of_a_flow), "max"),
            };
            let wait = latency(&last, slowest) - fastest;
            let is_too_short = wait > LONGEST_SHARE * length;
            let can_outlast_it = wait < LONGEST_SHARE * length * (LONGEST_STRETCH / trial.stretch) as f64;
            let is_in_doubt = verdict == Verdict::Undecided || is_too_short && can_outlast_it;
            trial.stretch *= 2;
            if verdict == Verdict::Overloaded {
                (last.probe.saturated, last.probe.message_latency_ps) = (true, Value::Null);
            } else if is_in_doubt && self.can_afford(trial) && trial.stretch <= LONGEST_STRETCH {
                (last, _) = run(trial)?;
            } else {
                first.probe.notes.extend((is_in_doubt || is_too_short).then(|| {
                    format!(
                        "At a load of {load} a message waited for {:.1} µs, and the run is too short to tell whether \
                         such waits add up. The limit may be lower: raise --messages.",
                        wait / 1e6
                    )
                }));
                return Ok((first, point));
            }
        }
        Ok((last, point))
    }

    /// Runs the `point` of a trial in a `folder`, unless that has been done before.
    fn run_once(
        &self,
        trial @ Trial { load, stretch, .. }: Trial,
        point: &Point,
        folder: &Path,
        resources: Resources,
    ) -> Result<Findings, Failure> {
        point.require_folder(folder)?;
        directory::require_replaceable(folder, &[FILE])?;
        if let Ok(findings) = directory::read_json(&folder.join(FILE)) {
            return Ok(findings);
        }
        // An interrupted run may be past a stop, and can't go back to it.
        directory::remove_run(folder);
        self.dealer.iter().for_each(|dealer| dealer.discard(point));

        let ([warm, stops @ ..], mut earlier) = (self.times(trial), None);
        let (mut drops, mut backlog) = (0, Backlog::default());
        let (mut carried_share, mut stopped_at_ps) = (1.0, None);
        for stop in stops {
            let result = run(point, folder, (resources, self.dealer.as_ref()), Some(stop))?;
            let earlier_drops =
                std::mem::replace(&mut drops, result["network"]["packets"]["dropped"].as_u64().unwrap_or(0));
            let messages = &result["network"]["traffic"][0]["messages"];
            let [sent, delivered] =
                ["sent", "delivered"].map(|count| messages[count].as_f64().unwrap_or(0.0));
            let reading = Reading {
                age: (stop - warm).0 as f64,
                wait: (sent - delivered) / self.messages_in(Time(1), load),
            };
            let Some((was_sent, was_backlog, was)) = earlier.replace((sent, sent - delivered, reading))
            else {
                (backlog.of_stream, backlog.of_bursts) =
                    (sent - delivered, self.conditions.left_of_bursts(&result["network"]));
                continue;
            };
            if let Some(timeout) =
                self.timeout.filter(|_| trial.length == Length::Timeouts && drops > earlier_drops)
            {
                backlog.stall = self.messages_in(timeout, load) / self.sources;
            }
            let (created, gain) = ((sent - was_sent).max(1.0), sent - delivered - was_backlog);
            carried_share = (1.0 - gain / created).min(1.0);
            // A run that is not stretched ends in a guess. Chance tips that now and then, so each further guess would lower the answer.
            let chance = match stop == stops[3] && stretch == 1 {
                true => Chance::even(self.step / load),
                // The sources may all share one queue.
                false => Chance::of_mean(1.0, self.step / load),
            };
            backlog.is_in_doubt = judge(&[was, reading], chance, 0.0) == Verdict::Overloaded;
            if backlog.is_in_doubt && gain > backlog.chance([was_backlog, sent - delivered]) {
                backlog.is_in_doubt = false;
                stopped_at_ps = Some(stop.0);
                break;
            }
        }
        // Too few messages wait for one overloaded link to show in the backlog, but a whole run warns of it.
        let result = if stopped_at_ps.is_none() {
            run(point, folder, (resources, self.dealer.as_ref()), None)?
        } else {
            Value::Null
        };
        let network = &result["network"];
        self.conditions.require_lasting_jobs(network, load, stops[3])?;
        let is_warned = Assessment::of(&result).warnings.iter().any(|warning| warning.code == "saturated");
        // Nor do they show if that link drops them.
        let count = |name: &str| network["traffic"][0]["messages"][name].as_f64().unwrap_or(0.0);
        let of_a_full_link = count("sent") / self.sources / load;
        let has_dropped = !self.is_fragile && count("failed") > SLIGHTEST_OVERLOAD * of_a_full_link;
        let saturated = stopped_at_ps.is_some() || is_warned || has_dropped || network["deadlocked"] == true;
        let message_latency_ps =
            if saturated { Value::Null } else { network["traffic"][0]["message_latency_ps"].clone() };
        let probe = Probe {
            load,
            saturated,
            carried_share,
            stopped_at_ps,
            message_latency_ps,
            folder: point.folder.clone(),
            notes: Vec::new(),
        };
        let waits = if saturated {
            Ok(Waits::default())
        } else {
            Waits::read(folder, self.sources, count("sent") / self.sources)
        };
        let waits = waits.map_err(|error| Failure::Other(miette!("{error}; run again to go on")))?;
        let past_jobs = self.conditions.past_jobs(network);
        let findings = Findings {
            probe,
            waits,
            has_lost_packets: drops > 0,
            backlog,
            past_jobs,
            unmet: goal::unmet(&result),
        };
        directory::publish(folder, FILE, directory::pretty(&findings))?;
        Ok(findings)
    }
}

pub(super) fn set(key: &str, value: &str) -> Override {
    format!("{key}={value}").parse().expect("the keys are well formed")
}

/// Returns why the run failed, if it did.
fn run_here(
    point: &Point,
    folder: &Path,
    resources: Resources,
    flags: &[OsString],
) -> Result<Option<String>, Failure> {
    let mut child = ChildRun::start(0, point, folder, resources, flags)?;
    while !child.has_ended() {
        thread::park_timeout(TICK);
    }
    Ok(child.failure())
}

/// Takes a run on to a time or to its end, and returns its result so far.
pub(super) fn run(
    point: &Point,
    folder: &Path,
    (resources, dealer): (Resources, Option<&Dealer>),
    until: Option<Time>,
) -> Result<Value, Failure> {
    let flags = Vec::from_iter(until.map(|until| OsString::from(format!("--until={}ps", until.0))));
    let failure = match dealer {
        Some(dealer) => dealer.run(point, folder, &flags)?,
        None => run_here(point, folder, resources, &flags)?,
    };
    let partial: Value = directory::read_json(&folder.join(PARTIAL)).unwrap_or_default();
    match Status::of(folder) {
        Status::Published(result, _) => Ok(result),
        Status::Bug(why) => {
            Err(Failure::Bugs(format!("At {}, the design reached an impossible state. {why}", point.label)))
        }
        _ if until.is_some_and(|until| partial["until_ps"] == until.0) => Ok(partial),
        _ => {
            let why = failure.unwrap_or_else(|| "it was stopped".into());
            Err(Failure::Other(miette!("the run at {} failed: {why}; run again to go on", point.label)))
        }
    }
}
