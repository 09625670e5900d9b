//! What a worker holds for speculation, which the seeded simulation limits but does not measure.

mod peer;

use peer::{Peer, first_entries, frame_of_report};
use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Report;
use warpsim_engine::worker::{Optimism, Options, Step, Tuning, Worker};
use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Bytes, Context, Event, Impossible, LpId, Model, Portable, Segment, Time};

const CALLS: u64 = 2000;
const ECHOES: u64 = 10;
const LOOKAHEAD: Time = Time(10);

/// The second LP calls the first, the latest call first, and each call has its echoes.
struct Canyon;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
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

    fn handle(&self, (): &mut (), _: &Sound, cx: &mut Context<Self>) -> Result<(), Impossible> {
        (0..ECHOES).for_each(|_| cx.send(LpId(1), LOOKAHEAD, Sound));
        Ok(())
    }
}

#[test]
fn unconfirmed_sends_stay_within_the_limit_while_each_straggler_is_undone_by_the_next() {
    let memory = Bytes(64 << 10);
    let tuning = Tuning { speculation: 1, ..Tuning::default() };
    let options = Options { optimism: Optimism::Unbounded, memory, tuning, ..Options::default() };
    let (pool, mut caller) = (peer::pool(&Canyon, 0, &options), Peer::default());
    let mut wall = Worker::new(&Canyon, &pool, 0, None);
    let laggard = Report { floor: Key::ZERO, last_real: Key::at(LOOKAHEAD * CALLS), ..Report::EMPTY };
    caller.inbox.push_back(frame_of_report(&laggard));
    caller.run(&mut wall).unwrap();

    for call in first_entries(&Canyon) {
        let frame = caller.frame_of(&[call]);
        caller.inbox.push_back(frame);
        while !matches!(wall.step(&mut caller, false).unwrap(), Step::Closed(_)) {}

        let activity = wall.activity();
        let standing = activity.speculated * ECHOES - activity.spared - activity.anti_messages;
        assert!(standing * size_of::<Envelope<Sound>>() as u64 <= memory.0, "{standing} sends stand");
    }
    assert!(wall.activity().speculated > CALLS / 2, "the limit stopped speculation for good");
}
