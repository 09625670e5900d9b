//! What holds of any fabric, on small random ones. `WARPSIM_LAW_SEEDS=1000..9000` tries other seeds.

use std::ops::RangeInclusive;

use warpsim_model::Random;

use crate::study::{Outcome, Study};

const CREDIT_ROUTERS: [&str; 4] = [
    "buffer = '256KiB'",
    "buffer = '256KiB', queueing = 'fifo'",
    "buffer = '128KiB', shared_buffer = '256KiB'",
    "buffer = '256KiB', flit = '1KiB'",
];
const SWITCHES: [&str; 3] = ["trimming = true", "trimming = false", "forwarding = 'cut-through'"];
const CONTROLS: [[&str; 2]; 8] = [
    ["uet", "nscc"],
    ["uet", "rccc"],
    ["uet", "swift"],
    ["uet", "dctcp"],
    ["roce", "dcqcn"],
    ["roce", "dctcp"],
    ["roce", "swift"],
    ["roce", "hpcc"],
];

/// Seeds beyond the usual ones that have found a bug.
const ONCE_BROKEN: [u64; 4] = [244, 284, 461, 999];

/// Some endpoints round a ring of four switches.
pub struct Fabric {
    pub study: Study,
    pub wiring: String,
    pub endpoints: u64,
    pub gbps: u64,
    control: &'static str,
    random: Random,
}

impl Fabric {
    pub fn new(seed: u64) -> Self {
        let study = Study::whole(&format!(
            "seed = {seed}
             topology = {{ kind = 'graph', file = 'wiring.csv' }}
             links = {{}}
             router = {{ delay = '200ns', reduction = true }}
             output = {{ sample_every = '10ms', records = ['messages'] }}"
        ));
        let (wiring, random) = ("from,to,latency,bandwidth\n".into(), Random::new(seed, 0));
        let mut fabric = Self { study, wiring, endpoints: 0, gbps: 0, control: "", random };
        fabric.draw_devices();
        (fabric.endpoints, fabric.gbps) = (fabric.number(4..=9), fabric.pick(&[100, 400]));
        let cables = (0..4).map(|switch| format!("{switch},{}", (switch + 1) % 4));
        for ends in
            cables.chain((0..fabric.endpoints).map(|endpoint| format!("{},e{endpoint}", endpoint % 4)))
        {
            let latency = fabric.number(10..=600);
            fabric.wiring += &format!("{ends},{latency}ns,{}Gbps\n", fabric.gbps);
        }
        fabric
    }

    pub fn draw_devices(&mut self) {
        let (router, [kind, control]) = match self.number(0..=4) {
            0 => (self.pick(&CREDIT_ROUTERS).into(), ["reliable", ""]),
            1 => (self.pick(&CREDIT_ROUTERS[..3]).into(), self.pick(&CONTROLS[..7])),
            _ => (format!("kind = 'ethernet', {}", self.pick(&SWITCHES)), self.pick(&CONTROLS)),
        };
        let mut keys = format!("router = {{ {router} }}\ntransport.kind = '{kind}'\n");
        keys += &format!("topology.planes = {}\n", self.pick(&[1, 1, 2]));
        if !control.is_empty() {
            keys += &format!("transport.congestion_control = '{control}'");
        }
        (self.study, self.control) = (self.study.with(&keys), control);
    }

    pub fn number(&mut self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.random.below(range.end() - range.start() + 1)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.below(choices.len() as u64) as usize]
    }

    pub fn size(&mut self) -> String {
        let most = self.pick(&[5000, 100_000, 1_000_000]);
        format!("size = '{}B'", self.number(100..=most))
    }

    /// An entry in which so many endpoints each send a few messages to the first.
    fn flood(&mut self, senders: u64) -> String {
        let (size, messages) = (self.size(), self.number(1..=3));
        format!(
            "kind = 'incast', endpoints = {{ first = 1, count = {senders} }}, to = [0], arrivals = 'together', \
             messages = {messages}, {size}"
        )
    }

    /// A flood, a stream or a job among all its endpoints.
    pub fn any_entry(&mut self) -> String {
        let kind = self.pick(&[
            "",
            "kind = 'uniform', load = 0.5, messages = 3",
            "kind = 'allreduce'",
            "kind = 'alltoall'",
            "kind = 'allreduce', algorithm = 'in-network'",
        ]);
        match kind {
            "" => self.flood(self.endpoints - 1),
            _ => format!("{kind}, endpoints.count = {}, {}", { self.endpoints }, self.size()),
        }
    }

    pub fn run(&self, more_wiring: &str, entries: &[String]) -> Outcome {
        let study = self.study.with(&format!("traffic = [{{ {} }}]", entries.join(" }, { ")));
        study.file(&format!("{}{more_wiring}", self.wiring)).run()
    }
}

/// Has a `law` say what is wrong with each seed's fabric, if anything.
pub fn check(law: impl Fn(&mut Fabric) -> Option<String>) {
    let seeds = std::env::var("WARPSIM_LAW_SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").expect("WARPSIM_LAW_SEEDS is a range");
    let seeds = (first.parse().unwrap()..end.parse().unwrap()).chain(ONCE_BROKEN);
    let breaches = Vec::from_iter(seeds.filter_map(|seed| {
        let fabric = &mut Fabric::new(seed);
        law(fabric).map(|breach| {
            format!("seed {seed} ({}): {breach}, in {:?}", fabric.control, fabric.study.to_string())
        })
    }));
    assert!(breaches.is_empty(), "{}", breaches.join("\n"));
}

pub fn deliveries(run: &Outcome) -> Vec<[u64; 3]> {
    run.rows("messages", ["delivered_ps", "source", "destination"])
}

fn microseconds(run: &Outcome) -> f64 {
    run.real("traffic/0/completion_time_ps") / 1e6
}

fn change_by_an_unused_link(fabric: &mut Fabric, latencies: &[&str]) -> Option<String> {
    let (entries, idle) = ([fabric.any_entry(), fabric.any_entry()], fabric.endpoints);
    let usual = format!("700ns,{}Gbps", fabric.gbps);
    let other = format!("{},{}Gbps", fabric.pick(latencies), fabric.pick(&[10, 1600]));
    let place = fabric.pick(&["1,e#,?\n", "1,4,?\n4,e#,=\n", "1,4,=\n4,e#,?\n"]);
    let wiring = |link| place.replace('#', &idle.to_string()).replace('=', &usual).replace('?', link);
    let [before, after] = [&usual, &other].map(|link| deliveries(&fabric.run(&wiring(link), &entries)));
    (before != after).then(|| format!("{:?} changes {entries:?}", wiring(&other)))
}

#[test]
fn a_link_that_no_packet_takes_changes_nothing_whatever_its_rate_and_length() {
    check(|fabric| change_by_an_unused_link(fabric, &["5ns", "300ns", "700ns", "200us"]));
}

/// Such a link gives the switches other LPs.
#[test]
fn an_unused_link_that_is_the_shortest_breaks_no_tie_another_way() {
    assert_eq!(change_by_an_unused_link(&mut Fabric::new(13), &["5ns"]), None);
}

#[test]
fn the_length_of_an_unused_link_does_not_redraw_a_graphs_traffic() {
    let stream =
        Study::new("topology = { kind = 'graph', file = 'wiring.csv' }\noutput.records = ['messages']");
    let [short, long] = ["10ns", "200us"].map(|unused| {
        let wiring =
            format!("0,1,500ns\n1,2,500ns\n2,3,500ns\n0,4,{unused}\n1,e0,50ns\n2,e1,50ns\n3,e2,50ns\n");
        deliveries(&stream.uniform(3, 0.5).file(&wiring).run())
    });
    assert_eq!(short, long, "the traffic is drawn afresh");
}

#[test]
fn one_class_for_all_traffic_changes_nothing() {
    check(|fabric| {
        let (entries, class) = ([fabric.any_entry(), fabric.any_entry()], fabric.number(1..=7));
        let in_class = entries.each_ref().map(|entry| format!("{entry}, class = {class}"));
        let [none, one] = [entries, in_class].map(|entries| deliveries(&fabric.run("", &entries)));
        (none != one).then(|| format!("class {class} changes it"))
    });
}

/// It may find other packets in its way, and so take a round trip longer.
#[test]
fn a_flow_is_no_slower_in_a_higher_class() {
    check(|fabric| {
        let (flow, others) = (fabric.flood(1), fabric.any_entry());
        let [level, higher] = [0, 1].map(|class| {
            microseconds(&fabric.run("", &[format!("{flow}, class = {class}"), others.clone()]))
        });
        (higher > 1.05 * level + ROUND_TRIP)
            .then(|| format!("{higher} us, and else {level}, beside {others}"))
    });
}

/// In microseconds: about the longest.
const ROUND_TRIP: f64 = 7.0;

/// Two flows may be hashed into one plane. DCQCN is left out, since it waits for its clock whatever its path does.
#[test]
fn a_flood_that_loses_nothing_keeps_its_link_busy() {
    check(|fabric| {
        let senders = fabric.number(1..=fabric.endpoints - 1);
        let flood = fabric.flood(senders);
        let run = fabric.run("", std::slice::from_ref(&flood));
        let bytes: u64 = run.rows("messages", ["bytes"]).into_iter().flatten().sum();
        let (time, needed) = (microseconds(&run), bytes as f64 * 8e-3 / fabric.gbps as f64);
        let is_bound = run.count("packets/dropped") == 0 && (fabric.control != "dcqcn" || senders == 1);
        let most = if senders == 1 { 1.15 } else { 1.5 } * needed + 3.0 * ROUND_TRIP;
        (is_bound && time > most).then(|| format!("{time} us, where its link needs {needed}, for {flood}"))
    });
}
