//! `warpsim trace`: what the ranks of a run's jobs did, in a file for Perfetto.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use miette::miette;
use warpsim_files::{self as fs, Look};
use warpsim_report::Trace;

use crate::console;
use crate::failure::{Failure, While};
use crate::provenance::Subjects;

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
    Subjects::open(std::slice::from_ref(folder))?;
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
    let path = seen_from(folder, out);
    path.parent().into_iter().for_each(fs::note_as_named);
    let mut file = create(&path).map(BufWriter::new).map_err(|error| {
        Failure::BadInput(miette!(help = "give --out another file", "can't write {}: {error}", out.display()))
    })?;
    trace.write(&mut file).and_then(|()| file.flush()).while_(format_args!("writing {}", out.display()))?;
    console::print(&out.display().to_string());
    Ok(())
}

/// An output in the run's folder is opened beneath that, however it is spelt.
fn seen_from(folder: &Path, out: &Path) -> PathBuf {
    let beneath = || {
        let (top, out) = (fs::canonicalize(folder).ok()?, std::path::absolute(out).ok()?);
        let way = out
            .ancestors()
            .skip(1)
            .filter(|above| fs::canonicalize(above).is_ok_and(|it| it == top))
            .last()?;
        Some(folder.join(out.strip_prefix(way).ok()?))
    };
    beneath().unwrap_or_else(|| out.into())
}

/// Chakra and PyTorch call their own files `trace.json` too, so only what this command wrote is replaced.
fn create(out: &Path) -> io::Result<File> {
    if ["0.et", "0.et.gz"].iter().any(|first_rank| out.with_extension(first_rank).is_present())
        && out.extension().is_some_and(|ending| ending == "json")
    {
        return Err(io::Error::other("the Chakra trace beside it would take it for its file of groups"));
    }
    let has_contents = fs::metadata(out).is_ok_and(|found| found.is_file() && found.len() > 0);
    if has_contents && !Trace::is_in(fs::open(&fs::canonicalize(out)?)?) {
        return Err(io::Error::other("it is there already, and `warpsim trace` did not write it"));
    }
    fs::create_named(out)
}
