//! The commands, as `warpsim --help` lists them.

use std::path::PathBuf;

use clap::{Parser, Subcommand};

use crate::arguments::{Host, Run, Verify};

const FIRST_STEPS: &str =
    "To begin, write the `examples` and `run` one. `schema --markdown` lists every key of a scenario.";

/// An optimistic parallel discrete-event simulator for interconnects.
///
/// Exit status: 0 a result was published, or --until was reached; 2 bad input; 3 the model reached an
/// impossible state; 4 a result was published, and misses an expectation; 1 anything else.
#[derive(Parser)]
#[command(version, after_help = FIRST_STEPS)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Write the example scenarios to a folder, and say what each one shows
    Examples(crate::examples::Arguments),
    /// Validate a scenario and forecast its size and cost, without running it
    Check(crate::check::Arguments),
    /// Run a scenario, or resume its run from the last checkpoint
    Run(Run),
    /// Run every combination of some values, and make one table of the results
    ///
    /// Run it again, with more values if you like, and it does only what is left.
    Sweep(crate::sweep::Flags),
    /// Find the load at which the first traffic entry saturates the network
    #[cfg(feature = "network")]
    Saturate(crate::sweep::saturate::Flags),
    /// Draw runs or sweeps side by side, in report.html in the first DIR
    Report {
        /// The folders of runs, or of sweeps
        #[arg(required = true, value_name = "DIR")]
        folders: Vec<PathBuf>,
    },
    /// Print the keys and the figures in which two runs differ
    Diff(crate::diff::Arguments),
    /// Write what the ranks of a run's jobs did, as a file for Perfetto
    Trace(crate::trace::Arguments),
    /// Say which links delayed a run's messages, or what led to its impossible state
    Explain(crate::explain::Arguments),
    /// Replay a run on one core, and compare its checkpoints, result and tables
    Verify(Verify),
    /// Print the keys that a scenario may have, as a JSON Schema or as a page to read
    Schema(crate::scenario::schema::Arguments),
    /// Run one machine's part of a run, if you start the hosts yourself
    ///
    /// Start one for each line of the hosts file, in any order. They need the same secret: the text in
    /// WARPSIM_SECRET (22 random characters or more), or else in FILE.secret, which is made on first use from
    /// ~/.warpsim/secret.
    Host(Host),
    /// Make runs for a sweep on another machine, which was given --listen
    ///
    /// Both need the same build, and the same secret: the text in WARPSIM_SECRET (22 random characters or more), or
    /// else ~/.warpsim/secret. It ends with the sweep, or at SIGTERM once other machines have its runs' checkpoints.
    Join(crate::sweep::remote::JoinFlags),
    /// Tell a launcher which build this is, and answer its query
    #[command(name = crate::launch::BUILD_COMMAND, hide = true)]
    NameBuild,
    /// Be one of a run's worker processes
    #[command(name = warpsim_runtime::WORKER_COMMAND, hide = true)]
    Worker,
    /// Repeat the calls of a run with --check-handlers
    #[command(name = warpsim_runtime::WITNESS_COMMAND, hide = true)]
    Witness,
    /// Sum up a checkpoint for a partial result
    #[command(name = warpsim_runtime::FINISHER_COMMAND, hide = true)]
    Finisher,
}
