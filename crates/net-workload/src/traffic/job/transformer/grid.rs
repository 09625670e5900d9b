//! The ranks of a transformer, as a grid with a dimension for each kind of parallelism.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable};

use crate::scenario::keys::Keys;
use crate::traffic::job::choice::quoted;
use crate::traffic::job::program::Group;
use crate::traffic::rank_grid::Dimension;

#[derive(Clone, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Parallel {
    /// The ranks that share each layer's matrices. Default: `1`.
    tensor: Option<u64>,
    /// The ranks that share each sequence in training. Default: `1`.
    pub context: Option<u64>,
    /// The stages that share the layers. Default: `1`.
    pipeline: Option<u64>,
    /// The copies of all that, which share the batch in training. Default: 1, or with a `preset` as many as fit.
    pub data: Option<u64>,
    /// The ranks that share each layer's experts. They also share the batch. Default: `1`.
    expert: Option<u64>,
    /// Whether, in training, a tensor group shares the tokens between its products. Each of its allreduces is then an
    /// all-gather and a reduce-scatter. Default: `false`.
    pub sequence: Option<bool>,
    /// The kinds, from the one that varies fastest among ranks. Those that it leaves out follow.
    /// Default: `["tensor", "context", "expert", "data", "pipeline"]`.
    order: Option<Vec<Kind>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema, Portable)]
#[serde(rename_all = "kebab-case")]
#[schemars(rename = "Parallelism")]
pub enum Kind {
    /// As `parallel.tensor`.
    Tensor,
    /// As `parallel.context`.
    Context,
    /// As `parallel.expert`.
    Expert,
    /// As `parallel.data`.
    Data,
    /// As `parallel.pipeline`.
    Pipeline,
}

pub const KINDS: [Kind; 5] = [Kind::Tensor, Kind::Context, Kind::Expert, Kind::Data, Kind::Pipeline];

impl Kind {
    /// As a scenario spells it.
    pub fn name(self) -> &'static str {
        ["tensor", "context", "expert", "data", "pipeline"][self as usize]
    }
}

impl Parallel {
    /// With a preset's values where it has none.
    pub fn or(&self, preset: Self) -> Self {
        Self {
            tensor: self.tensor.or(preset.tensor),
            context: self.context.or(preset.context),
            pipeline: self.pipeline.or(preset.pipeline),
            data: self.data.or(preset.data),
            expert: self.expert.or(preset.expert),
            sequence: self.sequence.or(preset.sequence),
            order: self.order.clone().or(preset.order),
        }
    }
}

pub struct Grid {
    pub ranks: u32,
    /// From the one that varies fastest. The parts of one that was [split](Self::split) follow.
    dimensions: Vec<Dimension>,
    /// Which of them each kind has.
    places: [usize; 5],
}

/// One way in which ranks are grouped. It has a bit for each dimension in which a group's ranks differ.
#[derive(Clone, Copy)]
pub struct Axis(u32);

/// The bit of an axis whose groups also take in the stages that are as far from the other end of the pipeline.
const MIRRORED: u32 = 1 << 31;

impl Axis {
    pub fn of(group: Group) -> Self {
        Self(group.stride)
    }

    /// What it has of another's dimensions, and its mirror.
    pub fn across(self, other: Self) -> Self {
        Self(self.0 & (other.0 | MIRRORED))
    }

    pub fn mirrored(self) -> Self {
        Self(self.0 | MIRRORED)
    }
}

impl fmt::Display for Grid {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut kinds = KINDS;
        kinds.sort_by_key(|&kind| self.places[kind as usize]);
        let shown = kinds.into_iter().filter(|&kind| self.degree(kind) > 1 || kind == Kind::Data);
        f.write_str(
            &Vec::from_iter(shown.map(|kind| format!("{} {}", kind.name(), self.degree(kind)))).join(" × "),
        )
    }
}

impl Grid {
    pub fn new(
        given: &Parallel,
        [layers, experts]: [u32; 2],
        endpoints: u32,
        keys: Keys,
    ) -> Result<Self, Invalid> {
        let degree = |key, value: Option<u64>| keys.count(key, value.unwrap_or(1));
        let degrees @ [t, c, e, d, p] = [
            degree("parallel.tensor", given.tensor)?,
            degree("parallel.context", given.context)?,
            degree("parallel.expert", given.expert)?,
            degree("parallel.data", given.data)?,
            degree("parallel.pipeline", given.pipeline)?,
        ];
        let ranks = degrees.iter().fold(1_u128, |ranks, &degree| ranks.saturating_mul(degree.into()));
        if ranks > endpoints.into() {
            let problem = format!(
                "tensor {t} × context {c} × expert {e} × data {d} × pipeline {p} is {ranks} ranks, and {endpoints} endpoints take part"
            );
            let fix = format!(
                "give it more endpoints, or split it less, as in {}",
                fitting([t, e, p, c, d], endpoints)
            );
            return Err(keys.invalid("parallel", problem, fix));
        }
        if p > layers {
            let problem = format!("{p} stages can't share {layers} layers");
            return Err(keys.invalid("parallel.pipeline", problem, format!("use {layers} at most")));
        }
        share(keys, "experts", experts, e.into(), "`parallel.expert`")?;
        let mut order = Vec::new();
        for &kind in given.order.iter().flatten() {
            if order.contains(&kind) {
                let problem = format!("{} is listed twice", quoted(kind));
                return Err(keys.invalid("parallel.order", problem, "list it once"));
            }
            order.push(kind);
        }
        order.extend(Vec::from_iter(KINDS.into_iter().filter(|kind| !order.contains(kind))));
        let mut grid = Self { ranks: 1, dimensions: Vec::new(), places: [0; 5] };
        for kind in order.into_iter().map(|kind| kind as usize) {
            grid.places[kind] = grid.dimensions.len();
            grid.dimensions.push(Dimension { ranks: degrees[kind], stride: grid.ranks });
            grid.ranks *= degrees[kind];
        }
        Ok(grid)
    }

    pub fn degree(&self, kind: Kind) -> u32 {
        self.dimensions[self.places[kind as usize]].ranks
    }

    /// A rank's place among those that differ from it only in this kind.
    pub fn place(&self, kind: Kind, rank: u32) -> u32 {
        self.dimensions[self.places[kind as usize]].place(rank)
    }

    /// The rank that is so many places further on in a kind, wrapping round.
    pub fn ahead(&self, kind: Kind, rank: u32, places: u32) -> u32 {
        self.dimensions[self.places[kind as usize]].ahead(rank, places)
    }

    /// The rank that differs from another only in having this place in a kind.
    pub fn moved(&self, kind: Kind, rank: u32, place: u32) -> u32 {
        self.ahead(kind, rank, self.degree(kind) + place - self.place(kind, rank))
    }

    /// The fewest consecutive ranks that have a whole group of a kind.
    pub fn span(&self, kind: Kind) -> u32 {
        let Dimension { ranks, stride } = self.dimensions[self.places[kind as usize]];
        if ranks > 1 { ranks * stride } else { 1 }
    }

    /// Cuts a kind's groups into runs of so many. It returns the axis across the runs, and that within each.
    pub fn split(&mut self, kind: Kind, run: u32) -> [Axis; 2] {
        let Dimension { ranks, stride } = self.dimensions[self.places[kind as usize]];
        [Dimension { ranks: ranks / run, stride: stride * run }, Dimension { ranks: run, stride }].map(
            |part| {
                self.dimensions.push(part);
                Axis(1 << (self.dimensions.len() - 1))
            },
        )
    }

    fn mirror(&self, rank: u32) -> u32 {
        self.moved(Kind::Pipeline, rank, self.degree(Kind::Pipeline) - 1 - self.place(Kind::Pipeline, rank))
    }

    pub fn axis(&self, kinds: &[Kind]) -> Axis {
        Axis(
            kinds
                .iter()
                .filter(|&&kind| self.degree(kind) > 1)
                .map(|&kind| 1 << self.places[kind as usize])
                .sum(),
        )
    }

    fn dimensions_of(&self, Axis(mut bits): Axis) -> impl Iterator<Item = Dimension> {
        std::iter::from_fn(move || {
            let dimension = self.dimensions.get(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(*dimension)
        })
    }

    pub fn group_size(&self, axis: Axis) -> u32 {
        self.dimensions_of(axis).map(|dimension| dimension.ranks).product::<u32>() << (axis.0 / MIRRORED)
    }

    /// The group of a rank, and its place there.
    pub fn locate(&self, axis: Axis, rank: u32) -> (Group, u32) {
        let (mut first, mut place, mut size) = (rank, 0, 1);
        for Dimension { ranks, stride } in self.dimensions_of(axis) {
            let own = rank / stride % ranks;
            (first, place, size) = (first - own * stride, place + own * size, size * ranks);
        }
        if axis.0 >= MIRRORED && self.mirror(first) < first {
            (first, place) = (self.mirror(first), place + size);
        }
        (Group { first, stride: axis.0 }, place)
    }

    pub fn member(&self, group: Group, mut place: u32) -> u32 {
        let mut rank = group.first;
        for Dimension { ranks, stride } in self.dimensions_of(Axis(group.stride)) {
            (rank, place) = (rank + place % ranks * stride, place / ranks);
        }
        if place == 0 { rank } else { self.mirror(rank) }
    }

    /// The ranks of each group, among so many ranks. They may be those of several grids in a row.
    pub fn groups(&self, axis: Axis, ranks: u32) -> impl Iterator<Item = impl Iterator<Item = u32>> {
        let groups = (0..ranks).map(move |rank| self.locate(axis, rank)).filter(|&(_, place)| place == 0);
        groups.map(move |(group, _)| (0..self.group_size(axis)).map(move |place| self.member(group, place)))
    }
}

/// A table of divisors of these degrees that needs no more than so many endpoints. It keeps the most of the first.
fn fitting(degrees: [u32; 5], mut endpoints: u32) -> String {
    let mut parts = Vec::new();
    for (name, degree) in ["tensor", "expert", "pipeline", "context", "data"].into_iter().zip(degrees) {
        let less = (1..=degree.min(endpoints)).rfind(|&less| degree.is_multiple_of(less)).unwrap_or(1);
        endpoints /= less;
        parts.extend((degree > 1).then(|| format!("{name} = {less}")));
    }
    format!("{{ {} }}", parts.join(", "))
}

/// One of so many equal `parts` of a key's value. `among` names the keys that give their number.
pub fn share(keys: Keys, key: &str, whole: u32, parts: u64, among: &str) -> Result<u32, Invalid> {
    u64::from(whole).is_multiple_of(parts).then(|| whole / parts as u32).ok_or_else(|| {
        let problem = format!("{whole} does not divide by {among}, which is {parts}");
        let next = u64::from(whole).next_multiple_of(parts);
        keys.invalid(key, problem, format!("use a multiple of {parts}, such as {next}"))
    })
}

/// The layers of one of so many stages. Those at the ends have the fewest, as they do where they hold embeddings.
pub fn layers_of_stage(layers: u32, stage: u32, stages: u32) -> u32 {
    let (each, more) = (layers / stages, layers % stages);
    let first = (stages - more).div_ceil(2);
    each + u32::from((first..first + more).contains(&stage))
}
