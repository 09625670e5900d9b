//! What a run has learnt about how to share its work. Each epoch passes it on to the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::HostId;
use warpsim_model::Segment;
use warpsim_partition::Profile;
use warpsim_partition::{ClusterShape, Outlook, Partition};

use crate::history::History;
use crate::holdings::Holdings;
use crate::islands;

/// When hosts come or go, all LPs are divided afresh only if the busiest host would otherwise take this many times as long.
const WORTH_AN_UPHEAVAL: f64 = 1.15;

/// The speed of the median host.
pub(crate) const USUAL_SPEED: usize = 100;

/// How the work is shared among the hosts. By default all goes by the model's own weights.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sharing {
    /// How many hosts may have work. Any more are *spares*, which keep copies and stand in for those that fail.
    pub most_working: Option<usize>,
    /// The measured load to divide the LPs by.
    pub(crate) profile: Option<Profile>,
    /// Who has which of them, once that is settled.
    pub(crate) holdings: Option<Holdings>,
    /// It is too large to be sent, so a new leader begins another.
    #[serde(skip)]
    pub(crate) history: Option<Arc<History>>,
    /// Only the leader needs it, and each has its own.
    #[serde(skip)]
    pub(crate) outlook: Arc<Outlook>,
    /// The hosts' measured speeds, as percentages of the median's.
    pub(crate) speeds: BTreeMap<HostId, usize>,
    /// The round trip that would explain what exchanges between hosts have cost.
    pub(crate) round_trip: Duration,
}

impl Sharing {
    /// For a run that is to start with this many hosts at most, and has measured only its network's `round_trip`.
    pub fn among(most_working: usize, round_trip: Duration) -> Self {
        Self { most_working: Some(most_working), round_trip, ..Self::default() }
    }

    /// The same, for a model with this `outlook`.
    #[must_use]
    pub fn expecting(self, outlook: &Arc<Outlook>) -> Self {
        Self { outlook: outlook.clone(), ..self }
    }

    /// Divides the LPs among the `working` hosts, each of which has this many workers.
    pub fn partition(&self, layout: &[Segment], working: &[(HostId, usize)]) -> Partition {
        match self.holdings_for(layout, working) {
            Some(holdings) => self.partition_of(layout, &holdings),
            None => self.fresh_partition(layout, working),
        }
    }

    /// Records that partition, so that the next one differs from it only where it must.
    #[must_use]
    pub fn settled(&self, layout: &[Segment], working: &[(HostId, usize)]) -> Self {
        let fresh = || Holdings::new(working, self.fresh_partition(layout, working).owners().clone());
        Self { holdings: Some(self.holdings_for(layout, working).unwrap_or_else(fresh)), ..self.clone() }
    }

    fn holdings_for(&self, layout: &[Segment], working: &[(HostId, usize)]) -> Option<Holdings> {
        let last = self.holdings.as_ref().filter(|last| last.are_sound(layout))?;
        if last.working == working {
            return Some(last.clone());
        }
        let adapted =
            last.adapt(&self.partition_of(layout, last), working, &self.shape(working).capacities());
        let tolerable = self.fresh_partition(layout, working).unevenness() * WORTH_AN_UPHEAVAL;
        (self.partition_of(layout, &adapted).unevenness() <= tolerable).then_some(adapted)
    }

    fn partition_of(&self, layout: &[Segment], Holdings { working, owners, .. }: &Holdings) -> Partition {
        Partition::given(layout, &self.shape(working), owners, self.profile.as_ref())
    }

    fn fresh_partition(&self, layout: &[Segment], working: &[(HostId, usize)]) -> Partition {
        let shape = self.shape(working);
        match &self.profile {
            Some(profile) => Partition::by_load(layout, &shape, profile),
            None if let Some(owners) = islands::deal(layout, &self.outlook.flows, &shape.capacities()) => {
                Partition::given(layout, &shape, &owners, None)
            }
            None => Partition::new(layout, &shape),
        }
    }

    pub(crate) fn shape(&self, working: &[(HostId, usize)]) -> ClusterShape {
        ClusterShape {
            workers: working.iter().map(|&(_, workers)| workers).collect(),
            speeds: working
                .iter()
                .map(|(host, _)| self.speeds.get(host).map_or(USUAL_SPEED, |&speed| speed.min(SPEEDS.1)))
                .collect(),
        }
    }
}

/// The least and the greatest speed that a host is taken to have.
pub(crate) const SPEEDS: (usize, usize) = (USUAL_SPEED / 3, USUAL_SPEED * 3);

/// Where an epoch's work is.
pub struct Placement {
    /// The model's LPs.
    pub layout: Arc<[Segment]>,
    /// The hosts that work, by rank, each with its number of workers.
    pub working: Vec<(HostId, usize)>,
    /// How they share it.
    pub sharing: Arc<Sharing>,
}
