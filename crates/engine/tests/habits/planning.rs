//! Events that are planned under numbers of the model's choice.

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::Optimism;
use warpsim_engine::{Diagnostic, sequential};
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time};

use crate::host;

const DUE: Time = Time::from_ns(50_000);

/// Each LP plans alarms for one time: with some numbers at its start, and with others in a handler.
struct Alarms(&'static [u32], &'static [u32]);

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Message {
    Tick,
    Alarm(usize),
}

impl Event for Message {}

fn plan(numbers: &[u32], cx: &mut Context<Alarms>) {
    for (nth, &number) in numbers.iter().enumerate() {
        cx.plan_numbered(number, DUE - cx.now(), Message::Alarm(nth));
    }
}

impl Model for Alarms {
    type Lp = ();
    type Event = Message;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time::from_ns(10) }; 4]
    }

    fn start(&self, cx: &mut Context<Self>) {
        cx.schedule(Time(5), Message::Tick);
        plan(self.0, cx);
    }

    fn handle(&self, (): &mut (), message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
        if let Message::Tick = message {
            plan(self.1, cx);
        }
        Ok(())
    }
}

/// How many events happen, which must be the same in every engine.
fn run(model: Alarms) -> Result<u64, Box<Diagnostic>> {
    let expected = sequential::simulate(&model).map(|ledger| ledger.totals);
    for optimism in [Optimism::None, Optimism::Unbounded] {
        assert_eq!(host::simulate(&model, 2, optimism).map(|ledger| ledger.totals), expected);
    }
    expected.map(|totals| totals.events())
}

#[test]
fn every_engine_refuses_a_second_event_with_the_same_number_and_time() {
    for model in [Alarms(&[3, 7, 3], &[]), Alarms(&[3, 1], &[3]), Alarms(&[], &[0, 0])] {
        assert!(run(model).is_err_and(|bug| bug.reason.contains("`plan_numbered`")));
    }
}

#[test]
fn start_may_number_its_events_in_any_order_and_handlers_go_on_from_the_highest() {
    assert_eq!(run(Alarms(&[7, 0, 3], &[8, 20])), Ok(4 * 6));
}
