//! A study's runs on machines that share no folder with it, and may fail.
//!
//! Each machine runs `warpsim join`. One that is started by hand calls the study's port, and one of `--hosts` is started by
//! the launcher's command and talks through that. Nothing else differs. A machine makes each run that it is dealt with an ordinary
//! `warpsim run`, and sends the files back. A run is finished only once they are in the study's own folder. Meanwhile its
//! checkpoints are copied to *shelves* elsewhere. Any whole checkpoint is right, whoever made it, and so is any result: so
//! a run may be on two machines at once, and nobody has to agree on anything.
//!
//! | module | what it does |
//! | --- | --- |
//! | `dealing` | the study's side |
//! | `machine` | a machine's side |
//! | `protocol`, `wire` | their messages, and how those travel |
//! | `shelf`, `visit` | copies of checkpoints and the scenarios' files, and how others reach them |
//! | `copying`, `leftovers` | how a checkpoint is copied, and where a run's start looks for one |
//! | `tuning` | which flags a study may give |

mod copying;
mod dealing;
mod leftovers;
mod machine;
mod protocol;
mod shelf;
mod tuning;
mod visit;
mod wire;

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use clap::Args;
pub(super) use dealing::{Dealer, Limits};
pub(super) use leftovers::Leftovers;
pub use machine::{JoinFlags, join};
use miette::miette;
pub(super) use tuning::require_only_tuning;
use warpsim_model::Bytes;
use warpsim_transport::Secret;

use crate::arguments::LAUNCH;
use crate::failure::Failure;
use crate::host::parse_hosts;
use crate::launch::Fleet;

/// The subfolder of a study's that has what is kept only while runs are dealt out.
const DEALT: &str = "dealt";
/// A listed host works in a subfolder of that, whose name is this and its own. Its line of the hosts file may change.
const OF_A_HOST: &str = "host-";

#[derive(Args)]
pub(super) struct HostFlags {
    /// Deal the runs out to the machines in this file, one on each line. They need share no folder [default: this machine]
    #[arg(long = "hosts", id = "hosts", value_name = "FILE", help_heading = "Cluster")]
    file: Option<PathBuf>,

    /// The command that runs a program on a host of the file; {host} and {index} are filled in
    #[arg(long, value_name = "TEMPLATE", default_value = LAUNCH, requires = "hosts", help_heading = "Cluster")]
    launch: String,

    /// Deal the runs out to machines that `warpsim join` at this port. They need the text in WARPSIM_SECRET, or else
    /// this ~/.warpsim/secret
    // It lets machines that take no login work for the sweep. It is off by default because it opens a port: turn it on for
    // a cloud, or machines that come and go. See journal/study-machines.md.
    #[arg(long, value_name = "[ADDRESS:]PORT", value_parser = address_to_listen_on, help_heading = "Cluster")]
    pub listen: Option<SocketAddr>,

    /// How much of the machines' checkpoints this machine takes in a second. If they make more, they keep each other's
    #[arg(long, value_name = "SIZE", default_value = "10MiB", help_heading = "Cluster")]
    checkpoint_traffic: Bytes,
}

/// Where a study's machines come from.
pub(super) struct Machines {
    fleet: Option<Fleet>,
    listen: Option<SocketAddr>,
    checkpoint_traffic: Bytes,
}

impl HostFlags {
    pub fn are_given(&self) -> bool {
        self.file.is_some() || self.listen.is_some()
    }

    pub fn machines(&self) -> Result<Option<Machines>, Failure> {
        // Nothing that can't be computed again is kept on the hosts, so it does no harm if two names stand for one machine.
        let fleet = self.file.as_deref().map(|file| Fleet::remote(parse_hosts(file, true)?, &self.launch));
        let Self { listen, checkpoint_traffic, .. } = *self;
        let machines = Machines { fleet: fleet.transpose()?, listen, checkpoint_traffic };
        Ok(self.are_given().then_some(machines))
    }
}

/// It opens no run's links, and no run's secret opens a study's.
fn shared_secret() -> Result<Secret, Failure> {
    Secret::for_sweep().map_err(|why| Failure::BadInput(miette!("{why}")))
}

fn address_to_listen_on(text: &str) -> Result<SocketAddr, String> {
    match text.parse() {
        Ok(port) => Ok((Ipv4Addr::UNSPECIFIED, port).into()),
        Err(_) => text
            .to_socket_addrs()
            .map_err(|error| error.to_string())?
            .next()
            .ok_or("it has no address".into()),
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
