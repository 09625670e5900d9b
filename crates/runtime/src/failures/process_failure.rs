//! The ways in which a run stops that depend on the machine or on a limit, and what the user is told of each.
//!
//! None of them is a verdict on the design: the exit status is 1, and nothing is published.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use rustix::process::Signal;
use warpsim_engine::Diagnostic;
use warpsim_engine::current_event::Call;
use warpsim_model::Time;

use crate::{MEMORY_ADVICE, OUT_OF_MEMORY_STATUS};

/// What is wrong with a worker, or with a sequential run.
#[derive(Debug)]
pub enum ProcessFailure {
    /// It was killed or stopped from outside.
    Interfered(String),
    /// It failed outside any handler.
    Crashed(String),
    /// It ran out of memory, perhaps in a call of a handler.
    OutOfMemory(Option<Call>),
    /// This call has used up this limit of processor time.
    Looping(Call, Duration),
    /// This call has been asleep for this long.
    Blocked(Call, Duration),
    /// This call ended the process.
    Aborted(Call),
    /// This call, which may be speculative, is taking much memory. It is only a reason to stop speculating.
    Growing(Call),
}

impl ProcessFailure {
    /// Why a worker died, given the call that it was in, and whether the kernel has killed anything for
    /// lack of memory in its lifetime.
    pub(crate) fn of_death(
        worker: usize,
        status: ExitStatus,
        call: Option<Call>,
        was_memory_short: bool,
    ) -> Self {
        let own_doing = [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL, Signal::FPE, Signal::TRAP];
        let why = format!("worker {worker} died ({status})");
        match status.signal() {
            None if status.code() == Some(OUT_OF_MEMORY_STATUS.into()) => Self::OutOfMemory(call),
            Some(signal) if signal == Signal::KILL.as_raw() && was_memory_short => Self::OutOfMemory(call),
            Some(signal) if own_doing.iter().all(|own| own.as_raw() != signal) => Self::Interfered(why),
            _ => call.map_or(Self::Crashed(why), Self::Aborted),
        }
    }

    /// The call that it was in, if that may be to blame.
    pub(crate) fn call(&self) -> Option<Call> {
        match *self {
            Self::Interfered(_) | Self::Crashed(_) => None,
            Self::OutOfMemory(call) => call,
            Self::Looping(call, _) | Self::Blocked(call, _) | Self::Aborted(call) | Self::Growing(call) => {
                Some(call)
            }
        }
    }

    /// What the user is told, should the run stop for this reason. `describe` names a call of a handler.
    pub fn explain(&self, describe: impl Fn(Call) -> String) -> String {
        let name = |call: &Call| describe(*call);
        match self {
            Self::Interfered(why) | Self::Crashed(why) => why.clone(),
            Self::OutOfMemory(call) => {
                let place = call.as_ref().map(|call| format!(", in {}", name(call))).unwrap_or_default();
                format!("the run ran out of memory{place}. {}", MEMORY_ADVICE)
            }
            Self::Looping(call, limit) => format!(
                "{}, did not return within {limit:?} of processor time. Look for an endless loop in it.\n\
                 If it is only slow, run again with a larger --handler-limit",
                name(call)
            ),
            Self::Blocked(call, limit) => format!(
                "{}, did not return: it has waited for {limit:?}. A handler must not wait for a lock or a thread.\n\
                 If it is only slow, run again with a larger --handler-limit",
                name(call)
            ),
            Self::Aborted(call) => format!(
                "{}, did not return: it aborted its process. Look for an abort or an endless recursion in it, or for a \
                 state that is nested too deeply to be saved",
                name(call)
            ),
            Self::Growing(call) => format!("{}, is taking much memory", name(call)),
        }
    }
}

/// What the user is told of a diagnostic that [is a limit](Diagnostic::is_limit).
pub fn explain_limit(Diagnostic { lp, time_ps, reason, .. }: &Diagnostic) -> String {
    format!(
        "{reason} ({lp}, at {}). That is a limit of the simulator and no fault of the design, and nothing was \
         published. Change the workload or its delays, or look at the run up to here with --until",
        Time(*time_ps)
    )
}
