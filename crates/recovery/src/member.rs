//! A host's own part: it follows orders, and keeps its status up to date. The leader has one too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use warpsim_model::Time;

use crate::message::{Duty, Orders, Outbox, Past, Report, Settled, Status, Work};
use crate::relief::Lag;
use crate::{
    Action, Announcement, CheckpointId, Commit, Config, Council, HostId, Input, Pids, Plan, Registry, Round,
    Stock,
};

#[derive(Default)]
pub(crate) struct Member {
    state: State,
    /// Every commit that this host has recorded, or begun to.
    book: BTreeMap<CheckpointId, Commit>,
    /// The last commit's time, as its disk and its plans have had it. There is no record to copy if all are damaged.
    recorded: Time,
    caught_up: bool,
    last_epoch: Option<Past>,
    council: Option<Council>,
    councils_seen: BTreeSet<u64>,
    announced: Option<Time>,
    /// Leaders lost and epochs begun since the last commit.
    setbacks: u32,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    TakingStock(Round),
    Present(Round, Arc<Report>),
    Working(Box<Shift>),
}

struct Shift {
    plan: Arc<Plan>,
    work: Work,
    /// The time of the last checkpoint that was settled in this epoch.
    settled: Option<Time>,
}

impl Member {
    pub fn status(&self) -> Status {
        match &self.state {
            State::Idle | State::TakingStock(_) => Status::Idle,
            State::Present(round, report) => Status::Present(*round, report.clone()),
            State::Working(shift) => Status::Working(shift.plan.round, shift.work.clone()),
        }
    }

    /// How long to wait for a silent host. If machines are merely overloaded, a fixed wait would
    /// end every epoch before its first commit.
    pub fn silence(&self, config: &Config) -> Duration {
        config.timing.silence * self.setbacks.saturating_sub(1).clamp(1, 8)
    }

    pub fn stand_down(&mut self, out: &mut Outbox) {
        if let State::Working(_) = std::mem::take(&mut self.state) {
            out.act(Action::Stop);
        }
    }

    pub fn lose_leader(&mut self, out: &mut Outbox) {
        self.setbacks += u32::from(!matches!(self.state, State::Working(_)) && self.last_epoch.is_some());
        self.stand_down(out);
    }

    pub fn obey(&mut self, orders: Orders, config: &Config, out: &mut Outbox) {
        if let Some(council) = orders.council {
            self.take_seat(council, config, out);
        }
        if let Some(settled) = orders.settled {
            self.settle(settled, out);
        }
        match (orders.duty, &self.state) {
            (Duty::AnswerRollCall, State::TakingStock(round) | State::Present(round, _))
                if *round == orders.round => {}
            (Duty::AnswerRollCall, _) => {
                self.stand_down(out);
                self.state = State::TakingStock(orders.round);
                out.act(Action::TakeStock(orders.round));
            }
            (Duty::Work { plan: Some(plan), .. }, State::Present(round, _)) if *round == orders.round => {
                self.begin(plan, config, out);
            }
            (Duty::Work { roster, record, .. }, State::Working(shift))
                if shift.plan.round == orders.round =>
            {
                roster.into_iter().for_each(|roster| self.announce_start(roster, out));
                record.iter().for_each(|commit| self.record(commit, out));
            }
            (Duty::StandBy | Duty::Work { .. }, _) => self.stand_down(out),
        }
    }

    /// Takes note of what this host's disk and workers have done.
    pub fn learn(&mut self, input: Input, config: &Config) {
        match input {
            Input::Stock(round, stock) => self.answer_roll_call(round, stock, config),
            Input::Started(round, pids) => self.update(round, |work| work.pids = Some(pids)),
            Input::Loads(round, loads) => self.update(round, |work| work.loads = Some(loads)),
            Input::Starved(round, lost) => self.update(round, |work| work.lag = Lag::of(lost)),
            Input::Stored(id, totals, rows) => {
                self.update(id.round, |work| _ = work.stored.insert(id.time, (totals, rows)))
            }
            Input::Recorded(id) => self.update(id.round, |work| work.recorded = Some(id)),
            Input::Trouble(round, trouble) => {
                self.update(round, |work| _ = work.trouble.get_or_insert(trouble))
            }
            _ => {}
        }
    }

    fn update(&mut self, round: Round, change: impl FnOnce(&mut Work)) {
        if let State::Working(shift) = &mut self.state
            && shift.plan.round == round
        {
            change(&mut shift.work);
        }
    }

    fn answer_roll_call(&mut self, round: Round, mut stock: Stock, config: &Config) {
        if !matches!(self.state, State::TakingStock(asked) if asked == round) {
            return;
        }
        self.book.extend(stock.commits.iter().map(|commit| (commit.checkpoint, commit.clone())));
        // A long run has thousands of commits. Only the last, and those that can be loaded, matter.
        let mut wanted: BTreeSet<_> = stock.parcels.iter().map(|label| label.checkpoint).collect();
        wanted.extend(self.book.keys().next_back());
        stock.commits = wanted.iter().filter_map(|id| self.book.get(id)).cloned().collect();
        self.recorded = self.recorded.max(stock.recorded);
        stock.recorded = self.recorded;
        let report = Report {
            stock,
            workers: config.workers,
            caught_up: self.caught_up,
            last_epoch: self.last_epoch,
            ports: if let Registry::Own(ports) = config.registry { Some(ports) } else { None },
            council: self.council.clone(),
        };
        self.state = State::Present(round, Arc::new(report));
    }

    fn begin(&mut self, plan: Arc<Plan>, config: &Config, out: &mut Outbox) {
        // It may have served another leader since the report that this plan rests on.
        let latest = self.book.keys().next_back().map(|id| id.time);
        if latest > plan.latest.as_ref().map(|commit| commit.time()) || self.recorded > plan.recorded {
            return self.stand_down(out);
        }
        self.last_epoch = Some(Past::of(&plan));
        self.recorded = plan.recorded;
        self.caught_up |= plan.quorate;
        self.setbacks += 1;
        // Work starts first, so that the records count as this plan's.
        out.act(Action::Start(plan.clone(), self.silence(config) * 2));
        let origin = plan.origin.as_ref().map(|origin| &origin.commit);
        origin.into_iter().chain(&plan.latest).for_each(|commit| self.record(commit, out));
        self.state = State::Working(Box::new(Shift { settled: None, plan, work: Work::default() }));
    }

    fn announce_start(&mut self, roster: Arc<Vec<(HostId, Pids)>>, out: &mut Outbox) {
        let State::Working(shift) = &mut self.state else { return };
        if std::mem::replace(&mut shift.work.has_roster, true) {
            return;
        }
        let plan = &shift.plan;
        out.announce(Announcement::Started { leader: plan.leader, roster });
        if !plan.is_informed {
            out.notice(format!(
                "working from {}, though hosts that are away may know of later commits",
                plan.start()
            ));
        } else if let Some(lost) = plan.lost() {
            out.announce(Announcement::Recomputing { from: plan.start(), to: lost });
        } else if plan.origin.is_some() || plan.recoveries + plan.moves > 0 {
            out.announce(Announcement::Resumed(plan.start()));
        }
    }

    fn record(&mut self, commit: &Commit, out: &mut Outbox) {
        if self.book.insert(commit.checkpoint, commit.clone()).is_none() {
            out.act(Action::Record(commit.clone()));
        }
    }

    fn settle(&mut self, Settled { commit, announce, retention }: Settled, out: &mut Outbox) {
        let State::Working(shift) = &mut self.state else { return };
        let time = commit.time();
        if shift.plan.round != commit.checkpoint.round || Some(time) <= shift.settled {
            return;
        }
        if let Some(lost) = shift.plan.lost().filter(|&lost| shift.settled < Some(lost) && lost <= time)
            && shift.plan.is_informed
        {
            out.announce(Announcement::Resumed(lost));
        }
        shift.settled = Some(time);
        shift.work.stored.retain(|&stored, _| stored > time);
        self.setbacks = 0;
        self.record(&commit, out);
        if announce {
            self.announce(commit, out);
        }
        out.act(Action::Prune(retention));
    }

    pub fn announce(&mut self, commit: Commit, out: &mut Outbox) {
        if self.announced < Some(commit.time()) {
            self.announced = Some(commit.time());
            out.announce(Announcement::Commit(commit));
        }
    }

    fn take_seat(&mut self, council: Council, config: &Config, out: &mut Outbox) {
        if !self.councils_seen.insert(council.token) {
            return;
        }
        let seat = council.seats.iter().position(|seat| seat.incarnation == config.incarnation);
        if seat.is_some() || self.council.is_some() {
            self.council = seat.map(|_| council.clone());
            out.act(Action::Sit(seat.map(|seat| (council, seat))));
        }
    }
}
