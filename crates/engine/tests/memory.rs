//! What a worker holds for speculation, which the seeded simulation limits but does not measure.

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::{Report, Round};
use warpsim_engine::partition::{Partition, Shape};
use warpsim_engine::worker::{Optimism, Options, Task, Tuning, Worker};
use warpsim_model::{Bytes, Context, Envelope, Event, Impossible, Key, LpId, Model, Segment, Time};

const CALLS: u64 = 2000;
const ECHOES: u64 = 10;
const LOOKAHEAD: Time = Time(10);

/// The second LP calls the first, the latest call first, and each call has its echoes.
struct Canyon;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
struct Sound;

impl Event for Sound {}

impl Model for Canyon {
    type Lp = ();
    type Event = Sound;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: LOOKAHEAD }; 2]
    }

    fn start(&self, cx: &mut Context<Self>) {
        if cx.me() == LpId(1) {
            (1..=CALLS).rev().for_each(|call| cx.send(LpId(0), LOOKAHEAD * call, Sound));
        }
    }

    fn handle(&self, (): &mut (), _: Sound, cx: &mut Context<Self>) -> Result<(), Impossible> {
        (0..ECHOES).for_each(|_| cx.send(LpId(1), LOOKAHEAD, Sound));
        Ok(())
    }
}

#[test]
fn sends_in_doubt_stay_within_the_limit_while_each_straggler_is_undone_by_the_next() {
    let memory = Bytes(64 << 10);
    let tuning = Tuning { speculative_stretch: 1, round: 0, ..Tuning::default() };
    let options = Options { optimism: Optimism::Unbounded, memory, tuning, ..Options::default() };
    let plan = Partition::new(&Canyon.layout(), &Shape::even(1, 2)).plan(0, 1);
    let [mut wall, mut caller] = [0, 1].map(|me| Worker::start(&Canyon, &plan, me, options.clone()));
    let mut calls = Vec::new();
    caller.poll_output(|_, batch| calls.extend_from_slice(batch));
    let laggard = Report { floor: Key::ZERO, last_real: Key::at(LOOKAHEAD * CALLS), ..Report::EMPTY };

    for call in calls.chunks(calls.len() / CALLS as usize) {
        let report = wall.poll_output(|_, _| {}).expect("a round needs no work");
        wall.handle_round(&Round::close([report, laggard].into_iter(), None));
        while wall.next_task() != Task::Speculation {
            wall.advance();
        }
        wall.handle_batch(call).unwrap();
        wall.advance();

        let activity = wall.activity();
        let standing = activity.speculated * ECHOES - activity.spared - activity.anti_messages;
        assert!(standing * size_of::<Envelope<Sound>>() as u64 <= memory.0, "{standing} sends stand");
    }
    assert!(wall.activity().speculated > CALLS / 2, "the limit stopped speculation for good");
}
