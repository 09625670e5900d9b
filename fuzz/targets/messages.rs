//! The recovery protocol's messages, at a leader and at a follower whose disks, workers and etcd do as asked.

#![no_main]

use std::time::Duration;

use warpsim_catalog::{CheckpointId, EpochId, Inventory, PieceRange};
use warpsim_fuzz::sow;
use warpsim_model::Time;
use warpsim_recovery::{
    Action, AuthorityKind, Config, Failure, HostId, Input, Location, Message, Node, Pids, Roster, RunState,
    Stored,
};

const HOSTS: u32 = 3;
const STEP: Duration = Duration::from_millis(100);

/// What a host receives in each step.
type Received = Vec<Vec<(HostId, Message)>>;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok((me, received)) = postcard::from_bytes::<(u32, Received)>(input) else { return };
    let mut host = Host::new(me % HOSTS);
    for mut messages in received.into_iter().take(256) {
        // Links vouch for the sender.
        messages.retain(|(from, _)| from.0 < HOSTS && *from != host.me);
        host.step(messages);
    }
}

struct Host {
    me: HostId,
    node: Node,
    steps: u32,
    epoch: Option<EpochId>,
    etcd: RunState,
    /// The hosts whose addresses have come with later rosters.
    added: Vec<HostId>,
}

impl Host {
    fn new(me: u32) -> Self {
        let hosts = || (0..HOSTS).map(HostId);
        let roster = Roster {
            version: Default::default(),
            locations: hosts()
                .map(|host| (host, Location { machine: host, rack: Some(HostId(0)) }))
                .collect(),
            voters: hosts().collect(),
            lines: 0,
            addresses: Vec::new(),
        };
        let config = Config {
            outlook: Default::default(),
            me: HostId(me),
            locations: roster.locations.clone(),
            roster: roster.into(),
            guests: Default::default(),
            size: HOSTS as usize,
            machine_id: Some(me.into()),
            incarnation: u64::from(me) << 32,
            workers: 1,
            most_working: usize::MAX,
            may_resize: true,
            stolen: Default::default(),
            layout: Default::default(),
            authority: AuthorityKind::Etcd,
            takes_over: false,
            keeps_checkpoints: false,
            shared_store: false,
            checkpoint_every: Some(STEP),
            until: None,
            is_launched: false,
            floor: Time::ZERO,
            launchers: Default::default(),
            copy_of: None,
            memory: Default::default(),
            processor_times: Default::default(),
        };
        Self {
            me: config.me,
            node: Node::new(config),
            steps: 0,
            epoch: None,
            etcd: RunState::default(),
            added: Vec::new(),
        }
    }

    /// Returns the messages that it sends.
    fn step(&mut self, messages: Vec<(HostId, Message)>) -> Vec<(HostId, Message)> {
        self.steps += 1;
        let messages = messages.into_iter().map(|(from, message)| Input::Message(from, message));
        let mut sent = Vec::new();
        for input in messages.chain([self.work()]) {
            self.node.handle(STEP * self.steps, input);
            while let Some(action) = self.node.poll_action() {
                assert!(
                    named_in(&action).iter().all(|host| host.0 < HOSTS || self.added.contains(host)),
                    "{action:?}"
                );
                let answer = match action {
                    Action::Send(to, message) => {
                        sent.push((to, message));
                        continue;
                    }
                    Action::Adopt(roster) => {
                        self.added.extend(roster.locations.keys());
                        continue;
                    }
                    Action::ListDisk(epoch) => Input::DiskListed(epoch, Inventory::default()),
                    Action::Start(plan, _) => {
                        plan.member(self.me).expect("it works only as a member");
                        self.epoch = Some(plan.epoch);
                        Input::Started(plan.epoch, Pids { host: 1, workers: vec![2] })
                    }
                    Action::AnnounceOrDrop(..) => Input::Announced(true),
                    Action::Record(commit) => Input::Recorded(commit.checkpoint),
                    Action::Remember(note) => Input::Remembered(note.run),
                    Action::Propose(request, proposal, _) => {
                        self.etcd = proposal.apply(&self.etcd).unwrap_or(self.etcd.clone());
                        Input::Proposed(request, Ok(self.etcd.clone()))
                    }
                    _ => continue,
                };
                self.node.handle(STEP * self.steps, answer);
            }
        }
        sent
    }

    fn work(&self) -> Input {
        let Some(epoch) = self.epoch else { return Input::Tick };
        let (time, rows) = (Time(self.steps.into()), PieceRange::empty(epoch, self.me.0));
        let stored = Stored { totals: Default::default(), rows, cost: STEP };
        match (self.steps, self.me.0) {
            (16, 2) => Input::Failed(epoch, Failure::Runaway { time, why: String::new() }),
            (steps, _) if steps % 4 == 0 => Input::Stored(CheckpointId { time, epoch }, stored),
            _ => Input::Tick,
        }
    }
}

/// The hosts whose addresses are looked up to carry an action out.
fn named_in(action: &Action) -> Vec<HostId> {
    match action {
        Action::Send(to, _) => vec![*to],
        Action::Start(plan, _) => {
            let files = plan.origin.iter().flat_map(|origin| &origin.files);
            let holders =
                files.flat_map(|(_, holders)| [holders.clone(), plan.further_holders(holders)].concat());
            let members =
                plan.members.iter().flat_map(|member| [vec![member.host], member.replicas.clone()].concat());
            members.chain(holders).collect()
        }
        _ => Vec::new(),
    }
}

/// What each host receives in a run with commits and a recovery.
fn seeds() -> Vec<Vec<u8>> {
    let mut hosts: Vec<_> = (0..HOSTS).map(|me| (Host::new(me), vec![Vec::new()])).collect();
    for step in 0..24 {
        hosts.iter_mut().for_each(|(_, received)| received.push(Vec::new()));
        for from in 0..HOSTS {
            let (host, received) = &mut hosts[from as usize];
            for (to, message) in host.step(received[step].clone()) {
                hosts[to.index()].1[step + 1].push((HostId(from), message));
            }
        }
    }
    hosts.iter().map(|(host, received)| postcard::to_stdvec(&(host.me, received)).unwrap()).collect()
}
