//! The loop that takes a network's traffic from its start to its end.

use smallvec::SmallVec;
use warpsim_model::{Impossible, Time, Warning, impossible};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::state::AnyState;
use warpsim_network::fluid::View;

use crate::event::{Cargo, Event};
use crate::host::FlowHost;
use crate::world::{Progress, World};

/// An endpoint's part in each of the traffic entries that it has one in, in their order.
type Roles = SmallVec<[(EntryId, AnyState); 1]>;

/// How a run has ended.
pub struct Ending {
    pub entries: Vec<Progress>,
    /// Whether anything waits for ever.
    pub hangs: bool,
    pub warnings: Vec<Warning>,
}

pub fn run(view: View) -> Result<Ending, Impossible> {
    let mut world = World::new(view);
    let roles = Vec::from_iter((0..world.endpoints.len() as u32).map(|at| start(at, &mut world)));
    let mut run = Run { world, roles };
    run.go()?;
    let Run { mut world, roles } = run;
    let mut hangs = world.medium.outlasts_time || !world.solver.is_idle();
    for (entry, role) in roles.iter().flatten() {
        let pattern = &view.traffic[entry.index()];
        hangs |= pattern.is_waiting(role);
        pattern.finish(role, &mut world.entries[entry.index()].tally);
    }
    Ok(Ending {
        warnings: world.medium.doubts.warnings(world.medium.now, view),
        entries: world.entries,
        hangs,
    })
}

fn start(at: u32, world: &mut World) -> Roles {
    let (view, me) = (world.medium.view, world.endpoints[at as usize].id);
    let start_entry = |entry: EntryId| {
        let random =
            |world: &mut World, random| std::mem::replace(&mut world.endpoints[at as usize].random, random);
        let put_aside = view.own_random(entry, me).map(|own| random(world, own));
        let (waits, pause) = view.awaited(entry, me);
        let pause = if waits { Time::MAX } else { pause };
        let role = view.traffic[entry.index()].start(&mut FlowHost { world, at, entry, pause });
        put_aside.map(|own| random(world, own));
        Some((entry, role?))
    };
    (0..view.traffic.len() as u16).map(EntryId).filter_map(start_entry).collect()
}

struct Run<'a> {
    world: World<'a>,
    /// By endpoint.
    roles: Vec<Roles>,
}

impl<'a> Run<'a> {
    fn go(&mut self) -> Result<(), Impossible> {
        let (mut changes, mut ended, mut events) =
            (self.world.changes().into_iter().peekable(), Vec::new(), Vec::new());
        loop {
            let world = &mut self.world;
            let next = world.medium.calendar.next_time().min(world.solver.next_time());
            // Only flows that are held up can be waiting for a change.
            if next == Time::MAX && (world.solver.is_idle() || changes.peek().is_none()) {
                return Ok(());
            }
            if let Some(change) = changes.next_if(|&change| change <= next) {
                world.medium.now = change;
                world.on_change_of_links();
                continue;
            }
            world.medium.now = next;
            world.solver.take_ended(next, &mut ended);
            ended.drain(..).for_each(|flow| world.end_flow(flow));
            world.medium.calendar.take(next, &mut events);
            for &event in &events {
                self.handle(event)?;
            }
            self.world.solver.solve_if_due(next);
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), Impossible> {
        let (view, world) = (self.world.medium.view, &mut self.world);
        let traffic = view.traffic;
        match event {
            Event::Timer { at, entry, tag } => {
                let (role, mut host) = self.role(at, entry)?;
                traffic[entry.index()].on_timer(role, tag, &mut host)?;
            }
            Event::Ready(id) => world.line_up(world.messages.line(id, &world.medium), Cargo::Message(id)),
            Event::Arrived(id) => {
                let Some(message) = world.messages.on_arrival(id, &mut world.medium) else { return Ok(()) };
                world.entries[message.entry.index()].last_delivery = world.medium.now;
                let pattern = &traffic[message.entry.index()];
                if pattern.reacts() {
                    let (role, mut host) = self.role(view.position(message.destination), message.entry)?;
                    pattern.on_message(role, message.source, message.tag, &mut host)?;
                }
            }
            Event::Acknowledged { at, sequence } => {
                for nth in 0..self.roles[at as usize].len() {
                    let entry = self.roles[at as usize][nth].0;
                    let (role, mut host) = self.role(at, entry)?;
                    traffic[entry.index()].on_acknowledged(role, sequence, &mut host)?;
                }
            }
            Event::Stage(id) => {
                let Some(ended) = world.gatherings.take_if_ended(id, &mut world.medium) else {
                    let line = world.gatherings.begin_stage(id, &mut world.medium);
                    world.line_up(line, Cargo::Gathering(id));
                    return Ok(());
                };
                world.entries[ended.entry.index()].last_delivery = world.medium.now;
                let pattern = &traffic[ended.entry.index()];
                for (at, tag) in ended.members {
                    let (role, mut host) = self.role(at, ended.entry)?;
                    match ended.source {
                        Some(source) => pattern.on_message(role, source, tag, &mut host)?,
                        None => pattern.on_timer(role, tag, &mut host)?,
                    }
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn role(&mut self, at: u32, entry: EntryId) -> Result<(&mut AnyState, FlowHost<'a, '_>), Impossible> {
        let roles = &mut self.roles[at as usize];
        let place = roles.binary_search_by_key(&entry, |&(entry, _)| entry);
        let place = place.map_err(|_| impossible!("an endpoint has no part in {entry:?}"))?;
        Ok((&mut roles[place].1, FlowHost { world: &mut self.world, at, entry, pause: Time::ZERO }))
    }
}
