//! The built-in routing rules.

pub mod adaptive;
pub mod destination;
pub mod minimal;
pub mod progressive;
pub mod spray;
pub mod two_choices;
pub mod ugal;
pub mod valiant;
