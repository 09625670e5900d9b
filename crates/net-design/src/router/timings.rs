//! What an express hop needs to know of each kind of link, worked out once.

use warpsim_model::{Bandwidth, Time};
use warpsim_net_base::link::{BIT_PICOSECONDS_PER_BYTE, LinkKind, Links, Rate};

use super::RouterDesign;

/// So many kinds of link are listed.
const KINDS: usize = 256;
/// The bits after the point in a byte's time. One less than its unit fits in an instruction.
const FRACTION: u32 = 31;

/// It has a column for each quantity, of a fixed length and of whole words, so that reading one takes no instruction
/// of its own.
pub struct Timings {
    /// Rounded down; or zero, for a link that is not [listed](Self::has).
    byte_time: [u64; KINDS],
    latency: [Time; KINDS],
    delay: [Time; KINDS],
    credit_lag: [Time; KINDS],
    buffer: [u64; KINDS],
    settled_below: [u64; KINDS],
    rate: [Rate; KINDS],
}

/// One kind of link in that table.
#[derive(Clone, Copy)]
pub struct Timing<'a>(&'a Timings, usize);

impl Default for Timings {
    fn default() -> Self {
        let (zeros, times) = ([0; KINDS], [Time::ZERO; KINDS]);
        Self {
            byte_time: zeros,
            latency: times,
            delay: times,
            credit_lag: times,
            buffer: zeros,
            settled_below: zeros,
            rate: [Rate::default(); KINDS],
        }
    }
}

impl Timings {
    /// Routing looks for a waypoint from a load of `waypoints_from`.
    pub fn new(links: &Links, router: &RouterDesign, largest_packet: u32, waypoints_from: u64) -> Self {
        let mut table = Self::default();
        for (kind, link) in links.kinds().iter().enumerate().take(KINDS) {
            table.byte_time[kind] = byte_time(link.bandwidth, largest_packet).unwrap_or(0);
            table.latency[kind] = link.latency;
            table.delay[kind] = link.delay;
            table.credit_lag[kind] = router.credit_lag(link);
            table.buffer[kind] = link.buffer.into();
            table.rate[kind] = link.rate;
            table.settled_below[kind] = match waypoints_from {
                0 => 0,
                load => load.saturating_add(link.pipe.into()),
            };
        }
        table
    }

    /// Whether a link is listed. Any with a round bandwidth is, unless there are very many or a packet takes milliseconds.
    pub fn has(&self, kind: LinkKind) -> bool {
        self.byte_time.get(kind.index()).is_some_and(|&time| time > 0)
    }

    /// Of a link that is listed.
    #[inline(always)]
    pub fn of(&self, kind: LinkKind) -> Timing<'_> {
        Timing(self, kind.index() % KINDS)
    }
}

impl Timing<'_> {
    /// [`Link::time_for`](warpsim_net_base::link::Link::time_for) in half the instructions.
    #[inline(always)]
    pub fn time_for(self, bytes: u32) -> Time {
        time_for(self.0.byte_time[self.1], bytes)
    }

    /// No more than the time for any number of `bytes`. It is next to that, unless that is milliseconds.
    #[inline(always)]
    pub fn at_most_time_for(self, bytes: u32) -> Time {
        Time(self.0.byte_time[self.1].wrapping_mul(bytes.into()) >> FRACTION)
    }

    #[inline(always)]
    pub fn latency(self) -> Time {
        self.0.latency[self.1]
    }

    #[inline(always)]
    pub fn delay(self) -> Time {
        self.0.delay[self.1]
    }

    /// See [`RouterDesign::credit_lag`].
    #[inline(always)]
    pub fn credit_lag(self) -> Time {
        self.0.credit_lag[self.1]
    }

    #[inline(always)]
    pub fn buffer(self) -> u64 {
        self.0.buffer[self.1]
    }

    #[inline(always)]
    pub fn rate(self) -> Rate {
        self.0.rate[self.1]
    }

    /// While a port is owed less than this and no packet waits, its load is too low for routing to look for a waypoint.
    #[inline(always)]
    pub fn settled_below(self) -> u64 {
        self.0.settled_below[self.1]
    }
}

#[inline(always)]
fn time_for(byte_time: u64, bytes: u32) -> Time {
    Time((byte_time * u64::from(bytes) + ((1 << FRACTION) - 1)) >> FRACTION)
}

/// A byte's time, if it gives that of every packet exactly. Such a time is a multiple of 1/n picoseconds, where n is the
/// denominator of a byte's time in its lowest terms, so rounding must lose less than that.
fn byte_time(bandwidth: Bandwidth, largest_packet: u32) -> Option<u64> {
    let (mut common, mut rest) = (bandwidth.0, BIT_PICOSECONDS_PER_BYTE);
    while rest > 0 {
        (common, rest) = (rest, common % rest);
    }
    let time = ((u128::from(BIT_PICOSECONDS_PER_BYTE) << FRACTION) / u128::from(bandwidth.0)) as u64;
    let is_exact = (bandwidth.0 / common).checked_mul(largest_packet.into())? <= 1 << FRACTION;
    time.checked_mul(largest_packet.into())?.checked_add(1 << FRACTION).and(is_exact.then_some(time))
}

#[cfg(test)]
mod tests {
    use warpsim_model::Bytes;

    use super::*;

    #[test]
    fn a_short_byte_time_is_exact_wherever_there_is_one() {
        let round = [1_000_000_000, 54_000_000_000, 53_125_000_000, 238_607_000_000];
        let others =
            (1..400).flat_map(|nth| [1_000_000 * nth * nth * nth + 3_000_000, 100_000_000_000 + 7919 * nth]);
        for bandwidth in round.into_iter().chain(others).map(Bandwidth) {
            let Some(time) = byte_time(bandwidth, 9000) else {
                assert!(!round.contains(&bandwidth.0));
                continue;
            };
            (1..=9000)
                .for_each(|bytes| assert_eq!(time_for(time, bytes), bandwidth.time_for(Bytes(bytes.into()))));
        }
    }
}
