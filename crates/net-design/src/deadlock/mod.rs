//! Whether a design can deadlock, whatever its traffic.
//!
//! A packet in one buffer may wait for room in the next on its path. If these *dependencies* form no cycle, packets can't
//! either (Dally and Seitz). Under PFC a buffer is one class of an input, so the same graph serves, with one channel.
//!
//! The built-in topologies' classes of virtual channel are made to leave no cycle. So a design that has a channel for each
//! class needs no graph to be run, and `warpsim check` builds its graph only if that is quick.

pub mod buffer;
mod dependencies;
mod detours;
mod outages;
mod paths;
mod ports;
mod search;
mod ways;

use serde_json::json;
use warpsim_model::{Inputs, Invalid, Summary};
use warpsim_net_base::ids::Channel;
use warpsim_net_base::priority::Priority;
use warpsim_net_topology::routing::FOR_DETOURS;

use self::buffer::Buffer;
use self::outages::Outages;
use self::ports::Ports;
use self::search::{Finding, MOST_STEPS, Search};
use crate::deadlock_verdict::Verdict;
use crate::network::Network;

const MAY_DEADLOCK: &str = "may_deadlock";
const IN_A_CYCLE: &str = "buffers can wait for each other in a cycle, which `warpsim check` lists";
const DROPS: &str = "its switches drop what they have no room for";
const NO_CYCLE: &str = "its channel dependencies have no cycle";
const HAS_CLASSES: &str = "it has a channel for each class that its routing takes in turn";
const TOO_LARGE: &str = "its graph of channel dependencies is too large to search";
const OWN_RULE: &str =
    "the paths that its rule may choose among have a cycle, and only the rule knows which it takes";
const DETOURS_UNDER_PFC: &str = "detours share each link's one buffer, and can close a cycle if several links are down, or if one \
    comes back and packets turn round: try one failure without `repair_at`, switches without PFC, or credit routers";
const MANY_CHANGES: &str = "that takes a packet which so many changes turn round that it runs out of channels, and a run \
    warns of `too_few_channels` if any does";

impl Network {
    /// Warns of a design that is not known to be free of deadlock. The search may take seconds, so a copy of a design that was
    /// validated elsewhere goes by that warning.
    pub fn judge_deadlock(&mut self, inputs: &mut dyn Inputs) {
        let mut finding = inputs.earlier_warning(MAY_DEADLOCK).map(String::from);
        if !inputs.was_validated() && !self.is_plainly_free() {
            let verdict = self.deadlock_verdict();
            finding = match &verdict {
                Verdict::Free(_) => None,
                Verdict::Cycle(cycle) => Some(format!("{} {IN_A_CYCLE}", cycle.len())),
                Verdict::Unknown(reason) => Some((*reason).to_owned()),
            };
            finding.iter().for_each(|finding| inputs.warn_as(MAY_DEADLOCK, self.blame_deadlock(finding)));
            self.deadlock.verdict = Some(verdict);
        }
        self.deadlock.is_free = finding.map_or(Some(true), |text| text.contains(IN_A_CYCLE).then_some(false));
    }

    /// The verdict for the result of a run whose detours have needed so many virtual channels.
    pub fn is_deadlock_free(&self, channels_needed: u16) -> Option<bool> {
        // A search allows for classes that share a channel.
        let rests_on_classes = self.is_plainly_free() && !self.drops_packets();
        self.deadlock
            .is_free
            .filter(|_| !rests_on_classes || self.routing.channels.warning(channels_needed).is_none())
    }

    /// What `warpsim check` says.
    pub fn deadlock_summary(&self) -> Summary {
        let (is_free, cycle, mut text) = match self
            .deadlock
            .verdict
            .clone()
            .unwrap_or_else(|| self.deadlock_verdict())
        {
            Verdict::Free(reason) => (Some(true), Vec::new(), format!("free of deadlock: {reason}")),
            Verdict::Unknown(reason) => (None, Vec::new(), format!("not proved free of deadlock: {reason}")),
            Verdict::Cycle(cycle) => {
                let text = "MAY DEADLOCK: each of these buffers can wait for room in the next, and the last for the first";
                (Some(false), cycle, text.to_owned())
            }
        };
        text.extend(cycle.iter().map(|buffer| format!("\n  {buffer}")));
        let json = [("deadlock_free", json!(is_free)), ("dependency_cycle", json!(cycle))];
        Summary { json: json.map(|(key, value)| (key.to_owned(), value)).into_iter().collect(), text }
    }

    /// Whether a run needs no search. By default its detours get as many channels as they take, and it warns if they run out.
    /// But each change of the links can begin a new detour, so very many could use up all that a router can have.
    fn is_plainly_free(&self) -> bool {
        let wanted = self.routing.detours.periods() * usize::from(FOR_DETOURS);
        let has_room = self.routing.detours.are_none()
            || self.ethernet.is_none()
                && !self.routing.channels.is_given
                && self.spare_channels() >= Some(wanted);
        self.drops_packets()
            || self.deadlock.is_topology_built_in && self.spare_channels().is_some() && has_room
    }

    fn drops_packets(&self) -> bool {
        self.ethernet.as_ref().is_some_and(|fabric| !fabric.switch.is_lossless())
    }

    /// So many of the lowest classes have a channel to themselves, but for the last, which all higher ones share.
    fn distinct_classes(&self) -> usize {
        if self.ethernet.is_some() { 1 } else { self.routing.channels.distinct_classes() }
    }

    /// How many classes of detours can have a channel each, if all other classes have one.
    fn spare_channels(&self) -> Option<usize> {
        // Classes stop rising at the highest number.
        let classes = Some(self.routing.channels.classes).filter(|&classes| classes < u8::MAX)?;
        self.distinct_classes().checked_sub(classes.into())
    }

    fn deadlock_verdict(&self) -> Verdict {
        if self.drops_packets() {
            return Verdict::Free(DROPS);
        }
        let ports = Ports::new(&*self.topology);
        let outages = Outages::new(&self.routing.detours, &ports);
        let has_classes = self.spare_channels().is_some_and(|spare| outages.need_at_most(spare, &ports));
        if has_classes && ports.count() as u64 * ports.routers().len() as u64 > MOST_STEPS {
            return Verdict::Free(HAS_CLASSES);
        }
        // Detours that have their own channels only ever go up to those, so they are in no cycle.
        let (channels, outages) = match has_classes {
            true => (self.routing.channels.classes.into(), Outages::default()),
            false if outages.are_none() => {
                (self.distinct_classes().min(self.routing.channels.classes.into()), outages)
            }
            false => (self.distinct_classes(), outages),
        };
        match Search::new(self, &ports, &outages, channels).map_or(Err(Finding::TooLarge), Search::run) {
            Ok(()) => Verdict::Free(NO_CYCLE),
            Err(Finding::Cycle(cycle)) if self.deadlock.is_rule_built_in => {
                Verdict::Cycle(cycle.into_iter().map(|buffer| self.name_in_cycle(buffer)).collect())
            }
            Err(Finding::Cycle(_)) => Verdict::Unknown(OWN_RULE),
            Err(Finding::TooLarge) if has_classes || self.is_plainly_free() => Verdict::Free(HAS_CLASSES),
            Err(Finding::TooLarge) => Verdict::Unknown(TOO_LARGE),
        }
    }

    /// The graph has a buffer for each class of routing, which stands for those of all priorities and all copies.
    fn name_in_cycle(&self, buffer: Buffer) -> String {
        let channel = match self.ethernet {
            Some(_) => Channel(self.classes.first().copied().unwrap_or(0)),
            None => self.priorities.copy_of(self.routing.channels.first_of(buffer.channel.0), Priority(0)),
        };
        Buffer { channel, ..buffer }.name(self)
    }

    fn blame_deadlock(&self, finding: &str) -> Invalid {
        let (rule, channels) = (self.routing.name, &self.routing.channels);
        let (key, with, fix) = match self.spare_channels() {
            None if self.ethernet.is_some() => (
                "router.pfc",
                "under PFC".into(),
                "use paths that only go up and then down, or credit routers".into(),
            ),
            Some(_) if self.ethernet.is_some() => {
                ("router.pfc", "under PFC".into(), DETOURS_UNDER_PFC.into())
            }
            None if channels.is_given && channels.classes < u8::MAX => {
                let fix = format!("use {}, or leave the key out", channels.by_default);
                ("router.virtual_channels", format!("with {}", channels.count), fix)
            }
            Some(_) if channels.is_given && !self.routing.detours.are_none() => (
                "router.virtual_channels",
                format!("with {}", channels.count),
                "use more, or leave the key out".into(),
            ),
            Some(_) if self.deadlock.is_topology_built_in && !self.routing.detours.are_none() => (
                if self.circuits.are_none() { "faults" } else { "circuits" },
                format!("with {} changes of the live links", self.routing.detours.periods()),
                MANY_CHANGES.into(),
            ),
            _ => (
                "topology.kind",
                "on this topology".into(),
                "its classes of virtual channel do not suffice".into(),
            ),
        };
        let has_detours = self.spare_channels().is_some() && !self.routing.detours.are_none();
        let detours = if has_detours { " and its detours" } else { "" };
        Invalid::new(key, format!("{with}, {rule} routing{detours} may deadlock: {finding}"), fix)
    }
}
