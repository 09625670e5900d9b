//! A launcher: it records each commit. Unless a test says otherwise it drops no line here, since none may need to be dropped.

use std::collections::BTreeSet;

use warpsim_catalog::RunId;
use warpsim_model::Time;
use warpsim_recovery::{Action, Announcement, HostId, Input, RosterVersion};

use crate::world::{Starter, World};

#[derive(Default)]
pub struct Launcher {
    /// The last commit that it has recorded, and the folder that this is in.
    pub record: Time,
    pub folder: u64,
    /// The id in the folder of which that is a copy.
    pub copy_of: Option<RunId>,
    /// The folders that have an id.
    used_folders: BTreeSet<u64>,
    has_caught_up: bool,
    /// Whether it drops the lines that are below its record. An edit may make a majority of hosts that have been cut off.
    pub drops_late_lines: bool,
    pub roster: RosterVersion,
    /// The hosts that it can neither hear nor tell anything.
    pub lost_logins: BTreeSet<HostId>,
}

impl Launcher {
    pub fn drops(&self, action: &Action) -> bool {
        let time = match action {
            Action::Announce(line) | Action::AnnounceOrDrop(line, _) => match line {
                Announcement::Commit(commit) => commit.time(),
                Announcement::Resumed(time) => *time,
                _ => return false,
            },
            _ => return false,
        };
        self.drops_late_lines && time < self.record
    }

    pub fn run(&self) -> RunId {
        RunId((self.folder + 1) << 32)
    }
}

impl World {
    /// Starts the launcher again. It attaches to the hosts that are running.
    pub fn relaunch(&mut self) {
        if self.setup.starter == Starter::Hand {
            return;
        }
        self.log(format_args!("the launcher starts"));
        let launcher = &mut self.launcher;
        launcher.has_caught_up = launcher.used_folders.insert(launcher.folder);
        if self.setup.starter == Starter::ForgetfulLauncher {
            launcher.record = Time::ZERO;
        }
        self.hosts().for_each(|host| self.greet(host));
    }

    pub fn has_login(&self, host: HostId) -> bool {
        self.setup.starter != Starter::Hand
            && !self.guests.contains(&host)
            && !self.launcher.lost_logins.contains(&host)
    }

    /// Logs in again where that was lost, and sends the roster first.
    pub fn log_in(&mut self, host: HostId) {
        let roster = self.roster();
        if self.launcher.lost_logins.remove(&host)
            && self.has_login(host)
            && let Some(process) = self.process(host)
        {
            process.inbox.push_front(Input::Roster(roster));
        }
    }

    pub fn greet(&mut self, host: HostId) {
        if self.has_login(host) {
            self.tell(
                host,
                Input::LauncherHeard(self.launcher.has_caught_up.then_some(self.launcher.record)),
            );
        }
    }

    pub fn record_in_launcher(&mut self, time: Time) {
        if self.setup.starter == Starter::Hand || time <= self.launcher.record {
            return;
        }
        (self.launcher.record, self.launcher.has_caught_up) = (time, true);
    }
}
