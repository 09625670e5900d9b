//! Parts of states, events and statistics that are lost on the way from one worker to another.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use warpsim_engine::check;
use warpsim_model::{
    Context, Event, Impossible, LpId, Max, Model, Output, Packed, Portable, Segment, Sum, Time, ensure,
    statistics,
};

use crate::assert_named;

const TICKS: u32 = 3000;

/// LPs that count their own ticks.
#[derive(Clone, Copy, PartialEq)]
enum Counters {
    Sound,
    /// A field that is not saved is never read either.
    SkipsCache,
    SkipsCount,
    /// That field is zero again when the run ends, but not in a partial result.
    SkipsGauge,
    /// It shows in the diagnostic of a bug.
    SkipsAndFails,
    PacksFirstEventBadly,
    /// The part of an event that `pack` loses is not hashed either.
    PacksUnhashedFieldBadly,
    /// The handler reads a part of an event that neither serde nor `Hash` sees.
    SkipsEventField,
    OverwritesInTally,
    OverwritesInFinish,
    SkipsStatistic,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Counter {
    saved: u64,
    #[serde(skip)]
    skipped: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Tick {
    number: u32,
    unpacked: u32,
    unhashed: u32,
    #[serde(skip)]
    skipped: u32,
}

impl Hash for Tick {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.number, self.unpacked).hash(hasher);
    }
}

impl Event for Tick {
    fn pack(&self) -> Option<Packed> {
        Some(Packed::new(0, [self.number]))
    }

    fn unpack(packed: &Packed) -> Option<Self> {
        Some(Self { number: packed.fields[0], ..Self::default() })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Unsaved {
    #[serde(skip)]
    number: u32,
}

statistics! {
    struct Tally => Totals {
        ticks: Sum,
        latest: Max<Unsaved>,
    }
}

impl Model for Counters {
    type Lp = Counter;
    type Event = Tick;
    type Observation = u32;
    type Statistics = Tally;

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time(10) }; 2]
    }

    fn start(&self, cx: &mut Context<Self>) -> Counter {
        let unpacked = (*self == Self::PacksFirstEventBadly).into();
        cx.schedule(Time(1), Tick { unpacked, ..Tick::default() });
        Counter::default()
    }

    fn handle(&self, counter: &mut Counter, tick: &Tick, cx: &mut Context<Self>) -> Result<(), Impossible> {
        counter.saved += u64::from(1 + tick.skipped);
        let mut next = Tick { number: tick.number + 1, ..Tick::default() };
        match self {
            Self::SkipsCache | Self::SkipsCount | Self::SkipsAndFails => counter.skipped += 1,
            Self::SkipsGauge => counter.skipped += u64::from(tick.number == 1000),
            Self::PacksUnhashedFieldBadly => next.unhashed = 1,
            Self::SkipsEventField => next.skipped = 1,
            _ => {}
        }
        ensure!(*self != Self::SkipsAndFails || tick.number < 5, "the counter broke");
        cx.observe(tick.number);
        if tick.number < TICKS {
            cx.schedule(Time(10), next);
        } else if *self == Self::SkipsGauge {
            counter.skipped = 0;
        }
        Ok(())
    }

    fn tally(&self, number: u32, output: &mut Output<Tally>) {
        match self {
            Self::OverwritesInTally => output.statistics.ticks = Sum::default(),
            Self::SkipsStatistic => output.statistics.latest.record(Unsaved { number }),
            _ => {}
        }
        output.statistics.ticks += 1;
    }

    fn finish(&self, _: LpId, counter: &Counter, _: Time, output: &mut Output<Tally>) {
        match self {
            Self::SkipsCount | Self::SkipsGauge => output.statistics.ticks += counter.skipped,
            Self::OverwritesInFinish => output.statistics.ticks = Sum::default(),
            _ => {}
        }
        output.statistics.ticks += counter.saved;
    }
}

#[test]
fn a_loss_that_changes_nothing_passes_the_check() {
    for model in [Counters::Sound, Counters::SkipsCache] {
        assert_eq!(check::simulate(&model).unwrap().totals.events(), 2 * u64::from(TICKS + 1));
    }
}

#[test]
fn state_that_only_finish_reads_must_come_back() {
    for model in [Counters::SkipsCount, Counters::SkipsGauge] {
        assert_named(&model, "`finish` gives something else");
    }
}

#[test]
fn state_that_only_a_diagnostic_shows_must_come_back() {
    assert_named(&Counters::SkipsAndFails, "the diagnostic would show");
}

#[test]
fn an_event_that_only_start_sends_must_come_back() {
    assert_eq!(
        assert_named(&Counters::PacksFirstEventBadly, "it was packed").event,
        "(the start of the run)"
    );
}

#[test]
fn a_part_of_an_event_that_is_not_hashed_must_come_back() {
    assert_named(&Counters::PacksUnhashedFieldBadly, "it was packed");
    assert_named(&Counters::SkipsEventField, "does not come back");
}

#[test]
fn statistics_that_depend_on_the_order_or_do_not_come_back_are_named() {
    for model in [Counters::OverwritesInTally, Counters::OverwritesInFinish, Counters::SkipsStatistic] {
        assert_named(&model, "the statistics come out otherwise");
    }
}
