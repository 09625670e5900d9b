//! A store that many runs share. Each has a part of its own, laid out like a host's disk:
//!
//! ```text
//! <the scenario's fingerprint>/<the build's hash>/<a hash of the run's name>/
//! <the scenario's fingerprint>/<the build's hash>/id-<the run's id>/announced/
//! ```
//!
//! In a folder, the first of those ends with its user's number, since whoever owns a folder can move the parts in it. It
//! may still be renamed by mistake, so each file also ends with a hash of the scenario and the build.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use warpsim_catalog::RunId;
use warpsim_files as fs;
use warpsim_model::Time;

use crate::error::explain;
use crate::folder::{entries_of, make_folder_with};
use crate::mount_point::require_mounted;
use crate::{Error, Store, name, own};

/// How many hexadecimal digits name a run's part.
const DIGITS: usize = 32;
/// How many bytes say whose a file is.
const TRAILER: usize = 16;

/// What a shared store holds of one scenario and one build. Any whole checkpoint there is right for any of its runs.
#[derive(Clone)]
pub struct SharedStore(Store);

impl SharedStore {
    /// It is in `s3://BUCKET/PATH`, `file:///PATH` or a plain path. S3 is set up by the usual `AWS_*` variables.
    pub fn open(url: &str, job: &str, build: &str) -> Result<Self, Error> {
        Self::open_with(url, job, build, geteuid().as_raw(), |folder| {
            require_mounted(folder).map_err(|error| explain(folder.display().to_string(), error.into()))?;
            for level in folder.parent().into_iter().chain([folder]) {
                own::make(level).map_err(|error| explain(level.display().to_string(), error.into()))?;
            }
            Store::existing(folder)
        })
    }

    /// That of any `user`, to read from. A folder that no such run has used is not made.
    pub fn existing(url: &str, job: &str, build: &str, user: u32) -> Result<Option<Self>, Error> {
        match Self::open_with(url, job, build, user, Store::existing) {
            Err(Error::Missing(_)) => Ok(None),
            opened => opened.map(Some),
        }
    }

    fn open_with(
        url: &str,
        job: &str,
        build: &str,
        user: u32,
        open_folder: fn(&Path) -> Result<Store, Error>,
    ) -> Result<Self, Error> {
        let trailer = blake3::hash(format!("{job}/{build}").as_bytes()).as_bytes()[..TRAILER].to_vec();
        let store = match url.split_once("://").unwrap_or(("file", url)) {
            ("file", path) => open_folder(&folder_of_user(Path::new(path), job, user).join(build)),
            #[cfg(not(feature = "s3"))]
            ("s3", _) => {
                Err(Error::Other(url.into(), "this program was built without warpsim's `s3` feature".into()))
            }
            #[cfg(feature = "s3")]
            ("s3", rest) => {
                let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
                let place = format!("{}/{job}/{build}", url.trim_end_matches('/'));
                crate::bucket::open(bucket, &format!("{path}/{job}/{build}"), place)
                    .map_err(|error| Error::Other(url.into(), error.into()))
            }
            _ => Err(Error::Other(url.into(), "a store is a folder, or s3://BUCKET/PATH".into())),
        };
        Ok(Self(store?.with_trailer(trailer.into())))
    }

    /// The part of the run that has this name. It is made if need be, and must be the user's own.
    pub fn of_run(&self, run: &str) -> Result<Store, Error> {
        make(self.to_read(run), &name::FOLDERS)
    }

    /// Where the run that has these ids marks its lines, whatever its name is.
    pub fn marks_of(&self, ids: &BTreeSet<RunId>) -> Result<LineMarks, Error> {
        let places = ids.iter().map(|id| make(self.0.part(&format!("id-{}", id.0)), &[name::ANNOUNCED]));
        places.collect::<Result<_, _>>().map(LineMarks)
    }

    /// The same, to read from. It may not be there.
    pub fn to_read(&self, run: &str) -> Store {
        self.0.part(&blake3::hash(run.as_bytes()).to_hex()[..DIGITS])
    }

    /// The parts of all runs, to read from.
    pub async fn runs(&self) -> Result<Vec<Store>, Error> {
        let is_run = |name: &&String| name.len() == DIGITS && name.bytes().all(|it| it.is_ascii_hexdigit());
        let names: BTreeSet<_> = self.0.parts().await?;
        Ok(names.iter().filter(is_run).map(|name| self.0.part(name)).collect())
    }
}

/// The times of the lines that a run's leaders are about to print, under each of its ids. Two starts that share any id see each other's.
#[derive(Default)]
pub struct LineMarks(Vec<Store>);

impl LineMarks {
    /// Notes that a leader is to print a line of this time, and once that is synced, lists all such notes. The earlier ones are then removed.
    pub async fn announce(&self, time: Time, author: u64) -> Result<BTreeSet<(Time, u64)>, Error> {
        let mut all = BTreeSet::new();
        for place in &self.0 {
            all.extend(place.announce(time, author).await?);
        }
        Ok(all)
    }
}

fn make(part: Store, subfolders: &[&str]) -> Result<Store, Error> {
    if let Some(folder) = &part.folder {
        own::make(folder)
            .and_then(|()| own::require(folder, 1))
            .and_then(|()| make_folder_with(folder, subfolders))
            .map_err(|error| explain(folder.display().to_string(), error.into()))?;
    }
    part.held()
}

/// A user's folder for a job. One that they own is theirs whatever its number, which containers within containers hide.
fn folder_of_user(store: &Path, job: &str, user: u32) -> PathBuf {
    let (prefix, named) = (format!("{job}-"), store.join(format!("{job}-{}", outside_container(user))));
    let is_theirs = |folder: &PathBuf| fs::symlink_metadata(folder).is_ok_and(|found| found.uid() == user);
    // A store that all may write in may be one that none may list.
    if let Some(found) = [named.clone(), store.join(format!("{job}-{user}"))].into_iter().find(is_theirs) {
        return found;
    }
    let entries = entries_of(store).unwrap_or_default().into_iter();
    let of_job = entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
    of_job.map(|entry| entry.path()).filter(is_theirs).min().unwrap_or_else(|| {
        // Another user may have taken the name. But a folder that holds one of this user's may have their commits.
        let has_theirs = |folder: &Path| entries_of(folder).iter().flatten().any(|it| is_theirs(&it.path()));
        let is_taken = |folder: &PathBuf| {
            fs::symlink_metadata(folder).is_ok_and(|found| ![0, user].contains(&found.uid()))
                && !has_theirs(folder)
        };
        let mut names =
            [named.clone()].into_iter().chain((1u64..).map(|it| named.with_added_extension(it.to_string())));
        names.find(|folder| !is_taken(folder)).unwrap_or(named)
    })
}

/// A user has another number in a rootless container, but is the same user to the store.
fn outside_container(user: u32) -> u32 {
    let map = fs::outside::read_to_string("/proc/self/uid_map").unwrap_or_default();
    let translate = |line: &str| {
        let numbers = Option::<Vec<u32>>::from_iter(line.split_whitespace().map(|it| it.parse().ok()))?;
        let [inside, outside, count] = numbers.try_into().ok()?;
        user.checked_sub(inside).filter(|&offset| offset < count)?.checked_add(outside)
    };
    map.lines().find_map(translate).unwrap_or(user)
}
