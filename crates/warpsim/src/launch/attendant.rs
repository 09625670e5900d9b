//! The host's side of a launch. If the host is running already, this process only attaches to it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use miette::miette;
use rustix::process::{Signal, set_parent_process_death_signal};
use warpsim_cluster::{Bulletin, Dismissal, Error, Folder, Item, Place, Settings, Voice};
use warpsim_recovery::{Announcement, Ending, HostId};
use warpsim_transport::Secret;

use super::audience::Audience;
use super::dispatch::{self, Briefing, Dispatch};
use super::reprieve::Reprieve;
use crate::failure::{Failure, While};
use crate::scenario::{self, ModelKind};
use crate::{directory, host};

pub(crate) fn attend(me: HostId, models: &[ModelKind]) -> Result<(), Failure> {
    let (audience, reprieve) = (Arc::new(Audience::default()), Arc::new(Reprieve::new()?));
    audience.admit(io::stdout());
    let mut line = String::new();
    io::stdin().read_line(&mut line).while_("waiting for a launcher")?;
    let briefing: Briefing = dispatch::decode(&line).ok_or_else(|| {
        let help = "the command in --launch must pass standard input on, and start the same build of warpsim";
        Failure::BadInput(miette!(help = help, "the launcher's briefing did not arrive"))
    })?;
    if briefing.is_local {
        set_parent_process_death_signal(Some(Signal::KILL)).while_("starting")?;
    } else {
        signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default()).while_("starting")?;
    }
    audience.tell(&Dispatch::Ready);

    let door = Folder::of(&briefing.settings.out, me).join("door");
    // A host that works on another scenario in this folder is left alone, and this launch is refused.
    let Settings { out, job, .. } = &briefing.settings;
    let may_take_over = !briefing.is_local && directory::job_in(out).is_ok_and(|found| found == *job);
    if let Some(Ok(host)) = may_take_over.then(|| knock(&door, &briefing.secret)) {
        audience.close();
        return attach(host).while_("attached to a host");
    }
    let pulse = audience.clone();
    thread::spawn(move || {
        loop {
            thread::sleep(dispatch::PULSE);
            pulse.tell(&Dispatch::Ready);
        }
    });
    let ending = serve(me, briefing, &door, &audience, &reprieve, models);
    audience.tell(&Dispatch::Ended(ending));
    audience.close();
    Ok(())
}

fn serve(
    me: HostId,
    briefing: Briefing,
    door: &Path,
    audience: &Arc<Audience>,
    reprieve: &Arc<Reprieve>,
    models: &[ModelKind],
) -> Result<Ending, Error> {
    let Briefing { settings, hosts, secret, is_local, age } = briefing;
    let launch = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
    let _lock = (!is_local).then(|| directory::lock(&settings.out, false)).transpose()?;
    directory::claim(&settings.out, &settings.job)?;
    let simulation = scenario::rebuild(&settings.job, models)?;
    let folder = Folder::open(&settings.out, me)?;
    let listener = Folder::private(door).and_then(|()| at_door(door, |socket| UnixListener::bind(socket)));

    // A launcher needs the files, so if their keepers are lost, they must be computed again.
    let place = Place { me, cluster: Some((hosts, secret.clone())), hearsay: None };
    let on_start = |dismissal: Dismissal| {
        let orderly = Orderly { dismissal, reprieve: reprieve.clone() };
        if let (false, Ok(listener)) = (is_local, listener) {
            let (audience, orderly) = (audience.clone(), orderly.clone());
            thread::spawn(move || answer(&listener, &secret, &audience, &orderly));
        }
        thread::spawn(move || orderly.obey(io::stdin().lock(), is_local));
    };
    let out = settings.out.clone();
    let pass_on = |bulletin: Option<Bulletin>, dismissal: &Dismissal| {
        reprieve.mind(audience, dismissal);
        let Some(bulletin) = bulletin else { return };
        let is_wanted = match bulletin.item {
            Item::Files(_) => !is_local,
            Item::Announcement(Announcement::Notice(_)) => true,
            _ => bulletin.voice != Voice::Follower,
        };
        if is_wanted {
            audience.tell_bulletin(bulletin, &out);
        }
    };
    host::serve(settings, place, simulation, launch, &folder, on_start, pass_on)
}

/// Carries out launchers' orders.
#[derive(Clone)]
struct Orderly {
    dismissal: Dismissal,
    reprieve: Arc<Reprieve>,
}

impl Orderly {
    /// Stops the host if its launcher says so, or if a launcher that it can't outlive is gone.
    fn obey(&self, launcher: impl BufRead, is_local: bool) {
        let mut lines = launcher.lines().map_while(Result::ok).peekable();
        while lines.next_if(|line| line == dispatch::HURRY.trim_end()).is_some() {
            self.reprieve.extend();
            self.dismissal.foretell();
        }
        if lines.next().is_some() || is_local {
            self.dismissal.serve();
        }
    }
}

/// Names the socket through a file descriptor, since its path may have about 100 bytes at most.
fn at_door<T>(door: &Path, open: impl FnOnce(&str) -> io::Result<T>) -> io::Result<T> {
    let folder = File::open(door)?;
    open(&format!("/proc/self/fd/{}/socket", folder.as_raw_fd()))
}

/// Reaches a running host of the same launch. One of another launch stops, to make way.
fn knock(door: &Path, secret: &Secret) -> io::Result<BufReader<UnixStream>> {
    let mut host = at_door(door, |socket| UnixStream::connect(socket))?;
    host.write_all(dispatch::encode(secret).as_bytes())?;
    let mut host = BufReader::new(host);
    if host.fill_buf()?.is_empty() { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(host) }
}

fn answer(listener: &UnixListener, secret: &Secret, audience: &Audience, orderly: &Orderly) {
    for caller in listener.incoming().flatten() {
        let (Ok(output), mut input, mut line) = (caller.try_clone(), BufReader::new(caller), String::new())
        else {
            continue;
        };
        match input.read_line(&mut line).ok().and_then(|_| dispatch::decode::<Secret>(&line)) {
            Some(theirs) if theirs == *secret => {
                audience.admit(output);
                let orderly = orderly.clone();
                thread::spawn(move || orderly.obey(input, false));
            }
            Some(_) => orderly.dismissal.serve(),
            None => {}
        }
    }
}

/// Joins this process's standard input and output to the host's, until the host ends.
fn attach(host: BufReader<UnixStream>) -> io::Result<()> {
    let mut input = host.get_ref().try_clone()?;
    thread::spawn(move || io::stdin().lines().try_for_each(|line| writeln!(input, "{}", line?)));
    host.lines().try_for_each(|line| writeln!(io::stdout(), "{}", line?))
}
