//! A run's folder belongs to one job and one build of the program, which `job.json` names.
//!
//! Whoever resumes, reuses or publishes anything in a folder asks here first. A folder that is another's is refused,
//! and left untouched. Checkpoints say whose they are by themselves: see [`saved_name`].

use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use miette::miette;
use serde::{Deserialize, Serialize};
use warpsim_cluster::{Error, Folder, Settings, build_hash, saved_name};
use warpsim_files::{self as fs, Look};
use warpsim_recovery::HostId;
use warpsim_run_folder::{
    FolderLock, LOCK, Lock, Publication, RECEIPTS, REPORT, fence, finish_publishing, job_file, note_claim,
    note_removal, note_unmarked_removal, prepare_receipts, revoke_drafts,
};
use warpsim_runtime::Job;
use warpsim_store::{held, is_absent, own, unless_absent};

use crate::directory::{self, BY_PRODUCTS, EXPLANATIONS, HOSTS, JOB, LAUNCHER, SWEEP, VERDICT, read_json};
use crate::failure::{Failure, While};
use crate::overwrite_order::Overwrite;
use crate::scenario::settings;

/// The version of warpsim, which `job.json` and `sweep.json` name.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
const DIFFERENCES_SHOWN: usize = 8;
const WATCH_EVERY: Duration = Duration::from_secs(1);
const ANOTHER_BUILD: &str = "a run that another build of this program made, whose models may differ";

/// `job.json`.
#[derive(Serialize, Deserialize)]
struct JobFile {
    #[serde(flatten)]
    job: Job,
    /// Early versions of the program left it out.
    #[serde(default)]
    build: String,
    /// 0.1.0 left it out.
    #[serde(default)]
    release: String,
}

impl JobFile {
    fn of(build: &str, job: &Job) -> Self {
        Self { job: job.clone(), build: build.to_owned(), release: RELEASE.to_owned() }
    }

    fn print(&self, to: impl Write) -> io::Result<()> {
        let mut to = BufWriter::with_capacity(1 << 16, to);
        serde_json::to_writer_pretty(&mut to, self)?;
        writeln!(to).and_then(|()| to.flush())
    }

    fn is_in(&self, file: fs::File) -> io::Result<bool> {
        Ok(blake3::Hasher::new().update_reader(file)?.finalize() == self.hash_of_text()?)
    }

    fn hash_of_text(&self) -> io::Result<blake3::Hash> {
        /// A run asks many times, and may have a large trace.
        static LAST: Mutex<Option<(String, blake3::Hash)>> = Mutex::new(None);
        let last = || LAST.lock().unwrap_or_else(PoisonError::into_inner);
        let without_files = Self::of(&self.build, &Job { files: Arc::default(), ..self.job.clone() });
        let key = self.job.fingerprint() + &serde_json::to_string(&without_files)?;
        if let Some((_, hash)) = last().as_ref().filter(|(known, _)| *known == key) {
            return Ok(*hash);
        }
        let mut text = blake3::Hasher::new();
        self.print(&mut text)?;
        Ok(last().insert((key, text.finalize())).1)
    }

    fn values_if_in(&self, file: fs::File) -> Option<serde_json::Map<String, serde_json::Value>> {
        let mut values = self.is_in(file).ok()?.then(|| serde_json::to_value(self).ok())??;
        values.as_object_mut().map(std::mem::take)
    }
}

/// A folder that has been made a job's.
#[derive(Clone)]
pub struct Claim {
    pub out: PathBuf,
    pub job: Job,
    /// Which other run its hosts are to remove from disks of their own.
    pub overwrite: Overwrite,
    folder_lock: Option<Arc<FolderLock>>,
}

/// What a folder is to a job that may have it.
enum Standing {
    Claimed,
    Free,
    /// Its `job.json` is damaged, and its checkpoints are the job's.
    Damaged,
}

impl Claim {
    /// Makes the folder this job's, unless it is another's.
    pub fn new(out: &Path, job: &Job) -> Result<Self, Failure> {
        if matches!(examine(out, job)?, Standing::Free) {
            revoke_drafts(out, &[JOB]);
        }
        // It is examined again, since a draft may have got its name first.
        Self::renew(out, job)
    }

    /// Likewise for a run that has had the folder, whose drafts stay.
    fn renew(out: &Path, job: &Job) -> Result<Self, Failure> {
        let standing = examine(out, job)?;
        directory::make(out)?;
        match standing {
            Standing::Claimed => {}
            Standing::Free => directory::write_first(out, JOB, |file| print_job(job, file))?,
            Standing::Damaged => {
                let mut text = Vec::new();
                print_job(job, &mut text).while_("naming this build")?;
                directory::write(out, JOB, text)?;
            }
        }
        // Another launch, or a sweep, may have claimed it at the same moment.
        if !matches!(standing, Standing::Claimed) {
            examine(out, job)?;
            if out.join(SWEEP).is_present() {
                return Err(directory::occupied(out, "a sweep"));
            }
        }
        let claim = Self {
            out: out.to_owned(),
            job: job.clone(),
            overwrite: Overwrite::default(),
            folder_lock: None,
        };
        claim.require_room().map(|()| claim)
    }

    /// Likewise for this process's own run. From then on the folder must be used by the claim's path, since that of its name
    /// may be another user's to change.
    pub fn hold(name: &Path, job: &Job) -> Result<Self, Failure> {
        refuse_estimate(name)?;
        Self::hold_for_estimate(name, job)
    }

    /// The same, but the folder may have an estimate.
    pub(crate) fn hold_for_estimate(name: &Path, job: &Job) -> Result<Self, Failure> {
        // One that is refused must not be made, or made sticky.
        examine(name, job)?;
        let out = directory::hold(name)?;
        let claim = Self::new(&out, job)?;
        claim.update_job_file()?;
        if let (Ok(file), Ok(build)) = (own::open(&out.join(JOB)), build_hash()) {
            prepare_receipts(file, |file| JobFile::of(build, job).values_if_in(file));
        }
        if !Publication::look_in(&out).unwrap_or(true) {
            _ = note_claim(&out);
        }
        note_unmarked_removal(&out, &saved_name(job), directory::secret(&out))
            .while_(format_args!("writing in {}", out.display()))?;
        Ok(claim)
    }

    /// The same claim, which also fails if another run has made its own lock in place of this one.
    pub fn with_folder_lock(&self, folder_lock: Arc<FolderLock>) -> Self {
        Self { folder_lock: Some(folder_lock), ..self.clone() }
    }

    /// Takes the folder's `job.json` for the run's [job file](job_file). A new one may be a fresh run's, or that of a host which has come
    /// back to a lost disk. So the run goes on, but marks the folder, unless its lock shows that only that file was replaced.
    fn update_job_file(&self) -> Result<(), Failure> {
        let update = || {
            let Some(found) = unless_absent(own::open(&self.out.join(JOB)))? else { return Ok(()) };
            if job_file::is_superseded_by(&self.out, &found)?
                && !self.folder_lock.as_ref().is_some_and(|it| it.is_intact())
            {
                note_removal(&self.out)?;
            }
            job_file::keep(&self.out, found)
        };
        update().while_(format_args!("claiming {}", self.out.display()))
    }

    /// The settings for this process, which uses the folder by the claim's path.
    pub fn localise(&self, settings: Settings) -> Settings {
        Settings { out: self.out.clone(), ..settings }
    }

    /// Fails if the run has yet to publish, and a file of the user's is in its way.
    fn require_room(&self) -> Result<(), Failure> {
        match Publication::is_in(&self.out) {
            true => Ok(()),
            false => directory::require_replaceable(&self.out, &[VERDICT, BY_PRODUCTS].concat()),
        }
    }

    /// Fails if the folder has become another's, or somebody has put an output in it. If it has only been emptied, it is
    /// claimed again.
    pub fn confirm(&self) -> Result<(), Failure> {
        fence().and_then(|()| held::confirm(&self.out)).map_err(Error::of_lost_folder)?;
        let confirm_folder_lock = || {
            self.folder_lock
                .iter()
                .try_for_each(|folder_lock| folder_lock.confirm())
                .map_err(Error::of_lost_folder)
        };
        confirm_folder_lock()?;
        match examine(&self.out, &self.job)? {
            Standing::Claimed => self.require_room()?,
            Standing::Damaged => drop(Self::renew(&self.out, &self.job)?),
            Standing::Free => Self::renew(&self.out, &self.job)?.note_removal()?,
        }
        self.update_job_file()?;
        // A fresh run may have begun since the first look, and the job file be its own.
        Ok(confirm_folder_lock()?)
    }

    /// Marks the folder as one that was removed or emptied while the job's run was going on.
    pub fn note_removal(&self) -> Result<(), Failure> {
        note_removal(&self.out).while_(format_args!("writing in {}", self.out.display()))
    }

    /// Calls `on_loss`, on another thread, if the folder becomes another's. A host that went on would disturb that run's
    /// hosts, whose folders have the same paths.
    pub fn watch(&self, on_loss: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
        let Self { out, job, .. } = self.clone();
        warpsim_runtime::start_thread(thread::Builder::new(), move || {
            let mut checked = None;
            loop {
                thread::sleep(WATCH_EVERY);
                // The file may be large, so it is read only if it has changed.
                let version = fs::metadata(out.join(JOB)).ok().map(|file| (file.ino(), file.modified().ok()));
                let has_changed = version.is_some() && std::mem::replace(&mut checked, version) != version;
                if has_changed && matches!(examine(&out, &job), Err(Failure::BadInput(_))) {
                    return on_loss();
                }
            }
        })
    }

    /// Locks the folder. An `exclusive` lock keeps every other process out, and a shared one only those that want it
    /// exclusively.
    pub fn lock(&self, exclusive: bool) -> Result<Option<Lock>, Failure> {
        let is_new = is_absent(&self.out.join(LOCK));
        match warpsim_cluster::lock(&self.out, exclusive) {
            // A finished run may have been copied without its lock, to where it can only be read.
            Err(_) if Publication::is_in(&self.out) && !self.out.join(LOCK).is_present() => Ok(None),
            lock => {
                let lock = lock?;
                // If this is a copy of a sequential run's folder, that run must no longer follow it.
                let file = self.out.join(LOCK);
                if fs::metadata(&file).is_ok_and(|found| found.len() > 0) {
                    _ = own::overwrite(&file).and_then(|file| file.set_len(0));
                }
                // A host whose lock on the whole folder was removed, or whose launcher has lost it, still has that of its own part.
                if exclusive && (is_new || lock.has_heartbeat()) {
                    for (_, host) in Folder::all(&self.out).unwrap_or_default() {
                        if host.join(LOCK).is_present() {
                            warpsim_cluster::lock(&host, true)?;
                        }
                    }
                }
                finish_publishing(&self.out);
                // Whoever shares an old lock has one of these. Without them the run begins afresh, though `job.json` is there.
                revoke_drafts(&self.out, if is_new { &[] } else { &[HOSTS, LAUNCHER] });
                self.update_job_file()?;
                Ok(Some(lock))
            }
        }
    }
}

impl Claim {
    /// For tests that never touch the folder.
    pub fn unused() -> Self {
        Self { out: "unused".into(), job: Job::default(), overwrite: Overwrite::default(), folder_lock: None }
    }
}

/// Keeps packets out of an estimate's folder.
fn refuse_estimate(out: &Path) -> Result<(), Failure> {
    match directory::first_taken(out, &[directory::ESTIMATE])? {
        Some(_) => Err(Failure::BadInput(miette!(
            help = "give --out another folder, or --overwrite",
            "{} holds an estimate, which a run of packets must not be mixed with",
            out.display()
        ))),
        None => Ok(()),
    }
}

/// Refuses a folder that the job could not claim. It writes nothing.
pub fn require_claimable(out: &Path, job: &Job) -> Result<(), Failure> {
    examine(out, job).map(drop)
}

fn examine(out: &Path, job: &Job) -> Result<Standing, Failure> {
    directory::require_own(out, &[&[JOB, HOSTS, LAUNCHER, RECEIPTS], VERDICT, BY_PRODUCTS].concat())?;
    if has_job(out, job) {
        return Ok(Standing::Claimed);
    }
    // Another host may be claiming it now, so its files are looked at before the job is read.
    let hosts = match Folder::all(out) {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Vec::new(),
        hosts => hosts
            .map_err(|error| directory::unusable(format_args!("can't look into {}", out.display()), error))?,
    };
    let name = saved_name(job);
    let has_our_checkpoints = hosts.iter().any(|(_, host)| host.join(&name).is_present());
    // Checkpoints show that a run was here. They don't show that it was the last, and so made the verdict.
    let names = match has_our_checkpoints {
        true if out.join(directory::PARTIAL).is_present() => warpsim_run_folder::FINAL_FILES.into(),
        true => VERDICT.into(),
        false => [VERDICT, BY_PRODUCTS, EXPLANATIONS, &[REPORT]].concat(),
    };
    let taken = directory::first_taken(out, &names)?;
    let taken = taken.or(users_folder(out, &hosts));

    let (file, build) = (out.join(JOB), build_hash().while_("reading this program")?);
    let found = match own::read(&file) {
        Ok(text) => Some(serde_json::from_slice::<JobFile>(&text).ok()),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => None,
        Err(error) if own::is_refusal(&error) => Some(None),
        Err(error) => return Err(error).while_(format_args!("reading {}", file.display())),
    };
    let what = match (found, taken) {
        (Some(Some(found)), _) if found.job == *job && found.build == build => return Ok(Standing::Claimed),
        (Some(Some(found)), _) if found.job == *job => ANOTHER_BUILD.to_owned(),
        (Some(Some(JobFile { job: found, .. })), _)
            if found.model == job.model && found.version != job.version =>
        {
            format!("a run of version {} of the model, and this is {}", found.version, job.version)
        }
        (Some(Some(found)), _) => format!("the run of another scenario{}", list_differences(&found.job, job)),
        _ if out.join(SWEEP).is_present() => "a sweep".to_owned(),
        (_, Some(name)) => format!("{name} from elsewhere, or a run whose {JOB} is missing or damaged"),
        (Some(None), None) if has_our_checkpoints => return Ok(Standing::Damaged),
        (Some(None), None) => format!("a {JOB} that is damaged, or is not a run's"),
        (None, None) => return Ok(Standing::Free),
    };
    Err(directory::occupied(out, &what))
}

/// One of a run's subfolders whose name the user has taken, for a file or for what looks like a host's.
pub(crate) fn users_folder(out: &Path, hosts: &[(HostId, PathBuf)]) -> Option<&'static str> {
    let file = [HOSTS, LAUNCHER, RECEIPTS].into_iter().find(|name| out.join(name).is_plain_file());
    file.or(hosts.iter().any(|(_, host)| Folder::is_lookalike(host)).then_some(HOSTS))
}

/// A name for the job and the build in the folder's `job.json`, if those are of another run.
pub(crate) fn another_run_in(out: &Path, job: &Job) -> Result<Option<String>, Failure> {
    let build = build_hash().while_("reading this program")?;
    if has_job(out, job) || out.join(SWEEP).is_present() {
        return Ok(None);
    }
    let found = read_json::<JobFile>(&out.join(JOB)).ok();
    let found = found.filter(|found| found.job != *job || found.build != build);
    Ok(found.map(|found| found.job.fingerprint() + &found.build))
}

/// What the folder's `job.json` names, if it can be read and has both.
pub(crate) fn job_and_build_in(out: &Path) -> Option<(Job, String)> {
    let JobFile { job, build, .. } = read_json(&out.join(JOB)).ok()?;
    (!build.is_empty()).then_some((job, build))
}

/// Writes the text of `job.json` a piece at a time, since it may hold a trace of many megabytes.
fn print_job(job: &Job, to: impl Write) -> io::Result<()> {
    JobFile::of(build_hash()?, job).print(to)
}

/// Whether `job.json` names this job and this build.
pub fn has_job(out: &Path, job: &Job) -> bool {
    build_hash().is_ok_and(|build| has_job_of(build, out, job))
}

/// Likewise for any build.
pub fn has_job_of(build: &str, out: &Path, job: &Job) -> bool {
    let wanted = JobFile::of(build, job);
    // The text is only a short cut, which takes far less memory. It also has the paths of large files, which may have moved.
    own::open(&out.join(JOB)).and_then(|file| wanted.is_in(file)).unwrap_or(false)
        || read_json::<JobFile>(&out.join(JOB)).is_ok_and(|found| found.job == *job && found.build == build)
}

/// The first few keys in which the folder's job differs, a line each.
fn list_differences(found: &Job, job: &Job) -> String {
    let differences = settings::differences(found, job);
    let mut lines = Vec::from_iter(differences.iter().take(DIFFERENCES_SHOWN).cloned());
    if differences.len() > DIFFERENCES_SHOWN {
        lines.push(format!("and {} more", differences.len() - DIFFERENCES_SHOWN));
    }
    lines
        .iter()
        .enumerate()
        .map(|(at, line)| format!("{}\n  {line}", if at == 0 { ":" } else { "" }))
        .collect()
}

/// The job that the folder belongs to. That may be anybody's, so it is refused if it leads to files that are not theirs.
pub fn job_in(out: &Path) -> io::Result<Job> {
    let file = own::open(&out.join(JOB))?;
    let (owner, job) = (file.metadata()?.uid(), serde_json::from_str::<Job>(&io::read_to_string(file)?)?);
    directory::refuse_linked_folders(out)?;
    job.large_files.values().try_for_each(|place| own::require_open_to(owner, place.as_ref()))?;
    Ok(job)
}

/// The folder's job, if another release has stored it.
///
/// Stored results outlive an upgrade. Another build of this release is no upgrade but an edit, whose author wants new ones.
pub fn job_of_another_release(out: &Path) -> Option<Job> {
    directory::require_own(out, &[&[JOB, RECEIPTS], VERDICT].concat()).ok()?;
    (release_in(out).ok()?.as_deref() != Some(RELEASE)).then(|| job_in(out).ok())?
}

/// The release that the folder's job names, as all but 0.1.0 do. This holds none of the job's files, which may be large.
pub(crate) fn release_in(out: &Path) -> io::Result<Option<String>> {
    #[derive(Deserialize)]
    struct Released {
        release: Option<String>,
    }
    Ok(serde_json::from_reader::<_, Released>(BufReader::new(own::open(&out.join(JOB))?))?.release)
}

/// Likewise, if its run is over.
pub(crate) fn finished_by_another_release(out: &Path) -> Option<Job> {
    Publication::look_in(out).ok()?.then(|| job_of_another_release(out))?.filter(|_| Publication::is_in(out))
}

/// The job in a folder that the user has named as a run's.
pub fn require_job(out: &Path) -> Result<Job, Failure> {
    job_in(out).map_err(|error| {
        if own::is_refusal(&error) {
            return Failure::BadInput(miette!("{error}"));
        }
        let help = match out.join(SWEEP).is_present() {
            true => format!("this is a sweep; give one of the folders in {}", out.join("runs").display()),
            false => "give the folder that was a run's --out".to_owned(),
        };
        let problem = format!("{} holds no run: can't read its {JOB}: {error}", out.display());
        Failure::BadInput(miette!(help = help, "{problem}"))
    })
}

/// Likewise for a command that needs its packets.
pub fn require_job_of_packets(out: &Path) -> Result<Job, Failure> {
    if out.join(directory::ESTIMATE).is_present() {
        let help = "run its scenario without `--fidelity flow`, in another folder";
        return Err(Failure::BadInput(miette!(
            help = help,
            "{} holds only an estimate, and no packets",
            out.display()
        )));
    }
    require_job(out)
}

/// Refuses to go on from a run that another build made, or to replay it.
pub fn require_this_build(out: &Path) -> Result<(), Failure> {
    #[derive(Deserialize)]
    struct Built {
        build: Option<String>,
    }
    let file = out.join(JOB);
    let Built { build } = read_json(&file).while_(format_args!("reading {}", file.display()))?;
    if build.as_deref() == Some(build_hash().while_("reading this program")?) {
        return Ok(());
    }
    let help = "use that build, or run the scenario again in another folder";
    Err(Failure::BadInput(miette!(help = help, "{} holds {ANOTHER_BUILD}", out.display())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_has_its_job_wherever_a_large_file_now_lies() {
        let at = |path: &str| Job { large_files: [("trace".into(), path.into())].into(), ..Job::default() };
        let (out, mut text) = (tempfile::tempdir().unwrap(), Vec::new());
        JobFile::of("build", &at("/study/trace")).print(&mut text).unwrap();
        directory::write(out.path(), JOB, text).unwrap();
        assert!(has_job_of("build", out.path(), &at("/moved/trace")));
        assert!(!has_job_of("another", out.path(), &at("/moved/trace")));
        assert!(!has_job_of("build", out.path(), &Job { version: 7, ..at("/moved/trace") }));
    }
}
