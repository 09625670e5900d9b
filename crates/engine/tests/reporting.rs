//! When a host reports. Rounds between hosts are slow, so each should take GVT as far as it can.

#[expect(dead_code, reason = "other tests use the rest")]
mod peer;

use peer::{Peer, frame_of_report};
use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Report;
use warpsim_engine::worker::{Optimism, Options, Tuning, Worker};
use warpsim_model::kernel::Key;
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time};

const LOOKAHEAD: Time = Time(10);

/// Two clocks that tick for ever, and never hear from each other.
struct Clocks;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Tick;

impl Event for Tick {}

impl Model for Clocks {
    type Lp = ();
    type Event = Tick;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: LOOKAHEAD }; 2]
    }

    fn start(&self, cx: &mut Context<Self>) {
        cx.schedule(LOOKAHEAD, Tick);
    }

    fn handle(&self, (): &mut (), _: &Tick, cx: &mut Context<Self>) -> Result<(), Impossible> {
        cx.schedule(LOOKAHEAD, Tick);
        Ok(())
    }
}

#[test]
fn a_host_finishes_its_window_before_it_reports_though_that_takes_many_of_its_own_rounds() {
    let (window, tuning) = (LOOKAHEAD * 50, Tuning { speculation: 1, ..Tuning::default() });
    let options = Options { optimism: Optimism::Within(window), tuning, ..Options::default() };
    let (pool, mut peer) = (peer::pool(&Clocks, 0, &options), Peer::default());
    let first = Key::at(LOOKAHEAD);
    peer.inbox.push_back(frame_of_report(&Report { floor: first, last_real: first, ..Report::EMPTY }));
    peer.run(&mut Worker::new(&Clocks, &pool, 0, None)).unwrap();

    let (&length, rest) = peer.sent.last().unwrap().split_last().unwrap();
    let report: Report = postcard::from_bytes(&rest[rest.len() - usize::from(length)..]).unwrap();
    assert_eq!(report.floor.time(), LOOKAHEAD + window);
}
