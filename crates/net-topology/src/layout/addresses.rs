//! What hashes and random numbers know an endpoint by: its position among all. So a file's numbering draws no other paths.

use std::sync::Arc;

use foldhash::HashMap;

use super::numbering::Numbering;
use crate::ids::EndpointId;

/// It has no table where the numbers are the positions.
#[derive(Clone)]
pub struct Addresses(Option<Arc<HashMap<EndpointId, u32>>>);

impl Addresses {
    pub fn new(numbering: &Numbering) -> Self {
        let positions = (0..numbering.count()).map(|position| (numbering.nth(position), position));
        Self(numbering.has_gaps().then(|| Arc::new(positions.collect())))
    }

    /// Whether they are the endpoints' own numbers.
    #[inline(always)]
    pub fn are_numbers(&self) -> bool {
        self.0.is_none()
    }

    #[inline(always)]
    pub fn of<const N: usize>(&self, endpoints: [EndpointId; N]) -> [u64; N] {
        match &self.0 {
            None => endpoints.map(|endpoint| endpoint.0.into()),
            Some(positions) => endpoints.map(|endpoint| look_up(positions, endpoint)),
        }
    }

    /// The same for all packets from one source to one destination.
    #[inline(always)]
    pub fn flow(&self, source: EndpointId, destination: EndpointId) -> u64 {
        let [source, destination] = self.of([source, destination]);
        source << 32 | destination
    }
}

#[cold]
#[inline(never)]
fn look_up(positions: &HashMap<EndpointId, u32>, endpoint: EndpointId) -> u64 {
    positions[&endpoint].into()
}
