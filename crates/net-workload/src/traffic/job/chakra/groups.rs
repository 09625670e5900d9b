//! Which ranks take part in a collective.
//!
//! A node names its group, which the file of groups or the rank's own trace lists. Or it spans some dimensions of a grid
//! of ranks, and by default all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use foldhash::HashMap;
use warpsim_model::{Bytes, Invalid};

use super::files::Files;
use super::format::Node;
use super::keys::Flaw;
use super::pytorch::ProcessGroup;
use crate::scenario::keys::Keys;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::Collective;
use crate::traffic::job::layout::Layout;
use crate::traffic::job::program::Group;

/// PyTorch's and ASTRA-sim's name for the group of all ranks.
const DEFAULT_GROUP: &str = "0";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupId(usize);

/// What makes two nodes' groups the same.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    /// In the file of groups.
    Listed(String),
    /// In a rank's own trace. Groups that have no rank in common may have the same name.
    Declared(String, Vec<u32>),
    All,
    /// The ranks that differ from this one only in these dimensions.
    Slice(u32, Vec<bool>),
}

pub struct Members {
    pub group: Group,
    /// By rank.
    pub places: BTreeMap<u32, u32>,
    pub layout: Layout,
    /// The collectives that have been chosen for it, by their `comm_type` and vector.
    pub chosen: HashMap<(u64, Bytes), Collective>,
}

pub struct Groups<'a> {
    files: &'a Files,
    dimensions: Option<&'a [u32]>,
    /// The ranks of every group that is used, one group after another.
    pub members: Vec<u32>,
    used: Vec<Members>,
    ids: BTreeMap<Identity, GroupId>,
    /// Those that the current rank's trace declares.
    declared: BTreeMap<String, Vec<u32>>,
    /// Whether a trace has declared the size of the group of all ranks.
    is_count_declared: bool,
}

impl<'a> Groups<'a> {
    pub fn new(files: &'a Files, dimensions: Option<&'a [u32]>, keys: Keys) -> Result<Self, Invalid> {
        let product =
            dimensions.map(|sizes| sizes.iter().fold(1_u64, |all, &it| all.saturating_mul(it.into())));
        if let Some(ranks) = product.filter(|&ranks| ranks != u64::from(files.ranks)) {
            let problem =
                format!("they have {ranks} ranks, but the last file is {}", files.path(files.ranks - 1));
            return Err(keys.invalid("dimensions", problem, "have a file for each rank of the grid"));
        }
        let (members, used, ids, declared) = Default::default();
        Ok(Self { files, dimensions, members, used, ids, declared, is_count_declared: false })
    }

    /// Reads the groups that the next rank's trace declares.
    pub fn begin_rank(&mut self, groups: Vec<(String, ProcessGroup)>) -> Result<(), (String, Flaw)> {
        self.declared.clear();
        for (node, group) in groups {
            let is_whole = group.ranks.is_empty();
            let last = group.group_size.filter(|_| is_whole).and_then(|size| size.checked_sub(1));
            if let Some(ranks) =
                group.group_size.filter(|&ranks| is_whole && (1..self.files.ranks).contains(&ranks))
            {
                let problem =
                    format!("the job has {ranks} ranks, but there is also {}", self.files.path(ranks));
                return Err((node, Flaw::new(problem, "take the files of other exports out of the folder")));
            }
            let checked = self.files.check_group(&group.pg_name, last.as_slice());
            checked
                .and_then(|()| self.files.check_group(&group.pg_name, &group.ranks))
                .map_err(|problem| (node, Flaw::new(problem, "put every rank's file in one folder")))?;
            self.is_count_declared |= last.is_some();
            self.declared.insert(group.pg_name, group.ranks);
        }
        Ok(())
    }

    /// The group of a rank's collective, and the rank's place in it.
    pub fn of_collective(
        &mut self,
        rank: u32,
        node: &Node,
        entry: &Blueprint,
    ) -> Result<(GroupId, u32), Flaw> {
        let name = node.group().unwrap_or_default();
        let id = match self.identify(&name)? {
            Identity::All => self.slice(rank, node.involved_dimensions()?)?,
            named => named,
        };
        let id = self.id(id, entry);
        let place = self[id].places.get(&rank).ok_or_else(|| {
            let fix = format!("list the group's ranks in {}", self.files.path_of_groups());
            Flaw::new(format!("there is no rank {rank} in its group, {name}"), fix)
        })?;
        Ok((id, *place))
    }

    pub fn named(&mut self, name: &str, entry: &Blueprint) -> Result<GroupId, Flaw> {
        Ok(self.id(self.identify(name)?, entry))
    }

    pub fn rank_at(&self, id: GroupId, place: u32) -> Option<u32> {
        let Members { group, places, .. } = &self[id];
        self.members[group.first as usize..][..places.len()].get(place as usize).copied()
    }

    /// Whether a missing last rank would have been noticed. A file of groups shows it if it has every other rank.
    pub fn tell_the_count(&self) -> bool {
        let listed = BTreeSet::from_iter(self.files.groups.values().flatten());
        let are_all_listed =
            listed.len() == self.files.ranks as usize && !self.ids.contains_key(&Identity::All);
        self.dimensions.is_some() || self.is_count_declared || are_all_listed
    }

    fn identify(&self, name: &str) -> Result<Identity, Flaw> {
        match self.declared.get(name) {
            _ if name.is_empty() => Ok(Identity::All),
            _ if self.files.groups.contains_key(name) => Ok(Identity::Listed(name.into())),
            _ if name == DEFAULT_GROUP => Ok(Identity::All),
            Some(ranks) => Ok(Identity::Declared(name.into(), ranks.clone())),
            None => {
                let problem = format!("its group, {name}, is not in {}", self.files.path_of_groups());
                Err(Flaw::new(problem, format!("list its ranks there, as in {{\"{name}\": [0, 1]}}")))
            }
        }
    }

    fn slice(&self, rank: u32, involved: &[bool]) -> Result<Identity, Flaw> {
        let flaw = |problem| {
            let fix = "give the number of ranks in each, as in `dimensions = [8, 4]`";
            Err(Flaw::new(problem, fix).of_key("dimensions"))
        };
        let sizes = match self.dimensions {
            _ if involved.is_empty() => return Ok(Identity::All),
            Some(sizes) if sizes.len() <= involved.len() => sizes,
            Some(sizes) => {
                return flaw(format!("its `involved_dim` has fewer than {} dimensions", sizes.len()));
            }
            None if involved.contains(&false) => {
                return flaw(
                    "its `involved_dim` leaves out a dimension, and the trace does not say what those are"
                        .into(),
                );
            }
            None => return Ok(Identity::All),
        };
        // One of a single rank is spanned either way.
        let spanned = Vec::from_iter(sizes.iter().zip(involved).map(|(&size, &is_in)| is_in || size == 1));
        let first =
            rank - axes(sizes, &spanned).map(|(size, stride)| rank / stride % size * stride).sum::<u32>();
        Ok(if spanned.contains(&false) { Identity::Slice(first, spanned) } else { Identity::All })
    }

    fn id(&mut self, identity: Identity, entry: &Blueprint) -> GroupId {
        if let Some(&id) = self.ids.get(&identity) {
            return id;
        }
        let ranks = match &identity {
            Identity::Listed(name) => self.files.groups[name].clone(),
            Identity::Declared(_, ranks) if !ranks.is_empty() => ranks.clone(),
            Identity::Declared(..) | Identity::All => Vec::from_iter(0..self.files.ranks),
            Identity::Slice(first, spanned) => axes(self.dimensions.unwrap_or_default(), spanned).fold(
                vec![*first],
                |ranks, (size, stride)| {
                    (0..size).flat_map(|at| ranks.iter().map(move |rank| rank + at * stride)).collect()
                },
            ),
        };
        let id = GroupId(self.used.len());
        self.used.push(Members {
            group: Group { first: self.members.len() as u32, stride: 1 },
            places: ranks.iter().copied().zip(0..).collect(),
            layout: Layout::new([ranks.iter().copied()], entry),
            chosen: HashMap::default(),
        });
        self.members.extend(ranks);
        self.ids.insert(identity, id);
        id
    }
}

impl Index<GroupId> for Groups<'_> {
    type Output = Members;

    fn index(&self, id: GroupId) -> &Members {
        &self.used[id.0]
    }
}

impl IndexMut<GroupId> for Groups<'_> {
    fn index_mut(&mut self, id: GroupId) -> &mut Members {
        &mut self.used[id.0]
    }
}

/// The size of each dimension that is spanned, and how far apart its neighbouring ranks are.
fn axes(sizes: &[u32], spanned: &[bool]) -> impl Iterator<Item = (u32, u32)> {
    let all = sizes.iter().scan(1, |stride, &size| Some((size, std::mem::replace(stride, *stride * size))));
    all.zip(spanned).filter(|(_, is_spanned)| **is_spanned).map(|(axis, _)| axis)
}
