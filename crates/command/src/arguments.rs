//! The flags of `run`, `host` and `verify`.

use std::num::NonZero;
use std::path::{self, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::{ArgGroup, Args, Parser, ValueEnum};
use warpsim_cluster::Settings;
use warpsim_engine::worker::{Optimism, Options};
use warpsim_model::{Bytes, Time};
use warpsim_runtime::{PausePoint, WatchdogLimits};

use crate::display::Display;
use crate::failure::{Failure, While};
use crate::forecast::Forecast;
use crate::kept_checkpoints;
use crate::scenario::{Scenario, Source};
use crate::service_url::ServiceUrl;

pub const LAUNCH: &str = "ssh {host}";
const HANDLER_LIMIT: &str = "10s";

#[derive(Parser)]
pub struct Run {
    #[command(flatten)]
    pub common: CommonFlags,

    // Flows take about a hundred-thousandth of the time on a training step. They are off since they only estimate. Turn them on
    // to choose which designs to run. See journal/flow-tier.md.
    /// `packet` gives an exact result, and `flow` a quick estimate.json
    #[arg(long, value_name = "TIER", value_enum, default_value_t)]
    pub fidelity: Fidelity,

    /// A what-if: start from the latest checkpoint of the run in DIR that the scenario's differences can't have
    /// affected. The result is that of a run from zero
    #[arg(long, value_name = "DIR", conflicts_with = "check_handlers", help_heading = "What-ifs")]
    pub from: Option<PathBuf>,

    // It spares a script a new folder for each edit. It is off since it destroys a result. Turn it on where only the latest
    // matters, as in CI. See journal/sign-off.md.
    /// Replace the run of another scenario or build that --out holds. Files of your own there are left alone
    #[arg(long)]
    pub overwrite: bool,

    // It gains the answer that every other run is held to. It is off since it is slow: the main job takes about 20
    // minutes, and not 9 s. Turn it on to renew a kept result, or if you doubt a parallel one. See
    // journal/first-version.md.
    /// Run the reference: one process, one queue, no speculation
    #[arg(long)]
    pub sequential: bool,

    // It names a faulty handler before a parallel run goes wrong by it; how many it catches was not measured. It is
    // off since it is sequential and repeats every event: `failing-link.toml` took 114 s of processor time. Turn it
    // on, with a small scenario, after any change to a model. See journal/bugs/w12-shared-state-passes-the-check.md.
    /// Run sequentially, undoing and repeating every event, and name a handler that proves not
    /// to be deterministic or whose state does not come back
    #[arg(long)]
    pub check_handlers: bool,

    /// This many separate hosts on this machine, or one for each line (name or name:port) of a file
    /// [default: this machine, or the nodes of the Slurm job]
    #[arg(long, value_name = "H|FILE", help_heading = "Cluster")]
    pub hosts: Option<HostsFlag>,

    /// The command that runs a program on a host of the file; {host} and {index} are filled in
    #[arg(
        long,
        value_name = "TEMPLATE",
        default_value = LAUNCH,
        requires = "hosts",
        help_heading = "Cluster"
    )]
    pub launch: String,

    // It lets a run outlast its job's time limit unattended; that gain was not measured. It is off since it acts on
    // the user's job in the queue. Turn it on in a batch script that asks for SIGUSR1. See journal/slurm.md.
    /// In a Slurm job: after SIGUSR1 and its checkpoint, put the job back in the queue
    #[arg(long, help_heading = "Cluster")]
    pub requeue: bool,

    // Only a sweep turns it on, on a machine that lacks the scenario's files. See journal/sweeps-on-hosts.md.
    /// For sweeps: run the job that --out has, and read no scenario
    #[arg(long, hide = true)]
    pub claimed_job: bool,

    // It lets a sweep's tiny runs do without workers. It is off since whoever names a number of workers expects them.
    // Only a sweep turns it on. See journal/tiny-runs.md.
    /// For sweeps: --workers is only a limit
    #[arg(long, hide = true)]
    pub or_fewer_workers: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Fidelity {
    #[default]
    Packet,
    Flow,
}

impl Run {
    pub fn is_sequential(&self) -> bool {
        self.sequential || self.check_handlers
    }

    pub fn expects_shared_commits(&self) -> bool {
        !self.common.etcd.is_empty() || self.common.store.is_some()
    }

    /// Except at a signal, a sequential run keeps its commits in DIR alone, so it must make none where more is expected of them.
    pub fn refuse_unshared_commits(&self) -> Result<(), Failure> {
        let CommonFlags { until, keep_checkpoints, .. } = &self.common;
        match self.is_sequential() && self.expects_shared_commits() && (until.is_some() || *keep_checkpoints)
        {
            true => Err(Failure::BadInput(miette::miette!(
                help = "leave --store and --etcd out, or run it in parallel",
                "a sequential run keeps such commits only in --out, and not in --store or --etcd"
            ))),
            false => Ok(()),
        }
    }
}

/// Each takes one of the 15,000 ports from which the hosts of a launch choose.
const MOST_LOCAL_HOSTS: usize = 15_000;

#[derive(Clone)]
pub enum HostsFlag {
    Count(usize),
    File(PathBuf),
}

impl FromStr for HostsFlag {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(0) => Err("a run needs one host at least"),
            Ok(count) if count > MOST_LOCAL_HOSTS => {
                Err("one machine does not have the ports for that many hosts")
            }
            Ok(count) => Ok(Self::Count(count)),
            Err(_) => Ok(Self::File(text.into())),
        }
    }
}

#[derive(Args)]
pub struct Host {
    #[command(flatten)]
    pub common: CommonFlags,

    /// The file of all hosts, the same on every machine: one name or name:port on each line, which may
    /// end in rack=NAME
    #[arg(long, value_name = "FILE", help_heading = "Cluster", required_unless_present = "join")]
    pub hosts: Option<PathBuf>,

    /// Which of them this is, counting from 0
    #[arg(long, value_name = "I", help_heading = "Cluster", required_unless_present = "join")]
    pub index: Option<u32>,

    /// Join a run that does not list this machine, through its host at this name or name:port, and take its flags
    #[arg(long, value_name = "ADDRESS", help_heading = "Cluster", conflicts_with_all = ["hosts", "index"])]
    pub join: Option<String>,
}

#[derive(Args)]
pub struct Verify {
    /// The run's folder
    #[arg(value_name = "DIR")]
    pub folder: PathBuf,

    /// Replay only so many stretches between kept checkpoints, side by side, for a run that is too long
    #[arg(long, value_name = "N")]
    pub windows: Option<NonZero<usize>>,

    /// With --windows: how many to replay at once. Each holds the whole model [default: one for each core]
    #[arg(long, value_name = "N", requires = "windows")]
    pub jobs: Option<NonZero<usize>>,

    /// With --windows: the run's --store, if it had one
    #[arg(long, value_name = "URL", value_parser = ServiceUrl::Store, requires = "windows")]
    pub store: Option<String>,

    /// How long one call of a handler may run or wait. A longer one stops the run, unless only
    /// speculation led to it
    #[arg(long, value_name = "WALL", default_value = HANDLER_LIMIT, value_parser = wall_time)]
    pub handler_limit: Duration,
}

/// What `run` and `host` have in common.
#[derive(Args)]
#[command(group(ArgGroup::new("shared").args(["store", "etcd"]).multiple(true)))]
pub struct CommonFlags {
    #[command(flatten)]
    pub source: Source,

    /// The folder for the results [default: named after the scenario]
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,

    /// Worker processes in all, of which each host gets one at least [default: one for each core,
    /// or none for a tiny run]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=16_384))]
    pub workers: Option<usize>,

    /// Stop after committing the events earlier than this virtual time, such as 40us, and write partial.json and the tables so far
    #[arg(long, value_name = "TIME")]
    pub until: Option<Time>,

    /// Wall time between checkpoints, such as 500ms [default: from what one costs, and a minute at most]
    #[arg(long, value_name = "WALL", value_parser = wall_time, help_heading = "Tuning")]
    pub checkpoint_every: Option<Duration>,

    // With it and `--since`, `explain` of a late fault in the main job took 97 s of processor time, where a whole
    // replay took 877. It is off since it fills the disk, with about 200 MB for each checkpoint of that job. Turn it
    // on if what-ifs or `explain` are to follow. See journal/explain.md and journal/what-if.md.
    /// Keep every checkpoint, for --from and `explain`, and take ten more in the course of the traffic
    #[arg(long, help_heading = "What-ifs")]
    pub keep_checkpoints: bool,

    /// With --keep-checkpoints: take the extra ones at these virtual times, such as 35us,90us
    #[arg(
        long,
        value_name = "TIME,...",
        value_delimiter = ',',
        requires = "keep_checkpoints",
        help_heading = "What-ifs"
    )]
    pub checkpoint_at: Vec<Time>,

    /// How long one call of a handler may run or wait. A longer one stops the run, unless only
    /// speculation led to it
    #[arg(long, value_name = "WALL", default_value = HANDLER_LIMIT, value_parser = wall_time, help_heading = "Tuning")]
    pub handler_limit: Duration,

    /// How long a worker may be stopped, by a signal say, before it is replaced
    #[arg(long, value_name = "WALL", default_value = "1s", value_parser = wall_time, help_heading = "Tuning")]
    pub pause_limit: Duration,

    /// The most that one worker may hold for speculation. With the allocator's slack, it may take up to twice that
    #[arg(long, value_name = "SIZE", default_value_t = Options::default().memory, help_heading = "Tuning")]
    pub memory: Bytes,

    /// How far a worker may run ahead of what is certain (GVT): auto, unbounded, none, or a virtual time
    #[arg(long, value_name = "auto|unbounded|none|TIME", default_value = "auto", help_heading = "Tuning")]
    pub optimism: Optimism,

    // It provokes rollbacks: with 2ms and unbounded optimism, a small run met 1,724 impossible states. It is off
    // since it only slows a run. Turn it on to test the engine or a model. See journal/suspension.md.
    /// For testing: hold what workers send each other for a random wall time up to this, such as 2ms
    #[arg(long, value_name = "WALL", default_value = "0s", value_parser = wall_time, hide = true)]
    pub delay_messages: Duration,

    // It keeps a run from ending before a test has struck; that gain was not measured. It is off since it holds the
    // run back. Turn it on only in fault tests. See journal/fault-findings.md.
    /// For testing: while FILE holds a virtual time, go past that only as far as each checkpoint needs
    #[arg(long, value_name = "FILE", alias = "leash", hide = true)]
    pub pause_file: Option<PathBuf>,

    // Off, since people read the default; turn it on for a script. No gain was measured, and it has no journal entry.
    /// Print progress as JSON lines, in place of the progress bar
    #[arg(long)]
    pub json: bool,

    // Off, since these figures are of the simulator, and not of the network; turn it on to tune a run. It gains no time.
    /// Also say how much was rolled back, and where the workers' time went. run.json always has both
    #[arg(long)]
    pub verbose: bool,

    /// Keep checkpoints in a folder that all hosts share, or in s3://BUCKET/PATH [default: on three
    /// hosts' own disks]
    #[arg(long, value_name = "URL", value_parser = ServiceUrl::Store, help_heading = "Cluster")]
    pub store: Option<String>,

    /// An etcd to keep the run's last commit, with credentials from ETCDCTL_USER, ETCDCTL_PASSWORD, ETCDCTL_CACERT, ETCDCTL_CERT and
    /// ETCDCTL_KEY
    #[arg(long, value_name = "URL,...", value_delimiter = ',', value_parser = ServiceUrl::Etcd, help_heading = "Cluster")]
    pub etcd: Vec<String>,

    /// Tells this run from others of the same scenario in --store and in the site's etcd [default: the full path of
    /// --out, or for hosts that are started by hand, none]
    #[arg(long, value_name = "NAME", requires = "shared", help_heading = "Cluster")]
    pub run_name: Option<String>,

    /// Go on though the store, etcd, launcher's folder or machines that kept the run's last commit are lost. A commit that
    /// only they know of is given up
    #[arg(long, help_heading = "Cluster")]
    pub take_over: bool,
}

impl CommonFlags {
    pub fn out(&self) -> PathBuf {
        self.out.clone().unwrap_or_else(|| self.source.scenario.file_stem().unwrap_or("out".as_ref()).into())
    }

    pub fn display(&self, scenario: &Scenario) -> Display {
        let mut display = Display::new(self.json, Forecast::new(&*scenario.simulation, self.until));
        display.is_verbose = self.verbose;
        display
    }

    /// The virtual times at which checkpoints are taken to be kept.
    pub fn checkpoint_times(&self, scenario: &Scenario) -> Vec<Time> {
        match self.keep_checkpoints && self.checkpoint_at.is_empty() {
            true => kept_checkpoints::spread_over(scenario.simulation.busy_until().unwrap_or_default()),
            false => self.checkpoint_at.clone(),
        }
    }

    /// Paths are made absolute, since a host on another machine starts in another folder.
    pub fn settings(&self, scenario: &Scenario, default_name: &str) -> Result<Settings, Failure> {
        let name = self.run_name.as_deref().unwrap_or(default_name).trim_matches('/');
        let Self { optimism, memory, until, .. } = *self;
        let locate = |url: &String| match url.contains("://") {
            true => Ok(url.clone()),
            false => path::absolute(url).map(|path| path.display().to_string()),
        };
        Ok(Settings {
            job: scenario.job.clone(),
            out: path::absolute(self.out()).while_("finding --out")?,
            workers: self.workers,
            cores: Vec::new(),
            options: Options {
                optimism,
                memory,
                until,
                cut_at: self.checkpoint_times(scenario),
                ..Options::default()
            },
            delay: self.delay_messages,
            pause_point: self
                .pause_file
                .as_ref()
                .map(path::absolute)
                .transpose()
                .while_("finding --pause-file")?
                .map(PausePoint),
            checkpoint_every: self.checkpoint_every,
            keeps_checkpoints: self.keep_checkpoints,
            limits: WatchdogLimits { handler: self.handler_limit, pause: self.pause_limit },
            store: self.store.as_ref().map(locate).transpose().while_("finding --store")?,
            etcd: self.etcd.clone(),
            etcd_key: warpsim_cluster::run_key(&scenario.job, name),
            has_run_name: self.run_name.is_some(),
            takes_over: self.take_over,
        })
    }
}

pub fn default_handler_limit() -> Duration {
    wall_time(HANDLER_LIMIT).expect("it is a time")
}

pub fn wall_time(text: &str) -> Result<Duration, String> {
    const LONGEST: Duration = Duration::from_secs(365 * 24 * 3600);
    let time =
        humantime::parse_duration(text).map_err(|error| format!("{error}; write it like 500ms or 5s"))?;
    Ok(time.min(LONGEST))
}
