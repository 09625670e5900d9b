//! Random choices.

use warpsim_model::Random;

/// Streams of a seed that belong to no LP.
pub const DESIGN_STREAM: u64 = 1 << 32;
pub const LANES_STREAM: u64 = DESIGN_STREAM - 1;
pub const BALLAST_STREAM: u64 = DESIGN_STREAM - 2;
pub const LAYERS_STREAM: u64 = DESIGN_STREAM - 3;
pub const EXTRAS_STREAM: u64 = DESIGN_STREAM - 4;
pub const TRIAL_STREAM: u64 = DESIGN_STREAM + 1;
pub const LOAD_STREAM: u64 = DESIGN_STREAM + 2;
pub const STRIDE_STREAM: u64 = 2 * DESIGN_STREAM;
pub const WINDOW_STREAM: u64 = 3 * DESIGN_STREAM;

pub trait Dice {
    /// Uniform in `0..len`.
    fn index(&mut self, len: usize) -> usize;

    /// From 1 to `most`, with each order of magnitude about as likely as another.
    fn size(&mut self, most: usize) -> usize {
        let ceiling = most.min(1 << self.index(most.next_power_of_two().ilog2() as usize + 1));
        ceiling - self.index(ceiling.div_ceil(2))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())]
    }
}

impl Dice for Random {
    fn index(&mut self, len: usize) -> usize {
        self.below(len as u64) as usize
    }
}
