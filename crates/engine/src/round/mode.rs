//! What a round is for.

use warpsim_model::Time;
use warpsim_model::kernel::Key;

use super::long_window::OpenWindow;
use crate::gvt::Decision;

/// What each block does in its turn, once it has read its mail.
pub(crate) enum Mode {
    /// It builds its LPs, or loads them. That is an epoch's first round.
    Start,
    /// It runs its safe events, and then runs ahead.
    Plain(Ahead),
    /// The same, after it has undone whatever is not before a cut that is planned at this time.
    Prepare(Time, Ahead),
    /// It runs up to a horizon that is only a bet.
    LongWindow(OpenWindow),
    /// It saves its LPs for the checkpoint at this time.
    Cut(Time),
    /// It describes the suspension at this key, if it has that.
    Halt(Key),
    /// It finishes its LPs, since the run has ended with the real event at this key.
    End(Key),
    /// The same in a cautious run, but only the block that has this LP.
    Finish(Key, u32),
}

/// How far blocks may run past the horizon, with a history.
#[derive(Clone, Copy)]
pub(crate) struct Ahead {
    /// Events below this key may run.
    pub limit: Key,
    /// Whether those are all certain to happen, and have a history only so that a cut can undo them.
    pub is_certain: bool,
    /// Whether there is a rollback storm, in which blocks may speculate only a little in each round of GVT.
    pub is_storm: bool,
}

impl Ahead {
    pub const NONE: Self = Self { limit: Key::ZERO, is_certain: false, is_storm: false };
}

impl Mode {
    /// That which follows from the last GVT, if no long window is open.
    pub fn after(decision: Decision, ahead: Ahead) -> Self {
        match decision {
            Decision::Continue => Self::Plain(ahead),
            Decision::Prepare(time) => Self::Prepare(time, ahead),
            Decision::Cut(time) => Self::Cut(time),
            Decision::Halt(trigger) => Self::Halt(trigger),
            Decision::End(last) => Self::End(last),
            Decision::Finish(last, next) => Self::Finish(last, next),
        }
    }

    /// Whether the round only runs events, so that a block that has none may skip its turn.
    #[inline]
    pub fn is_routine(&self) -> bool {
        matches!(self, Self::Plain(_) | Self::LongWindow(_))
    }

    #[inline]
    pub fn is_start(&self) -> bool {
        matches!(self, Self::Start)
    }

    #[inline]
    pub fn ahead(&self) -> &Ahead {
        match self {
            Self::Plain(ahead) | Self::Prepare(_, ahead) => ahead,
            _ => &Ahead::NONE,
        }
    }

    #[inline]
    pub fn long_window(&self) -> Option<&OpenWindow> {
        if let Self::LongWindow(window) = self { Some(window) } else { None }
    }
}
