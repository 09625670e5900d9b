//! The end of a study, when machines are idle and a slow one could keep all waiting.
//!
//! Nobody knows beforehand how fast a machine is at a run. So an idle one *challenges* it: it starts from a fresh copy of the
//! run's checkpoint. If it draws level, the first attempt is ended. If it gains no ground it is ended itself, and the run
//! is left alone for twice as long as before. A machine that comes back with a run which another has been given races in the same way.

use std::time::Duration;

use warpsim_model::Time;

use super::board::Board;
use super::member::Link;
use super::task::{Racing, Task};
use crate::remote::protocol::RunName;
use crate::scheduler::Resources;

/// How long an attempt is left alone at first, and the time between two looks at a race.
const LAP: Duration = Duration::from_secs(15);
/// A challenger starts from a copy that was made no longer ago, unless the run has no later one.
const FRESH: Duration = Duration::from_secs(8);

impl Board {
    /// Adds a second attempt.
    pub fn race(&mut self, run: &RunName, host: usize, resources: Resources) {
        self.add_attempt(run, host, resources);
        if let Some(Task { racing, .. }) = self.tasks.get_mut(run) {
            *racing = Racing { last_look: None, races: racing.races + 1, ended_at: self.now };
        }
    }

    /// Gives idle machines the runs that will end last. It returns their places in the plan, with those machines.
    pub fn challenge(&mut self) -> Vec<(usize, usize)> {
        let now = self.now;
        let seconds_left = |task: &Task| {
            let [only] = &task.attempts[..] else { return None };
            let since = task.racing.ended_at.max(only.dealt_at);
            let is_due = task.may_be_challenged() && now - since >= LAP * (1 << task.racing.races.min(16));
            is_due.then(|| only.seconds_left(now))
        };
        let mut due = Vec::from_iter(
            self.tasks.iter().filter_map(|(run, task)| Some((seconds_left(task)?, run.clone()))),
        );
        due.sort_by(|one, other| other.0.total_cmp(&one.0));
        due.truncate(self.links().map(|(_, link)| link.free_cores()).sum());
        let mut started = Vec::new();
        for (_, run) in due {
            let task = &self.tasks[&run];
            let (index, first) = (task.index, task.attempts[0].host);
            let is_stale = task.copying.ended_at.is_none_or(|ended_at| now - ended_at > FRESH);
            if is_stale && self.has_news(&run, task) && !task.copying.has_failed(now) {
                self.tasks.entry(run).and_modify(|task| task.copying.is_urgent = true);
                continue;
            }
            // One that has its folder may have lost a race for it, so any other goes first.
            let is_new = |host, link: &Link| host != first && !link.folders.contains(&run);
            let place = self.place(&run, (task.demand, 1), is_new);
            if let Some((host, resources)) =
                place.or_else(|| self.place(&run, (task.demand, 1), |host, _| host != first))
            {
                self.race(&run, host, resources);
                started.push((index, host));
            }
        }
        started
    }

    pub fn judge_races(&mut self) {
        let now = self.now;
        let loser = |(run, task): (&RunName, &mut Task)| {
            let ([first, second], racing) = (&task.attempts[..], &mut task.racing) else { return None };
            let times = [first, second].map(|attempt| attempt.progress.time);
            racing.ended_at = now;
            // Files may never arrive, and an estimate shows no progress. So both then go on to the end.
            if first.is_arriving || second.is_arriving || times == [Time::ZERO; 2] {
                return None;
            }
            // One that has yet to make a step keeps any other from racing.
            if times[1] == Time::ZERO {
                let is_late = now - second.dealt_at > LAP * (2 << racing.races.min(16));
                return is_late.then(|| (run.clone(), second.number));
            }
            let (at, before) = *racing.last_look.get_or_insert((now, times));
            let [lead, challenge] = [0, 1].map(|nth| times[nth].0.saturating_sub(before[nth].0));
            if times[1] > times[0] && challenge > 0 {
                return Some((run.clone(), first.number));
            }
            if now - at < LAP {
                return None;
            }
            racing.last_look = Some((now, times));
            (lead > 0 && challenge <= lead).then(|| (run.clone(), second.number))
        };
        for (run, number) in Vec::from_iter(self.tasks.iter_mut().filter_map(loser)) {
            self.abandon(&run, |attempt| attempt.number == number);
        }
    }
}
