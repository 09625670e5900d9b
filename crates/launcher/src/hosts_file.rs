//! Reading the hosts file again at SIGHUP. A host is known by its machine and its port, and keeps its number though its name or
//! its rack may change. A new line gets the next number.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use signal_hook::consts::SIGHUP;
use warpsim_files::outside as fs;
use warpsim_recovery::{HostId, RosterVersion};
use warpsim_transport::{Host, Hosts};

use super::protocol::{HostConfig, Update, encode};
use crate::failure::{Failure, While};

pub(super) struct HostsFile {
    path: PathBuf,
    /// When it had been written, and what it held, at the last look.
    version: Option<(SystemTime, Vec<u8>)>,
    has_signal: Arc<AtomicBool>,
    /// Whether SIGHUP was ignored at the launch, as under `nohup`.
    outlives_terminal: bool,
    /// What tells a running host of the hosts.
    pub line: Arc<str>,
    /// The latest roster that a host has told of, until it is dealt with.
    reported: Option<(RosterVersion, Hosts)>,
}

impl HostsFile {
    pub fn watch(path: PathBuf, config: &HostConfig) -> Result<Self, Failure> {
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored = status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
        let (has_signal, outlives_terminal) =
            (Arc::<AtomicBool>::default(), ignored.is_some_and(|set| set >> (SIGHUP - 1) & 1 == 1));
        signal_hook::flag::register(SIGHUP, has_signal.clone()).while_("catching signals")?;
        Ok(Self {
            version: version_of(&path),
            path,
            has_signal,
            outlives_terminal,
            line: line_of(config),
            reported: None,
        })
    }

    pub fn note_roster_of_host(&mut self, hosts: Hosts, version: RosterVersion) {
        if self.reported.as_ref().is_none_or(|(latest, _)| *latest < version) {
            self.reported = Some((version, hosts));
        }
    }

    /// Reads the file into `config` if a signal has come. Returns what to tell the user.
    pub fn follow(&mut self, config: &mut HostConfig) -> Option<String> {
        // An earlier launcher's edits are undone by a later version, which has the hosts that it added leave.
        if let Some((version, hosts)) =
            self.reported.take().filter(|(version, _)| *version > config.edits.version)
        {
            let known = config.hosts.0.len();
            config.edits.removed.extend((known as u32..hosts.0.len() as u32).map(HostId));
            config.hosts.0.extend(hosts.0.into_iter().skip(known));
            self.issue_after(version, config);
        }
        if !self.has_signal.swap(false, Relaxed) {
            return None;
        }
        // If the file is untouched, the signal has its first meaning: the terminal has closed.
        if std::mem::replace(&mut self.version, version_of(&self.path)) == self.version
            && !self.outlives_terminal
        {
            _ = signal_hook::low_level::emulate_default_handler(SIGHUP);
        }
        let name = self.path.display();
        Some(match self.read(&config.hosts) {
            Ok(mut listed) => {
                listed.keep_apart(&config.run_secret);
                let notice = format!("{name} now lists {} hosts", listed.0.len());
                let _notice = crate::host::say_if_lookups_are_slow();
                config.hosts.rename_as_in(&listed);
                config.edits.removed = add_lines(&mut config.hosts.0, listed.0);
                self.issue_after(config.edits.version, config);
                notice
            }
            Err(why) => format!("the hosts stay as they are, since {name} can't be used: {why}"),
        })
    }

    fn issue_after(&mut self, last: RosterVersion, config: &mut HostConfig) {
        config.edits.version = last.next(config.start);
        self.line = line_of(config);
    }

    fn read(&self, running: &Hosts) -> Result<Hosts, String> {
        if running.0.len() == 1 {
            return Err("a lone host has no port, so start the run again to give it others".into());
        }
        let listed: Hosts =
            crate::scenario::read_text(&self.path).map_err(|error| error.to_string())?.parse()?;
        let _notice = crate::host::say_if_lookups_are_slow();
        listed.refuse_unknown_names(running).map(|()| listed)
    }
}

fn version_of(file: &Path) -> Option<(SystemTime, Vec<u8>)> {
    fs::metadata(file).and_then(|found| found.modified()).ok().zip(fs::read(file).ok())
}

fn line_of(config: &HostConfig) -> Arc<str> {
    encode(&Update::Roster(config.hosts.clone(), config.edits.clone())).into()
}

/// Adds those of the `listed` hosts that are not `known`, and returns the known ones that are not listed.
fn add_lines(known: &mut Vec<Host>, listed: Vec<Host>) -> BTreeSet<HostId> {
    let mut unlisted = BTreeSet::from_iter((0..known.len() as u32).map(HostId));
    for mut line in listed {
        known.iter_mut().filter(|old| old.name == line.name).for_each(|old| old.rack.clone_from(&line.rack));
        let is_same = |old: &Host| (&old.name, old.named_port()) == (&line.name, line.named_port());
        if let Some(&host) = unlisted.iter().find(|host| is_same(&known[host.index()])) {
            unlisted.remove(&host);
            continue;
        }
        // The machine's other hosts have the ports that an earlier file gave them.
        let taken = known.iter().filter(|old| old.name == line.name && old.named_port().is_none());
        if let Some(&last) = taken.flat_map(|old| &old.ports).max().filter(|_| line.named_port().is_none()) {
            line.ports = (last.saturating_add(1)..=u16::MAX).take(Hosts::PORT_CHOICES).collect();
        }
        known.push(line);
    }
    unlisted
}
