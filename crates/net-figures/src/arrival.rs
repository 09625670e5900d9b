//! The accepted load. A packet's bits arrive one by one, and each counts in the window or the interval that it arrives in.
//! So no load is above 1, however short that is.

use std::ops::Range;

use warpsim_model::Time;
use warpsim_net_base::link::BIT_PICOSECONDS_PER_BYTE;
use warpsim_net_design::Network;

use crate::observation::Delivery;

/// A packet on its last link. Amounts are in bits a second times picoseconds, so that its parts add up exactly.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub first_bit: Time,
    pub last_bit: Time,
    /// In bits a second.
    pub rate: u128,
    pub amount: u128,
}

impl Arrival {
    #[inline(always)]
    pub fn of(Delivery { time, payload, link, .. }: Delivery, network: &Network) -> Self {
        let (link, bytes) = (&network.links[link], network.transport.wire_bytes(payload));
        let amount = amount(bytes.into());
        Self { first_bit: time - link.time_for(bytes), last_bit: time, rate: link.bandwidth.0.into(), amount }
    }

    /// The amount that arrives in a period.
    #[inline(always)]
    pub fn within(self, period: Range<Time>) -> u128 {
        if period.start <= self.first_bit && self.last_bit <= period.end {
            return self.amount;
        }
        let after = |time| self.amount.min(self.rate * u128::from(self.last_bit.saturating_sub(time).0));
        after(period.start) - after(period.end)
    }
}

#[inline(always)]
pub fn amount(bytes: u64) -> u128 {
    u128::from(bytes) * u128::from(BIT_PICOSECONDS_PER_BYTE)
}

/// The share that an `amount` is of what links of this `capacity`, in bits a second, carry in `time`; or zero, in no time.
pub fn load(amount: u128, capacity: u128, time: Time) -> f64 {
    if time == Time::ZERO { 0.0 } else { amount as f64 / capacity.saturating_mul(time.0.into()) as f64 }
}
