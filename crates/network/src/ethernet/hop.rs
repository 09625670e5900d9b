//! Frames at switches, in the engine's own loop. They are routed some events ahead, and then forwarded just as by the handler.

use warpsim_model::Hops;

use super::device::Device;
use super::frame::Frame;
use crate::fabric::AnyPacket;
use crate::ids::PortId;
use crate::{EthernetModel, Network};

/// In place of an output that only the routing rule knows.
const UNDECIDED: u32 = u32::MAX;

#[inline(always)]
pub fn offer(network: &Network, hops: impl Hops<EthernetModel>) {
    hops.each_routed(
        #[inline(always)]
        move |device, input, header| match (device, Frame::from_header(input, header)) {
            (Device::Switch(switch), Some(frame)) => {
                switch.foresee(&frame, network).map_or(UNDECIDED, |output| output.0.into())
            }
            _ => UNDECIDED,
        },
        #[inline(always)]
        move |device, input, header, output, cx| {
            match (device, Frame::from_header(input, header), u16::try_from(output).map(PortId)) {
                // A frame that is impossible has not been taken in, so the handler will find the same and say why.
                (Device::Switch(switch), Some(frame), Ok(output)) if switch.is_live(output) => {
                    switch.forward(&frame, output, network, cx).is_ok()
                }
                _ => false,
            }
        },
    );
}
