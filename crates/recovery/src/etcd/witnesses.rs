//! What hosts have said since etcd was lost. A new one may need them all, and some may keep coming and going, so that
//! they are never there together.
//!
//! The word of a host that has left stays good while most hosts have been followers since before it spoke. Every commit
//! that it may have recorded since then, under another leader, was recorded by one of those too, which has not restarted.

use crate::Config;
use crate::followers::{Follower, Followers};
use crate::parts::Assembly;

/// The followers, and the hosts that have left and whose word is still good.
#[derive(Default)]
pub(super) struct Witnesses(Followers);

impl Witnesses {
    pub fn hear(&mut self, followers: &Followers, config: &Config) -> &Followers {
        let mut arrivals = Vec::from_iter(followers.values().map(|follower| follower.arrived));
        arrivals.sort_unstable();
        let steady_since = arrivals.get(config.host_count() / 2);
        self.0.retain(|_, witness| steady_since.is_some_and(|&since| witness.heard > since));
        for (&host, follower @ Follower { status, .. }) in followers {
            match self.0.get_mut(&host) {
                // It has come back, and may leave again before it has listed its disk.
                Some(known) if known.status.floor.is_some() && status.floor.is_none() => {}
                Some(known) if (known.status.floor, &known.status.etcd) == (status.floor, &status.etcd) => {
                    known.heard = follower.heard
                }
                _ => {
                    let copy = Follower { status: status.clone(), report: Assembly::default(), ..*follower };
                    self.0.insert(host, copy);
                }
            }
        }
        &self.0
    }
}
