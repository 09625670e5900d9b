//! Where each router is drawn, such that the picture has the topology's own shape.

use toml::Value;

use super::heat_map::Layout;

/// Beyond this many routers, a dragonfly's from–to map is of groups.
const FEW: usize = 96;
/// So many routers in a row leave room for their names.
const NAMED_IN_A_ROW: usize = 8;

pub enum FloorPlan {
    /// A column for each group.
    Dragonfly { group: usize, routers: usize },
    /// A column for each pod, with its leaves below its middle switches, and the top ones above all.
    FatTree { pods: usize, per_pod: usize, lower_tiers: usize },
    /// The first two dimensions, with any further planes side by side.
    Lattice { plane: [usize; 2], planes: usize },
    /// By number, like the words of a text.
    Rows { width: usize },
    /// Likewise, but with the routers that have no endpoints above the others, from the row `upper` on.
    Tiers { places: Vec<[usize; 2]>, upper: usize },
}

impl FloorPlan {
    /// A topology that is not known here, or that has several planes, is drawn in rows.
    pub fn new(topology: Option<&Value>, routers: usize) -> Self {
        let rows = Self::Rows { width: if routers <= 16 { routers } else { (4 * routers).isqrt() } };
        topology.and_then(|topology| Self::shaped(topology, routers)).unwrap_or(rows)
    }

    /// For a topology file, given whether each router `is_leaf`. It is `None` if all are alike in that.
    pub fn of_file(is_leaf: &[bool]) -> Option<Self> {
        let leaves = is_leaf.iter().filter(|&&is_leaf| is_leaf).count();
        let width = (2 * is_leaf.len()).isqrt().max(NAMED_IN_A_ROW);
        let upper = leaves.div_ceil(width);
        let (mut below, mut above) = (0.., upper * width..);
        let cells = is_leaf.iter().filter_map(|&is_leaf| if is_leaf { below.next() } else { above.next() });
        let places = cells.map(|cell| [cell % width, cell / width]).collect();
        (1..is_leaf.len()).contains(&leaves).then_some(Self::Tiers { places, upper })
    }

    fn shaped(topology: &Value, routers: usize) -> Option<Self> {
        let count = |value: &Value| Some(u32::try_from(value.as_integer()?).ok()?.max(1) as usize);
        let key = |key| count(topology.get(key)?);
        if key("planes") > Some(1) {
            return None;
        }
        match topology.get("kind")?.as_str()? {
            "dragonfly" => Some(Self::Dragonfly { group: key("routers_per_group")?, routers }),
            "fat-tree" => {
                let (pods, is_deep) = (key("radix")?, key("tiers")? == 3);
                let (per_pod, lower_tiers) = if is_deep { (pods.div_ceil(2), 2) } else { (1, 1) };
                Some(Self::FatTree { pods, per_pod, lower_tiers })
            }
            "torus" | "mesh" | "hyperx" => {
                let mut lengths = topology.get("dimensions")?.as_array()?.iter().filter_map(count);
                let plane = [lengths.next()?, lengths.next()?];
                Some(Self::Lattice { plane, planes: routers.div_ceil(plane[0] * plane[1]) })
            }
            _ => None,
        }
    }

    /// A router's column and row.
    pub fn place(&self, router: usize) -> [usize; 2] {
        match *self {
            Self::Dragonfly { group, .. } => [router / group, router % group],
            Self::FatTree { pods, per_pod, lower_tiers } => {
                let tier = pods * per_pod;
                match router.checked_sub(lower_tiers * tier) {
                    Some(top) => [top % pods, lower_tiers * per_pod + top / pods],
                    None => [router % tier / per_pod, router / tier * per_pod + router % per_pod],
                }
            }
            Self::Lattice { plane: [width, height], planes } => {
                let across = (2 * planes * height / width).isqrt().clamp(1, planes);
                let plane = router / (width * height);
                let corner = [plane % across * (width + 1), plane / across * (height + 1)];
                [corner[0] + router % width, corner[1] + router / width % height]
            }
            Self::Rows { width } => [router % width, router / width],
            Self::Tiers { ref places, .. } => places[router],
        }
    }

    pub fn layout(&self) -> Layout {
        match *self {
            Self::Dragonfly { .. } => Layout::plain("group", "router in its group"),
            Self::FatTree { lower_tiers: 1, .. } => {
                Layout { bands: vec![("leaf", 0), ("top", 1)], ..Layout::plain("switch", "") }
            }
            Self::FatTree { per_pod, .. } => Layout {
                bands: vec![("leaf", 0), ("middle", per_pod), ("top", 2 * per_pod)],
                ..Layout::plain("pod", "")
            },
            Self::Lattice { planes: 1, .. } => Layout::plain("dimension 0", "dimension 1"),
            Self::Lattice { .. } => Layout {
                tiled: true,
                ..Layout::plain("dimension 0, in each plane", "dimension 1, in each plane")
            },
            Self::Tiers { upper, .. } => Layout {
                tiled: true,
                bands: vec![("leaf", 0), ("upper", upper)],
                ..Layout::plain("routers by number", "")
            },
            Self::Rows { width } => {
                Layout { tiled: true, ..Layout::plain(&format!("routers by number, {width} to a row"), "") }
            }
        }
    }

    /// What a from–to map's rows and columns are, and how many routers each has.
    pub fn unit(&self) -> (&'static str, usize) {
        match *self {
            Self::Dragonfly { group, routers } if routers > FEW => ("group", group),
            _ => ("router", 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_router_has_a_place_of_its_own_and_little_room_is_wasted() {
        for (topology, routers) in [
            ("kind = 'dragonfly'\nrouters_per_group = 4", 36),
            ("kind = 'fat-tree'\nradix = 6\ntiers = 3", 45),
            ("kind = 'fat-tree'\nradix = 8\ntiers = 2", 12),
            ("kind = 'torus'\ndimensions = [4, 3, 5, 2]", 120),
            ("kind = 'mesh'\ndimensions = [1]", 1),
            ("kind = 'graph'", 1000),
        ] {
            let plan = FloorPlan::new(Some(&Value::Table(topology.parse().unwrap())), routers);
            let places: BTreeSet<_> = (0..routers).map(|router| plan.place(router)).collect();
            let [width, height] =
                [0, 1].map(|axis| places.iter().map(|place| place[axis] + 1).max().unwrap());
            assert_eq!(places.len(), routers, "{topology}");
            assert!(width * height <= 2 * routers, "{topology}");
        }
    }
}
