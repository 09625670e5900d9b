//! Sweeps, signals and Slurm, through the command line and on real processes.

mod jobs;
mod session;
mod signals;
mod slurm;
mod sweeps;
