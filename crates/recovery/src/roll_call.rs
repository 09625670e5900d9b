//! The roll call: when to stop waiting for more hosts, and what to plan with those present.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::message::{Outbox, Past, Report};
use crate::{Action, Config, Council, Entry, Epoch, HostId, Origin, Plan, Round, Share, Stock};

pub(crate) struct RollCall {
    pub round: Round,
    pub began: Duration,
    /// Whether it is called to move work, and not because of a failure.
    pub is_move: bool,
    survey: Survey,
    complained: bool,
}

/// What is known of the shared store.
enum Survey {
    NotAsked,
    Asked,
    Done(Stock),
}

/// The hosts that could work.
pub(crate) struct Attendance<'a> {
    pub reports: BTreeMap<HostId, &'a Arc<Report>>,
    /// How long it is since a host last arrived.
    pub quiet: Duration,
    /// What etcd held when it last refused an entry.
    pub registered: Option<&'a Entry>,
}

pub(crate) enum Decision {
    Wait,
    GiveUp(String),
    Go(Box<Plan>),
}

impl RollCall {
    pub fn new(now: Duration, out: &mut Outbox) -> Self {
        Self {
            round: Round(out.unique()),
            began: now,
            is_move: false,
            survey: Survey::NotAsked,
            complained: false,
        }
    }

    pub fn surveyed(&mut self, stock: Stock) {
        self.survey = Survey::Done(stock);
    }

    pub fn decide(
        &mut self,
        now: Duration,
        here: &Attendance,
        config: &Config,
        out: &mut Outbox,
    ) -> Decision {
        let (present, hosts, timing) = (here.reports.len(), config.hosts(), &config.timing);
        let waited = here.quiet.min(now - self.began);
        if !here.is_enough(waited, config) {
            if waited >= timing.give_up {
                return Decision::GiveUp(format!(
                    "only {present} of the {hosts} hosts could be reached in {} s; if the others have finished, \
                     the result is with them, and if not, see that they run and that their ports are open",
                    timing.give_up.as_secs()
                ));
            }
            if waited >= timing.grace && !std::mem::replace(&mut self.complained, true) {
                out.notice(format!("waiting for more hosts: {present} of {hosts} are here"));
            }
            return Decision::Wait;
        }

        let mut stocks: Vec<_> =
            here.reports.iter().map(|(&host, report)| (Some(host), &report.stock)).collect();
        if config.shared_store {
            if let Survey::NotAsked = self.survey {
                self.survey = Survey::Asked;
                out.act(Action::Survey(self.round));
            }
            let Survey::Done(stock) = &self.survey else { return Decision::Wait };
            stocks.push((None, stock));
        }
        let plan = self.plan(here, &stocks, config);
        // An absent host may be about to return with the missing parcel.
        if plan.lost().is_some() && present < hosts && now - self.began < timing.silence {
            return Decision::Wait;
        }
        Decision::Go(Box::new(plan))
    }

    fn plan(&self, here: &Attendance, stocks: &[(Option<HostId>, &Stock)], config: &Config) -> Plan {
        let (last, quorate) = (here.last_epoch(), here.is_quorum(config));
        let commits = stocks.iter().flat_map(|(_, stock)| stock.commits.iter());
        let latest = commits
            .chain(here.registered.and_then(|entry| entry.commit.as_ref()))
            .max_by_key(|commit| commit.time());
        let recorded = stocks.iter().map(|(_, stock)| stock.recorded).chain(latest.map(|last| last.time()));
        let epoch = last.map(|last| last.epoch).max(here.registered.map(|entry| entry.epoch));
        let share = |(&host, report): (&HostId, &&Arc<Report>)| Share {
            host,
            machine: config.machines[host.index()],
            workers: report.workers,
        };
        Plan {
            round: self.round,
            epoch: Epoch(epoch.unwrap_or_default().0 + 1),
            run: latest.map(|commit| commit.run).or(last.map(|last| last.run)).unwrap_or(self.round),
            leader: config.me,
            members: here.reports.iter().map(share).collect(),
            quorate,
            is_informed: quorate || here.caught_up() + config.majority() > config.hosts(),
            is_cold: here.is_cold() && !quorate,
            origin: Origin::latest_whole(stocks),
            latest: latest.cloned(),
            recorded: recorded.max().unwrap_or_default(),
            caution: None,
            recoveries: last
                .map_or(latest.is_some().into(), |last| last.recoveries + u32::from(!self.is_move)),
            moves: last.map_or(0, |last| last.moves + u32::from(self.is_move)),
            relieved: Vec::new(),
            profile: None,
        }
    }
}

impl Attendance<'_> {
    /// An announced commit was recorded by a majority, so any other majority knows of it, unless
    /// a disk was lost or replaced. So a host that has restarted counts only when all have, and
    /// then it takes more than a majority.
    fn is_quorum(&self, config: &Config) -> bool {
        let present = self.reports.len();
        present == config.hosts()
            || self.caught_up() >= config.majority()
            || self.is_cold() && present >= config.cold_quorum()
    }

    /// Whether to go on with these hosts, having `waited` in vain for more.
    fn is_enough(&self, waited: Duration, config: &Config) -> bool {
        let (present, last, timing) = (self.reports.len(), self.last_epoch(), &config.timing);
        if present == config.hosts() {
            true
        } else if self.caught_up() >= config.majority() {
            self.quiet >= timing.lull || last.is_some_and(|last| present + 1 >= last.members)
        } else if present >= config.majority() {
            waited >= timing.grace
        } else if last.is_some() {
            waited >= timing.patience
        } else {
            // Those who were in this run may have missed its end, and then nobody will come.
            self.reports.values().any(|report| report.stock.took_part()) && waited >= timing.solitude
        }
    }

    fn caught_up(&self) -> usize {
        self.reports.values().filter(|report| report.caught_up).count()
    }

    fn last_epoch(&self) -> Option<Past> {
        self.reports.values().filter_map(|report| report.last_epoch).max_by_key(|past| past.epoch)
    }

    fn is_cold(&self) -> bool {
        self.reports.values().all(|report| report.last_epoch.is_none_or(|past| past.is_cold))
    }

    /// A council that still has a majority of its members here.
    pub fn sitting_council(&self) -> Option<Council> {
        let councils = || self.reports.values().filter_map(|report| report.council.as_ref());
        let sitting = |council: &Council| councils().filter(|other| other.token == council.token).count();
        councils().find(|council| sitting(council) * 2 > council.seats.len()).cloned()
    }
}
