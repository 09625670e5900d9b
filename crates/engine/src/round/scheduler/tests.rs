//! Every interleaving of a few workers and rounds, by `loom`.

use std::sync::Arc;

use super::Demand::{Everyone, Many, Solo};
use super::*;

const TASKS: u64 = 2;

/// For each round after the first: who is to work in it, and whose queues the tasks move to.
type Rounds = &'static [(Demand, Option<[usize; 2]>)];

/// A queue grows, one is emptied, and both stay as they are for a round.
const FIVE_ROUNDS: Rounds = &[(Many, Some([1, 1])), (Solo, None), (Many, Some([1, 0])), (Everyone, None)];

/// How many tasks a worker ran in a round.
#[derive(Default)]
struct Count(u64);

impl WorkerOutput for Count {
    fn summary(&self) -> Summary {
        Summary::default()
    }

    fn reset(&mut self) {
        self.0 = 0;
    }
}

/// The control data is the round's number, and a task is how often it has run. The first and the last
/// rounds are full ones.
fn work(scheduler: &Scheduler<u64, u64, Count>, me: usize, rounds: Rounds, shares: bool) {
    let mut participant = scheduler.join(me);
    loop {
        while participant.claim(true) {
            let Access { control, task, output, previous } = participant.access().unwrap();
            let runs = task.unwrap();
            assert_eq!(std::mem::replace(runs, *control + 1), *control);
            assert_eq!(previous.iter().map(|(.., count)| count.0).sum::<u64>(), TASKS * (*control).min(1));
            output.0 += 1;
            if shares {
                participant.share();
            }
        }
        if participant.access().is_some_and(|access| *access.control == rounds.len() as u64) {
            return;
        }
        if participant.finish() {
            let Closing { control: round, mut tasks, outputs } = participant.closing().unwrap();
            let (demand, queues) = rounds[*round as usize];
            if let Some(workers) = queues {
                tasks.set_queues(workers.into_iter().zip(0..));
            }
            assert_eq!(outputs.iter().map(|(.., count)| count.0).sum::<u64>(), TASKS);
            *round += 1;
            participant.open(demand);
            continue;
        }
        while !participant.is_new_round() {
            loom::thread::yield_now();
        }
    }
}

#[test]
fn each_task_runs_once_a_round_and_no_access_races_in_any_interleaving() {
    check_every_interleaving(FIVE_ROUNDS, false, 3);
}

#[test]
fn no_access_races_when_a_solo_round_is_shared_after_all() {
    check_every_interleaving(FIVE_ROUNDS, true, 2);
}

#[test]
fn no_access_races_in_a_shared_solo_round_with_three_preemptions() {
    check_every_interleaving(&[(Solo, Some([1, 1])), (Everyone, Some([1, 0]))], true, 3);
}

#[test]
#[ignore = "it takes half an hour, so run it before a release"]
fn no_access_races_around_a_shared_solo_round_with_three_preemptions() {
    check_every_interleaving(FIVE_ROUNDS, true, 3);
}

fn check_every_interleaving(rounds: Rounds, shares: bool, preemptions: usize) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(preemptions);
    model.check(move || {
        let scheduler = Arc::new(Scheduler::new(0, 2, (0..TASKS).map(|task| (task as usize, 0)).collect()));
        let other = loom::thread::spawn({
            let scheduler = scheduler.clone();
            move || work(&scheduler, 1, rounds, shares)
        });
        work(&scheduler, 0, rounds, shares);
        other.join().unwrap();
    });
}

#[test]
fn a_worker_that_never_steals_still_does_all_of_a_solo_round() {
    loom::model(|| {
        let scheduler = Scheduler::<u64, u64, Count>::new(0, 2, vec![(0, 0), (1, 0)]);
        let run_round = |participant: &mut Participant<u64, u64, Count>| {
            while participant.claim(false) {}
            participant.finish()
        };
        let [mut sleeper, mut closer] = [0, 1].map(|worker| scheduler.join(worker));
        assert_eq!([&mut sleeper, &mut closer].map(run_round), [false, true]);
        closer.never_steals = true;
        closer.open(Solo);
        assert!(run_round(&mut closer));
    });
}
