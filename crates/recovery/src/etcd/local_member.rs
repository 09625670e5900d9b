//! Each host's part in keeping etcd: it remembers which one the run has, and runs a member if told to.

use serde::{Deserialize, Serialize};

use crate::message::{Orders, Outbox};
use crate::{Action, Config, EtcdCluster, EtcdMember, EtcdMode};

/// What a host tells its leader about etcd.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EtcdStatus {
    /// The etcd that its disk names.
    pub remembered: Option<EtcdCluster>,
    pub member: Option<(EtcdMember, MemberState)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum MemberState {
    /// The host could run this member. It is new each time, so no member ever starts twice with no data.
    Offered,
    Running,
    /// The host has this member's data, which may be old.
    Stopped,
}

#[derive(Default)]
pub(crate) struct LocalMember {
    /// The latest etcd that this host has heard of, which may not be synced yet.
    known: Option<EtcdCluster>,
    pub remembered: Option<EtcdCluster>,
    pub member: Option<(EtcdMember, MemberState)>,
}

impl LocalMember {
    pub fn offer_new_member(&mut self, config: &Config, out: &mut Outbox) {
        if let EtcdMode::Own(ports) = config.etcd {
            self.member =
                Some((EtcdMember { id: out.unique(), host: config.me, ports }, MemberState::Offered));
        }
    }

    pub fn note_remembered(&mut self, etcd: EtcdCluster) {
        self.known.get_or_insert_with(|| etcd.clone());
        self.remembered = Some(etcd);
    }

    pub fn note_stopped(&mut self, member: EtcdMember, has_data: bool, config: &Config, out: &mut Outbox) {
        match self.member {
            Some((other, MemberState::Running)) if other != member => {}
            _ if has_data => self.member = Some((member, MemberState::Stopped)),
            _ => self.offer_new_member(config, out),
        }
    }

    pub fn obey(&mut self, orders: &Orders, config: &Config, out: &mut Outbox) {
        if let Some(etcd) = orders.etcd.as_ref().filter(|etcd| etcd.is_newer_than(self.known.as_ref())) {
            self.known = Some(etcd.clone());
            out.act(Action::RememberEtcd(etcd.clone()));
        }
        let Some((etcd, (member, state))) = self.known.as_ref().zip(self.member) else { return };
        let is_listed = etcd.members().any(|listed| *listed == member);
        let may_restart = orders.restart_etcd && self.remembered == orders.etcd;
        let is_due = state == MemberState::Offered || state == MemberState::Stopped && may_restart;
        if is_listed && is_due {
            self.member = Some((member, MemberState::Running));
            out.act(Action::RunEtcdMember(Some((etcd.clone(), member))));
        } else if !is_listed && state != MemberState::Offered {
            out.act(Action::RunEtcdMember(None));
            self.offer_new_member(config, out);
        }
    }
}
