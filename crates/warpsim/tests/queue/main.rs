//! Sweeps, signals and Slurm, through the command line and on real processes.

#![allow(clippy::disallowed_methods)]

mod choosing;
#[path = "../deadline/mod.rs"]
mod deadline;
mod hosts;
mod jobs;
mod joining;
mod saturation;
mod session;
mod signals;
mod slurm;
mod studies;
mod sweeps;
