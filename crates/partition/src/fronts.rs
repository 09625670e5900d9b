//! Skewed fronts: each of a model's [layers](Layers) is safe up to a time of its own, its *front*.
//!
//! ```text
//!          layer:   down from the core ─▶ down from the spine ─▶ leaf ─▶ spine ─▶ (another host)
//!  front, in µs:           1.0                  2.0              2.75     3.5         4.5
//! ```
//!
//! A layer that hears from other hosts is safe for one link past where they have got to. A layer that hears only from its
//! own host is safe for one link past the *front* of its senders. So an exchange covers the whole way from one crossing to
//! the next, and nothing is undone. Each block has one layer, and a host takes a few rounds of its own to reach the fronts.
//!
//! All hosts work the same fronts out from the same reports. `journal/skewed-fronts.md` has the figures.

use std::ops::Range;

use warpsim_model::{Layers, Passage, Time};

/// No front is more than so many lookaheads past GVT.
const MOST_SKEW: u64 = 8;
/// Fronts take more blocks and more of a host's own rounds, so they are used only if an exchange then covers more than so many lookaheads.
const LEAST_GAIN: f64 = 1.25;
/// Strides repeat after as many exchanges as a way has crossings. This is a multiple of any likely number of those.
const TRIAL_ROUNDS: u64 = 60;

/// The lists are by layer.
#[derive(Clone)]
pub struct Fronts {
    passages: Vec<Passage>,
    /// Nothing that other hosts have yet to send can affect a layer before this time.
    safe: Vec<Time>,
    /// This host has nothing left to run before this time, and nor has any host before that.
    reached: Vec<Time>,
    reached_by_all: Vec<Time>,
}

impl Fronts {
    /// There are none unless they save enough exchanges, between hosts that have this `lookahead`.
    pub fn new(Layers { of_lps, passages }: &Layers, lookahead: Time) -> Option<Self> {
        let layers = of_lps.iter().copied().chain(passages.iter().flat_map(|it| [it.from, it.to]));
        let [safe, reached, reached_by_all] =
            [usize::from(layers.max()?) + 1; 3].map(|all| vec![Time::ZERO; all]);
        let fronts = Self { passages: passages.clone(), safe, reached, reached_by_all };
        (fronts.stride(lookahead).0 as f64 > LEAST_GAIN * lookahead.0 as f64).then_some(fronts)
    }

    /// The virtual time that an exchange covers on average.
    pub fn stride(&self, lookahead: Time) -> Time {
        let (mut trial, mut gvt) = (self.clone(), Time::ZERO);
        let [settled, last] = [(); 2].map(|()| {
            for _ in 0..TRIAL_ROUNDS {
                trial.advance(gvt, Time::MAX, gvt.saturating_add(lookahead)..furthest(gvt, lookahead));
                gvt = trial.safe.iter().copied().min().unwrap_or(gvt);
            }
            gvt
        });
        Time((last - settled).0 / TRIAL_ROUNDS)
    }

    /// Takes a round of GVT, and the least [lag](Self::lag) of any host in it. The new fronts are within the `bounds`, of
    /// which the first is safe for all layers.
    pub fn advance(&mut self, gvt: Time, lag: Time, bounds: Range<Time>) {
        for (reached, &safe) in self.reached_by_all.iter_mut().zip(&self.safe) {
            *reached = gvt.max(safe.min(lag)).max(*reached);
        }
        let mut fronts = vec![bounds.end; self.safe.len()];
        for _ in 0..fronts.len() {
            for &Passage { from, to, delay, crosses } in &self.passages {
                let senders = if crosses { &self.reached_by_all } else { &fronts };
                let first = senders[usize::from(from)].saturating_add(delay).max(bounds.start);
                fronts[usize::from(to)] = first.min(fronts[usize::from(to)]);
            }
        }
        self.safe.iter_mut().zip(fronts).for_each(|(safe, front)| *safe = front.max(*safe));
    }

    /// No host has run an event for good at or after this time, for the sake of a front.
    pub fn foremost(&self) -> Time {
        self.safe.iter().copied().max().unwrap_or_default()
    }

    /// Takes one of the host's own rounds, in which the layers were to reach the `planned` times. Each has, or else it has
    /// reached the `lag`. Nothing is pending on the host before its `gvt`.
    pub fn note_round(&mut self, planned: &[Time], lag: Time, gvt: Time) {
        for (layer, (reached, &safe)) in self.reached.iter_mut().zip(&self.safe).enumerate() {
            let by_plan = planned.get(layer).map_or(Time::ZERO, |&front| front.min(lag));
            *reached = by_plan.max(gvt.min(safe)).max(*reached);
        }
    }

    /// How far each layer can get in the host's next round.
    pub fn next(&self) -> impl Iterator<Item = Time> {
        self.safe.iter().enumerate().map(|(layer, &safe)| {
            let passages = self.passages.iter().filter(|it| usize::from(it.to) == layer);
            passages
                .map(|it| self.reached[usize::from(it.from)].saturating_add(it.delay))
                .fold(safe, Time::min)
        })
    }

    /// Whether that round would take any layer further than it has got, and than the last one `planned`.
    pub fn can_go_on(&self, planned: &[Time]) -> bool {
        let so_far = planned.iter().zip(&self.reached).map(|(&planned, &reached)| planned.max(reached));
        so_far.zip(self.next()).any(|(so_far, next)| next > so_far)
    }

    /// Each of the host's layers has reached its front, or else this time.
    pub fn lag(&self) -> Time {
        let short = self.reached.iter().zip(&self.safe).filter(|(reached, safe)| reached < safe);
        short.map(|(&reached, _)| reached).min().unwrap_or(Time::MAX)
    }
}

/// The latest that a front may be.
pub fn furthest(gvt: Time, lookahead: Time) -> Time {
    gvt.saturating_add(Time(lookahead.0.saturating_mul(MOST_SKEW)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nanoseconds that an exchange covers in the long run, on a round of four layers of which these hear from other hosts.
    fn stride(crosses: [bool; 4]) -> Option<u64> {
        let passages =
            [750, 1000, 1000, 750].into_iter().zip(crosses).zip(0..).map(|((ns, crosses), from)| Passage {
                from,
                to: (from + 1) % 4,
                delay: Time::from_ns(ns),
                crosses,
            });
        let (layers, lookahead) =
            (Layers { of_lps: vec![0], passages: passages.collect() }, Time::from_ns(750));
        Some(Fronts::new(&layers, lookahead)?.stride(lookahead).0 / 1000)
    }

    #[test]
    fn an_exchange_covers_the_way_from_one_crossing_to_the_next() {
        assert_eq!(stride([false, true, false, false]), Some(3500));
        assert_eq!(stride([true, false, true, false]), Some(1750));
        assert_eq!(stride([true, true, true, false]), Some(1166));
    }

    #[test]
    fn there_are_no_fronts_where_every_link_crosses() {
        assert_eq!(stride([true; 4]), None);
    }
}
