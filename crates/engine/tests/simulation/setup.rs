//! The random hosts, options and timing of one epoch. None of them may change a result.

use std::time::Duration;

use warpsim_engine::Profile;
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::ClusterShape;
use warpsim_engine::worker::{Optimism, Options, Tuning};
use warpsim_model::{Bytes, Random, Time};

use crate::dice::Dice;

#[derive(Debug)]
pub struct Setup {
    pub shape: ClusterShape,
    pub grid: Grid,
    /// The load to divide the model by, if it is not divided by its own weights.
    pub profile: Option<Profile>,
    /// Whether its segments then go to hosts at random.
    pub is_dealt: bool,
    pub options: Options,
    /// That of every second host, if it differs. Hosts that are started by hand each have flags of their own.
    pub other_optimism: Option<Optimism>,
    pub timing: Timing,
}

/// How the simulated runtime behaves.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The chance that a piece of a frame goes straight to its receiver.
    pub promptness: f64,
    /// The chance that a piece that has arrived is seen, when a link looks for it.
    pub attention: f64,
    /// The chance that a frame travels in several pieces.
    pub fragmentation: f64,
    /// The chance that a worker with no tasks of its own left turns to stealing in a step.
    pub eagerness: f64,
    /// The chance that a sleeping worker is woken for a round that can do without it.
    pub wake_ups: f64,
    /// The chance that a process or link stalls after its turn, and the most turns that it then misses.
    pub stalls: f64,
    pub longest_stall: usize,
    /// The most steps that it takes in a turn.
    pub longest_turn: usize,
    /// The chance that a worker asks for a cut in a step.
    pub cut_requests: f64,
}

impl Setup {
    /// For a run that is known to be over at `end`.
    pub fn random(end: Time, random: &mut Random) -> Self {
        let hosts = if random.chance(0.01) { 17 + random.index(6) } else { random.size(10) };
        let most_workers = random.pick(&[2, 3, 12]).min(24_usize.div_ceil(hosts));
        let shape = ClusterShape {
            workers: (0..hosts).map(|_| 1 + random.index(most_workers)).collect(),
            speeds: Vec::new(),
        };
        let grid = match random.index(4) {
            0 => Grid::new(hosts),
            _ => Grid::with_dimensions(hosts, 2 + random.index(2)),
        };
        let grid = grid.for_workers(shape.workers[0]);
        let timing = Timing {
            promptness: random.pick(&[0.0, 0.5, 1.0]),
            attention: random.pick(&[0.2, 0.7, 1.0]),
            fragmentation: random.pick(&[0.0, 0.1, 0.7]),
            eagerness: random.pick(&[0.2, 1.0]),
            wake_ups: random.pick(&[0.0, 0.3, 1.0, 1.0]),
            stalls: random.pick(&[0.0, 0.01, 0.1]),
            longest_stall: random.size(64),
            longest_turn: random.size(8),
            cut_requests: random.pick(&[0.0, 0.0, 0.001, 0.02]),
        };
        let options = random_options(end, random);
        Self { shape, grid, profile: None, is_dealt: false, options, other_optimism: None, timing }
    }

    /// Gives some hosts the default optimism, and the others one that is set.
    pub fn mix_optimism(&mut self, lookahead: Time, random: &mut Random) {
        self.options.optimism = Optimism::Auto;
        let others =
            [Optimism::None, Optimism::Unbounded, Optimism::Within(Time(random.below(3 * lookahead.0 + 2)))];
        self.other_optimism = Some(random.pick(&others));
    }

    pub fn options_of(&self, rank: usize) -> Options {
        let optimism = self.other_optimism.filter(|_| rank % 2 == 1).unwrap_or(self.options.optimism);
        Options { optimism, ..self.options.clone() }
    }

    /// Makes most events safe ones, since only their credits are counted early.
    pub fn restrain_optimism(&mut self, lookahead: Time, random: &mut Random) {
        let a_little = Optimism::Within(lookahead + Time(random.below(2 * lookahead.0 + 2)));
        self.options.optimism = random.pick(&[Optimism::None, a_little, a_little]);
    }

    /// Has rounds cover less than the lookahead, as they do where that is long.
    pub fn shorten_strides(&mut self, lookahead: Time, random: &mut Random) {
        self.options.tuning.round_work = random.size(32) as u64;
        self.options.tuning.first_stride = Time(random.below(lookahead.0 + 2));
    }

    /// Has long windows open as often as they can, or nearly. Returns true if nothing else may run ahead.
    pub fn favour_long_windows(&mut self, random: &mut Random) -> bool {
        self.options.optimism = Optimism::Auto;
        self.options.memory = random.pick(&[self.options.memory, Bytes(64 << 10), Bytes(64 << 20)]);
        self.options.tuning.quiet_rounds = random.pick(&[0, 0, 0, 1]);
        let are_alone = random.chance(0.75);
        if are_alone {
            self.options.tuning.shortest_period = Duration::MAX;
        }
        are_alone
    }

    /// Makes the limits small, so that a storm soon reaches them.
    pub fn prepare_for_storms(&mut self) {
        let Options { memory, tuning, .. } = &mut self.options;
        (*memory, tuning.round_work, tuning.most_late) =
            (Bytes(memory.0.min(64 << 10)), tuning.round_work.min(256), 2048);
    }

    /// Has a lone host soon merge its blocks as for one worker, and cut them again.
    pub fn favour_merging(&mut self, random: &mut Random) {
        (self.shape, self.grid) = (ClusterShape::even(1, 2 + random.index(6)), Grid::new(1));
        if self.options.optimism != Optimism::None {
            self.options.optimism = Optimism::Auto;
        }
        let tuning = &mut self.options.tuning;
        (tuning.thin_round, tuning.move_time, tuning.review_time) = (random.pick(&[8, 2048]), 0, 0);
    }

    /// Makes up a measured load for this many LPs: none at all, an even one, or a few hot spots.
    pub fn measure_load(&mut self, lps: u32, random: &mut Random) {
        let (busy, most) = (random.pick(&[0.0, 0.1, 1.0]), random.pick(&[2, 1000, 1 << 32]));
        let loads =
            Vec::from_iter((0..lps).map(|_| if random.chance(busy) { random.below(most) as u32 } else { 0 }));
        self.profile = Some(Profile::of_lps(&loads, random.size(64)));
        self.is_dealt = random.chance(0.5);
    }
}

fn random_options(end: Time, random: &mut Random) -> Options {
    // The edges of the run are where cuts go wrong.
    let time = |random: &mut Random| match random.index(12) {
        0 => random.pick(&[Time::ZERO, Time(1), end, end + Time(1)]),
        _ => Time(random.below(end.0 + end.0 / 4 + 2)),
    };
    let within = Optimism::Within(Time(time(random).0 / random.size(16) as u64));
    let optimism = random.pick(&[Optimism::Auto, Optimism::Unbounded, Optimism::Unbounded, within]);
    Options {
        optimism: if random.chance(0.1) { Optimism::None } else { optimism },
        is_cautious: false,
        memory: Bytes(random.pick(&[0, 1, 1 << 10, 4 << 10, 16 << 10, 16 << 10, 64 << 10, 64 << 10])),
        until: random.chance(0.2).then(|| time(random)),
        cut_at: (0..random.pick(&[0, 0, 1, 4])).map(|_| time(random)).collect(),
        tuning: Tuning {
            block_weight: random.size(16) as u64,
            safe_stretch: random.size(64),
            least_step: random.size(64) - 1,
            speculation: random.size(64),
            solo_round: random.pick(&[0, 0, 8, 24, u64::MAX]),
            cache: random.pick(&[0, 0, 0, usize::MAX]),
            compresses: random.chance(0.5),
            full_lanes: 96,
            least_lanes: 48,
            full_mailbox: 6,
            round_time: random.pick(&[0, 10, 100, 10_000]),
            move_time: random.pick(&[0, 0, 0, 100]),
            review_time: random.pick(&[0, 0, 100, 1000]),
            shortest_period: Duration::from_micros(random.pick(&[0, 16, 4096])),
            census: random.pick(&[1024, 64, 4]),
            first_bucket: random.pick(&[Time::MAX, Time::MAX, Time(1 << 21), Time(7)]),
            thin_round: 0,
            ..Tuning::default()
        },
    }
}
