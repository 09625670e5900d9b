//! The machines and the network between them, and what each does with its node's actions.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::{EpochId, RunId};
use warpsim_model::{Random, Segment, Time};
use warpsim_recovery::{
    Action, Announcement, AuthorityKind, Config, Ending, HostId, HostsFile, Input, Location, Marks, Node,
    Plan, Proposal, Roster, RunState,
};

use crate::crowding::Dials;
use crate::launcher::Launcher;
use crate::machine::{Disk, DiskTask, Machine, Process, Sickness};
use crate::promises::Promises;
use crate::workers::{Progress, Runaway};

pub const STEP: Duration = Duration::from_millis(20);

/// Who starts the hosts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Starter {
    Hand,
    Launcher,
    /// One whose folder comes back with no record in it at each launch, so that only the hosts' quorum keeps commits.
    ForgetfulLauncher,
}

impl Starter {
    pub const ALL: [Self; 3] = [Self::Hand, Self::Launcher, Self::ForgetfulLauncher];
}

/// What a run is started with.
#[derive(Clone)]
pub struct Setup {
    /// Each host's rack.
    pub racks: Vec<u32>,
    /// Each host's machine, which is named by its first host. With none, each has its own.
    pub machines: Vec<u32>,
    pub starter: Starter,
    pub has_store: bool,
    pub has_site_etcd: bool,
    pub takes_over: bool,
    pub keeps_checkpoints: bool,
    pub checkpoint_every: Option<Duration>,
    pub until: Option<Time>,
    pub most_working: usize,
    /// Workers gain a picosecond a step, so 1000 ps take 20 s.
    pub end: Time,
}

impl Setup {
    pub fn of(hosts: usize) -> Self {
        let (machines, starter) = (Vec::new(), Starter::ForgetfulLauncher);
        let (has_store, has_site_etcd, takes_over, keeps_checkpoints, until) = Default::default();
        let (racks, checkpoint_every) = (vec![0; hosts], Some(Duration::from_millis(700)));
        let (most_working, end) = (usize::MAX, Time(10_000));
        Self {
            racks,
            machines,
            starter,
            has_store,
            has_site_etcd,
            takes_over,
            keeps_checkpoints,
            checkpoint_every,
            until,
            most_working,
            end,
        }
    }

    pub fn locations(&self) -> Vec<Location> {
        let first_in = |rack| HostId(self.racks.iter().position(|&other| other == rack).unwrap() as u32);
        let machine_of = |host| self.machines.get(host).map_or(host, |&first| first as usize);
        let locate =
            |first| Location { machine: HostId(first as u32), rack: Some(first_in(self.racks[first])) };
        (0..self.racks.len()).map(machine_of).map(locate).collect()
    }
}

enum Event {
    Input(Input),
    Etcd(u64, Proposal, Duration),
    /// A line is written, unless its host is paused.
    Line(Announcement),
}

pub struct World {
    pub setup: Setup,
    pub now: Duration,
    pub random: Random,
    pub machines: Vec<Machine>,
    pub store: Disk,
    /// What the site's etcd holds, if there is one.
    pub site_etcd: Option<RunState>,
    /// Tells it from other sites' etcds.
    pub site_etcd_name: u64,
    /// The machine on each line of the hosts file, once that has been changed.
    pub lines: Vec<usize>,
    /// Where the hosts file says that the hosts are, if that is not where they are.
    pub listed_locations: Option<Vec<Location>>,
    /// The machines that no file has listed, and those whose lines the launcher has removed.
    pub guests: BTreeSet<HostId>,
    pub removed: BTreeSet<HostId>,
    pub launcher: Launcher,
    pub is_etcd_down: bool,
    /// How long etcd takes over each answer.
    pub etcd_delay: Duration,
    /// Nothing gets through between these pairs of hosts.
    pub cuts: BTreeSet<(HostId, HostId)>,
    /// Nothing gets from the first host to the second, so only messages get the other way.
    pub one_way_cuts: BTreeSet<(HostId, HostId)>,
    /// Whether a firewall resets those connections, so that the other host seems not to run.
    pub cuts_reset: bool,
    /// No roster that another host sends reaches these.
    pub miss_rosters: BTreeSet<HostId>,
    /// Hosts form a grid with rows this long, and report every peer in their row or column that they can't reach.
    pub grid_side: Option<u32>,
    /// The chance that a message is lost, and that one is late.
    pub loss: f64,
    /// The chance that a line misses its deadline, and that one only just makes it.
    pub late_lines: f64,
    pub layout: Arc<[Segment]>,
    /// The LPs that have nearly all the load.
    pub hot_spot: Option<Range<u32>>,
    /// Whether rounds have so few events that one host would be quickest, and the run may act on that.
    pub has_thin_rounds: bool,
    pub checkpoint_cost: Duration,
    pub dials: Dials,
    /// How long each of the keeper's transfers takes.
    pub copy_time: Duration,
    /// Whether each checkpoint file comes with a piece of rows.
    pub has_tables: bool,
    /// The bytes in the largest message so far, in a run that has tables.
    pub largest_message: usize,
    /// How many messages each host has sent in such a run, and their bytes.
    pub sent: BTreeMap<HostId, (usize, usize)>,
    /// How long a host takes to fetch the published files, unless it never gets them.
    pub fetch_time: Option<Duration>,
    pub runaway: Option<Runaway>,
    pub progress: BTreeMap<EpochId, Progress>,
    /// Why hosts have given up.
    pub failures: Vec<String>,
    pub departures: Vec<(HostId, Ending)>,
    pub promises: Promises,
    pub trace: bool,
    in_flight: Vec<(Duration, HostId, Event)>,
    /// When a message last passed between two hosts, whichever way. Their link is closed once it is idle.
    last_used: BTreeMap<[HostId; 2], Duration>,
}

impl World {
    /// No host is running yet.
    pub fn new(seed: u64, setup: Setup) -> Self {
        let mut promises = Promises::default();
        promises.locations = setup.locations();
        promises.has_store = setup.has_store;
        Self {
            now: Duration::ZERO,
            random: Random::new(seed, 0),
            machines: setup.racks.iter().map(|_| Machine::default()).collect(),
            store: Disk::default(),
            site_etcd: setup.has_site_etcd.then(RunState::default),
            site_etcd_name: 0,
            lines: (0..setup.racks.len()).collect(),
            listed_locations: None,
            guests: BTreeSet::new(),
            removed: BTreeSet::new(),
            launcher: Launcher::default(),
            is_etcd_down: false,
            cuts: BTreeSet::new(),
            one_way_cuts: BTreeSet::new(),
            cuts_reset: false,
            miss_rosters: BTreeSet::new(),
            grid_side: None,
            loss: 0.0,
            late_lines: 0.0,
            layout: [Segment { lps: 10, weight: 1, lookahead: Time(1) }; 100].into(),
            hot_spot: None,
            has_thin_rounds: false,
            checkpoint_cost: Duration::ZERO,
            dials: Dials::default(),
            copy_time: Duration::ZERO,
            has_tables: false,
            largest_message: 0,
            sent: BTreeMap::new(),
            fetch_time: Some(Duration::ZERO),
            runaway: None,
            progress: BTreeMap::new(),
            failures: Vec::new(),
            departures: Vec::new(),
            promises,
            trace: std::env::var_os("WARPSIM_TRACE").is_some(),
            in_flight: Vec::new(),
            etcd_delay: STEP,
            last_used: BTreeMap::new(),
            setup,
        }
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.machines.len() as u32).map(HostId)
    }

    pub fn last_plan(&self) -> Arc<Plan> {
        self.promises.plans.last().expect("an epoch has begun").clone()
    }

    pub fn log(&self, line: std::fmt::Arguments) {
        if self.trace {
            println!("{:7.2?} {line}", self.now);
        }
    }

    pub fn roster(&self) -> Arc<Roster> {
        let all = self.hosts().zip(self.listed_locations.clone().unwrap_or(self.promises.locations.clone()));
        let locations = BTreeMap::from_iter(all.filter(|(host, _)| !self.guests.contains(host)));
        let voters = locations.keys().copied().filter(|host| !self.removed.contains(host)).collect();
        Arc::new(Roster {
            version: self.launcher.roster,
            locations,
            voters,
            lines: BuildHasherDefault::<DefaultHasher>::default().hash_one(&self.lines),
            addresses: Vec::new(),
        })
    }

    /// Starts the host, unless it is running. If none is, a launcher starts too.
    pub fn boot(&mut self, me: HostId) {
        if self.process(me).is_some() {
            return;
        } else if self.machines.iter().all(|machine| machine.process.is_none()) {
            self.relaunch();
        }
        let roster = self.roster();
        let mut locations = roster.locations.clone();
        let Machine { disk, stolen, has_launchers_folder, .. } = &self.machines[me.index()];
        let is_launched = self.setup.starter != Starter::Hand;
        let launcher = Some(&self.launcher).filter(|_| is_launched || *has_launchers_folder);
        let authority = match locations.len() {
            _ if self.setup.has_site_etcd => AuthorityKind::Etcd,
            _ if self.setup.has_store => AuthorityKind::Store,
            _ if is_launched => AuthorityKind::Launcher(self.launcher.run()),
            1 => AuthorityKind::Disk,
            _ => AuthorityKind::Hosts(HostsFile::new(
                roster.lines,
                &Vec::from_iter(locations.values().copied()),
            )),
        };
        locations.entry(me).or_insert(Location { rack: None, ..self.promises.locations[me.index()] });
        let mut memory = disk.memory.clone();
        disk.other_folders.values().for_each(|other| memory.merge(other));
        let recorded = disk.inventory().recorded.max(memory.committed());
        let config = Config {
            me,
            locations,
            size: roster.voters.len(),
            roster,
            guests: self.guests.get(&me).map(|&me| (me, String::new())).into_iter().collect(),
            machine_id: Some(self.promises.locations[me.index()].machine.0.into()),
            incarnation: self.random.bits(),
            workers: 1,
            stolen: *stolen,
            most_working: self.setup.most_working,
            may_resize: self.has_thin_rounds,
            layout: self.layout.clone(),
            outlook: Arc::default(),
            authority,
            takes_over: self.setup.takes_over,
            shared_store: self.setup.has_store,
            keeps_checkpoints: self.setup.keeps_checkpoints,
            checkpoint_every: self.setup.checkpoint_every,
            until: self.setup.until,
            is_launched,
            floor: launcher.map_or(recorded, |launcher| launcher.record.max(recorded)),
            launchers: launcher.filter(|it| it.record > Time::ZERO).map(Launcher::run).into_iter().collect(),
            copy_of: self.launcher.copy_of.filter(|_| is_launched),
            memory,
            processor_times: BTreeMap::new(),
        };
        let node = match disk.published.clone() {
            Some(published) => Node::finished(config, published),
            None => Node::new(config),
        };
        self.machines[me.index()].process = Some(Process {
            node,
            authority,
            born: self.now,
            inbox: Default::default(),
            next_tick: self.now,
            ticks: 0,
            disk_queue: Default::default(),
            disk_idle_since: self.now,
            disk_answered_at: self.now,
            disk_silence: Duration::ZERO,
            epoch: None,
            copying: Vec::new(),
            is_stopped: false,
        });
        self.greet(me);
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += STEP;
            let now = self.now;
            for (_, host, event) in Vec::from_iter(self.in_flight.extract_if(.., |(due, ..)| *due <= now)) {
                match event {
                    Event::Input(input) => self.tell(host, input),
                    Event::Etcd(id, proposal, timeout) => self.serve_etcd(host, id, &proposal, timeout),
                    Event::Line(line) if self.is_awake(host) => self.check_not_late(host, &line),
                    Event::Line(_) => {}
                }
            }
            for host in self.hosts() {
                if self.is_awake(host) {
                    if now.subsec_millis() == 0 {
                        self.greet(host);
                    }
                    self.work(host);
                    self.make_copies(host);
                    self.use_disk(host);
                    self.probe_disk(host);
                    self.think(host);
                    self.queue_for_core(host);
                }
            }
        }
    }

    /// Returns whether the condition came true in time.
    pub fn run_until(&mut self, limit: Duration, mut is_met: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + limit;
        while !is_met(self) && self.now < end {
            self.run_for(STEP);
        }
        is_met(self)
    }

    pub fn process(&mut self, host: HostId) -> Option<&mut Process> {
        self.machines[host.index()].process.as_mut()
    }

    pub fn tell(&mut self, host: HostId, input: Input) {
        if let Some(process) = self.process(host) {
            process.inbox.push_back(input);
        }
    }

    pub fn deliver_after(&mut self, delay: Duration, host: HostId, input: Input) {
        self.in_flight.push((self.now + delay, host, Event::Input(input)));
    }

    pub fn queue(&mut self, host: HostId, task: DiskTask) {
        let now = self.now;
        if let Some(process) = self.process(host) {
            if process.disk_queue.is_empty() {
                process.disk_idle_since = now;
            }
            process.disk_queue.push_back(task);
        }
    }

    pub fn is_awake(&self, host: HostId) -> bool {
        let machine = &self.machines[host.index()];
        machine.process.as_ref().is_some_and(|process| !process.is_stopped)
            && machine.paused_until <= self.now
    }

    pub fn suffers(&self, host: HostId, sickness: Sickness) -> bool {
        self.machines[host.index()].sickness == Some(sickness)
    }

    /// Whether the first host can open a connection to the second.
    pub fn reaches(&self, a: HostId, b: HostId) -> bool {
        self.is_awake(b) && self.can_connect(a, b)
    }

    /// Likewise, to any process on that machine.
    pub fn can_connect(&self, a: HostId, b: HostId) -> bool {
        !self.is_cut(a, b) && !self.is_cut(b, a) && !self.is_firewalled(a, b)
    }

    pub fn is_firewalled(&self, a: HostId, b: HostId) -> bool {
        a != b
            && (self.suffers(a, Sickness::OpensNoConnections)
                || self.suffers(b, Sickness::AcceptsNoConnections))
    }

    /// Whether a message gets past the firewalls. It may use a link that its receiver has opened.
    fn use_link(&mut self, from: HostId, to: HostId) -> bool {
        let ends = [from.min(to), from.max(to)];
        let is_open = self.last_used.get(&ends).is_some_and(|&used| self.now - used < STEP * 100);
        let is_usable = is_open || !self.is_firewalled(from, to);
        self.last_used.extend(is_usable.then_some((ends, self.now)));
        is_usable
    }

    fn is_cut(&self, a: HostId, b: HostId) -> bool {
        self.cuts.contains(&(a, b)) || self.cuts.contains(&(b, a)) || self.one_way_cuts.contains(&(a, b))
    }

    /// A probe takes as long as any other task of the disk, and does not wait behind them.
    fn probe_disk(&mut self, host: HostId) {
        let (now, hangs) = (self.now, self.suffers(host, Sickness::DiskHangs));
        let Machine { process: Some(process), disk_delay, .. } = &mut self.machines[host.index()] else {
            return;
        };
        if !hangs && now - process.disk_answered_at >= *disk_delay {
            process.disk_answered_at = now;
        }
        let silence = Duration::from_secs((now - process.disk_answered_at).as_secs());
        if std::mem::replace(&mut process.disk_silence, silence) != silence {
            process.inbox.push_back(Input::DiskSilent(silence));
        }
    }

    fn use_disk(&mut self, host: HostId) {
        if self.suffers(host, Sickness::DiskHangs) {
            return;
        }
        let Machine { process: Some(process), disk, disk_delay, listing_delay, hangs_on_records, .. } =
            &mut self.machines[host.index()]
        else {
            return;
        };
        if *hangs_on_records && matches!(process.disk_queue.front(), Some(DiskTask::Record(..))) {
            return;
        }
        let is_listing = matches!(process.disk_queue.front(), Some(DiskTask::List(..)));
        let delay = *disk_delay + *listing_delay * u32::from(is_listing);
        let is_due = self.now - process.disk_idle_since >= delay && self.random.chance(0.8);
        let Some(task) = process.disk_queue.pop_front_if(|_| is_due) else { return };
        process.disk_idle_since = self.now;
        let mut places = vec![(Some(host), disk), (None, &mut self.store)];
        match task {
            DiskTask::List(epoch, false) => {
                process.inbox.push_back(Input::DiskListed(epoch, places[0].1.inventory()))
            }
            DiskTask::List(epoch, true) => {
                let store = &mut places[1].1;
                let run = *store.run.get_or_insert_with(|| RunId(self.random.bits()));
                process.inbox.push_back(Input::StoreListed(
                    epoch,
                    store.inventory(),
                    run,
                    [(run, Time::ZERO)].into(),
                ))
            }
            DiskTask::Write(file, is_shared) => {
                let (owner, place) = places.swap_remove(is_shared.into());
                place.write(file);
                self.promises.files.entry((file.checkpoint, file.rank)).or_default().insert(owner);
            }
            DiskTask::Record(commit, is_shared) => {
                for (owner, place) in places.into_iter().take(1 + usize::from(is_shared)) {
                    place.kept.extend(self.setup.keeps_checkpoints.then_some(commit.checkpoint.epoch));
                    place.commits.insert(commit.checkpoint, Some(commit.clone()));
                    self.promises.records.entry(commit.checkpoint).or_default().insert(owner);
                }
                process.inbox.push_back(Input::Recorded(commit.checkpoint));
            }
            DiskTask::Prune(retention, _) if self.setup.keeps_checkpoints => {
                places[0].1.kept.extend(retention.last_two[0].map(|previous| previous.epoch))
            }
            DiskTask::Prune(retention, plan) => {
                places[0].1.uncommitted_after = retention.uncommitted_after();
                places[0].1.prune(|checkpoint| retention.keeps(checkpoint));
                if let Some(plan) = plan {
                    places[1].1.prune(|it| retention.in_shared_store().keeps(it) || !plan.token.covers(it));
                }
            }
            DiskTask::Mark(mark) => {
                let Disk { marks, keeps_marks, .. } = &mut places[1].1;
                marks.insert((mark.time, mark.author));
                let overtaken = marks.range(..(mark.time, 0)).copied().collect();
                let is_first = marks.len() == 1;
                marks.retain(|&(time, _)| time >= mark.time || *keeps_marks);
                let latest = marks.last().unwrap().0;
                process.inbox.push_back(Input::StoreMarked(mark, Marks { latest, overtaken, is_first }));
            }
            DiskTask::Remember(note) => {
                places[0].1.memory.note(note);
                process.inbox.push_back(Input::Remembered(note.run));
            }
        }
    }

    fn think(&mut self, host: HostId) {
        let now = self.now;
        let is_due = |process: &&mut Process| now >= process.next_tick || !process.inbox.is_empty();
        let Some(process) = self.process(host).filter(is_due) else { return };
        process.ticks += u32::from(process.inbox.is_empty());
        for input in process.inbox.drain(..).chain([Input::Tick]) {
            process.node.handle(now - process.born, input);
        }
        process.next_tick = now + process.node.may_sleep().unwrap_or_default();
        while let Some(action) = self.process(host).and_then(|process| process.node.poll_action()) {
            self.perform(host, action);
        }
    }

    /// No time, unless messages are being lost.
    fn latency(&mut self) -> Duration {
        if self.random.chance(self.loss) { STEP * self.random.below(100) as u32 } else { Duration::ZERO }
    }

    fn print_within(&mut self, host: HostId, line: Announcement, within: Duration) {
        let mut is_slow = || self.late_lines > 0.0 && self.random.chance(self.late_lines);
        if is_slow() {
            return self.tell(host, Input::Announced(false));
        } else if is_slow() {
            self.in_flight.push((self.now + within - STEP, host, Event::Line(line.clone())));
            self.deliver_after(within - STEP, host, Input::Announced(true));
        } else {
            self.tell(host, Input::Announced(true));
        }
        self.perform(host, Action::Announce(line.clone()));
        self.check_not_late(host, &line);
    }

    /// The thread that prints dies with its process, and so does its answer.
    pub fn end_printing(&mut self, host: HostId) {
        self.in_flight.retain(|(_, to, event)| {
            *to != host || !matches!(event, Event::Line(_) | Event::Input(Input::Announced(_)))
        });
    }

    fn check_not_late(&mut self, host: HostId, line: &Announcement) {
        let time = match line {
            Announcement::Commit(commit) => commit.time(),
            Announcement::Resumed(time) => *time,
            _ => return,
        };
        self.promises.check_not_late(host, time);
    }

    fn perform(&mut self, host: HostId, action: Action) {
        if !matches!(action, Action::Send(..)) {
            self.log(format_args!("{host}: {action:?}"));
        }
        let plan = self.process(host).unwrap().epoch.as_ref().map(|task| task.plan.clone());
        let is_shared = self.setup.has_store && plan.as_ref().is_some_and(|plan| plan.leader == host);
        let has_etcd = self.process(host).unwrap().authority == AuthorityKind::Etcd;
        let arrival = self.now + self.latency();
        // A launcher shows only the leader's lines.
        let is_unheard = plan.as_ref().is_some_and(|plan| self.launcher.lost_logins.contains(&plan.leader))
            || self.launcher.drops(&action);
        let has_disk = !self.suffers(host, Sickness::DiskHangs);
        match action {
            Action::Send(to, _) if self.is_cut(host, to) && self.cuts_reset => {
                self.tell(host, Input::Gone(to))
            }
            Action::Send(to, _) if self.is_cut(host, to) || self.random.chance(self.loss) => {}
            Action::Send(to, sent)
                if self.miss_rosters.contains(&to) && format!("{sent:?}").contains("body: Roster") => {}
            Action::Send(to, _) if !self.use_link(host, to) => {}
            Action::Send(to, _) if self.process(to).is_none() => self.tell(host, Input::Gone(to)),
            Action::Send(to, message) => {
                if self.has_tables {
                    let (bytes, sent) =
                        (postcard::to_stdvec(&message).unwrap().len(), self.sent.entry(host).or_default());
                    (self.largest_message, *sent) =
                        (self.largest_message.max(bytes), (sent.0 + 1, sent.1 + bytes));
                }
                let arrival = arrival.max(self.dials.open(self.now, [host, to])) + self.wait_to_send(host);
                self.in_flight.push((arrival, to, Event::Input(Input::Message(host, message))))
            }
            Action::ListDisk(epoch) => {
                self.promises.note_view_change(epoch);
                self.queue(host, DiskTask::List(epoch, false));
            }
            Action::Adopt(_) => {}
            Action::ListStore(epoch, _) => self.queue(host, DiskTask::List(epoch, true)),
            Action::MarkStore(mark) => self.queue(host, DiskTask::Mark(mark)),
            Action::Start(plan, patience) => self.start_workers(host, plan, patience),
            Action::Stop => self.process(host).unwrap().epoch = None,
            Action::Checkpoint => {
                self.progress.get_mut(&plan.unwrap().epoch).unwrap().is_checkpoint_wanted = true
            }
            Action::Record(commit) => self.queue(host, DiskTask::Record(commit, is_shared)),
            Action::Prune(retention) => {
                self.queue(host, DiskTask::Prune(retention, plan.filter(|_| is_shared)))
            }
            Action::Copy(batch) => self.begin_copying(host, batch),
            Action::Propose(id, proposal, timeout) => {
                self.in_flight.push((arrival, host, Event::Etcd(id, proposal, timeout)))
            }
            Action::Remember(note) => self.queue(host, DiskTask::Remember(note)),
            Action::Fetch(..) if !has_disk => {}
            Action::Fetch(_, bytes) => match self.fetch_time.filter(|_| !self.random.chance(self.loss)) {
                Some(time) => self.deliver_after(time, host, Input::Published(bytes)),
                None => self.tell(host, Input::FetchFailed),
            },
            Action::AnnounceOrDrop(..) if is_unheard => self.tell(host, Input::Announced(true)),
            Action::AnnounceOrDrop(line, within) => self.print_within(host, line, within),
            Action::Announce(Announcement::Commit(_) | Announcement::Resumed(_)) if is_unheard => {}
            Action::Announce(Announcement::Commit(commit)) => {
                // A launcher is sent it.
                self.largest_message = self.largest_message.max(postcard::to_stdvec(&commit).unwrap().len());
                let machine = &mut self.machines[host.index()];
                if machine.backup.commits.is_empty() || self.random.chance(0.02) {
                    machine.backup = machine.disk.clone();
                }
                self.promises.check_commit(&commit, has_etcd);
                self.promises.check_commit_line(self.now, host, &commit, self.setup.until);
                self.record_in_launcher(commit.time());
            }
            Action::Announce(line) => self.promises.check_line(host, plan.map(|plan| plan.epoch), line),
            Action::End(Ending::Published(bytes)) => self.machines[host.index()].disk.published = Some(bytes),
            Action::End(Ending::Reached(commit)) => {
                assert_eq!(
                    Some(commit.time()),
                    self.setup.until.map(|until| until.max(self.promises.announced))
                );
                self.promises.has_stopped = true;
            }
            Action::End(Ending::Failed(why) | Ending::Refused(why)) => self.failures.push(why),
            Action::End(ending @ (Ending::Left(_) | Ending::Preempted(_))) => {
                self.departures.push((host, ending))
            }
            Action::Exit => {
                self.machines[host.index()].disk_delay = Duration::ZERO;
                self.machines[host.index()].listing_delay = Duration::ZERO;
                self.machines[host.index()].hangs_on_records = false;
                while has_disk && !self.process(host).unwrap().disk_queue.is_empty() {
                    self.use_disk(host);
                }
                self.machines[host.index()].process = None;
            }
        }
    }
}
