//! A launcher: it records each commit. It drops no line here, since none may need to be dropped.

use std::collections::BTreeSet;

use warpsim_catalog::RunId;
use warpsim_model::Time;
use warpsim_recovery::{HostId, Input};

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
}

impl Launcher {
    pub fn run(&self) -> RunId {
        RunId(self.folder + 1)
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

    pub fn greet(&mut self, host: HostId) {
        let input = Input::LauncherCaughtUp(self.launcher.has_caught_up);
        // It hears nothing that the host has decided before.
        if let Some(process) = self.process(host) {
            process.inbox.retain(|input| !matches!(input, Input::LauncherCaughtUp(_)));
            process.inbox.push_front(input);
        }
    }

    pub fn record_in_launcher(&mut self, time: Time) {
        if self.setup.starter == Starter::Hand || time <= self.launcher.record {
            return;
        }
        self.launcher.record = time;

        if !std::mem::replace(&mut self.launcher.has_caught_up, true) {
            self.hosts().for_each(|host| self.greet(host));
        }
    }
}
