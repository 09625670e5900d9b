//! Collectives that are taken whole, and teams' convoys. One begins when its last rank has come, goes through its
//! [plan](crate::plan), and ends for all its ranks at once.

use std::rc::Rc;

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::Time;
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_workload::traffic::job::outline::{Gathering, Meeting};

use crate::fabric::Fabric;
use crate::lines::Line;
use crate::plan::{Plan, Planner};
use crate::slab::Slab;
use crate::solver::{Demand, rounded};
use crate::world::{Cargo, Event, World};

/// All plans are forgotten once they have so many loads, which is 256 MiB of them. Most jobs repeat a few collectives, but
/// some never do.
const MOST_KEPT: usize = 32 << 20;
/// What a stage takes besides, counted in loads.
const STAGE_OVERHEAD: usize = 32;

/// A rank's endpoint, by its position, and the tag that it waits for.
pub type Member = (u32, u32);

type Key = (EntryId, [u32; 4]);

pub struct Gathered {
    pub entry: EntryId,
    /// Each gets a timer, or else a message from a convoy's `source`.
    pub members: SmallVec<[Member; 2]>,
    pub source: Option<EndpointId>,
    gathering: Gathering,
    plan: Option<Rc<Plan>>,
    /// The one that is under way or next, when it began, and its line.
    stage: usize,
    since: Time,
    line: Option<Line>,
}

impl Gathered {
    fn new(entry: EntryId, gathering: Gathering, source: Option<EndpointId>) -> Self {
        let (members, plan, stage, since, line) = Default::default();
        Self { entry, members, source, gathering, plan, stage, since, line }
    }
}

pub struct Gatherings {
    all: Slab<Gathered>,
    /// Those that wait for ranks. The last that a rank came to is kept apart, since its other ranks usually follow.
    open: HashMap<Key, u32>,
    latest: Option<(Key, u32)>,
    plans: HashMap<(EntryId, Gathering), Rc<Plan>>,
    loads_kept: usize,
    planner: Planner,
}

impl Gatherings {
    pub fn new(fabric: &Fabric) -> Self {
        let (all, open, latest, plans, loads_kept) = Default::default();
        Self { all, open, latest, plans, loads_kept, planner: Planner::new(fabric) }
    }
}

impl World<'_> {
    #[inline]
    pub fn join(&mut self, entry: EntryId, gathering: &Gathering, meeting: Meeting, member: Member) {
        let (own, key) = (&mut self.gatherings, (entry, meeting.key));
        let id = match own.latest {
            Some((latest, id)) if latest == key => id,
            latest => {
                own.open.extend(latest);
                let id = own
                    .open
                    .remove(&key)
                    .unwrap_or_else(|| own.all.insert(Gathered::new(entry, *gathering, None)));
                own.latest.insert((key, id)).1
            }
        };
        let members = &mut own.all[id].members;
        members.push(member);
        if members.len() == meeting.ranks as usize {
            own.latest = None;
            let lead = self.plan_of(id).lead;
            self.schedule(lead, Event::Stage(id));
        }
    }

    pub fn send_convoy(&mut self, entry: EntryId, convoy: &Gathering, source: EndpointId, receiver: Member) {
        let id = self.gatherings.all.insert(Gathered::new(entry, *convoy, Some(source)));
        self.gatherings.all[id].members.push(receiver);
        self.on_stage(id);
    }

    fn plan_of(&mut self, id: u32) -> &Plan {
        let own = &mut self.gatherings;
        let Gathered { entry, gathering, ref mut plan, .. } = own.all[id];
        plan.get_or_insert_with(|| {
            if own.loads_kept > MOST_KEPT {
                (own.plans, own.loads_kept) = Default::default();
            }
            let work_out = || {
                let outline = self.view.traffic[entry.index()].outline(gathering, self.view.servers);
                let outline = outline.expect("a pattern can outline what it has handed over");
                let plan = own.planner.plan(&*outline, entry, self.now, self.view, &mut self.fabric);
                own.loads_kept +=
                    plan.stages.iter().map(|it| STAGE_OVERHEAD + it.demand.loads.len()).sum::<usize>();
                Rc::new(plan)
            };
            own.plans.entry((entry, gathering)).or_insert_with(work_out).clone()
        })
    }

    pub fn forget_plans(&mut self) {
        let own = &mut self.gatherings;
        (own.plans, own.loads_kept) = Default::default();
        own.all.ids().into_iter().for_each(|id| own.all[id].plan = None);
    }

    /// Begins a gathering's next stage, or returns it if it has none.
    pub fn on_stage(&mut self, id: u32) -> Option<Gathered> {
        let stage = self.gatherings.all[id].stage;
        let Some((travel, line)) = self.plan_of(id).stages.get(stage).map(|it| (it.travel, it.line)) else {
            let ended = self.gatherings.all.remove(id);
            self.entries[ended.entry.index()].last_delivery = self.now;
            return Some(ended);
        };
        let own = &mut self.gatherings.all[id];
        (own.since, own.line) = (self.now, line);
        self.doubts.note_travel(travel);
        self.line_up(line, Cargo::Gathering(id));
        None
    }

    pub fn demand_of_gathering(&mut self, id: u32) -> Rc<Demand> {
        let stage = self.gatherings.all[id].stage;
        self.plan_of(id).stages[stage].demand.clone()
    }

    /// The last byte of its stage has left.
    pub fn on_stage_sent(&mut self, id: u32) {
        let (own, now) = (&mut self.gatherings.all[id], self.now);
        let Gathered { stage, since, line, .. } = *own;
        own.stage += 1;
        self.move_up(line);
        let plan = self.plan_of(id);
        let end =
            now.saturating_add(plan.stages[stage].tail).max(since.saturating_add(plan.stages[stage].least));
        let pause = if stage + 1 < plan.stages.len() { plan.hop } else { Time::ZERO };
        self.calendar.push(rounded(end.saturating_add(pause), since).max(now), Event::Stage(id));
    }
}
