//! Running inside a Slurm job: its nodes, cores, memory and racks, and the use of `srun` and `scontrol`.

use std::collections::HashMap;
use std::env;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use warpsim_files::outside as fs;
use warpsim_model::Bytes;
use warpsim_recovery::HostId;
use warpsim_transport::host_ranges::{self, MOST_HOSTS};

use crate::console;
use crate::failure::{Failure, While};

const NODE_LIST: &str = "SLURM_JOB_NODELIST";
/// Tells a host the node of the job's script, if the job is to be requeued once that is lost.
const SCRIPT_NODE: &str = "WARPSIM_SCRIPT_NODE";
/// How often the first two hosts ask whether it is, while their launcher is silent. Later hosts ask ever less often.
const ASK_EVERY: Duration = Duration::from_secs(10);
/// Step numbers from here on name the batch script, `salloc`'s shell and the like.
const SPECIAL_STEPS: usize = 0xffff_fff0;
/// Defaults for `srun` that would garble a host's lines, echo its configuration, narrow it to one task's cores, or
/// contradict its flags. Those for memory may be inherited from the job that has submitted this one. Without them a step has all
/// of its job's.
const UNWANTED_VARIABLES: [&str; 26] = [
    "SLURM_MEM_PER_NODE",
    "SLURM_MEM_PER_CPU",
    "SLURM_GPUS",
    "SLURM_GPUS_PER_NODE",
    "SLURM_GPUS_PER_SOCKET",
    "SLURM_GPUS_PER_TASK",
    "SLURM_CPUS_PER_GPU",
    "SLURM_MEM_PER_GPU",
    "SLURM_GPU_BIND",
    "SLURM_GPU_FREQ",
    "SLURM_EXACT",
    "SLURM_EXCLUSIVE",
    "SLURM_DEBUG",
    "SLURM_NTASKS_PER_GPU",
    "SLURM_NTASKS_PER_TRES",
    "SLURM_LABELIO",
    "SLURM_UNBUFFEREDIO",
    "SLURM_STDINMODE",
    "SLURM_STDOUTMODE",
    "SLURM_STDERRMODE",
    "SRUN_INPUT",
    "SRUN_OUTPUT",
    "SRUN_ERROR",
    "SLURM_CPUS_PER_TASK",
    "SRUN_CPUS_PER_TASK",
    "SLURM_TRES_PER_TASK",
];
/// What `scontrol` says while the controller is restarting or overloaded.
const OUTAGES: [&str; 4] = [
    "Unable to contact slurm controller",
    "Socket timed out",
    "Zero Bytes were transmitted",
    "in standby mode",
];
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

/// The resources of the job.
pub enum Allocation {
    /// This many cores of the machine that this process is on.
    Here(usize),
    /// Several nodes, or one that this process is not on.
    Nodes(Vec<Node>),
}

#[derive(Clone)]
pub struct Node {
    /// What Slurm calls it, which other programs may not be able to look up.
    pub name: String,
    pub address: String,
    pub cores: usize,
    /// The leaf switch that Slurm's topology puts it under.
    pub rack: Option<String>,
    /// Whether its host [stands in](watch_script_node) for the job's script.
    pub may_requeue: bool,
}

impl Allocation {
    /// What this process may use, if it is in a job.
    pub fn find(may_requeue: bool) -> Result<Option<Self>, Failure> {
        let Some(list) = env::var(NODE_LIST).ok().filter(|_| is_in_job()) else { return Ok(None) };
        // Whoever says `srun warpsim run` has chosen its place, and may have other plans for the rest.
        let is_placed =
            step_number("SLURM_STEP_ID").is_some_and(|step| step < SPECIAL_STEPS) && !is_interactive();
        if let Some(cores) = cores_here().filter(|_| is_placed || number("SLURM_JOB_NUM_NODES") == Some(1)) {
            return Ok(Some(Self::Here(cores)));
        }
        let doing = "finding the Slurm job's nodes";
        let names = scontrol(&["show", "hostnames", &list]).while_(doing)?;
        let cores = env::var("SLURM_JOB_CPUS_PER_NODE").ok().and_then(|counts| expand(&counts));
        let cores = cores.filter(|cores| cores.len() == names.lines().count());
        let cores = cores.ok_or("SLURM_JOB_CPUS_PER_NODE does not match them").while_(doing)?;
        let details =
            ask_controller(&["--oneliner", "show", "node", &list], "nodes are reached by their names");
        let details = details.while_(doing)?;
        let addresses: HashMap<_, _> = details
            .lines()
            .filter_map(|line| field(line, "NodeName=").zip(field(line, "NodeAddr=")))
            .collect();
        let topology = ask_controller(&["show", "topology"], "copies are placed without regard to racks");
        let racks = topology.and_then(|topology| racks(&topology)).while_("reading Slurm's topology")?;
        let node = |(name, cores): (&str, usize)| Node {
            name: name.into(),
            address: addresses.get(name).unwrap_or(&name).to_string(),
            cores,
            rack: racks.get(name).cloned(),
            may_requeue,
        };
        Ok(Some(Self::Nodes(names.lines().zip(cores).map(node).collect())))
    }

    /// Keeps a child from spreading over the job's nodes.
    pub fn hide_from(command: &mut Command) {
        command.env_remove(NODE_LIST);
    }
}

impl Node {
    /// Each host is a step of its own, so that it can fail, and be started again, alone.
    pub fn srun(&self) -> Command {
        let mut srun = Command::new("srun");
        srun.args([
            "--quiet",
            "--nodes=1",
            "--ntasks=1",
            "--ntasks-per-node=1",
            &format!("--nodelist={}", self.name),
        ]);
        srun.args([
            "--overlap",
            "--whole",
            "--cpu-bind=none",
            "--mpi=none",
            // Otherwise a step of one node asks for the whole job's GPUs.
            "--gres=none",
            "--export=ALL",
            "--job-name=warpsim",
        ]);
        UNWANTED_VARIABLES.iter().for_each(|variable| _ = srun.env_remove(variable));
        srun.envs(
            env::var_os("SLURMD_NODENAME").filter(|_| self.may_requeue).map(|node| (SCRIPT_NODE, node)),
        );
        srun
    }
}

pub(crate) fn is_in_job() -> bool {
    env::var_os("SLURM_JOB_ID").is_some()
}

/// A variable of this process's step. A job that was submitted from a step inherits that one's variables, so they
/// count only if the daemon that started the task does not go by another step's name.
fn step_number(variable: &str) -> Option<usize> {
    let daemon = || {
        let status = fs::read_to_string(format!("/proc/{}/status", number("SLURM_TASK_PID")?)).ok()?;
        let parent = status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim();
        let title = fs::read_to_string(format!("/proc/{parent}/cmdline")).ok()?;
        let (job, step) = title.strip_prefix("slurmstepd: [")?.split_once('.')?;
        Some((job.parse().ok(), step.starts_with(|first: char| first.is_ascii_digit())))
    };
    number(variable)
        .filter(|_| daemon().is_none_or(|(job, is_numbered)| is_numbered && job == number("SLURM_JOB_ID")))
}

/// Whether this process's step is a session of `srun --pty`. The steps of a job that was submitted from one inherit its variable, but
/// have no terminal.
fn is_interactive() -> bool {
    let terminal = || {
        let stat = fs::read_to_string(format!("/proc/{}/stat", number("SLURM_TASK_PID")?)).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(4)?.parse::<i32>().ok()
    };
    env::var_os("SLURM_PTY_PORT").is_some() && terminal() != Some(0)
}

/// The job's cores on this machine. `salloc` may leave its user on a machine where it has none.
pub fn cores_here() -> Option<usize> {
    env::var_os("SLURMD_NODENAME").and(number("SLURM_CPUS_ON_NODE"))
}

/// The job's memory on this machine, if it is limited. Of two limits one is inherited, and only the lower is sure to fit.
pub fn memory_here() -> Option<Bytes> {
    let by_cores = number("SLURM_MEM_PER_CPU").zip(cores_here()).map(|(each, cores)| each * cores);
    let limits = [number("SLURM_MEM_PER_NODE"), by_cores].into_iter().flatten();
    limits.filter(|&mebibytes| mebibytes > 0).min().map(|mebibytes| Bytes((mebibytes as u64) << 20))
}

/// How many processes Slurm starts with this one's command, as a job array or as a step's tasks.
pub fn count_tasks() -> usize {
    number("SLURM_ARRAY_TASK_COUNT").unwrap_or(1) * step_number("SLURM_STEP_NUM_TASKS").unwrap_or(1)
}

/// Puts the job back in the queue.
pub(crate) fn requeue() {
    let Ok(mut job) = env::var("SLURM_JOB_ID") else { return };
    // One task of an array has the whole array's number for its own. In any other job, these variables may be inherited.
    if env::var("SLURM_ARRAY_JOB_ID").is_ok_and(|array| array == job)
        && let Ok(task) = env::var("SLURM_ARRAY_TASK_ID")
    {
        job = format!("{job}_{task}");
    }
    console::warn(&format!("requeueing job {job}"));
    if let Err(why) = scontrol(&["requeue", &job]) {
        console::warn(&why);
    }
}

/// Has a host requeue its job if that loses the node of its script. With `--no-kill` Slurm would only shrink it, and leave it
/// without a launcher until its time is up.
pub fn watch_script_node(me: HostId, is_launcher_silent: impl Fn() -> bool + Send + 'static) {
    let (Ok(node), Ok(job)) = (env::var(SCRIPT_NODE), env::var("SLURM_JOB_ID")) else { return };
    let restarts = number("SLURM_RESTART_COUNT").unwrap_or(0).to_string();
    let is_lost = move || {
        scontrol(&["--oneliner", "show", "job", &job])
            .is_ok_and(|jobs| jobs.lines().any(|line| runs_without(line, (&job, &restarts), &node)))
    };
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(ASK_EVERY * me.0.max(1));
            if is_launcher_silent() && is_lost() {
                requeue();
            }
        }
    });
}

/// Whether a line of `scontrol show job` says that this very start of the job goes on without the node.
fn runs_without(line: &str, (job, restarts): (&str, &str), node: &str) -> bool {
    let nodes = field(line, "NodeList=").and_then(|list| host_ranges::expand(list, MOST_HOSTS).ok());
    ["JobId=", "Restarts=", "JobState="].map(|label| field(line, label))
        == [job, restarts, "RUNNING"].map(Some)
        && nodes.is_some_and(|nodes| nodes.iter().all(|name| name != node))
}

/// The rack of each node, which is taken to be its leaf switch or its block. There are none if the site has
/// no topology.
fn racks(topology: &str) -> Result<HashMap<String, String>, String> {
    let mut racks = HashMap::new();
    for (rack, nodes) in topology.lines().filter_map(leaf) {
        racks.extend(host_ranges::expand(nodes, MOST_HOSTS)?.into_iter().map(|name| (name, rack.to_owned())));
    }
    Ok(racks)
}

/// The name and the node list on a line of `scontrol show topology`, unless it is a higher switch's.
fn leaf(line: &str) -> Option<(&str, &str)> {
    let switch = field(line, "SwitchName=").filter(|_| field(line, "Level=") == Some("0"));
    switch.or_else(|| field(line, "BlockName=")).zip(field(line, "Nodes="))
}

/// Asks for what a run can do without. An outage is waited out. A site may keep the answer from its users, who are then told
/// the `consequence`.
fn ask_controller(arguments: &[&str], consequence: &str) -> Result<String, String> {
    let (began, mut has_warned) = (Instant::now(), false);
    loop {
        match scontrol(arguments) {
            Err(why) if !OUTAGES.iter().any(|words| why.contains(words)) => {
                console::warn(&format!("{why}; {consequence}"));
                return Ok(String::new());
            }
            Err(why) if began.elapsed() < warpsim_recovery::timeouts::GIVE_UP => {
                if !std::mem::replace(&mut has_warned, true) {
                    console::warn(&format!("waiting for Slurm's controller: {why}"));
                }
                std::thread::sleep(OUTAGE_PAUSE);
            }
            answer => return answer,
        }
    }
}

fn scontrol(arguments: &[&str]) -> Result<String, String> {
    // That variable would cut the lines of the topology short.
    let output =
        Command::new("scontrol").args(arguments).env_remove("SLURM_TOPO_LEN").stdin(Stdio::null()).output();
    let output = output.map_err(|error| format!("can't run scontrol: {error}"))?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into()),
        false => {
            Err(format!("scontrol ({}): {}", output.status, String::from_utf8_lossy(&output.stderr).trim()))
        }
    }
}

fn number(variable: &str) -> Option<usize> {
    env::var(variable).ok()?.parse().ok()
}

fn field<'a>(line: &'a str, label: &str) -> Option<&'a str> {
    line.split_whitespace().find_map(|word| word.strip_prefix(label))
}

/// `8(x2),4` is 8, 8 and 4.
fn expand(counts: &str) -> Option<Vec<usize>> {
    let run = |part: &str| {
        let (count, times) = part.trim_end_matches(')').split_once("(x").unwrap_or((part, "1"));
        Some(vec![count.parse().ok()?; times.parse::<u16>().ok()?.into()])
    };
    Some(counts.split(',').map(run).collect::<Option<Vec<_>>>()?.concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn srun() -> Command {
        Node { name: "n1".into(), address: "n1".into(), cores: 1, rack: None, may_requeue: false }.srun()
    }

    #[test]
    fn leaf_switches_and_blocks_are_racks() {
        let racks = racks(
            "SwitchName=s1 Level=0 LinkSpeed=1 Nodes=n[1-2,9]\n\
             SwitchName=top Level=1 LinkSpeed=1 Nodes=n[1-3,9] Switches=s[1-2]\n\
             BlockName=b1 BlockIndex=0 Nodes=gpu[01-04] BlockSize=4",
        )
        .unwrap();
        let rack = |node| racks.get(node).map(String::as_str);
        assert_eq!(["n2", "n9", "n3", "gpu03"].map(rack), [Some("s1"), Some("s1"), None, Some("b1")]);
    }

    #[test]
    fn nodes_with_underscores_or_padded_numbers_have_their_racks() {
        let racks = racks("SwitchName=s1 Level=0 Nodes=gpu_a[1,3],node[097-102],nid[000097-000128]").unwrap();
        assert!(["gpu_a3", "node097", "node102", "nid000100"].iter().all(|node| racks.contains_key(*node)));
    }

    #[test]
    fn a_list_of_nodes_that_cannot_be_read_is_an_error() {
        assert!(racks("SwitchName=s1 Level=0 Nodes=n[1-").is_err());
    }

    #[test]
    fn a_step_asks_for_none_of_the_jobs_gpus() {
        let srun = srun();
        assert!(srun.get_args().any(|flag| flag == "--gres=none"));
        assert!(srun.get_envs().any(|setting| setting == ("SLURM_GPUS_PER_NODE".as_ref(), None)));
    }

    #[test]
    fn a_step_asks_for_no_memory_that_its_job_may_have_inherited() {
        let srun = srun();
        for variable in ["SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU"] {
            assert!(srun.get_envs().any(|setting| setting == (variable.as_ref(), None)), "{variable}");
        }
    }

    #[test]
    fn variables_that_contradict_the_flags_of_srun_are_kept_from_it() {
        let srun = srun();
        let per_gpu = ["SLURM_NTASKS_PER_GPU", "SLURM_NTASKS_PER_TRES"];
        let streams = ["SRUN_INPUT", "SRUN_OUTPUT", "SRUN_ERROR"];
        for variable in
            ["SLURM_EXACT", "SLURM_EXCLUSIVE", "SLURM_DEBUG"].iter().chain(&per_gpu).chain(&streams)
        {
            assert!(srun.get_envs().any(|setting| setting == (variable.as_ref(), None)), "{variable}");
        }
    }

    #[test]
    fn only_the_start_of_a_job_that_runs_without_its_scripts_node_is_requeued() {
        let line = "JobId=7 JobState=RUNNING Restarts=1 ReqNodeList=n[01-03] NodeList=n[02-03] BatchHost=n01";
        let is_requeued = |line: &str| runs_without(line, ("7", "1"), "n01");
        assert!(is_requeued(line));
        for (old, new) in
            [("Id=7", "Id=8"), ("RUNNING", "CANCELLED"), ("Restarts=1", "Restarts=2"), ("[02", "[01")]
        {
            assert!(!is_requeued(&line.replace(old, new)), "{new}");
        }
    }

    #[test]
    fn repeated_core_counts_are_spelt_out() {
        assert_eq!(expand("8(x2),4,72(x1)"), Some(vec![8, 8, 4, 72]));
        assert_eq!(expand("8(x)"), None);
    }
}
