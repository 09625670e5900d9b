//! The one way to say that a state and an event cannot go together.

use std::fmt;

use crate::{Bandwidth, Bytes, Time};

/// How the reason begins if it is a [limit](Impossible::limit).
const LIMIT: &str = "the run needs more than the simulator's ";

/// A handler's verdict that this event can never reach this state in a correct design.
///
/// The LP is suspended at the event. If the engine was running ahead on a wrong guess, it rolls the
/// LP back and nobody hears of it. If not, the run halts and the reason is shown to the designer,
/// so word it for them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Impossible(Box<str>);

impl Impossible {
    /// Usually written [`impossible!`](crate::impossible!) or [`ensure!`](crate::ensure!).
    #[cold]
    pub fn new(reason: fmt::Arguments) -> Self {
        Self(reason.to_string().into())
    }

    /// No verdict on the design: the run needs more of something than the simulator has, which is `most`, such as
    /// "65535 queues in a switch". It halts in the same way, but with status 1 and no diagnostic.
    #[cold]
    pub fn limit(most: fmt::Arguments) -> Self {
        Self::new(format_args!("{LIMIT}{most}"))
    }

    /// Whether this reason, or this message of a panic, is that of a limit. Overflows of the units are limits too.
    pub fn is_limit(reason: &str) -> bool {
        reason.starts_with(LIMIT) || [Time::OVERFLOW, Bytes::OVERFLOW, Bandwidth::OVERFLOW].contains(&reason)
    }

    /// Leaves the handler from a place that can't return an error.
    #[cold]
    pub(crate) fn raise(self) -> ! {
        panic!("{self}")
    }
}

impl fmt::Display for Impossible {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Impossible {}

/// Makes an [`Impossible`](struct@Impossible) from a format string.
#[macro_export]
macro_rules! impossible {
    ($($reason:tt)+) => { $crate::Impossible::new(format_args!($($reason)+)) };
}

/// Returns [`Impossible`](struct@Impossible) from the handler unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($reason:tt)+) => {
        if !$condition {
            return Err($crate::impossible!($($reason)+));
        }
    };
}
