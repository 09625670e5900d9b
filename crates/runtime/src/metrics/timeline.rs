//! A record of a host's rounds of GVT, for finding out what bounds a run on a cluster.
//!
//! If `WARPSIM_TIMELINE` names a folder, each host appends a line to `RANK.csv` there for every round.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use warpsim_engine::gvt::Report;

// It shows what bounds a run on a cluster, and gains no speed; its cost was not measured. It is off since it writes a
// line for every round. Set it when more machines don't help. See journal/more-machines.md.
const VARIABLE: &str = "WARPSIM_TIMELINE";
const HEADING: &str =
    "unix_s,gvt_ps,committed,processed,rolled_back,frame_bytes,host_safe_s,host_awaited_s\n";

/// The file, which all of a host's workers append to.
pub(crate) struct Timeline(File);

impl Timeline {
    /// Opens the file of the host with this rank, if one was asked for.
    pub fn open(rank: usize) -> io::Result<Option<Self>> {
        let Some(folder) = std::env::var_os(VARIABLE).map(PathBuf::from) else { return Ok(None) };
        std::fs::create_dir_all(&folder)?;
        let mut file = File::options().create(true).append(true).open(folder.join(format!("{rank}.csv")))?;
        if file.metadata()?.len() == 0 {
            file.write_all(HEADING.as_bytes())?;
        }
        Ok(Some(Self(file)))
    }

    /// Records a round of the whole run, and two of this host's times so far: that which its workers have spent on safe
    /// events, and that for which it has had nothing to do but wait for other hosts.
    pub fn record(&self, run: &Report, nanoseconds: [u64; 2]) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let Report { committed, processed, rolled_back, frame_bytes, .. } = run;
        let (gvt, [safe, awaited]) = (run.gvt().time().0, nanoseconds.map(|time| time as f64 / 1e9));
        let line = format!(
            "{now:.5},{gvt},{committed},{processed},{rolled_back},{frame_bytes},{safe:.5},{awaited:.5}\n"
        );
        (&self.0).write_all(line.as_bytes())
    }
}
