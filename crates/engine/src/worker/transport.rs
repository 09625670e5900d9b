//! What a worker needs of the network.
//!
//! A *frame* is any number of [batches and parcels](crate::wire), then perhaps a GVT report, then that report's length
//! in one byte.

use crate::gvt::Report;
use crate::wire;

/// Carries frames between hosts, those of each [channel](Grid::channels) in order.
pub trait Transport {
    /// Sends a frame.
    fn send(&mut self, channel: usize, frame: &[u8]);

    /// Appends what has come of the channel's next frame to `frame`. Returns true if that completes it.
    fn receive(&mut self, channel: usize, frame: &mut Vec<u8>) -> bool;

    /// Whether there is anything to receive from the channel.
    fn has_input(&self, channel: usize) -> bool;
}

/// The transport of a run that has only one host.
pub struct NoPeers;

impl Transport for NoPeers {
    fn send(&mut self, channel: usize, _: &[u8]) {
        unreachable!("a lone host sent a frame by channel {channel}")
    }

    fn receive(&mut self, _: usize, _: &mut Vec<u8>) -> bool {
        false
    }

    fn has_input(&self, _: usize) -> bool {
        false
    }
}

/// Whether a frame has a report, without which the peer can't go on.
pub fn has_report(frame: &[u8]) -> bool {
    frame.last() > Some(&0)
}

/// Ends a frame, sends it, and leaves it empty. Returns its length.
pub(super) fn send_frame(
    channel: usize,
    frame: &mut Vec<u8>,
    report: Option<&Report>,
    transport: &mut impl Transport,
) -> usize {
    let contents = frame.len();
    report.inspect(|report| wire::append(report, frame));
    frame.push(u8::try_from(frame.len() - contents).expect("a report's length fits in a byte"));
    transport.send(channel, frame);
    frame.drain(..).len()
}
