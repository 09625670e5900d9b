//! What a client does once it has missed an acknowledgement, as it does only on a wrong guess, and what that costs.
//!
//! The costs are made up, and so is the [`METER`] that shows them. A trial has its thread to itself.

use std::cell::Cell;

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::Meter;
use warpsim_model::{Context, Credit, Impossible, Portable, Random, Time, ensure};

use super::message::{Message, UNREADABLE, header};
use super::{Node, SLOT_NUMBER, Tangle, first_port};
use crate::dice::Dice;
use crate::extras::Mishap;

/// What one call takes, if it is large, and if it is slow. That is so long that the rest after it outlasts the epoch.
pub const LARGE_CALL: u64 = 4 << 10;
const SLOW_CALL: u64 = 1_000_000_000_000;
/// A storm that has had so many events would never have been stopped.
pub const ENDLESS: u64 = 1 << 18;

thread_local! {
    static BYTES: Cell<u64> = const { Cell::new(0) };
    static NANOSECONDS: Cell<u64> = const { Cell::new(0) };
}

pub const METER: Meter = Meter { bytes: || BYTES.get() as i64, time: || NANOSECONDS.get() };

/// What the mishaps of an epoch have cost.
#[derive(Default)]
pub struct Costs {
    pub slow_calls: u64,
    pub peak_bytes: u64,
    /// The most calls that one LP's state has followed from, since it lapsed.
    pub longest_storm: u64,
}

/// The state of a client that has lapsed. It holds its bytes for as long as any copy of it is loaded.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[serde(try_from = "(u64, u64, bool)")]
pub struct Lapse(u64, u64, bool);

impl TryFrom<(u64, u64, bool)> for Lapse {
    type Error = &'static str;

    fn try_from((calls, bytes, is_invalid): (u64, u64, bool)) -> Result<Self, Self::Error> {
        if is_invalid {
            return Err("no client ever lapses");
        }
        BYTES.set(BYTES.get() + bytes);
        Ok(Self(calls, bytes, false))
    }
}

impl Drop for Lapse {
    fn drop(&mut self) {
        BYTES.set(BYTES.get() - self.1);
    }
}

impl Tangle {
    pub(super) fn lapse(&self, node: &mut Node, mishap: Mishap, dice: &mut Random, cx: &mut Context<Self>) {
        self.witness().has_lapsed = true;
        let link = cx.link_to(node.server);
        let delay = self.design.delay(cx.me(), node.server, dice) + Time(1);
        match (mishap, first_port(node.me)) {
            (Mishap::Slow | Mishap::Large, _) => cx.schedule(Time(dice.below(2)), Message::Storm),
            (Mishap::Packet, Some(port)) => {
                cx.send_packet(link, port + 1, delay, &header(UNREADABLE, 0), |_| {})
            }
            (Mishap::Credit, Some(port)) => {
                cx.wires().return_credit(link, delay, Credit::truncated(port, 0, 0), SLOT_NUMBER)
            }
            (Mishap::Packet | Mishap::Credit, None) => {}
            (Mishap::Alarm, _) => cx.schedule(Time(1), Message::Alarm(UNREADABLE)),
            (Mishap::Packed, _) => cx.send(node.server, delay, Message::Request(u32::MAX)),
            (Mishap::State, _) => node.lapse = Some(Lapse(0, 0, true)),
        }
    }

    /// Each event of a storm leads to one or two more, at once or nearly so.
    pub(super) fn rage(
        &self,
        node: &mut Node,
        dice: &mut Random,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        let (Lapse(calls, bytes, _), mut witness) = (node.lapse.get_or_insert_default(), self.witness());
        let costs = &mut witness.costs;
        if self.extras.mishap == Some(Mishap::Slow) {
            NANOSECONDS.set(NANOSECONDS.get().wrapping_add(SLOW_CALL));
            costs.slow_calls += 1;
        } else {
            *bytes += LARGE_CALL;
            BYTES.set(BYTES.get() + LARGE_CALL);
            costs.peak_bytes = costs.peak_bytes.max(BYTES.get());
        }
        *calls += 1;
        costs.longest_storm = costs.longest_storm.max(*calls);
        drop(witness);
        ensure!(*calls < ENDLESS, "nothing has stopped the storm");
        let delay = Time(self.design.seed % 3 * dice.size(4) as u64);
        (0..=self.design.seed / 3 % 2).for_each(|_| cx.schedule(delay, Message::Storm));
        Ok(())
    }
}
