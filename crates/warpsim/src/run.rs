//! `warpsim run`: it readies the folder, and picks the way to run.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use warpsim_cluster::{Folder, Place, Settings, refuse_removed_run};
use warpsim_command::estimate;
use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_run_folder::{Made, Publication, in_launchers_way, set_aside};
use warpsim_runtime::Job;

use crate::arguments::{self, Fidelity, HostsFlag};
use crate::claim::{self, Claim};
use crate::console;
use crate::console::warn_if_disk_is_slow;
use crate::display::Display;
use crate::failure::{Failure, Shortage, While};
use crate::launch::{self, Fleet};
use crate::overwrite::Successor;
use crate::overwrite_order::Overwrite;
use crate::preemption::StopSignals;
use crate::scenario::{ModelKind, Scenario};
use crate::slurm::Allocation;
use crate::what_if::Parent;
use crate::{directory, host, overwrite, records, replacement, retry, sequential, tiny_run, upgrade};

pub(crate) fn run(arguments: &arguments::Run, models: &[ModelKind]) -> Result<(), Failure> {
    if arguments.fidelity == Fidelity::Flow {
        return estimate::run(arguments, models);
    }
    replacement::around(&arguments.common.out(), || run_packets(arguments, models))
}

fn run_packets(arguments: &arguments::Run, models: &[ModelKind]) -> Result<(), Failure> {
    if arguments.overwrite && retry::is_repeat() {
        replacement::begin();
    }
    // A sequential run catches them only once it has work to save.
    let signals = if arguments.is_sequential() { StopSignals::default() } else { StopSignals::catch()? };
    let outcome = retry::pause(&signals).and_then(|()| run_in_folder(arguments, models, signals.clone()));
    if outcome.as_ref().is_err_and(|why| why.shortage() == Some(Shortage::Processes)) {
        retry::start_again();
    }
    if let Err(Failure::Other(_)) = outcome {
        // A run that fails as it stops has been pre-empted all the same.
        signals.answer(&Display::new(arguments.common.json, Default::default()), None);
        if arguments.requeue {
            signals.requeue_if_warned();
        }
    }
    outcome
}

/// The hosts to launch, unless this process is the only one, and the cores allotted to each.
fn find_hosts(arguments: &arguments::Run) -> Result<(Option<Fleet>, Vec<usize>), Failure> {
    let fleet = match &arguments.hosts {
        _ if arguments.is_sequential() => None,
        Some(HostsFlag::Count(count)) => Some(Fleet::local(*count)?),
        Some(HostsFlag::File(file)) => {
            let mut fleet =
                Fleet::remote(host::read_hosts(file, &arguments.common.out())?, &arguments.launch)?;
            fleet.file = fs::outside::is_file(file).then(|| file.clone());
            Some(fleet)
        }
        None => match Allocation::find(arguments.requeue)? {
            Some(Allocation::Here(cores)) => return Ok((None, vec![cores])),
            Some(Allocation::Nodes(nodes)) => {
                let cores = nodes.iter().map(|node| node.cores).collect();
                return Ok((Some(Fleet::slurm(nodes)?), cores));
            }
            None => None,
        },
    };
    Ok((fleet, Vec::new()))
}

/// Tries all that the run needs outside its folder, so that one that can't begin is refused at once. Returns whether no
/// other machine can have worked on it before.
fn try_out(
    arguments: &arguments::Run,
    scenario: &Scenario,
    fleet: Option<&Fleet>,
    signals: &StopSignals,
) -> Result<bool, Failure> {
    let out = arguments.common.out();
    let full_path = fs::canonicalize(&out).while_("finding --out")?;
    if arguments.from.iter().flat_map(fs::canonicalize).any(|from| from == full_path) {
        return Err(directory::occupied(&out, "the run that --from starts from"));
    }
    if arguments.check_handlers {
        return Ok(true);
    }
    let settings = arguments.common.settings(scenario, &full_path.to_string_lossy())?;
    match fleet.filter(|fleet| !fleet.is_local()) {
        Some(fleet) => fleet.try_logins(settings, signals),
        None => Ok(records::runtime()?.block_on(settings.try_services()).map(|()| true)?),
    }
}

fn run_in_folder(
    arguments: &arguments::Run,
    models: &[ModelKind],
    signals: StopSignals,
) -> Result<(), Failure> {
    let (launch, common) = (Instant::now(), &arguments.common);
    arguments.refuse_unshared_commits()?;
    // A sequential run is a reference, so it must compute its result.
    if !(arguments.is_sequential() || arguments.overwrite || arguments.claimed_job)
        && let Some(verdict) = upgrade::show_stored_verdict(common, models)
    {
        return verdict;
    }
    let scenario = match arguments.claimed_job {
        true => Scenario::of_job(claim::require_job(&common.out())?, models)?,
        false => Scenario::load(&common.source, models)?,
    };
    let (fleet, cores) = find_hosts(arguments)?;
    scenario.require_memory(fleet.as_ref().map_or(1, Fleet::machines))?;
    if fleet.as_ref().is_none_or(Fleet::is_local) {
        retry::allow(arguments, &scenario.job, &signals)?;
    }
    let is_tiny = fleet.is_none() && tiny_run::is_tiny(arguments, &*scenario.simulation);
    if is_tiny {
        // As for a sequential run. No other thread has allocated yet.
        warpsim_runtime::use_a_heap_for_each_thread();
    }

    let (out, job) = (common.out(), &scenario.job);
    let starting = warn_if_disk_is_slow(&out);
    let unused = overwrite::is_unused(&out).then(|| Made::of(&out));
    let successor = Successor::enter(&out, job)?;
    if arguments.overwrite {
        replacement::begin();
    }
    let is_new = arguments.overwrite && !overwrite::has_run_of(&out, job);
    drop(starting);
    let machines = fleet.clone().filter(|fleet| !fleet.is_local());
    let heard = signals.clone();
    let start = Start { arguments, models, scenario: &scenario, fleet, cores, is_tiny, launch, signals };
    let Room { parent, order, is_new_elsewhere } = start.make_room().inspect_err(|why| {
        _ = is_new && give_up(&out, job, why, true);
        replacement::end();
    })?;
    let order_id = order.id;
    let outcome = start.run(parent, order, &successor);
    successor.settle();
    // An earlier command may have announced them, or ones that they have since replaced on other disks. Those
    // that a signal has saved are to be resumed from.
    let keeps_checkpoints =
        !(is_new && is_new_elsewhere) || (heard.strongest().is_some() && !heard.is_urgent());
    if arguments.overwrite
        && let Err(why) = &outcome
        && !successor.has_begun()
        && give_up(&out, job, why, keeps_checkpoints)
        && is_new
        && let Some(machines) = machines
        && let Ok(settings) = common.settings(&scenario, "")
    {
        machines.give_up(settings, (!keeps_checkpoints).then_some(order_id), &heard);
    }
    replacement::end();
    if unused.is_some() && matches!(outcome, Err(Failure::BadInput(_))) {
        _ = overwrite::withdraw(&out, job);
    }
    outcome
}

/// Returns whether the folder could be left as it was.
fn give_up(out: &Path, job: &Job, why: &Failure, keeps_checkpoints: bool) -> bool {
    if why.shortage() == Some(Shortage::DiskSpace) {
        console::warn(&format!(
            "--overwrite keeps the old run until the new one has begun, so the disk needs room for both. \
             To give the old one up first, remove `hosts` and `tables` from {}.",
            out.display()
        ));
    }
    let warn = |failure: &Failure| {
        let place = out.join(set_aside::REPLACED);
        console::warn(&format!("The former run stays in {} for now: {failure}", place.display()))
    };
    overwrite::give_up(out, job, keeps_checkpoints).inspect_err(warn).is_ok()
}

/// A command whose scenario and hosts are known.
struct Start<'a> {
    arguments: &'a arguments::Run,
    models: &'a [ModelKind],
    scenario: &'a Scenario,
    fleet: Option<Fleet>,
    cores: Vec<usize>,
    is_tiny: bool,
    launch: Instant,
    signals: StopSignals,
}

/// What a command has found as it made room for its run.
struct Room<'a> {
    parent: Option<Parent<'a>>,
    order: Overwrite,
    /// Whether all other machines are known to have nothing of the run.
    is_new_elsewhere: bool,
}

impl<'a> Start<'a> {
    /// Hosts that outlive their launcher may be at work in the folder, waiting to be attached to.
    fn is_exclusive(&self) -> bool {
        self.fleet.as_ref().is_none_or(Fleet::is_local)
    }

    /// Opens the run to start from, and sets aside the one to replace.
    fn make_room(&self) -> Result<Room<'a>, Failure> {
        let Self { arguments, scenario, fleet, .. } = self;
        let (common, out, exclusive) = (&arguments.common, arguments.common.out(), self.is_exclusive());
        let starting = warn_if_disk_is_slow(&out);
        warpsim_files::note_as_named(&out);
        let parent =
            arguments.from.as_deref().map(|from| Parent::open(from, common.store.as_deref())).transpose();
        // A what-if that has begun can do without its parent.
        let parent = parent
            .or_else(|failure| if claim::has_job(&out, &scenario.job) { Ok(None) } else { Err(failure) })?;
        if let Some(file) = in_launchers_way(&out).filter(|_| !exclusive) {
            return Err(directory::occupied(
                &out,
                &format!("{}, which warpsim did not write", file.display()),
            ));
        }
        drop(starting);
        let is_new_elsewhere = Cell::new(false);
        let overwrite = arguments.overwrite.then(|| {
            let trial = || {
                try_out(arguments, scenario, fleet.as_ref(), &self.signals)
                    .map(|is_new| is_new_elsewhere.set(is_new))
            };
            let replaced = overwrite::replace_other_run(&out, &scenario.job, None, trial)?;
            // The hosts may have a run to remove, though this folder has none.
            if replaced.is_none() && !exclusive && !claim::has_job(&out, &scenario.job) {
                overwrite::try_disk(&out, &scenario.job).and_then(|()| trial())?;
            }
            Ok::<_, Failure>(Overwrite::new(replaced))
        });
        let order = overwrite.transpose()?.unwrap_or_default();
        Ok(Room { parent, order, is_new_elsewhere: is_new_elsewhere.get() })
    }

    fn run(
        self,
        parent: Option<Parent>,
        overwrite: Overwrite,
        successor: &Arc<Successor>,
    ) -> Result<(), Failure> {
        let exclusive = self.is_exclusive();
        let Self { arguments, models, scenario, fleet, cores, is_tiny, launch, signals } = self;
        let (common, out) = (&arguments.common, arguments.common.out());
        let starting = warn_if_disk_is_slow(&out);
        if exclusive
            && claim::has_job(&out, &scenario.job)
            && !Publication::is_in(&out)
            && !arguments.check_handlers
        {
            common.settings(scenario, "")?.require_store()?;
        }
        let mut claim = Claim::hold(&out, &scenario.job)?;
        claim.overwrite = overwrite;
        let out = claim.out.clone();
        let _lock = claim.lock(exclusive)?;
        if exclusive {
            directory::remove_drafts(&out);
        }

        // Commits are looked at by whoever would announce them.
        refuse_removed_run(&out, common.until, Time::ZERO)?;

        drop(starting);
        let mut display = common.display(scenario);
        display.on_commit = Some(successor.on_commit());
        let branch = |parent: Option<Parent>, display: &Display| {
            parent?.branch((&scenario.job, &*scenario.simulation), common.until, models, display)
        };
        // A sequential run computes a whole result again, as a reference. It does not go back on one with a part.
        let is_over = Publication::look_in(&out).while_("looking for a result")?;
        if exclusive && !is_over {
            launch::fetch_last_checkpoint(&out, &common.settings(scenario, "")?, &signals)?;
        }
        if arguments.is_sequential() && !(is_over && common.until.is_some()) {
            // A check must see every event, and a run that is over has nothing to save.
            let signals = (!arguments.check_handlers && !is_over).then_some(&signals);
            return sequential::run(
                arguments,
                (scenario, models),
                &claim,
                branch(parent, &display),
                &mut display,
                launch,
                signals,
            );
        }
        if is_over {
            if let Some(until) = common.until.filter(|_| arguments.check_handlers) {
                sequential::check_prefix((scenario, models), until, common.handler_limit, &display)?;
            }
            display.found_finished();
            return display.verdict(&out);
        }
        if is_tiny
            && tiny_run::try_run((scenario, common.handler_limit), &claim, &mut display, launch, &signals)?
        {
            return display.verdict(&out);
        }
        let full_path = fs::canonicalize(&out).while_("finding --out")?;
        let settings = Settings { cores, ..common.settings(scenario, &full_path.to_string_lossy())? };
        let (here, hosts) = (claim.localise(settings.clone()), fleet.as_ref().map_or(1, Fleet::count_hosts));
        if exclusive {
            host::link_gathered_checkpoint(&here.out, &here.job, HostId(0));
        }
        if parent.as_ref().map_or(Ok(false), |parent| parent.is_needed(&here, hosts))?
            && let Some(branch) = branch(parent, &display)
            && let Err(failure) = branch.install(&here, hosts)
        {
            display.warn(&format!("The run starts from zero after all: {failure}"));
        }
        signals.catch_interrupt()?;
        let ending = match fleet {
            Some(fleet) => {
                // Local hosts share the working folder, whatever that is called by the time they start.
                let settings =
                    if fleet.is_local() { Settings { out: common.out(), ..settings } } else { settings };
                return launch::run(
                    fleet,
                    settings,
                    &*scenario.simulation,
                    &claim,
                    &mut display,
                    launch,
                    signals,
                );
            }
            None => host::supervise(
                settings,
                Place::alone(),
                (&claim, &Folder::open(&out, HostId(0))?),
                scenario,
                &mut display,
                launch,
                signals,
            )?,
        };
        display.ending(&out, ending)
    }
}
