//! Letters that decode, and yet can't be acted on. Like any others, they are simply lost.
//!
//! Hosts are trusted not to lie. This only keeps one host's garbage from crashing the rest.

use warpsim_model::Time;

use crate::message::{Duty, Message, Past, Status};
use crate::{Config, Council, HostId, Plan, Trouble};

impl Message {
    /// Whether it names only hosts that exist, and has no count that can't go up.
    pub(crate) fn makes_sense(&self, config: &Config) -> bool {
        match self {
            Self::Orders(orders) => {
                let plan = if let Duty::Work { plan, .. } = &orders.duty { plan.as_deref() } else { None };
                plan.is_none_or(|plan| can_work_in(plan, config)) && can_sit(&orders.council, config)
            }
            Self::Status(Status::Present(_, report)) => {
                report.workers > 0
                    && report.last_epoch.is_none_or(can_follow)
                    && can_sit(&report.council, config)
            }
            Self::Status(Status::Working(_, work)) => {
                !matches!(work.trouble, Some(Trouble::Runaway { time: Time::MAX, .. }))
            }
            Self::Succeed(legacy) => {
                legacy.working as usize <= config.hosts() && !legacy.resting.contains(&config.me)
            }
            _ => true,
        }
    }
}

fn can_work_in(plan: &Plan, config: &Config) -> bool {
    let members = plan.members.iter().map(|share| share.host);
    let parcels = plan.origin.iter().flat_map(|origin| &origin.parcels);
    let holders = parcels.flat_map(|(_, holders)| holders.iter().copied());
    let holders = holders.chain(plan.inherited_rows().iter().flat_map(|rows| rows.holders.iter().copied()));
    members.clone().is_sorted_by(|a, b| a < b)
        && exist(members.chain(holders).chain([plan.leader]), config)
        && plan.crews().any(|share| share.host == plan.leader)
        && plan
            .rank_of(config.me)
            .is_some_and(|rank| [0, config.workers].contains(&plan.members[rank].workers))
        && can_follow(Past::of(plan))
}

fn can_follow(past: Past) -> bool {
    past.epoch.0 < u64::MAX / 2 && past.recoveries.max(past.moves) < u32::MAX / 2
}

fn can_sit(council: &Option<Council>, config: &Config) -> bool {
    exist(council.iter().flat_map(|council| &council.seats).map(|seat| seat.host), config)
}

fn exist(mut hosts: impl Iterator<Item = HostId>, config: &Config) -> bool {
    hosts.all(|host| host.index() < config.hosts())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::message::Orders;
    use crate::{Action, Input, Letter, Node, Registry, Round, Stock, Timing};

    fn letter(incarnation: u64, number: u64, message: Message) -> Input {
        Input::Letter(HostId(0), Letter { incarnation, number, age: Duration::ZERO, message })
    }

    fn orders(duty: Duty) -> Message {
        Message::Orders(Box::new(Orders { round: Round(1), duty, settled: None, council: None }))
    }

    /// Host 1 of 3, once its leader has sent it a plan with these members.
    fn follower(members: &[u32], stock: Stock) -> Node {
        let plan = Plan::first_among(members.iter().map(|&host| (host, host)));
        let mut node = Node::new(Config {
            me: HostId(1),
            machines: (0..3).map(HostId).collect(),
            incarnation: 1,
            workers: 1,
            layout: Default::default(),
            registry: Registry::Site,
            shared_store: false,
            checkpoint_every: Duration::MAX,
            until: None,
            timing: Timing::for_hosts(3),
        });
        let inputs = [
            letter(7, 1, Message::Hail { has_majority: true }),
            letter(7, 2, orders(Duty::AnswerRollCall)),
            Input::Stock(plan.round, stock),
            letter(7, 3, orders(Duty::Work { plan: Some(plan.into()), roster: None, record: None })),
        ];
        inputs.into_iter().for_each(|input| node.handle(Duration::ZERO, input));
        node
    }

    fn starts_with(members: &[u32], stock: Stock) -> bool {
        let mut node = follower(members, stock);
        std::iter::from_fn(|| node.poll_action()).any(|action| matches!(action, Action::Start(..)))
    }

    #[test]
    fn a_plan_without_this_host_or_with_one_that_does_not_exist_is_dropped() {
        assert!(starts_with(&[0, 1, 2], Stock::default()));
        for members in [&[][..], &[0, 2], &[0, 1, 3], &[0, 1, 1]] {
            assert!(!starts_with(members, Stock::default()), "{members:?}");
        }
    }

    #[test]
    fn so_is_one_that_is_older_than_a_damaged_record_on_this_host() {
        assert!(!starts_with(&[0, 1, 2], Stock { recorded: Time(1), ..Stock::default() }));
    }

    #[test]
    fn so_is_an_overtaken_letter_even_after_one_from_its_senders_former_life() {
        let mut node = follower(&[0, 1, 2], Stock::default());
        node.handle(Duration::ZERO, letter(6, 9, Message::Farewell));
        node.handle(Duration::ZERO, letter(7, 2, orders(Duty::AnswerRollCall)));
        assert!(!std::iter::from_fn(|| node.poll_action()).any(|action| matches!(action, Action::Stop)));
    }
}
