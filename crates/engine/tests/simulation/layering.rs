//! Random layers of LPs in a design: most ways from one to another are long, and a few are as short as the layout allows.

use std::ops::Range;

use warpsim_model::{LpId, Random, Time};

use crate::dice::{Dice, LAYERS_STREAM};
use crate::extras::Extras;

/// The seeds whose designs have layers.
pub const SEEDS: Range<u64> = 1 << 39..1 << 40;
/// Those of them whose hosts differ in their optimism.
pub const MIXED_SEEDS: Range<u64> = 3 << 38..1 << 40;
const MOST_LAYERS: usize = 4;

#[derive(Debug)]
pub struct Layering {
    /// Each LP's segment and layer.
    places: Vec<(usize, u8)>,
    /// By the two layers: within a segment, and between two.
    delays: [[[Time; 2]; MOST_LAYERS]; MOST_LAYERS],
    pub longest: Time,
}

impl Layering {
    /// For LPs in these `segments`, whose longest seam has this `lookahead`.
    pub fn random(seed: u64, segments: &[usize], lookahead: Time) -> Option<Self> {
        let random = &mut Random::new(seed, LAYERS_STREAM);
        let (count, longest) = (2 + random.index(MOST_LAYERS - 1), lookahead * random.pick(&[3, 5, 12]));
        let places = segments.iter().map(|&segment| (segment, random.index(count) as u8)).collect();
        let mut delay =
            |short| if random.chance(short) { lookahead * random.pick(&[0, 1, 1, 2]) } else { longest };
        let delays = std::array::from_fn(|_| std::array::from_fn(|_| [0.6, 0.25].map(&mut delay)));
        (SEEDS.contains(&seed) || Extras::random(seed).has_layers).then_some(Self { places, delays, longest })
    }

    /// Whether two LPs and all between them are in one segment and one layer.
    fn are_together(&self, a: LpId, b: LpId) -> bool {
        self.places[a.min(b).index()..=a.max(b).index()].iter().all(|&place| place == self.places[a.index()])
    }

    pub fn least(&self, from: LpId, to: LpId) -> Time {
        let [(here, from_layer), (there, to_layer)] = [from, to].map(|lp| self.places[lp.index()]);
        let delay = self.delays[usize::from(from_layer)][usize::from(to_layer)][usize::from(here != there)];
        if self.are_together(from, to) { Time::ZERO } else { delay }
    }
}
