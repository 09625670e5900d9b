//! The ways in which a command fails, and their exit statuses.

use std::fmt::{self, Display};

use rustix::io::Errno;
use warpsim_cluster::Error;
use warpsim_engine::Diagnostic;
use warpsim_runtime::{PROCESS_ADVICE, explain_limit};
use warpsim_store::DISK_IS_FULL;

/// How much of an LP's state the terminal shows. The file has all of it.
const STATE_SHOWN: usize = 1500;

pub const UNMET_STATUS: u8 = 4;

#[derive(Debug)]
pub enum Failure {
    /// A scenario, a flag or a folder that can't be used.
    BadInput(miette::Report),
    /// The model reached an impossible state.
    Impossible(Box<Diagnostic>),
    /// The model reached an impossible state in some runs of a sweep.
    Bugs(String),
    /// There is a result, but it misses an expectation.
    Unmet(String),
    /// The check mode found a handler that breaks the model API's rules.
    Handler(Box<Diagnostic>),
    /// Anything else.
    Other(miette::Report),
}

/// What a machine has run out of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shortage {
    DiskSpace,
    Processes,
}

impl Failure {
    /// The shortage that has caused it, if any. Hosts report their failures as text, so each cause is known by the text that its
    /// source gives it.
    pub fn shortage(&self) -> Option<Shortage> {
        let causes = [
            (DISK_IS_FULL.into(), Shortage::DiskSpace),
            (Errno::NOSPC.to_string(), Shortage::DiskSpace),
            (Errno::DQUOT.to_string(), Shortage::DiskSpace),
            (PROCESS_ADVICE.into(), Shortage::Processes),
        ];
        let text = self.to_string();
        causes.into_iter().find(|(cause, _)| text.contains::<&String>(cause)).map(|(_, shortage)| shortage)
    }

    /// The failure of a run that has halted with this diagnostic.
    pub fn halted(diagnostic: Diagnostic) -> Self {
        if diagnostic.is_limit() {
            return Self::Other(miette::miette!("{}", explain_limit(&diagnostic)));
        }
        Self::Impossible(Box::new(diagnostic))
    }

    /// The exit status, and what to tell the user.
    pub fn into_exit(self) -> (u8, String) {
        let (status, text) = match self {
            Self::BadInput(report) => return (2, crate::printable::report(&report)),
            Self::Other(report) => return (1, crate::printable::report(&report)),
            Self::Bugs(text) => (3, text),
            Self::Unmet(text) => (UNMET_STATUS, text),
            Self::Handler(diagnostic) => {
                (1, explain("A handler breaks the rules of the model API.", &diagnostic))
            }
            Self::Impossible(diagnostic) => {
                let heading = "The design reached an impossible state, and not through speculation. There is no result.";
                (3, explain(heading, &diagnostic))
            }
        };
        (status, crate::printable::text(&text).into_owned())
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::BadInput(report) | Self::Other(report) => report.fmt(f),
            Self::Bugs(text) | Self::Unmet(text) => text.fmt(f),
            Self::Impossible(diagnostic) | Self::Handler(diagnostic) => diagnostic.reason.fmt(f),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let report = miette::miette!("{error}");
        if let Error::BadInput(_) | Error::Busy(_) = error {
            Self::BadInput(report)
        } else {
            Self::Other(report)
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let text = failure.to_string();
        if let Failure::BadInput(_) = failure { Self::BadInput(text) } else { Self::Other(text) }
    }
}

fn explain(heading: &str, Diagnostic { lp, time_ps, event, sender, reason, state }: &Diagnostic) -> String {
    let time = warpsim_model::Time(*time_ps);
    let shown = &state[..state.floor_char_boundary(STATE_SHOWN)];
    let more = if shown.len() < state.len() { " …" } else { "" };
    format!(
        "{heading}\n  where  {lp}, at {time}\n  event  {event}, from {sender}\n  why    {reason}\n  state  {shown}{more}"
    )
}

/// Says what was being done when an error came.
pub trait While<T> {
    fn while_(self, doing: impl Display) -> Result<T, Failure>;
}

impl<T, E: Display + 'static> While<T> for Result<T, E> {
    fn while_(self, doing: impl Display) -> Result<T, Failure> {
        self.map_err(|error| {
            let report = miette::miette!("{error}, while {doing}");
            if is_foreign(&error) { Failure::BadInput(report) } else { Failure::Other(report) }
        })
    }
}

/// Whether a link, a pipe or another user's file is the cause. Trying again won't help.
fn is_foreign(error: &dyn std::any::Any) -> bool {
    error.downcast_ref().is_some_and(warpsim_files::is_refusal)
        || error.downcast_ref().is_some_and(warpsim_store::Error::is_foreign)
}

/// What a run exits with at a signal, given the commit that has `saved` its work.
pub fn stopped_by_signal(saved: Option<warpsim_model::Time>) -> Failure {
    let place = saved.map_or("with no checkpoint of its latest work".into(), |time| {
        format!("with a checkpoint at {time}")
    });
    Failure::Other(miette::miette!("stopped by a signal, {place}; run again to resume"))
}
