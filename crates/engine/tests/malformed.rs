//! Frames and shards that no sound worker sends are errors, never panics.

mod peer;

use peer::{Peer, first_entries, frame_of_report};
use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::{Grid, Report};
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{BadInput, NoPeers, Optimism, Options, Pool, Shard, Step, Worker};
use warpsim_engine::{Entry, Malformed, sequential};
use warpsim_model::kernel::{Envelope, Key, REACH};
use warpsim_model::{
    Context, Distribution, Event, Header, Impossible, LpId, Model, Output, Packed, Portable, Segment, Time,
};
use zerocopy::IntoBytes;

/// Two LPs, of which the second sends the first one event.
struct Pair;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Flag(bool);

impl Event for Flag {
    fn from_packet(_: u16, header: &Header) -> Option<Self> {
        (*header == SOUND_HEADER).then_some(Self(true))
    }
}

const SOUND_HEADER: Header = [7; _];

/// Events of another model: one that is packed, and one that serde can't read as a [`Flag`].
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Foreign(u8);

impl Event for Foreign {
    fn pack(&self) -> Option<Packed> {
        (self.0 == 0).then(|| Packed::new(0, [0]))
    }
}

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

    fn handle(&self, (): &mut (), flag: &Flag, _: &mut Context<Self>) -> Result<(), Impossible> {
        if flag.0 { Ok(()) } else { Err(Impossible::new(format_args!("the flag is down"))) }
    }
}

/// What the first LP's host makes of a frame, when GVT is zero.
fn receive(frame: Vec<u8>) -> Result<(), Malformed> {
    receive_all([frame])
}

fn receive_all(frames: impl IntoIterator<Item = Vec<u8>>) -> Result<(), Malformed> {
    let (pool, mut peer) = (peer::pool(&Pair, 0, &Options::default()), Peer::default());
    let mut worker = Worker::new(&Pair, &pool, 0, None);
    peer.inbox.push_back(frame_of_report(&Report { floor: Key::ZERO, ..Report::EMPTY }));
    peer.run(&mut worker).unwrap();
    peer.inbox.extend(frames);
    peer.run(&mut worker).map_err(|error| match error {
        BadInput::Frame(malformed) => malformed,
        other => unreachable!("{other}"),
    })
}

fn sound_event() -> Envelope<Flag> {
    let [Entry::Event(envelope)] = first_entries(&Pair)[..] else { panic!("one event is sent") };
    envelope
}

/// That event, with another receiver, time or sender.
fn spoiled(to: u32, time: u64, sender: u64) -> Entry<Flag> {
    Entry::Event(Envelope { to: LpId(to), key: Key::from_plain([time, sender]), ..sound_event() })
}

fn assert_refused<E: Event>(why: fn(Key) -> Malformed, entry: Entry<E>) {
    assert_eq!(receive(Peer::default().frame_of(&[entry])), Err(why(entry.address().key)));
}

#[test]
fn a_sound_batch_is_taken() {
    assert_eq!(receive(Peer::default().frame_of(&[spoiled(0, 10, 1)])), Ok(()));
}

#[test]
fn a_batch_that_is_cut_short_is_refused() {
    let frame = Peer::default().frame_of(&[Entry::Event(sound_event())]);
    for length in 1..frame.len() - 1 {
        assert_eq!(receive([&frame[..length], &[0]].concat()), Err(Malformed::Framing));
    }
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
    assert_refused(Malformed::Event, Entry::Event(sound_event().map(|_| Foreign(0))));
    assert_refused(Malformed::Event, Entry::Event(sound_event().map(|_| Foreign(2))));
}

#[test]
fn an_event_for_another_lp_or_from_one_of_its_own_is_refused() {
    assert_refused(Malformed::Route, spoiled(1, 10, 1));
    assert_refused(Malformed::Route, spoiled(255 << 16, 10, 1));
    assert_refused(Malformed::Route, spoiled(0, 10, 0));
}

#[test]
fn an_event_in_the_past_or_at_the_end_of_time_is_refused() {
    assert_refused(Malformed::Time, spoiled(0, 9, 1));
    assert_refused(Malformed::Time, spoiled(0, u64::MAX, 1));
}

/// A frame with one parcel for the LP `to`, of one event that is not compressed.
fn parcel(to: u32, base: u64, lane: u8, event: &[&[u8]]) -> Vec<u8> {
    let label = postcard::to_stdvec(&(1_u8, to, base, lane, false, 1_u8, event.concat().len())).unwrap();
    [label, event.concat(), vec![0]].concat()
}

fn address(to: u32, time: u64) -> [u8; 8] {
    ((u64::from(to) << 40) | (time % REACH.0)).to_le_bytes()
}

fn packet(labelled_for: u32, to: u32, time: u64, header: Header) -> Vec<u8> {
    parcel(labelled_for, time, 0, &[header.as_bytes(), &address(to, time)])
}

#[test]
fn a_sound_parcel_is_taken_and_one_that_is_cut_short_is_refused() {
    let frame = packet(0, 0, 10, SOUND_HEADER);
    for length in 1..frame.len() - 1 {
        assert_eq!(receive([&frame[..length], &[0]].concat()), Err(Malformed::Framing));
    }
    assert_eq!(receive(parcel(0, 10, 0, &[&address(0, 10)])), Err(Malformed::Framing));
    assert_eq!(receive(frame), Ok(()));
}

#[test]
fn a_parcel_with_a_packet_or_a_credit_that_the_model_does_not_know_is_refused() {
    for frame in [packet(0, 0, 10, [8; _]), parcel(0, 10, 1, &[&address(0, 10), &[0; 4]])] {
        assert!(matches!(receive(frame), Err(Malformed::Event(_))));
    }
}

#[test]
fn a_parcel_or_a_packet_for_the_senders_own_lp_or_for_none_is_refused() {
    for (labelled_for, to) in [(1, 0), (2, 0), (0, 1), (0, 2)] {
        assert!(matches!(receive(packet(labelled_for, to, 10, SOUND_HEADER)), Err(Malformed::Route(_))));
    }
}

#[test]
fn a_packet_in_the_past_or_at_the_end_of_time_is_refused() {
    for time in [9, u64::MAX] {
        assert!(matches!(receive(packet(0, 0, time, SOUND_HEADER)), Err(Malformed::Time(_))));
    }
}

#[test]
fn an_anti_message_for_no_event_is_refused() {
    // Blocks read their mail once the peer has reported.
    let frame = Peer::default().frame_of::<Flag>(&[Entry::AntiMessage(sound_event().map(|_| 0))]);
    let report = frame_of_report(&Report { floor: Key::ZERO, ..Report::EMPTY });
    assert_eq!(receive_all([frame, report]), Err(Malformed::Unmatched(sound_event().key)));
}

#[test]
fn a_report_that_would_take_gvt_back_is_refused() {
    let (pool, mut peer) = (peer::pool(&Pair, 0, &Options::default()), Peer::default());
    let (last_real, floors) = (Key::at(Time(10)), [Time(5), Time(4)].map(Key::at));
    peer.inbox.extend(floors.map(|floor| frame_of_report(&Report { floor, last_real, ..Report::EMPTY })));
    let outcome = peer.run(&mut Worker::new(&Pair, &pool, 0, None));
    assert!(matches!(outcome, Err(BadInput::Frame(Malformed::Gvt(gvt))) if gvt == floors[1]), "{outcome:?}");
}

/// The event is pending at the cut if it comes with the report, and has suspended its LP if it comes a little earlier.
#[test]
fn a_report_that_hides_an_event_from_a_checkpoint_is_refused() {
    for steps_between in [0, 100] {
        let options =
            Options { optimism: Optimism::Unbounded, cut_at: [Time(20)].into(), ..Options::default() };
        let (pool, mut peer) = (peer::pool(&Pair, 0, &options), Peer::default());
        let mut worker = Worker::new(&Pair, &pool, 0, None);
        let report =
            |floor| frame_of_report(&Report { floor, last_real: Key::at(Time(30)), ..Report::EMPTY });
        let event = peer.frame_of(&[Entry::Event(sound_event().map(|_| Flag(false)))]);
        let frames = [(report(Key::ZERO), 100), (event, steps_between), (report(Key::at(Time(20))), 100)];
        let outcome = frames.into_iter().try_for_each(|(frame, steps)| {
            peer.inbox.push_back(frame);
            (0..steps).try_for_each(|_| worker.step(&mut peer, false).map(drop))
        });
        assert!(matches!(outcome, Err(BadInput::Frame(Malformed::Cut(_)))), "{steps_between}: {outcome:?}");
    }
}

#[test]
fn shards_whose_statistics_cannot_be_added_up_are_refused() {
    let can_resume = |count: u64| {
        let shard = |lp| {
            let mut output = Output::<Distribution>::default();
            // A histogram's count, sum, least and greatest value, and bins.
            let histogram = postcard::to_stdvec(&(count, 0_u128, 0_u64, 0_u64, vec![count])).unwrap();
            output.statistics = postcard::from_bytes(&histogram).unwrap();
            let bytes = postcard::to_stdvec(&(Vec::<u8>::new(), Some(output))).unwrap();
            Shard { lps: lp..lp, totals: Default::default(), bytes }
        };
        let plan = Partition::new(&Pair.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
        let mut checkpoint = sequential::Sequential::new(&Pair).cut(Time(1));
        checkpoint.shards.extend([shard(0), shard(0)]);
        let pool = Pool::new(&Pair.layout(), &plan, Grid::new(1), &Options::default(), checkpoint.time);
        let mut worker = Worker::new(&Pair, &pool, 0, Some(checkpoint));
        let mut steps = std::iter::repeat_with(|| worker.step(&mut NoPeers, false));
        steps.find(|step| !matches!(step, Ok(Step::Worked(_)))).unwrap().is_ok()
    };
    assert!(can_resume(100) && !can_resume(u64::MAX));
}

/// Once they are safe, the first copy would fail with no state saved, and the second would undo that.
#[test]
fn an_impossible_event_that_comes_twice_is_refused() {
    let options = Options { optimism: Optimism::Unbounded, ..Options::default() };
    let (pool, mut peer) = (peer::pool(&Pair, 0, &options), Peer::default());
    let (mut worker, event) = (Worker::new(&Pair, &pool, 0, None), sound_event().map(|_| Flag(false)));
    let report = |floor| frame_of_report(&Report { floor, last_real: event.key, ..Report::EMPTY });
    let copies = [(); 2].map(|()| peer.frame_of(&[Entry::Event(event)]));
    let reports = [Key::ZERO, Key::ZERO, event.key, event.key].map(report);
    let outcome = copies.into_iter().chain(reports).try_for_each(|frame| {
        peer.inbox.push_back(frame);
        // The worker has work for as long as both copies are there.
        (0..100).try_for_each(|_| worker.step(&mut peer, false).map(drop))
    });
    assert!(
        matches!(outcome, Err(BadInput::Frame(Malformed::Repeated(key))) if key == event.key),
        "{outcome:?}"
    );
}
