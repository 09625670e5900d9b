//! Checks that an event comes back from each form in which it may travel.

use std::hash::{DefaultHasher, Hash, Hasher};

use warpsim_model::kernel::{Arrival, Envelope, Narrow, Refund};
use warpsim_model::{Event, Impossible, Packed, ensure, impossible};

use crate::panics::hook;

/// The event as it arrives after every kind of trip: checkpoints hold it as serde has it, batches hold it packed, and
/// a quantum holds it as an alarm or a credit.
pub(super) fn travel<E: Event>(event: E) -> Result<E, Impossible> {
    let serialised = postcard::to_stdvec(&event).and_then(|bytes| postcard::from_bytes(&bytes));
    let event = comes_back(event, "serialised", serialised.ok())?;
    let unpack = |packed: Packed| {
        ensure!(packed.form < Packed::FORMS, "{event:?} is packed with a form that is too large");
        comes_back(event, "packed", hook("`unpack`", || E::unpack(&packed)))
    };
    let event = hook("`pack`", || event.pack()).map_or(Ok(event), unpack)?;
    if let Some(number) = event.as_alarm() {
        ensure!(!event.is_maintenance(), "{event:?} is a maintenance event, and so it can't be an alarm");
        comes_back(event, "made an alarm", E::from_alarm(number))?;
    }
    let Some(credit) = event.as_credit() else { return Ok(event) };
    if event.is_maintenance() {
        return Err(impossible!("{event:?} is a maintenance event, and so it can't be a credit"));
    }
    comes_back(event, "made a credit", E::from_credit(credit))
}

/// Checks an event that has been sent. A calendar holds a packet as its header.
pub(super) fn check_send<E: Event>(sent: &Envelope<E>) -> Result<(), Impossible> {
    let event = travel(sent.event)?;
    let is_narrow = Arrival::of(sent).is_some() || Refund::of(sent).is_some();
    ensure!(
        !sent.key.is_on_link() || is_narrow && !event.is_maintenance(),
        "{event:?} was sent over wires, so it must be a real event, which `as_packet` or `as_credit` turns back"
    );
    let narrow = |arrival: Arrival| comes_back(event, "made a packet", Some(arrival.event())).map(drop);
    Arrival::of(sent).map_or(Ok(()), narrow)
}

fn comes_back<E: Event>(event: E, how: &str, back: Option<E>) -> Result<E, Impossible> {
    back.filter(|back| fingerprint(back) == fingerprint(&event))
        .ok_or_else(|| impossible!("{event:?} does not come back: it was {how}, and read as {back:?}"))
}

/// A hash of all that an engine can see of an event. Its own `Hash` may leave parts out.
pub(super) fn fingerprint<E: Event>(event: &E) -> u64 {
    let mut hasher = DefaultHasher::new();
    (event, event.is_maintenance(), event.as_credit(), postcard::to_stdvec(event).ok()).hash(&mut hasher);
    hasher.finish()
}
