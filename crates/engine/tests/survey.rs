//! A host can say where in a block its work lies, and who sends it.

#[expect(dead_code, reason = "it plays a peer that only reports")]
mod peer;

use peer::{Peer, frame_of_report};
use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::{Grid, Report};
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{Optimism, Options, Pool, Step, Worker};
use warpsim_model::{Context, Distribution, Event, Impossible, LpId, Model, Portable, Segment, Time};

/// Eight LPs, of which the second and the third throw a ball to each other.
struct Rally;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Ball;

impl Event for Ball {}

impl Model for Rally {
    type Lp = ();
    type Event = Ball;
    type Observation = ();
    type Statistics = Distribution;

    fn seed(&self) -> u64 {
        0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time(10) }; 8]
    }

    fn start(&self, cx: &mut Context<Self>) {
        if let LpId(me @ (1 | 2)) = cx.me() {
            cx.send(LpId(3 - me), Time(10), Ball);
        }
    }

    fn handle(&self, (): &mut (), _: &Ball, cx: &mut Context<Self>) -> Result<(), Impossible> {
        self.start(cx);
        Ok(())
    }
}

#[test]
fn the_load_and_the_traffic_of_two_segments_are_told_from_the_rest_of_their_block() {
    let plan = Partition::new(&Rally.layout(), &ClusterShape::even(2, 2)).plan(0, 100);
    assert_eq!(plan.blocks.concat().len(), 1);
    let options = Options { optimism: Optimism::None, ..Options::default() };
    let pool = Pool::new(&Rally.layout(), &plan, Grid::new(2), &options, Time::ZERO);
    let (mut worker, mut peer) = (Worker::new(&Rally, &pool, 0, None), Peer::default());
    peer.inbox.resize(1000, frame_of_report(&Report::EMPTY));
    let [_, (profile, traffic)] = [100, 1100].map(|events| {
        while !matches!(worker.step(&mut peer, false).unwrap(), Step::Closed(Some(run)) if run.processed >= events) {}
        worker.take_load(1.0, 64)
    });
    assert_eq!((profile.loads_up_to(&[1, 2, 3, 4]), traffic.events), (vec![0.0, 500.0, 500.0, 0.0], 1000));
    let mut pairs = traffic.sample;
    pairs.sort();
    pairs.dedup();
    assert_eq!(pairs, [[LpId(1), LpId(2)], [LpId(2), LpId(1)]]);
}
