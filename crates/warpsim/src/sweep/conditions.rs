//! The conditions under which `warpsim saturate` looks for a limit.
//!
//! A network has a single limit only while nothing else in it changes. So the streams that run beside the first are made
//! to last as long as it does, and a load is judged only after the scenario's last change. How long a job takes is not
//! known beforehand, so one that ends too soon is repeated in a second run. The answer says if that can't be done.

use std::collections::BTreeMap;
use std::ops::Range;

use miette::miette;
use serde_json::Value;
use warpsim_model::Time;
use warpsim_network::Network;

use crate::failure::Failure;

/// A search waits for up to so many usual runs at full load.
const LONGEST_WAIT: u64 = 16;
/// A stream is brief if it lasts for less than one part in so many of the first, as the scenario gives that.
const BRIEF: u64 = 32;
/// A job that ended too soon is repeated to last for about so many runs, since its pace may change.
const RUNS_OF_A_JOB: f64 = 1.5;
/// But only up to so many times as often at once, since a single iteration doesn't show the pause between two.
const MOST_MORE_REPEATS: f64 = 32.0;
/// Queues take many of a job's iterations to settle, so a run holds so many, unless that makes it longer than by default.
const ITERATIONS_OF_A_RUN: u64 = 64;

/// For each job that is repeated more often than the scenario says: its number, and how often.
pub(super) type Repeats = BTreeMap<usize, u64>;

/// A traffic entry that has no `load`.
struct Job {
    number: usize,
    start: Time,
    /// Until when it is waited for, if it should be brief.
    brief_until: Time,
    /// The key that says how often it is repeated, and the scenario's value, unless it can't be.
    repeats: Option<(&'static str, u64)>,
}

pub(super) struct Conditions {
    /// From then on no link fails or is repaired, no entry starts, and no burst is left.
    pub settled: Time,
    /// The numbers and starts of the streams that last to the end of each run, beginning with the first entry.
    pub lasting: Vec<(usize, Time)>,
    /// The least length of a run beside these jobs.
    pub least_duration: Time,
    jobs: Vec<Job>,
}

impl Conditions {
    /// The first stream has this `start`, and by default it lasts for the `usual` time at full load.
    pub fn new(
        network: &Network,
        start: Time,
        usual: Time,
        is_trace: impl Fn(usize) -> bool,
    ) -> Result<Self, Failure> {
        let latest = start.saturating_add(Time(usual.0.saturating_mul(LONGEST_WAIT)));
        let first_length = network.entries().next().map_or(0, |(first, _)| (first.end - first.start).0);
        let (mut lasting, mut jobs) = (vec![(0, start)], Vec::new());
        let mut least_duration = Time::ZERO;
        let mut changes = vec![(start, String::new()), (network.last_link_change(), "faults".to_owned())];
        for (number, (Range { start: begins, end }, load)) in network.entries().enumerate().skip(1) {
            // A stream that is brief, or begins later and soon ends, is a burst. It is waited for, and as long again for its queues.
            let drained = if load.is_some() { end.saturating_add(end - begins) } else { begins };
            let is_brief = (end - begins).0 < first_length / BRIEF;
            let lasts =
                load.is_some_and(|load| load.period.contains(&start) && !is_brief || drained > latest);
            lasting.extend(lasts.then_some((number, begins)));
            let mut change = if lasts { begins } else { drained };
            let repeats = network.repeats(number).filter(|_| !is_trace(number));
            if load.is_none() && repeats.is_none_or(|(_, count)| count > 0) {
                // It takes longer than its estimate, so it is given the most that a brief one may take, and as long again.
                let brief = Time(first_length.min(usual.0) / BRIEF);
                let brief_until = if end - begins < brief { begins.saturating_add(brief) } else { begins };
                change = brief_until.saturating_add(brief_until - begins).min(latest).max(begins);
                if let Some((_, count)) = repeats.filter(|_| brief_until == begins) {
                    let enough = Time(((end - begins).0 / count).saturating_mul(ITERATIONS_OF_A_RUN));
                    least_duration = least_duration.max(enough.min(usual));
                }
                jobs.push(Job { number, start: begins, brief_until, repeats });
            }
            changes.push((change, format!("traffic.{number}")));
        }
        let (settled, key) = changes.into_iter().max().expect("the first stream starts");
        if settled > latest {
            let help = format!("leave that change out, or make it happen by {latest}");
            return Err(Failure::BadInput(miette!(
                help = help,
                "{key}: there is a change at {settled}, so the network has no single limit, and that is too late to wait for"
            )));
        }
        Ok(Self { settled, lasting, least_duration, jobs })
    }

    /// What a reader of the answer must know of them.
    pub fn notes(&self) -> Vec<String> {
        let kept = self.lasting[1..].iter().map(|(number, _)| {
            format!("This is the limit beside traffic {number}, which was made to last as long as each run.")
        });
        let waited = (self.settled > self.lasting[0].1).then(|| {
            format!(
                "Faults or other traffic change the network until {}. This is its limit from then on.",
                self.settled
            )
        });
        kept.chain(waited).collect()
    }

    /// The keys and values that repeat jobs so often.
    pub fn settings(&self, repeats: &Repeats) -> Vec<(String, u64)> {
        let setting = |job: &Job| {
            Some((format!("traffic.{}.{}", job.number, job.repeats?.0), *repeats.get(&job.number)?))
        };
        self.jobs.iter().filter_map(setting).collect()
    }

    /// The jobs that were not brief, and were over before the `end` of the stream, with the times at which they were.
    fn ended_early(&self, network: &Value, end: Time) -> impl Iterator<Item = (&Job, Time)> {
        self.jobs.iter().filter_map(move |job| {
            let ended = Time(network["traffic"][job.number]["completion_time_ps"].as_u64()?);
            (job.brief_until < ended && ended < end).then_some((job, ended))
        })
    }

    /// How often to repeat jobs so that they last to the `end`, after a finished run that had these `repeats`.
    pub fn repeats_to_last(&self, network: &Value, end: Time, repeats: &Repeats) -> Repeats {
        let mut more = repeats.clone();
        // A job that waits for ever would do so again.
        for (job, ended) in self.ended_early(network, end).filter(|_| network["outcome"] != "unfinished") {
            let Some((_, given)) = job.repeats else { continue };
            let factor = RUNS_OF_A_JOB * (end - job.start).0 as f64 / (ended - job.start).0 as f64;
            let count = more.entry(job.number).or_insert(given);
            *count = ((*count as f64 * factor.min(MOST_MORE_REPEATS)).ceil() as u64).min(u32::MAX.into());
        }
        more
    }

    /// A note for each job that had more `repeats` in the finished run at a `load`, or was over before its `end`.
    pub fn notes_on_jobs(&self, network: &Value, load: f64, end: Time, repeats: &Repeats) -> Vec<String> {
        let repeated = repeats.keys().map(|number| {
            format!(
                "Where traffic {number} ended before a run did, it was repeated. This is the limit beside it."
            )
        });
        let ended = self.ended_early(network, end).map(|(Job { number, .. }, ended)| {
            format!(
                "At a load of {load}, traffic {number} ended after {:.1} of the run's {:.1} µs. The limit beside it may \
                 be lower, so the answer may depend on --messages: make that entry last longer, or leave it out.",
                ended.0 as f64 / 1e6,
                end.0 as f64 / 1e6
            )
        });
        repeated.chain(ended).collect()
    }
}
