//! Priority flow control. A waiting packet is charged to the input by which it came, and an input that holds more
//! than its share of the unused pool pauses its neighbour. What is on the way by then goes into its headroom.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, ensure};
use warpsim_net_design::Network;
use warpsim_net_design::switch::{Pfc, Pool};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::model::Context;
use crate::port::Port;

/// One class of one input.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable)]
#[repr(C)]
pub struct Ingress {
    pub(super) charge: u32,
    /// While the neighbour is paused: the charge at which the headroom is full. Otherwise zero.
    limit: u32,
}

/// The input of a packet, and the switch's dynamic threshold once that packet has come or gone.
pub struct Input<'a> {
    pub port: &'a mut Port,
    pub class: u8,
    pub threshold: u64,
}

/// Adds a packet's `bytes` to those that wait at a port. Only headrooms can hold more than such a count has room for.
#[inline]
pub fn add_waiting(waiting: u32, bytes: u32) -> Result<u32, Impossible> {
    waiting
        .checked_add(bytes)
        .ok_or_else(|| Impossible::limit(format_args!("4GiB waiting at one port of a switch")))
}

impl Ingress {
    /// Takes a packet of so many `bytes` in, if there is room for it.
    #[inline]
    pub fn charge(
        &mut self,
        bytes: u32,
        Input { port, class, threshold }: Input,
        pfc: &Pfc,
        network: &Network,
        cx: &mut Context,
    ) -> Result<bool, Impossible> {
        let (charge, headroom) = (add_waiting(self.charge, bytes)?, pfc.headroom[port.link.index()]);
        if self.limit == 0 && u64::from(charge) > threshold {
            self.limit = charge.saturating_add(headroom.given);
            port.send_pause(class, true, network, cx);
        } else if self.limit != 0 && charge > self.limit {
            ensure!(
                headroom.given < headroom.needed,
                "a lossless switch has no room for a packet: the neighbour has sent more than {}B since it was \
                 told to pause class {class}",
                headroom.given
            );
            return Ok(false);
        }
        self.charge = charge;
        Ok(true)
    }

    /// Takes a packet that has begun to leave off the charge, and resumes the neighbour if there is room again.
    #[inline]
    pub fn release(&mut self, bytes: u32, input: Input, pool: &Pool, network: &Network, cx: &mut Context) {
        self.charge -= bytes;
        let has_room = u64::from(self.charge) + pool.resume_offset <= input.threshold;
        if self.limit != 0 && (has_room || self.charge == 0) {
            self.limit = 0;
            input.port.send_pause(input.class, false, network, cx);
        }
    }
}
