//! Runs a job's slowest ranks on a network that takes no time. There a collective only waits for the last of its ranks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use warpsim_model::Time;

use super::executor::{Pace, Progress};
use super::plan::{SlowStages, Training};
use crate::traffic::host::Activity;
use crate::traffic::job::program::Task;
use crate::traffic::job::transformer::grid::Kind::Pipeline;

/// An iteration on that network, in picoseconds.
#[derive(Clone, Copy, Default)]
pub struct Ideal {
    pub time: f64,
    /// How often the first replica's average stage computes in a layer.
    pub steps: f64,
    /// What its stages' [pacers](super::pacers) together [lose](Training::lost) to each kind.
    pub lost: [f64; 5],
}

/// What is added to that network, to see what it does to an iteration.
#[derive(Clone, Copy, Default)]
pub struct Delays {
    /// To each of those [steps](Ideal::steps).
    pub step: Time,
    /// To each message between stages.
    pub send: Time,
}

/// One rank for each stage of a replica.
struct Chain {
    replica: usize,
    paces: Vec<Pace>,
    /// How many chains the replica has.
    peers: usize,
}

impl Training {
    /// A chain of each replica's pacers, and a second unless its stragglers have the busiest experts. Replicas that are alike are
    /// run once.
    fn chains<'a>(&self, replicas: impl IntoIterator<Item = &'a SlowStages>) -> Vec<Chain> {
        let (mut chains, mut seen) = (Vec::new(), Vec::new());
        for (replica, slow) in replicas.into_iter().enumerate() {
            let stages = 0..self.pipeline.stages;
            let pairs = Vec::from_iter(stages.map(|stage| self.slowest_paces(slow.get(&stage).copied())));
            if !seen.contains(&pairs) {
                let peers = 1 + usize::from(pairs.iter().any(|[one, other]| one.load != other.load));
                let paces = |nth: usize| pairs.iter().map(|pair| pair[nth]).collect();
                chains.extend((0..peers).map(|nth| Chain { replica, paces: paces(nth), peers }));
                seen.push(pairs);
            }
        }
        chains
    }

    pub(super) fn run_ideally<'a>(
        &self,
        replicas: impl IntoIterator<Item = &'a SlowStages>,
        delays: Delays,
    ) -> Ideal {
        let (chains, stages) = (self.chains(replicas), self.pipeline.stages as usize);
        let begin = |nth: usize| Progress::of(self.grid.moved(Pipeline, 0, (nth % stages) as u32));
        let mut ranks = Vec::from_iter((0..chains.len() * stages).map(begin));
        let mut events =
            BinaryHeap::from_iter((0..ranks.len()).map(|rank| Reverse((Time::ZERO, rank, None))));
        // By rank and tag: when a message that has been sent comes, and the task that waits for one that has not.
        let (mut sent, mut awaited) = (HashMap::<(usize, u32), Time>::default(), HashMap::default());
        // By replica unless it spans them, stage and tag: the tasks that wait in a collective.
        let mut meetings = HashMap::<(Option<usize>, usize, u32), Vec<(usize, u32)>>::default();
        let (mut end, mut steps) = (Time::ZERO, 0.0);
        while let Some(Reverse((now, rank, finished))) = events.pop() {
            let (chain, stage, progress) = (&chains[rank / stages], rank % stages, &mut ranks[rank]);
            (end, progress.clock.now) = (now, now);
            finished.into_iter().for_each(|task| self.finish_task(progress, task));
            while let Some((id, task)) = self.next_task(progress, &|_| chain.paces[stage]) {
                let mut finish = |rank, id, time| events.push(Reverse((now + time, rank, Some(id))));
                match task {
                    Task::Compute(time) | Task::ComputeAtOnce(time) => {
                        let is_step = matches!(task, Task::Compute(_)) && self.is_in_layer(progress, id);
                        steps += f64::from(is_step && rank < stages);
                        finish(rank, id, if is_step { time + delays.step } else { time });
                        continue;
                    }
                    Task::Receive { tag } => match sent.remove(&(rank, tag)) {
                        Some(arrival) if arrival <= now => {}
                        Some(arrival) => {
                            finish(rank, id, arrival - now);
                            continue;
                        }
                        None => {
                            awaited.insert((rank, tag), id);
                            continue;
                        }
                    },
                    Task::Send { to, tag, .. } => {
                        let to = rank - stage + self.grid.place(Pipeline, to) as usize;
                        match awaited.remove(&(to, tag)) {
                            Some(receive) => finish(to, receive, delays.send),
                            None => _ = sent.insert((to, tag), now + delays.send),
                        }
                    }
                    Task::Collective { first_tag, .. } if chains.len() > 1 => {
                        let (replica, members) = match self.name_task(progress, id, &task) {
                            Some(Activity::Data) => (None, chains.len()),
                            Some(Activity::Expert) => (Some(chain.replica), chain.peers),
                            _ => (None, 1),
                        };
                        let key = (replica, stage, first_tag);
                        let mut waiting = meetings.remove(&key).unwrap_or_default();
                        if waiting.len() + 1 < members {
                            waiting.push((rank, id));
                            meetings.insert(key, waiting);
                            continue;
                        }
                        waiting.into_iter().for_each(|(rank, id)| finish(rank, id, Time::ZERO));
                    }
                    _ => {}
                }
                self.finish_task(progress, id);
            }
        }
        let iterations = f64::from(self.iterations.max(1));
        let lost = |kind: usize| ranks[..stages].iter().map(|it| self.lost(it)[kind].0 as f64).sum::<f64>();
        Ideal {
            time: end.0 as f64 / iterations,
            steps: steps / stages as f64 / iterations,
            lost: std::array::from_fn(|kind| lost(kind) / iterations),
        }
    }
}
