//! Hosts in network namespaces, cut off from each other in silence.

use serde_json::Value;

use crate::site::{Site, has_root};
use crate::wiring::Wiring;

fn commits_by(site: &Site, host: usize) -> usize {
    site.lines_by(host).iter().filter(|line| line["type"] == "commit").count()
}

#[test]
fn the_majority_goes_on_without_a_leader_that_is_cut_off_and_takes_it_back() {
    if !has_root() {
        return;
    }
    let mut site = Site::under_way(Wiring::namespaces(5));
    let minority = [site.leader(), (site.leader() + 1) % 5];
    site.survive(3, |site| site.wiring.partition(&minority, &site.wiring.all_but(&minority)));
    let before = minority.map(|host| commits_by(&site, host));
    (0..3).for_each(|_| site.await_commit());
    assert_eq!(minority.map(|host| commits_by(&site, host)), before);
    site.survive(5, |site| site.wiring.heal());
    site.finish();
}

#[test]
fn a_leader_that_is_deaf_and_a_follower_that_is_mute_are_left_out() {
    if !has_root() {
        return;
    }
    let mut site = Site::under_way(Wiring::namespaces(5));
    let (deaf, mute) = ([site.leader()], [(site.leader() + 2) % 5]);
    site.survive(4, |site| site.wiring.mute(&site.wiring.all_but(&deaf), &deaf));
    site.survive(3, |site| site.wiring.mute(&mute, &site.wiring.all_but(&mute)));
    site.survive(5, |site| site.wiring.heal());
    site.finish();
}

#[test]
fn commits_go_on_without_a_leader_that_is_cut_off_from_half_of_the_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::under_way(Wiring::namespaces(6));
    let (leader, half) = (site.leader(), [3, 4, 5].map(|place| (site.leader() + place) % 6));
    site.wiring.partition(&[leader], &half);
    (0..5).for_each(|_| site.await_commit());
    site.wiring.heal();
    site.finish();
}

#[test]
fn a_leader_that_has_gone_on_alone_claims_nothing_and_is_taken_back() {
    if !has_root() {
        return;
    }
    let mut site = Site::under_way(Wiring::namespaces(5));
    let deaf = [site.leader()];
    site.survive(4, |site| site.wiring.mute(&site.wiring.all_but(&deaf), &deaf));
    let is_alone = |line: &Value| line["hosts"].as_array().is_some_and(|hosts| hosts.len() == 1);
    site.wait_until("it goes on alone", |site| site.lines_by(deaf[0]).into_iter().find(is_alone));
    (0..5).for_each(|_| site.await_commit());
    let mut since = site.lines_by(deaf[0]).into_iter().skip_while(|line| !is_alone(line));
    assert!(since.all(|line| is_alone(&line)));
    site.survive(5, |site| site.wiring.heal());
    site.finish();
}

#[test]
fn two_followers_that_cannot_reach_each_other_do_not_stall_the_run() {
    if !has_root() {
        return;
    }
    let mut site = Site::under_way(Wiring::namespaces(4));
    let followers = site.wiring.all_but(&[site.leader()]);
    site.survive(3, |site| site.wiring.partition(&followers[..1], &followers[1..2]));
    site.finish();
}

#[test]
fn halves_that_never_meet_again_announce_nothing_and_publish_the_same_result() {
    if !has_root() {
        return;
    }
    let mut site = Site::under_way(Wiring::namespaces(4));
    site.wiring.partition(&[0, 2], &[1, 3]);
    site.await_epoch(2, |_| true);
    let before = site.committed();
    site.finish();
    assert!((0..4).all(|host| site.logged_start(host) >= before));
    assert_eq!(site.committed(), before);
}
