//! What a run has learnt about how to share its work. Each epoch passes it on to the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::{HostId, Profile};
use warpsim_model::Segment;

/// The speed of the median host.
pub(crate) const USUAL_SPEED: usize = 100;

/// How the work is shared among the hosts. By default all goes by the model's own weights.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sharing {
    /// How many hosts may have work. Any more are *spares*, which keep copies and stand in for those that fail.
    pub most_working: Option<usize>,
    /// The measured load to divide the LPs by.
    pub(crate) profile: Option<Profile>,
    /// Whether they are dealt out even if that loses locality.
    pub(crate) is_dealt: bool,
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

    /// Divides the LPs among the `working` hosts, each of which has this many workers.
    pub fn partition(&self, layout: &[Segment], working: &[(HostId, usize)]) -> Partition {
        let shape = self.shape(working);
        match &self.profile {
            Some(profile) if self.is_dealt => Partition::dealt(layout, &shape, profile),
            Some(profile) => Partition::by_load(layout, &shape, profile),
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
