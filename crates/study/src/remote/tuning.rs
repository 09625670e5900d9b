//! The flags that a machine which has joined by itself lets a study give its runs. None names a file or an address.

use std::ffi::OsString;

use clap::CommandFactory;
use clap::parser::ValueSource;

use crate::arguments::Run;

const ALLOWED: [&str; 11] = [
    "check-handlers",
    "checkpoint-every",
    "delay-messages",
    "fidelity",
    "handler-limit",
    "memory",
    "optimism",
    "or-fewer-workers",
    "pause-limit",
    "sequential",
    "until",
];

/// Names a flag that does more than tune a run, if there is one.
pub(crate) fn require_only_tuning(flags: &[OsString]) -> Result<(), String> {
    let (command, ours) = (Run::command(), ["run", "scenario"].map(OsString::from));
    let given = command.clone().try_get_matches_from(ours.iter().chain(flags));
    let given = given.map_err(|error| error.to_string().lines().next().unwrap_or_default().to_owned())?;
    let is_given =
        |flag: &&clap::Arg| given.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine);
    let mut names = command.get_arguments().filter(is_given).filter_map(clap::Arg::get_long);
    match names.find(|name| !ALLOWED.contains(name)) {
        Some(name) => Err(format!("machines that join take only flags that tune a run, and not --{name}")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flag_passes_that_names_a_file_an_address_or_a_program() {
        let passes =
            |flags: &str| require_only_tuning(&Vec::from_iter(flags.split(' ').map(Into::into))).is_ok();
        assert!(passes("--optimism none --checkpoint-every=1s --or-fewer-workers --until=1us"));
        for flags in [
            "--store /tmp",
            "--etcd http://a:1",
            "--out=/tmp",
            "--from /tmp",
            "--leash /tmp/a",
            "--hosts=1 --launch=sh",
            "--set a=1",
            "/etc/passwd",
            "--memory 1GiB -- /etc/passwd",
        ] {
            assert!(!passes(flags), "{flags}");
        }
    }
}
