//! The flags of `warpsim sweep`.

use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use clap::{Args, Parser};
use miette::miette;
use warpsim_files::Look;
use warpsim_model::Bytes;

use super::axis::Axis;
use super::remote::{HostFlags, require_only_tuning};
use crate::arguments::{Fidelity, Run};
use crate::choice::ChoiceFlags;
use crate::failure::Failure;
use crate::scenario::Source;
use crate::{claim, console, directory};

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    pub source: Source,

    /// A scenario key and its values, or ranges of them: --vary routing.kind=minimal,ugal
    /// --vary traffic.0.load=0.1:0.9:0.1 --vary router.buffer=8KiB:64KiB:x2
    #[arg(long = "vary", value_name = "KEY=A,B,...", required_unless_present_any = ["designs", "seeds"])]
    pub axes: Vec<Axis>,

    /// A TOML file with a table of overrides for each named design
    #[arg(long, value_name = "FILE")]
    pub designs: Option<PathBuf>,

    /// Run each point with this many seeds, from the scenario's on, and give means with 95% intervals
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub seeds: Option<u16>,

    /// The folder for the runs and their table [default: the scenario's name, and -sweep]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,

    /// Worker processes of all runs together [default: one for each core]
    #[arg(long, value_name = "N")]
    pub workers: Option<NonZeroUsize>,

    /// Worker processes of each run [default: as few as will keep the cores busy]
    #[arg(long, value_name = "N")]
    pub workers_per_run: Option<NonZeroUsize>,

    /// The memory that all runs together may be expected to need [default: what is free]
    #[arg(long, value_name = "SIZE")]
    pub total_memory: Option<Bytes>,

    /// Wall time between each run's checkpoints, such as 500ms [default: as for `run`]
    #[arg(long, value_name = "WALL")]
    pub checkpoint_every: Option<String>,

    // It gains runs that owe nothing to each other, and no speed; what it saves on disk was not measured. It is off
    // since sharing gives the same results sooner: 20 variants of the main job took 2.5 times as long as one. Turn it
    // on to rule sharing out when a row looks wrong. See journal/what-if.md.
    /// Run each from zero, even if several begin alike
    #[arg(long)]
    no_sharing: bool,

    // Off, since people read the default; turn it on for a script. No gain was measured, and it has no journal entry.
    /// Print progress and the table's rows as JSON lines
    #[arg(long)]
    pub json: bool,

    // It lets a sweep outlast its job's time limit unattended; that gain was not measured. It is off since it acts on
    // the user's job in the queue. Turn it on in a batch script that asks for SIGUSR1. See journal/slurm.md.
    /// In a Slurm job: after SIGUSR1 and its checkpoints, put the job back in the queue
    #[arg(long)]
    pub requeue: bool,

    /// Further flags for each `warpsim run` of packets, such as --optimism none
    #[arg(last = true, value_name = "RUN FLAGS")]
    run_flags: Vec<OsString>,

    #[command(flatten)]
    pub(super) choice: ChoiceFlags,

    #[command(flatten)]
    pub(super) hosts: HostFlags,
}

impl Flags {
    pub fn out(&self) -> PathBuf {
        self.out.clone().unwrap_or_else(|| format!("{}-sweep", self.source.name()).into())
    }

    /// What every run is given, once it is known that `run` will take it and go to the end; and whether runs may then
    /// share their beginnings.
    pub fn run_flags(&self) -> Result<(Vec<OsString>, bool), Failure> {
        let pace = self.checkpoint_every.iter().map(|wall| format!("--checkpoint-every={wall}").into());
        let fewer = self.workers_per_run.is_none().then(|| "--or-fewer-workers".into());
        let flags = Vec::from_iter(pace.chain(fewer).chain(self.run_flags.iter().cloned()));
        let ours =
            ["run", "scenario", "--json", "--lenient", "--out=folder", "--workers=1"].map(OsString::from);
        match Run::try_parse_from(ours.iter().chain(&flags)) {
            Ok(run) if self.hosts.are_given() && (run.from.is_some() || run.common.keep_checkpoints) => {
                Err(Failure::BadInput(miette!(
                    "with --hosts or --listen, a sweep can't pass --from or --keep-checkpoints on, since checkpoints stay on their machines"
                )))
            }
            Ok(run) if run.fidelity == Fidelity::Flow => {
                Err(Failure::BadInput(miette!("give --fidelity to the sweep itself, before the --")))
            }
            Ok(run) if run.overwrite => Err(Failure::BadInput(miette!(
                "a sweep can't pass --overwrite on: each of its scenarios has a folder of its own"
            ))),
            Ok(run)
                if run.common.source.overrides.is_empty()
                    && run.common.until.is_none()
                    && run.hosts.is_none() =>
            {
                if self.hosts.listen.is_some() {
                    require_only_tuning(&flags).map_err(|why| Failure::BadInput(miette!("{why}")))?;
                }
                // The runs would do without it in silence. A sweep that has begun may, since it may have been removed.
                match run.from.as_deref().map(claim::require_job) {
                    Some(Err(failure)) if self.out().join(directory::SWEEP).is_present() => {
                        console::warn(&format!("The runs that have not begun start from zero: {failure}"));
                    }
                    parent => _ = parent.transpose()?,
                }
                // In a store or an etcd, a beginning would be taken for the run that it is the first part of.
                let is_apart = run.common.store.is_none() && run.common.etcd.is_empty();
                let begins_its_own_way =
                    run.from.is_some() || run.common.keep_checkpoints || run.check_handlers;
                Ok((flags, is_apart && !self.hosts.are_given() && !begins_its_own_way && !self.no_sharing))
            }
            Ok(_) => {
                Err(Failure::BadInput(miette!("a sweep can't pass --set, --until or --hosts on to its runs")))
            }
            Err(error) => {
                Err(Failure::BadInput(miette!("{}", error.to_string().lines().next().unwrap_or_default())))
            }
        }
    }
}
