//! `launcher/launched`: the hosts that a launcher has started and that are not known to have ended, with a number and a
//! machine on each line. They outlive their launcher, and hold no lock in its folder if they have disks of their own.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use miette::miette;
use warpsim_cluster::Folder;
use warpsim_files::{self as fs, Look};
use warpsim_recovery::HostId;
use warpsim_store::{held, own, unless_absent};
use warpsim_transport::Hosts;

use crate::claim::release_in;
use crate::directory;
use crate::failure::{Failure, While};

const FILE: &str = "launched";
pub const MACHINES_SHOWN: usize = 8;

type Lines = BTreeSet<(HostId, String)>;

pub struct LaunchedHosts {
    folder: PathBuf,
    /// Those of earlier launchers.
    earlier: Lines,
    all: Lines,
}

fn read(folder: &Path) -> Result<Option<Lines>, Failure> {
    let file = folder.join(FILE);
    let text = unless_absent(own::read(&file)).while_(format_args!("reading {}", file.display()))?;
    let parse = |line: &str| {
        let (number, machine) = line.split_once(' ')?;
        Some((HostId(number.parse().ok()?), machine.to_owned()))
    };
    Ok(text.map(|text| String::from_utf8_lossy(&text).lines().filter_map(parse).collect()))
}

impl LaunchedHosts {
    /// Lists these hosts, which must not have been started yet.
    pub fn open(out: &Path, hosts: &Hosts) -> Result<Self, Failure> {
        let folder = directory::of_launcher(out);
        let earlier = read(&folder)?.unwrap_or_default();
        let mut launched = Self { folder, all: earlier.clone(), earlier };
        launched.add(hosts).map(|()| launched)
    }

    pub fn has_earlier_hosts(&self) -> bool {
        !self.earlier.is_empty()
    }

    pub fn add(&mut self, hosts: &Hosts) -> Result<(), Failure> {
        self.all.extend((0..).map(HostId).zip(hosts.0.iter().map(|host| host.name.as_str().to_owned())));
        self.write()
    }

    /// Strikes off the hosts that have ended. One of an earlier launch has if a host on its machine has said that it stopped,
    /// since that was either the same host or had first stopped it.
    pub fn close(mut self, stopped: &BTreeSet<&str>, unsure: &BTreeSet<&str>) -> Result<(), Failure> {
        self.all.retain(|line| {
            unsure.contains(&*line.1) || (self.earlier.contains(line) && !stopped.contains(&*line.1))
        });
        self.write()
    }

    fn write(&self) -> Result<(), Failure> {
        if self.all.is_empty() {
            return fs::remove_file(self.folder.join(FILE)).while_("noting that the hosts have ended");
        }
        let lines = self.all.iter().map(|(host, machine)| format!("{} {machine}\n", host.0));
        directory::write(&self.folder, FILE, String::from_iter(lines))
    }

    /// Refuses a folder whose run may be going on. A host that shares this disk has ended if its own folder `is_idle`.
    pub fn require_ended(out: &Path, is_idle: impl Fn(&Path) -> bool) -> Result<(), Failure> {
        let folder = directory::of_launcher(out);
        let (lines, sign) = match read(&folder)? {
            Some(lines) => (lines, folder.join(FILE)),
            // 0.1.0 left no word of whether its hosts had ended.
            None if directory::secret(out).is_present()
                && release_in(out).while_("reading the job")?.is_none() =>
            {
                (Lines::new(), directory::secret(out))
            }
            None => return Ok(()),
        };
        let may_be_at_work = |(host, machine): &&(HostId, String)| {
            let folder = Folder::of(out, *host);
            !is_idle(&folder) || Folder::last_machine(&folder).as_ref() != Some(machine)
        };
        let machines = BTreeSet::from_iter(lines.iter().filter(may_be_at_work).map(|line| &*line.1));
        let place = match Vec::from_iter(machines.into_iter().take(MACHINES_SHOWN)).join(", ") {
            // An earlier release names none.
            _ if lines.is_empty() => String::new(),
            none if none.is_empty() => return Ok(()),
            some => format!(", as on {some}"),
        };
        let help = format!(
            "give that run's command again and stop it with Ctrl-C, or give --out another folder. If you know that they \
             have all ended, remove {}",
            held::name_of(&sign).display()
        );
        let problem = format!("{} holds a run whose hosts may still be at work{place}", out.display());
        Err(Failure::BadInput(miette!(help = help, "{problem}")))
    }
}
