//! Which hosts there are, and the command that starts each.

use std::ffi::{OsStr, OsString};
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use miette::miette;
use warpsim_recovery::HostId;
use warpsim_transport::{Host, Hosts};

use super::place::Place;
use crate::arguments;
use crate::failure::{Failure, While};
use crate::slurm::Node;

/// Given to `warpsim host` as its scenario, it means that a launcher sends everything through standard input.
const FROM_STDIN: &str = "-";

/// Hosts that no file gives a port listen here: below the ports that outgoing connections take.
const PORTS: Range<u16> = 17_000..32_000;

/// The hosts of a launch.
#[derive(Clone)]
pub struct Fleet {
    pub hosts: Hosts,
    /// The file that lists them, if it is to be read again at SIGHUP.
    pub file: Option<PathBuf>,
    method: LaunchMethod,
    /// Where this program was when the launch began.
    program: PathBuf,
}

#[derive(Clone)]
enum LaunchMethod {
    /// The hosts are this process's children.
    Local,
    /// The words that go before a host's command.
    Template(Vec<String>),
    /// Each host is a job step on one of these nodes.
    Slurm(Vec<Node>),
}

impl Fleet {
    fn new(hosts: Hosts, method: LaunchMethod) -> Result<Self, Failure> {
        let found = std::env::current_exe().while_("finding this program")?;
        // The kernel adds this to the path once the program has been installed again.
        let replaced = found
            .as_os_str()
            .as_bytes()
            .strip_suffix(b" (deleted)")
            .filter(|_| warpsim_files::outside::metadata(&found).is_err());
        let program = replaced.map_or(found.as_os_str(), OsStr::from_bytes).into();
        Ok(Self { hosts, file: None, method, program })
    }

    pub fn local(count: usize) -> Result<Self, Failure> {
        let hosts = with_random_ports(vec![("127.0.0.1".into(), None); count])?;
        Self::new(hosts, LaunchMethod::Local)
    }

    pub fn slurm(nodes: Vec<Node>) -> Result<Self, Failure> {
        let hosts =
            with_random_ports(nodes.iter().map(|node| (node.address.clone(), node.rack.clone())).collect())?;
        Self::new(hosts, LaunchMethod::Slurm(nodes))
    }

    pub fn remote(hosts: Hosts, template: &str) -> Result<Self, Failure> {
        let words =
            shlex::split(template).ok_or_else(|| Failure::BadInput(miette!("--launch has an open quote")))?;
        Self::new(hosts, LaunchMethod::Template(words))
    }

    pub fn is_local(&self) -> bool {
        matches!(self.method, LaunchMethod::Local)
    }

    pub fn count_hosts(&self) -> usize {
        self.hosts.0.len()
    }

    pub fn machines(&self) -> usize {
        crate::host::count_machines(&self.hosts)
    }

    /// The command that starts a host of a run.
    pub(super) fn command(&self, host: HostId, is_for_shell: bool) -> Command {
        let mut command = self.program_on(host, is_for_shell);
        command.args(["host", FROM_STDIN, "--hosts", FROM_STDIN, "--index", &host.0.to_string()]);
        command
    }

    /// If `is_for_shell`, the program's path is quoted for a shell behind the template, as `ssh` has one and `env` has
    /// not. Only plain words may follow it.
    pub fn program_on(&self, host: HostId, is_for_shell: bool) -> Command {
        let place = Place::of_host(self.hosts[host].name.as_str(), host, Path::new(""));
        self.program_behind(place.by(self.template()).login(), self.nodes().get(host.index()), is_for_shell)
    }

    /// The words of its `--launch`.
    pub(super) fn template(&self) -> Option<&[String]> {
        if let LaunchMethod::Template(words) = &self.method { Some(words) } else { None }
    }

    fn nodes(&self) -> &[Node] {
        if let LaunchMethod::Slurm(nodes) = &self.method { nodes } else { &[] }
    }

    fn node_named(&self, machine: &str) -> Option<&Node> {
        self.nodes().iter().find(|node| node.address == machine)
    }

    /// Its own way to a place. A `--launch` also leads to machines that it does not list.
    pub(super) fn route_to(&self, place: &Place) -> Option<Place> {
        (self.template().is_some() || self.node_named(&place.machine).is_some())
            .then(|| place.by(self.template()))
    }

    /// Like [`Self::program_on`], for a place of this launch or of an earlier one.
    pub(super) fn program_at(&self, place: &Place, is_for_shell: bool) -> Command {
        self.program_behind(place.login(), self.node_named(&place.machine), is_for_shell)
    }

    fn program_behind(&self, login: Option<Vec<String>>, node: Option<&Node>, is_for_shell: bool) -> Command {
        let program = &self.program;
        let mut command = if let Some(login) = login {
            let quoted = shlex::bytes::try_quote(program.as_os_str().as_bytes()).ok();
            let quoted = quoted.filter(|_| is_for_shell && !login.is_empty());
            let program = quoted.map_or(program.into(), |quoted| OsString::from_vec(quoted.into()));
            let mut words = login.into_iter().map(OsString::from).chain([program]);
            let mut command = Command::new(words.next().expect("the program is a word"));
            command.args(words);
            command
        } else if let Some(node) = node {
            let mut command = node.srun();
            command.arg(program);
            command
        } else {
            let mut command = warpsim_runtime::program_command();
            command.arg0(program);
            command
        };
        // Ctrl-C is for the launcher alone, and what ends its terminal or its process group must not end the run.
        command.process_group(0);
        command
    }
}

/// Whether these are the arguments with which a launcher starts its hosts.
pub fn has_launched(host: &arguments::Host) -> bool {
    host.common.source.scenario == Path::new(FROM_STDIN)
}

/// Makes hosts of names and racks. Their ports start at random, so that they seldom meet another launch's.
fn with_random_ports(machines: Vec<(String, Option<String>)>) -> Result<Hosts, Failure> {
    let spare = PORTS.len().saturating_sub(machines.len() * Hosts::PORT_CHOICES);
    let first_port = PORTS.start + (warpsim_transport::random() % (spare as u64 + 1)) as u16;
    let host = |(name, rack): (String, _)| Ok(Host { name: name.try_into()?, ports: Vec::new(), rack });
    let hosts = machines.into_iter().map(host).collect::<Result<_, String>>();
    let hosts = hosts.and_then(|hosts| Hosts::with_automatic_ports(hosts, first_port));
    hosts.map_err(|why| Failure::BadInput(miette!("can't list the hosts: {why}")))
}
