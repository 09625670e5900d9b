//! Pipeline schedules. Each is a list of turns for each stage, and one [executor](super::executor) runs any list.

use schemars::JsonSchema;
use serde::Deserialize;

use self::Phase::{Backward, Forward, InputGradient, WeightGradient};
use crate::traffic::job::transformer::grid::layers_of_stage;

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[schemars(rename = "Schedule")]
pub enum Order {
    /// Forward and backward in turn, once the pipeline is full. Only this one can `interleave`.
    #[serde(rename = "1f1b")]
    OneForwardOneBackward,
    /// The same, but the weights' gradients are put off to fill the bubble (ZB1P).
    ZeroBubble,
    /// Half of the micro-batches enter at each end, so a rank holds two stages' weights.
    Dualpipe,
}

impl Order {
    /// As a scenario spells it.
    pub fn name(self) -> &'static str {
        ["1f1b", "zero-bubble", "dualpipe"][self as usize]
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Forward,
    /// Both gradients.
    Backward,
    InputGradient,
    WeightGradient,
}

/// One micro-batch's way through one virtual stage.
#[derive(Clone, Copy)]
pub struct Pass {
    pub phase: Phase,
    pub micro_batch: u32,
    pub virtual_stage: u32,
}

/// A forward pass, one of the other phases, or one of each.
pub type Turn = [Option<Pass>; 2];

#[derive(Clone, Copy)]
pub struct Pipeline {
    pub order: Order,
    pub layers: u32,
    pub stages: u32,
    /// The virtual stages of each rank. Stage i has those numbered i, i + `stages`, and so on.
    pub interleave: u32,
    pub micro_batches: u32,
    /// Whether a forward pass runs beside the backward pass of its turn, and not before it.
    pub is_paired: bool,
}

impl Pipeline {
    pub fn virtual_stages(&self) -> u32 {
        self.stages * self.interleave
    }

    pub fn layers_of(&self, virtual_stage: u32) -> u32 {
        layers_of_stage(self.layers, virtual_stage, self.virtual_stages())
    }

    /// Whether a virtual stage has the embeddings, and the output layer.
    pub fn tables_of(&self, virtual_stage: u32) -> [bool; 2] {
        [virtual_stage == 0, virtual_stage + 1 == self.virtual_stages()]
    }

    /// Whether a pass goes through one of those before its layers, and after them.
    pub fn tables_on(&self, pass: Pass) -> [bool; 2] {
        let [embeddings, output] = self.tables_of(pass.virtual_stage);
        if pass.phase == Forward { [embeddings, output] } else { [output, embeddings] }
    }

    /// The micro-batches that go through one copy of the weights.
    pub fn per_direction(&self) -> u32 {
        if self.order == Order::Dualpipe { self.micro_batches / 2 } else { self.micro_batches }
    }

    /// The stage that takes a micro-batch through a virtual stage.
    pub fn stage_of(&self, micro_batch: u32, virtual_stage: u32) -> u32 {
        let stage = virtual_stage % self.stages;
        if micro_batch < self.per_direction() { stage } else { self.stages - 1 - stage }
    }

    /// The virtual stages whose weights a stage holds.
    pub fn held_by(&self, stage: u32) -> impl Iterator<Item = u32> + use<> {
        let Self { stages, interleave, order, .. } = *self;
        let mirrored = (order == Order::Dualpipe).then_some(stages - 1 - stage);
        (0..interleave).map(move |nth| stage + nth * stages).chain(mirrored)
    }

    pub fn turns(&self, stage: u32) -> Vec<Turn> {
        let is_paired = self.is_paired || self.order == Order::Dualpipe;
        let mut list = List { turns: Vec::new(), put_off: Vec::new(), caught_up: 0, is_paired };
        match self.order {
            Order::Dualpipe => self.dualpipe(stage, &mut list),
            _ => self.alternating(stage, &mut list),
        }
        while list.catch_up() {}
        list.turns
    }

    fn alternating(&self, stage: u32, list: &mut List) {
        let &Self { stages, interleave, micro_batches, is_paired, .. } = self;
        // So many micro-batches go through one of a rank's virtual stages before it turns to its next. With fewer than there
        // are stages, it would wait for the first to come round again. If the rounds can't be equal, the later have one fewer.
        let rounds = (micro_batches / stages).max(1);
        let round = micro_batches.div_ceil(rounds);
        let in_full_rounds = (micro_batches - (round - 1) * rounds) * round;
        let pass = |phase, nth: u32| {
            let (first, round, nth) = match nth.checked_sub(in_full_rounds * interleave) {
                Some(later) => (in_full_rounds, round - 1, later),
                None => (0, round, nth),
            };
            let own = nth / round % interleave;
            Pass {
                phase,
                micro_batch: first + nth / (round * interleave) * round + nth % round,
                virtual_stage: stage + stages * if phase == Forward { own } else { interleave - 1 - own },
            }
        };
        let (each_way, later_stages) = (micro_batches * interleave, stages - 1 - stage);
        let warm_up = match interleave == 1 && !is_paired {
            true => later_stages,
            false => 2 * later_stages + (interleave - 1) * round + u32::from(is_paired),
        };
        let warm_up = warm_up.min(each_way);
        (0..warm_up).for_each(|nth| list.alone(pass(Forward, nth)));
        for nth in 0..each_way {
            let back = pass(if self.order == Order::ZeroBubble { InputGradient } else { Backward }, nth);
            match nth + warm_up < each_way {
                true => list.both(pass(Forward, nth + warm_up), back),
                false => list.alone(back),
            }
            if nth >= stage {
                list.catch_up();
            }
        }
    }

    /// As figure 5 of the DeepSeek-V3 report has it. A rank is early in the `NEAR` direction, and late in the `FAR` one.
    fn dualpipe(&self, stage: u32, list: &mut List) {
        const NEAR: usize = 0;
        const FAR: usize = 1;
        let &Self { stages, .. } = self;
        let depth = stage.min(stages - 1 - stage);
        let (outer, inner) = (depth + 1, stages / 2 - depth - 1);
        let mut counts = [[0; 2]; 2];
        let mut next = |phase, direction: usize| {
            let virtual_stage = [depth, stages - 1 - depth][direction];
            let count = &mut counts[usize::from(phase == Forward)][direction];
            *count += 1;
            let first = if virtual_stage == stage { 0 } else { self.per_direction() };
            Pass { phase, micro_batch: first + *count - 1, virtual_stage }
        };
        (0..2 * inner).for_each(|_| list.alone(next(Forward, NEAR)));
        (0..2 * outer as usize).for_each(|nth| list.alone(next(Forward, nth % 2)));
        for _ in 0..inner {
            list.alone(next(InputGradient, FAR));
            list.catch_up();
            list.alone(next(Forward, FAR));
        }
        for _ in 0..self.per_direction() + outer - stages {
            list.both(next(Forward, NEAR), next(Backward, FAR));
            list.both(next(Forward, FAR), next(Backward, NEAR));
        }
        for _ in 0..inner {
            list.alone(next(Backward, FAR));
            list.both(next(Forward, FAR), next(Backward, NEAR));
        }
        for nth in 0..2 * outer {
            list.alone(next(
                if nth < outer { Backward } else { InputGradient },
                [FAR, NEAR][nth as usize % 2],
            ));
        }
        for _ in 0..inner {
            list.catch_up();
            list.alone(next(InputGradient, NEAR));
        }
    }
}

/// A stage's turns in the making.
struct List {
    turns: Vec<Turn>,
    /// The passes that have left their weights' gradients for later, and how many of those have been done since.
    put_off: Vec<Pass>,
    caught_up: usize,
    is_paired: bool,
}

impl List {
    fn alone(&mut self, pass: Pass) {
        self.put_off.extend((pass.phase == InputGradient).then_some(pass));
        self.turns.push(if pass.phase == Forward { [Some(pass), None] } else { [None, Some(pass)] });
    }

    fn both(&mut self, forward: Pass, back: Pass) {
        if self.is_paired {
            self.alone(back);
            self.turns.last_mut().expect("it has just had one")[0] = Some(forward);
        } else {
            self.alone(forward);
            self.alone(back);
        }
    }

    /// Adds the oldest gradient that was put off, and says whether there was one.
    fn catch_up(&mut self) -> bool {
        let Some(&pass) = self.put_off.get(self.caught_up) else { return false };
        self.caught_up += 1;
        self.alone(Pass { phase: WeightGradient, ..pass });
        true
    }
}
