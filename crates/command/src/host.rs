//! `warpsim host`, and the one host of a run on one machine.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use miette::miette;
use warpsim_catalog::{CheckpointId, CommitDelta};
use warpsim_cluster::{
    Completion, Error, Folder, Host, Place, RunStatistics, Settings, Source, Status, StatusEvent, StopHandle,
    cannot_hand_on, refuse_removed_run, saved_name,
};
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_recovery::{Announcement, Ending, HostId, timeouts};
use warpsim_run_folder::Publication;
use warpsim_runtime::{Job, Simulation, explain_refusal};
use warpsim_store::{Store, own};
use warpsim_transport::{Hosts, Secret};

use crate::claim::Claim;
use crate::console::warn_if_disk_is_slow;
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::overwrite::Successor;
use crate::partial::{self, Parts};
use crate::preemption::{Preemption, STOPPING, StopAction, StopSignals, explain_interrupt};
use crate::records::Stores;
use crate::scenario::{ModelKind, Scenario};
use crate::upgrade::{show_stored_completion, show_stored_verdict};
use crate::{arguments, directory, publish};

/// How often signals are looked for.
pub const TICK: Duration = Duration::from_millis(20);
/// The pause before a host that has failed after a signal is started again. It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

pub fn command(arguments: &arguments::Host, models: &[ModelKind]) -> Result<(), Failure> {
    let common = &arguments.common;
    let launch = Instant::now();
    // A signal to one host must not stop the whole run.
    let signals = StopSignals::catch_request_to_leave()?;
    let start = signals.leave_if_start_hangs();
    let what = format!("{} and {} to be read", common.source.scenario.display(), common.out().display());
    let loading = warpsim_cluster::say_if_slow(what, |text| crate::console::warn(&text));
    let listed = || read_hosts(arguments.hosts.as_ref()?, &common.out()).ok();
    let elsewhere = || show_stored_completion(common, models, arguments.index.map(HostId), listed);
    if let Some(verdict) = show_stored_verdict(common, models).or_else(elsewhere) {
        return verdict;
    }
    let scenario = Scenario::load(&common.source, models)?;
    drop(loading);
    let (settings, mut place, hosts) = find_place(arguments, &scenario)?;
    let me = place.me;
    scenario.require_memory(count_machines(&hosts))?;
    let out = common.out();
    let starting = warn_if_disk_is_slow(&out);
    let successor = Successor::enter(&out, &scenario.job)?;
    let claim = Claim::hold(&out, &scenario.job)?;
    let out = claim.out.clone();
    let _lock = claim.lock(false)?;
    if let Some(file) = &arguments.hosts {
        place.cluster = Some((hosts.clone(), Secret::for_hosts_file(file).map_err(bad_input)?));
    }

    let (folder, mut display) = (Folder::open(&out, me)?, common.display(&scenario));
    display.on_commit = Some(successor.on_commit());
    place.completion = folder.completion(&scenario.job);
    drop(starting);
    if Publication::is_in(&out) || place.completion.is_some() {
        display.found_finished();
    }
    // Its user may have edited or removed files since. The run is over all the same, but others must not get them.
    if Publication::is_in(&out)
        && let Err(why) = Publication::read_checked(&out)
    {
        refuse_removed_run(&out, common.until, Time::ZERO)?;
        display.warn(&cannot_hand_on(&out, &why));
        return display.verdict(&out);
    }
    link_gathered_checkpoint(&out, &scenario.job, me);
    drop(start);
    explain_interrupt(
        "This host stops, and the others go on. Start it again with the same command to rejoin.",
    )?;
    let ending = supervise(settings, place, (&claim, &folder), &scenario, &mut display, launch, signals)?;
    successor.settle();
    if let Ending::Published(bytes) = &ending
        && !Publication::is_in(&out)
    {
        let completion = Completion::from_bytes(bytes).while_("reading how the run ended")?;
        folder
            .keep_completion(&scenario.job, &completion)
            .while_(format_args!("writing in {}", folder.path().display()))?;
        return display.verdict_elsewhere(&completion, &hosts);
    }
    display.ending(&out, ending)
}

/// The place of a host that a file lists lacks its secret, which only a host that has claimed its folder may make.
fn find_place(arguments: &arguments::Host, scenario: &Scenario) -> Result<(Settings, Place, Hosts), Failure> {
    let common = &arguments.common;
    // The run's default name in etcd is empty, because each host may have a different folder.
    let settings = common.settings(scenario, "")?;
    let Some((file, me)) = arguments.hosts.as_ref().zip(arguments.index.map(HostId)) else {
        let contact = arguments.join.as_deref().unwrap_or_default().parse();
        let contact = contact.map_err(|why| bad_input(format!("can't use --join: {why}")))?;
        let secret = Secret::for_guest().map_err(bad_input)?;
        let (settings, place) = warpsim_cluster::join(contact, secret, &settings)?;
        let (hosts, _) = place.cluster.clone().expect("it has joined a cluster");
        return Ok((settings, place, hosts));
    };
    let hosts = read_hosts(file, &common.out())?;
    if me.index() >= hosts.0.len() {
        let (file, last) = (file.display(), hosts.0.len() - 1);
        return Err(bad_input(format!("there is no {me}: {file} lists hosts 0 to {last}")));
    }
    Ok((settings, Place { me, ..Place::alone() }, hosts))
}

/// Gives a host on this machine what a launcher has gathered here. If that fails, it is only computed again.
pub fn link_gathered_checkpoint(out: &Path, job: &Job, host: HostId) {
    let folder = directory::gathered(out, job);
    if Store::has_record(&folder)
        && own::require(&folder, 1).is_ok()
        && let Ok(host) = Folder::make(out, host)
    {
        _ = Store::link_files(&folder, &host.join(saved_name(job)));
    }
}

fn bad_input(why: String) -> Failure {
    Failure::BadInput(miette!("{why}"))
}

pub fn read_hosts(file: &Path, out: &Path) -> Result<Hosts, Failure> {
    // Once the run has begun, a dead machine's address may have gone to another. Hosts that run still find each other.
    parse_hosts(file, out.join("job.json").is_present())
}

pub fn parse_hosts(file: &Path, may_have_aliases: bool) -> Result<Hosts, Failure> {
    let text = crate::scenario::read_text(file);
    let hosts = text.map_err(|error| error.to_string()).and_then(|text| text.parse::<Hosts>());
    let hosts = hosts.and_then(|hosts| {
        if !may_have_aliases {
            let _notice = say_if_lookups_are_slow();
            hosts.refuse_aliases()?;
        }
        Ok(hosts)
    });
    let help = "a hosts file has one name, or name:port, on each line, which may end in rack=NAME";
    hosts.map_err(|why| Failure::BadInput(miette!(help = help, "can't use {}: {why}", file.display())))
}

pub fn say_if_lookups_are_slow() -> mpsc::Sender<()> {
    warpsim_cluster::say_if_slow("the names of the hosts to be looked up".into(), |text| {
        crate::console::warn(&text)
    })
}

pub fn count_machines(hosts: &Hosts) -> usize {
    BTreeSet::from_iter(hosts.machines()).len()
}

/// Runs a host that shows its own progress.
pub fn supervise(
    settings: Settings,
    place: Place,
    (claim, folder): (&Claim, &Folder),
    scenario: &Scenario,
    display: &mut Display,
    launch: Instant,
    signals: StopSignals,
) -> Result<Ending, Failure> {
    let (settings, claim) = (claim.localise(settings), &claim.with_folder_lock(folder.folder_lock()));
    let (mut preemption, mut led_last_commit) = (Preemption::new(signals), false);
    let (me, has_peers) = (place.me, place.cluster.as_ref().is_some_and(|(hosts, _)| hosts.0.len() > 1));
    let (mut pause, mut last_line) = (FIRST_PAUSE, Time::ZERO);
    let outcome = loop {
        let on_status = |event: Option<StatusEvent>, stop_handle: &StopHandle| {
            let may_have_more = event.is_some();
            if let Some(StatusEvent { status, source }) = event
                && !preemption.withholds(&status)
                && is_onward(&status, &mut last_line)
                && !(place.launch.is_some() && time_of(&status).is_some())
            {
                match status {
                    Status::Announcement(Announcement::Commit(_)) => {
                        led_last_commit = source != Source::Follower
                    }
                    // A host that has been started again has missed the request.
                    Status::Announcement(Announcement::Started { .. }) if preemption.wants_checkpoint() => {
                        stop_handle.prepare_to_stop()
                    }
                    _ => {}
                }
                preemption.observe(&status);
                display.show(status);
            }
            if preemption.signals.take_request_to_leave() {
                stop_handle.leave();
            }
            if may_have_more && preemption.must_catch_up() {
                return;
            }
            match preemption.poll() {
                Some(StopAction::Checkpoint) => {
                    display.warn(STOPPING);
                    stop_handle.prepare_to_stop();
                }
                Some(StopAction::Exit) => stop_handle.stop(),
                None => {}
            }
        };
        let outcome = serve(
            settings.clone(),
            place.clone(),
            scenario.simulation.clone(),
            (launch, Duration::ZERO),
            (claim, folder),
            |_| {},
            on_status,
        );
        match &outcome {
            Err(Error::Other(why)) | Ok(Ending::Failed(why))
                if await_next_try(&mut preemption, why, pause, display) && claim.confirm().is_ok() =>
            {
                pause = LONGEST_PAUSE.min(2 * pause)
            }
            _ => break outcome,
        }
    };
    let ending = match outcome {
        Err(Error::Stopped) => return claim.confirm().and_then(|()| Err(preemption.conclude(display))),
        ending => ending?,
    };
    claim.confirm()?;
    if let Ending::Reached(CommitDelta { checkpoint, .. }) = ending {
        if !has_peers || writes_partial_result(me, led_last_commit, checkpoint, folder, &settings)? {
            let parts = (Parts::default(), has_peers && settings.store.is_none());
            partial::publish_checkpoint(checkpoint, parts, &settings, &*scenario.simulation, display)?;
        } else {
            partial::withdraw_if_earlier(&settings.out, checkpoint.time)?;
        }
    }
    partial::withdraw_if_over(&settings.out);
    Ok(ending)
}

/// That of a line which must come in order. Where there is a launcher, only that prints them.
fn time_of(status: &Status) -> Option<Time> {
    match status {
        Status::Announcement(Announcement::Commit(commit)) => Some(commit.time()),
        Status::Announcement(Announcement::Resumed(time)) => Some(*time),
        _ => None,
    }
}

/// Whether a status names no earlier time than the last that did. A host that has been started again knows only what is
/// on its disk, which may have been lost meanwhile.
fn is_onward(status: &Status, last_line: &mut Time) -> bool {
    let Some(time) = time_of(status) else { return true };
    *last_line = time.max(*last_line);
    time == *last_line
}

/// A host that fails while its run stops for a signal is started again, as it would be by a launcher. Waits for that, and
/// returns whether there is still time.
fn await_next_try(preemption: &mut Preemption, why: &str, pause: Duration, display: &Display) -> bool {
    if let Some(StopAction::Checkpoint) = preemption.poll() {
        display.warn(STOPPING);
    }
    if preemption.awaits_commit() {
        display.warn(&format!("{why}; the last checkpoint will be tried again"));
    }
    let due = Instant::now() + pause;
    while preemption.awaits_commit() && Instant::now() < due {
        std::thread::sleep(TICK);
    }
    preemption.awaits_commit()
}

/// Whether this host should write `partial.json`. That means reading all of a checkpoint's files, so if many hosts
/// share a folder, only those that hold its first file do it. With a store the first host does, and since that one may be
/// down, so does the leader.
fn writes_partial_result(
    me: HostId,
    is_leader: bool,
    checkpoint: CheckpointId,
    folder: &Folder,
    settings: &Settings,
) -> Result<bool, Failure> {
    if settings.store.is_some() {
        return Ok(me == HostId(0) || is_leader);
    }
    let files = Stores::of_host(folder, &settings.job)?.listing().while_("looking for the checkpoint")?;
    Ok(files.iter().any(|file| file.checkpoint == checkpoint && file.rank == 0))
}

/// Runs a host on a thread of its own, so that a slow reader of its status events can't stall it.
/// `on_status` is called with each event, and with none whenever no more is queued, which is often enough.
pub fn serve(
    settings: Settings,
    place: Place,
    simulation: Arc<dyn Simulation>,
    (launch, launcher_cpu): (Instant, Duration),
    (claim, folder): (&Claim, &Folder),
    on_start: impl FnOnce(StopHandle) + Send,
    mut on_status: impl FnMut(Option<StatusEvent>, &StopHandle),
) -> Result<Ending, Error> {
    let claim = claim.with_folder_lock(folder.folder_lock());
    let (to_publish, to_confirm, model) = (claim.clone(), claim.clone(), simulation.clone());
    let publisher = Arc::new(move |outcome, mut statistics: RunStatistics| {
        statistics.worker_result.usage.cpu += launcher_cpu;
        publish::outcome(&to_publish, &*model, outcome, statistics, launch)
            .map_err(|failure| failure.to_string())
    });
    let confirm_claim = Arc::new(move || Ok(to_confirm.confirm()?));
    let (status_events, to_show) = mpsc::channel();
    // A launcher's host has a thread that waits for signals. Among many others, all takes longer anyway.
    let hosts = place.cluster.as_ref().map_or(1, |(hosts, _)| hosts.0.len());
    let idle = match place.launch.filter(|_| place.guest.is_none()) {
        Some(_) => Duration::MAX,
        None => TICK.max(timeouts::heartbeat(hosts) / 10),
    };
    let host = Host { settings, place, simulation, publisher, confirm_claim, status_events };
    let stop_handle = Arc::new(OnceLock::<StopHandle>::new());
    let to_stop = stop_handle.clone();
    claim.watch(move || to_stop.wait().stop()).map_err(Error::other)?;
    let run = || host.run(folder, |given| on_start(stop_handle.get_or_init(|| given).clone()));
    std::thread::scope(|scope| {
        let running = std::thread::Builder::new().spawn_scoped(scope, run);
        let running = running.map_err(|error| Error::other(explain_refusal(error)))?;
        let mut wait = idle;
        while let heard @ (Ok(_) | Err(RecvTimeoutError::Timeout)) = to_show.recv_timeout(wait) {
            wait = if heard.is_ok() { Duration::ZERO } else { idle };
            let Some(stop_handle) = stop_handle.get() else { continue };
            let (event, deadline) = heard.ok().unzip();
            let status = event.as_ref().map(|event| &event.status);
            let is_commit = matches!(status, Some(Status::Announcement(Announcement::Commit(_))));
            let deadline = deadline.flatten().inspect(|_| crate::console::await_room());
            // Nothing slow may come between this check and the line.
            let is_in_time = deadline.map(|deadline| Instant::now() < deadline);
            if is_in_time != Some(false) {
                on_status(event, stop_handle);
            }
            is_in_time.into_iter().for_each(|is_printed| stop_handle.note_announced(is_printed));
            if is_commit {
                warpsim_runtime::release_free_memory();
            }
        }
        running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
