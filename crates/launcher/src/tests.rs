//! When a launcher gives up, and when it stops for a signal.

use std::process::Command;

use rustix::process::Signal;
use warpsim_cluster::{Source, StatusEvent};

use super::grace_period::ANSWER_TIMEOUT;
use super::*;
use crate::preemption::StopSignal;
use crate::statuses::{commit, progress, started};

const MINUTE: Duration = Duration::from_secs(60);

/// Runs a test on a launcher whose two hosts are up.
fn with_two_hosts(test: impl FnOnce(&mut Launcher)) {
    with_hosts(2, test)
}

fn with_hosts(count: usize, test: impl FnOnce(&mut Launcher)) {
    let (fleet, mut display) = (Fleet::local(count).unwrap(), Display::new(true, Default::default()));
    let claim = Claim::unused();
    let mut launcher = Launcher::new(fleet, &claim, &mut display, StopSignals::default());
    for supervisor in &mut launcher.supervisors {
        supervisor.start(Command::new("cat"), "".into()).unwrap();
        supervisor.observe(&ProcessEvent::Message(HostMessage::Heartbeat));
    }
    test(&mut launcher);
    (0..count).for_each(|host| destroy(&mut launcher, host));
}

fn destroy(launcher: &mut Launcher, host: usize) {
    launcher.supervisors[host].kill();
    launcher.supervisors[host].await_end(Instant::now() + Duration::from_secs(60));
}

fn first_host_gives_up(launcher: &mut Launcher) -> Result<Option<Ending>, Error> {
    let outcome = Ok(Ending::Failed("nobody came".into()));
    launcher.supervisors[0].observe(&ProcessEvent::Message(HostMessage::Finished(outcome.clone())));
    launcher.on_finished(HostId(0), outcome)
}

#[test]
fn a_launcher_gives_up_with_the_last_host_that_is_up_and_no_sooner() {
    with_two_hosts(|launcher| assert!(matches!(first_host_gives_up(launcher), Ok(None))));
    with_two_hosts(|launcher| {
        destroy(launcher, 1);
        assert!(first_host_gives_up(launcher).is_err());
    });
}

#[test]
fn a_launcher_gives_up_if_one_host_did_and_the_other_is_destroyed_later() {
    with_two_hosts(|launcher| {
        first_host_gives_up(launcher).unwrap();
        destroy(launcher, 1);
        assert!(launcher.check_for_failure(POLL_INTERVAL).is_ok(), "it may be restarting");
        assert!(launcher.check_for_failure(MINUTE).unwrap_err().to_string().contains("nobody came"));
    });
}

#[test]
fn a_host_that_gave_up_is_started_again_and_forgiven_at_the_next_commit() {
    with_two_hosts(|launcher| {
        first_host_gives_up(launcher).unwrap();
        destroy(launcher, 0);
        launcher.supervisors[0].hurry();
        std::thread::sleep(Duration::from_secs(1));
        assert!(launcher.supervisors[0].is_due());
        launcher.show_status(HostId(1), StatusEvent { source: Source::Leader, status: commit(100) });
        destroy(launcher, 1);
        assert!(launcher.check_for_failure(MINUTE).is_ok(), "the machines may be rebooting");
    });
}

#[test]
fn a_launcher_gives_up_if_one_leader_after_another_keeps_failing_with_no_commit_between() {
    for has_committed in [false, true] {
        with_hosts(7, |launcher| {
            let full = || Error::Other("the disk is full".into());
            for (turn, minutes_ago) in (0..).zip((1..17).rev()) {
                let then = Instant::now() - minutes_ago * MINUTE;
                launcher.leader_failures.add(HostId(1 + turn % 2), full(), then);
            }
            for status in [started(0)].into_iter().chain(has_committed.then(|| commit(100))) {
                launcher.show_status(HostId(0), StatusEvent { source: Source::Leader, status });
            }
            assert!(launcher.on_finished(HostId(3), Err(full())).is_ok());
            assert_eq!(launcher.on_finished(HostId(0), Err(full())).is_ok(), has_committed);
        });
    }
}

/// Has host 0 lead the run to 200 ps, and then stops it with SIGTERM. `meanwhile` comes just before the signal.
fn begin_to_stop(launcher: &mut Launcher, meanwhile: impl FnOnce(&mut Launcher)) {
    for status in [started(0), progress(200)] {
        launcher.show_status(HostId(0), StatusEvent { source: Source::Leader, status });
    }
    meanwhile(launcher);
    launcher.preemption.signals.record(StopSignal::Termination);
    assert!(!launcher.should_stop_for_signal());
}

#[test]
fn a_launcher_reads_what_has_piled_up_before_it_asks_for_a_last_checkpoint() {
    with_two_hosts(|launcher| {
        launcher.show_status(HostId(0), StatusEvent { source: Source::Leader, status: started(0) });
        launcher.preemption.signals.record(StopSignal::Termination);
        let statuses = [progress(100), commit(100), progress(300), commit(200), commit(300)];
        let stops = statuses.into_iter().enumerate().map(|(place, status)| {
            launcher.has_more_events = place < 2;
            launcher.show_status(HostId(0), StatusEvent { source: Source::Leader, status });
            launcher.should_stop_for_signal()
        });
        assert_eq!(Vec::from_iter(stops), [false, false, false, false, true]);
    });
}

/// Puts a process that this signal ends in a host's place, and waits until the launcher has noticed.
fn end_by(launcher: &mut Launcher, host: usize, signal: Signal) {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("kill -{} $$", signal.as_raw())]);
    let supervisor = &mut launcher.supervisors[host];
    supervisor.kill();
    supervisor.await_end(Instant::now() + Duration::from_secs(60));
    supervisor.start(command, "".into()).unwrap();
    supervisor.observe(&ProcessEvent::OutputClosed);
    while supervisor.is_running() {
        supervisor.reap();
    }
}

#[test]
fn a_launcher_waits_for_its_last_commit_whatever_has_ended_its_hosts() {
    for second_host in [Signal::TERM, Signal::KILL] {
        with_two_hosts(|launcher| {
            begin_to_stop(launcher, |_| {});
            end_by(launcher, 0, Signal::TERM);
            end_by(launcher, 1, second_host);
            assert!(!launcher.should_stop_for_signal());
        });
    }
}

#[test]
fn a_signal_to_every_host_that_is_up_stops_the_run_unless_another_comes_back() {
    for comes_back in [false, true] {
        with_hosts(3, |launcher| {
            [1, 2].into_iter().for_each(|host| destroy(launcher, host));
            launcher.supervisors[0]
                .observe(&ProcessEvent::Message(HostMessage::Signalled(StopSignal::Warning)));
            if comes_back {
                launcher.supervisors[1].start(Command::new("cat"), "".into()).unwrap();
                launcher.supervisors[1].observe(&ProcessEvent::Message(HostMessage::Heartbeat));
            }
            assert_eq!(launcher.are_hosts_signalled(Instant::now() + ANSWER_TIMEOUT), !comes_back);
        });
    }
}

#[test]
fn a_signal_to_a_minority_does_not_stop_the_run_while_the_others_are_down() {
    with_hosts(3, |launcher| {
        launcher.supervisors[0].observe(&ProcessEvent::Message(HostMessage::Signalled(StopSignal::Warning)));
        [1, 2].into_iter().for_each(|host| destroy(launcher, host));
        assert!(!launcher.should_stop_for_signal());
    });
}

#[test]
fn a_minority_that_lags_does_not_decide_where_the_run_stops() {
    with_two_hosts(|launcher| {
        let from_minority = StatusEvent { source: Source::MinorityLeader, status: progress(50) };
        begin_to_stop(launcher, |launcher| {
            // However slow the test is, the quorum has only just been heard.
            launcher.quorum_last_heard = Some(Instant::now() + MINUTE);
            launcher.show_status(HostId(1), from_minority)
        });
        launcher.show_status(HostId(0), StatusEvent { source: Source::Leader, status: commit(100) });
        assert!(!launcher.should_stop_for_signal());
    });
}

#[test]
fn a_launcher_waits_for_all_machines_to_reboot_but_not_for_ever() {
    with_two_hosts(|launcher| {
        [0, 1].into_iter().for_each(|host| destroy(launcher, host));
        assert!(launcher.check_for_failure(10 * MINUTE).is_ok());
        assert!(launcher.check_for_failure(10 * MINUTE).is_err());
    });
}

#[test]
fn a_signal_to_hosts_whose_lines_are_removed_does_not_stop_the_run() {
    with_hosts(8, |launcher| {
        for supervisor in &mut launcher.supervisors[3..] {
            supervisor.is_removed = true;
            supervisor.observe(&ProcessEvent::Message(HostMessage::Signalled(StopSignal::Termination)));
        }
        assert!(!launcher.are_hosts_signalled(Instant::now() + ANSWER_TIMEOUT));
    });
}
