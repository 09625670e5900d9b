//! A tree, as flows that take all its paths see it.
//!
//! The switches of a tier that are above the same leaves are a *group*. All the links that lead up from a group are one *bundle*,
//! and so are those that lead down to it. So a flow loads two bundles for each tier, however many paths it has.

use warpsim_net_base::ids::RouterId;
use warpsim_net_topology::topology::wires;
use warpsim_network::fluid::View;

const NONE: u32 = u32::MAX;

pub struct Tree {
    /// By router. Those of a higher tier have higher numbers. Twins have the same, unless flows keep to planes.
    groups: Vec<u32>,
    /// By group: the one above it, if any.
    parents: Vec<u32>,
}

impl Tree {
    pub fn new(view: View) -> Self {
        let (topology, routers) = (view.topology, view.topology.shape().routers);
        let own = if view.keeps_to_planes() { routers } else { routers / view.placement.planes };
        let mut tier = Vec::from_iter((0..own).map(RouterId).filter(|&it| topology.endpoints_at(it) > 0));
        let (mut groups, mut parents) = (vec![NONE; routers as usize], vec![NONE; tier.len()]);
        (0..).zip(&tier).for_each(|(group, leaf)| groups[leaf.index()] = group);
        while !tier.is_empty() {
            let (first_above, mut above) = (parents.len() as u32, Vec::new());
            for &router in &tier {
                let group = groups[router.index()] as usize;
                for (_, wire) in wires(topology, router) {
                    let found = &mut groups[wire.router.index()];
                    if *found < first_above {
                        continue;
                    }
                    // The first group below a parent is wired to all of it, and each other begins at a switch of that.
                    if parents[group] == NONE && *found == NONE {
                        parents[group] = parents.len() as u32;
                        parents.push(NONE);
                    } else if parents[group] == NONE {
                        parents[group] = *found;
                    }
                    if std::mem::replace(found, parents[group]) == NONE {
                        above.push(wire.router);
                    }
                }
            }
            above.sort_by_key(|router| groups[router.index()]);
            tier = above;
        }
        (own..routers).for_each(|router| groups[router as usize] = groups[(router % own) as usize]);
        Self { groups, parents }
    }

    pub fn bundles(&self) -> u32 {
        2 * self.parents.len() as u32
    }

    /// That of a link from one router to another.
    pub fn bundle(&self, ends: [RouterId; 2]) -> u32 {
        let [from, to] = ends.map(|router| self.groups[router.index()]);
        if from < to { 2 * from } else { 2 * to + 1 }
    }

    /// Gives `each` the bundles from one leaf to another, and returns whether they meet.
    #[inline]
    pub fn follow(&self, leaves: [RouterId; 2], mut each: impl FnMut(u32)) -> bool {
        let [mut from, mut to] = leaves.map(|leaf| self.groups[leaf.index()]);
        while from != to {
            each(2 * from);
            each(2 * to + 1);
            [from, to] = [from, to].map(|group| self.parents[group as usize]);
        }
        from != NONE
    }
}
