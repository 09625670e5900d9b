//! Collectives that are taken whole. One begins when its last rank has come, goes through its [plan](crate::plan), and ends for
//! all its ranks at once.

use std::rc::Rc;

use foldhash::HashMap;
use warpsim_model::Time;
use warpsim_net_base::ids::EntryId;
use warpsim_net_workload::traffic::job::outline::Gathering;

use crate::fabric::Fabric;
use crate::plan::{Plan, Planner};
use crate::slab::Slab;
use crate::solver::{Demand, rounded};
use crate::world::{Cargo, Event, World};

/// All plans are forgotten once they have so many loads, which is 256 MiB of them. Most jobs repeat a few collectives, but
/// some never do.
const MOST_KEPT: usize = 32 << 20;
/// What a stage takes besides, counted in loads.
const STAGE_OVERHEAD: usize = 32;

/// A rank's endpoint, by its position, and the timer that it waits for.
pub type Member = (u32, u32);

/// An entry, a group and a first tag.
type Key = (EntryId, [u32; 3], u32);

struct Meeting {
    entry: EntryId,
    gathering: Gathering,
    members: Vec<Member>,
    plan: Option<Rc<Plan>>,
    /// The one that is under way or next, and when it began.
    stage: usize,
    since: Time,
}

pub struct Gatherings {
    meetings: Slab<Meeting>,
    /// Those that wait for ranks. The last that a rank came to is kept apart, since its other ranks usually follow.
    open: HashMap<Key, u32>,
    latest: Option<(Key, u32)>,
    plans: HashMap<(EntryId, Gathering), Rc<Plan>>,
    loads_kept: usize,
    planner: Planner,
}

impl Gatherings {
    pub fn new(fabric: &Fabric) -> Self {
        let (meetings, open, latest, plans, loads_kept) = Default::default();
        Self { meetings, open, latest, plans, loads_kept, planner: Planner::new(fabric) }
    }
}

impl World<'_> {
    #[inline]
    pub fn join(&mut self, entry: EntryId, gathering: &Gathering, tag: u32, member: Member) {
        let (own, key, ranks) =
            (&mut self.gatherings, (entry, gathering.group(), tag), gathering.ranks() as usize);
        let id = match own.latest {
            Some((latest, id)) if latest == key => id,
            latest => {
                own.open.extend(latest);
                let id = own.open.remove(&key).unwrap_or_else(|| {
                    let (members, since) = (Vec::with_capacity(ranks), self.now);
                    own.meetings.insert(Meeting {
                        entry,
                        gathering: *gathering,
                        members,
                        plan: None,
                        stage: 0,
                        since,
                    })
                });
                own.latest.insert((key, id)).1
            }
        };
        let members = &mut own.meetings[id].members;
        members.push(member);
        if members.len() == ranks {
            own.latest = None;
            let lead = self.plan_of(id).lead;
            self.schedule(lead, Event::Stage(id));
        }
    }

    fn plan_of(&mut self, id: u32) -> &Plan {
        let own = &mut self.gatherings;
        let Meeting { entry, gathering, ref mut plan, .. } = own.meetings[id];
        plan.get_or_insert_with(|| {
            if own.loads_kept > MOST_KEPT {
                (own.plans, own.loads_kept) = Default::default();
            }
            let work_out = || {
                let outline = self.view.traffic[entry.index()].outline(gathering, self.view.servers);
                let outline = outline.expect("a pattern can outline what it has handed over");
                let plan = own.planner.plan(
                    (&*outline, gathering.ranks()),
                    entry,
                    self.now,
                    self.view,
                    &mut self.fabric,
                );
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
        own.meetings.ids().into_iter().for_each(|id| own.meetings[id].plan = None);
    }

    /// Begins a gathering's next stage. If it has none, this returns its entry and its members.
    pub fn on_stage(&mut self, id: u32) -> Option<(EntryId, Vec<Member>)> {
        let stage = self.gatherings.meetings[id].stage;
        let Some(travel) = self.plan_of(id).stages.get(stage).map(|stage| stage.travel) else {
            let Meeting { entry, members, .. } = self.gatherings.meetings.remove(id);
            self.entries[entry.index()].last_delivery = self.now;
            return Some((entry, members));
        };
        self.gatherings.meetings[id].since = self.now;
        self.doubts.note_travel(travel);
        self.start_flow(Cargo::Gathering(id), 1.0);
        None
    }

    pub fn demand_of_gathering(&mut self, id: u32) -> Rc<Demand> {
        let stage = self.gatherings.meetings[id].stage;
        self.plan_of(id).stages[stage].demand.clone()
    }

    /// The last byte of its stage has left.
    pub fn on_stage_sent(&mut self, id: u32) {
        let (meeting, now) = (&mut self.gatherings.meetings[id], self.now);
        let (stage, since) = (meeting.stage, meeting.since);
        meeting.stage += 1;
        let plan = self.plan_of(id);
        let end =
            now.saturating_add(plan.stages[stage].tail).max(since.saturating_add(plan.stages[stage].least));
        let pause = if stage + 1 < plan.stages.len() { plan.hop } else { Time::ZERO };
        self.calendar.push(rounded(end.saturating_add(pause), since).max(now), Event::Stage(id));
    }
}
