//! A host's side: it makes the runs that it is dealt, and sends their files back.
//!
//! A run's folder stays until the study says that it has the files. So an interrupted run resumes from its checkpoint, and
//! one that had finished is not computed again.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_bytes::ByteBuf;
use warpsim_cluster::{Error, build_hash};
use warpsim_run_folder::{LOCK, Publication, is_written, write_atomically};
use warpsim_runtime::{Job, start_thread};
use warpsim_store::{entries_of, own};

use super::protocol::{BEAT, Ending, Files, Order, Report};
use crate::child::{ChildRun, Run};
use crate::directory::{self, ESTIMATE, PARTIAL};
use crate::failure::{Failure, While};
use crate::launch::{decode, encode};
use crate::run_names::is_name_of_a_run;
use crate::scheduler::{self, Resources};

/// An agent that hears nothing for so many heartbeats has been cut off, and exits. Its runs die with it.
const MOST_MISSED_BEATS: u32 = 120;
/// It syncs this file so often. An agent whose disk hangs thus falls silent, and its runs go elsewhere.
const PROBE: (&str, Duration) = (".probe", Duration::from_secs(5));

static MISSED_BEATS: AtomicU32 = AtomicU32::new(0);

struct Agent {
    folder: PathBuf,
    files: Vec<Files>,
    running: BTreeMap<String, ChildRun>,
    is_leaving: bool,
}

pub fn serve() -> Result<(), Failure> {
    let orders = listen().while_("starting")?;
    let Ok(Order::Open(folder)) = orders.recv() else {
        return Err("the command in --launch must pass standard input on").while_("waiting for a sweep");
    };
    let folder = directory::hold(folder.as_ref())?;
    // An earlier agent may still be stopping its runs here. It is waited for as long as the study waits for this one.
    let _lock = loop {
        match warpsim_cluster::lock(&folder, true) {
            Err(Error::Busy(_)) if matches!(orders.recv(), Ok(Order::Heartbeat)) => {}
            lock => break lock?,
        }
    };
    let mut agent = Agent { folder, files: Vec::new(), running: BTreeMap::new(), is_leaving: false };
    let resources = Resources { cores: scheduler::cores(), memory: scheduler::free_memory() };
    let build = build_hash().while_("reading this program")?.to_owned();
    send(&Report::Hello { build, resources, runs: agent.runs()? });

    let (mut last_beat, mut last_probe) = (Instant::now(), Instant::now());
    while !(agent.is_leaving && agent.running.is_empty()) {
        match orders.try_recv() {
            Ok(order) => agent.obey(order),
            Err(TryRecvError::Disconnected) if !agent.is_leaving => agent.obey(Order::Leave),
            Err(_) => thread::park_timeout(BEAT),
        }
        for (name, run) in Vec::from_iter(agent.running.extract_if(.., |_, run| run.has_ended())) {
            agent.report_end(name, run);
        }
        if last_probe.elapsed() >= PROBE.1 {
            _ = write_atomically(&agent.folder, PROBE.0, b"");
            last_probe = Instant::now();
        }
        if last_beat.elapsed() >= BEAT {
            send(&Report::Heartbeat(
                agent.running.iter().map(|(name, run)| (name.clone(), run.progress())).collect(),
            ));
            last_beat = Instant::now();
        }
    }
    if agent.runs()?.is_empty() {
        [PROBE.0, LOCK].iter().for_each(|name| _ = fs::remove_file(agent.folder.join(name)));
        // This host's folder, that of all hosts, and the study's own if it is only here for those.
        warpsim_store::held::name_of(&agent.folder).ancestors().take(3).for_each(|it| _ = fs::remove_dir(it));
    }
    Ok(())
}

/// Each order unparks this thread.
fn listen() -> io::Result<Receiver<Order>> {
    let ((sender, orders), agent) = (mpsc::channel(), thread::current());
    start_thread(thread::Builder::new(), move || {
        let lines = BufReader::new(Heard(io::stdin())).lines().map_while(Result::ok);
        for order in lines.filter_map(|line| decode(&line)) {
            _ = sender.send(order);
            agent.unpark();
        }
    })?;
    // It counts and reads no clock, so a pause of this machine is not the study's silence.
    start_thread(thread::Builder::new(), || {
        while MISSED_BEATS.fetch_add(1, Relaxed) < MOST_MISSED_BEATS {
            thread::sleep(BEAT);
        }
        signal_hook::low_level::exit(1)
    })?;
    Ok(orders)
}

/// Any bytes count as a heartbeat, since a trace may take long to arrive.
struct Heard(io::Stdin);

impl Read for Heard {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|_| MISSED_BEATS.store(0, Relaxed))
    }
}

/// If the study has gone, the end of input says so.
fn send(report: &Report) {
    _ = io::stdout().write_all(encode(report).as_bytes());
}

impl Agent {
    fn runs(&self) -> Result<Vec<String>, Failure> {
        let entries = entries_of(&self.folder).while_(format_args!("listing {}", self.folder.display()))?;
        let folders = entries.into_iter().filter(|entry| entry.path().is_dir());
        let names = folders.filter_map(|entry| entry.file_name().into_string().ok());
        Ok(names.filter(|name| is_name_of_a_run(name)).collect())
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Open(_) | Order::Heartbeat => {}
            Order::Files(files) => self.files.push(files),
            Order::Start { name, job, files, resources, flags } => {
                match self.start(&name, &Job { files: self.files[files].clone(), ..job }, resources, &flags) {
                    Ok(run) => _ = self.running.insert(name, run),
                    Err(why) => {
                        send(&Report::Ended { name, log: String::new(), ending: Ending::Failed(why) })
                    }
                }
            }
            Order::Preempt(name) => self.running.get_mut(&name).into_iter().for_each(Run::preempt),
            Order::Discard(name) => {
                self.running.remove(&name);
                directory::remove_run(&self.folder.join(name));
            }
            Order::Leave => {
                self.is_leaving = true;
                self.running.values_mut().for_each(Run::preempt);
            }
        }
    }

    fn start(
        &self,
        name: &str,
        job: &Job,
        resources: Resources,
        flags: &[OsString],
    ) -> Result<ChildRun, String> {
        let run = ChildRun::start_job(0, (job, None), &self.folder.join(name), resources, flags);
        run.map_err(|failure| failure.to_string())
    }

    fn report_end(&self, name: String, mut run: ChildRun) {
        let folder = self.folder.join(&name);
        let ending = if Publication::is_in(&folder) {
            send_files(&name, &folder).map(|()| Ending::Published).unwrap_or_else(|error| {
                // They would otherwise be found damaged at every try.
                _ = fs::remove_dir_all(&folder);
                Ending::Failed(format!("its files can't be read: {error}"))
            })
        } else if let (Ok(true), Ok(estimate)) =
            (is_written(&folder, ESTIMATE), own::read_to_string(&folder.join(ESTIMATE)))
        {
            Ending::Estimated(estimate)
        } else {
            match (run.failure(), own::read_to_string(&folder.join(PARTIAL))) {
                (Some(why), _) => Ending::Failed(why),
                (None, Ok(partial)) if run.has_succeeded() => Ending::Reached(partial),
                (None, _) => Ending::Stopped,
            }
        };
        send(&Report::Ended { name, log: run.log(), ending });
    }
}

fn send_files(name: &str, folder: &Path) -> io::Result<()> {
    let publication = Publication::read(folder)?;
    let mut chunks = publication.table_chunks(folder);
    send(&Report::Files(name.into(), publication));
    while let Some(chunk) = chunks.read()? {
        send(&Report::TableChunk(ByteBuf::from(chunk)));
    }
    Ok(())
}
