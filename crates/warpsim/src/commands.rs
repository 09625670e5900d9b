//! The commands, as `warpsim --help` lists them.

use std::path::PathBuf;

use clap::{Parser, Subcommand};

use crate::arguments::{Host, Run, Verify};

const FIRST_STEPS: &str =
    "To begin, `run` a scenario from the examples folder. `schema --markdown` lists every key.";

/// An optimistic parallel discrete-event simulator for interconnects.
///
/// Exit status: 0 a result was published, or --until was reached; 2 bad input; 3 the model reached an
/// impossible state; 1 anything else.
#[derive(Parser)]
#[command(version, after_help = FIRST_STEPS)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Run a scenario, or resume its run from the last checkpoint
    Run(Run),
    /// Be one machine's part of a run, for those who start hosts by their own means
    ///
    /// Start one for each line of the hosts file, in any order. They need the same secret: the text in
    /// WARPSIM_SECRET (22 random characters or more), or else in FILE.secret, which is made on first use from
    /// ~/.warpsim/secret.
    Host(Host),
    /// Run every combination of some values, side by side, and make one table of the results
    ///
    /// Run it again, with more values if you like, and it does only what is left.
    Sweep(crate::sweep::Flags),
    /// Find the load at which the first traffic entry saturates the network
    Saturate(crate::sweep::saturate::Flags),
    /// Replay a run sequentially, and compare every checkpoint's digest, the result and the tables
    Verify(Verify),
    /// Replay a run, and say which links held its messages up, or which events led to its impossible state
    Explain(crate::explain::Arguments),
    /// Validate a scenario and print its size, without running it
    Check(crate::check::Arguments),
    /// Print the keys that a scenario may have, as a JSON Schema for editors or as a page to read
    Schema(crate::scenario::schema::Arguments),
    /// Draw runs or sweeps, side by side, on one page that opens offline: report.html in the first DIR
    Report {
        /// The folders of runs, or of sweeps
        #[arg(required = true, value_name = "DIR")]
        folders: Vec<PathBuf>,
    },
    /// Be one of a run's worker processes
    #[command(name = warpsim_runtime::WORKER_COMMAND, hide = true)]
    Worker,
}
