//! How many rounds between hosts are in flight at once.
//!
//! With several, each covers a part of the lookahead, so that one can be computed while others are sent and
//! received. But there are then more frames, and a small frame costs nearly as much as a large one. So the depth
//! follows the traffic. Hosts need not agree on it.

use warpsim_model::Time;

/// One round is computed, one is sent, and one is received.
pub(super) const MOST_IN_FLIGHT: usize = 3;
/// About how many rounds make up the moving averages.
const RECENT: f64 = 8.0;

pub(crate) struct Pipeline {
    lookahead: Time,
    /// How many links the run has, counting each direction.
    links: f64,
    /// No frame is to be made smaller than this for the sake of overlap.
    least_frame: f64,
    /// The bytes that the run has sent, and its GVT.
    bytes: u64,
    gvt: Time,
    /// Moving averages of a link's bytes in a round, and of how far GVT moves.
    frame: f64,
    progress: f64,
}

impl Pipeline {
    pub fn new(lookahead: Time, links: usize, least_frame: u64) -> Self {
        let (links, least_frame) = (links as f64, least_frame as f64);
        Self { lookahead, links, least_frame, bytes: 0, gvt: Time::ZERO, frame: 0.0, progress: 0.0 }
    }

    /// Takes the run's totals at the end of a round.
    pub(super) fn note_round(&mut self, bytes: u64, gvt: Time) {
        let frame = bytes.saturating_sub(std::mem::replace(&mut self.bytes, bytes)) as f64 / self.links;
        let progress = gvt.saturating_sub(std::mem::replace(&mut self.gvt, gvt)).min(self.lookahead);
        self.frame += (frame - self.frame) / RECENT;
        self.progress += (progress.0 as f64 - self.progress) / RECENT;
    }

    /// How many rounds may be in flight, the one that is being computed included.
    pub(super) fn depth(&self) -> usize {
        let rounds_in_lookahead = (self.lookahead.0 as f64 / self.progress).min(MOST_IN_FLIGHT as f64);
        let frames = if self.lookahead == Time::ZERO { 0.0 } else { self.frame * rounds_in_lookahead };
        ((frames / self.least_frame) as usize).clamp(1, MOST_IN_FLIGHT)
    }

    /// How much virtual time a round is to cover.
    pub(super) fn stride(&self) -> Time {
        Time(self.lookahead.0.div_ceil(self.depth() as u64))
    }

    /// How long a frame has lately been, in bytes.
    pub fn frame_bytes(&self) -> usize {
        self.frame as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The depth that it settles at, if each of ten links has so many bytes to carry in a lookahead.
    fn depth_for(bytes: u64) -> usize {
        let (mut pipeline, mut gvt) = (Pipeline::new(Time(600), 10, 1000), Time::ZERO);
        for _ in 0..100 {
            gvt += pipeline.stride();
            pipeline.note_round(10 * bytes * gvt.0 / 600, gvt);
        }
        pipeline.depth()
    }

    #[test]
    fn rounds_overlap_only_as_far_as_their_frames_stay_large() {
        assert_eq!([10, 1900, 2100, 2900, 3100, 1 << 30].map(depth_for), [1, 1, 2, 2, 3, 3]);
    }
}
