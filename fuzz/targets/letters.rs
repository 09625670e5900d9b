//! The recovery protocol's letters, at a leader and at a follower whose disks and workers do as asked.

#![no_main]

use std::time::Duration;

use warpsim_fuzz::sow;
use warpsim_model::Time;
use warpsim_recovery::{
    Action, CheckpointId, Config, HostId, Input, Letter, Node, Pids, PieceRange, Ports, Registry, Round,
    Stock, Timing, Trouble, Verdict,
};

const HOSTS: u32 = 3;
const STEP: Duration = Duration::from_millis(100);

/// What a host receives in each step.
type Mail = Vec<Vec<(HostId, Letter)>>;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok((me, mail)) = postcard::from_bytes::<(u32, Mail)>(input) else { return };
    let mut host = Host::new(me % HOSTS);
    for mut letters in mail.into_iter().take(256) {
        // Links vouch for the sender.
        letters.retain(|(from, _)| from.0 < HOSTS && *from != host.me);
        host.step(letters);
    }
}

struct Host {
    me: HostId,
    node: Node,
    steps: u32,
    round: Option<Round>,
}

impl Host {
    fn new(me: u32) -> Self {
        let config = Config {
            me: HostId(me),
            machines: (0..HOSTS).map(HostId).collect(),
            incarnation: u64::from(me) << 8,
            workers: 1,
            layout: Default::default(),
            registry: Registry::Own(Ports { client: 1, peer: 2 }),
            shared_store: false,
            checkpoint_every: STEP,
            until: None,
            timing: Timing::for_hosts(HOSTS as usize),
        };
        Self { me: config.me, node: Node::new(config), steps: 0, round: None }
    }

    /// Returns the letters that it sends.
    fn step(&mut self, letters: Vec<(HostId, Letter)>) -> Vec<(HostId, Letter)> {
        self.steps += 1;
        let letters = letters.into_iter().map(|(from, letter)| Input::Letter(from, letter));
        let mut sent = Vec::new();
        for input in letters.chain([self.work()]) {
            self.node.handle(STEP * self.steps, input);
            while let Some(action) = self.node.poll_action() {
                assert!(named_in(&action, self.me).iter().all(|host| host.0 < HOSTS), "{action:?}");
                let answer = match action {
                    Action::Send(to, letter) => {
                        sent.push((to, letter));
                        continue;
                    }
                    Action::TakeStock(round) => Input::Stock(round, Stock::default()),
                    Action::Start(plan, _) => {
                        plan.rank_of(self.me).expect("it works only as a member");
                        self.round = Some(plan.round);
                        Input::Started(plan.round, Pids { host: 1, workers: vec![2] })
                    }
                    Action::Record(commit) => Input::Recorded(commit.checkpoint),
                    Action::Register(_, entry) => Input::Registered(entry.round, Verdict::Accepted),
                    _ => continue,
                };
                self.node.handle(STEP * self.steps, answer);
            }
        }
        sent
    }

    fn work(&self) -> Input {
        let Some(round) = self.round else { return Input::Tick };
        let time = Time(self.steps.into());
        match (self.steps, self.me.0) {
            (16, 2) => Input::Trouble(round, Trouble::Runaway { time, why: String::new() }),
            (steps, _) if steps % 4 == 0 => {
                Input::Stored(CheckpointId { time, round }, Default::default(), PieceRange::empty(round, 0))
            }
            _ => Input::Tick,
        }
    }
}

/// The hosts whose addresses are looked up to carry an action out.
fn named_in(action: &Action, me: HostId) -> Vec<HostId> {
    match action {
        Action::Send(to, _) => vec![*to],
        Action::Start(plan, _) => {
            let parcels = plan.origin.iter().flat_map(|origin| &origin.parcels);
            let holders = parcels.flat_map(|(_, holders)| holders.clone());
            let copies = plan.repairs(me).into_iter().map(|(_, to)| to).chain(plan.replicas(me));
            plan.members.iter().map(|share| share.host).chain(holders).chain(copies).collect()
        }
        Action::Sit(Some((council, _))) | Action::Register(Some(council), _) => {
            council.seats.iter().map(|seat| seat.host).collect()
        }
        _ => Vec::new(),
    }
}

/// What each host receives in a run with commits and a recovery.
fn seeds() -> Vec<Vec<u8>> {
    let mut hosts: Vec<_> = (0..HOSTS).map(|me| (Host::new(me), vec![Vec::new()])).collect();
    for step in 0..24 {
        hosts.iter_mut().for_each(|(_, mail)| mail.push(Vec::new()));
        for from in 0..HOSTS {
            let (host, mail) = &mut hosts[from as usize];
            for (to, letter) in host.step(mail[step].clone()) {
                hosts[to.index()].1[step + 1].push((HostId(from), letter));
            }
        }
    }
    hosts.iter().map(|(host, mail)| postcard::to_stdvec(&(host.me, mail)).unwrap()).collect()
}
