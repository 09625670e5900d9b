//! Finding and reading the files of a trace: `x.0.et`, `x.1.et` and so on, and the groups in `x.json`.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use warpsim_model::Invalid;

use crate::traffic::blueprint::Blueprint;

/// So many ranks past the last file are looked for, in case one in the middle is missing.
const LOOK_AHEAD: u32 = 64;

pub struct Files {
    stem: String,
    /// What follows each file's usual name: `.gz`, or nothing.
    ending: &'static str,
    /// How many ranks have one.
    pub ranks: u32,
    /// The ranks of each process group, by its name.
    pub groups: BTreeMap<String, Vec<u32>>,
}

impl Files {
    /// `path` is that of rank 0's file.
    pub fn find(path: &str, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let keys = entry.keys;
        let (plain, ending) = path.strip_suffix(".gz").map_or((path, ""), |plain| (plain, ".gz"));
        let stem = plain.strip_suffix(".0.et").ok_or_else(|| {
            keys.invalid(
                "file",
                format!("{path} is not the file of rank 0"),
                "name the one that ends in `.0.et`",
            )
        })?;
        let mut files = Self { stem: stem.to_owned(), ending, ranks: 1, groups: BTreeMap::new() };
        let mut exists = |files: &Self, rank| {
            !entry
                .inputs
                .read_bytes(&files.path(rank))
                .is_err_and(|error| error.kind() == ErrorKind::NotFound)
        };
        while files.ranks <= entry.members.count && exists(&files, files.ranks) {
            files.ranks += 1;
        }
        if files.ranks > entry.members.count {
            let problem =
                format!("{path} has more ranks than the {} endpoints that take part", entry.members.count);
            return Err(keys.invalid("file", problem, "give it an endpoint for each rank"));
        }
        if let Some(later) = (files.ranks + 1..files.ranks + LOOK_AHEAD).find(|&rank| exists(&files, rank)) {
            let problem =
                format!("{} is missing, though {} is there", files.path(files.ranks), files.path(later));
            return Err(keys.invalid("file", problem, "put every rank's file in one folder"));
        }
        files.read_groups(entry)?;
        Ok(files)
    }

    /// The files of a trace that lacks its last are those of a whole trace of fewer ranks. So unless the trace or another
    /// key `is_known` to have told how many it has, they must fit the endpoints.
    pub fn check_count(&self, is_known: bool, entry: &mut Blueprint) -> Result<(), Invalid> {
        let (ranks, endpoints) = (self.ranks, entry.members.count);
        if ranks == endpoints || (is_known && !entry.is_counted) {
            return Ok(());
        }
        let problem = format!("{endpoints} endpoints take part, but there is no {}", self.path(ranks));
        let fix = format!(
            "if the trace has just {ranks} ranks, select so many, as with `endpoints = {{ count = {ranks} }}`"
        );
        Err(entry.keys.invalid("file", problem, fix))
    }

    pub fn path(&self, rank: u32) -> String {
        format!("{}.{rank}.et{}", self.stem, self.ending)
    }

    pub fn path_of_groups(&self) -> String {
        format!("{}.json", self.stem)
    }

    pub fn bytes(&self, rank: u32, entry: &mut Blueprint) -> Result<Vec<u8>, Invalid> {
        let (path, keys) = (self.path(rank), entry.keys);
        entry.inputs.read_bytes(&path).map_err(|error| {
            keys.invalid(
                "file",
                format!("can't read {path}: {error}"),
                "give its path relative to the scenario",
            )
        })
    }

    fn read_groups(&mut self, entry: &mut Blueprint) -> Result<(), Invalid> {
        let (path, keys) = (self.path_of_groups(), entry.keys);
        let refuse = |problem: String| {
            let fix = "list each group's ranks once, as in {\"1\": [0, 1]}, and have a file for each of them";
            keys.invalid("file", format!("{path}: {problem}"), fix)
        };
        let read = entry.inputs.read(&path).or_else(|error| match error.kind() {
            ErrorKind::NotFound if !self.ending.is_empty() => {
                entry.inputs.read(&format!("{path}{}", self.ending))
            }
            _ => Err(error),
        });
        let text = match read {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => read.map_err(|error| refuse(error.to_string()))?,
        };
        self.groups = serde_json::from_str(&text).map_err(|error| refuse(error.to_string()))?;
        self.groups.iter().try_for_each(|(name, ranks)| self.check_group(name, ranks)).map_err(refuse)
    }

    pub fn check_group(&self, name: &str, ranks: &[u32]) -> Result<(), String> {
        let mut sorted = ranks.to_vec();
        sorted.sort_unstable();
        if let Some(&rank) = sorted.last().filter(|&&rank| rank >= self.ranks) {
            return Err(format!("group {name} has rank {rank}, but there is no {}", self.path(rank)));
        }
        match sorted.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(format!("group {name} has rank {} twice", pair[0])),
            None => Ok(()),
        }
    }
}
