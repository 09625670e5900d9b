//! Keeps each tensor or expert group in one server where it fits, and a larger expert group in equal parts, as an operator would.

use warpsim_model::Warning;

use super::grid::Grid;
use super::grid::Kind::{self, Expert, Tensor};
use crate::layout::servers::Servers;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::layout::Layout;
use crate::traffic::members::Members;

/// Passes over the endpoints of each server that no whole group would fill, if enough are left for the grid.
/// It is not for endpoints that the scenario has listed or counted.
pub fn align(grid: &Grid, members: &mut Members, servers: &Servers) {
    let spans = [Tensor, Expert].map(|kind| grid.span(kind));
    let span = spans.into_iter().filter(|&span| span <= servers.size).max().unwrap_or(1);
    // Its NICs have equal loads only if an expert group has as many ranks in each server.
    let divides = |part: &u32| grid.span(Expert).is_multiple_of(*part) && part.is_multiple_of(span);
    let part = (servers.size / 2 + 1..=servers.size).rev().find(divides);
    let span = part.filter(|_| grid.span(Expert) > servers.size).unwrap_or(span) as usize;
    if servers.scale_up.is_none() || span == 1 {
        return;
    }
    let all = Vec::from_iter(members.iter());
    let by_server = all.chunk_by(|&a, &b| servers.server_of(a) == servers.server_of(b));
    let aligned = Vec::from_iter(by_server.flat_map(|own| &own[..own.len() / span * span]).copied());
    if (grid.ranks as usize..all.len()).contains(&aligned.len())
        && let Ok(fewer) = Members::listed(aligned)
    {
        *members = fewer;
    }
}

/// For a tensor group that leaves its server, and for an expert group that does so though it would fit. The job has
/// `all` ranks, in one grid or several.
pub fn warnings(grid: &Grid, all: u32, entry: &Blueprint) -> Vec<Warning> {
    let servers = entry.servers();
    let server = |rank| servers.server_of(entry.members.at(rank));
    let warning = |kind: Kind| {
        let is_split = |group: &Vec<u32>| group.iter().any(|&rank| server(rank) != server(group[0]));
        let split = grid.groups(grid.axis(&[kind]), all).map(Vec::from_iter).filter(is_split).count();
        let (name, ranks, size) = (kind.name(), grid.degree(kind), servers.size);
        let fix = match ranks <= size {
            true => {
                "Choose `endpoints` or a `parallel.order` that keep each in one, or give the job more servers"
            }
            false => "Use a smaller `parallel.tensor`",
        };
        (split > 0 && (kind == Tensor || ranks <= size)).then(|| Warning {
            code: "split_group",
            text: format!(
                "In {}, {split} of the {} {name} groups of {ranks} ranks lie in more than one server of {size}, so their \
                 collectives cross the fabric. {fix}.",
                entry.label(),
                all / ranks
            ),
        })
    };
    let warnings = [warning(Tensor), warning(Expert), unequal_parts(grid, all, entry)];
    warnings.into_iter().flatten().filter(|_| servers.scale_up.is_some()).collect()
}

/// For an expert group that is larger than a server, and has more ranks in one than in another.
fn unequal_parts(grid: &Grid, all: u32, entry: &Blueprint) -> Option<Warning> {
    let (servers, ranks) = (entry.servers(), grid.degree(Expert));
    let layout =
        (ranks > servers.size).then(|| Layout::new(grid.groups(grid.axis(&[Expert]), all), entry))?;
    (ranks / layout.spread.per_server > layout.spread.servers).then(|| Warning {
        code: "split_group",
        text: format!(
            "In {}, expert groups of {ranks} ranks lie in servers of {} in unequal parts, so some NICs carry more than \
             their share. Give an `endpoints.per_server` that divides {ranks}, \
             and enough servers.",
            entry.label(),
            servers.size
        ),
    })
}
