//! A switch's part: it adds up its children's packets, and copies the result to them.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, impossible};
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::RouterId;
use warpsim_net_design::forest::Forest;
use warpsim_net_design::wire::reduction::Piece;
use warpsim_net_workload::reduction::TreeId;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Sums {
    /// In the first plane.
    router: RouterId,
    /// By tree, tag and index: the children's packets, until their result comes back.
    open: PortableMap<(TreeId, u32, u32), Vec<Piece>>,
}

impl Sums {
    pub fn new(router: RouterId) -> Self {
        Self { router, open: PortableMap::default() }
    }

    /// Takes a packet from a child or from the parent.
    pub fn add(
        &mut self,
        piece: Piece,
        forest: &Forest,
        mut send: impl FnMut(Piece),
    ) -> Result<(), Impossible> {
        let (branch, key) = (forest[piece.tree].branch(self.router)?, (piece.tree, piece.tag, piece.index));
        if branch.parent != Some(piece.port) {
            let children = self.open.entry(key, || Vec::with_capacity(branch.children as usize));
            children.push(piece);
            if children.len() < branch.children as usize {
                return Ok(());
            } else if let Some(port) = branch.parent {
                // Children have either different bytes of it, or all.
                let together = |bytes: fn(&Piece) -> u32| {
                    children.iter().map(bytes).fold(0, u32::saturating_add).min(piece.whole)
                };
                let (payload, wanted) = (together(|child| child.payload), together(|child| child.wanted));
                send(Piece { port, payload, wanted, ..piece });
                return Ok(());
            }
        }
        let children = self.open.remove(key).ok_or_else(|| impossible!("nobody asked for {piece:?}"))?;
        children.into_iter().for_each(|child| send(Piece { payload: child.wanted, wanted: 0, ..child }));
        Ok(())
    }
}
