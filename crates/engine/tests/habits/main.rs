//! A model in safe Rust gives the sequential result, or is named by the check mode.

mod finishing;
mod host;
