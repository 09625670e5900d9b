//! `warpsim saturate` for an inference job: the most requests that it can serve in a second.
//!
//! A queue is stable below the rate at which it works off a backlog. So all requests are made to come at once, in
//! ever greater numbers. The further requests of each run, over the further time that it takes, give that rate
//! without the time that batches take to fill and to drain. Twice the requests can take twice as long by chance, as with
//! half-empty batches or one long answer, so several doublings in a row must agree. Runs at lower rates are then left as a sweep.

use std::collections::BTreeMap;

use miette::miette;
use serde_json::{Value, json};
use warpsim_model::Time;
use warpsim_network::Network;

use super::conditions::Conditions;
use super::goal;
use super::inputs::Inputs;
use super::point::Point;
use super::probe::{self, set};
use super::remote::{Dealer, Leftovers};
use super::status::Status;
use super::study::{Study, rounded};
use crate::failure::Failure;
use crate::scenario::{ModelKind, Scenario, Source};

pub(super) const RATE: &str = "traffic.0.rate";
pub(super) const REQUESTS: &str = "traffic.0.requests";
const AT_ONCE: f64 = 1e12;
/// The search ends when filling and draining take no more than this share of a run, after so many doublings in a row.
const PRECISION: f64 = 0.1;
const AGREEING: u32 = 3;
const FEWEST_REQUESTS: u64 = 128;
const MOST_DOUBLINGS: usize = 14;
/// The shares of the limit at which latencies are measured.
const CURVE: [f64; 4] = [0.25, 0.5, 0.75, 0.9];

pub(super) struct Service<'a> {
    source: &'a Source,
    models: &'a [ModelKind],
    inputs: Inputs,
    pub requests: u64,
    conditions: Conditions,
    pub dealer: Option<Dealer>,
}

pub(super) fn finding(rate: f64) -> String {
    format!("It can serve about {rate} requests a second.")
}

impl<'a> Service<'a> {
    /// If the scenario is valid, and its first entry serves requests.
    pub fn new(source: &'a Source, requests: Option<u32>, models: &'a [ModelKind]) -> Option<Self> {
        let scenario = Scenario::read(&source.with([set(RATE, &AT_ONCE.to_string())]), models).ok()?;
        let network = Network::of_model(&*scenario.simulation)?;
        let (given, conditions) = (network.first_requests()?, Conditions::of_service(network));
        scenario.print_warnings();
        let requests = requests.map_or(given.max(FEWEST_REQUESTS), u64::from);
        Some(Self { source, models, inputs: Inputs::default(), requests, conditions, dealer: None })
    }

    pub fn search(mut self, mut study: Study) -> Result<(), Failure> {
        let [served, further] = self.limit(&study)?;
        // What a run has served can be served.
        let limit = further.max(served);
        let (mut curve, mut notes) = (Vec::new(), self.conditions.notes(&[]));
        let mut unmet = BTreeMap::new();
        let mut measure = |rate: f64| {
            if let Some(known) = unmet.get(&rate.to_bits()) {
                return Ok(Option::clone(known));
            }
            let (point, result) = self.run(rate, &study)?;
            let entries = &result["network"]["traffic"];
            let [first, later] = ["time_to_first_token_ps", "time_per_token_ps"].map(|key| &entries[0][key]);
            let probe = json!({ "rate": rate, "time_to_first_token_ps": first, "time_per_token_ps": later, "folder": point.folder });
            let text = format!("rate {rate:<8}first token {}; later tokens {}", tail(first), tail(later));
            study.say(&json!({ "type": "probe", "probe": probe }), &text);
            notes.extend(
                first_to_end(entries)
                    .map(|it| format!("At a rate of {rate}, traffic {it} ended before the requests did.")),
            );
            curve.push((rate, probe, point));
            Ok::<_, Failure>(unmet.entry(rate.to_bits()).or_insert(goal::unmet(&result)).clone())
        };
        let (rates, mut has_goal) = (CURVE.map(|share| rounded(share * limit)), false);
        for rate in rates {
            has_goal |= measure(rate)?.is_some();
        }
        let [rate, low, high] = [limit, served.min(further), limit].map(rounded);
        let goal = has_goal
            .then(|| goal::search(&rates, rate, |rate| Ok(measure(rate)?.unwrap_or_default())))
            .transpose()?;
        curve.sort_by(|one, other| one.0.total_cmp(&other.0));
        let (curve, points): (Vec<_>, Vec<_>) =
            curve.into_iter().map(|(_, probe, point)| (probe, point)).unzip();
        study.plan.points.extend(points);
        let answer = json!({ "rate": rate, "low": low, "high": high, "notes": notes, "curve": curve });
        study.conclude(answer, goal, &finding(rate))
    }

    /// The rate of the longest run, and that of its further requests. It leaves as many requests as were first seen to be enough.
    fn limit(&mut self, study: &Study) -> Result<[f64; 2], Failure> {
        let (mut earlier, mut agreeing) = (None, 0);
        for _ in 0..=MOST_DOUBLINGS {
            let ((_, result), requests) = (self.run(AT_ONCE, study)?, self.requests);
            let entries = &result["network"]["traffic"];
            if let Some(number) = first_to_end(entries) {
                return Err(Failure::BadInput(miette!(
                    help = "make that entry last longer, or leave it out",
                    "traffic.{number}: it ended before {requests} requests were served, so there is no single limit"
                )));
            }
            let served = entries[0]["requests_per_second"].as_f64().unwrap_or_default();
            let text = format!("{requests} requests at once are served at {} a second", rounded(served));
            study.say(
                &json!({ "type": "backlog", "requests": requests, "requests_per_second": served }),
                &text,
            );
            let seconds = requests as f64 / served;
            if let Some(earlier) = earlier.replace(seconds) {
                let further = requests as f64 / 2.0 / (seconds - earlier);
                let is_steady = (served / further - 1.0).abs() <= PRECISION;
                let [before, after] = [earlier, seconds].map(|seconds| Time((seconds * 1e12) as u64));
                if is_steady {
                    self.conditions.require_settled_soon(after)?;
                }
                let is_settled = self.conditions.start().saturating_add(before) >= self.conditions.settled;
                agreeing = if is_steady && is_settled { agreeing + 1 } else { 0 };
                if agreeing == AGREEING {
                    self.requests >>= AGREEING - 1;
                    return Ok([served, further]);
                }
            }
            self.requests *= 2;
        }
        Err(Failure::BadInput(miette!(
            help = "begin with more",
            "{REQUESTS}: they are too few to fill the batches"
        )))
    }

    /// The run at a rate, and its result.
    fn run(&mut self, rate: f64, study: &Study) -> Result<(Point, Value), Failure> {
        let source =
            self.source.with([set(RATE, &rate.to_string()), set(REQUESTS, &self.requests.to_string())]);
        let point =
            Point::new(source, &[RATE.into()], vec![rate.to_string()], self.models, &mut self.inputs)?;
        self.inputs.require_one_file_set()?;
        let folder = study.plan.path(&point);
        point.require_folder(&folder)?;
        let leftovers = Leftovers::in_study(&study.plan.out);
        if self.dealer.is_none() && !Status::of(&folder).is_final() {
            leftovers.give_to(&point, &folder);
        }
        let result = probe::run(&point, &folder, (study.resources_of(&point), self.dealer.as_ref()), None)?;
        leftovers.forget(&point);
        if result["network"]["traffic"][0]["unanswered_requests"] != 0 {
            return Err(Failure::BadInput(miette!(
                help = format!("{} says what was lost", folder.join("summary.txt").display()),
                "traffic.0: some requests are never answered, so it has no limit"
            )));
        }
        Ok((point, result))
    }
}

/// Another entry that sent something, but did not last as long as the first.
fn first_to_end(entries: &Value) -> Option<usize> {
    let end = |entry: &Value| entry["completion_time_ps"].as_u64().unwrap_or(0);
    entries.as_array()?.iter().position(|entry| (1..end(&entries[0])).contains(&end(entry)))
}

fn tail(times: &Value) -> String {
    match times["mean"].as_f64().zip(times["p99"].as_f64()) {
        Some((mean, p99)) => format!("{:.3} ms, p99 {:.3} ms", mean / 1e9, p99 / 1e9),
        None => "none measured".into(),
    }
}
