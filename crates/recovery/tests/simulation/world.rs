//! The network, the workers and etcd, reduced to what the protocol can see of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use warpsim_model::{Random, Segment, Time};
use warpsim_recovery::{
    Action, Announcement, CheckpointId, Config, Council, Ending, Entry, HostId, Input, Label, Node, Pids,
    PieceRange, Plan, Ports, Registry, Round, Timing, Trouble, Verdict,
};

use crate::machine::{Chore, Machine, Process, Progress, Shift};
use crate::promises::{Promises, totals};

pub const STEP: Duration = Duration::from_millis(20);
/// Workers gain a picosecond a step, so an undisturbed run takes 20 s.
pub const END: Time = Time(1000);
const SEGMENTS: usize = 100;
const SEGMENT_LPS: u32 = 10;

#[derive(Clone, Copy)]
pub struct Runaway {
    pub time: Time,
    pub real: bool,
}

pub struct World {
    pub now: Duration,
    pub random: Random,
    pub machines: Vec<Machine>,
    /// Nothing gets from the first host to the second.
    pub cuts: BTreeSet<(HostId, HostId)>,
    pub loss: f64,
    /// The chance, at each step, that conditions change.
    pub fickleness: f64,
    /// The chance, at each step, that records are damaged.
    pub rot: f64,
    pub layout: Arc<[Segment]>,
    /// The LPs that have nearly all the load.
    pub hot_spot: Option<Range<u32>>,
    pub checkpoint_every: Duration,
    /// How long a host takes to fetch the published files.
    pub collecting_time: Duration,
    /// Whether it never gets them.
    pub collecting_fails: bool,
    /// Whether no parcel is ever stored, though disks answer roll calls.
    pub parcels_stall: bool,
    pub until: Option<Time>,
    pub disks_lost: usize,
    pub runaway: Option<Runaway>,
    pub promises: Promises,
    pub trace: bool,
    in_flight: Vec<(Duration, HostId, Input)>,
    progress: BTreeMap<Round, Progress>,
    /// By council; the site's has none.
    etcd: BTreeMap<(Option<u64>, Round), Entry>,
}

impl World {
    pub fn new(seed: u64, hosts: usize) -> Self {
        let mut world = Self {
            now: Duration::ZERO,
            random: Random::new(seed, 0),
            machines: (0..hosts).map(|_| Machine::default()).collect(),
            cuts: BTreeSet::new(),
            loss: 0.0,
            fickleness: 0.0,
            rot: 0.0,
            layout: [Segment { lps: SEGMENT_LPS, weight: 1, lookahead: Time(1) }; SEGMENTS].into(),
            hot_spot: None,
            checkpoint_every: Duration::from_millis(700),
            collecting_time: Duration::ZERO,
            collecting_fails: false,
            parcels_stall: false,
            until: None,
            disks_lost: 0,
            runaway: (seed.is_multiple_of(5))
                .then_some(Runaway { time: Time(seed % END.0), real: seed.is_multiple_of(2) }),
            promises: Promises::default(),
            trace: false,
            in_flight: Vec::new(),
            progress: BTreeMap::new(),
            etcd: BTreeMap::new(),
        };
        (world.promises.seed, world.promises.hosts) = (seed, hosts);
        world.hosts().for_each(|host| world.boot(host));
        world
    }

    pub fn checkpointing_every(interval: Duration, hosts: usize) -> Self {
        let mut world = Self::new(1, hosts);
        world.checkpoint_every = interval;
        world.hosts().for_each(|host| world.crash(host));
        world.hosts().for_each(|host| world.boot(host));
        world
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.machines.len() as u32).map(HostId)
    }

    pub fn log(&self, line: std::fmt::Arguments) {
        if self.trace {
            println!("{:7.2?} {line}", self.now);
        }
    }

    /// Starts the host, unless it is running.
    pub fn boot(&mut self, me: HostId) {
        let config = Config {
            me,
            machines: self.hosts().collect(),
            incarnation: self.random.bits(),
            workers: 1,
            layout: self.layout.clone(),
            registry: match self.machines.len() {
                1 => Registry::None,
                _ if self.promises.seed.is_multiple_of(4) => Registry::Site,
                _ => Registry::Own(Ports { client: 1, peer: 2 }),
            },
            shared_store: false,
            checkpoint_every: self.checkpoint_every,
            until: self.until,
            timing: Timing::for_hosts(self.machines.len()),
        };
        let Machine { process, disk, .. } = &mut self.machines[me.index()];
        process.get_or_insert_with(|| Process {
            node: match disk.published.clone() {
                Some(published) => Node::finished(config, published),
                None => Node::new(config),
            },
            born: self.now,
            inbox: Default::default(),
            chores: Default::default(),
            shift: None,
            seat: None,
            has_worked: false,
        });
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += STEP;
            let now = self.now;
            let due: Vec<_> = self.in_flight.extract_if(.., |(due, ..)| *due <= now).collect();
            due.into_iter().for_each(|(_, to, input)| self.tell(to, input));
            if self.fickleness > 0.0 && self.random.chance(self.fickleness) {
                self.change_conditions();
            }
            if self.rot > 0.0 && self.random.chance(self.rot) {
                let count = 1 << self.random.below(6);
                self.damage_last_records(count);
            }
            for host in self.hosts() {
                if self.is_awake(host) {
                    self.work(host);
                    self.think(host);
                }
            }
        }
    }

    fn process(&mut self, host: HostId) -> Option<&mut Process> {
        self.machines[host.index()].process.as_mut()
    }

    pub fn tell(&mut self, host: HostId, input: Input) {
        self.process(host).into_iter().for_each(|process| process.inbox.push_back(input.clone()));
    }

    fn assign(&mut self, host: HostId, chore: Chore) {
        self.process(host).expect("it is awake").chores.push_back(chore);
    }

    fn is_awake(&self, host: HostId) -> bool {
        let machine = &self.machines[host.index()];
        machine.process.is_some() && machine.paused_until <= self.now
    }

    fn reaches(&self, a: HostId, b: HostId) -> bool {
        self.is_awake(b) && !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a))
    }

    fn think(&mut self, host: HostId) {
        let (now, disk_is_quick) = (self.now, self.random.chance(0.5));
        let Machine { process: Some(process), disk, disk_hangs, .. } = &mut self.machines[host.index()]
        else {
            return;
        };
        if let Some(chore) = process.chores.pop_front_if(|_| disk_is_quick && !*disk_hangs) {
            let Promises { synced, recorded, .. } = &mut self.promises;
            match &chore {
                Chore::Write(label) => {
                    _ = synced.entry((label.checkpoint, label.rank)).or_default().insert(host)
                }
                Chore::Record(commit) => _ = recorded.entry(commit.checkpoint).or_default().insert(host),
                _ => {}
            }
            process.inbox.extend(disk.perform(chore));
        }
        for input in process.inbox.drain(..).chain([Input::Tick]) {
            process.node.handle(now - process.born, input);
        }
        while let Some(action) = self.process(host).and_then(|process| process.node.poll_action()) {
            self.perform(host, action);
        }
    }

    fn perform(&mut self, host: HostId, action: Action) {
        if !matches!(action, Action::Send(..)) {
            self.log(format_args!("{host}: {action:?}"));
        }
        let process = self.process(host).expect("it is awake");
        let plan = process.shift.as_ref().map(|shift| shift.plan.clone());
        match action {
            Action::Send(to, _) if self.cuts.contains(&(host, to)) || self.random.chance(self.loss) => {}
            Action::Send(to, _) if self.machines[to.index()].process.is_none() => {
                self.tell(host, Input::Gone(to))
            }
            Action::Send(to, letter) => {
                let steps = if self.random.chance(self.loss) { self.random.below(100) } else { 0 };
                self.in_flight.push((self.now + STEP * steps as u32, to, Input::Letter(host, letter)));
            }
            Action::TakeStock(round) => {
                self.promises.roll_called(round);
                self.assign(host, Chore::List(round));
            }
            Action::Survey(_) => unreachable!("there is no shared store"),
            Action::Start(plan, patience) => self.start(host, plan, patience),
            Action::Stop => self.process(host).expect("it is awake").shift = None,
            Action::Cut { .. } => {
                self.progress.get_mut(&plan.expect("it works").round).unwrap().cut_wanted = true
            }
            Action::Record(commit) => self.assign(host, Chore::Record(commit)),
            Action::Prune(retention) => self.assign(host, Chore::Prune(retention)),
            Action::Sit(seat) => {
                self.process(host).expect("it is awake").seat = seat.map(|seat| seat.0.token)
            }
            Action::Register(council, entry) => self.register(host, council, entry),
            Action::Collect(_, bytes) => {
                let is_lost = self.collecting_fails || self.random.chance(self.loss);
                let input = if is_lost { Input::EmptyHanded } else { Input::Published(bytes) };
                self.in_flight.push((self.now + self.collecting_time, host, input))
            }
            Action::Announce(Announcement::Notice(_) | Announcement::Moving(_)) => {}
            Action::Announce(Announcement::Commit(commit))
                if self.until.is_some_and(|until| commit.time() >= until) =>
            {
                self.promises.check_stop(commit, self.until)
            }
            Action::Announce(announcement) => {
                self.promises.check(host, &plan.expect("it works"), &announcement)
            }
            Action::End(Ending::Published(bytes)) => {
                assert!(self.runaway.is_none_or(|runaway| !runaway.real), "seed {}", self.promises.seed);
                self.machines[host.index()].disk.published = Some(bytes);
            }
            Action::End(Ending::Reached(commit)) => {
                self.promises.check_stop(commit, self.until);
                self.promises.has_stopped = true;
            }
            Action::End(Ending::Failed(why)) if why == "runaway" => {
                assert!(self.runaway.is_some_and(|runaway| runaway.real), "seed {}", self.promises.seed);
                self.machines[host.index()].disk.has_named_runaway = true;
            }
            Action::End(ending) => panic!("seed {}: {ending:?}", self.promises.seed),
            Action::Exit => self.machines[host.index()].process = None,
        }
    }

    fn register(&mut self, host: HostId, council: Option<Council>, entry: Entry) {
        // Members that are about to be started count, as the real client keeps trying for a while.
        let key = (council.as_ref().map(|council| council.token), entry.run);
        let is_new = !self.etcd.contains_key(&key);
        let sits = |seat: HostId| {
            self.reaches(host, seat)
                && (is_new || self.machines[seat.index()].process.as_ref().unwrap().seat == key.0)
        };
        let up =
            council.is_none_or(|c| c.seats.iter().filter(|seat| sits(seat.host)).count() * 2 > c.seats.len());
        let round = entry.round;
        let (steps, verdict) = match self.etcd.get(&key) {
            _ if !up => (200, Verdict::Unavailable("no quorum".into())),
            Some(current) if !entry.may_follow(current) => (1, Verdict::Superseded(current.clone())),
            _ => {
                self.etcd.insert(key, entry);
                (self.random.below(10) as u32, Verdict::Accepted)
            }
        };
        self.in_flight.push((self.now + STEP * steps, host, Input::Registered(round, verdict)));
    }

    fn start(&mut self, host: HostId, plan: Arc<Plan>, patience: Duration) {
        let round = plan.round;
        if host == plan.leader {
            let is_fresh =
                |host: HostId| self.machines[host.index()].process.as_ref().is_none_or(|p| !p.has_worked);
            let is_cold_start = plan.members.iter().all(|share| is_fresh(share.host));
            self.promises.amnesia |=
                self.disks_lost >= 3 && is_cold_start && plan.members.len() < self.machines.len();
            self.promises.plans.push(plan.clone());
            let time = plan.start();
            self.progress.insert(round, Progress { time, cut_wanted: false, halted: false });
        }
        let mut parcels = plan.origin.iter().flat_map(|origin| &origin.parcels);
        let loaded = parcels.all(|(label, holders)| {
            holders.iter().any(|&at| self.reaches(host, at) && self.machines[at.index()].disk.read(label))
        });
        for (label, to) in plan.repairs(host) {
            if self.reaches(host, to) && self.machines[host.index()].disk.read(&label) {
                self.assign(to, Chore::Write(label));
            }
        }
        self.machines[host.index()].disk.has_joined = true;
        let is_broken = self.machines[host.index()].cannot_start_workers;
        let process = self.process(host).expect("it is awake");
        process.has_worked = true;
        process.shift = Some(Shift {
            plan,
            patience,
            age: Duration::ZERO,
            lost: Duration::ZERO,
            copying: Default::default(),
        });
        process.inbox.push_back(match loaded {
            _ if is_broken => Input::Trouble(round, Trouble::Fault("it can't start workers".into())),
            true => Input::Started(round, Pids { host: host.0, workers: vec![] }),
            false => Input::Trouble(round, Trouble::Mishap("a parcel is missing".into())),
        });
    }

    fn work(&mut self, host: HostId) {
        let Some(shift) = &self.machines[host.index()].process.as_ref().unwrap().shift else { return };
        let (plan, copying) = (shift.plan.clone(), shift.copying.front().copied());
        let round = plan.round;
        if plan.crews().all(|share| share.host != host) {
            return;
        }
        self.measure(host, &plan);
        // A member that only keeps copies is missed too, as it would be at the next checkpoint.
        let mut members = plan.members.iter().map(|share| share.host);
        let away = members
            .find(|&peer| !self.reaches(host, peer) || self.machines[peer.index()].shift_in(round).is_none());
        let is_synced = |label: &Label| {
            let synced = self.promises.synced.get(&(label.checkpoint, label.rank));
            synced.is_some_and(|at| plan.replicas(host).iter().chain([&host]).all(|host| at.contains(host)))
        };
        let stored = copying.filter(is_synced).filter(|_| !self.parcels_stall);

        let shift = self.machines[host.index()].shift_in(round).unwrap();
        if let Some(peer) = away {
            shift.patience = shift.patience.saturating_sub(STEP);
            if shift.patience.is_zero() {
                self.tell(host, Input::Trouble(round, Trouble::Unreachable(peer)));
            }
        } else if let Some(Label { checkpoint, rank, of, .. }) = stored {
            shift.copying.pop_front();
            self.tell(
                host,
                Input::Stored(
                    checkpoint,
                    totals(checkpoint.time, rank, of),
                    PieceRange::empty(checkpoint.round, rank),
                ),
            );
        } else if host == plan.leader {
            self.simulate(&plan);
        }
    }

    /// One step of all the workers of a plan.
    fn simulate(&mut self, plan: &Plan) {
        if plan.crews().any(|share| self.machines[share.host.index()].is_slow) && self.random.chance(0.75) {
            return;
        }
        let (round, stop) = (plan.round, plan.caution.map(|caution| caution.until));
        let progress = self.progress.get_mut(&round).unwrap();
        if progress.halted {
            return;
        }
        let runaway = self.runaway.filter(|bug| bug.time == progress.time && (bug.real || stop.is_none()));
        if runaway.is_some() || progress.time == END {
            progress.halted = true;
            let input = runaway.map_or(Input::Published(b"result".into()), |Runaway { time, .. }| {
                Input::Trouble(round, Trouble::Runaway { time, why: "runaway".into() })
            });
            return self.tell(plan.leader, input);
        }
        let until = plan.stop(self.until);
        if until != Some(progress.time) {
            progress.time += Time(1);
        }
        let time = progress.time;
        progress.halted = [stop, until].contains(&Some(time));
        let forced = progress.halted || plan.lost() == Some(time);
        if !(forced || std::mem::take(&mut progress.cut_wanted)) {
            return;
        }
        let (checkpoint, of) = (CheckpointId { time, round }, plan.crews().count() as u32);
        for (rank, host) in (0..).zip(plan.crews().map(|share| share.host)) {
            let label = Label { checkpoint, rank, of, first_lp: rank, end_lp: rank + 1 };
            self.machines[host.index()].shift_in(round).unwrap().copying.push_back(label);
            self.tell(host, Input::Storing(checkpoint));
            plan.replicas(host).into_iter().chain([host]).for_each(|at| self.assign(at, Chore::Write(label)));
        }
    }
}
