//! What-ifs: from when the runs of two scenarios can differ. `docs/what-if.md` gives the rules.
//!
//! Only the faults, the traffic entries, the measuring window, the expectations and the costs may change. Any other key acts
//! from time zero, and so does any key that is added later, until it is dealt with here.

use std::collections::BTreeSet;

use warpsim_model::{Change, Divergence, LpId, Time};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;

use crate::any_device::AnyDevice;
use crate::link_layer::link_end::Booking;

/// The differences between an old network and a new one.
pub struct Differences<'a> {
    old: &'a Network,
    new: &'a Network,
    /// For each traffic entry that either has.
    entries: Vec<EntryChange>,
    /// When the measuring windows first differ.
    window: Time,
    /// A frame that leaves for a sliced switch after this time may be routed there by other faults.
    foresight: Time,
    /// The LPs that the change may affect, unless it may affect any.
    affected: Option<BTreeSet<LpId>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EntryChange {
    None,
    /// It only goes on for more or less time.
    Length,
    /// It is added, removed or otherwise changed, which must be before it begins.
    Whole,
}

impl<'a> Differences<'a> {
    pub fn new(old: &'a Network, new: &'a Network, keys: &[String]) -> Result<Self, Divergence> {
        // An entry whose keys are the same may have drawn other endpoints, or got other trees, to avoid one that has changed.
        let has_moved = |entry| {
            old.traffic_scopes.get(entry) != new.traffic_scopes.get(entry)
                || old.forest.of_entry(entry).ne(new.forest.of_entry(entry))
        };
        let entries = (0..old.traffic.len().max(new.traffic.len()))
            .map(|entry| if has_moved(entry) { EntryChange::Whole } else { EntryChange::None });
        let mut entries = Vec::from_iter(entries);
        for key in keys {
            match Vec::from_iter(key.split('.'))[..] {
                ["faults" | "expect" | "cost", ..] | ["output", "measure", ..] | ["traffic", _, "name"] => {}
                ["traffic", entry, own_key, ..] if let Ok(entry) = entry.parse::<usize>() => {
                    let is_length = |network: &Network| {
                        let length = network.traffic.get(entry).and_then(|pattern| pattern.length());
                        length.is_some_and(|length| length.key == own_key)
                    };
                    let change = if is_length(old) && is_length(new) {
                        EntryChange::Length
                    } else {
                        EntryChange::Whole
                    };
                    entries[entry] = entries[entry].max(change);
                }
                _ => return Err(Divergence::at_zero(key)),
            }
        }
        let at_zero = |reason: &str| Err(Divergence { time: Time::ZERO, reason: reason.into() });
        if BTreeSet::from_iter(&old.classes) != BTreeSet::from_iter(&new.classes) {
            return at_zero("other priority classes are in use, which changes every router's queues");
        } else if entries.iter().any(|&change| change != EntryChange::None)
            && [old, new].iter().any(|it| it.traffic_scopes.iter().any(|scope| scope.after.is_some()))
        {
            return at_zero("the traffic differs, and an entry with `after` may begin at any time");
        } else if old.transport.forgets_transmissions != new.transport.forgets_transmissions {
            return at_zero("senders remember more in a run with a `duplicate-ack` than in one without");
        }
        let window = new.recording.window.first_difference(old.recording.window);
        let is_local = window == Time::MAX && entries.iter().all(|&change| change == EntryChange::None);
        let is_local = is_local && new.placement.slicing.is_none();
        let affected = is_local.then(|| old.faults.lps().chain(new.faults.lps()).collect());
        let flight = new.links.kinds().iter().map(|link| link.latency + link.delay).max();
        let foresight = match new.placement.slicing.as_ref().and(flight) {
            Some(flight) => new.faults.first_difference(&old.faults).saturating_sub(flight),
            None => Time::MAX,
        };
        Ok(Self { old, new, entries, window, foresight, affected })
    }

    /// When an entry begins in either design.
    fn start_of(&self, entry: usize) -> Time {
        let starts = [self.old, self.new]
            .map(|network| network.traffic_scopes.get(entry).map_or(Time::MAX, |it| it.start));
        starts[0].min(starts[1])
    }

    /// A port books its link ahead, and has then settled whether those packets are lost, whether they are measured, which slice gets them,
    /// and that no reduction overtakes them.
    fn check_booking(&self, Booking { far_end, until }: Booking) -> Result<(), String> {
        let [old, new] = [self.old, self.new].map(|network| network.booking_horizon);
        match self
            .new
            .faults
            .first_difference_at(&self.old.faults, far_end)
            .min(self.window)
            .min(self.foresight)
            .min(if old == new { Time::MAX } else { old.min(new) })
        {
            change if change < until => {
                Err(format!("has already booked a link until {until}, past the change at {change}"))
            }
            _ => Ok(()),
        }
    }

    /// A message that is sure to have its scale-up ports to itself is sent whole, so both designs must be as sure.
    fn check_scale_up(&self, device: &mut impl AnyDevice) -> Result<(), String> {
        let Some((me, host)) = device.endpoint().zip(device.host()) else { return Ok(()) };
        let ([old, new], until) =
            ([self.old, self.new].map(|it| it.contention.begins_at(me)), host.scale_up_booking());
        if old != new && old.min(new) < until {
            return Err(format!(
                "has already booked its scale-up port until {until}, past the change at {}",
                old.min(new)
            ));
        }
        Ok(())
    }

    fn change_roles<D: AnyDevice>(&self, device: &mut D, mut fresh: D, time: Time) -> Result<(), String> {
        let is_replaced = |entry: EntryId| {
            self.entries[entry.index()] != EntryChange::None && time <= self.start_of(entry.index())
        };
        let (mut roles, fresh) = (device.replace_roles(Vec::new()), fresh.replace_roles(Vec::new()));
        let (replacements, kept): (Vec<_>, Vec<_>) =
            fresh.into_iter().partition(|&(entry, _)| is_replaced(entry));
        roles.retain(|&(entry, _)| !is_replaced(entry));
        if !roles.iter().map(|role| role.0).eq(kept.iter().map(|role| role.0)) {
            return Err("takes part in other traffic".into());
        }
        roles.iter_mut().try_for_each(|(entry, role)| self.change_length(*entry, role, device))?;
        roles.extend(replacements);
        roles.sort_by_key(|role| role.0);
        device.replace_roles(roles);
        Ok(())
    }

    fn change_length(
        &self,
        entry: EntryId,
        role: &mut AnyState,
        device: &impl AnyDevice,
    ) -> Result<(), String> {
        let (old, new) = (&self.old.traffic[entry.index()], &self.new.traffic[entry.index()]);
        match old
            .length()
            .zip(device.endpoint())
            .filter(|_| self.entries[entry.index()] == EntryChange::Length)
        {
            Some((old, me)) if !new.change_length(old, me, role) => {
                Err(format!("has gone too far for `traffic.{}.{}` to change", entry.0, old.key))
            }
            _ => Ok(()),
        }
    }
}

impl<D: AnyDevice> Change<D> for Differences<'_> {
    fn divergence(&self) -> Divergence {
        let Self { old, new, .. } = self;
        let from = |time: Time, what: &str| Divergence { time, reason: format!("{what} from {time} on") };
        let mut faults = from(new.faults.first_difference(&old.faults), "the faults differ");
        // A router sends its hellos a little ahead of their time.
        if let Some(hello) = new.hello.filter(|_| faults.time < Time::MAX) {
            faults.time = faults.time.saturating_sub(hello.lead);
            faults.reason += &format!(" (for hellos, {} earlier)", hello.lead);
        }
        let entries = self.entries.iter().enumerate().map(|(entry, &change)| match change {
            EntryChange::Whole => from(self.start_of(entry), &format!("`traffic.{entry}` differs")),
            _ => Divergence::NEVER,
        });
        let all = [faults, from(self.window, "the measuring window differs")].into_iter().chain(entries);
        all.min_by_key(|divergence| divergence.time).unwrap_or(Divergence::NEVER)
    }

    fn may_affect(&self, lp: LpId) -> bool {
        self.affected.as_ref().is_none_or(|affected| affected.contains(&lp))
    }

    fn advice_on_random_numbers(&self) -> Option<String> {
        let shares_numbers = |entry: usize| {
            let scopes = [self.old, self.new].map(|network| network.traffic_scopes.get(entry));
            self.entries[entry] == EntryChange::Whole && scopes.iter().flatten().any(|it| it.seed.is_none())
        };
        let entry = (0..self.entries.len()).find(|&entry| shares_numbers(entry))?;
        Some(format!(
            "`traffic.{entry}` draws from its endpoints' numbers at time zero, unless it has a `seed` of its own"
        ))
    }

    fn apply(&self, device: &mut D, fresh: D, time: Time) -> Result<(), String> {
        device.refit_ports(self.new).into_iter().try_for_each(|booking| self.check_booking(booking))?;
        self.check_scale_up(device)?;
        self.change_roles(device, fresh, time)
    }
}
