//! `[[circuits]]`, as a timetable of when each of their links is dark. `journal/circuits.md` has the reasons.
//!
//! A dark link loses what is sent on it, as one that is down does. But routers know the timetable, and avoid it in good time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use warpsim_model::{Context, Invalid, LpId, Model, Time};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::scenario::keys::{Keys, LONGEST_DELAY};
use warpsim_net_base::spans::is_within;
use warpsim_net_topology::layout::placement::Placement;
use warpsim_net_topology::topology::{Topology, cables};

use crate::scenario::Circuit;
use crate::wire::any_packet::AnyPacket;
use crate::wire::event::{Event, Fault};

type End = (LpId, PortId);

#[derive(Default)]
pub struct Circuits {
    ends: BTreeMap<End, Darkness>,
    reconfigurations: Vec<Range<Time>>,
}

/// Of one end of a link.
struct Darkness {
    router: RouterId,
    dark: Vec<Range<Time>>,
    /// Those times, and the drains before them.
    avoided: Vec<Range<Time>>,
}

impl Darkness {
    /// It is dark until a circuit lights it.
    fn new(router: RouterId) -> Self {
        let always = || Vec::from([Time::ZERO..Time::MAX; 1]);
        Self { router, dark: always(), avoided: always() }
    }

    fn begin(&mut self, at: Time, drain: Time) {
        for (spans, start) in [(&mut self.dark, at), (&mut self.avoided, at.saturating_sub(drain))] {
            spans.truncate(spans.partition_point(|span| span.start < start));
            let start = spans.pop_if(|last| last.end >= start).map_or(start, |last| last.start);
            spans.push(start..Time::MAX);
        }
    }

    fn end(&mut self, at: Time) {
        for spans in [&mut self.dark, &mut self.avoided] {
            let ended = spans.pop().map(|last| last.start..at);
            spans.extend(ended.filter(|span| !span.is_empty()));
        }
    }
}

impl Circuits {
    pub fn new(given: &[Circuit], topology: &dyn Topology, placement: &Placement) -> Result<Self, Invalid> {
        let (mut ends, mut lit, mut settled_at) = (BTreeMap::new(), BTreeSet::new(), Time::ZERO);
        let mut reconfigurations = Vec::new();
        let mut entries = Vec::from_iter(given.iter().enumerate());
        entries.sort_by_key(|(_, circuit)| circuit.at);
        for (number, circuit) in entries {
            let path = format!("circuits.{number}");
            let keys = Keys(&path);
            let at = keys.within(
                "at",
                circuit.at.unwrap_or_default(),
                Time::ZERO..=Time::MAX - LONGEST_DELAY * 2,
            )?;
            if at < settled_at {
                let problem = format!("at {at} the circuits before it are only just being set up");
                return Err(keys.invalid(
                    "at",
                    problem,
                    "make it later, or list all the links of one time in one `connect`",
                ));
            }
            let lit_at = at + keys.delay("reconfiguration", circuit.reconfiguration.unwrap_or_default())?;
            // A packet that is routed at the very instant must avoid the link too.
            let drain = keys.delay("drain", circuit.drain.unwrap_or_default())?.max(Time(1));
            let wanted = connected(circuit, keys, topology, placement)?;
            for end @ &(router, port) in lit.symmetric_difference(&wanted) {
                let darkness =
                    ends.entry((placement.router_lp(router), port)).or_insert_with(|| Darkness::new(router));
                if wanted.contains(end) { darkness.end(lit_at) } else { darkness.begin(at, drain) }
            }
            reconfigurations.push(at..lit_at);
            (lit, settled_at) = (wanted, lit_at + Time(1));
        }
        Ok(Self { ends, reconfigurations })
    }

    /// Has the router that is starting look at its ports whenever it is to avoid others.
    pub fn plan<P: AnyPacket>(&self, cx: &mut Context<impl Model<Event = Event<P>>>) {
        let own = self.ends.range((cx.me(), PortId(0))..=(cx.me(), PortId(u16::MAX)));
        let times = BTreeSet::from_iter(
            own.flat_map(|(_, end)| &end.avoided).flat_map(|span| [span.start, span.end]),
        );
        for &time in times.range(Time(1)..Time::MAX) {
            cx.schedule(time, Event::Fault(Fault::Reconfiguration));
        }
    }

    pub fn are_none(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn has(&self, end: End) -> bool {
        self.ends.contains_key(&end)
    }

    pub fn is_dark(&self, end: End, time: Time) -> bool {
        self.ends.get(&end).is_some_and(|end| is_within(&end.dark, time))
    }

    /// For what begins at `start`: that time, unless a reconfiguration is under way, and then the end of each.
    pub fn settled_times(&self, start: Time) -> impl Iterator<Item = Time> {
        let later = self.reconfigurations.iter().filter(move |it| it.end > start);
        let is_settled = later.clone().next().is_none_or(|next| next.start > start);
        is_settled.then_some(start).into_iter().chain(later.map(|it| it.end))
    }

    /// When each end next goes dark from a `time` on, if it ever does. That is zero if it is dark then.
    pub fn lit_until(&self, time: Time) -> BTreeMap<(RouterId, PortId), Time> {
        let next = |(&(_, port), end): (&End, &Darkness)| {
            let dark = end.dark.get(end.dark.partition_point(|dark| dark.end <= time))?;
            Some(((end.router, port), if dark.start > time { dark.start } else { Time::ZERO }))
        };
        self.ends.iter().filter_map(next).collect()
    }

    pub fn is_avoided(&self, end: End, time: Time) -> bool {
        self.ends.get(&end).is_some_and(|end| is_within(&end.avoided, time))
    }

    /// Each end of each link, and when it is dark.
    pub fn darkness(&self) -> impl Iterator<Item = (LpId, PortId, &[Range<Time>])> {
        self.ends.iter().map(|(&(lp, port), end)| (lp, port, &end.dark[..]))
    }

    /// Adds to the times at which routers hold each port to be `dead`.
    pub fn foresee(&self, dead: &mut BTreeMap<(RouterId, PortId), Vec<Range<Time>>>) {
        for (&(_, port), end) in &self.ends {
            dead.entry((end.router, port)).or_default().extend_from_slice(&end.avoided);
        }
    }
}

/// Both ends of each link that it lights.
fn connected(
    circuit: &Circuit,
    keys: Keys,
    topology: &dyn Topology,
    placement: &Placement,
) -> Result<BTreeSet<(RouterId, PortId)>, Invalid> {
    let mut ends = BTreeSet::new();
    for (number, pair) in circuit.connect.iter().enumerate() {
        let blame = |problem: String, fix: String| keys.invalid(&format!("connect.{number}"), problem, fix);
        if pair.len() != 2 {
            return Err(blame("a link has two ends".into(), "give `connect = [[a, b], [c, d]]`".into()));
        }
        let (router, ports) = cables::between((pair, None), keys, topology, &placement.names)
            .map_err(|it| blame(it.problem, it.fix))?;
        for port in ports {
            ends.extend(topology.wire(router, port).map(|wire| (wire.router, wire.port)));
            ends.insert((router, port));
        }
    }
    Ok(ends)
}
