//! An epoch's plan and its list of processes grow with the number of hosts, and every host needs them. So among many, the leader sends
//! them to the first member of each group, which passes them on. It soon sends them itself to any host that still lacks them.

use crate::message::{Body, Relayed};
use crate::outbox::Outbox;
use crate::parts::Encoded;
use crate::{HostId, Plan, timeouts};

/// How many groups there are, at most.
const GROUPS: usize = 32;

impl Plan {
    fn group_size(&self) -> usize {
        if timeouts::are_many(self.members.len()) { self.members.len().div_ceil(GROUPS) } else { 1 }
    }

    /// Whether another member is to pass things on to this host.
    pub(crate) fn has_relay_for(&self, host: HostId) -> bool {
        host != self.leader && self.position(host).is_some_and(|place| place % self.group_size() > 0)
    }

    pub(crate) fn encoded(&self) -> Encoded {
        Encoded::new(self.epoch.0, self)
    }

    /// Passes things on to the rest of this host's group, if it is the first there.
    pub(crate) fn relay(&self, me: HostId, things: impl FnOnce() -> Vec<Relayed>, out: &mut Outbox) {
        let size = self.group_size();
        let Some(place) = self.position(me).filter(|place| size > 1 && place % size == 0) else { return };
        for thing in things() {
            let group = self.members[place..].iter().take(size).filter(|it| self.has_relay_for(it.host));
            group.for_each(|member| out.send(member.host, Body::Relayed(self.epoch, thing.clone())));
        }
    }
}
