//! Links on a grid that is coarse enough to see. A cell keeps the worst of its links as well as
//! their mean, so that one hot link among a million still shows.

use serde::Serialize;

use super::figures::rounded;

/// The most cells across and down, so that each is a few pixels on a laptop.
const MOST: [usize; 2] = [256, 96];

/// One direction of a link, out of a router.
#[derive(Clone, Default, Serialize)]
pub struct Link {
    pub router: usize,
    pub port: usize,
    pub kind: &'static str,
    /// A router, or an endpoint if that is the kind.
    pub to: usize,
    pub utilisation: f64,
    pub stalls: f64,
    pub peak_queue_bytes: f64,
    /// Whether it was ever down.
    pub failed: bool,
}

/// What a map's axes mean.
#[derive(Clone, Default, Serialize)]
pub struct Layout {
    pub titles: [String; 2],
    /// Whether the coordinates are only positions on the page, which mean nothing as numbers.
    pub tiled: bool,
    /// Named runs of rows, each with its first.
    pub bands: Vec<(&'static str, usize)>,
}

impl Layout {
    pub fn plain(across: &str, down: &str) -> Self {
        Self { titles: [across.into(), down.into()], ..Self::default() }
    }
}

#[derive(Serialize)]
pub struct HeatMap {
    name: &'static str,
    #[serde(flatten)]
    layout: Layout,
    /// The coordinates across and down: how many there are, and how many to a cell.
    extent: [usize; 2],
    step: [usize; 2],
    /// Row by row.
    cells: Vec<Vec<Option<Cell>>>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(into = "[f64; 7]")]
struct Cell {
    links: u32,
    total: f64,
    peak: f64,
    /// The router with that peak.
    busiest: usize,
    stalls: f64,
    queue: f64,
    failed: u32,
}

/// In the order in which `web/network/links.js` names them.
impl From<Cell> for [f64; 7] {
    fn from(Cell { links, total, peak, busiest, stalls, queue, failed }: Cell) -> Self {
        let mean = total / f64::from(links);
        [links.into(), rounded(mean), rounded(peak), busiest as f64, stalls, queue, failed.into()]
    }
}

impl Cell {
    const EMPTY: Self =
        Self { links: 0, total: 0.0, peak: -1.0, busiest: 0, stalls: 0.0, queue: 0.0, failed: 0 };

    fn add(&mut self, link: &Link) {
        self.links += 1;
        self.total += link.utilisation;
        if link.utilisation > self.peak {
            (self.peak, self.busiest) = (link.utilisation, link.router);
        }
        self.stalls += link.stalls;
        self.queue = self.queue.max(link.peak_queue_bytes);
        self.failed += u32::from(link.failed);
    }
}

impl HeatMap {
    /// A map of `budget` cells at most, unless there are no links.
    pub fn new(
        name: &'static str,
        links: &[&Link],
        mut layout: Layout,
        budget: usize,
        place: impl Fn(&Link) -> [usize; 2],
    ) -> Option<Self> {
        let far = links.iter().map(|link| place(link)).reduce(|a, b| [a[0].max(b[0]), a[1].max(b[1])])?;
        let extent = far.map(|last| last + 1);
        layout.bands.retain(|&(_, first)| first < extent[1]);
        let step = coarsen(extent, budget);
        let mut cells = vec![vec![None; extent[0].div_ceil(step[0])]; extent[1].div_ceil(step[1])];
        for link in links {
            let [x, y] = place(link);
            cells[y / step[1]][x / step[0]].get_or_insert(Cell::EMPTY).add(link);
        }
        Some(Self { name, layout, extent, step, cells })
    }
}

/// Takes cells from the axis that has more, until they are few enough.
fn coarsen(extent: [usize; 2], budget: usize) -> [usize; 2] {
    let mut cells = [0, 1].map(|axis| extent[axis].min(MOST[axis]));
    while cells[0] * cells[1] > budget {
        cells[usize::from(cells[1] > cells[0])] -= 1;
    }
    [0, 1].map(|axis| extent[axis].div_ceil(cells[axis]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hot_link_among_a_million_keeps_its_heat_and_its_name() {
        let link = |n: usize| Link { router: n / 64, port: n % 64, utilisation: 0.1, ..Link::default() };
        let mut links: Vec<_> = (0..1 << 20).map(link).collect();
        links[9000 * 64 + 5].utilisation = 0.9;
        let links: Vec<_> = links.iter().collect();
        let map = HeatMap::new("", &links, Layout::default(), 4000, |link| [link.router, link.port]).unwrap();
        let cells: Vec<_> = map.cells.iter().flatten().flatten().collect();
        assert!((2000..=4000).contains(&cells.len()));
        assert_eq!(cells.iter().map(|cell| cell.links).sum::<u32>(), 1 << 20);
        let hot: Vec<_> = cells.iter().filter(|cell| cell.peak > 0.1).map(|cell| cell.busiest).collect();
        assert_eq!(hot, [9000]);
    }

    #[test]
    fn a_band_beyond_the_last_link_is_not_named() {
        let layout = Layout { bands: vec![("leaf", 0), ("top", 1)], ..Layout::default() };
        let map = HeatMap::new("", &[&Link::default()], layout, 100, |_| [0, 0]).unwrap();
        assert_eq!(map.layout.bands, [("leaf", 0)]);
    }
}
