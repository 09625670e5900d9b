//! Hosts that are short of cores are not taken for dead ones, and the others are missed as soon as ever.

use std::collections::BTreeMap;
use std::time::Duration;

use warpsim_recovery::{HostId, Input};

use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, under_way};

/// The most that a machine's threads wait for a core: the one of the protocol, and those that carry its messages.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    pub protocol: Duration,
    pub messages: Duration,
}

/// The handshakes of hosts that share their cores, and so make them one after another.
#[derive(Default)]
pub struct Dials {
    each: Duration,
    last_ends: Duration,
    open_at: BTreeMap<[HostId; 2], Duration>,
}

impl Dials {
    /// When the link between two hosts is open.
    pub fn open(&mut self, now: Duration, mut ends: [HostId; 2]) -> Duration {
        ends.sort();
        *self.open_at.entry(ends).or_insert_with(|| {
            self.last_ends = self.last_ends.max(now) + self.each;
            self.last_ends
        })
    }
}

impl World {
    /// Only among many hosts does anything come of that.
    pub fn close_links(&mut self, host: HostId) {
        for peer in self.hosts().filter(|_| self.machines.len() > 100).collect::<Vec<_>>() {
            if self.dials.open_at.contains_key(&[host.min(peer), host.max(peer)])
                && self.can_connect(host, peer)
            {
                self.tell(peer, Input::Closed(host));
            }
        }
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        if most.is_zero() { most } else { most.mul_f64(self.random.fraction()) }
    }

    /// Keeps a crowded host from its next step.
    pub fn queue_for_core(&mut self, host: HostId) {
        let waited = self.up_to(self.machines[host.index()].waits.protocol);
        let machine = &mut self.machines[host.index()];
        if let Some(process) = machine.process.as_mut().filter(|_| !waited.is_zero()) {
            (machine.paused_until, machine.excused_until) = (self.now + waited, self.now + waited + STEP);
            process.inbox.push_front(Input::ProcessorTime { used: Duration::ZERO, waited });
        }
    }

    pub fn wait_to_send(&mut self, host: HostId) -> Duration {
        self.up_to(self.machines[host.index()].waits.messages)
    }

    /// The machine fills up within a few seconds.
    fn crowd(&mut self, hosts: &[HostId], Waits { protocol, messages }: Waits) {
        for part in (1..=8).rev() {
            let waits = Waits { protocol: protocol / part, messages: messages / part };
            hosts.iter().for_each(|host| self.machines[host.index()].waits = waits);
            self.run_for(SECOND);
        }
    }

    /// How many epochs begin in this time, in which there must be a commit every minute.
    fn epochs_in(&mut self, minutes: u32) -> usize {
        let before = self.promises.plans.len();
        for _ in 0..minutes {
            let announced = self.promises.announced;
            self.run_for(60 * SECOND);
            assert!(self.promises.announced > announced, "there is no commit");
        }
        self.promises.plans.len() - before
    }

    /// Freezes a host, and returns how long the others take to go on without it.
    fn time_to_miss(&mut self, host: HostId) -> Duration {
        let began = self.now;
        self.pause(host, 1000 * SECOND);
        let has_gone_on = |world: &mut World| world.has_said(&format!("because of {host}"));
        assert!(self.run_until(60 * SECOND, has_gone_on));
        self.now - began
    }
}

const CROWDED: Waits = Waits { protocol: Duration::from_millis(400), messages: Duration::from_millis(1500) };

fn endless(hosts: usize) -> Setup {
    Setup { end: warpsim_model::Time(1_000_000), ..Setup::of(hosts) }
}

#[test]
fn crowded_hosts_commit_and_raise_no_alarm() {
    for seed in 0..24 {
        let starter = [Starter::Hand, Starter::Launcher][seed as usize % 2];
        let mut world = World::new(seed, Setup { starter, has_store: seed % 3 == 2, ..endless(4) });
        world.boot_all();
        assert!(world.commits_within(5 * SECOND));
        let all = Vec::from_iter(world.hosts());
        world.crowd([&all[..], &all[..1], &all[2..3], &all[1..]][seed as usize / 6], CROWDED);
        world.epochs_in(3);
        assert!(!world.has_said("recovering"), "seed {seed}: {:?}", world.promises.notices);
    }
}

#[test]
fn each_false_alarm_makes_a_crowded_run_more_patient() {
    for seed in 0..8 {
        let mut world = World::new(seed, endless(4));
        world.boot_all();
        assert!(world.commits_within(5 * SECOND));
        // The protocol's own wait says far too little.
        world.crowd(&Vec::from_iter(world.hosts()), Waits { protocol: SECOND / 16, messages: 4 * SECOND });
        world.epochs_in(1);
        let epochs = world.epochs_in(10);
        assert!(epochs <= 10, "seed {seed}: {epochs} epochs");
    }
}

#[test]
fn a_quiet_host_that_freezes_is_missed_as_soon_beside_a_crowded_one() {
    let mut world = under_way(endless(5));
    world.crowd(&[HostId(1)], CROWDED);
    world.epochs_in(1);
    assert!(world.time_to_miss(HostId(3)) < SECOND);
}

#[test]
fn hosts_that_are_crowded_no_longer_are_missed_as_soon_as_before() {
    let mut world = under_way(endless(5));
    let all = Vec::from_iter(world.hosts());
    world.crowd(&all, CROWDED);
    world.epochs_in(1);
    world.crowd(&all, Waits::default());
    world.epochs_in(1);
    assert!(world.time_to_miss(HostId(3)) < SECOND);
}

#[test]
fn a_spare_among_many_hosts_wakes_only_for_its_heartbeats() {
    let mut world = World::new(1, Setup { most_working: 8, ..endless(300) });
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    let plan = world.last_plan();
    let spare = plan.members.iter().rfind(|member| !member.is_needed).unwrap().host;
    let ticks = |world: &mut World| world.process(spare).unwrap().ticks;
    let before = ticks(&mut world);
    world.run_for(6 * SECOND);
    assert!(ticks(&mut world) - before <= 10);
}

#[test]
fn one_of_many_crowded_hosts_calls_the_rest_when_their_leader_is_lost() {
    const HOSTS: usize = 600;
    for seed in 0..4 {
        let setup =
            Setup { starter: Starter::Hand, most_working: 40, checkpoint_every: None, ..endless(HOSTS) };
        let mut world = World::new(seed, setup);
        world.boot_all();
        assert!(world.commits_within(10 * SECOND));
        world.crowd(&Vec::from_iter(world.hosts()), Waits { protocol: SECOND / 8, messages: SECOND / 4 });
        let (links, epochs) = (world.dials.open_at.len(), world.promises.plans.len());
        world.dials.each = SECOND / 250;
        match seed % 2 {
            0 => world.crash(HostId(0)),
            _ => world.pause(HostId(0), 1000 * SECOND),
        }
        assert!(world.run_until(20 * SECOND, |world| world.promises.plans.len() > epochs), "seed {seed}");
        assert!(world.commits_within(10 * SECOND), "seed {seed}");
        // Two neighbours tell all hosts of a leader that is silent.
        let dials = world.dials.open_at.len() - links;
        assert!(dials < [2, 5][seed as usize % 2] * HOSTS, "seed {seed}: {dials} dials");
    }
}

#[test]
fn no_host_is_evicted_for_lack_of_cores_while_most_are_crowded() {
    let mut world = under_way(endless(5));
    world.crowd(&Vec::from_iter(world.hosts()), Waits { protocol: SECOND / 8, messages: Duration::ZERO });
    world.machines[2].is_starved = true;
    assert_eq!(world.epochs_in(1), 0);
}

#[test]
fn a_crowded_leader_of_many_hosts_sends_fewer_heartbeats() {
    let [quiet, crowded] = [Duration::ZERO, SECOND / 2].map(|protocol| {
        let mut world = under_way(Setup { most_working: 1, ..endless(200) });
        world.crowd(&[HostId(0)], Waits { protocol, messages: Duration::ZERO });
        world.progress.values_mut().for_each(|progress| progress.has_halted = true);
        world.run_for(5 * SECOND);
        world.has_tables = true;
        world.run_for(20 * SECOND);
        world.sent[&HostId(0)].0
    });
    assert!(crowded * 4 < quiet, "{crowded} and {quiet} messages");
}
