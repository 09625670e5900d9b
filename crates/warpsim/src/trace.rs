//! `warpsim trace`: what the ranks of a run's jobs did, in a file for Perfetto.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use miette::miette;
use warpsim_files as fs;
use warpsim_report::Trace;

use crate::console;
use crate::failure::{Failure, While};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The folder of a finished run
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The file to write, which ui.perfetto.dev opens. It replaces only an earlier one of this command
    #[arg(long, value_name = "FILE", default_value = "trace.json")]
    out: PathBuf,
    /// Only these ranks, as in 0,8,16. A run records up to 32 of each job, evenly spaced
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    ranks: Vec<u64>,
}

pub(crate) fn command(Arguments { folder, out, ranks }: &Arguments) -> Result<(), Failure> {
    let refusal =
        |problem: &str, help: &str| Failure::BadInput(miette!(help = help, "{} {problem}", folder.display()));
    let mut trace =
        Trace::read(folder).map_err(|error| Failure::BadInput(miette!("{error}")))?.ok_or_else(|| {
            refusal("holds no finished run", "give the folder of one run, which has a result.json")
        })?;
    if trace.ranks.is_empty() {
        return Err(refusal("has no timeline", "only jobs have one, such as collectives and training"));
    }
    if let Some(absent) = ranks.iter().find(|rank| !trace.ranks.contains(rank)) {
        let recorded = Vec::from_iter(trace.ranks.iter().map(u64::to_string)).join(",");
        return Err(refusal(&format!("has not recorded rank {absent}"), &format!("choose among {recorded}")));
    }
    trace.ranks.retain(|rank| ranks.is_empty() || ranks.contains(rank));
    let mut file = create(out).map(BufWriter::new).map_err(|error| {
        Failure::BadInput(miette!(help = "give --out another file", "can't write {}: {error}", out.display()))
    })?;
    trace.write(&mut file).and_then(|()| file.flush()).while_(format_args!("writing {}", out.display()))?;
    console::print(&out.display().to_string());
    Ok(())
}

/// Chakra and PyTorch call their own files `trace.json` too, so only what this command wrote is replaced.
fn create(out: &Path) -> io::Result<File> {
    let has_contents = fs::metadata(out).is_ok_and(|found| found.is_file() && found.len() > 0);
    if has_contents && !Trace::is_in(fs::open(&fs::canonicalize(out)?)?) {
        return Err(io::Error::other("it is there already, and `warpsim trace` did not write it"));
    }
    fs::create_named(out)
}
