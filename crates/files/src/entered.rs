//! The folders of runs, sweeps and stores that this process works in.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::sync::{PoisonError, RwLock};

use crate::is_trusted;

/// Whose the things beneath a folder may be, besides this user's and root's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owners {
    /// Nobody else's: it is a folder to work in.
    Own,
    /// Its owner's: it is anybody's folder, to read. In one of root's, any user may have worked.
    Folders,
    /// Anybody's: users share it.
    Any,
}

impl Owners {
    pub(crate) fn include(self, user: u32, folders_owner: u32) -> bool {
        match self {
            Self::Own => is_trusted(user),
            Self::Folders => is_trusted(user) || [0, user].contains(&folders_owner),
            Self::Any => true,
        }
    }
}

static ENTERED: RwLock<BTreeMap<PathBuf, Owners>> = RwLock::new(BTreeMap::new());

/// From now on, every path that begins with `folder` is opened beneath it. The stricter of two entries holds.
pub fn enter(folder: &Path, owners: Owners) {
    let mut entered = ENTERED.write().unwrap_or_else(PoisonError::into_inner);
    entered.entry(folder.into()).and_modify(|known| *known = owners.min(*known)).or_insert(owners);
}

/// The nearest folder that has been entered and has this path in it, if there is one.
pub(crate) fn folder_of(path: &Path) -> Option<(&Path, Owners)> {
    let entered = ENTERED.read().unwrap_or_else(PoisonError::into_inner);
    let (folder, owners) = path.ancestors().find_map(|folder| Some((folder, *entered.get(folder)?)))?;
    let leaves = path.strip_prefix(folder).ok()?.components().any(|step| step == Component::ParentDir);
    (!leaves).then_some((folder, owners))
}
