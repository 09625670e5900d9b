//! Which of the optional methods a [model](crate::tangle) has, and in which of its methods a failure is planted.

use std::ops::Range;

use warpsim_model::{Random, mix};

use crate::dice::{Dice, EXTRAS_STREAM};

/// The seeds that draw these. All others have hops and counted credits, and nothing more.
pub const SEEDS: Range<u64> = 1 << 38..1 << 39;
/// Those of them that have a [`Mishap`], and may have errands.
pub const WILD_SEEDS: Range<u64> = 3 << 37..1 << 39;

#[derive(Debug, Default)]
pub struct Extras {
    pub has_hops: bool,
    pub counts_credits: bool,
    pub advances: bool,
    pub deals: bool,
    pub has_chores: bool,
    pub has_layers: bool,
    /// Whether a client that misses an acknowledgement, as it does only on a wrong guess, sends a packet or a credit with a
    /// key that another has.
    pub reuses_keys: bool,
    /// What such a client does otherwise.
    pub mishap: Option<Mishap>,
    /// Whether an endless storm begins just after a real bug.
    pub has_storm_after_bug: bool,
    /// Whether LPs ask for several wake-ups at one instant, of several kinds.
    pub has_errands: bool,
    /// What fails, in one call of so many.
    flaw: Option<(Flaw, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    // An endless storm of such calls.
    Slow,
    Large,
    // One of these that can't be read back.
    Packet,
    Credit,
    Alarm,
    Packed,
    State,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    // These halt any run.
    Start,
    Tally,
    Finish,
    Lookahead,
    // The handler does not share these, so they change no result.
    Hop,
    Advance,
    OnPacket,
    OnChore,
    InLane,
    EndOfTurns,
}

const OF_DESIGNS: [Flaw; 4] = [Flaw::Start, Flaw::Tally, Flaw::Finish, Flaw::Lookahead];
const OF_FAST_PATHS: [Flaw; 6] =
    [Flaw::Hop, Flaw::Advance, Flaw::OnPacket, Flaw::OnChore, Flaw::InLane, Flaw::EndOfTurns];

impl Extras {
    pub fn random(seed: u64) -> Self {
        if !SEEDS.contains(&seed) {
            return Self { has_hops: true, counts_credits: true, ..Self::default() };
        }
        let random = &mut Random::new(seed, EXTRAS_STREAM);
        let flaw = random.pick(&[&OF_DESIGNS[..], &OF_FAST_PATHS].concat());
        let tame = Self {
            has_hops: random.chance(0.5),
            counts_credits: random.chance(0.7),
            advances: random.chance(0.7),
            deals: random.chance(0.7),
            has_chores: random.chance(0.5),
            has_layers: random.chance(0.25) && flaw != Flaw::Lookahead,
            reuses_keys: random.chance(0.5),
            flaw: random.chance(0.5).then(|| (flaw, random.pick(&[3, 20, 100]))),
            ..Self::default()
        };
        if !WILD_SEEDS.contains(&seed) {
            return tame;
        }
        use Mishap::{Alarm, Credit, Large, Packed, Packet, Slow, State};
        let mishap = random.pick(&[Slow, Slow, Large, Large, Packet, Credit, Alarm, Packed, State]);
        Self {
            mishap: Some(mishap),
            has_storm_after_bug: mishap == Large,
            // `advance` is given no wake-ups.
            has_errands: !tame.advances,
            flaw: None,
            ..tame
        }
    }

    pub fn has_unreadable_guesses(&self) -> bool {
        self.mishap.is_some_and(|mishap| !matches!(mishap, Mishap::Slow | Mishap::Large))
    }

    /// Whether a call that is told from others by this `number` has the `flaw`.
    pub fn has(&self, flaw: Flaw, number: u64) -> bool {
        self.flaw.is_some_and(|(planted, rarity)| planted == flaw && mix(number) % rarity == 1)
    }

    /// Panics if it has.
    pub fn trip(&self, flaw: Flaw, number: u64) {
        assert!(!self.has(flaw, number), "{flaw:?} has a flaw");
    }

    pub fn has_flawed_fast_path(&self) -> bool {
        self.flaw.is_some_and(|(flaw, _)| OF_FAST_PATHS.contains(&flaw))
    }
}
