//! `--hosts`: a study's runs on machines that share no folder with it, and may fail.
//!
//! The launcher's command starts an *agent* on each host, and talks to it through standard input and output. The agent makes
//! each run that it is dealt with an ordinary `warpsim run`, and sends the files back. A run is finished only once they are in
//! the study's own folder, so a host that is lost costs only the runs that it had under way.
//!
//! | module | what it does |
//! | --- | --- |
//! | `dealer` | chooses a host for each run |
//! | `link` | keeps one host's agent going, and knows its runs |
//! | `download` | writes what an agent sends |
//! | `agent` | the host's side |
//! | `protocol` | their messages |

mod agent;
mod dealer;
mod download;
mod link;
mod protocol;

use std::path::PathBuf;

pub use agent::serve;
use clap::Args;
pub(super) use dealer::Dealer;
pub(super) use link::Limits;
pub use protocol::AGENT_COMMAND;

use crate::arguments::LAUNCH;
use crate::failure::Failure;
use crate::host::parse_hosts;
use crate::launch::Fleet;

#[derive(Args)]
pub(super) struct HostFlags {
    /// Deal the runs out to the machines in this file, one on each line. They need share no folder [default: this machine]
    #[arg(long = "hosts", id = "hosts", value_name = "FILE", help_heading = "Cluster")]
    pub file: Option<PathBuf>,

    /// The command that runs a program on a host of the file; {host} and {index} are filled in
    #[arg(long, value_name = "TEMPLATE", default_value = LAUNCH, requires = "hosts", help_heading = "Cluster")]
    launch: String,
}

impl HostFlags {
    pub fn fleet(&self) -> Result<Option<Fleet>, Failure> {
        // No copies are kept on the hosts, so it does no harm if two names stand for one machine.
        self.file.as_deref().map(|file| Fleet::remote(parse_hosts(file, true)?, &self.launch)).transpose()
    }
}
