//! What a launcher's command runs on each machine: a host that takes its configuration and its orders from
//! standard input. If the host is running already, this process only attaches to it.

use std::io::{self, BufRead, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};
use std::thread;
use std::time::Instant;

use miette::miette;
use rustix::process::{Signal, set_parent_process_death_signal};
use warpsim_catalog::CheckpointId;
use warpsim_cluster::{
    Error, Folder, Place, Settings, Source, Status, StatusEvent, StopHandle, build_hash, last_recorded,
    saved_name, say_if_slow,
};
use warpsim_model::Time;
use warpsim_recovery::{Announcement, Ending, HostId};
use warpsim_run_folder::FolderLock;
use warpsim_runtime::{CompiledFiles, OUT_OF_MEMORY_STATUS, note_launched, on_out_of_memory};
use warpsim_store::{FileId, is_absent};
use warpsim_transport::Secret;

use super::checkpoint_transfer;
use super::control_socket::{Caller, ControlSocket, Purpose, forward_stdio, stop_other_launches};
use super::forwarding::{ForwardingNote, LatestRoster};
use super::grace_period::GracePeriod;
use super::holdings::Transfer;
use super::protocol::{self, HostConfig, HostMessage, Update};
use super::starts::{Login, Starts};
use super::subscribers::Subscribers;
use crate::claim::{self, Claim};
use crate::console;
use crate::console::warn_if_disk_is_slow;
use crate::directory::JOB;
use crate::failure::{Failure, While};
use crate::host;
use crate::overwrite::Successor;
use crate::partial::{Contribution, Part};
use crate::records::Stores;
use crate::scenario::{self, ModelKind};
use crate::slurm::watch_script_node;

/// How many hosts send the launcher each part of a partial result that is in a shared store.
const SENDERS: u32 = 3;

pub fn run_host(me: HostId, models: &[ModelKind]) -> Result<(), Failure> {
    on_out_of_memory(|| OUT_OF_MEMORY_STATUS);
    note_launched();
    let launchers = Arc::new(Subscribers::default());
    let grace_period = GracePeriod::watch(launchers.clone())?;
    launchers.add(io::stdout());
    let config = read_config()?;
    // A local host dies with its launcher, and a remote one outlives the end of its `ssh` session.
    if config.is_local {
        set_parent_process_death_signal(Some(Signal::KILL)).while_("starting")?;
    } else {
        signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default()).while_("starting")?;
    }
    launchers.broadcast(&HostMessage::Heartbeat);

    // A host that works on another scenario in this folder is left alone, and this launch is refused. One of the
    // launcher's build is attached to, even if another has been installed here since.
    let Settings { out, job, .. } = &config.settings;
    if !config.is_local
        && claim::has_job_of(&config.build, out, job)
        && let Ok(host) = ControlSocket::of(out, me).connect(&config.secret, config.login())
    {
        launchers.close();
        return forward_stdio(host).while_("attached to a host");
    }
    send_heartbeats(launchers.clone());
    let ending = match config.only_stop {
        true => Err(Error::Stopped),
        false => serve(me, config, &launchers, &grace_period, models),
    };
    launchers.broadcast(&HostMessage::Finished(ending.map_err(Error::named)));
    launchers.close();
    Ok(())
}

fn read_config() -> Result<HostConfig, Failure> {
    let mut line = String::new();
    io::stdin().read_line(&mut line).while_("waiting for a launcher")?;
    HostConfig::from_line(&line).ok_or_else(|| {
        let help = "the command in --launch must pass standard input on, and start the same build of warpsim";
        Failure::BadInput(miette!(help = help, "the launcher's configuration did not arrive"))
    })
}

fn send_heartbeats(launchers: Arc<Subscribers>) {
    thread::spawn(move || {
        loop {
            thread::sleep(protocol::HEARTBEAT_INTERVAL);
            launchers.broadcast(&HostMessage::Heartbeat);
        }
    });
}

fn serve(
    me: HostId,
    config: HostConfig,
    launchers: &Arc<Subscribers>,
    grace_period: &Arc<GracePeriod>,
    models: &[ModelKind],
) -> Result<Ending, Error> {
    let login = config.login();
    let HostConfig {
        mut settings,
        hosts,
        edits,
        secret,
        run_secret,
        is_local,
        compiled,
        build,
        age,
        cpu,
        ..
    } = config;
    settings.job.compiled = CompiledFiles::at(compiled);
    let (launch, out) = (Instant::now().checked_sub(age).unwrap_or_else(Instant::now), settings.out.clone());
    // The launcher's folder would say that its build made what this one computes.
    if build_hash().while_("reading this program")? != build {
        return Err(Error::BadInput("it has another build of warpsim than its launcher".into()));
    }
    let starting = warn_if_disk_is_slow(&out);
    // A local host's launcher has claimed this very folder.
    let was_removed = is_local && is_absent(&out.join(JOB));
    let successor = (!is_local).then(|| Successor::of_host(me, &config.overwrite, &settings)).transpose()?;
    let on_commit = successor.as_ref().map(|successor| Arc::from(successor.on_commit()));
    let claim = Claim::hold(&out, &settings.job)?;
    if was_removed {
        claim.note_removal()?;
    }
    let listed = LatestRoster::new(out);
    let settings = claim.localise(settings);
    if settings.can_be_overtaken() {
        launchers.allow_for_overtaking();
    }
    let out = settings.out.clone();
    let _lock = (!is_local).then(|| claim.lock(false)).transpose()?;
    drop(starting);
    let name = saved_name(&settings.job);
    if !is_local && !config.launch.has_committed {
        let mut unasked = ForwardingNote::read(&out, &name, config.launch.floor).places;
        unasked.retain(|place| !place.is_among(&config.known_places));
        if !unasked.is_empty() {
            launchers.broadcast(&HostMessage::Moved(unasked));
            return Err(Error::Other("the run has gone on on other machines".into()));
        }
    }
    let simulation = scenario::rebuild(&settings.job, models)?;
    if !is_local {
        let _notice = say_if_slow("an earlier launch's hosts to stop".into(), |text| console::warn(&text));
        if let Some(number) = stop_other_launches(&out, &secret, Purpose::MakeRoom(login.number)) {
            launchers.broadcast(&HostMessage::Superseded(number));
            return Err(Error::Other("a later start has this machine".into()));
        }
    }
    let starting = warn_if_disk_is_slow(&out);
    let folder = Folder::open(&out, me)?;
    let callers = (!is_local).then(|| ControlSocket::of(&out, me).listen());
    drop(starting);

    // An earlier completion is ignored. A launcher needs the result's files, so if the hosts that had them are lost,
    // the run must compute them again.
    let host_count = hosts.0.len() as u32;
    listed.note(&hosts, &edits);
    let disk = || Stores::of_host(&folder, &settings.job);
    let mut unread = io::Cursor::default();
    if let Some((gathered, disk)) = config.gathered.as_ref().and_then(|it| Some((it, disk().ok()?))) {
        let place = folder.path().join(&name);
        let given = checkpoint_transfer::given_files(&place, gathered.0.commit.checkpoint);
        // Were it to go on, it would compute from zero, and the next launcher would only attach to it.
        let lines = checkpoint_transfer::fetch(gathered, (me, hosts.0.len()), (&disk, given), launchers);
        unread = io::Cursor::new(lines.ok_or("the login has ended").while_("fetching the checkpoint")?);
    }
    let (stopped_at, (wants, wanted)) = (Arc::<OnceLock<Time>>::default(), mpsc::channel());
    let only_sends_files = Arc::<AtomicBool>::default();
    let place = Place {
        me,
        cluster: Some((hosts, run_secret)),
        completion: None,
        edits,
        guest: None,
        launch: Some(config.launch),
        launchers_memory: config.memory,
        processor_times: config.processor_times,
    };
    let on_start = |stop_handle: StopHandle| {
        grace_period.stop_handle.get_or_init(|| stop_handle.clone());
        let (grace_period, launchers) = (grace_period.clone(), launchers.clone());
        let handler = RequestHandler {
            starts: Arc::default(),
            listed: listed.clone(),
            on_commit: on_commit.clone(),
            only_sends_files: only_sends_files.clone(),
            first_start: login.start,
            stopped_at: stopped_at.clone(),
            wants,
            stop_handle,
            grace_period,
            launchers,
            folder_lock: folder.folder_lock(),
        };
        handler.starts().note_heard(login, Instant::now());
        let starts = handler.starts.clone();
        watch_script_node(me, move || starts.lock().is_ok_and(|it| it.are_all_silent(Instant::now())));
        if let Some(Ok(callers)) = callers {
            let handler = handler.clone();
            thread::spawn(move || callers.for_each(|caller| handler.attach(caller, &secret)));
        }
        thread::spawn(move || handler.follow(login, unread.chain(io::stdin().lock()), is_local));
    };
    let mut place_in_epoch = None;
    let on_status = |status: Option<StatusEvent>, _: &StopHandle| {
        if let Some(StatusEvent { status: Status::Roster(hosts, edits), .. }) = &status {
            listed.note(hosts, edits);
        }
        if let Some(StatusEvent {
            status: Status::Announcement(Announcement::Started { roster, .. }), ..
        }) = &status
        {
            let position = roster.iter().position(|(host, _)| *host == me);
            place_in_epoch = position.map(|position| (position as u32, roster.len() as u32));
        }
        if let Some(StatusEvent { status: Status::HandingOver | Status::EpochOver, .. }) = status {
            grace_period.note_hand_over();
        }
        if let Some(status) = status.filter(|status| launcher_needs(status, is_local)) {
            launchers.broadcast_status(status, &out);
        }
    };
    let ending = host::serve(
        settings.clone(),
        place,
        simulation.clone(),
        (launch, cpu),
        (&claim, &folder),
        on_start,
        on_status,
    );
    if stopped_at.get().is_some() || matches!(ending, Ok(Ending::Published(_) | Ending::Reached(_))) {
        on_commit.iter().for_each(|call| call());
    }
    successor.inspect(|successor| successor.settle());
    only_sends_files.store(stopped_at.get().is_some() || matches!(ending, Ok(Ending::Reached(_))), Relaxed);
    let offer = |time| disk().map(|disk| checkpoint_transfer::offer(time, &disk, launchers, &wanted));
    if let Some(&time) = stopped_at.get() {
        _ = offer(time);
        return ending;
    }
    let ending = ending?;
    if matches!(ending, Ending::Left(_)) && !is_local {
        // A disk that is full or failing may be why it leaves.
        let after = last_recorded(folder.path(), &name).unwrap_or(config.launch.floor);
        launchers.broadcast(&match (ForwardingNote { after, places: listed.places() }).leave(&out, &name) {
            Ok(()) => HostMessage::Noted,
            Err(why) => HostMessage::Text(format!("it can't note where the run has gone: {why}")),
        });
    }
    // A local launcher reads the checkpoint for itself.
    if let (Ending::Reached(commit), false) = (&ending, is_local) {
        let send = |contribution| {
            launchers.broadcast(&HostMessage::Partial(contribution));
            launchers.flush()
        };
        let place = place_in_epoch.unwrap_or((me.0, host_count));
        // Other hosts have copies of what can't be read here, and the launcher says so if none sends them.
        _ = send_partial_result(commit.checkpoint, place, &folder, &settings, send);
        if settings.store.is_none() {
            // The launcher publishes before it asks for any file.
            launchers.broadcast(&HostMessage::Finished(Ok(ending.clone())));
            _ = offer(commit.time());
        }
    }
    Ok(ending)
}

/// Sends this host's share of a partial result, for as long as `send` succeeds: the files on its disk, or some of those in
/// a shared store, which the launcher's machine may not have mounted. Those are shared out among the hosts of the last epoch,
/// since the others may be down.
fn send_partial_result(
    checkpoint: CheckpointId,
    (place, hosts): (u32, u32),
    folder: &Folder,
    settings: &Settings,
    send: impl Fn(Contribution) -> bool,
) -> Result<(), Failure> {
    let stores = match settings.own_store()? {
        None => Stores::of_host(folder, &settings.job)?,
        shared => Stores::of_run(&settings.out, &settings.job, shared)?,
    };
    // A file's senders are far apart in the hosts file, since neighbours often fail together.
    let is_mine = |rank| {
        settings.store.is_none() || (0..SENDERS).any(|turn| (rank + turn * hosts / SENDERS) % hosts == place)
    };
    for part in Part::all_in(&stores, checkpoint, is_mine, settings)?.into_iter().flatten() {
        send(Contribution::Part(part));
    }
    if let Ok(commit) = stores.commit(checkpoint) {
        let disk = Stores::of_host(folder, &settings.job)?;
        let spares = disk.pieces().unwrap_or_default();
        let ids = commit.rows.iter().flat_map(|pieces| pieces.ids());
        let ids = ids.filter(|id| is_mine(id.rank) || spares.contains(id));
        let read = |id: warpsim_catalog::PieceId| {
            let piece = match stores.get(FileId::Piece(id)) {
                Ok(piece) => is_mine(id.rank).then_some(piece)?,
                Err(error) => {
                    let spare = disk.get(FileId::Piece(id)).ok()?;
                    console::warn(&format!("{error}; its spare is used"));
                    _ = stores.put(&spare);
                    spare
                }
            };
            Some(Contribution::Piece(id, piece.rows().ok()?.to_vec().into()))
        };
        [Contribution::Record(commit.clone())].into_iter().chain(ids.filter_map(read)).all(send);
    }
    Ok(())
}

/// A follower only repeats its leader, and a local launcher can see the files for itself.
fn launcher_needs(status: &StatusEvent, is_local: bool) -> bool {
    match status.status {
        Status::Files(_) => !is_local,
        Status::Announcement(Announcement::Notice(_))
        | Status::EpochOver
        | Status::Roster(..)
        | Status::Remember(_)
        | Status::Used(..) => true,
        Status::HandingOver => false,
        _ => status.source != Source::Follower,
    }
}

/// Carries out launchers' requests.
#[derive(Clone)]
struct RequestHandler {
    starts: Arc<Mutex<Starts>>,
    listed: LatestRoster,
    /// It is called whenever a launcher says that it has announced a commit.
    on_commit: Option<Arc<dyn Fn() + Send + Sync>>,
    /// Whether the host has stopped, and is sending its last files.
    only_sends_files: Arc<AtomicBool>,
    /// The one that has started this host.
    first_start: u64,
    /// The checkpoint that the host has been told to stop at, and the files of it that the launcher wants. None means no more.
    stopped_at: Arc<OnceLock<Time>>,
    wants: mpsc::Sender<Vec<FileId>>,
    stop_handle: StopHandle,
    grace_period: Arc<GracePeriod>,
    launchers: Arc<Subscribers>,
    folder_lock: Arc<FolderLock>,
}

impl RequestHandler {
    fn starts(&self) -> MutexGuard<'_, Starts> {
        self.starts.lock().expect("nothing panics with the lock")
    }

    /// Reads one launcher's requests. A remote host goes on when its launcher's input ends, and a local one stops.
    fn follow(&self, login: Login, launcher: impl BufRead, is_local: bool) {
        for line in launcher.lines().map_while(Result::ok) {
            let (mut starts, now, line) = (self.starts(), Instant::now(), line + "\n");
            starts.note_heard(login, now);
            match (&*line, protocol::decode(&line)) {
                (ping, _) if ping.starts_with(protocol::PING) => {
                    if let Ok(number) = ping[protocol::PING.len()..].trim_end().parse() {
                        self.launchers.broadcast(&HostMessage::Pong(number));
                    }
                }
                (protocol::WAIT_REQUEST, _) => self.launchers.note_sign_of_life(),
                // What any other start says of the last commit may be from before this host lost its disk.
                (_, Some(Update::Heard(last_commit))) => {
                    self.on_commit.iter().filter(|_| last_commit > Some(Time::ZERO)).for_each(|call| call());
                    self.stop_handle.note_launcher(last_commit.filter(|_| login.start == self.first_start))
                }
                _ if starts.is_succeeded(login, now) => {}
                (_, Some(Update::Roster(hosts, edits))) => {
                    self.listed.note(&hosts, &edits);
                    self.stop_handle.change_hosts(&hosts, &edits)
                }
                (_, Some(Update::StopAt(checkpoint))) => {
                    _ = self.stopped_at.set(checkpoint);
                    self.stop(&mut starts);
                }
                (_, Some(Update::Transfer(Transfer::Want(files)))) => _ = self.wants.send(files),
                (protocol::CHECKPOINT_REQUEST, _) => {
                    self.grace_period.extend();
                    self.stop_handle.prepare_to_stop();
                }
                _ => {
                    _ = self.wants.send(Vec::new());
                    return self.stop(&mut starts);
                }
            }
        }
        self.starts().note_ended(login);
        self.folder_lock.launcher_left();
        if is_local {
            self.stop_handle.stop();
        }
    }

    fn stop(&self, starts: &mut Starts) {
        starts.is_stopping = true;
        self.stop_handle.stop();
    }

    /// Serves a new launcher with the same flags. For a later one with others, this host stops to make room.
    fn attach(&self, mut caller: Caller, secret: &Secret) {
        let latest = self.starts().latest;
        let is_orphan_of = |id| id == Some(latest.launcher) && self.starts().are_all_silent(Instant::now());
        let login = match caller.purpose {
            Some(Purpose::Recall { by, heir_of }) if !latest.is_before(by) && !is_orphan_of(heir_of) => {
                return drop(writeln!(caller.output));
            }
            Some(Purpose::Attach(Login { number, .. }) | Purpose::MakeRoom(number))
                if caller.secret != *secret && number.is_before(latest) =>
            {
                let refusal = protocol::encode(&HostMessage::Superseded(latest.number));
                return drop(caller.output.write_all(refusal.as_bytes()));
            }
            Some(Purpose::Attach(login)) => Some(login),
            _ => None,
        };
        // A new login has missed what was sent so far, and the old one may never read the rest. All of it is on the disk, for the
        // host that the new one starts.
        if self.only_sends_files.load(Relaxed) && (login.is_some() || caller.secret != *secret) {
            std::process::exit(0);
        }
        let mut starts = self.starts();
        if caller.secret != *secret {
            _ = self.wants.send(Vec::new());
        }
        if caller.secret != *secret || starts.is_stopping {
            return self.stop(&mut starts);
        }
        // Any answer tells a host of this launch that there is nothing to stop here.
        let Some(login) = login else { return drop(writeln!(caller.output)) };
        if starts.note_heard(login, Instant::now()) {
            self.launchers.forget_last_commit();
            self.grace_period.withdraw_extension();
            self.stop_handle.carry_on();
        }
        self.folder_lock.launcher_came();
        self.launchers.add(caller.output);
        let handler = self.clone();
        thread::spawn(move || handler.follow(login, caller.input, false));
    }
}
