//! The order of a stage's passes: 1F1B, interleaved if each rank has several virtual stages.
//!
//! A stage first goes forward until the pipeline is full, then forward and backward in turn, and ends with the backward
//! passes that are left.

use crate::traffic::job::transformer::grid::layers_of_stage;

pub struct Schedule {
    layers: u32,
    pub stages: u32,
    /// The virtual stages of each rank. Stage i has those numbered i, i + `stages`, and so on.
    pub interleave: u32,
    pub micro_batches: u32,
    /// So many micro-batches go through one of a rank's virtual stages before it turns to its next.
    round: u32,
}

/// One micro-batch's way through one virtual stage.
#[derive(Clone, Copy)]
pub struct Pass {
    pub is_backward: bool,
    pub micro_batch: u32,
    pub virtual_stage: u32,
    pub layers: u32,
}

impl Schedule {
    pub fn new(layers: u32, stages: u32, interleave: u32, micro_batches: u32) -> Self {
        // With fewer than there are stages, a rank would wait for the first to come round again.
        let round = (stages..micro_batches).find(|&round| micro_batches.is_multiple_of(round));
        Self { layers, stages, interleave, micro_batches, round: round.unwrap_or(micro_batches) }
    }

    pub fn virtual_stages(&self) -> u32 {
        self.stages * self.interleave
    }

    /// Of each stage in an iteration.
    pub fn passes(&self) -> u32 {
        2 * self.micro_batches * self.interleave
    }

    pub fn layers_of(&self, stage: u32) -> u32 {
        let of_nth = |nth| layers_of_stage(self.layers, stage + nth * self.stages, self.virtual_stages());
        (0..self.interleave).map(of_nth).sum()
    }

    pub fn pass(&self, stage: u32, number: u32) -> Pass {
        let &Self { stages, interleave, round, .. } = self;
        let (each_way, later_stages) = (self.passes() / 2, stages - 1 - stage);
        let warm_up =
            if interleave == 1 { later_stages } else { 2 * later_stages + (interleave - 1) * round };
        let warm_up = warm_up.min(each_way);
        let (is_backward, nth) = match number.checked_sub(warm_up) {
            None => (false, number),
            Some(turn) if turn >= 2 * (each_way - warm_up) => (true, number - each_way),
            Some(turn) if turn % 2 == 0 => (false, warm_up + turn / 2),
            Some(turn) => (true, turn / 2),
        };
        let own = nth / round % interleave;
        let virtual_stage = stage + stages * if is_backward { interleave - 1 - own } else { own };
        Pass {
            is_backward,
            micro_batch: nth / (round * interleave) * round + nth % round,
            virtual_stage,
            layers: layers_of_stage(self.layers, virtual_stage, self.virtual_stages()),
        }
    }
}
