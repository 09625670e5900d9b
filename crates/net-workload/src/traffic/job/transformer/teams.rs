//! The ranks of one stage of one replica are a *team*. They meet in a collective several times in each layer, so none gets far
//! ahead, and an estimate lets the first, their *leader*, act for all.

use super::grid::Kind::{Context, Data, Expert, Pipeline, Tensor};
use super::grid::{Axis, Grid};
use crate::traffic::job::program::Group;

impl Grid {
    fn team_axis(&self) -> Axis {
        self.axis(&[Tensor, Context, Expert])
    }

    pub fn team_size(&self) -> u32 {
        self.ranks / self.degree(Data) / self.degree(Pipeline)
    }

    pub fn leads(&self, rank: u32) -> bool {
        self.locate(self.team_axis(), rank).1 == 0
    }

    /// The ranks of a leader's team. Those of another team at the same places are their partners in the pipeline.
    pub fn team(&self, leader: u32) -> impl Iterator<Item = u32> {
        let (group, _) = self.locate(self.team_axis(), leader);
        (0..self.team_size()).map(move |place| self.member(group, place))
    }

    /// How many teams have a leader in a leader's group.
    pub fn leaders_in(&self, group: Group) -> u32 {
        self.group_size(Axis::of(group).across(self.axis(&[Data])))
    }

    /// The groups that those teams have along the same axis.
    pub fn groups_beside(&self, group: Group) -> Vec<Group> {
        let groups = self.team(group.first).map(|rank| self.locate(Axis::of(group), rank));
        groups.filter(|&(_, place)| place == 0).map(|(group, _)| group).collect()
    }
}
