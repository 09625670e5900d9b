//! The trait that a model implements.

mod fast_paths;

use std::fmt::Debug;

pub use fast_paths::FastPaths;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{
    Change, Context, Credits, Divergence, Event, Impossible, LpId, Output, Portable, Statistics, Summary,
    Table, TieOrder, Time, Total,
};

/// A simulated system. The value itself is the design, which never changes during a run. Every
/// host builds it, and its workers inherit copies, so it should hold formulas and not tables of all pairs.
pub trait Model: Sized + Send + Sync + 'static {
    /// The state of one LP: [plain data](Portable), in collections that keep their order. Its `Debug`
    /// form is what a designer reads in a diagnostic.
    type Lp: Portable + Debug + Serialize + DeserializeOwned;
    /// What LPs send each other.
    type Event: Event;
    /// A measurement made by a handler; see [`Context::observe`].
    type Observation: Portable + Copy + Debug;
    /// What the measurements add up to.
    type Statistics: Statistics;

    /// The seed of every LP's random numbers.
    fn seed(&self) -> u64;

    /// All the LPs, in order, as segments between which the model may be cut.
    fn layout(&self) -> Vec<Segment>;

    /// Events that come to an LP at one time take an order that goes by their senders' ids. A model that chooses its
    /// [layout](Self::layout) by something that should not change its result gives other numbers here, always the same.
    #[inline(always)]
    fn tie_order(&self) -> Option<&TieOrder> {
        None
    }

    /// Builds the LP `cx.me()` at time zero, and sends its first events.
    fn start(&self, cx: &mut Context<Self>) -> Self::Lp;

    /// Makes one event happen.
    fn handle(
        &self,
        lp: &mut Self::Lp,
        event: &Self::Event,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible>;

    /// Where an LP counts the [credits](Event::as_credit) of one of its ports. It must always give the same place, and
    /// change nothing. If it gives none, the handler gets them all.
    #[inline]
    fn credits<'lp>(&self, _lp: &'lp mut Self::Lp, _port: u16) -> Option<&'lp mut Credits> {
        None
    }

    /// The least delay of any event that a handler sends to another LP. Zero is always true; more is faster, since
    /// within that time LPs can be run in any order. An event with less halts the run, as at a [seam](Segment).
    fn least_delay(&self) -> Time {
        Time::ZERO
    }

    /// Whether an LP is a switch. The link from a switch to an LP that is none is a *downlink*.
    #[inline]
    fn is_switch(&self, _lp: LpId) -> bool {
        false
    }

    /// As [`Self::least_delay`], for all events but those on [downlinks](Self::is_switch). The engine runs switches for
    /// this long, and then the other LPs.
    fn least_delay_except_downlinks(&self) -> Time {
        self.least_delay()
    }

    /// The LP that sends [packets and credits](crate::Wires) to a port of `lp`. A model that sends none is never asked.
    fn far_end(&self, lp: LpId, _port: u16) -> LpId {
        lp
    }

    /// What makes it run faster, if anything. A model that implements [`FastPaths`] returns itself.
    #[inline(always)]
    fn fast_paths(&self) -> &impl FastPaths<Self> {
        &()
    }

    /// Adds a committed observation to the output. Observations come in no particular order. It may also
    /// be called on speculation, with an output that is thrown away.
    #[inline]
    fn tally(&self, _observation: Self::Observation, _output: &mut Output<Self::Statistics>) {}

    /// Adds what an LP knows to the output, once the run has ended with its last real event at `end`.
    /// It is also called for a partial result, and `end` is then the time that the run [stopped at](Output::stopped_at).
    fn finish(&self, _id: LpId, _lp: &Self::Lp, _end: Time, _output: &mut Output<Self::Statistics>) {}

    /// Draws the conclusions from the whole run's output. It may still add rows.
    fn conclude(&self, _end: Time, _output: &mut Output<Total<Self::Statistics>>) -> Summary {
        Summary::default()
    }

    /// The tables that this run writes. A [`TableId`](crate::TableId) is a position in this list.
    fn tables(&self) -> Vec<Table> {
        Vec::new()
    }

    /// What a designer calls this LP, such as `endpoint 17`.
    fn name(&self, lp: LpId) -> String {
        format!("LP {}", lp.0)
    }

    /// About when the run will end, if that can be known. Only the progress bar uses it.
    fn expected_end(&self) -> Option<Time> {
        None
    }

    /// About when most of its events will have happened. The checkpoints for what-ifs are spread over that time.
    fn busy_until(&self) -> Option<Time> {
        self.expected_end()
    }

    /// For what-ifs: how this design differs from an `old` one, whose scenario has other values for these `keys`. They are
    /// spelt as for `--set`, and there is at least one. The error is for a change that acts from time zero.
    fn change_from<'a>(
        &'a self,
        _old: &'a Self,
        keys: &[String],
    ) -> Result<Box<dyn Change<Self::Lp> + 'a>, Divergence> {
        Err(Divergence::at_zero(&keys[0]))
    }

    /// About how many events the run has at least. It keeps the progress bar from filling early when an
    /// overloaded system runs far past [`Self::expected_end`].
    fn expected_events(&self) -> Option<u64> {
        None
    }
}

/// Consecutive LPs that always stay together, such as a router and its endpoints.
///
/// Engines cut a model at the *seams* between segments, and prefer those with long lookahead. So
/// number the LPs such that those joined by short delays are neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    /// How many LPs it has.
    pub lps: u32,
    /// Its share of the work, on a scale of about one for each 64 bytes of busy state.
    pub weight: u32,
    /// The least delay of any event that crosses the seam after it, in either direction: that is,
    /// between an LP up to here and any later LP. Zero is always true; more is faster. An event that
    /// a handler sends with less delay halts the run with a diagnostic, however the model is cut.
    pub lookahead: Time,
}
