//! A wake-up's place in the order depends on its time and its LP alone.

use serde::{Deserialize, Serialize};
use warpsim_engine::sequential;
use warpsim_engine::worker::Optimism;
use warpsim_model::{Context, Event, Impossible, LpId, Model, Portable, Segment, Time, impossible, mix};

use crate::host;

const DUE: Time = Time::from_ns(100);

/// Every LP asks for a wake-up at one time, in an event whose time the seed chooses, and fails in it.
struct Sleepers(u64);

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Bell {
    Set,
    Ring,
}

impl Event for Bell {}

impl Model for Sleepers {
    type Lp = ();
    type Event = Bell;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        self.0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 4, weight: 1, lookahead: DUE }; 4]
    }

    fn start(&self, cx: &mut Context<Self>) {
        cx.schedule(Time(mix(self.0 << 8 | u64::from(cx.me().0)) % DUE.0), Bell::Set);
    }

    fn handle(&self, (): &mut (), bell: &Bell, cx: &mut Context<Self>) -> Result<(), Impossible> {
        match bell {
            Bell::Set => cx.wake_at(DUE, Bell::Ring),
            Bell::Ring => return Err(impossible!("it has overslept")),
        }
        Ok(())
    }
}

#[test]
fn of_lps_that_fail_in_wake_ups_at_one_instant_the_same_is_blamed_whatever_asked_for_them() {
    for model in (0..20).map(Sleepers) {
        for bug in [sequential::simulate(&model).err(), host::simulate(&model, 2, Optimism::Auto).err()] {
            assert_eq!(bug.unwrap().lp, model.name(LpId(0)));
        }
    }
}
