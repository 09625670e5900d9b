//! One host's state machine: a member, which follows a leader here or elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::election::{Canvass, strength};
use crate::leader::Leader;
use crate::member::Member;
use crate::message::{Message, Outbox, Status};
use crate::parting::Parting;
use crate::{Action, Config, Ending, HostId, Input, Letter};

/// One host's part in the protocol.
pub struct Node {
    config: Config,
    member: Member,
    role: Role,
    /// The time for which this host has been awake. A pause here is not silence elsewhere.
    now: Duration,
    clock: Duration,
    next_heartbeat: Duration,
    /// The number of the last letter from each incarnation of each host. A dead one's may still be on their way.
    last_letters: BTreeMap<(HostId, u64), u64>,
    /// The incarnations that have told of the ending. Each is heeded once, or one without the files would
    /// keep this host, and be kept by it, for ever.
    informants: BTreeSet<u64>,
    out: Outbox,
}

enum Role {
    Leading(Box<Leader>, Canvass),
    Following {
        leader: HostId,
        heard: Duration,
        told: Option<Status>,
    },
    /// It tells nobody of the ending before it has the files, since they may ask it for them.
    Collecting {
        informant: HostId,
        followers: Vec<HostId>,
    },
    Ended(Parting),
    Gone,
}

impl Node {
    /// A host that has just started. Its clock reads zero.
    pub fn new(config: Config) -> Self {
        let mut out = Outbox::new(config.incarnation);
        let now = Duration::ZERO;
        let role = Role::Leading(Box::new(Leader::new(now, &mut out)), Canvass::new(None));
        let (member, last_letters, informants) = Default::default();
        Self { config, member, role, now, clock: now, next_heartbeat: now, last_letters, informants, out }
    }

    /// A host that has started on a finished run. It stays a moment, for others who don't know.
    pub fn finished(config: Config, published: Vec<u8>) -> Self {
        let until = if config.hosts() > 1 { config.timing.silence } else { Duration::ZERO };
        Self { role: Role::Ended(Parting::new(Ending::Published(published), until)), ..Self::new(config) }
    }

    /// How long ago the first host started, of all that this one has heard of, at first hand or not.
    /// Only spans of time are passed on, so no clock needs to be right.
    pub fn age(&self) -> Duration {
        self.out.age
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.actions.pop_front()
    }

    /// Takes an input, at this reading of a monotonic clock.
    pub fn handle(&mut self, clock: Duration, input: Input) {
        self.now += (clock - self.clock).min(self.config.timing.heartbeat);
        self.out.age = self.out.age.saturating_add(clock - self.clock);
        self.clock = clock;
        match (input, &mut self.role) {
            (Input::Tick, _) => {}
            (Input::Hurry, _) => {
                self.config.checkpoint_every = self.config.checkpoint_every.min(self.config.timing.heartbeat)
            }
            (Input::Letter(from, letter), _) => self.read(from, letter),
            (Input::Gone(host), Role::Leading(leader, _)) => leader.followers.forget(host),
            (Input::Gone(host), Role::Following { leader, .. }) if host == *leader => self.lead(Some(host)),
            (Input::Gone(host), Role::Ended(parting)) => parting.forget(host),
            (Input::Published(bytes), _) => self.end(Ending::Published(bytes)),
            (Input::EmptyHanded, &mut Role::Collecting { informant, .. }) => self.lead(Some(informant)),
            (
                input @ (Input::Surveyed(..) | Input::Storing(_) | Input::Registered(..)),
                Role::Leading(leader, _),
            ) => {
                leader.learn(self.now, input, &self.config, &mut self.out);
            }
            (input, _) => self.member.learn(input, &self.config),
        }
        let beat = self.now >= self.next_heartbeat;
        if beat {
            self.next_heartbeat = self.now + self.config.timing.heartbeat;
        }
        self.go_on_following(beat);
        self.go_on_leading(beat);
        self.go_on_ending(beat);
    }

    fn read(&mut self, from: HostId, Letter { incarnation, number, age, message }: Letter) {
        self.out.age = self.out.age.max(age);
        let last = self.last_letters.entry((from, incarnation)).or_default();
        if *last >= number || !message.makes_sense(&self.config) {
            return;
        }
        *last = number;
        let Self { config, out, now, .. } = self;
        match (message, &mut self.role) {
            (_, Role::Gone | Role::Collecting { .. }) => {}
            (message, Role::Ended(parting)) => parting.read(*now, from, message, &config.timing, out),
            (Message::Over(Ending::Published(bytes)), _) => match self.informants.insert(incarnation) {
                true => self.collect(from, bytes),
                false => out.send(from, Message::Farewell),
            },
            // Another group's failure need not be this one's.
            (Message::Over(Ending::Failed(_)), Role::Leading(..)) => {}
            (Message::Over(ending), _) => {
                out.send(from, Message::Farewell);
                self.end(ending);
            }

            (Message::Hail { has_majority }, Role::Leading(leader, _)) => {
                leader.followers.forget(from);
                let mine = leader.followers.are_a_majority(config);
                if strength(from, has_majority) > strength(config.me, mine) {
                    let others = leader.followers.hosts().filter(|&host| host != config.me);
                    others.for_each(|host| out.send(host, Message::Try(from)));
                    self.member.stand_down(out);
                    self.role = Role::Following { leader: from, heard: *now, told: None };
                } else {
                    out.send(from, Message::Hail { has_majority: mine });
                }
            }
            (Message::Try(other), Role::Leading(leader, _)) => {
                if other != config.me && other.index() < config.hosts() {
                    out.send(other, Message::Hail { has_majority: leader.followers.are_a_majority(config) });
                }
            }
            (Message::Status(status), Role::Leading(leader, _)) => {
                if leader.followers.hear(*now, from, incarnation, status) {
                    out.send(from, Message::Orders(Box::new(leader.orders(from))));
                }
            }

            (Message::Orders(orders), Role::Following { leader, heard, .. }) if from == *leader => {
                *heard = *now;
                self.member.obey(*orders, config, out);
            }
            (Message::Try(other), Role::Following { leader, .. }) if from == *leader => {
                self.member.stand_down(out);
                self.role = Role::Following { leader: other, heard: *now, told: None };
                if other == config.me || other.index() >= config.hosts() {
                    self.lead(None);
                }
            }
            (Message::Succeed(legacy), Role::Following { leader, .. }) if from == *leader => {
                self.member.stand_down(out);
                self.role =
                    Role::Leading(Box::new(Leader::succeed(*now, &legacy, out)), Canvass::new(Some(from)));
            }
            (Message::Hail { .. } | Message::Status(_), Role::Following { leader, .. }) => {
                out.send(from, Message::Try(*leader));
            }
            (Message::Orders(_) | Message::Try(_) | Message::Succeed(_), _) => {}
            (Message::Collecting | Message::Farewell, _) => {}
        }
    }

    fn lead(&mut self, lost: Option<HostId>) {
        self.member.lose_leader(&mut self.out);
        self.role = Role::Leading(Box::new(Leader::new(self.now, &mut self.out)), Canvass::new(lost));
    }

    fn go_on_following(&mut self, beat: bool) {
        let Role::Following { leader, heard, told } = &mut self.role else { return };
        let leader = *leader;
        if self.now - *heard >= self.member.silence(&self.config) {
            return self.lead(Some(leader));
        }
        let status = self.member.status();
        if told.replace(status.gist()) != *told || beat {
            self.out.send(leader, Message::Status(status));
        }
    }

    fn go_on_leading(&mut self, mut beat: bool) {
        let Self { role: Role::Leading(leader, canvass), member, config, out, now, .. } = self else {
            return;
        };
        leader.forget_the_silent(*now, member.silence(config), out);
        loop {
            let status = member.status();
            leader.followers.hear(*now, config.me, config.incarnation, status.clone());
            let ending = leader.advance(*now, config, out);
            let has_news = std::mem::take(&mut leader.has_news);
            if has_news || std::mem::take(&mut beat) {
                for host in leader.followers.hosts().filter(|&host| host != config.me) {
                    out.send(host, Message::Orders(Box::new(leader.orders(host))));
                }
            }
            member.obey(leader.orders(config.me), config, out);
            if let Some(ending) = ending {
                return self.end(ending);
            }
            if let Some((heir, legacy)) = leader.heir(config) {
                out.send(heir, Message::Succeed(legacy));
                let others = leader.followers.hosts().filter(|host| ![heir, config.me].contains(host));
                others.for_each(|host| out.send(host, Message::Try(heir)));
                self.role = Role::Following { leader: heir, heard: *now, told: None };
                return;
            }
            if !has_news && member.status() == status {
                break;
            }
        }
        let has_majority = leader.followers.are_a_majority(config);
        for host in canvass.targets(*now, config, |host| leader.followers.get(host).is_some()) {
            out.send(host, Message::Hail { has_majority });
        }
    }

    /// The other hosts that look to this one.
    fn followers(&self) -> Vec<HostId> {
        match &self.role {
            Role::Leading(leader, _) => {
                leader.followers.hosts().filter(|&host| host != self.config.me).collect()
            }
            Role::Collecting { followers, .. } => followers.clone(),
            _ => Vec::new(),
        }
    }

    fn collect(&mut self, informant: HostId, bytes: Vec<u8>) {
        self.member.stand_down(&mut self.out);
        self.out.act(Action::Collect(informant, bytes));
        self.role = Role::Collecting { informant, followers: self.followers() };
    }

    fn end(&mut self, ending: Ending) {
        match self.role {
            Role::Ended(_) | Role::Gone => return,
            Role::Collecting { informant, .. } => self.out.send(informant, Message::Farewell),
            Role::Leading(..) | Role::Following { .. } => {}
        }
        let mut parting = Parting::new(ending.clone(), self.now);
        for host in self.followers() {
            parting.tell(self.now, host, &self.config.timing, &mut self.out);
        }
        if let Ending::Reached(commit) = &ending {
            self.member.announce(commit.clone(), &mut self.out);
        }
        self.out.act(Action::End(ending));
        self.member.stand_down(&mut self.out);
        self.next_heartbeat = self.now + self.config.timing.heartbeat;
        self.role = Role::Ended(parting);
    }

    fn go_on_ending(&mut self, beat: bool) {
        match &self.role {
            Role::Collecting { informant, .. } if beat => self.out.send(*informant, Message::Collecting),
            Role::Ended(parting) if parting.is_over(self.now) => {
                self.role = Role::Gone;
                self.out.act(Action::Exit);
            }
            Role::Ended(parting) if beat => parting.repeat(&mut self.out),
            _ => {}
        }
    }
}
