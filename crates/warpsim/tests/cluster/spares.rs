//! Machines that a scenario can't use.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::files::json_in;
use crate::site::{Line, SCENARIO, Site, WARPSIM};
use crate::undisturbed;
use crate::wiring::Wiring;

fn working(site: &Site) -> BTreeSet<u64> {
    let roster = site.roster();
    roster["workers"].as_array().unwrap().iter().map(|worker| worker["host"].as_u64().unwrap()).collect()
}

#[test]
fn without_a_number_of_workers_machines_too_many_are_spares_and_stand_in_for_one_that_is_lost() {
    undisturbed::once(lose_one_of_ten_hosts);
}

fn lose_one_of_ten_hosts() -> bool {
    let mut site = Site::new(Wiring::loopback(10));
    site.workers = None;
    site.start_all();
    // A busy machine may make any host late or silent for a while.
    let workers_in = |line: &Value| line["workers"].as_array().map_or(0, Vec::len);
    site.wait_until("eight hosts work", |site| (working(site).len() == 8).then_some(()));
    let first = site.lines().into_iter().find(|(_, line)| line["type"] == "started").unwrap().1;
    let had_spares = first["hosts"].as_array().unwrap().len() > 8;
    assert!(!had_spares || site.stderr().contains("hosts get work"), "{}", site.stderr());

    let lost = working(&site).into_iter().find(|&host| host as usize != site.leader()).unwrap();
    site.survive(9, |site| site.destroy(lost as usize));
    site.wait_until("a spare stands in", |site| (working(site).len() == 8).then_some(()));
    site.finish();
    assert!(site.lines().iter().all(|(_, line)| line["type"] != "started" || workers_in(line) <= 8));
    let accounts = (0..10).filter_map(|host| json_in(&site.disk(host).join("run.json")));
    let account = accounts.into_iter().next().unwrap();
    let listed = |key: &str| serde_json::from_value::<BTreeSet<u64>>(account[key].clone()).unwrap();
    let (spares, relieved) = (listed("spare_hosts"), &listed("relieved_hosts") - &BTreeSet::from([lost]));
    assert!(spares.is_disjoint(&relieved) && !spares.contains(&lost), "{account}");
    let counts = [account["hosts"].as_u64().unwrap() as usize, spares.len(), relieved.len()];
    // Only a host that has dropped out of some epoch can be silent at the end, and so be in no list.
    let has_missed_one = |(_, line): &Line| {
        line["type"] == "started" && line["hosts"].as_array().unwrap().len() + relieved.len() < 9
    };
    assert!(counts.iter().sum::<usize>() <= 9, "{account}");
    if site.lines().iter().any(has_missed_one) {
        return undisturbed::void(&site.stderr());
    }
    assert_eq!(counts[..2], [8.min(9 - relieved.len()), 1_usize.saturating_sub(relieved.len())]);
    true
}

/// A run with only a few events in each round, and enough rounds for many minutes.
struct ThinRun {
    child: Child,
    _folder: TempDir,
}

impl ThinRun {
    fn start(flags: &[&str]) -> Self {
        crate::deadline::arm();
        let (folder, mut command) = (TempDir::new().unwrap(), Command::new(WARPSIM));
        command.args([
            "run",
            SCENARIO,
            "--json",
            "--set",
            "traffic.0.messages=100000",
            "--set",
            "traffic.0.load=0.002",
        ]);
        command.args(flags).arg("--out").arg(folder.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self { child: command.spawn().unwrap(), _folder: folder }
    }

    fn lines(&mut self) -> impl Iterator<Item = Value> + use<> {
        lines(self.child.stdout.take().unwrap()).map(|line| serde_json::from_str(&line).unwrap())
    }
}

impl Drop for ThinRun {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn lines(stream: impl Read) -> impl Iterator<Item = String> {
    BufReader::new(stream).lines().map(Result::unwrap)
}

#[test]
fn a_run_with_thin_rounds_moves_to_one_host_by_itself_and_commits_what_a_sequential_run_does() {
    let mut run = ThinRun::start(&["--hosts", "3"]);
    let mut lines = run.lines();
    let workers = |started: &Value| started["workers"].as_array().unwrap().len();
    let at_first = workers(&lines.find(|line| line["type"] == "started").unwrap());
    let mut lines = lines.skip_while(|line| line["reason"] != "resize" || line["working"] != 1);
    let started = lines.find(|line| line["type"] == "started").expect("it moves");
    assert!(started["workers"].as_array().unwrap().iter().all(|worker| worker["host"] == started["leader"]));
    assert_eq!(workers(&started), at_first, "the host that is left has all the cores");
    let commit = lines.find(|line| line["type"] == "commit").unwrap();
    drop(run);
    let mut sequential = ThinRun::start(&["--sequential", "--until", &format!("{}ps", commit["time_ps"])]);
    assert_eq!(sequential.lines().find(|line| line["type"] == "commit"), Some(commit));
}

#[test]
fn hosts_beyond_the_parts_of_a_scenario_are_spares_and_the_run_says_so() {
    const GROUPS: usize = 128;
    let (hosts, groups) = ((GROUPS + 2).to_string(), format!("--set=topology.groups={GROUPS}"));
    let links = "--set=topology.global_links_per_router=32";
    let mut run = ThinRun::start(&["--hosts", &hosts, "--workers", &hosts, &groups, links]);
    let mut starts = run.lines().filter(|line| line["type"] == "started");
    let has_spares = |line: &Value| line["hosts"].as_array().unwrap().len() > GROUPS;
    let started = starts.find(has_spares).unwrap();
    let working = started["workers"].as_array().unwrap().iter().map(|worker| worker["host"].as_u64());
    assert_eq!(BTreeSet::from_iter(working).len(), GROUPS);
    let notice =
        lines(run.child.stderr.take().unwrap()).find(|line| line.contains("hosts get work")).unwrap();
    assert!(notice.starts_with("128 of") && notice.contains("has no more parts"), "{notice}");
}

#[test]
fn a_run_that_was_given_too_many_workers_keeps_them_and_says_why_fewer_hosts_would_be_quicker() {
    let mut run = ThinRun::start(&["--hosts", "3", "--workers", "3"]);
    let (errors, mut progress) = (run.child.stderr.take().unwrap(), run.lines());
    let has_moved = std::thread::spawn(move || progress.any(|line| line["reason"] == "resize"));
    let advice = lines(errors).find(|line| line.contains("would now be quicker on")).expect("it says so");
    assert!(advice.contains("a faster network"), "{advice}");
    drop(run);
    assert!(!has_moved.join().unwrap());
}
