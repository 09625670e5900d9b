//! A quantum's LPs are advanced one after another. The failure that halts the run must still be the earliest.

use serde::{Deserialize, Serialize};
use warpsim_engine::sequential::simulate;
use warpsim_engine::worker::Optimism;
use warpsim_model::{
    Advance, Context, Event, FastPaths, Header, Impossible, LpId, Model, Output, Packets, Portable, Segment,
    Time, ensure, mix,
};

use crate::{assert_named, host};

const LPS: u32 = 40;
const DELAY: Time = Time(1000);
const END: Time = Time(12_000);

/// At each tick an LP sends a packet to one of the first few, where many tie. About one packet in `rarity` is impossible.
struct Tickers {
    seed: u64,
    rarity: u64,
    /// The LP at which the handler does more than `advance`, if any.
    odd_one: Option<LpId>,
    /// Whether a call that ends anywhere but at an event or the end of a quantum leaves a trace.
    minds_splits: bool,
    can_finish: bool,
}

const SOUND: Tickers =
    Tickers { seed: 5, rarity: u64::MAX, odd_one: None, minds_splits: false, can_finish: true };

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Happening {
    Tick,
    Note,
    Packet(u16, Header),
}

impl Event for Happening {
    fn as_packet(&self) -> Option<(u16, Header)> {
        if let Self::Packet(port, header) = *self { Some((port, header)) } else { None }
    }

    fn from_packet(port: u16, header: &Header) -> Option<Self> {
        Some(Self::Packet(port, *header))
    }
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Ticker {
    /// A hash of all that has happened at the LP.
    past: u64,
    next_tick: Time,
}

impl Advance<Tickers> for &Tickers {
    fn advance(
        &mut self,
        ticker: &mut Ticker,
        packets: &mut Packets,
        through: Time,
        cx: &mut Context<Tickers>,
    ) -> Result<(), Impossible> {
        let before = ticker.next_tick;
        ticker.past ^= u64::from(self.minds_splits && (through.0 + 1) % 50 > 1);
        packets.sort();
        while !cx.is_interrupted() {
            if ticker.next_tick <= packets.peek_time().unwrap_or(through) {
                self.tick(ticker, cx);
            } else if let Some((time, port, header)) = packets.next() {
                cx.set_time(time);
                self.on_packet(&mut ticker.past, port, header)?;
            } else {
                break;
            }
        }
        ticker.ask_for_wake_up(before, cx);
        Ok(())
    }
}

impl Ticker {
    fn ask_for_wake_up(&self, before: Time, cx: &mut Context<Tickers>) {
        if self.next_tick != before && self.next_tick < Time::MAX {
            cx.wake_at(self.next_tick, Happening::Tick);
        }
    }
}

impl Tickers {
    fn on_packet(&self, past: &mut u64, port: u16, header: &Header) -> Result<(), Impossible> {
        *past = mix(*past ^ u64::from(header[0]) << 16 ^ u64::from(port));
        ensure!(*past % self.rarity != 1, "it is unlucky");
        Ok(())
    }

    fn tick(&self, Ticker { past, next_tick }: &mut Ticker, cx: &mut Context<Tickers>) {
        cx.set_time(*next_tick);
        *past = mix(*past ^ cx.now().0);
        let [to, gap] = [1 << (self.seed % 6), 4].map(|bound| cx.random().below(bound));
        let (link, gap) = (cx.link_to(LpId(to as u32)), Time(50 * (1 + gap) + self.seed % 2));
        cx.send_packet(link, cx.me().0 as u16, DELAY, &[*past as u32; 8], |_| {});
        if cx.random().chance(0.1) {
            cx.schedule(gap, Happening::Note);
            cx.send(link.lp(), DELAY, Happening::Note);
        }
        *next_tick = if cx.now() < END { cx.now() + gap } else { Time::MAX };
    }
}

impl Model for Tickers {
    type Lp = Ticker;
    type Event = Happening;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        self.seed
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: LPS / 2, weight: 1, lookahead: DELAY }; 2]
    }

    fn least_delay(&self) -> Time {
        DELAY
    }

    fn far_end(&self, _: LpId, port: u16) -> LpId {
        LpId(port.into())
    }

    fn start(&self, cx: &mut Context<Self>) -> Ticker {
        cx.wake_at(Time(50), Happening::Tick);
        Ticker { past: cx.random().bits(), next_tick: Time(50) }
    }

    fn handle(
        &self,
        ticker: &mut Ticker,
        event: &Happening,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        let before = ticker.next_tick;
        if self.odd_one == Some(cx.me()) && cx.now() >= Time(5000) {
            ticker.past ^= 1;
        }
        if before == cx.now() {
            self.tick(ticker, cx);
        }
        match event {
            Happening::Tick => {}
            Happening::Note => ticker.past = mix(!ticker.past),
            Happening::Packet(port, header) => self.on_packet(&mut ticker.past, *port, header)?,
        }
        ticker.ask_for_wake_up(before, cx);
        Ok(())
    }

    fn finish(&self, _: LpId, _: &Ticker, _: Time, _: &mut Output<()>) {
        assert!(self.can_finish);
    }

    #[inline(always)]
    fn fast_paths(&self) -> &impl FastPaths<Self> {
        self
    }
}

impl FastPaths<Self> for Tickers {
    fn advancer(&self) -> Option<impl Advance<Self>> {
        Some(self)
    }
}

/// Returns whether it failed.
fn assert_ends_as_the_reference(model: &Tickers) -> bool {
    let outcome = host::simulate(model, 1, Optimism::None).map(|ledger| ledger.totals);
    assert_eq!(outcome, simulate(model).map(|ledger| ledger.totals), "seed {}", model.seed);
    outcome.is_err()
}

#[test]
fn advancing_keeps_the_order_of_packets_work_and_other_events_that_tie() {
    for seed in 0..24 {
        assert!(!assert_ends_as_the_reference(&Tickers { seed, ..SOUND }));
    }
}

#[test]
fn the_earliest_failure_halts_the_run_whichever_lp_is_advanced_first() {
    for seed in 0..60 {
        assert!(assert_ends_as_the_reference(&Tickers { seed, rarity: 60, ..SOUND }));
    }
}

#[test]
fn the_check_names_when_and_where_advance_differs_from_the_handler() {
    let model = Tickers { odd_one: Some(LpId(0)), ..SOUND };
    let diagnostic = assert_named(&model, "`Advance`");
    assert!(diagnostic.lp == "LP 0" && (5000..5250).contains(&diagnostic.time_ps), "{diagnostic:?}");
    assert!(warpsim_engine::check::simulate(&Tickers { odd_one: None, ..model }).is_ok());
}

#[test]
fn the_check_names_an_advance_that_differs_though_finish_panics_in_both_runs() {
    assert_named(&Tickers { odd_one: Some(LpId(0)), can_finish: false, ..SOUND }, "`Advance`");
    assert!(warpsim_engine::check::simulate(&Tickers { can_finish: false, ..SOUND }).is_ok());
}

#[test]
fn the_check_splits_calls_where_a_worker_would_not() {
    let model = Tickers { seed: 4, minds_splits: true, ..SOUND };
    assert_named(&model, "however a call is split");
}
