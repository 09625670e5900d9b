//! Runs that share machines. None may disturb another.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::site::{SCENARIO, Site, WARPSIM, has_root};
use crate::wiring::Wiring;

/// Another site on the first one's machines, with the same secret, as one user's runs have.
fn next_to(first: &Site, hosts: usize) -> Site {
    let second = Site::new(Wiring::loopback(hosts));
    for file in ["hosts", "hosts.secret"] {
        fs::copy(first.path(file), second.path(file)).unwrap();
    }
    second
}

fn await_complaint(site: &mut Site, words: &str) {
    site.wait_until(&format!("it says {words:?}"), |site| site.stderr().contains(words).then_some(()));
}

#[test]
fn two_runs_share_machines_without_choosing_ports() {
    let mut first = Site::under_way(Wiring::loopback(3));
    let mut second = next_to(&first, 3);
    fs::remove_file(second.path("hosts.secret")).unwrap();
    second.start_all();
    first.await_commit();
    // The first run's ports fall free meanwhile, so the restarted host moves to one of them.
    first.finish();
    second.survive(3, |site| {
        site.kill(1);
        site.start(1);
    });
    second.finish();
}

#[test]
fn hosts_that_find_a_stranger_at_a_peers_address_say_so_and_go_on() {
    let mut first = Site::under_way(Wiring::loopback(2));
    let mut second = next_to(&first, 5);
    let own_machines: String = (1..5).map(|host| second.wiring.address(host) + "\n").collect();
    fs::write(second.path("hosts"), format!("{}:7411\n{own_machines}", first.wiring.address(0))).unwrap();
    (1..5).for_each(|host| second.start(host));
    await_complaint(&mut second, "it has another hosts file");
    second.start(0);
    await_complaint(&mut second, "until it is free");
    let named = format!("{}:7411", first.wiring.address(0));
    first.finish();
    second.wait_until("it has the port that its line names", |_| TcpStream::connect(&named).ok());
    second.await_commit();
    second.finish();
}

#[test]
fn a_host_behind_a_firewall_holds_nobody_up_while_its_port_is_held_and_works_once_it_is_free() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::namespaces(4));
    let lines = String::from_iter((0..4).map(|host| site.wiring.address(host) + ":7411\n"));
    fs::write(site.path("hosts"), lines).unwrap();
    site.start_all();
    site.survive(3, |site| site.kill(0));
    let mut stranger = hold_the_only_open_port(&site);
    let (earlier, said) = (site.lines().len(), site.stderr().len());
    site.start(0);
    await_complaint(&mut site, "until it is free");
    let has_host_0 = |line: &Value| {
        line["type"] == "started" && line["hosts"].as_array().unwrap().iter().any(|it| it["host"] == 0)
    };
    site.wait_until("it is alone", |site| site.stderr()[said..].contains("1 of 4 are here").then_some(()));
    site.await_commit();
    assert!(!site.lines()[earlier..].iter().any(|(_, line)| has_host_0(line)));
    stranger.kill().and(stranger.wait()).unwrap();
    site.await_line("started", has_host_0);
    site.await_commit();
    site.finish();
}

#[test]
fn a_launch_of_another_scenario_does_not_stop_the_hosts_in_its_folder() {
    let mut site = crate::launcher::launched(3);
    let hosts = site.roster()["hosts"].clone();
    // The second launcher is on another machine, so it sees an empty folder where the hosts see theirs.
    let (script, out) = (site.path("elsewhere"), site.path("link"));
    fs::create_dir(site.path("empty")).unwrap();
    std::os::unix::fs::symlink(site.path("empty"), &out).unwrap();
    let relink = format!("ln -s {:?} {out:?}$$; mv -T {out:?}$$ {out:?}; exec \"$@\"", site.disk(0));
    fs::write(&script, relink).unwrap();
    let mut second = Command::new(WARPSIM);
    second.args(["run", SCENARIO, "--set", "seed=2", "--launch", &format!("sh {}", script.display())]);
    let output = second.arg("--hosts").arg(site.path("hosts")).arg("--out").arg(out).output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{}", String::from_utf8_lossy(&output.stderr));
    site.await_commit();
    assert_eq!(site.roster()["hosts"], hosts);
    site.finish();
}

fn hold_the_only_open_port(site: &Site) -> std::process::Child {
    site.wiring.open_only(0, 7411);
    let hold =
        "import os, socket; os.setuid(65534); port = socket.create_server(('', 7411)); print(); input()";
    let mut stranger = site.wiring.command(0, "python3");
    stranger.args(["-uc", hold]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut stranger = stranger.spawn().unwrap();
    stranger.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    stranger
}

/// Expected to fail: a host takes part only if its peers can connect to it.
#[test]
#[should_panic(expected = "it is kept out")]
fn a_host_behind_a_firewall_takes_part_while_its_port_is_held() {
    assert!(has_root(), "without root, take it that it is kept out");
    let mut site = Site::new(Wiring::namespaces(2));
    fs::write(
        site.path("hosts"),
        String::from_iter((0..2).map(|host| site.wiring.address(host) + ":7411\n")),
    )
    .unwrap();
    let mut stranger = hold_the_only_open_port(&site);
    (0..2).for_each(|host| site.start(host));
    site.wait_until("they commit, or go on apart", |site| {
        (site.committed() > 0 || site.stderr().contains("1 of 2")).then_some(())
    });
    let committed = site.committed();
    stranger.kill().and(stranger.wait()).unwrap();
    assert!(committed > 0, "it is kept out");
}
