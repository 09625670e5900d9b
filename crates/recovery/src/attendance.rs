//! Which hosts *count* in an epoch: those whose records, lines and leases a commit waits for.

use std::collections::BTreeMap;

use warpsim_model::Time;

use crate::message::Participation;
use crate::{HostId, Plan};

pub(crate) struct Attendance {
    /// Each host that counts, with its incarnation.
    pub counted: BTreeMap<HostId, u64>,
    pub invited: BTreeMap<HostId, Invitation>,
}

#[derive(Clone, Copy)]
pub(crate) struct Invitation {
    pub incarnation: u64,
    /// The last checkpoint that had been ordered to be recorded before the host was seen to have begun.
    pub missed: Option<Time>,
}

impl Attendance {
    pub fn of(plan: &Plan) -> Self {
        let counted = plan.members.iter().map(|member| (member.host, member.incarnation)).collect();
        Self { counted, invited: BTreeMap::new() }
    }

    pub fn counts(&self, host: HostId) -> bool {
        self.counted.contains_key(&host)
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> + Clone {
        self.counted.keys().copied()
    }

    pub fn participation(&self, host: HostId) -> Participation {
        match self.counts(host) {
            true => Participation::Counted,
            false if self.invited.contains_key(&host) => Participation::Invited,
            false => Participation::None,
        }
    }
}
