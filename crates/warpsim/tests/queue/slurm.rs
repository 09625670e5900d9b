//! A real Slurm, in a folder of its own and run by whoever runs the tests, with five nodes on this machine.

use std::fs::{self, File};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::session::{SCENARIO, WARPSIM, Workdir, eventually};

/// The cores of nodes n1, n2 and so on.
const CORES: [usize; 5] = [2, 2, 3, 2, 2];

pub struct Slurm {
    pub workdir: Workdir,
    daemons: Vec<Child>,
    /// The controller's port, and then each node's. See [`reserve_port`].
    ports: Vec<UdpSocket>,
}

/// Finds a free TCP port. It stays free until a daemon has started, and other tests start their own Slurms meanwhile.
/// So the UDP port of the same number is held as a lock.
fn reserve_port() -> UdpSocket {
    // Below those that outgoing connections and hosts take.
    let mut candidates = std::iter::repeat_with(|| 8000 + (warpsim_transport::random() % 4000) as u16);
    let reserve = |port| {
        let lock = UdpSocket::bind(("0.0.0.0", port)).ok()?;
        TcpListener::bind(("0.0.0.0", port)).ok().map(|_| lock)
    };
    candidates.find_map(reserve).unwrap()
}

impl Slurm {
    pub fn start() -> Self {
        let ports = (0..=CORES.len()).map(|_| reserve_port()).collect();
        let mut slurm = Self { workdir: Workdir::new(), daemons: Vec::new(), ports };
        let key = slurm.workdir.path("munge.key");
        fs::write(&key, (0..8).map(|_| warpsim_transport::random().to_string()).collect::<String>()).unwrap();
        fs::set_permissions(&key, fs::Permissions::from_mode(0o600)).unwrap();
        let here = slurm.workdir.path("").display().to_string();
        let files =
            ["socket=munge.socket", "key-file=munge.key", "pid-file=munge.pid", "seed-file=munge.seed"];
        let files = files.map(|file| format!("--{}", file.replace('=', &format!("={here}")))).join(" ");
        slurm.daemon("munged", &format!("munged --foreground --force {files}"));
        eventually(|| slurm.workdir.path("munge.socket").exists());

        fs::write(slurm.workdir.path("slurm.conf"), slurm.configuration(&here)).unwrap();
        slurm.daemon("slurmctld", "slurmctld -D");
        for node in (1..=CORES.len()).map(|number| format!("n{number}")) {
            fs::create_dir(slurm.workdir.path(&node)).unwrap();
            slurm.daemon(&node, &format!("slurmd -D -N {node}"));
        }
        eventually(|| {
            slurm.output_of("sinfo --noheader --partition=low --format=%t:%D")
                == format!("idle:{}", CORES.len())
        });
        slurm
    }

    fn configuration(&self, here: &str) -> String {
        let port = |number: usize| self.ports[number].local_addr().unwrap().port();
        let nodes = (1..).zip(CORES).map(|(number, cores)| {
            format!(
                "NodeName=n{number} NodeAddr=127.0.0.{} Port={} CPUs={cores}\n",
                100 + number,
                port(number)
            )
        });
        let settings =
            include_str!("slurm.conf").replace("{here}", here).replace("{user}", &self.output_of("id -un"));
        settings.replace("{port}", &port(0).to_string()).replace("{nodes}", &nodes.collect::<String>())
    }

    fn command(&self, line: &str) -> Command {
        let mut words = shlex::split(line).unwrap().into_iter();
        let mut command = Command::new(words.next().unwrap());
        // The tests may themselves be in some other Slurm's job.
        command.args(words).env_clear().env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
        command
            .env("SLURM_CONF", self.workdir.path("slurm.conf"))
            .current_dir(self.workdir.path(""))
            .stdin(Stdio::null());
        command
    }

    fn daemon(&mut self, name: &str, line: &str) {
        let (log, mut command) =
            (File::create(self.workdir.path(&format!("{name}.log"))).unwrap(), self.command(line));
        let daemon =
            warpsim_cluster::die_with_parent(command.stdout(log.try_clone().unwrap()).stderr(log)).spawn();
        self.daemons
            .push(daemon.unwrap_or_else(|error| panic!("{line}: {error}; scripts/test installs Slurm")));
    }

    /// What a command prints, whether or not it succeeds.
    pub fn output_of(&self, line: &str) -> String {
        String::from_utf8(self.command(line).output().unwrap().stdout).unwrap().trim().into()
    }

    pub fn must_run(&self, line: &str) {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    }

    /// Submits the script of docs/cluster-guide.md with another command, and returns the job's number.
    pub fn submit(&self, options: &str, verb: &str, flags: &str) -> String {
        let script = include_str!("../../../../docs/cluster-guide.md").split_once("#!/bin/bash").unwrap().1;
        let header = script.split_once("exec warpsim").unwrap().0;
        let command = format!("exec '{WARPSIM}' {verb} '{SCENARIO}' --out out --json --requeue {flags}");
        fs::write(self.workdir.path("job.sh"), format!("#!/bin/bash{header}{command}\n")).unwrap();
        let job =
            self.output_of(&format!("sbatch --parsable --output=job.out --error=job.err {options} job.sh"));
        assert!(!job.is_empty(), "sbatch has refused the job");
        job
    }

    /// The JSON lines that jobs have printed so far.
    pub fn lines(&self) -> Vec<Value> {
        self.workdir.read("job.out").lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    /// Kills a node's daemon. It pauses the job's script there, all that this has started, and what watches it, and returns those.
    pub fn freeze_node(&self, job: &str, node: &str) -> Vec<Pid> {
        let daemon = self.workdir.read(&format!("{node}.pid")).trim().parse().unwrap();
        kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
        let marks = [format!("SLURM_JOB_ID={job}\0"), format!("SLURMD_NODENAME={node}\0")];
        let mut processes = self.processes();
        processes
            .retain(|(_, all)| marks.iter().all(|it| all.contains(it)) && !all.contains("SLURM_STEP_ID="));
        let parent = |pid: Pid| {
            let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).ok()?;
            Pid::from_raw(status.lines().find_map(|line| line.strip_prefix("PPid:\t"))?.parse().ok()?)
        };
        let frozen =
            Vec::from_iter(processes.into_iter().flat_map(|(pid, _)| parent(pid).into_iter().chain([pid])));
        frozen.iter().for_each(|&pid| _ = kill_process(pid, Signal::STOP));
        frozen
    }

    /// All that this Slurm has started, each with its environment, which names the configuration.
    fn processes(&self) -> Vec<(Pid, String)> {
        let ours = format!("SLURM_CONF={}\0", self.workdir.path("slurm.conf").display());
        let process = |entry: fs::DirEntry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            let environment =
                String::from_utf8_lossy(&fs::read(entry.path().join("environ")).ok()?).into_owned();
            environment.contains(&ours).then_some((pid, environment))
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(process).collect()
    }

    /// Waits until the job is back in the queue, and spares it the two minutes that Slurm would keep it there.
    pub fn restart_when_requeued(&self, job: &str) {
        eventually(|| self.output_of(&format!("squeue --noheader --jobs={job} --format=%T")) == "PENDING");
        // A node refuses a job in the very second in which it was ended there.
        self.must_run(&format!("scontrol update JobId={job} StartTime=now+2"));
    }

    /// Waits until the job has left the queue, and returns its tasks' last states.
    pub fn outcome(&self, job: &str) -> String {
        eventually(|| self.output_of(&format!("squeue --noheader --jobs={job}")).is_empty());
        self.output_of(&format!("squeue --noheader --jobs={job} --states=all --format=%T"))
    }
}

impl Drop for Slurm {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for name in ["job.out", "job.err", "slurmctld.log", "n1.log", "munged.log"] {
                eprintln!("--- {name}\n{}", self.workdir.read(name));
            }
        }
        self.daemons.iter_mut().for_each(|daemon| _ = daemon.kill().and(daemon.wait()));
        // Steps outlive their node's daemon.
        self.processes().into_iter().for_each(|(pid, _)| _ = kill_process(pid, Signal::KILL));
    }
}
