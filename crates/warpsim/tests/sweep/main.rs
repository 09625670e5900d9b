//! Sweeps, through the command line and on real processes.

mod session;
mod sweeps;
