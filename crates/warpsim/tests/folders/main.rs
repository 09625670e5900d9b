//! Whose a folder is, and what may be read, kept and written in it.

#![allow(clippy::disallowed_methods)]

#[path = "../another_build/mod.rs"]
mod another_build;
mod bad_paths;
mod cloned_disks;
mod desk;
mod earlier_releases;
mod early_signals;
mod expectations;
mod failing_reads;
mod failing_writes;
mod fence;
mod held_ports;
mod other_runs;
mod other_users;
mod overwrite;
mod partial_bookings;
mod partial_tables;
mod provenance;
mod readers;
mod refused_locks;
mod removal;
mod renaming;
mod report_marks;
mod sequential;
mod services;
mod stale_files;
mod studies;
mod swapped_folders;
mod tiny_runs;
mod users_files;
mod verify;
mod windows;
mod wrong_clock;
