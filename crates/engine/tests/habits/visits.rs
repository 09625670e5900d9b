//! Visits run a quantum's LPs one after another. The failure that halts the run must still be the earliest.

use serde::{Deserialize, Serialize};
use warpsim_engine::sequential::simulate;
use warpsim_engine::worker::Optimism;
use warpsim_model::{
    Context, Event, Header, Impossible, LpId, Model, Output, Portable, Segment, Time, Visitor, Visits,
    ensure, mix,
};

use crate::{assert_named, host};

const LPS: u32 = 40;
const DELAY: Time = Time(1000);
const END: Time = Time(12_000);

/// At each tick an LP sends a packet to one of the first few, where many tie. About one packet in `rarity` is impossible.
struct Tickers {
    seed: u64,
    rarity: u64,
    /// The LP at which the handler does more than the visitor, if any.
    odd_one: Option<LpId>,
    can_finish: bool,
}

const SOUND: Tickers = Tickers { seed: 5, rarity: u64::MAX, odd_one: None, can_finish: true };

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

    fn as_alarm(&self) -> Option<u32> {
        matches!(self, Self::Tick).then_some(0)
    }

    fn from_alarm(_: u32) -> Option<Self> {
        Some(Self::Tick)
    }
}

impl Visitor<Tickers> for &Tickers {
    /// A hash of all that has happened at the LP.
    type State = u64;

    const ALARM: Happening = Happening::Tick;

    fn select<'lp>(&self, lp: &'lp mut u64) -> Option<&'lp mut u64> {
        Some(lp)
    }

    fn on_packet(
        &mut self,
        past: &mut u64,
        (port, header): (u16, &Header),
        _: &mut Context<Tickers>,
    ) -> Result<(), Impossible> {
        *past = mix(*past ^ u64::from(header[0]) << 16 ^ u64::from(port));
        ensure!(*past % self.rarity != 1, "it is unlucky");
        Ok(())
    }

    fn on_alarm(&mut self, past: &mut u64, cx: &mut Context<Tickers>) {
        *past = mix(*past ^ cx.now().0);
        let [to, gap] = [1 << (self.seed % 6), 4].map(|bound| cx.random().below(bound));
        let (link, gap) = (cx.link_to(LpId(to as u32)), Time(50 * (1 + gap) + self.seed % 2));
        cx.send_packet(link, cx.me().0 as u16, DELAY, &[*past as u32; 8], |_| {});
        if cx.random().chance(0.1) {
            cx.schedule(gap, Happening::Note);
            cx.send(link.lp(), DELAY, Happening::Note);
        }
        if cx.now() < END {
            cx.schedule(gap, Happening::Tick);
        }
    }
}

impl Model for Tickers {
    type Lp = u64;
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

    fn has_visits(&self) -> bool {
        true
    }

    fn visit(&self, _: bool, visits: impl Visits<Self>) {
        visits.each(self);
    }

    fn start(&self, cx: &mut Context<Self>) -> u64 {
        cx.schedule(Time(50), Happening::Tick);
        cx.random().bits()
    }

    fn handle(
        mut self: &Self,
        past: &mut u64,
        event: &Happening,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        if self.odd_one == Some(cx.me()) && cx.now() >= Time(5000) {
            *past ^= 1;
        }
        match event {
            Happening::Tick => self.on_alarm(past, cx),
            Happening::Note => *past = mix(!*past),
            Happening::Packet(port, header) => self.on_packet(past, (*port, header), cx)?,
        }
        Ok(())
    }

    fn finish(&self, _: LpId, _: &u64, _: Time, _: &mut Output<()>) {
        assert!(self.can_finish);
    }
}

/// Returns whether it failed.
fn assert_ends_as_the_reference(model: &Tickers) -> bool {
    let outcome = host::simulate(model, 1, Optimism::None).map(|ledger| ledger.totals);
    assert_eq!(outcome, simulate(model).map(|ledger| ledger.totals), "seed {}", model.seed);
    outcome.is_err()
}

#[test]
fn visits_keep_the_order_of_packets_alarms_and_other_events_that_tie() {
    for seed in 0..24 {
        assert!(!assert_ends_as_the_reference(&Tickers { seed, ..SOUND }));
    }
}

#[test]
fn the_earliest_failure_halts_the_run_whichever_lp_is_visited_first() {
    for seed in 0..60 {
        assert!(assert_ends_as_the_reference(&Tickers { seed, rarity: 60, ..SOUND }));
    }
}

#[test]
fn the_check_names_when_and_where_a_visitor_differs_from_the_handler() {
    let model = Tickers { odd_one: Some(LpId(0)), ..SOUND };
    let diagnostic = assert_named(&model, "`Model::visit`");
    assert!(diagnostic.lp == "LP 0" && (5000..5250).contains(&diagnostic.time_ps), "{diagnostic:?}");
    assert!(warpsim_engine::check::simulate(&Tickers { odd_one: None, ..model }).is_ok());
}

#[test]
fn the_check_names_a_visitor_that_differs_though_finish_panics_in_both_runs() {
    assert_named(&Tickers { odd_one: Some(LpId(0)), can_finish: false, ..SOUND }, "`Model::visit`");
    assert!(warpsim_engine::check::simulate(&Tickers { can_finish: false, ..SOUND }).is_ok());
}
