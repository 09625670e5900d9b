//! A scenario, complete in itself but for very large files.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use serde::{Deserialize, Serialize};

use crate::CompiledFiles;

/// All that is needed to build the same model in another process or on another machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Job {
    /// The model's name.
    pub model: String,
    /// The model's version.
    pub version: u32,
    /// The scenario with its overrides applied, as TOML with sorted keys and no comments.
    pub scenario: String,
    /// The files that the scenario names. They may be large, so clones of a job share them.
    pub files: Arc<BTreeMap<String, String>>,
    /// Where those of them are that are too large to hold. `files` has only their sizes and hashes.
    #[serde(default)]
    pub large_files: BTreeMap<String, String>,
    /// Those that the model has compiled on this host.
    #[serde(skip)]
    pub compiled: CompiledFiles,
    /// The code and the text of each warning that was found as the scenario was validated, which is done only once.
    #[serde(default)]
    pub warnings: Vec<(String, String)>,
}

impl Job {
    /// A hash that two jobs share only if they are the same.
    pub fn fingerprint(&self) -> String {
        /// A job's identity, with its files by their address. They can't change at that address while it is held.
        type Known = ((String, u32, String), Weak<BTreeMap<String, String>>);
        /// A run asks many times, and may have a large trace.
        static LAST: Mutex<Option<(Known, String)>> = Mutex::new(None);
        let last = || LAST.lock().unwrap_or_else(PoisonError::into_inner);
        let own = ((self.model.clone(), self.version, self.scenario.clone()), Arc::downgrade(&self.files));
        if let Some((known, fingerprint)) = &*last()
            && known.0 == own.0
            && known.1.ptr_eq(&own.1)
        {
            return fingerprint.clone();
        }
        let hasher =
            postcard::to_io(&self.identity(), blake3::Hasher::new()).expect("strings can be serialised");
        last().insert((own, hasher.finalize().to_hex()[..32].to_owned())).1.clone()
    }

    /// The rest follows from these.
    fn identity(&self) -> (&str, u32, &str, &BTreeMap<String, String>) {
        (&self.model, self.version, &self.scenario, &self.files)
    }
}

impl PartialEq for Job {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for Job {}

/// How a host sends a job to its workers: in place of each file that it has compiled, it says where that is.
pub(crate) mod for_workers {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Arc, CompiledFiles, Job};

    pub fn serialize<S: Serializer>(job: &Job, serializer: S) -> Result<S::Ok, S::Error> {
        let locations = job.compiled.locations();
        let plain = job.files.iter().filter(|(path, _)| locations.iter().all(|each| each.source != **path));
        let files = Arc::new(plain.map(|(path, text)| (path.clone(), text.clone())).collect());
        (Job { files, ..job.clone() }, locations).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Job, D::Error> {
        let (job, locations): (Job, _) = Deserialize::deserialize(deserializer)?;
        Ok(Job { compiled: CompiledFiles::at(locations), ..job })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_follows_each_change_of_its_job() {
        let (model, scenario, files, large_files, compiled, warnings) = Default::default();
        let mut job = Job { model, version: 0, scenario, files, large_files, compiled, warnings };
        let changes: [fn(&mut Job); 4] = [
            |job| job.model.push('a'),
            |job| job.version += 1,
            |job| job.scenario.push('a'),
            |job| _ = Arc::make_mut(&mut job.files).insert("a".into(), "b".into()),
        ];
        for change in changes {
            let before = job.fingerprint();
            assert_eq!(job.clone().fingerprint(), before);
            change(&mut job);
            assert_ne!(job.fingerprint(), before);
        }
    }
}
