//! Many messages at once, for a host that estimates their time and sends none of them.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Time};

use crate::ids::EndpointId;
use crate::traffic::collectives::collective::{Collective, Operation};
use crate::traffic::collectives::group::Group;

/// Messages that a host takes together. Two of an entry that are equal have the same messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Gathering(pub(crate) Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    /// That of one group, or of all that its ranks' teams have beside it. Its program's `sizing` gives its messages' sizes.
    Collective { collective: Collective, group: Group, sizing: u8, has_teams: bool },
    /// A message from each rank of one leader's team to its partner in another's.
    Convoy { leaders: [u32; 2], size: Bytes },
}

/// Who takes part in a collective.
#[derive(Clone, Copy)]
pub struct Meeting {
    /// It is the same at each rank, and differs from that of any other which is under way.
    pub key: [u32; 4],
    /// How many come to it.
    pub ranks: u32,
}

impl Gathering {
    /// There is none for an operation that lets some ranks finish before others have begun.
    #[inline]
    pub(crate) fn of(collective: Collective, group: Group, sizing: u8, has_teams: bool) -> Option<Self> {
        use Operation::*;
        let awaits_all =
            matches!(collective.operation, Allreduce | Allgather | ReduceScatter | Alltoall | Barrier);
        (awaits_all && collective.ranks > 1).then_some(Self(Kind::Collective {
            collective,
            group,
            sizing,
            has_teams,
        }))
    }

    pub(crate) fn convoy(leaders: [u32; 2], size: Bytes) -> Self {
        Self(Kind::Convoy { leaders, size: size.max(Bytes(1)) })
    }
}

/// Consecutive steps that load the network alike.
pub struct Stage {
    pub steps: Range<u32>,
    /// Whether all have the same messages, each of which passes on what has come in the step before.
    pub is_ring: bool,
}

/// What a rank does in one step of one of its rings.
pub struct Action<'a> {
    pub ring: u32,
    /// By the receivers' places.
    pub messages: &'a [(u32, Bytes)],
    /// The step lasts so long at least, and so much longer than the wait for its messages.
    pub sending: Time,
    pub work: Time,
}

/// All that a [`Gathering`] does.
pub trait Outline {
    /// By place. Each group has a run of the places.
    fn endpoints(&self) -> &[EndpointId];

    fn groups(&self) -> usize {
        1
    }

    /// How many rings of a group go through the steps side by side, at most.
    fn rings(&self) -> u32 {
        1
    }

    /// How long after a rank's start its first messages leave, and the pause between two steps.
    fn lead_and_hop(&self) -> [Time; 2] {
        [Time::ZERO; 2]
    }

    fn stages(&self) -> Vec<Stage> {
        vec![Stage { steps: 0..1, is_ring: false }]
    }

    /// Gives `each` what the rank at a `place`, whose links have this `bandwidth`, does in a step.
    fn act(&self, place: u32, step: u32, bandwidth: Bandwidth, each: &mut dyn FnMut(Action));
}
