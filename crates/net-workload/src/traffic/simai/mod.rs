//! SimAI's workloads, which list what every rank does in each layer. `docs/importing.md` describes them.
//!
//! A rank's *main* stream goes forward through the layers and back. It leaves the collectives of the weights' gradients to
//! a second stream, which takes them in turn.

mod file;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Invalid, Portable, Random, Time};

use self::file::{Among, File, Layer, Phase};
use crate::text_file::{self, at};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Collective, Operation};
use crate::traffic::job::choice;
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::layout::Layout;
use crate::traffic::job::pattern::Job;
use crate::traffic::job::program::{Group, Program, Task, take_tags};
use crate::traffic::rank_grid::Dimension;
use crate::traffic::trace::TraceKeys;
use crate::traffic::trace::read::fields::Terms;

const MAIN: usize = 0;
const GRADIENT: usize = 1;
/// Each stream's collectives have so many tags.
const TAGS: u32 = 1 << 30;
const MOST_STEPS: usize = 1 << 26;

#[derive(Clone, Copy)]
enum Step {
    Compute(Time),
    /// By its place among the different ones.
    Collective(usize),
    Update(Time),
}

#[derive(Default)]
pub struct Layers {
    ranks: u32,
    /// Each step comes with the number of those of the main stream that it waits for.
    streams: [Vec<(usize, Step)>; 2],
    /// Each with the dimension in which its group's ranks differ.
    collectives: Vec<(Collective, Dimension)>,
}

/// How far a rank has got in one stream.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Position {
    finished: usize,
    is_busy: bool,
    next_tag: u32,
}

pub fn job(
    given: &TraceKeys,
    algorithm: choice::Named,
    entry: &mut Blueprint,
) -> Result<Job<Layers>, Invalid> {
    algorithm.check(entry)?;
    let (path, keys, terms) = (&given.file, entry.keys, Terms::new(given, Time::from_ns(1), entry)?);
    let text = text_file::read(keys, "file", path, entry.inputs)?;
    let file = file::parse(&text, &terms).map_err(|flaw| flaw.blame(keys, "file", path))?;
    if file.stages > 1 {
        let problem = "its stages all run side by side, with no bubble and no messages between them";
        let doubt = at(file.line, "use `kind = \"training\"` for a whole pipeline")(problem.into());
        entry.inputs.warn(doubt.blame(keys, "file", path));
    }
    let (layers, layouts, known) = (
        Layers { ranks: file.tensor * file.data * file.stages, ..Layers::default() },
        Default::default(),
        HashMap::default(),
    );
    let layers =
        Builder { file: &file, algorithm, entry, layers, layouts, known }.build().ok_or_else(|| {
            keys.invalid(
                "file",
                format!("a rank of {path} would take over {MOST_STEPS} steps"),
                "recompute less",
            )
        })?;
    algorithm
        .ignore_unless_taken(layers.collectives.iter().map(|(it, _)| (it.operation, it.algorithm)), entry);
    let (ranks, volume) =
        (layers.ranks, layers.estimate(entry).volume(layers.ranks, ["file", "file"], entry)?);
    Ok(Job::new(layers, ranks, 1, volume, entry))
}

struct Builder<'a, 'b> {
    file: &'a File,
    algorithm: choice::Named,
    entry: &'a Blueprint<'b>,
    layers: Layers,
    /// By [`Among`].
    layouts: [Option<Layout>; 4],
    /// The place of each collective, by its operation, its group and its size.
    known: HashMap<(Operation, u8, Bytes), usize>,
}

impl Builder<'_, '_> {
    fn build(mut self) -> Option<Layers> {
        let File { layers, checkpoints, recomputing, .. } = self.file;
        layers.iter().for_each(|layer| self.add(layer.forward, layer, MAIN));
        for (number, layer) in layers.iter().enumerate().rev() {
            if recomputing.binary_search(&number).is_ok() {
                let first = checkpoints[checkpoints.partition_point(|&checkpoint| checkpoint <= number) - 1];
                layers[first..number].iter().for_each(|layer| self.add(layer.forward, layer, MAIN));
            }
            self.add(layer.input_gradient, layer, MAIN);
            self.add(layer.weight_gradient, layer, GRADIENT);
            if self.layers.streams[MAIN].len() > MOST_STEPS {
                return None;
            }
        }
        Some(self.layers)
    }

    fn add(&mut self, Phase { compute, collective }: Phase, layer: &Layer, stream: usize) {
        let Layers { ranks, streams, collectives } = &mut self.layers;
        streams[MAIN].push((0, Step::Compute(compute)));
        let Some((operation, among, size)) = collective else { return };
        let &File { tensor, expert, data, .. } = self.file;
        let dimension = match among {
            Among::Tensor => Dimension { ranks: tensor, stride: 1 },
            Among::Data => Dimension { ranks: data, stride: tensor },
            Among::Expert => Dimension { ranks: expert, stride: tensor },
            Among::ExpertData => Dimension { ranks: data / expert, stride: tensor * expert },
        };
        if dimension.ranks == 1 {
            return;
        }
        let place = *self.known.entry((operation, among as u8, size)).or_insert_with(|| {
            let firsts = (0..*ranks).filter(|&rank| dimension.place(rank) == 0);
            let groups =
                firsts.map(|first| (0..dimension.ranks).map(move |place| dimension.ahead(first, place)));
            let layout = self.layouts[among as usize].get_or_insert_with(|| Layout::new(groups, self.entry));
            collectives.push((
                choice::preferring(self.algorithm.of(operation), operation, size, layout, self.entry),
                dimension,
            ));
            collectives.len() - 1
        });
        let awaited = if stream == MAIN { 0 } else { streams[MAIN].len() };
        streams[stream]
            .extend([Step::Collective(place), Step::Update(layer.update)].map(|step| (awaited, step)));
    }
}

impl Layers {
    fn estimate(&self, entry: &Blueprint) -> Estimate {
        let mut estimate = Estimate::default();
        for &(_, step) in self.streams.iter().flatten() {
            match step {
                Step::Compute(time) | Step::Update(time) => {
                    estimate.compute(f64::from(self.ranks) * time.0 as f64)
                }
                Step::Collective(place) => {
                    let (collective, _) = &self.collectives[place];
                    estimate.collective((self.ranks / collective.ranks).into(), collective, entry);
                }
            }
        }
        estimate
    }

    fn task(&self, place: usize, rank: u32, first_tag: u32) -> Task {
        let (collective, dimension @ Dimension { stride, .. }) = self.collectives[place];
        let place = dimension.place(rank);
        Task::Collective {
            collective,
            group: Group { first: rank - place * stride, stride },
            place,
            first_tag,
        }
    }
}

impl Program for Layers {
    type Progress = [Position; 2];

    fn has_gpus(&self) -> bool {
        true
    }

    fn begin(&self, _: u32) -> Self::Progress {
        Default::default()
    }

    fn next(&self, rank: u32, positions: &mut Self::Progress) -> Option<(u32, Task)> {
        let finished = positions[MAIN].finished;
        (0..).zip(positions.iter_mut().zip(&self.streams)).find_map(|(stream, (position, steps))| {
            let is_ready = |&&(awaited, _): &&(usize, Step)| awaited <= finished && !position.is_busy;
            let task = match steps.get(position.finished).filter(is_ready)?.1 {
                Step::Compute(time) => Task::Compute(time),
                Step::Update(time) => Task::Wait(time),
                Step::Collective(place) => {
                    let tag = take_tags(&mut position.next_tag, self.collectives[place].0.steps(), TAGS);
                    self.task(place, rank, stream * TAGS + tag)
                }
            };
            position.is_busy = true;
            Some((stream, task))
        })
    }

    fn finish(&self, _: u32, positions: &mut Self::Progress, stream: u32) {
        let position = &mut positions[stream as usize];
        (position.finished, position.is_busy) = (position.finished + 1, false);
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        let of = move |place| (0..self.ranks).map(move |rank| (rank, self.task(place, rank, 0)));
        (0..self.collectives.len()).flat_map(of)
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let (_, dimension) =
            self.collectives.get(random.below(self.collectives.len().max(1) as u64) as usize)?;
        let rank = random.below(self.ranks.into()) as u32;
        Some((rank, dimension.ahead(rank, 1)))
    }

    fn footprint(&self) -> Bytes {
        Bytes(self.streams.iter().map(|steps| size_of_val(&steps[..]) as u64).sum())
    }
}
