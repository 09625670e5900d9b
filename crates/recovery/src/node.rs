//! One host's state machine. It follows the leader with the latest term, and leads if it hears of none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::{EpochId, PieceLocation};

use crate::context::Context;
use crate::laggards::Laggards;
use crate::leader::Leader;
use crate::message::{Activity, Body, Claim, Heartbeat, Orders, Reach, Signal, Stage};
use crate::outbox::Outbox;
use crate::participant::Participant;
use crate::past::Knowledge;
use crate::pauses::Pauses;
use crate::reach::Candidate;
use crate::shutdown::Shutdown;
use crate::sickness::eviction::Penalty;
use crate::silence::SilenceDetector;
use crate::{
    Action, Config, Ending, HostId, Input, Message, Plan, ProcessorTimes, Roster, succession, timeouts,
};

/// One host's part in the protocol.
pub struct Node {
    config: Config,
    participant: Participant,
    silence: SilenceDetector,
    laggards: Laggards,
    role: Role,
    leaders: BTreeMap<HostId, Candidate>,
    /// The hosts that claimed to lead when this host's leader was quarantined, with its claim, and until when they are
    /// passed over unless they have a greater one. They could not hear it, so they may well be sick too, and they don't
    /// know which hosts it has left out.
    passed_over: BTreeMap<HostId, (Claim, Duration)>,
    /// The time for which this host has been running. It leaves out the host's own pauses, so that they are not taken
    /// for timeouts of its peers.
    now: Duration,
    pauses: Pauses,
    /// How much longer than a tick it has said that it may sleep.
    excused: Duration,
    next_heartbeat: Duration,
    /// Until then, a leader only takes note of its inputs.
    next_step: Duration,
    /// When it was told to leave.
    leaving_since: Option<Duration>,
    /// The number of the last message from each incarnation of each host.
    last_messages: BTreeMap<(HostId, u64), u64>,
    /// The processor time that each of those has used, as far as this host has heard.
    used: ProcessorTimes,
    /// The first host that was heard of with each [`Config::machine_id`].
    machines: BTreeMap<u64, HostId>,
    /// The incarnations that this host has tried to fetch the files from. Each is tried once, or two hosts
    /// without the files would keep each other up for ever.
    sources_tried: BTreeSet<u64>,
    /// Its [standings](Self::standings) when the run ended. Those hosts rely on it to hear of that.
    last_standings: Vec<(HostId, bool)>,
    out: Outbox,
}

enum Role {
    /// It has heard no leader since this time, and so many hosts have their [turns](succession) before it.
    Waiting(Duration, u32),
    /// With what it last told that leader.
    Following(HostId, Option<Box<(Activity, Knowledge)>>),
    /// With what it last told its followers.
    Leading(Box<(Leader, Orders)>),
    /// It gets the run's files from this host, and only then tells its followers of the ending.
    Fetching(HostId),
    Finished(Shutdown),
    Exited,
}

impl Role {
    fn waiting(now: Duration, participant: &Participant, config: &Config) -> Self {
        let order = succession::order(config, &participant.evictions);
        Self::Waiting(now, order.into_iter().take_while(|&host| host != config.me).count() as u32)
    }
}

impl Node {
    /// A host that has just started. Its clock reads zero.
    pub fn new(config: Config) -> Self {
        let guest =
            config.guests.get(&config.me).map(|address| (config.locations[&config.me], address.clone()));
        let mut out = Outbox {
            incarnation: config.incarnation,
            roster: config.roster.version,
            guest,
            ..Outbox::default()
        };
        let (mut participant, now) = (Participant::new(&config), Duration::ZERO);
        participant.list_disk(now, EpochId::default(), &mut out);
        // Host 0 is expected to lead, so that a run starts without waiting for a heartbeat.
        let leaders = (config.me != HostId(0) && config.is_voter(config.me))
            .then_some((HostId(0), Candidate::default()))
            .into_iter()
            .collect();
        let (role, last_messages, sources_tried) =
            (Role::waiting(now, &participant, &config), BTreeMap::new(), BTreeSet::new());
        Self {
            used: config.processor_times.clone(),
            machines: config.machine_id.map(|id| (id, config.me)).into_iter().collect(),
            config,
            participant,
            role,
            leaders,
            passed_over: BTreeMap::new(),
            silence: SilenceDetector::default(),
            laggards: Laggards::default(),
            next_step: now,
            leaving_since: None,
            now,
            pauses: Pauses::default(),
            excused: Duration::ZERO,
            next_heartbeat: now,
            last_messages,
            sources_tried,
            last_standings: Vec::new(),
            out,
        }
    }

    /// A host that has started on a finished run. It stays a moment, for others who don't know.
    pub fn finished(config: Config, published: Vec<u8>) -> Self {
        let stay = timeouts::suspicion(config.size) * 2 * u32::from(config.host_count() > 1);
        Self { role: Role::Finished(Shutdown::new(Ending::Published(published), stay)), ..Self::new(config) }
    }

    /// How long ago the first host started, of all that this one has heard of, at first hand or not.
    /// Only spans of time are passed on, so no clock needs to be right.
    pub fn age(&self) -> Duration {
        self.out.age
    }

    /// Whether most of the listed hosts follow this one, if it leads.
    pub fn leads_most_hosts(&self) -> Option<bool> {
        let Role::Leading(leading) = &self.role else { return None };
        Some(self.config.are_most(leading.0.followers.keys().copied()))
    }

    /// The hosts that follow this one and have no work in the plan, each with whether it is left out as slow or sick.
    /// Those that are not would stand in for any that fails.
    pub fn idle_hosts(&self, plan: &Plan) -> Vec<(HostId, bool)> {
        self.standings()
            .into_iter()
            .filter(|&(host, _)| plan.member(host).is_none_or(|it| it.workers == 0))
            .collect()
    }

    /// Where the rows are that an epoch has inherited, if this host leads it. They may have been copied since it was planned.
    pub fn inherited_rows(&self, epoch: EpochId) -> Option<Vec<PieceLocation>> {
        let Role::Leading(leading) = &self.role else { return None };
        leading.0.inherited_rows(epoch)
    }

    /// The processor time that hosts have told this one of, except for those that work in the plan.
    pub fn used_without_work(&self, plan: &Plan) -> Duration {
        let works = |&(host, incarnation): &(HostId, u64)| {
            plan.member(host).is_some_and(|it| it.workers > 0 && it.incarnation == incarnation)
        };
        let idle = self.used.iter().filter(|(host, _)| !works(host));
        idle.fold(Duration::ZERO, |sum, (_, &used)| sum.saturating_add(used))
    }

    /// The hosts that follow this one, or did when the run ended, each with whether it is left out.
    fn standings(&self) -> Vec<(HostId, bool)> {
        let Role::Leading(leading) = &self.role else { return self.last_standings.clone() };
        leading.0.followers.keys().map(|&host| (host, leading.0.evictions.contains(host))).collect()
    }

    /// Whether the run is over, and a guest has yet to hear of that from this host, or to fetch the files.
    pub fn awaits_guest(&self) -> bool {
        let Role::Finished(shutdown) = &self.role else { return false };
        self.config.guests.keys().any(|guest| shutdown.awaited.contains(guest))
    }

    /// Whether this host knows that its start has read the run's authority.
    pub fn has_read_authority(&self) -> bool {
        self.participant.voter.knowledge.has_listened
    }

    /// Whether the leader is seeing this host off, so that others will take its work and its files over.
    pub fn is_handing_over(&self) -> bool {
        self.participant.evictions.is_leaving(self.config.me)
    }

    /// How many times as long as usual this host is to wait for anything, since it or its leader is short of cores.
    pub fn crowding(&self) -> u32 {
        self.participant.crowding.with_leader()
    }

    /// For how long it needs no tick, if that is longer than usual. A host that does not lead has nothing to do until a heartbeat is due, or its turn.
    pub fn may_sleep(&mut self) -> Option<Duration> {
        let due = match &self.role {
            Role::Following(leader, _) => {
                let heard = self.leaders.get(leader).map_or(Duration::ZERO, |its| its.heard);
                let due = self.next_heartbeat.min(heard + self.participant.suspicion(&self.config));
                self.silence.next_due().map_or(due, |next| next.min(due))
            }
            &Role::Waiting(since, ahead) if self.config.is_voter(self.config.me) => {
                self.next_heartbeat.min(since + self.succession_wait(ahead))
            }
            _ => self.now + timeouts::TICK * self.participant.crowding.own(),
        };
        self.excused = due.saturating_sub(self.now + timeouts::TICK);
        (!self.excused.is_zero()).then_some(timeouts::TICK + self.excused)
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.actions.pop_front()
    }

    /// Takes an input, at this reading of a monotonic clock.
    pub fn handle(&mut self, clock: Duration, input: Input) {
        let heartbeat = timeouts::heartbeat(self.config.size);
        let before = std::mem::replace(&mut self.out.lease.clock, clock);
        let excused = std::mem::take(&mut self.excused).min(clock - before);
        self.now += (clock - before).min(timeouts::QUICK_HEARTBEAT + excused);
        self.out.age = self.out.age.saturating_add(clock - before);
        self.participant.interruptions.keeps_pausing = self.pauses.note(before + excused, clock);
        self.participant.crowding.advance(clock);
        self.participant.interruptions.paused = clock - self.now;
        let is_tick = matches!(input, Input::Tick);
        match (input, &mut self.role) {
            (Input::PrepareToStop, _) => _ = self.participant.stopping_since.get_or_insert(self.now),
            (Input::CarryOn, _) => self.participant.stopping_since = None,
            (Input::NetworkMeasured(round_trip, hosts), _) => {
                (self.out.lease.round_trip, self.config.most_working) = (round_trip, hosts)
            }
            (Input::Leave, _) => self.leave(),
            (Input::Roster(roster), _) => self.adopt(roster),
            (Input::Message(from, message), _) => self.receive(from, message),
            // A message shows whether it has died, and among many hosts the next is far off.
            (Input::Closed(host), &mut Role::Following(leader, _))
                if host == leader && timeouts::are_many(self.config.size) =>
            {
                self.out.send(host, Body::Signal(Signal::Alive))
            }
            (Input::Gone(host), _) => {
                self.laggards.settle(host);
                self.give_up_on(host)
            }
            (Input::Published(bytes), _) => self.finish(Ending::Published(bytes)),
            (Input::FetchFailed, Role::Fetching(..)) => {
                (self.last_standings, self.role) =
                    (Vec::new(), Role::waiting(self.now, &self.participant, &self.config))
            }
            (
                input @ (Input::StoreListed(..) | Input::StoreMarked(..) | Input::Proposed(..)),
                Role::Leading(leading),
            ) => {
                let Self { now, participant, config, out, .. } = self;
                leading.0.handle(input, &mut Context { now: *now, me: participant, config, out });
            }
            (input, _) => self.participant.handle(self.now, input, &self.config, &mut self.out),
        }
        self.out.crowding = self.participant.crowding.level();
        let Self { now, participant, config, out, silence, .. } = self;
        let silent = silence.advance(&mut Context { now: *now, me: participant, config, out });
        silent.into_iter().for_each(|host| self.give_up_on(host));
        self.choose_leader();
        self.participant.crowding.leader =
            if let Role::Following(leader, _) = self.role { Some(leader) } else { None };
        let is_new = self.participant.has_nothing_to_hand_over();
        if self.leaving_since.is_some_and(|since| is_new || self.now - since >= timeouts::HAND_OVER) {
            self.finish(Ending::Left(is_new));
        }
        self.out.lease.length = self.participant.lease_length(&self.config);
        let is_beat = self.now >= self.next_heartbeat;
        if is_beat {
            self.next_heartbeat = self.now + self.participant.crowding.heartbeat_among(self.config.size);
            if let Role::Leading(_) = self.role {
                self.laggards.probe_removed(&self.config, &mut self.out);
            }
        }
        match &mut self.role {
            Role::Following(leader, told) => {
                let status = self.participant.status(self.now, &self.config);
                let news = Some(Box::new((status.activity.clone(), status.knowledge.clone())));
                if std::mem::replace(told, news) != *told || is_beat {
                    self.out.send(*leader, Body::Status(Box::new(status)));
                }
            }
            // A step takes time for each host, so among many it is not made at every message.
            Role::Leading(_) if is_beat || self.now >= self.next_step || is_tick => {
                self.next_step = self.now + (heartbeat - timeouts::QUICK_HEARTBEAT) / 100;
                self.lead(is_beat)
            }
            Role::Fetching(..) if self.participant.disk_silence >= timeouts::TABLE_CHUNK => {
                let why =
                    "the run is over, and other hosts have its files, but this host's disk does not answer";
                self.finish(Ending::Failed(why.into()));
            }
            // A host whose disk hangs must not keep the one that has the files from leaving.
            Role::Fetching(source) if is_beat && !self.participant.has_hung_disk() => {
                self.out.send(*source, Body::Fetching)
            }
            Role::Waiting(since, _)
                if !self.config.is_voter(self.config.me) && self.now - *since >= timeouts::GIVE_UP =>
            {
                self.finish(Ending::Failed(format!(
                    "no host of the run has answered for {} s",
                    timeouts::GIVE_UP.as_secs()
                )))
            }
            // No leader calls a host that is not listed, until it has heard of it.
            Role::Waiting(..) if !self.config.is_voter(self.config.me) && is_beat => {
                self.config.hosts().for_each(|host| self.out.send(host, Body::Heard))
            }
            Role::Finished(shutdown) if is_beat => shutdown.repeat(&mut self.out),
            _ => {}
        }
        if matches!(&self.role, Role::Finished(shutdown) if shutdown.is_over(self.now)) {
            self.role = Role::Exited;
            self.out.act(Action::Exit);
        }
    }

    fn leave(&mut self) {
        self.leaving_since.get_or_insert(self.now);
        self.participant.voter.knowledge.is_leaving = true;
    }

    /// Goes by this roster if it is a later one, whoever has sent it.
    fn adopt(&mut self, roster: Arc<Roster>) {
        if roster.version <= self.config.roster.version || !roster.is_well_formed() {
            return;
        }
        (self.out.roster, self.laggards) = (roster.version, Laggards::default());
        self.out.act(Action::Adopt(roster.clone()));
        self.config.adopt(roster);
        if !self.config.is_voter(self.config.me) && self.out.guest.is_none() {
            self.leave();
        }
        self.note_hosts_changed();
    }

    fn note_hosts_changed(&mut self) {
        if let Self { role: Role::Leading(leading), now, participant, config, out, .. } = self {
            leading.0.note_hosts_changed(&mut Context { now: *now, me: participant, config, out });
        }
    }

    fn give_up_on(&mut self, host: HostId) {
        match &mut self.role {
            Role::Leading(leading) => _ = leading.0.followers.remove(&host),
            Role::Finished(shutdown) => _ = shutdown.awaited.remove(&host),
            // Host 0 may only be a moment later in starting.
            _ => _ = self.leaders.extract_if(host..=host, |_, its| !its.heard.is_zero()).count(),
        }
    }

    fn receive(
        &mut self,
        from: HostId,
        Message { incarnation, number, age, times, crowding, roster, guest, body }: Message,
    ) {
        if let Body::Roster(roster) = &body {
            self.adopt(roster.clone());
        }
        self.laggards.note(self.now, from, roster, &self.config, &mut self.out);
        if let Some((location, address)) = guest {
            self.config.locations.entry(from).or_insert(location);
            self.config.guests.insert(from, address);
        } else if !self.config.locations.contains_key(&from) {
            // Any answer shows it that this host lacks its roster.
            if roster > self.config.roster.version {
                self.out.send(from, Body::Signal(Signal::Alive));
            }
            return;
        }
        // A guest may be left over from an earlier start.
        if !self.config.guests.contains_key(&from) {
            self.out.age = self.out.age.max(age);
        }
        let last = self.last_messages.entry((from, incarnation)).or_default();
        if std::mem::replace(last, number.max(*last)) >= number {
            return;
        }
        self.silence.note_message(self.now, from);
        self.participant.crowding.note_message(from, crowding);
        if !matches!(body, Body::Signal(_) | Body::Relayed(..)) {
            self.out.lease.note_message(from, incarnation, times);
        }
        if let (Body::Status(status), Role::Leading(_)) = (&body, &self.role)
            && let Some(first) = status.machine_id.map(|id| *self.machines.entry(id).or_insert(from))
            && first != from
            && self.config.join_machines([first, from])
        {
            self.out.notice(format!("{first} and {from} are on one machine, which counts once"));
            self.note_hosts_changed();
        }
        match (body, &mut self.role) {
            (Body::Signal(Signal::Probe), _) => self.out.send(from, Body::Signal(Signal::Alive)),
            (_, Role::Exited | Role::Fetching(..)) => {}
            (body, Role::Finished(shutdown)) => shutdown.receive(self.now, from, body, &mut self.out),
            (Body::Finished(Ending::Published(bytes)), _) if self.sources_tried.insert(incarnation) => {
                self.participant.stand_down(&self.config, &mut self.out);
                self.out.act(Action::Fetch(from, bytes));
                (self.last_standings, self.role) = (self.standings(), Role::Fetching(from));
            }
            (Body::Finished(ending), role) => {
                // A failure counts only if this host's own leader reports it. Hosts in another partition may fail while
                // these go on.
                let is_from_leader = matches!(role, Role::Following(leader, _) if *leader == from);
                self.out.send(from, Body::Goodbye);
                let applies = match ending {
                    Ending::Reached(_) => true,
                    Ending::Failed(_) | Ending::Refused(_) | Ending::Preempted(_) => is_from_leader,
                    Ending::Left(has_handed_over) => {
                        has_handed_over && is_from_leader && self.leaving_since.is_some()
                    }
                    Ending::Published(_) => false,
                };
                if applies {
                    self.finish(ending);
                }
            }
            (Body::Heartbeat(heartbeat), _) => {
                self.used.insert((from, incarnation), heartbeat.used);
                self.receive_heartbeat(from, &heartbeat)
            }
            (Body::Status(status), Role::Leading(leading)) => {
                let (leader, orders) = &mut **leading;
                self.used.insert((from, incarnation), status.used);
                if leader.had_lost_touch((from, incarnation), &status) {
                    self.participant.crowding.note_false_alarm(self.out.lease.clock, from);
                }
                if leader.note_status(self.now, from, incarnation, *status, &self.config) {
                    self.out.send(
                        from,
                        Body::Heartbeat(Box::new(leader.heartbeat(orders.clone(), from, &self.config))),
                    );
                }
            }
            (Body::Relayed(epoch, thing), _) => self.participant.take_relayed(epoch, thing, &mut self.out),
            (Body::Heard, Role::Leading(leading)) => leading.0.answers.note(self.now, from),
            (Body::Signal(Signal::Silent(host)), _)
                if host != self.config.me && self.config.locations.contains_key(&host) =>
            {
                self.silence.probe(self.now, host)
            }
            (
                Body::Status(_)
                | Body::Roster(_)
                | Body::Signal(_)
                | Body::Heard
                | Body::Fetching
                | Body::Goodbye,
                _,
            ) => {}
        }
    }

    fn receive_heartbeat(&mut self, from: HostId, heartbeat: &Heartbeat) {
        let orders = &heartbeat.orders;
        self.participant.term = self.participant.term.max(orders.claim.term.map_or(0, |term| term.number));
        self.leaders.entry(from).or_default().note(self.now, heartbeat);
        self.choose_leader();
        if let Role::Leading(leading) = &mut self.role {
            leading.0.followers.remove(&from);
            // A leader that is not listed gets no regular heartbeats.
            let is_unaware = leading.0.calls.call(from) || !self.config.is_voter(from);
            leading.0.to_tell.extend(is_unaware.then_some(from));
        }
        if matches!(self.role, Role::Following(leader, _) if leader == from) {
            self.config.size = heartbeat.size;
            self.participant.has_lease = self.out.lease.is_granted_by_leader(from, &self.config);
            self.participant.obey(self.now, heartbeat, &self.config, &mut self.out);
            self.participant.voter.probe_etcd(self.now, orders, &mut self.out);
            if orders.penalty == Some(Penalty::Quarantined) && orders.stage == Stage::ViewChange {
                let until = self.now + self.participant.suspicion(&self.config) * timeouts::LINK_FACTOR * 2;
                self.passed_over.extend(self.leaders.keys().map(|&host| (host, (orders.claim, until))));
            }
        } else {
            self.out.send(from, Body::Heard);
        }
        if orders.penalty.is_some() && orders.stage == Stage::ViewChange {
            self.leaders.remove(&from);
        }
    }

    /// Follows the leader with the greatest claim, and of several with the same, the first. One that
    /// [reaches](crate::reach) too few hosts may be passed over.
    fn choose_leader(&mut self) {
        let (now, me, suspicion) = (self.now, self.config.me, self.participant.suspicion(&self.config));
        self.leaders
            .retain(|&host, its| !self.participant.is_silent(host, now, its.heard.min(now), suspicion));
        let own_reach =
            if let Role::Leading(leading) = &self.role { leading.0.answers.reach } else { Reach::Unsettled };
        let has_any_enough =
            own_reach == Reach::Enough || self.leaders.values().any(|its| its.reach == Reach::Enough);
        let is_eligible = |reach, is_deaf| reach != Reach::TooFew || !(has_any_enough || is_deaf);
        // Hosts that keep restarting may take turns to lead, so one that has seen many view changes in vain steps in.
        let steps_in = self.participant.is_most_stretched() && !self.participant.evictions.contains(me);
        self.passed_over.retain(|_, &mut (_, until)| now < until);
        let eligible = self.leaders.iter().filter(|(host, its)| {
            self.passed_over.get(host).is_none_or(|&(claim, _)| its.claim > claim)
                && is_eligible(its.reach, its.is_deaf_for(suspicion))
                && !(steps_in && its.claim == Claim::default())
        });
        let best = eligible.map(|(&host, its)| (its.claim, Reverse(host))).max();
        self.role = match (&self.role, best) {
            (Role::Fetching(..) | Role::Finished(_) | Role::Exited, _) => return,
            (Role::Leading(leading), _)
                if is_eligible(own_reach, false)
                    && Some((leading.0.claim(&self.config), Reverse(me))) > best =>
            {
                return;
            }
            (Role::Following(leader, _), Some((_, Reverse(best)))) if *leader == best => return,
            (_, Some((_, Reverse(best)))) => Role::Following(best, None),
            (&Role::Waiting(since, ahead), None)
                if !self.config.is_voter(me) || now - since < self.succession_wait(ahead) =>
            {
                return;
            }
            (Role::Waiting(..), None) => {
                let mut cx = Context { now, me: &self.participant, config: &self.config, out: &mut self.out };
                Role::Leading(Box::new((Leader::new(&mut cx), Orders::default())))
            }
            (_, None) => Role::waiting(now, &self.participant, &self.config),
        };
        tracing::info!(leader = ?best.map(|(_, Reverse(host))| host), leads = matches!(self.role, Role::Leading(_)), "new leader");
        self.participant.stand_down(&self.config, &mut self.out);
        self.participant.voter.knowledge.reaches_etcd = false;
        self.participant.interruptions.changes_of_leader += 1;
        self.next_heartbeat = now;
    }

    /// How long this host waits for others to lead, if so many have their turns before it.
    fn succession_wait(&self, ahead: u32) -> Duration {
        // The others may not have heard that this host has resigned, and must have time to miss it.
        let has_penalty = self.participant.evictions.contains(self.config.me);
        // Any host that the launcher hears is a better leader.
        let is_unheard = self.config.is_launched
            && self.participant.login.is_lost(self.now, self.config.size, self.crowding());
        timeouts::SUCCESSION * ahead * self.participant.crowding.own()
            + self.participant.suspicion(&self.config) * (2 * u32::from(has_penalty) + u32::from(is_unheard))
    }

    /// Lets the leader and this host's own participant answer each other, until neither has anything new.
    fn lead(&mut self, mut is_beat: bool) {
        let Self { role: Role::Leading(leading), participant, config, out, now, silence, .. } = self else {
            return;
        };
        let (leader, sent) = &mut **leading;
        loop {
            let status = participant.status(*now, config);
            let told = (status.activity.clone(), status.knowledge.synced);
            leader.note_status(*now, config.me, config.incarnation, status, config);
            config.size = leader.size(config);
            let step = leader.advance(&mut Context { now: *now, me: participant, config, out });
            participant.has_lease = leader.has_lease(&out.lease, config);
            leader.overdue.drain(..).for_each(|host| silence.probe(*now, host));
            let mut orders = leader.orders(*now, config);
            orders.may_print &= participant.has_lease;
            if !leader.awaits_lines() {
                sent.may_print = orders.may_print;
            }
            let is_news = std::mem::replace(sent, orders) != *sent;
            // Hosts that don't follow yet hear only the regular heartbeats.
            let asking = std::mem::take(&mut leader.to_tell);
            let is_due = |host: &HostId| {
                is_beat && leader.calls.is_called(*host)
                    || is_news && leader.followers.contains_key(host)
                    || asking.contains(host)
            };
            let heard = leader.answers.hosts().chain(asking.iter().copied());
            let unlisted = BTreeSet::from_iter(heard.filter(|&host| !config.is_voter(host)));
            for host in config.hosts().chain(unlisted).filter(|host| *host != config.me).filter(is_due) {
                out.send(host, Body::Heartbeat(Box::new(leader.heartbeat(sent.clone(), host, config))));
            }
            participant.obey(*now, &leader.heartbeat(sent.clone(), config.me, config), config, out);
            if let Err(ending) = step {
                return self.finish(ending);
            } else if leader.has_resigned(config) {
                return self.role = Role::waiting(*now, participant, config);
            } else if !is_news
                && (participant.status(*now, config).activity, participant.voter.knowledge.synced) == told
            {
                return;
            }
            is_beat = false;
        }
    }

    fn finish(&mut self, ending: Ending) {
        match self.role {
            Role::Finished(_) | Role::Exited => return,
            Role::Fetching(source) => self.out.send(source, Body::Goodbye),
            _ => {}
        }
        let mut shutdown = Shutdown::new(ending.clone(), self.now);
        self.last_standings = self.standings();
        if !matches!(ending, Ending::Left(_)) {
            let others = self.last_standings.iter().filter(|&&(host, _)| host != self.config.me);
            others.for_each(|&(host, _)| shutdown.tell(self.now, host, &mut self.out));
        }
        if let Ending::Reached(commit) = &ending {
            self.participant.announce_last_commit(commit, &mut self.out);
        }
        self.out.act(Action::End(ending));
        self.participant.stand_down(&self.config, &mut self.out);
        self.role = Role::Finished(shutdown);
    }
}
