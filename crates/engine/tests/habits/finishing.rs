//! A `finish` that panics.

use serde::{Deserialize, Serialize};
use warpsim_engine::sequential;
use warpsim_engine::worker::Optimism;
use warpsim_model::{Context, Event, Impossible, LpId, Model, Output, Portable, Segment, Time};

use crate::host;

/// LPs that do nothing, and of which all but the first few fail to finish.
struct Leftovers;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Tick;

impl Event for Tick {}

impl Model for Leftovers {
    type Lp = ();
    type Event = Tick;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 2, weight: 10, lookahead: Time(100) }; 12]
    }

    fn start(&self, cx: &mut Context<Self>) {
        cx.schedule(Time(1), Tick);
    }

    fn handle(&self, (): &mut (), _: &Tick, _: &mut Context<Self>) -> Result<(), Impossible> {
        Ok(())
    }

    fn finish(&self, id: LpId, (): &(), _: Time, _: &mut Output<()>) {
        assert!(id.0 < 3, "it still holds something");
    }
}

#[test]
fn of_several_lps_that_fail_to_finish_the_lowest_is_named_whoever_ran_its_block() {
    let expected = sequential::simulate(&Leftovers).unwrap().conclude(&Leftovers).err().unwrap();
    assert_eq!(expected.lp, "LP 3");
    for workers in 1..=3 {
        let ledger = host::simulate(&Leftovers, workers, Optimism::None).unwrap();
        assert_eq!(ledger.conclude(&Leftovers).err().as_ref(), Some(&expected));
    }
}
