//! `warpsim examples`: writes the example scenarios, so that a first run needs nothing but the program.

use std::io::Write;
use std::path::PathBuf;

use warpsim_files::{self as fs, Look};
use warpsim_run_folder::write_once;

use crate::console;
use crate::failure::{Failure, While};

/// Pairs each name with the text of that file in the project's `examples` folder.
macro_rules! embed {
    ($($name:literal),* $(,)?) => { [$(($name, include_str!(concat!("../../../examples/", $name)))),*] };
}

/// In the order in which a newcomer might try them. The first comment in each says what it shows.
const EXAMPLES: &[(&str, &str)] = &embed![
    "dragonfly.toml",
    "ai-cluster.toml",
    "ethernet.toml",
    "rail-cluster.toml",
    "racks.toml",
    "moe.toml",
    "two-jobs.toml",
    "llama3.toml",
    "in-network.toml",
    "lossless-incast.toml",
    "inference.toml",
    "mpi.toml",
    "simai.toml",
    "failing-link.toml",
    "bad-cable.toml",
    "deep-spines.toml",
    "on-chip.toml",
    "circuits.toml",
    "fifo-switch.toml",
    "torus.toml",
    "protocol-bug.toml",
    "sign-off.toml",
    "probes.toml",
    "topologies.designs",
    "fabrics.designs",
    "simai-workload.txt",
];
/// The examples point editors at this schema, which is written beside them.
const SCHEMA: (&str, &str) = ("network.json", include_str!("../../../schemas/network.json"));

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The folder to write them to. A file that is already there is left as it is
    #[arg(long, value_name = "DIR", default_value = "examples")]
    out: PathBuf,
}

pub(crate) fn command(Arguments { out }: &Arguments) -> Result<(), Failure> {
    fs::create_dir_all(out).while_(format_args!("making the folder {}", out.display()))?;
    let write = |name: &str, text: &str| {
        let file = out.join(name);
        // One that a full disk cut short would be kept from then on, so it appears whole or not at all.
        let written = if file.is_present() {
            Ok(())
        } else {
            write_once(out, name, |file| file.write_all(text.as_bytes()))
        };
        written.while_(format_args!("writing {}", file.display()))
    };
    write(SCHEMA.0, SCHEMA.1)?;
    for (name, text) in EXAMPLES {
        write(name, &text.replacen("#:schema ../schemas/", "#:schema ", 1))?;
        let purpose = text.lines().find_map(|line| line.strip_prefix("# ")).unwrap_or_default();
        console::print(&format!("{name:21} {purpose}"));
    }
    let first = out.join(EXAMPLES[0].0).display().to_string();
    console::print(&format!(
        "\nThey are in {}, and each begins with the commands to try. For a first result: warpsim run {}",
        out.display(),
        shlex::try_quote(&first).expect("a path that was written to has no NUL")
    ));
    Ok(())
}
