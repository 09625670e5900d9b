//! `warpsim run --hosts`: starts every host, restarts those that die, and shows one run.
//!
//! The launcher takes no part in the protocol. It talks to each host through the standard input and
//! output of the command that started it, so it needs no port, and the secret and the scenario
//! reach a machine as privately as that command does.

mod attendant;
mod audience;
mod dispatch;
mod download;
mod fleet;
mod reprieve;
mod slot;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

pub(crate) use attendant::attend;
use dispatch::{Briefing, Dispatch};
pub(crate) use fleet::{BRIEFED, Fleet};
use miette::miette;
use slot::{Heard, Slot};
use warpsim_cluster::{Bulletin, Error, Item, Publication, Settings, Voice};
use warpsim_model::Time;
use warpsim_recovery::{Announcement, Commit, Ending, HostId};
use warpsim_transport::Secret;

use crate::directory;
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::preemption::{Notices, Order, Preemption, STOPPING};
use crate::records::Recorder;

const TICK: Duration = Duration::from_millis(20);
/// While a quorum was heard from this recently, hosts that work apart from it are not shown.
const QUORUM_MEMORY: Duration = Duration::from_secs(5);
/// How long hosts get to exit by themselves.
const PARTING_TIME: Duration = Duration::from_secs(3);

struct Launcher<'a> {
    fleet: Fleet,
    out: &'a Path,
    display: &'a mut Display,
    slots: Vec<Slot>,
    inbox: mpsc::Receiver<(HostId, Heard)>,
    recorder: Option<Recorder>,
    quorum_heard: Option<Instant>,
    committed: Option<Time>,
    preemption: Preemption,
}

pub(crate) fn run(
    fleet: Fleet,
    settings: Settings,
    out: &Path,
    display: &mut Display,
    launch: Instant,
    notices: Notices,
) -> Result<(), Failure> {
    let mut briefing = brief(&fleet, settings, out)?;
    let is_remote = !fleet.is_local();
    let recorder = is_remote.then(|| Recorder::open(out, &briefing.settings.job)).transpose()?;

    let (post, inbox) = mpsc::channel();
    let slots =
        (0..fleet.hosts.0.len() as u32).map(|host| Slot::new(HostId(host), out, post.clone())).collect();
    let mut launcher = Launcher {
        fleet,
        out,
        display,
        slots,
        inbox,
        recorder,
        quorum_heard: None,
        committed: None,
        preemption: Preemption::new(notices),
    };
    let ending = loop {
        briefing.age = launch.elapsed();
        match launcher.tend(&briefing).and_then(|()| launcher.listen()) {
            Ok(None) if launcher.heed_notices() => break Err(launcher.preemption.conclude(launcher.display)),
            Ok(None) => {}
            Ok(Some(ending)) => break launcher.display.ending(out, ending),
            Err(failure) => break Err(failure),
        }
    };
    launcher.part();
    ending
}

fn brief(fleet: &Fleet, settings: Settings, out: &Path) -> Result<Briefing, Failure> {
    let (mut secret, is_local) = (Secret::generate(), fleet.is_local());
    if !is_local {
        let folder = directory::of_launcher(out);
        secret = Secret::kept_in(&folder.join("secret"), secret)
            .while_(format_args!("keeping the secret in {}", folder.display()))?;
    } else if settings.etcd.is_empty() && fleet.hosts.0.len() > 1 {
        warpsim_cluster::require_etcd()?;
    }
    // Hosts of a launch with other flags get another secret, so the two never mix.
    let secret = secret.derive(dispatch::encode(&(&settings, &fleet.hosts)).as_bytes());
    Ok(Briefing { settings, hosts: fleet.hosts.clone(), secret, is_local, age: Duration::ZERO })
}

impl Launcher<'_> {
    /// Starts the hosts that are due, and fails if most are past helping.
    fn tend(&mut self, briefing: &Briefing) -> Result<(), Failure> {
        let mut line = None;
        for slot in &mut self.slots {
            if !self.fleet.is_local() {
                slot.mind_silence(TICK);
            }
            if let Some(news) = slot.reap() {
                self.display.warn(&news);
            }
            if slot.is_due() {
                let line = line.get_or_insert_with(|| Arc::<str>::from(dispatch::encode(briefing)));
                let command = self.fleet.command(slot.host)?;
                let program = command.get_program().to_owned();
                slot.start(command, line.clone())
                    .map_err(|error| Failure::BadInput(miette!("can't run {program:?}: {error}")))?;
            }
        }
        let hopeless: Vec<_> = self.slots.iter().filter_map(Slot::hopeless).collect();
        if hopeless.len() * 2 > self.slots.len() { Err(hopeless[0].clone().into()) } else { Ok(()) }
    }

    /// Returns whether to stop for a signal. One that only a few hosts got is just a failure of theirs.
    fn heed_notices(&mut self) -> bool {
        let notices = Vec::from_iter(self.slots.iter().filter_map(Slot::notice));
        let running = self.slots.iter().filter(|slot| slot.is_running()).count();
        if notices.len() * 2 > running {
            notices.into_iter().for_each(|notice| self.preemption.notices.serve(notice));
        }
        match self.preemption.poll() {
            Some(Order::Hurry) => {
                self.display.warn(STOPPING);
                self.slots.iter_mut().for_each(Slot::hurry);
            }
            Some(Order::Stop) => return true,
            None => {}
        }
        running == 0 && self.preemption.notices.gravest().is_some()
    }

    /// Listens for a tick. Returns the run's ending, once all that it left is in the folder.
    fn listen(&mut self) -> Result<Option<Ending>, Failure> {
        let deadline = Instant::now() + TICK;
        while let Some(left) = deadline.checked_duration_since(Instant::now())
            && let Ok((host, heard)) = self.inbox.recv_timeout(left)
        {
            if let Heard::DownloadFailed(error) = heard {
                return Err(error).while_(format_args!("writing the result in {}", self.out.display()));
            }
            let slot = &mut self.slots[host.index()];
            match slot.hear(heard) {
                None | Some(Dispatch::Ready | Dispatch::Noticed(_) | Dispatch::TableChunk { .. }) => {}
                Some(Dispatch::Remark(text)) => self.display.warn(&format!("{host}: {text}")),
                Some(Dispatch::Bulletin(bulletin)) => self.relay(bulletin),
                Some(Dispatch::Ended(Ok(Ending::Failed(why)))) => {
                    slot.retire(Error::Other(why.clone()));
                    // It has waited for the hosts that are down, and nobody is left who knows better.
                    if !self.slots.iter().any(Slot::is_up) {
                        return Err(Error::Other(why).into());
                    }
                }
                // Without the files, hosts are started again until one that has them sends them.
                Some(Dispatch::Ended(Ok(Ending::Published(_)))) if !Publication::is_in(self.out) => {}
                Some(Dispatch::Ended(Ok(ending))) => {
                    if let Ending::Reached(commit) = &ending {
                        self.announce(commit.clone());
                    }
                    return Ok(Some(ending));
                }
                Some(Dispatch::Ended(Err(Error::Dismissed))) => return Err(Error::Dismissed.into()),
                Some(Dispatch::Ended(Err(error))) => {
                    self.display.warn(&format!("{host}: {error}"));
                    slot.blame(error);
                }
            }
        }
        Ok(None)
    }

    fn relay(&mut self, Bulletin { voice, item }: Bulletin) {
        self.preemption.observe(&item);
        if voice == Voice::Leader {
            self.quorum_heard = Some(Instant::now());
        }
        let is_aside = voice == Voice::Minority
            && self.quorum_heard.is_some_and(|heard| heard.elapsed() < QUORUM_MEMORY);
        match item {
            Item::Announcement(Announcement::Commit(commit)) => self.announce(commit),
            Item::Announcement(Announcement::Resumed(time)) if Some(time) < self.committed => {}
            _ if is_aside => {}
            item => self.display.show(item),
        }
    }

    /// Shows a commit, unless the word of a later leader has overtaken it.
    fn announce(&mut self, commit: Commit) {
        if self.committed < Some(commit.time()) {
            self.committed = Some(commit.time());
            self.display.commit(commit.time(), commit.totals);
            // Only `verify` and `report` read these, so the run goes on without.
            if let Some(Err(error)) = self.recorder.as_ref().map(|recorder| recorder.record(&commit)) {
                self.display.warn(&error.to_string());
            }
        }
    }

    /// Leaves no process behind.
    fn part(mut self) {
        self.slots.iter_mut().for_each(Slot::dismiss);
        let deadline = Instant::now() + PARTING_TIME;
        self.slots.iter_mut().for_each(|slot| slot.end_by(deadline));
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Whether the launcher of two hosts stops when the first gives up. The second has run before.
    fn stops_when_a_host_gives_up(other_is_up: bool) -> bool {
        let (post, inbox) = mpsc::channel();
        let mut launcher = Launcher {
            fleet: Fleet::local(2).unwrap(),
            out: Path::new("unused"),
            display: &mut Display::new(true, Default::default()),
            slots: Vec::from([0, 1].map(|host| Slot::new(HostId(host), Path::new("unused"), post.clone()))),
            inbox,
            recorder: None,
            quorum_heard: None,
            committed: None,
            preemption: Preemption::new(Notices::default()),
        };
        for slot in &mut launcher.slots {
            slot.start(Command::new("cat"), "".into()).unwrap();
            slot.hear(Heard::Line(Dispatch::Ready));
        }
        if !other_is_up {
            launcher.slots[1].end_by(Instant::now());
        }
        let last_word = Dispatch::Ended(Ok(Ending::Failed("nobody came".into())));
        post.send((HostId(0), Heard::Line(last_word))).unwrap();
        let mut heard = Ok(None);
        while heard.is_ok() && launcher.slots[0].hopeless().is_none() {
            heard = launcher.listen();
        }
        launcher.slots.iter_mut().for_each(|slot| slot.end_by(Instant::now()));
        heard.is_err()
    }

    #[test]
    fn a_launcher_gives_up_with_the_last_host_that_is_up_and_no_sooner() {
        assert!(stops_when_a_host_gives_up(false));
        assert!(!stops_when_a_host_gives_up(true));
    }
}
