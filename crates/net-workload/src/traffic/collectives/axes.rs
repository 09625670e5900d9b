//! Collectives among chips that are joined to each other, in a torus, a mesh or a HyperX.
//!
//! The vector is split among *lanes*, one for each way along each axis. A lane reduces along one axis after another, beginning
//! with its own, and gathers in the opposite order. So all of a chip's links are busy at once.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use warpsim_model::{Bytes, Portable};

use crate::ids::EndpointId;
use crate::traffic::collectives::phase::{Exchange, Phase};

const MOST_AXES: usize = 4;

/// A vector is split only if that leaves each lane with this much for each rank along its own axis.
const SMALLEST_BLOCK: Bytes = Bytes(4 << 10);

/// A box that a group fills, in the order of its ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub struct Axes {
    /// Those of more than one chip, the fastest first, and then zeros. All are zero for a group that fills no box.
    lengths: [u16; MOST_AXES],
    is_meshed: bool,
    /// Whether any of them wraps. Along a line, one ring already takes the links both ways, by its last hop.
    wraps: bool,
    /// The one whose phases these are.
    pub lane: u8,
}

impl Axes {
    /// The box of a `group` among chips in so many `dimensions`, in this `kind` of topology.
    pub fn of(group: &[EndpointId], (dimensions, kind): (&[u64], &str)) -> Option<Self> {
        let (first, last) = (u64::from(group.first()?.0), u64::from(group.last()?.0));
        let (mut axes, mut count, mut stride) =
            (Self { is_meshed: kind == "hyperx", ..Self::default() }, 0, 1);
        let mut filled = vec![first];
        for &dimension in dimensions {
            let length = (last / stride % dimension).checked_sub(first / stride % dimension)? + 1;
            if filled.len() as u64 * length > group.len() as u64 {
                return None;
            }
            if length > 1 {
                *axes.lengths.get_mut(count)? = length.try_into().ok()?;
                filled = (0..length).flat_map(|nth| filled.iter().map(move |it| it + nth * stride)).collect();
                axes.wraps |= kind == "torus" && length == dimension && length > 2;
                count += 1;
            }
            stride *= dimension;
        }
        group.iter().map(|it| u64::from(it.0)).eq(filled).then_some(axes)
    }

    fn count(&self) -> usize {
        self.lengths.iter().filter(|&&length| length > 0).count()
    }

    /// There are none if the group fills no box.
    pub fn lanes(&self) -> u32 {
        self.count() as u32 * if self.wraps { 2 } else { 1 }
    }

    /// Whether the group fills a box, and a vector is large enough to be split among its lanes.
    pub fn pay_for(&self, vector: Bytes) -> bool {
        let longest = self.lengths.into_iter().max().unwrap_or(0);
        longest > 0 && vector >= SMALLEST_BLOCK * (u64::from(self.lanes()) * u64::from(longest))
    }

    /// Those of an allreduce in its lane, which has this much of the `vector`. Each comes with how far apart its ranks are.
    pub fn phases(&self, mut vector: Bytes) -> impl Iterator<Item = (u32, Phase)> + use<> {
        let (count, lane) = (self.count(), usize::from(self.lane));
        let exchange = match self.is_meshed {
            true => Exchange::Direct,
            false if lane < count => Exchange::Ring,
            false => Exchange::RingBackwards,
        };
        let reducing: SmallVec<[(u32, Phase); MOST_AXES]> = (0..count)
            .map(|nth| {
                let axis = (lane + nth) % count;
                let stride = self.lengths[..axis].iter().map(|&length| u32::from(length)).product();
                let phase = Phase { exchange, ranks: self.lengths[axis].into(), vector, reduces: true };
                vector = Bytes(vector.0.div_ceil(phase.ranks.into()));
                (stride, phase)
            })
            .collect();
        let gathering = reducing.clone().into_iter().rev();
        reducing
            .into_iter()
            .chain(gathering.map(|(stride, phase)| (stride, Phase { reduces: false, ..phase })))
    }
}
