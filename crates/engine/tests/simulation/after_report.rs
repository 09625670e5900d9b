//! A host runs nothing more in a long window once it has reported how far it got. The random seeds do not reach that case.

#[expect(dead_code, reason = "both hosts are real ones here")]
#[path = "../peer/mod.rs"]
mod peer;

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::{Options, Outcome, Step, Tuning, Worker};
use warpsim_engine::{Totals, sequential};
use warpsim_model::{Bytes, Context, Event, Impossible, LpId, Model, Portable, Segment, Time};

const LOOKAHEAD: Time = Time::from_ns(100);
const END: Time = Time::from_ns(2000);
const MEMORY: usize = 64 << 10;

/// It is too large to be saved, so it runs nothing in a window, and its host reports after one round.
const LARGE: LpId = LpId(0);
/// It prolongs the run in that round.
const CLOCK: LpId = LpId(1);
/// It has stopped at a maintenance event, which it could now run. That sends a greeting to the other host.
const GREETER: LpId = LpId(2);
const ABROAD: LpId = LpId(3);

struct Greetings;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Tick {
    is_real: bool,
}

impl Event for Tick {
    fn is_maintenance(&self) -> bool {
        !self.is_real
    }
}

impl Model for Greetings {
    type Lp = Vec<u8>;
    type Event = Tick;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        [1, 1, 1, 3].map(|weight| Segment { lps: 1, weight, lookahead: LOOKAHEAD }).into()
    }

    fn start(&self, cx: &mut Context<Self>) -> Vec<u8> {
        let me = cx.me();
        if me != ABROAD {
            cx.schedule(LOOKAHEAD + Time(me.0.into()), Tick { is_real: [LARGE, CLOCK].contains(&me) });
        }
        vec![1; if me == LARGE { MEMORY } else { 0 }]
    }

    fn handle(&self, _: &mut Vec<u8>, &tick: &Tick, cx: &mut Context<Self>) -> Result<(), Impossible> {
        if cx.me() != ABROAD && cx.now() < END {
            cx.schedule(LOOKAHEAD, tick);
        }
        if cx.me() == GREETER {
            cx.send(ABROAD, LOOKAHEAD, tick);
        }
        Ok(())
    }
}

#[test]
fn a_host_that_hears_of_a_later_real_event_after_its_report_runs_nothing_more() {
    let tuning = Tuning { quiet_rounds: 0, shortest_period: std::time::Duration::MAX, ..Tuning::default() };
    let options = Options { memory: Bytes(MEMORY as u64), tuning, ..Options::default() };
    let pools = [0, 1].map(|rank| peer::pool(&Greetings, rank, &options));
    let mut workers = pools.each_ref().map(|pool| Worker::new(&Greetings, pool, 0, None));
    let (mut links, mut totals) = (<[peer::Peer; 2]>::default(), Totals::default());
    let (mut has_ended, mut rank) = ([false; 2], 0);
    while has_ended != [true; 2] {
        let step = workers[rank].step(&mut links[rank], false).unwrap();
        let sent = std::mem::take(&mut links[rank].sent);
        links[1 - rank].inbox.extend(sent);
        if let Step::Outcome(Outcome::Ended(ledger)) = &step {
            totals.merge(ledger.totals);
            has_ended[rank] = true;
        }
        // The second host takes a step only when the first waits for it.
        rank = usize::from(has_ended[0] || !has_ended[1] && rank == 0 && matches!(step, Step::AwaitsFrames));
    }
    assert_eq!(totals, sequential::simulate(&Greetings).unwrap().totals);
    let activity = workers[0].activity();
    assert!(activity.memory_stalls > 0 && activity.reloads > 0, "{activity:?}");
}
