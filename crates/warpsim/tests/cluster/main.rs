//! Real hosts, workers, sockets and disks, and what becomes of a run when they fail.
//!
//! Each test ends in [`Site::finish`](site::Site::finish), which holds all that was printed and
//! published to the promises. No test measures time: they wait for what the run says. How soon commits must come is
//! tested in the recovery protocol's simulation, where time is exact.

#![allow(clippy::disallowed_methods)]

#[path = "../another_build/mod.rs"]
mod another_build;
mod authority;
mod backups;
mod bad_folders;
mod bad_reads;
mod bucket;
mod copied_folders;
mod copies;
mod crashes;
#[path = "../deadline/mod.rs"]
mod deadline;
mod disks;
mod endings;
mod failing_calls;
mod files;
mod first_checkpoint;
mod floors;
mod former_machines;
mod full_pipes;
mod handing_on;
mod hung_files;
mod keepers;
mod last_files;
mod latecomers;
mod launch_commands;
mod launcher;
mod launcher_record;
mod long_records;
mod membership;
mod mixed_starts;
mod moves;
mod neighbours;
mod one_machine;
mod overwriting;
mod partitions;
mod passing_faults;
mod places;
mod preemption;
mod processor_time;
mod promises;
mod renamed_runs;
mod rosters;
mod rot;
mod rows;
mod s3;
mod sick_hosts;
mod site;
mod site_etcd;
mod sockets;
mod spares;
mod stops;
mod store_damage;
mod stores;
mod strangers;
#[path = "../undisturbed/mod.rs"]
mod undisturbed;
mod verdicts;
mod wiring;
