//! From the classes that routing asks for to the virtual channels that the routers have.

use std::ops::Range;

use warpsim_model::{Invalid, Warning, mix};

use crate::ids::Channel;
use crate::priority::Priorities;
use crate::scenario::keys::Keys;

/// The channels that are set aside for detours when a scenario with `[hello]` or circuits says how many there
/// are. That is enough for any detour of five links, and for most longer ones.
pub const FOR_DETOURS: u8 = 3;

/// What a scenario says about its virtual channels.
#[derive(Clone, Copy)]
pub struct ChannelKeys {
    /// `router.virtual_channels`
    pub virtual_channels: Option<u64>,
    /// Whether packets may have to go round links that are down.
    pub has_detours: bool,
}

pub struct Channels {
    /// How many classes the routing needs while no link is dead. Detours take those above.
    pub classes: u8,
    /// How many channels a router must be built with for each priority class: as many as the scenario gives, or
    /// else as it needs unless a detour is long.
    pub count: u8,
    /// Whether the scenario gives that count, and what it would be otherwise.
    pub is_given: bool,
    pub by_default: u8,
    /// How many channels share the flows of each of those classes.
    copies: u8,
    last: u8,
}

impl Channels {
    pub fn new(
        given: ChannelKeys,
        rule: &str,
        classes: u8,
        priorities: &Priorities,
    ) -> Result<Self, Invalid> {
        let spare = if given.has_detours { FOR_DETOURS } else { 0 };
        let with_detours = classes.saturating_add(spare);
        // Classes stop rising at the highest number, so that one never has a channel to itself.
        let (keys, last) = (Keys("router"), priorities.last_channel().0.min(u8::MAX - 1));
        let most = last + 1;
        let Some(count) = given.virtual_channels else {
            if with_detours > most {
                let problem = format!(
                    "{rule} routing needs {with_detours} for each of {} priority classes, which can have {most} each",
                    priorities.count()
                );
                return Err(keys.invalid("virtual_channels", problem, "use fewer values of `traffic.class`"));
            }
            return Ok(Self {
                classes,
                count: with_detours,
                is_given: false,
                by_default: with_detours,
                copies: 1,
                last,
            });
        };
        let count = keys.within("virtual_channels", Some(count), 1..=most.into())? as u8;
        let copies = (count.saturating_sub(spare) / classes).max(1);
        Ok(Self { classes, count, is_given: true, by_default: with_detours, copies, last: count - 1 })
    }

    /// How many classes, from 0 on, have different channels.
    pub fn distinct_classes(&self) -> usize {
        usize::from(self.last) + 1 - usize::from(self.classes) * usize::from(self.copies - 1)
    }

    /// The first of the channels that a class may take.
    #[inline(always)]
    pub fn first_of(&self, class: u8) -> Channel {
        let channel = match class.checked_sub(self.classes) {
            Some(detour) => detour.saturating_add(self.classes * self.copies),
            None => class * self.copies,
        };
        Channel(channel.min(self.last))
    }

    /// All that it may take.
    pub fn all_of(&self, class: u8) -> Range<u8> {
        let Channel(first) = self.first_of(class);
        first..first + if class < self.classes { self.copies } else { 1 }
    }

    /// Those of all classes but the detours'.
    pub fn without_detours(&self) -> Range<u8> {
        0..self.all_of(self.classes - 1).end
    }

    /// How many channels routers need for a detour to have this class to itself.
    pub fn needed_for(&self, class: u8) -> u16 {
        u16::from(class) + u16::from(self.classes) * u16::from(self.copies - 1) + 1
    }

    /// How many a router must be built with, if a run's detours have [`needed`](Self::needed_for) so many. By default they get
    /// all that they need.
    pub fn built(&self, needed: u16) -> u16 {
        needed.min(u16::from(self.last) + 1).max(self.count.into())
    }

    /// The warning for a run whose detours have needed so many.
    pub fn warning(&self, needed: u16) -> Option<Warning> {
        let (built, others) = (self.built(needed), u16::from(self.classes) * u16::from(self.copies));
        if needed <= built {
            return None;
        }
        let text = match self.classes {
            u8::MAX => format!(
                "A path had more valleys than the routers have virtual channels, which is {built}, so the design may deadlock."
            ),
            _ => format!(
                "Detours needed {} virtual channels of their own, and had {}. Their highest classes shared a channel, so the \
                 design may deadlock. Without `router.virtual_channels`, detours get as many as a router can have.",
                needed.saturating_sub(others),
                built.saturating_sub(others),
            ),
        };
        Some(Warning { code: "too_few_channels", text })
    }

    /// Whether a packet that is on no detour takes the channel that has the number of its class.
    #[inline(always)]
    pub fn are_the_classes(&self) -> bool {
        self.copies == 1 && self.classes - 1 <= self.last
    }

    /// The channel that a flow takes between two routers.
    #[inline(always)]
    pub fn of(&self, flow: impl FnOnce() -> u64, class: u8) -> Channel {
        if self.copies == 1 {
            return Channel(class.min(self.last));
        }
        std::hint::cold_path();
        let copy = if class < self.classes { mix(flow()) as u32 % u32::from(self.copies) } else { 0 };
        Channel(self.first_of(class).0 + copy as u8)
    }
}
