//! How a checked run can fail.

use std::io;

use crate::{Diagnostic, HookPanic};

/// Why a checked run stopped short.
#[derive(Debug)]
pub enum Failure {
    /// The design reached an impossible state, as it would in any run.
    Impossible(Box<Diagnostic>),
    /// A handler breaks the rules of the model API.
    Handler(Box<Diagnostic>),
    /// Other code of the model's has panicked. Only a caller that [catches](crate::catch_hook_panics) that finds it.
    Hook(HookPanic),
    /// The [witness](crate::check::Witness) has failed, so the model could not be checked.
    Witness(io::Error),
}
