//! The random parameters of a [model](crate::tangle).
//!
//! Each feature is absent from many designs and extreme in some, since a bug that needs a quiet run
//! is hidden by a busy one.

use warpsim_model::{LpId, Random, Segment, Time};

use crate::dice::{BALLAST_STREAM, DESIGN_STREAM, Dice, LANES_STREAM};
use crate::layering::Layering;

/// Earlier seeds have small credits, which often meet a limit exactly. From here on hardly two are alike, so a wallet's
/// sum is a hash of them all, and one that is lost can't be made up for by another that is counted twice.
pub const FIRST_DISTINCT_SEED: u64 = 1 << 40;

#[derive(Debug)]
pub struct Design {
    pub seed: u64,
    pub layout: Vec<Segment>,
    /// Between any two LPs, and the same but for downlinks.
    pub least_delay: Time,
    pub least_delay_except_downlinks: Time,
    /// One LP in so many is a switch, or none.
    switches: u32,
    /// The chance that a token sends a packet, which switches mostly pass on in a hop.
    pub packets: f64,
    /// The segment of each LP.
    homes: Vec<usize>,
    layering: Option<Layering>,
    /// Delays exceed the lookahead by a whole number of `grain`s, up to `slack`. Few grains mean many ties.
    grain: Time,
    slack: u64,
    /// The chance that an event is as fast as the layout allows, which may be no time at all.
    haste: f64,
    /// The chance that an event goes to any LP, and not to a neighbour.
    wanderlust: f64,
    /// How many tokens an LP starts with on average, and how far each may go.
    pub tokens: f64,
    pub hops: u8,
    /// The most words of state that an LP carries, and bytes that a token does.
    pub ballast: usize,
    pub padding: u16,
    /// The share of LPs that are clients, and how many requests each makes.
    pub clients: f64,
    pub requests: u32,
    /// The share of LPs that keep sending greetings, and how often.
    pub greeters: f64,
    pub period: Time,
    /// The chance that a maintenance event sends a real one.
    pub revival: f64,
    /// The chance that a state is impossible, whether speculation or the design leads to it.
    pub fragility: f64,
    /// Whether many of the tokens that come among credits are impossible too.
    pub is_brittle: bool,
    pub fuses: Vec<Fuse>,
    /// Whether impossible states are met with a panic.
    pub panics: bool,
    /// The chance that a token or a greeting makes an LP send credits, and that it makes it spend some.
    pub earning: f64,
    pub spending: f64,
    /// The chance that it makes the LP look at exactly how much it has.
    pub auditing: f64,
    /// The most that a credit or a purchase is worth.
    pub largest_credit: u32,
}

/// An event that is scheduled at the start, and is impossible in any state.
#[derive(Clone, Copy, Debug)]
pub struct Fuse {
    pub lp: LpId,
    pub time: Time,
    pub is_maintenance: bool,
}

impl Design {
    pub fn random(seed: u64) -> Self {
        let random = &mut Random::new(seed, DESIGN_STREAM);
        let unit = Time(random.pick(&[1, 1, 3, 200, 200, 1000, 1 << 24]));
        // Some delays are then beyond the reach of a narrow event's time, and some buckets too long for one.
        let unit = if unit.0 == 1 << 24 && seed.is_multiple_of(2) { unit * 19 } else { unit };
        let layout = random_layout(unit, random);
        let homes: Vec<_> =
            layout.iter().enumerate().flat_map(|(home, segment)| vec![home; segment.lps as usize]).collect();
        let (grain, slack) = match random.size(16) as u64 {
            units if random.chance(0.3) => (Time(1), unit.0 * units),
            units => (unit, units - 1),
        };
        let lanes = &mut Random::new(seed, LANES_STREAM);
        let least_delay = unit * lanes.pick(&[0, 0, 1, 2, 4]);
        let switches = (seed % 5) as u32;
        let least_delay_except_downlinks =
            least_delay + unit * lanes.pick(&[0, 0, 2, 6]) * switches.min(1).into();
        let longest =
            layout.iter().map(|segment| segment.lookahead).fold(least_delay_except_downlinks, Time::max);
        let layering = Layering::random(seed, &homes, longest.max(unit));
        let longest = layering.as_ref().map_or(longest, |layering| layering.longest.max(longest));
        let stride = (longest + grain * slack).max(unit);
        let hops = random.size(32) + random.index(4);
        let mut fuse_time = || stride * random.below(2 * hops as u64 + 2);
        let fuse_times = [fuse_time(), fuse_time()];
        let fuses = (0..random.pick(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 3])).map(|_| Fuse {
            lp: LpId(random.index(homes.len()) as u32),
            time: random.pick(&fuse_times),
            is_maintenance: random.chance(0.6),
        });
        let design = Self {
            seed,
            fuses: fuses.collect(),
            layout,
            least_delay,
            least_delay_except_downlinks,
            switches,
            packets: lanes.pick(&[0.0, 0.1, 0.5]),
            homes,
            layering,
            grain,
            slack,
            haste: random.pick(&[0.0, 0.1, 0.5, 0.9]),
            wanderlust: random.pick(&[0.05, 0.5, 1.0]),
            tokens: random.pick(&[0.0, 0.1, 0.3, 0.5, 1.0, 1.0, 3.0]),
            hops: hops as u8,
            ballast: random.pick(&[0, 0, 4, 16, 64, 512]),
            padding: if random.chance(0.02) { u16::MAX } else { random.pick(&[0, 0, 0, 400]) },
            clients: random.pick(&[0.0, 0.2, 0.7]),
            requests: random.size(8) as u32,
            greeters: random.pick(&[0.0, 0.1, 0.3, 1.0]),
            period: Time((stride.0 * random.size(8) as u64).div_ceil(2)),
            revival: random.pick(&[0.0, 0.05, 0.3, 1.0]),
            fragility: random.pick(&[0.0, 0.0, 0.0, 0.0, 0.001, 0.005]),
            is_brittle: false,
            panics: random.chance(0.2),
            earning: random.pick(&[0.0, 0.0, 0.2, 1.0]),
            spending: random.pick(&[0.0, 0.2, 1.0]),
            auditing: random.pick(&[0.0, 0.1, 0.5]),
            largest_credit: if seed < FIRST_DISTINCT_SEED { 8 } else { (1 << 20) - 1 },
        };
        // A few designs have states of up to 64 KiB and more, which are slow to save.
        let heavy = &mut Random::new(seed, BALLAST_STREAM);
        let ballast = if heavy.chance(0.005) { heavy.pick(&[2048, 4096, 10_000]) } else { design.ballast };
        let design = Self { ballast, ..design };
        // Few events have credits counted early at their LP, so for some of those to fail, many must.
        Self { is_brittle: design.earning == 1.0 && random.chance(0.4), ..design }
    }

    pub fn is_switch(&self, lp: LpId) -> bool {
        lp.0.checked_rem(self.switches) == Some(0)
    }

    /// Where `from` sends an event.
    pub fn destination(&self, from: LpId, random: &mut Random) -> LpId {
        let lps = self.homes.len();
        let step = if random.chance(self.wanderlust) { random.index(lps) } else { lps - 1 + random.index(3) };
        LpId(((from.index() + step) % lps) as u32)
    }

    /// A delay between two LPs that keeps the layout's promise.
    pub fn delay(&self, from: LpId, to: LpId, random: &mut Random) -> Time {
        let grains = if random.chance(self.haste) { 0 } else { random.below(self.slack + 1) };
        self.lookahead(from, to) + self.grain * grains
    }

    /// The most that [`Self::delay`] can be, in either direction.
    pub fn longest_delay(&self, from: LpId, to: LpId) -> Time {
        self.lookahead(from, to).max(self.lookahead(to, from)) + self.grain * self.slack
    }

    fn lookahead(&self, from: LpId, to: LpId) -> Time {
        let crossed = &self.layout[self.homes[from.min(to).index()]..self.homes[from.max(to).index()]];
        let least = match self.is_switch(from) && !self.is_switch(to) {
            _ if from == to => Time::ZERO,
            true => self.least_delay,
            false => self.least_delay_except_downlinks,
        };
        let least = self.layering.as_ref().map_or(least, |layering| layering.least(from, to).max(least));
        crossed.iter().map(|segment| segment.lookahead).fold(least, Time::max)
    }
}

/// Seams of two lengths, as between routers and between groups. Either may be zero.
fn random_layout(unit: Time, random: &mut Random) -> Vec<Segment> {
    let short = unit * random.pick(&[0, 0, 1, 1, 2, 5]);
    let long = short + unit * random.pick(&[0, 0, 1, 4, 10]);
    let (segments, widest) = (random.size(16) + random.index(4), random.size(4));
    // A calendar tunes itself only after a thousand events, and a frame fills only with many.
    let widest = if random.chance(0.02) { 48 } else { widest };
    let segment = |i| Segment {
        lps: if i > 0 && random.chance(0.03) { 0 } else { 1 + random.index(widest) as u32 },
        weight: random.index(4) as u32,
        lookahead: random.pick(&[short, long]),
    };
    (0..segments).map(segment).collect()
}
