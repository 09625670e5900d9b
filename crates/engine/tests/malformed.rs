//! Frames and shards that no sound worker sends are errors, never panics.

mod peer;

use peer::{Peer, first_batch, frame_of_batch, frame_of_report};
use serde::{Deserialize, Serialize};
use warpsim_engine::Malformed;
use warpsim_engine::gvt::{Grid, Report};
use warpsim_engine::partition::{Partition, Shape};
use warpsim_engine::worker::{BadInput, Checkpoint, NoPeers, Options, Pool, Shard, Step, Worker};
use warpsim_model::{
    Context, Counters, Distribution, Envelope, Event, Impossible, Key, LpId, Model, Output, Segment, Time,
};

const ANTI: u8 = 0xf0;
/// Where the entry's parts begin.
const TAG: usize = 3;
const TIME: usize = 8;
const SENDER: usize = 16;
const EVENT: usize = 24;

/// Two LPs, of which the second sends the first one event.
struct Pair;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
struct Flag(bool);

impl Event for Flag {}

impl Model for Pair {
    type Lp = ();
    type Event = Flag;
    type Observation = ();
    type Statistics = Distribution;

    fn seed(&self) -> u64 {
        0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time(10) }; 2]
    }

    fn start(&self, cx: &mut Context<Self>) {
        if cx.me() == LpId(1) {
            cx.send(LpId(0), Time(10), Flag(true));
        }
    }

    fn handle(&self, (): &mut (), _: Flag, _: &mut Context<Self>) -> Result<(), Impossible> {
        Ok(())
    }
}

/// What the first LP's host makes of a frame, when GVT is zero.
fn receive(frame: Vec<u8>) -> Result<(), Malformed> {
    let (pool, mut peer) = (peer::pool(&Pair, 0, &Options::default()), Peer::default());
    let mut worker = Worker::new(&Pair, &pool, 0, None);
    peer.inbox.push_back(frame_of_report(&Report { floor: Key::ZERO, ..Report::EMPTY }));
    peer.run(&mut worker).unwrap();
    peer.inbox.push_back(frame);
    peer.run(&mut worker).map_err(|error| match error {
        BadInput::Frame(malformed) => malformed,
        BadInput::Checkpoint(_) => unreachable!("there is no checkpoint"),
    })
}

/// Spoils that event's batch, and returns what its receiver makes of it, and the batch.
fn deliver(spoil: impl FnOnce(&mut Vec<u8>)) -> (Result<(), Malformed>, Vec<u8>) {
    let mut batch = first_batch(&Pair);
    spoil(&mut batch);
    (receive(frame_of_batch(&batch)), batch)
}

fn key_of(entry: &[u8]) -> Key {
    Key::from_plain([TIME, SENDER].map(|part| u64::from_le_bytes(*entry[part..].first_chunk().unwrap())))
}

fn assert_refused(why: fn(Key) -> Malformed, spoil: impl FnOnce(&mut Vec<u8>)) {
    let (outcome, batch) = deliver(spoil);
    assert_eq!(outcome, Err(why(key_of(&batch))));
}

#[test]
fn a_sound_batch_is_taken() {
    assert_eq!(deliver(|_| {}).0, Ok(()));
}

#[test]
fn an_entry_that_is_cut_short_or_claims_to_be_longer_is_refused() {
    for length in (8..first_batch(&Pair).len()).step_by(8) {
        assert_eq!(deliver(|batch| batch.truncate(length)).0, Err(Malformed::Framing));
    }
    assert_eq!(deliver(|batch| batch[TAG] += 1).0, Err(Malformed::Framing));
    assert_eq!(
        deliver(|batch| batch[TAG..TIME].copy_from_slice(&[0xe0, 255, 255, 255, 255])).0,
        Err(Malformed::Framing)
    );
}

#[test]
fn a_frame_that_is_empty_or_has_only_a_part_of_its_report_is_refused() {
    let report = frame_of_report(&Report::EMPTY);
    let mut cut_short = report[..report.len() - 2].to_vec();
    cut_short.push(cut_short.len() as u8);
    for frame in [Vec::new(), report[1..].to_vec(), cut_short] {
        assert_eq!(receive(frame), Err(Malformed::Framing));
    }
}

#[test]
fn an_event_that_does_not_decode_is_refused() {
    assert_refused(Malformed::Event, |batch| batch[EVENT] = 2);
    assert_refused(Malformed::Event, |batch| batch[TAG] &= 15);
}

#[test]
fn an_event_for_another_lp_or_from_one_of_its_own_is_refused() {
    assert_refused(Malformed::Route, |batch| batch[0] = 1);
    assert_refused(Malformed::Route, |batch| batch[2] = 255);
    assert_refused(Malformed::Route, |batch| batch[SENDER] ^= 1);
}

#[test]
fn an_event_in_the_past_or_at_the_end_of_time_is_refused() {
    assert_refused(Malformed::Time, |batch| batch[TIME] = 9);
    assert_refused(Malformed::Time, |batch| batch[TIME..SENDER].fill(255));
}

#[test]
fn an_anti_message_for_no_event_is_refused() {
    assert_refused(Malformed::Unmatched, |batch| {
        batch[TAG] = ANTI;
        batch.truncate(EVENT);
    });
}

#[test]
fn shards_whose_statistics_cannot_be_added_up_are_refused() {
    let can_resume = |count: u64| {
        let shard = |lp| {
            let mut output = Output::<Distribution>::default();
            // A histogram's count, sum, least and greatest value, and bins.
            let histogram = postcard::to_stdvec(&(count, 0_u128, 0_u64, 0_u64, vec![count])).unwrap();
            output.statistics = postcard::from_bytes(&histogram).unwrap();
            let contents = (vec![Counters::new(0, LpId(lp))], Vec::<Envelope<Flag>>::new(), Some(output));
            Shard {
                lps: lp..lp + 1,
                totals: Default::default(),
                bytes: postcard::to_stdvec(&contents).unwrap(),
            }
        };
        let plan = Partition::new(&Pair.layout(), &Shape::even(1, 1)).plan(0, 1);
        let checkpoint = Checkpoint { time: Time(1), shards: vec![shard(0), shard(1)] };
        let pool = Pool::new(&Pair.layout(), &plan, Grid::new(1), &Options::default(), checkpoint.time);
        let mut worker = Worker::new(&Pair, &pool, 0, Some(checkpoint));
        let mut steps = std::iter::repeat_with(|| worker.step(&mut NoPeers, false));
        steps.find(|step| !matches!(step, Ok(Step::Worked(_)))).unwrap().is_ok()
    };
    assert!(can_resume(100) && !can_resume(u64::MAX));
}
