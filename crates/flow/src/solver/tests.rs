use warpsim_model::Random;

use super::*;

const RESOURCES: u32 = 12;

fn random_demand(random: &mut Random) -> Rc<Demand> {
    // Resources come in pairs that have the same users, so that some can be pruned.
    let first = random.below(6) as u32;
    let pairs = Vec::from_iter((0..=random.below(3) as u32).map(|nth| (first + 5 * nth) % 6));
    let loads =
        pairs.iter().flat_map(|pair| [2 * pair, 2 * pair + 1]).map(|it| (it, 1.0 + random.below(2) as f32));
    let loads = loads.collect();
    Demand::new(loads, 1e6, 0.1 + random.below(8) as f64 / 4.0, random.below(4) as u8 / 3)
}

/// A flow is max-min fair if it has its most, or if a resource is full on which no flow of its class has more, without those of
/// lower classes. It returns how many lack their most.
fn assert_fair(solver: &Solver<()>) -> usize {
    let flows = Vec::from_iter(solver.ids().into_iter().map(|id| &solver.flows[id]));
    let users = |resource: u32| {
        let load = move |flow: &Flow<()>| {
            flow.demand.loads.iter().find(|it| it.0 == resource).map(|it| f64::from(it.1))
        };
        flows.iter().filter_map(move |&flow| Some((flow, load(flow)?)))
    };
    let fullness = |resource: u32, class: u8| {
        let rates = users(resource)
            .filter(|(flow, _)| flow.demand.class >= class)
            .map(|(flow, load)| flow.rate * load);
        rates.sum::<f64>() / solver.resources[resource as usize].capacity
    };
    assert!((0..RESOURCES).all(|resource| fullness(resource, 0) < 1.001));
    let limited = flows.iter().filter(|flow| flow.rate < 0.999 * flow.demand.most).inspect(|flow| {
        let class = flow.demand.class;
        let is_bottleneck = |&(resource, _): &Load| {
            let mut rivals = users(resource).filter(|(other, _)| other.demand.class == class);
            fullness(resource, class) > 0.999 && rivals.all(|(other, _)| other.rate < flow.rate + 0.001)
        };
        assert!(flow.demand.loads.iter().any(is_bottleneck));
    });
    limited.count()
}

#[test]
fn rates_are_max_min_fair_as_flows_come_and_go_and_capacities_change() {
    let (random, mut ended, mut limited, mut pruned) = (&mut Random::new(1, 0), Vec::new(), 0, 0);
    let (mut solver, mut now) = (Solver::new(&[3.0; RESOURCES as usize]), Time::ZERO);
    let mut demands = [(); 6].map(|()| random_demand(random));
    for _ in 0..30_000 {
        now = solver.next_time().min(now + Time(random.below(1_500_000)));
        solver.take_ended(now, &mut ended);
        match random.below(2000) {
            0 => demands[random.below(6) as usize] = random_demand(random),
            1 => {
                solver.set_capacity(random.below(RESOURCES.into()) as u32, 1.0 + random.below(4) as f64, now)
            }
            _ => {}
        }
        if solver.ids().len() < 8 {
            solver.start(demands[random.below(6) as usize].clone(), 1.0, (), now);
        }
        solver.due = now;
        solver.solve_if_due(now);
        limited += assert_fair(&solver);
        let is_pruned = |id: usize| solver.flows[id].loads.len() < solver.flows[id].demand.loads.len();
        pruned += usize::from(solver.ids().into_iter().any(is_pruned));
    }
    assert!(ended.len() > 5000 && limited > 50_000 && pruned > 5000, "{} {limited} {pruned}", ended.len());
}
