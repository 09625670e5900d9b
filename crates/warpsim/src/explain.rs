//! `warpsim explain`: replays a finished run, and says why it was slow or why it halted.

use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use miette::miette;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use warpsim_engine::Diagnostic;
use warpsim_engine::retrace::{OnProgress, PastEvent};
use warpsim_files::Look;
use warpsim_model::Time;
#[cfg(feature = "network")]
use warpsim_network::Network;
use warpsim_run_folder::{withdraw_output, write_output};
use warpsim_runtime::{Job, Progress, Simulation};

use crate::console;
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::forecast::Forecast;
use crate::provenance::Subjects;
use crate::scenario::{self, ModelKind};
#[cfg(feature = "network")]
use crate::traced_replay;
use crate::{claim, directory, sequential};

const EXPLANATION: &str = "explanation.json";
const TRACE: &str = "explanation.trace.json";
const DEADLOCKED: &str = "This run DEADLOCKED, and `deadlock_cycle` in its result.json names the buffers that wait for each other.\n\
    What follows is only the congestion before that.\n\n";

#[derive(Args)]
pub(crate) struct Arguments {
    /// The folder of a finished run. It gains explanation.json, and explanation.trace.json for Perfetto
    #[arg(value_name = "DIR")]
    folder: PathBuf,

    /// How many of the slowest messages to follow, hop by hop
    #[arg(long, value_name = "N", default_value_t = 3)]
    slowest: usize,

    /// Replay only from the latest checkpoint up to this virtual time, and leave out the messages before that
    #[arg(long, value_name = "TIME")]
    since: Option<Time>,

    /// The run's shared store, if its checkpoints are in one
    #[arg(long, value_name = "URL", value_parser = crate::service_url::ServiceUrl::Store, requires = "since")]
    store: Option<String>,

    // Off, since people read the default; turn it on for a script. No gain was measured, and it has no journal entry.
    /// Print explanation.json, in place of the text
    #[arg(long)]
    json: bool,
}

impl Arguments {
    /// Whether it replays the way to an impossible state, and so watches the handlers.
    pub fn is_of_bug(&self) -> bool {
        self.folder.join("diagnostic.json").is_present()
    }
}

pub(crate) fn command(arguments: &Arguments, models: &[ModelKind]) -> Result<(), Failure> {
    let out = arguments.folder.as_path();
    let subjects = Subjects::open(&[out.into()])?;
    let job = claim::require_job_of_packets(out)?;
    claim::require_this_build(out)?;
    let simulation = scenario::rebuild(&job, models)?;
    let mut bar = Display::new(false, Forecast::new(&*simulation, None));
    let progress = &mut |time, events| {
        bar.progress(Progress { time, committed: events, processed: events, rolled_back: 0 })
    };
    let Answer { explanation, text, trace } = match (read(out, "diagnostic.json")?, read(out, "result.json")?)
    {
        (Some(bug), _) => {
            // The run may have had a larger stack or more memory. But its handlers returned, however long they took.
            sequential::watch_handlers(simulation.clone(), Duration::MAX)?;
            explain_bug(&bug, &*simulation, progress)?
        }
        (None, Some(result)) => explain_delay(&result, (&job, &*simulation), arguments, progress)?,
        (None, None) => {
            let help = "let it finish, or give the folder of the host that has its result";
            return Err(Failure::BadInput(miette!(help = help, "the run in {} is not over", out.display())));
        }
    };
    drop(bar);
    let saved = trace.map_or(Ok(()), |trace| save(&subjects, out, TRACE, &trace));
    let explanation = directory::pretty(&explanation);
    let saved = saved.and(save(&subjects, out, EXPLANATION, &explanation));
    console::print(if arguments.json { explanation } else { text }.trim_end());
    saved
}

struct Answer {
    explanation: Value,
    text: String,
    /// What to show in Perfetto, as JSON.
    trace: Option<String>,
}

#[cfg(not(feature = "network"))]
fn explain_delay(
    _: &Value,
    _: (&Job, &dyn Simulation),
    _: &Arguments,
    _: OnProgress,
) -> Result<Answer, Failure> {
    Err(not_a_network())
}

#[cfg(feature = "network")]
fn explain_delay(
    result: &Value,
    (job, simulation): (&Job, &dyn Simulation),
    arguments: &Arguments,
    progress: OnProgress,
) -> Result<Answer, Failure> {
    let network = Network::of_model(simulation).ok_or_else(not_a_network)?;
    let checkpoint = arguments.since.map(|since| {
        traced_replay::latest_checkpoint(&arguments.folder, arguments.store.as_deref(), job, since)
    });
    let findings =
        traced_replay::find_causes(network, result, checkpoint.transpose()?, arguments.slowest, progress);
    let findings = findings.ok_or_else(diverged)?;
    let trace = Some(directory::pretty(&findings.trace()));
    let preface = if result["network"]["deadlocked"] == true { DEADLOCKED } else { "" };
    Ok(Answer { explanation: json!(findings), text: format!("{preface}{findings}"), trace })
}

fn explain_bug(
    bug: &Diagnostic,
    simulation: &dyn Simulation,
    progress: OnProgress,
) -> Result<Answer, Failure> {
    let events = simulation.events_before(bug, progress).ok_or_else(diverged)?;
    let Diagnostic { lp, time_ps, reason, event, .. } = bug;
    let mut text = format!("At {}, {lp} reached an impossible state: {reason}\n\n", Time(*time_ps));
    text += &match events.is_empty() {
        true => format!("It happened outside any event {event}.\n"),
        false => format!("Each event marked > sent the next one so marked. The rest are the last at {lp}.\n"),
    };
    for PastEvent { time_ps, lp, event, sender, in_chain, copies } in &events {
        let (mark, time) = (if *in_chain { '>' } else { ' ' }, Time(*time_ps).to_string());
        let copies = if *copies > 1 { format!(", which sent {copies} alike at once") } else { String::new() };
        text += &format!("{mark} {time:>12}  {lp}: {event}, from {sender}{copies}\n");
    }
    Ok(Answer { explanation: json!({ "diagnostic": bug, "events": events }), text, trace: None })
}

fn not_a_network() -> Failure {
    Failure::BadInput(miette!("this run ended well, and only the network model has delays to explain"))
}

fn diverged() -> Failure {
    Failure::Other(miette!(
        help = "`warpsim verify` says more",
        "the replay is not the run that was published"
    ))
}

fn read<T: DeserializeOwned>(out: &Path, name: &str) -> Result<Option<T>, Failure> {
    let file = out.join(name);
    let contents = file.is_present().then(|| directory::read_json(&file));
    contents.transpose().while_(format_args!("reading {}", file.display()))
}

/// In a folder that is someone else's, or can only be read, the printed answer is all that can be expected.
fn save(subjects: &Subjects, out: &Path, name: &str, contents: &str) -> Result<(), Failure> {
    let written =
        subjects.add(|| write_output(out, name, contents.as_bytes()), || withdraw_output(out, name))?;
    let is_refused =
        written.as_ref().is_err_and(|it| matches!(it.kind(), PermissionDenied | ReadOnlyFilesystem));
    match directory::blame_users_file(out, written, format_args!("writing {}", out.join(name).display())) {
        Err(failure) if is_refused => {
            console::warn(&format!("warning: {failure}"));
            Ok(())
        }
        saved => saved,
    }
}
