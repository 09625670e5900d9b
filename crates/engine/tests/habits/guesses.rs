//! Failures and storms that one engine could meet, and another miss.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use warpsim_engine::sequential;
use warpsim_engine::worker::Optimism;
use warpsim_model::{
    Context, Credit, Credits, Event, FastPaths, Header, Hops, Impossible, LpId, Model, Portable, Segment,
    Time, ensure, impossible,
};

use crate::host;

const DELAY: Time = Time::from_ns(100);
const TICKS: u64 = 40;
const LAST_TICK: Time = Time(DELAY.0 * TICKS);
/// A storm gives up after so many events, so that a test fails rather than hangs.
const ENDLESS: u64 = 1 << 24;

/// Two LPs tick, and at the last tick but one the second does something that it should not.
struct Pair {
    misdeed: Misdeed,
    /// How many more events each tick has.
    crowd: u32,
    storm: AtomicU64,
}

#[derive(Clone, Copy, PartialEq)]
enum Misdeed {
    /// It sends one that does not decode, and that the first would take without decoding it.
    Packet,
    Credit,
    /// It fails, and a picosecond later the first begins a storm.
    Failure,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Message {
    Tick,
    Idle,
    Storm,
}

impl Event for Message {
    fn from_packet(_: u16, _: &Header) -> Option<Self> {
        None
    }
}

impl Model for Pair {
    type Lp = Credits;
    type Event = Message;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: DELAY }; 2]
    }

    fn least_delay(&self) -> Time {
        DELAY
    }

    fn is_switch(&self, _: LpId) -> bool {
        true
    }

    fn start(&self, cx: &mut Context<Self>) -> Credits {
        cx.schedule(DELAY + Time(5000), Message::Tick);
        cx.schedule(LAST_TICK * 2, Message::Idle);
        Credits::default()
    }

    fn handle(&self, _: &mut Credits, message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
        match message {
            Message::Tick if cx.now() < LAST_TICK => {
                cx.schedule(DELAY, Message::Tick);
                (0..self.crowd).for_each(|nth| cx.schedule(DELAY - Time(1 + u64::from(nth)), Message::Idle));
            }
            Message::Tick => match (self.misdeed, cx.me().0, cx.link_to(LpId(0))) {
                (Misdeed::Packet, 1, link) => cx.send_packet(link, 0, DELAY, &[0; 8], |_| {}),
                (Misdeed::Credit, 1, link) => {
                    cx.wires().return_credit(link, DELAY, Credit::truncated(0, 0, 0), 0)
                }
                (Misdeed::Failure, 1, _) => return Err(impossible!("it has failed")),
                (Misdeed::Failure, ..) => cx.schedule(Time(1), Message::Storm),
                _ => {}
            },
            Message::Storm => {
                ensure!(self.storm.fetch_add(1, Relaxed) < ENDLESS, "nothing has stopped the storm");
                (0..2).for_each(|_| cx.schedule(Time(1), Message::Storm));
            }
            Message::Idle => {}
        }
        Ok(())
    }

    fn credits<'lp>(&self, credits: &'lp mut Credits, _: u16) -> Option<&'lp mut Credits> {
        Some(credits)
    }

    fn fast_paths(&self) -> &impl FastPaths<Self> {
        self
    }
}

impl FastPaths<Self> for Pair {
    fn hop(&self, hops: impl Hops<Self>) {
        hops.each(|_, _, _, _| true);
    }
}

#[test]
fn a_packet_or_a_credit_that_does_not_decode_halts_every_engine_at_its_sender() {
    for misdeed in [Misdeed::Packet, Misdeed::Credit] {
        let model = &Pair { misdeed, crowd: 0, storm: 0.into() };
        let expected = sequential::simulate(model).err();
        assert_eq!(expected.as_ref().map(|bug| &bug.lp[..]), Some("LP 1"));
        assert_eq!(host::simulate(model, 1, Optimism::None).err(), expected);
    }
}

#[test]
fn a_storm_just_after_a_real_bug_does_not_keep_a_worker_from_halting() {
    let model = &Pair { misdeed: Misdeed::Failure, crowd: 0, storm: 0.into() };
    assert_eq!(host::simulate(model, 1, Optimism::None).err().unwrap().reason, "it has failed");
    assert!(model.storm.load(Relaxed) < ENDLESS);
}

#[test]
fn nor_the_reference_while_it_runs_one_lp_after_another() {
    let model = &Pair { misdeed: Misdeed::Failure, crowd: 1000, storm: 0.into() };
    assert_eq!(sequential::simulate(model).err().unwrap().reason, "it has failed");
    assert!((1..ENDLESS).contains(&model.storm.load(Relaxed)));
}
