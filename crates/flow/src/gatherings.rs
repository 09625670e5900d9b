//! Collectives that are taken whole, and teams' convoys. One begins when its last rank has come, goes through its
//! [plan](crate::plan), and ends for all its ranks at once.

use std::rc::Rc;

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;
use warpsim_model::Time;
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_workload::traffic::collectives::outline::{Gathering, Meeting};

use crate::demand::Demand;
use crate::event::Event;
use crate::fabric::Fabric;
use crate::lines::Line;
use crate::medium::Medium;
use crate::plan::{Plan, Planner, StagePlan};
use crate::solver::rounded;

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
    open: HashMap<Key, usize>,
    latest: Option<(Key, usize)>,
    plans: HashMap<(EntryId, Gathering), Rc<Plan>>,
    loads_kept: usize,
    planner: Planner,
}

impl Gatherings {
    pub fn new(fabric: &Fabric) -> Self {
        let (all, open, latest, plans, loads_kept) = Default::default();
        Self { all, open, latest, plans, loads_kept, planner: Planner::new(fabric) }
    }

    #[inline]
    pub fn join(
        &mut self,
        entry: EntryId,
        gathering: &Gathering,
        meeting: Meeting,
        member: Member,
        medium: &mut Medium,
    ) {
        let key = (entry, meeting.key);
        let id = match self.latest {
            Some((latest, id)) if latest == key => id,
            latest => {
                self.open.extend(latest);
                let id = self
                    .open
                    .remove(&key)
                    .unwrap_or_else(|| self.all.insert(Gathered::new(entry, *gathering, None)));
                self.latest.insert((key, id)).1
            }
        };
        let members = &mut self.all[id].members;
        members.push(member);
        if members.len() == meeting.ranks as usize {
            self.latest = None;
            self.begin(id, medium);
        }
    }

    pub fn send_convoy(
        &mut self,
        entry: EntryId,
        convoy: &Gathering,
        source: EndpointId,
        receiver: Member,
        medium: &mut Medium,
    ) {
        let id = self.all.insert(Gathered::new(entry, *convoy, Some(source)));
        self.all[id].members.push(receiver);
        self.begin(id, medium);
    }

    fn begin(&mut self, id: usize, medium: &mut Medium) {
        let lead = self.plan(id, medium).lead;
        medium.schedule(lead, Event::Stage(id));
    }

    fn plan(&mut self, id: usize, medium: &mut Medium) -> &Plan {
        let Gathered { entry, gathering, ref mut plan, .. } = self.all[id];
        plan.get_or_insert_with(|| {
            if self.loads_kept > MOST_KEPT {
                (self.plans, self.loads_kept) = Default::default();
            }
            let work_out = || {
                let Medium { view, now, .. } = *medium;
                let outline = view.traffic[entry.index()].outline(gathering, view.servers);
                let outline = outline.expect("a pattern can outline what it has handed over");
                let plan = self.planner.plan(&*outline, entry, now, view, &mut medium.fabric);
                self.loads_kept +=
                    plan.stages.iter().map(|it| STAGE_OVERHEAD + it.demand.loads.len()).sum::<usize>();
                Rc::new(plan)
            };
            self.plans.entry((entry, gathering)).or_insert_with(work_out).clone()
        })
    }

    pub fn forget_plans(&mut self) {
        (self.plans, self.loads_kept) = Default::default();
        self.all.iter_mut().for_each(|(_, gathered)| gathered.plan = None);
    }

    /// Returns a gathering that has had all its stages.
    pub fn take_if_ended(&mut self, id: usize, medium: &mut Medium) -> Option<Gathered> {
        (self.plan(id, medium).stages.len() == self.all[id].stage).then(|| self.all.remove(id))
    }

    /// Begins its next stage, and returns that one's line.
    pub fn begin_stage(&mut self, id: usize, medium: &mut Medium) -> Option<Line> {
        let stage = self.all[id].stage;
        let StagePlan { travel, line, .. } = self.plan(id, medium).stages[stage];
        medium.doubts.note_travel(travel);
        let own = &mut self.all[id];
        (own.since, own.line) = (medium.now, line);
        line
    }

    pub fn demand(&mut self, id: usize, medium: &mut Medium) -> Rc<Demand> {
        let stage = self.all[id].stage;
        self.plan(id, medium).stages[stage].demand.clone()
    }

    /// Its stage has left its line, which this returns. What it has lost is sent again by its `end`.
    pub fn on_sent(&mut self, id: usize, end: Time, medium: &mut Medium) -> Option<Line> {
        let (own, now) = (&mut self.all[id], medium.now);
        let Gathered { stage, since, line, .. } = *own;
        own.stage += 1;
        let plan = self.plan(id, medium);
        let end =
            end.saturating_add(plan.stages[stage].tail).max(since.saturating_add(plan.stages[stage].least));
        let pause = if stage + 1 < plan.stages.len() { plan.hop } else { Time::ZERO };
        medium.schedule(rounded(end.saturating_add(pause), since).saturating_sub(now), Event::Stage(id));
        line
    }
}
