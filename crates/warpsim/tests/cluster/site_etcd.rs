//! The site's etcd decides alone, whichever hosts a run has and however its users log in.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::floors::{assert_commits_wait, go_on};
use crate::launcher::launch;
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::{Wiring, shell};

/// A running etcd, and its URL.
struct Etcd(Child, String);

impl Etcd {
    /// Starts it in the site's folder, and names it to the site's hosts.
    fn start(site: &mut Site, scheme: &str, flags: &str) -> Self {
        let address = site.wiring.address(0);
        let url = format!("{scheme}://{address}:2479");
        let mut etcd = Command::new("etcd");
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", &format!("http://{address}:2480")]).args(flags.split_whitespace());
        site.flags = format!("--etcd {url}");
        Self(etcd.current_dir(site.path("")).stderr(Stdio::null()).spawn().unwrap(), url)
    }

    /// Lets only `alice` use the keys under `/warpsim/`.
    fn enable_authentication(&self, site: &mut Site, variables: &[(&str, String)]) {
        for words in [
            "user add root:secret",
            "role add root",
            "user grant-role root root",
            "user add alice:secret",
            "role add runs",
            "role grant-permission runs --prefix readwrite /warpsim/",
            "user grant-role alice runs",
            "auth enable",
        ] {
            let mut etcdctl = Command::new("etcdctl");
            etcdctl.args(["--endpoints", &self.1]).args(words.split(' ')).envs(variables.iter().cloned());
            site.wait_until(words, |_| etcdctl.output().unwrap().status.success().then_some(()));
        }
    }

    fn allow_only_reading(&self, site: &mut Site) {
        self.enable_authentication(site, &[]);
        let etcdctl = format!("etcdctl --endpoints {} --user root:secret", self.1);
        shell(&format!("{etcdctl} role grant-permission runs --prefix read /warpsim/"));
    }

    fn stop(mut self) {
        self.0.kill().and(self.0.wait()).unwrap();
    }
}

fn start_three_hosts(site: &mut Site, variables: &[(&str, String)]) {
    for host in 0..3 {
        let mut command = site.host_command(host);
        command.envs(variables.iter().cloned());
        site.spawn(command, site.disk(host));
    }
}

#[test]
fn a_run_commits_without_a_host_that_never_starts_and_finds_its_last_commit_with_no_disk_left() {
    let mut site = Site::new(Wiring::loopback(4));
    let etcd = Etcd::start(&mut site, "http", "");
    start_three_hosts(&mut site, &[]);
    (0..3).for_each(|_| site.await_commit());
    site.survive(3, |site| site.replace_all_machines(3, 3));
    assert!(site.has_recomputed());

    // Under another name, the same scenario is another run.
    site.flags += " --run-name second";
    site.replace_all_machines(3, 3);
    let earlier = site.lines().len();
    site.skip_lines();
    site.await_line("commit", |_| true);
    assert!(site.lines()[earlier..].iter().all(|(_, line)| line["type"] != "recomputing"));
    etcd.stop();
}

#[test]
fn a_lone_host_finds_the_last_commit_there_and_leaves_its_own() {
    let mut site = Site::new(Wiring::loopback(3));
    let etcd = Etcd::start(&mut site, "http", "");
    site.flags += " --run-name job";
    start_three_hosts(&mut site, &[]);
    for _ in 0..2 {
        (0..3).for_each(|_| site.await_commit());
        site.cut_power();
        site.skip_lines();
        let committed = site.committed();
        std::fs::remove_dir_all(site.disk(0)).unwrap();
        site.run(&["--workers", "2"]);
        let line = site.await_line("commit", |_| true);
        assert!(line["time_ps"].as_u64() > Some(committed), "{line} after a commit at {committed}");
    }
    etcd.stop();
    site.finish();
}

#[test]
fn another_builds_commit_there_is_not_taken_for_the_runs_own() {
    let mut site = Site::new(Wiring::loopback(1));
    let (etcd, other) = (Etcd::start(&mut site, "http", ""), site.path("other-build"));
    crate::another_build::write(&other);
    let statuses = [(other, "30us"), (WARPSIM.into(), "10us")].map(|(program, until)| {
        _ = fs::remove_dir_all(site.disk(0));
        let mut command = Command::new(program);
        command.args(["run", SCENARIO, "--workers", "2", "--until", until]);
        site.spawn(command, site.disk(0));
        site.await_exit(0)
    });
    etcd.stop();
    assert_eq!(statuses, [Some(0); 2]);
}

#[test]
fn a_user_logs_in_by_password_and_is_told_if_it_is_wrong() {
    let mut site = Site::new(Wiring::loopback(3));
    let etcd = Etcd::start(&mut site, "http", "");
    etcd.enable_authentication(&mut site, &[]);
    start_three_hosts(&mut site, &[("ETCDCTL_USER", "alice:wrong".into())]);
    site.wait_until("the run says why", |site| {
        site.stderr().contains("invalid user ID or password").then_some(())
    });
    site.cut_power();
    start_three_hosts(&mut site, &[("ETCDCTL_USER", "alice:secret".into())]);
    site.await_commit();
    etcd.stop();
    site.finish();
}

#[test]
fn followers_wait_out_a_refusal_that_comes_after_the_first_commit() {
    let mut site = Site::new(Wiring::loopback(3));
    let etcd = Etcd::start(&mut site, "http", "");
    etcd.enable_authentication(&mut site, &[]);
    start_three_hosts(&mut site, &[("ETCDCTL_USER", "alice:secret".into())]);
    site.await_commit();
    let change_role =
        |how| shell(&format!("etcdctl --endpoints {} --user root:secret user {how}-role alice runs", etcd.1));
    let follower = (site.leader() + 1) % 3;
    change_role("revoke");
    site.wait_until("a follower has been refused three times", |site| {
        assert!(!site.stderr().contains("can't use --etcd"), "a host has given up");
        let log = fs::read_to_string(site.disk(follower).join(format!("hosts/{follower}/log"))).ok()?;
        (log.matches("permission denied").count() >= 3).then_some(())
    });
    change_role("grant");
    site.await_commit();
    etcd.stop();
    site.finish();
}

#[test]
fn a_launch_ends_if_its_etcd_may_only_be_read_or_its_password_is_wrong() {
    for (hosts, password, cause) in [
        (1, "secret", "permission denied"),
        (7, "secret", "permission denied"),
        (3, "wrong", "invalid user ID"),
    ] {
        let mut site = Site::new(Wiring::loopback(hosts));
        let etcd = Etcd::start(&mut site, "http", "");
        etcd.allow_only_reading(&mut site);
        launch(&mut site, "3", &format!("export ETCDCTL_USER=alice:{password};"));
        let launcher = site.pid(0);
        let has_ended = site.wait_until("it ends, or its hosts have failed again and again", |site| {
            let has_ended = site.alive().iter().all(|(pid, _)| *pid != launcher);
            (has_ended || site.stderr().matches("can't use --etcd").count() > 3 * hosts).then_some(has_ended)
        });
        etcd.stop();
        assert!(has_ended, "it keeps starting its hosts");
        assert!(site.await_exit(0) == Some(2) && site.stderr().contains(cause));
        site.assert_no_process_is_left();
    }
}

#[test]
fn a_launch_commits_though_etcd_refuses_its_first_hosts() {
    let mut site = Site::new(Wiring::loopback(5));
    let etcd = Etcd::start(&mut site, "http", "");
    etcd.enable_authentication(&mut site, &[]);
    let refused = [0, 1].map(|host| site.wiring.address(host)).join("|");
    launch(
        &mut site,
        "5",
        &format!("case $machine in {refused}) ;; *) export ETCDCTL_USER=alice:secret;; esac;"),
    );
    site.await_commit();
    etcd.stop();
    site.finish();
}

#[test]
fn overwriting_removes_nothing_if_etcd_may_only_be_read() {
    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--workers", "1", "--until", "10us"]);
    assert_eq!(site.await_exit(0), Some(0));
    let job = fs::read(site.disk(0).join("job.json")).unwrap();
    let etcd = Etcd::start(&mut site, "http", "");
    etcd.allow_only_reading(&mut site);
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO, "--workers", "1", "--set", "seed=99", "--overwrite"]);
    command.env("ETCDCTL_USER", "alice:secret");
    site.spawn(command, site.disk(0));
    let status = site.await_exit(0);
    etcd.stop();
    assert_eq!(status, Some(2));
    assert!(fs::read(site.disk(0).join("job.json")).is_ok_and(|now| now == job), "the old run is gone");
}

#[test]
fn a_launch_with_overwrite_that_fails_before_its_first_commit_leaves_the_old_run_on_every_disk() {
    if !crate::site::has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    let prelude = format!("export ETCDCTL_USER=alice:secret; {}", crate::launcher::own_disk(&site));
    let launch = |site: &mut Site| {
        crate::launcher::launch(site, "3", &prelude);
        let status = site.await_exit(0);
        site.assert_no_process_is_left();
        status
    };
    site.flags = "--until 10us".into();
    assert_eq!(launch(&mut site), Some(0));
    let disks = [0, 1, 2].map(|host| site.path(&format!("disk-of-{}", site.wiring.address(host))));
    let disks = [&disks[..], &[site.disk(0)]].concat();
    let jobs = || Vec::from_iter(disks.iter().map(|disk| fs::read(disk.join("job.json")).ok()));
    let (before, etcd) = (jobs(), Etcd::start(&mut site, "http", ""));
    etcd.allow_only_reading(&mut site);
    site.flags += " --set seed=99 --overwrite";
    crate::launcher::launch(&mut site, "3", &prelude);
    let status = site.await_exit(0);
    etcd.stop();
    site.assert_no_process_is_left();
    assert!(status == Some(2) && site.stderr().contains("permission denied"));
    assert!(jobs() == before, "the old run is gone");
    site.flags = "--until 20us".into();
    assert_eq!(launch(&mut site), Some(0));
    assert!(!site.has_recomputed());
}

#[test]
fn a_sequential_run_leaves_the_commit_of_its_signal_there() {
    let mut site = Site::new(Wiring::loopback(1));
    let etcd = Etcd::start(&mut site, "http", "");
    site.run(&["--sequential"]);
    site.await_line("started", |_| true);
    crate::site::signal(&site.pid(0), rustix::process::Signal::TERM);
    let (status, committed) = (site.await_exit(0), site.committed());
    fs::remove_dir_all(site.disk(0)).unwrap();
    site.run(&["--workers", "1"]);
    site.await_commit();
    etcd.stop();
    assert!(status == Some(1) && committed > 0 && site.has_recomputed());
}

/// Makes new certificates, in place of any earlier ones, and starts an etcd that takes only those. Returns a user's variables too.
fn start_with_new_certificates(site: &mut Site) -> (Etcd, [(&'static str, String); 3]) {
    let (folder, address) = (site.path(""), site.wiring.address(0));
    fs::write(
        site.path("uses"),
        format!("subjectAltName=IP:{address}\nextendedKeyUsage=serverAuth,clientAuth"),
    )
    .unwrap();
    let new = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes";
    shell(&format!(
        "cd {folder:?}; {new} -x509 -keyout ca.key -out ca.pem -subj /CN=ca
         for name in server alice; do
           {new} -keyout $name.key -subj /CN=$name |
             openssl x509 -req -CA ca.pem -CAkey ca.key -CAcreateserial -extfile uses -out $name.pem
         done"
    ));
    let flags = "--client-cert-auth --trusted-ca-file ca.pem --cert-file server.pem --key-file server.key";
    let etcd = Etcd::start(site, "https", flags);
    let variables =
        [("ETCDCTL_CACERT", "ca.pem"), ("ETCDCTL_CERT", "alice.pem"), ("ETCDCTL_KEY", "alice.key")]
            .map(|(variable, file)| (variable, site.path(file).display().to_string()));
    (etcd, variables)
}

#[test]
fn commits_go_on_once_the_certificates_have_been_renewed_in_place() {
    let mut site = Site::new(Wiring::loopback(3));
    let (etcd, variables) = start_with_new_certificates(&mut site);
    start_three_hosts(&mut site, &variables);
    site.await_commit();
    etcd.stop();
    let (etcd, _) = start_with_new_certificates(&mut site);
    (0..3).for_each(|_| site.await_commit());
    etcd.stop();
}

#[test]
fn a_user_logs_in_by_certificate() {
    let mut site = Site::new(Wiring::loopback(3));
    let (etcd, variables) = start_with_new_certificates(&mut site);
    etcd.enable_authentication(&mut site, &variables);
    start_three_hosts(&mut site, &variables);
    site.await_commit();
    etcd.stop();
    site.finish();
}

/// The exit status of a short run in a new folder, which has these variables.
fn status_with(site: &mut Site, variables: &[(&str, &str)]) -> Option<i32> {
    _ = fs::remove_dir_all(site.disk(0));
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO, "--workers", "1", "--until", "5us"]);
    command.envs(variables.iter().copied()).current_dir(site.path(""));
    site.spawn(command, site.disk(0));
    site.await_exit(0)
}

#[test]
fn empty_variables_count_as_unset_and_a_wrong_password_ends_the_run() {
    let mut site = Site::new(Wiring::loopback(1));
    let etcd = Etcd::start(&mut site, "http", "");
    etcd.enable_authentication(&mut site, &[]);
    let statuses = ["alice:secret", "alice:wrong", ""].map(|user| {
        status_with(&mut site, &[("ETCDCTL_USER", user), ("ETCDCTL_PASSWORD", ""), ("ETCDCTL_CACERT", "")])
    });
    etcd.stop();
    assert_eq!(statuses, [0, 2, 2].map(Some));
}

#[test]
fn a_server_may_sign_its_own_certificate_and_a_user_may_have_one_of_version_1() {
    for (is_for_its_address, expected) in [(true, [0, 2]), (false, [2, 2])] {
        let mut site = Site::new(Wiring::loopback(1));
        let address = if is_for_its_address { site.wiring.address(0) } else { "127.0.0.1".into() };
        let new = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes";
        shell(&format!(
            "cd {:?}
             for name in server other; do
               {new} -x509 -keyout $name.key -out $name.pem -subj /CN=etcd -addext subjectAltName=IP:{address}
             done
             {new} -keyout alice.key -subj /CN=alice |
               openssl x509 -req -CA server.pem -CAkey server.key -CAcreateserial -out alice.pem",
            site.path("")
        ));
        let flags =
            "--client-cert-auth --trusted-ca-file server.pem --cert-file server.pem --key-file server.key";
        let etcd = Etcd::start(&mut site, "https", flags);
        let statuses = ["server.pem", "other.pem"].map(|trusted| {
            status_with(
                &mut site,
                &[("ETCDCTL_CACERT", trusted), ("ETCDCTL_CERT", "alice.pem"), ("ETCDCTL_KEY", "alice.key")],
            )
        });
        etcd.stop();
        assert_eq!(statuses, expected.map(Some));
    }
}

#[test]
fn a_servers_own_certificate_may_be_trusted_whoever_has_signed_it_if_its_name_and_dates_fit() {
    let (by_authority, by_sha1) = ("-CA authority.pem -CAkey authority.key", "-signkey server.key -sha1");
    for (signature, is_for_its_address, days, expected) in [
        (by_authority, true, 9, 0),
        (by_sha1, true, 9, 0),
        (by_authority, false, 9, 2),
        (by_authority, true, -1, 2),
    ] {
        let mut site = Site::new(Wiring::loopback(1));
        let address = if is_for_its_address { site.wiring.address(0) } else { "127.0.0.1".into() };
        let new = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes";
        shell(&format!(
            "cd {:?}
             echo subjectAltName=IP:{address} >names
             {new} -x509 -keyout authority.key -out authority.pem -subj /CN=authority
             {new} -keyout server.key -subj /CN=etcd |
               openssl x509 -req {signature} -set_serial 1 -days {days} -extfile names -out server.pem",
            site.path("")
        ));
        let etcd = Etcd::start(&mut site, "https", "--cert-file server.pem --key-file server.key");
        let status = status_with(&mut site, &[("ETCDCTL_CACERT", "server.pem")]);
        etcd.stop();
        assert_eq!(status, Some(expected), "{signature}, for {days} days");
    }
}

/// The URL of a way to this etcd by which each answer comes so much later.
fn delayed(etcd: &Etcd, delay: Duration) -> String {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), etcd.1.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&address) else { continue };
            let ((queue, answers), mut bytes) = (mpsc::channel(), [0; 4096]);
            let [mut from, mut to] = [&near, &far].map(|end| end.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            thread::spawn(move || {
                while let Ok(length @ 1..) = far.read(&mut bytes) {
                    _ = queue.send((Instant::now() + delay, bytes[..length].to_vec()));
                }
            });
            thread::spawn(move || {
                for (due, answer) in answers {
                    thread::sleep(due - Instant::now());
                    _ = near.write_all(&answer);
                }
            });
        }
    });
    url
}

#[test]
fn a_run_commits_though_its_etcd_is_slow_for_all_hosts() {
    let mut site = Site::new(Wiring::loopback(3));
    let etcd = Etcd::start(&mut site, "http", "");
    site.flags = format!("--etcd {}", delayed(&etcd, Duration::from_millis(800)));
    site.run(&["--hosts", "3", "--workers", "3", "--until", "5us"]);
    let status = site.await_exit(0);
    etcd.stop();
    assert_eq!(status, Some(0));
}

#[test]
fn a_new_folder_is_refused_if_its_key_is_past_its_until() {
    let mut site = Site::new(Wiring::loopback(2));
    let etcd = Etcd::start(&mut site, "http", "");
    let run = |site: &mut Site, until: &str| {
        site.run(&["--hosts", "2", "--workers", "2", "--until", until]);
        site.await_exit(0)
    };
    assert_eq!([run(&mut site, "30us"), run(&mut site, "10us")], [Some(0); 2]);
    fs::remove_dir_all(site.disk(0)).unwrap();
    assert_eq!([run(&mut site, "10us"), run(&mut site, "10us")], [Some(2); 2]);
    assert!(!site.disk(0).join("partial.json").exists());
    assert_eq!(run(&mut site, "40us"), Some(0));
    etcd.stop();
}

#[test]
fn a_run_takes_back_no_commit_that_it_made_under_its_other_name() {
    keeps_the_commits_of_its_other_name(false);
}

#[test]
fn a_run_with_a_store_too_takes_back_no_commit_that_it_made_under_its_other_name() {
    keeps_the_commits_of_its_other_name(true);
}

fn keeps_the_commits_of_its_other_name(has_store: bool) {
    let by_hand: fn(&mut Site) = |site| site.start(0);
    let run: fn(&mut Site) = |site| site.run(&["--workers", "1"]);
    for [former, next] in [[by_hand, run], [run, by_hand]] {
        let mut site = Site::new(Wiring::loopback(1));
        let etcd = Etcd::start(&mut site, "http", "");
        let store =
            if has_store { format!("--store {}", site.path("store").display()) } else { String::new() };
        let both = format!("{} {store}", site.flags);
        let (out, old) = (site.disk(0), site.path("old"));
        let mut status_of = |start: fn(&mut Site), flags: &str| {
            site.flags = format!("{both} {flags}");
            start(&mut site);
            site.await_exit(0)
        };
        let first = status_of(former, "--until 10us");
        shell(&format!("cp -a {out:?} {old:?}"));
        let second = status_of(next, "--until 30us --take-over");
        shell(&format!("rm -r {out:?}; mv {old:?} {out:?}"));
        let statuses = [first, second, status_of(former, "--until 20us"), status_of(former, "--until 40us")];
        etcd.stop();
        // The old folder is refused an `--until` that the run has passed, as under one name.
        assert_eq!(statuses, [0, 0, 2, 0].map(Some));
        assert!(site.lines_by(0).iter().filter_map(|line| line["time_ps"].as_u64()).is_sorted());
    }
}

#[test]
fn a_folder_commits_nothing_below_its_copy_that_runs_under_the_same_etcd() {
    let mut site = Site::new(Wiring::loopback(1));
    let etcd = Etcd::start(&mut site, "http", "");
    crate::renamed_runs::assert_original_heeds_its_running_copy(&mut site);
    etcd.stop();
}

#[test]
fn a_moved_folder_commits_and_its_new_name_keeps_the_last_commit() {
    let mut site = Site::new(Wiring::loopback(1));
    let etcd = Etcd::start(&mut site, "http", "");
    let run = |site: &mut Site, machine, until| {
        let mut command = Command::new(WARPSIM);
        command.args(["run", SCENARIO, "--workers", "1", "--until", until]);
        site.spawn(command, site.disk(machine));
        site.await_exit(machine)
    };
    assert_eq!(run(&mut site, 0, "10us"), Some(0));
    fs::rename(site.disk(0), site.disk(1)).unwrap();
    assert_eq!((run(&mut site, 1, "30us"), site.committed()), (Some(0), 30_000_000));
    fs::remove_dir_all(site.disk(1)).unwrap();
    assert_eq!(run(&mut site, 1, "20us"), Some(2), "it goes back");
    etcd.stop();
}

const LACKS_ETCD: &str = "the etcd that keeps this run's last commit is found again, or --take-over";

/// Starts all hosts with these flags, and cuts the power once each has printed a commit.
fn commit_on_all(site: &mut Site, flags: String) {
    site.flags = flags;
    let (earlier, hosts) = (site.lines().len(), site.wiring.hosts());
    (0..hosts).for_each(|host| site.start(host));
    site.wait_until("all hosts print a commit", |site| {
        let commits =
            site.lines().split_off(earlier).into_iter().filter(|(_, line)| line["type"] == "commit");
        (BTreeSet::from_iter(commits.map(|(by, _)| by)).len() == hosts).then_some(())
    });
    (0..2).for_each(|_| site.await_commit());
    site.cut_power();
    site.skip_lines();
}

#[test]
fn a_run_that_is_no_longer_given_its_etcd_waits_until_it_is_taken_over() {
    let mut site = Site::new(Wiring::loopback(4));
    let etcd = Etcd::start(&mut site, "http", "");
    commit_on_all(&mut site, format!("--etcd {}", etcd.1));
    etcd.stop();
    site.flags.clear();
    site.run(&["--workers", "2"]);
    assert_commits_wait(&mut site, LACKS_ETCD, 0);
    go_on(&mut site, |site| {
        site.list_hosts(2);
        site.flags = "--take-over".into();
        (0..2).for_each(|host| site.start(host));
    });
    (0..2).for_each(|_| site.await_commit());

    // The two are now the authority, so one of them is enough.
    site.flags.clear();
    go_on(&mut site, |site| site.run(&["--workers", "2"]));
}

/// Each name has a key of its own, so it is as good as another etcd.
#[test]
fn a_run_that_is_given_another_etcd_or_goes_back_to_the_first_waits_until_it_is_taken_over() {
    let mut site = Site::new(Wiring::loopback(7));
    let etcd = Etcd::start(&mut site, "http", "");
    commit_on_all(&mut site, format!("--etcd {} --run-name first", etcd.1));
    for name in ["second", "first"] {
        std::fs::write(site.path("stderr"), "").unwrap();
        site.flags = format!("--etcd {} --run-name {name}", etcd.1);
        (0..4).for_each(|host| site.start(host));
        assert_commits_wait(&mut site, LACKS_ETCD, 0);
        site.cut_power();
        commit_on_all(&mut site, format!("--etcd {} --run-name {name} --take-over", etcd.1));
    }
    site.flags = format!("--etcd {} --run-name first", etcd.1);
    go_on(&mut site, |site| (0..4).for_each(|host| site.start(host)));
    etcd.stop();
}

#[test]
fn an_etcd_that_has_never_answered_is_not_waited_for_by_hosts_or_by_a_launcher() {
    for has_launcher in [false, true] {
        let mut site = Site::new(Wiring::loopback(4));
        site.flags = format!("--etcd http://{}:2481", site.wiring.address(0));
        (0..4).for_each(|host| site.start(host));
        assert_commits_wait(&mut site, "until etcd answers", 0);
        site.flags.clear();
        go_on(&mut site, |site| match has_launcher {
            true => launch(site, "4", ""),
            false => (0..4).for_each(|host| site.start(host)),
        });
    }
}

#[test]
fn a_server_whose_certificate_is_of_version_1_is_refused_for_that() {
    let mut site = Site::new(Wiring::loopback(1));
    let new = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes";
    // Since 3.2, OpenSSL makes such a certificate only if it is asked to.
    shell(&format!(
        "cd {:?}; {new} -x509 -keyout ca.key -out ca.pem -subj /CN=ca
         {new} -x509v1 -config /dev/null -keyout server.key -subj /CN=etcd -CA ca.pem -CAkey ca.key -out server.pem ||
           {new} -keyout server.key -subj /CN=etcd | openssl x509 -req -CA ca.pem -CAkey ca.key -CAcreateserial -out server.pem",
        site.path("")
    ));
    let etcd = Etcd::start(&mut site, "https", "--cert-file server.pem --key-file server.key");
    let status = status_with(&mut site, &[("ETCDCTL_CACERT", "ca.pem")]);
    etcd.stop();
    assert!(status == Some(2) && site.stderr().contains("X.509"), "{}", site.stderr());
}
