//! The folders of runs, sweeps and stores that this process works in.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::sync::{PoisonError, RwLock};

use crate::is_trusted;

/// Whose the things beneath a folder may be, besides this user's and root's. The strictest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owners {
    /// Nobody else's: it is a folder to work in.
    Own,
    /// It is anybody's folder, to read. Colleagues may have added files, but its subfolders are its owner's, unless that is root.
    Folders,
    /// Anybody's: users share it.
    Any,
}

impl Owners {
    pub(crate) fn include(self, user: u32, is_folder: bool, folders_owner: u32) -> bool {
        match self {
            Self::Own => is_trusted(user),
            Self::Folders => !is_folder || is_trusted(user) || [0, user].contains(&folders_owner),
            Self::Any => true,
        }
    }
}

static ENTERED: RwLock<BTreeMap<PathBuf, Owners>> = RwLock::new(BTreeMap::new());
static NAMED: RwLock<BTreeSet<PathBuf>> = RwLock::new(BTreeSet::new());

/// From now on, every path that begins with `folder` is opened beneath it. If it is itself beneath one whose rule is as
/// strict, that rule stays, unless the user has [named](note_as_named) it.
pub fn enter(folder: &Path, owners: Owners) {
    let is_named = NAMED.read().unwrap_or_else(PoisonError::into_inner).contains(folder);
    // An empty path begins every relative one.
    if !folder.as_os_str().is_empty()
        && (is_named || folder_of(folder).is_none_or(|(_, above)| owners < above))
    {
        let mut entered = ENTERED.write().unwrap_or_else(PoisonError::into_inner);
        entered.entry(folder.into()).and_modify(|known| *known = owners.min(*known)).or_insert(owners);
    }
}

/// Notes that the user has named this folder. Their own links may lead to it, even from inside one that has been entered.
pub fn note_as_named(folder: &Path) {
    NAMED.write().unwrap_or_else(PoisonError::into_inner).insert(folder.into());
}

/// Does both.
pub fn enter_as_named(folder: &Path, owners: Owners) {
    note_as_named(folder);
    enter(folder, owners);
}

/// Whether the path of a folder that the user has named begins with this one. `TMPDIR` names one too.
pub(crate) fn is_on_a_named_way(path: &Path) -> bool {
    let named = NAMED.read().unwrap_or_else(PoisonError::into_inner);
    named.iter().chain([&std::env::temp_dir()]).any(|folder| folder.starts_with(path))
}

/// The nearest folder that has been entered and has this path in it, if there is one.
pub(crate) fn folder_of(path: &Path) -> Option<(&Path, Owners)> {
    let entered = ENTERED.read().unwrap_or_else(PoisonError::into_inner);
    let (folder, owners) = path.ancestors().find_map(|folder| Some((folder, *entered.get(folder)?)))?;
    let leaves = path.strip_prefix(folder).ok()?.components().any(|step| step == Component::ParentDir);
    (!leaves).then_some((folder, owners))
}
