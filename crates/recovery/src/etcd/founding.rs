//! Founding a run's etcd, which is the one decision that etcd can't make.
//!
//! A new etcd knows of no commit, and an older one may still be running out of sight. So the leader first
//! has every host sync the new one's name, which makes it drop the old one, and report its last commit. Only
//! a run that is starting from nothing may do without some hosts: it takes so many that any two such groups
//! share three, of which one will remember the other group's etcd.

use warpsim_model::Time;

use super::membership::first_members;
use crate::EtcdCluster;
use crate::config::COPIES;
use crate::leader::Context;
use crate::message::Status;
use crate::view_change::{Followers, latest_floor};

#[derive(Default)]
pub(crate) struct Founding {
    /// The etcd that this leader has proposed last, and how many hosts must agree to it.
    proposed: Option<(u64, usize)>,
}

impl Founding {
    /// Takes a step towards a new etcd, if the run has none or if the one that it has `is_lost`.
    pub fn advance(
        &mut self,
        etcd: &mut Option<EtcdCluster>,
        is_lost: bool,
        followers: &Followers,
        cx: &mut Context,
    ) {
        let statuses = || followers.values().map(|follower| &follower.status);
        let count = |test: &dyn Fn(&Status) -> bool| statuses().filter(|status| test(status)).count();
        let (all, most) = (cx.config.host_count(), (cx.config.host_count() + COPIES).div_ceil(2));
        let is_unknown =
            statuses().all(|status| status.etcd.remembered.is_none() && status.floor <= Some(Time::ZERO));
        let needed = if is_unknown && etcd.is_none() { most.min(all) } else { all };
        match (etcd.as_mut(), self.proposed) {
            (Some(etcd), _) if etcd.is_founded() && !is_lost => {}
            (Some(etcd), Some((id, needed))) if etcd.id == id && !is_lost => {
                let has_agreed = |status: &Status| {
                    status.floor.is_some()
                        && status.etcd.remembered.as_ref().is_some_and(|known| known.id == id)
                };
                if count(&has_agreed) >= needed {
                    etcd.floor = latest_floor(followers);
                    (etcd.version, etcd.voters) = (1, first_members(followers, cx.config));
                    tracing::info!(?etcd, "founding etcd");
                }
            }
            _ if count(&|status| status.floor.is_some()) >= needed => {
                let (id, generation) = (cx.out.unique(), etcd.as_ref().map_or(1, |last| last.generation + 1));
                *etcd = Some(EtcdCluster { id, generation, ..EtcdCluster::default() });
                self.proposed = Some((id, needed));
            }
            _ => {}
        }
    }
}
