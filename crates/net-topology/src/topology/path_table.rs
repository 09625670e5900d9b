//! One router's table of shortest paths: for each destination, a bit for each port that begins one.

use crate::containers::port_set::{PAGE, PortSet};
use crate::ids::{PortId, RouterId};

const PAGE_BYTES: usize = PAGE as usize / 8;

pub struct PathTable {
    /// A row for each destination, and then enough padding to read any byte as the first of a page.
    rows: Vec<u8>,
    /// The bytes of a row.
    width: usize,
    /// The bits of a row's last page that belong to that row.
    last_page: u128,
    /// For each destination, the port if its row has just one, or else `u16::MAX`. Most hops need nothing more.
    sole_ports: Vec<u16>,
}

impl PathTable {
    /// A table with no paths in it yet.
    pub fn new(routers: usize, ports: usize) -> Self {
        let width = ports.div_ceil(8);
        let last_page =
            u128::MAX.unbounded_shr(8 * (width.max(1).next_multiple_of(PAGE_BYTES) - width) as u32);
        Self {
            rows: vec![0; routers * width + PAGE_BYTES],
            width,
            last_page,
            sole_ports: vec![u16::MAX; routers],
        }
    }

    /// The memory that such a table takes.
    pub fn bytes(routers: usize, ports: usize) -> u64 {
        (routers * (ports.div_ceil(8) + size_of::<u16>())) as u64
    }

    pub fn insert(&mut self, to: RouterId, port: PortId) {
        self.rows[to.index() * self.width + port.index() / 8] |= 1 << (port.0 % 8);
    }

    /// Adds the ports that lead to `before` to those that lead to `to`.
    pub fn inherit(&mut self, to: RouterId, before: RouterId) {
        let row = |router: RouterId| router.index() * self.width..(router.index() + 1) * self.width;
        if let Ok([to, before]) = self.rows.get_disjoint_mut([row(to), row(before)]) {
            to.iter_mut().zip(before).for_each(|(to, before)| *to |= *before);
        }
    }

    /// Says that a destination's row has all its ports.
    pub fn complete(&mut self, to: RouterId) {
        self.sole_ports[to.index()] = self.ports(to).sole().map_or(u16::MAX, |port| port.0);
    }

    #[inline(always)]
    pub fn ports(&self, to: RouterId) -> PortSet {
        let page = |place: usize, mask: u128| {
            let bytes = self.rows[to.index() * self.width + place * PAGE_BYTES..].first_chunk();
            PortSet::of_bits(place as u32 * PAGE, bytes.map_or(0, |&bytes| u128::from_le_bytes(bytes)) & mask)
        };
        let last = self.width.saturating_sub(1) / PAGE_BYTES;
        let mut ports = page(last, self.last_page);
        for place in 0..last {
            ports = ports.union(page(place, u128::MAX));
        }
        ports
    }

    /// The port that begins every shortest path to a router, if one does.
    #[inline]
    pub fn sole_port(&self, to: RouterId) -> Option<PortId> {
        Some(PortId(self.sole_ports[to.index()])).filter(|port| port.0 != u16::MAX)
    }
}
