//! The conditions under which `warpsim saturate` looks for a limit.
//!
//! A network has a single limit only while nothing else in it changes. So the streams that run beside the first are made
//! to last as long as it does, and a load is judged only after the scenario's last change. How long a job takes is not
//! known beforehand, so the search is refused when one is seen to end in a run.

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

pub(super) struct Conditions {
    /// From then on no link fails or is repaired, no entry starts, and each burst has had twice its length.
    pub settled: Time,
    /// The numbers and starts of the streams that last to the end of each run, beginning with the first entry.
    pub lasting: Vec<(usize, Time)>,
    /// The numbers of the other entries that are left as they are.
    jobs: Vec<usize>,
    /// Those of the streams that are waited for.
    bursts: Vec<usize>,
    /// The key that makes the last change.
    key: String,
    has_lasting_fault: bool,
}

impl Conditions {
    /// The first stream has this `start`, and by default it lasts for the `usual` time at full load.
    pub fn new(network: &Network, start: Time, usual: Time) -> Result<Self, Failure> {
        let latest = latest_change(start, usual);
        let first_length = network.entries().next().map_or(0, |(first, _)| (first.end - first.start).0);
        let (mut lasting, mut jobs, mut bursts) = (vec![(0, start)], Vec::new(), Vec::new());
        let mut changes = vec![start];
        for (number, (Range { start: begins, end }, load)) in network.entries().enumerate().skip(1) {
            // A stream that is brief, or begins later and soon ends, is a burst. It is waited for, and as long again for its queues.
            let drained = if load.is_some() { end.saturating_add(end - begins) } else { begins };
            let is_brief = (end - begins).0 < first_length / BRIEF;
            let lasts =
                load.is_some_and(|load| load.period.contains(&start) && !is_brief || drained > latest);
            lasting.extend(lasts.then_some((number, begins)));
            jobs.extend(load.is_none().then_some(number));
            bursts.extend((load.is_some() && !lasts).then_some(number));
            changes.push(if lasts { begins } else { drained });
        }
        let conditions = Self { lasting, jobs, bursts, ..Self::after(changes, network) };
        conditions.require_settled_soon(usual).map(|()| conditions)
    }

    /// Beside a service, every other entry is left as it is.
    pub fn of_service(network: &Network) -> Self {
        Self::after(network.entries().map(|(period, _)| period.start).collect(), network)
    }

    /// Each entry makes the last of its `changes` at the time that is given for it.
    fn after(changes: Vec<Time>, network: &Network) -> Self {
        let of_entries =
            changes.iter().enumerate().map(|(number, &time)| (time, format!("traffic.{number}")));
        let (settled, key) = of_entries.fold((network.last_link_change(), "faults".to_owned()), Ord::max);
        let (lasting, jobs) = (vec![(0, changes[0])], (1..changes.len()).collect());
        Self {
            settled,
            lasting,
            jobs,
            bursts: Vec::new(),
            key,
            has_lasting_fault: network.has_lasting_fault(),
        }
    }

    /// When the first entry starts.
    pub fn start(&self) -> Time {
        self.lasting[0].1
    }

    /// Refuses a change that is too late to wait for, if a run would otherwise take the `usual` time.
    pub fn require_settled_soon(&self, usual: Time) -> Result<(), Failure> {
        let (Self { settled, key, .. }, latest) = (self, latest_change(self.start(), usual));
        if *settled <= latest {
            return Ok(());
        }
        Err(Failure::BadInput(miette!(
            help = format!("leave that change out, or make it happen by {latest}"),
            "{key}: there is a change at {settled}, so the network has no single limit, and that is too late to wait for"
        )))
    }

    /// What a reader of the answer must know of them. It does not hold beside the `past_jobs`.
    pub fn notes(&self, past_jobs: &[usize]) -> Vec<String> {
        let kept = self.lasting[1..].iter().map(|(number, _)| {
            format!("This is the limit beside traffic {number}, which was made to last as long as each run.")
        });
        let jobs = self.jobs.iter().filter(|number| !past_jobs.contains(number));
        let jobs =
            jobs.map(|number| format!("This is the limit beside traffic {number}, which was left as it is."));
        let waited = (self.settled > self.start()).then(|| {
            format!(
                "Faults or other traffic change the network until {}. This is its limit once it has recovered from that.",
                self.settled
            )
        });
        let faults = self
            .has_lasting_fault
            .then(|| "This is the limit with the faults that are never repaired.".into());
        kept.chain(jobs).chain(waited).chain(faults).collect()
    }

    /// How many messages of bursts are on their way, by the `network` of a partial result.
    pub fn left_of_bursts(&self, network: &Value) -> u64 {
        self.bursts
            .iter()
            .filter_map(|&number| network["traffic"][number]["messages"]["pending"].as_u64())
            .sum()
    }

    /// The jobs of a finished run that were over before a load was judged.
    pub fn past_jobs(&self, network: &Value) -> Vec<usize> {
        self.ends_of_jobs(network)
            .filter(|&(_, time)| time <= self.settled)
            .map(|(number, _)| number)
            .collect()
    }

    fn ends_of_jobs(&self, network: &Value) -> impl Iterator<Item = (usize, Time)> {
        let end = |&number: &usize| {
            Some((number, Time(network["traffic"][number]["completion_time_ps"].as_u64()?)))
        };
        self.jobs.iter().filter_map(end)
    }

    /// Refuses the finished run at a `load`, if a job ended while that was judged, which is up to the `end` of the stream.
    pub fn require_lasting_jobs(&self, network: &Value, load: f64, end: Time) -> Result<(), Failure> {
        let ended = self.ends_of_jobs(network).find(|&(_, time)| self.settled < time && time < end);
        // A deadlock ends every job.
        let Some((number, time)) = ended.filter(|_| network["deadlocked"] != true) else {
            return Ok(());
        };
        Err(Failure::BadInput(miette!(
            help = "make that entry last longer, leave it out, or start traffic.0 after it",
            "traffic.{number}: it ended after {:.1} of the {:.1} µs of the run at a load of {load}, so the network has no single limit",
            time.0 as f64 / 1e6,
            end.0 as f64 / 1e6
        )))
    }
}

fn latest_change(start: Time, usual: Time) -> Time {
    start.saturating_add(Time(usual.0.saturating_mul(LONGEST_WAIT)))
}
