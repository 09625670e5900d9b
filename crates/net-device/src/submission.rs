//! A new message, as a traffic pattern hands it over.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Portable, Random, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::transport::Transport;
use warpsim_net_design::wire::event::Manifest;

use crate::outgoing::Outgoing;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Submission {
    pub destination: EndpointId,
    /// At least a byte.
    pub size: Bytes,
    pub created: Time,
    pub entry: EntryId,
    pub tag: u32,
    /// See [`Manifest::origin`].
    pub origin: i16,
    /// See [`Outgoing::random`].
    pub random: Random,
}

impl Submission {
    /// Gives its packets the next sequence numbers.
    #[inline(always)]
    pub fn numbered(self, next_sequence: &mut u32, transport: &Transport) -> Result<Outgoing, Impossible> {
        let (Self { destination, size, created, entry, tag, origin, random }, first) = (self, *next_sequence);
        *next_sequence = u32::try_from(u64::from(first) + transport.packets(size))
            .map_err(|_| Impossible::limit(format_args!("{} packets from one endpoint", u32::MAX)))?;
        Ok(Outgoing {
            manifest: Manifest { first, size, created, entry, tag, origin },
            destination,
            packets_sent: 0,
            random,
        })
    }
}
