//! etcd, reduced to what Raft guarantees and no more: any member that a majority would vote for may be the one to
//! lead. Members keep their logs on the machines' disks, and none may be started twice, since its log may be old.

use std::time::Duration;

use warpsim_recovery::{CheckResult, EtcdCluster, EtcdMember, HostId, Input, Proposal, RunState};

use crate::machine::Sickness;
use crate::world::{STEP, World};

#[derive(Clone)]
pub struct MemberData {
    cluster: u64,
    pub member: EtcdMember,
    ready_at: Duration,
    log: Log,
}

#[derive(Clone, Default)]
struct Log {
    /// Of two logs, the one with the greater position wins a vote.
    position: u64,
    voters: Vec<EtcdMember>,
    learners: Vec<EtcdMember>,
    state: RunState,
}

pub enum Request {
    Propose(u64, Option<EtcdCluster>, Proposal, Duration),
    Reconfigure(u64, EtcdCluster),
}

impl World {
    pub fn run_etcd_member(&mut self, host: HostId, member: Option<(EtcdCluster, EtcdMember)>) {
        let machine = &mut self.machines[host.index()];
        machine.process.as_mut().unwrap().runs_etcd = member.is_some();
        machine.disk.etcd_member = member.map(|(cluster, member)| {
            // A learner knows nothing until it has been sent the log.
            let voters = if cluster.learner == Some(member) { Vec::new() } else { cluster.voters };
            self.promises.note_member_start(member);
            let ready_at = self.now + self.etcd_start;
            MemberData { cluster: cluster.id, member, ready_at, log: Log { voters, ..Log::default() } }
        });
    }

    pub fn serve_etcd(&mut self, from: HostId, request: Request) {
        let is_answer_lost = self.random.chance(self.loss);
        let (delay, input) = match request {
            Request::Propose(id, cluster, proposal, timeout) => {
                match self.propose(from, cluster.as_ref(), &proposal).filter(|_| !is_answer_lost) {
                    Some(state) => (self.etcd_delay, Input::Proposed(id, Ok(state))),
                    None => (timeout, Input::Proposed(id, Err("no quorum".into()))),
                }
            }
            Request::Reconfigure(id, wanted) => {
                let answer = self.reconfigure(from, &wanted).filter(|_| !is_answer_lost);
                (STEP * 5, Input::Reconfigured(id, answer.ok_or("refused".into())))
            }
        };
        self.deliver_after(delay, from, input);
    }

    fn propose(
        &mut self,
        from: HostId,
        cluster: Option<&EtcdCluster>,
        proposal: &Proposal,
    ) -> Option<RunState> {
        let apply = |state: &mut RunState| {
            *state = proposal.apply(state).unwrap_or(state.clone());
            state.clone()
        };
        let is_blocked = self.suffers(from, Sickness::CannotReachEtcd);
        let state = match &mut self.site_etcd {
            _ if self.is_etcd_down || is_blocked => return None,
            Some(state) => apply(state),
            None => self.replicate(from, cluster.expect("the run has its own"), |log, _| {
                Some(apply(&mut log.state))
            })?,
        };
        self.promises.note_etcd(&state);
        Some(state)
    }

    fn reconfigure(&mut self, from: HostId, wanted: &EtcdCluster) -> Option<bool> {
        let mut has_all_voters = true;
        // Each change is an entry of its own in the log.
        for _ in 0..8 {
            let is_done = self.replicate(from, wanted, |log, running| {
                let is_unwanted = |member: &EtcdMember| wanted.members().all(|other| other != member);
                if let Some(index) = log.voters.iter().position(is_unwanted) {
                    log.voters.remove(index);
                } else if log.learners.iter().any(is_unwanted) {
                    log.learners.clear();
                } else if wanted
                    .voters
                    .iter()
                    .any(|it| !log.voters.contains(it) && !log.learners.contains(it))
                {
                    has_all_voters = false;
                    return Some(true);
                } else if let Some(ready) = log.learners.pop_if(|learner| wanted.voters.contains(learner)) {
                    log.voters.push(running.contains(&ready).then_some(ready)?);
                } else if let Some(new) = wanted.learner.filter(|new| !log.voters.contains(new)) {
                    log.learners = vec![new];
                    return Some(true);
                } else {
                    return Some(true);
                }
                Some(false)
            })?;
            if is_done {
                return Some(has_all_voters);
            }
        }
        None
    }

    /// Appends to the log, if the member that is asked can reach a quorum.
    fn replicate<T>(
        &mut self,
        from: HostId,
        cluster: &EtcdCluster,
        change: impl FnOnce(&mut Log, &[EtcdMember]) -> Option<T>,
    ) -> Option<T> {
        let (running, leaders) = self.quorum(from, cluster.id, cluster.voters[0])?;
        let mut log = leaders[self.random.below(leaders.len() as u64) as usize].clone();
        let listed = [&log.voters[..], &log.learners].concat();
        let answer = change(&mut log, &running)?;
        log.position = self.promises.next_position();
        for member in running.iter().filter(|member| listed.contains(member)) {
            self.machines[member.host.index()].disk.etcd_member.as_mut().unwrap().log = log.clone();
        }
        Some(answer)
    }

    /// The members that the one which is asked is in touch with, and those of them that could lead, if any could.
    fn quorum(&self, from: HostId, cluster: u64, asked: EtcdMember) -> Option<(Vec<EtcdMember>, Vec<Log>)> {
        let group = Vec::from_iter(self.hosts().filter_map(|host| {
            let machine = &self.machines[host.index()];
            let is_up = machine.process.as_ref()?.runs_etcd && self.reaches_member(asked.host, host);
            let data = machine.disk.etcd_member.as_ref();
            data.filter(|data| is_up && data.cluster == cluster && data.ready_at <= self.now)
        }));
        let running = Vec::from_iter(group.iter().map(|data| data.member));
        let could_lead = |leader: &&&MemberData| {
            let Log { position, voters, .. } = &leader.log;
            let votes =
                group.iter().filter(|data| voters.contains(&data.member) && data.log.position <= *position);
            voters.contains(&leader.member) && votes.count() * 2 > voters.len()
        };
        let leaders = Vec::from_iter(group.iter().filter(could_lead).map(|data| data.log.clone()));
        let is_reached =
            !self.is_etcd_down && self.reaches_member(from, asked.host) && running.contains(&asked);
        (is_reached && !leaders.is_empty()).then_some((running, leaders))
    }

    pub fn check_etcd_member(&mut self, from: HostId, id: u64, member: EtcdMember, timeout: Duration) {
        let machine = &self.machines[member.host.index()];
        let quorum =
            machine.disk.etcd_member.as_ref().and_then(|data| self.quorum(from, data.cluster, member));
        let answers = quorum.is_some_and(|(_, logs)| logs.iter().any(|log| log.voters.contains(&member)))
            && machine.etcd_delay < timeout;
        let serves = machine.disk.etcd_member.as_ref().is_some_and(|data| data.ready_at <= self.now);
        let host_answers = self.is_awake(member.host) && self.reaches_member(from, member.host);
        let (delay, result) = match (answers, host_answers && !serves) {
            _ if self.suffers(from, Sickness::CannotReachEtcd) => (timeout, CheckResult::Silent),
            (true, _) => (STEP + machine.etcd_delay, CheckResult::Answered),
            (false, true) => (timeout, CheckResult::Hung),
            (false, false) => (timeout, CheckResult::Silent),
        };
        self.deliver_after(delay, from, Input::EtcdMemberChecked(id, result));
    }

    /// Stops the member that runs there for good, as a signal would. Its host does not notice.
    pub fn pause_etcd_member(&mut self, host: HostId) {
        self.machines[host.index()]
            .disk
            .etcd_member
            .iter_mut()
            .for_each(|data| data.ready_at = Duration::MAX);
    }

    fn reaches_member(&self, from: HostId, host: HostId) -> bool {
        self.machines[host.index()].paused_until <= self.now
            && self.can_connect(from, host)
            && !self.suffers(host, Sickness::DiskHangs)
            && (from == host
                || [from, host].iter().all(|&end| !self.suffers(end, Sickness::EtcdIsFirewalled)))
    }

    /// The hosts on which etcd members run.
    pub fn etcd_hosts(&self) -> Vec<HostId> {
        let runs_etcd =
            |host: &HostId| self.machines[host.index()].process.as_ref().is_some_and(|it| it.runs_etcd);
        self.hosts().filter(runs_etcd).collect()
    }
}
