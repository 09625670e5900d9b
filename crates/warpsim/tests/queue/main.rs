//! Sweeps, signals and Slurm, through the command line and on real processes.

mod jobs;
mod saturation;
mod session;
mod signals;
mod slurm;
mod sweeps;
