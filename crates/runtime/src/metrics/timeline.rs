//! A record of a host's rounds and of its workers' steps, for finding out what bounds a run.
//!
//! If `WARPSIM_TIMELINE` names a folder, each host appends a line to `RANK.csv` there for every round of GVT, and one to
//! `RANK.steps` for every step of a worker. `scripts/where-time-goes` reads the second.

use std::fmt::Debug;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use warpsim_engine::gvt::Report;
use warpsim_files as fs;

// It shows what bounds a run, and gains no speed. It is off since it writes a line for every step, some 10 MB a second.
// Set it before choosing what to speed up, or when more machines don't help. See journal/where-time-goes.md.
const VARIABLE: &str = "WARPSIM_TIMELINE";
const HEADING: &str =
    "unix_s,gvt_ps,committed,processed,rolled_back,frame_bytes,host_safe_s,host_awaited_s\n";
const STEPS_HEADING: &str = "unix_ns,worker,step,ns,processed\n";
const BYTES_IN_A_WRITE: usize = 1 << 16;

/// The files, which all of a host's workers append to.
pub(crate) struct Timeline {
    rounds: File,
    steps: File,
}

impl Timeline {
    /// Opens the file of the host with this rank, if one was asked for.
    pub fn open(rank: usize) -> io::Result<Option<Self>> {
        let Some(folder) = std::env::var_os(VARIABLE).map(PathBuf::from) else { return Ok(None) };
        fs::create_dir_all(&folder)?;
        let open = |kind: &str, heading: &str| {
            let mut file = fs::append(&folder.join(format!("{rank}.{kind}")))?;
            if file.metadata()?.len() == 0 {
                file.write_all(heading.as_bytes())?;
            }
            io::Result::Ok(file)
        };
        Ok(Some(Self { rounds: open("csv", HEADING)?, steps: open("steps", STEPS_HEADING)? }))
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
        (&self.rounds).write_all(line.as_bytes())
    }
}

/// The steps of one worker that are not yet in its host's file.
pub(crate) struct Steps<'a> {
    file: &'a File,
    worker: usize,
    lines: Vec<u8>,
}

impl<'a> Steps<'a> {
    pub fn new(timeline: &'a Timeline, worker: usize) -> Self {
        Self { file: &timeline.steps, worker, lines: Vec::new() }
    }

    /// Records a step that has just ended, and how many events the worker has run so far.
    #[cold]
    pub fn record(&mut self, step: &dyn Debug, length: Duration, processed: u64) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        writeln!(self.lines, "{now},{},{step:?},{},{processed}", self.worker, length.as_nanos())?;
        if self.lines.len() < BYTES_IN_A_WRITE { Ok(()) } else { self.flush() }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(&self.lines)?;
        self.lines.clear();
        Ok(())
    }
}
