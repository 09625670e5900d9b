//! Writing scenarios a few keys at a time, and reading their results.

use std::collections::BTreeMap;
use std::io;

use serde_json::Value;
use toml::Table;
use warpsim_engine::{Diagnostic, Ledger, Totals, check, sequential};
use warpsim_model::kernel::Shares;
use warpsim_model::{FromScenario, Inputs, Invalid, Model, TableId};
use warpsim_network::{Network, with_model};

/// A full packet takes 100 ns on any link: 1,250 bytes at 100 Gbps.
const BASE: &str = r#"
    links = { bandwidth = "100Gbps", latency = { endpoint = "10ns", local = "50ns", global = "500ns" } }
    router = { delay = "30ns", buffer = "32KiB" }
    transport = { mtu = "1200B", header = "50B", window = "64KiB", retransmit_after = "1ms" }
"#;
pub const PACKET_PS: u64 = 100_000;

pub const DRAGONFLY: &str = r#"topology = { kind = "dragonfly", groups = 9, routers_per_group = 4, endpoints_per_router = 2, global_links_per_router = 2 }"#;
pub const HELLO: &str = r#"hello = { every = "1us", dead_after = 2 }"#;
pub const STEADY: &str = r#"output.measure = "steady""#;
pub const WHOLE_RUN: &str = "output.measure = {}";
pub const UNRELIABLE: &str = r#"transport.kind = "none""#;

/// A mesh with one endpoint at each router.
pub fn mesh(dimensions: &str) -> Study {
    Study::new(&format!(
        "topology = {{ kind = 'mesh', dimensions = {dimensions}, endpoints_per_router = 1 }}"
    ))
}

pub fn switch(endpoints: u32) -> Study {
    mesh("[1]").with(&format!("topology.endpoints_per_router = {endpoints}"))
}

/// The same with Ethernet switches, and nothing that slows a lone flow.
pub fn ethernet(study: &Study) -> Study {
    study.with("router.kind = 'ethernet'\ntransport = { kind = 'uet', congestion_control = 'none' }")
}

/// Each kind of topology, in awkward shapes too, under each routing that suits it.
pub fn every_design() -> Vec<Study> {
    let lattice = |kind, dimensions| {
        format!("topology = {{ kind = '{kind}', dimensions = {dimensions}, endpoints_per_router = 2 }}")
    };
    let dragonfly_plus = |groups, spines, globals| {
        format!(
            "topology = {{ kind = 'dragonfly-plus', groups = {groups}, leaves_per_group = 3, spines_per_group = {spines}, \
             endpoints_per_router = 2, global_links_per_router = {globals} }}"
        )
    };
    let direct = ["minimal", "destination", "spray", "adaptive", "two-choices"];
    let by_waypoints = ["valiant", "ugal"];
    let with_waypoints = [
        DRAGONFLY.to_owned(),
        DRAGONFLY.replace("groups = 9", "groups = 3").replace("per_group = 4", "per_group = 5"),
        lattice("hyperx", "[3, 2, 4]"),
        dragonfly_plus(7, 3, 2),
        dragonfly_plus(3, 2, 5),
        dragonfly_plus(5, 4, 2),
    ];
    let without = [
        lattice("torus", "[6, 5]"),
        lattice("torus", "[4, 2, 3]"),
        lattice("torus", "[8, 1, 6, 5]").replace("router = 2", "router = 1"),
        lattice("mesh", "[4, 3, 3]"),
        "topology = { kind = 'fat-tree', radix = 6, tiers = 3 }".to_owned(),
        "topology = { kind = 'fat-tree', radix = 8, tiers = 2, oversubscription = 1.5 }".to_owned(),
        "topology = { kind = 'clos', children = [2, 3, 2, 3], parents = [1, 2, 3, 2], links = [1, 2, 1, 3] }"
            .to_owned(),
        "topology = { kind = 'graph', file = 'wiring', endpoints_per_router = 2 }".to_owned(),
    ];
    let link =
        |a: u32, step: u32| format!("{a},{},{}ns,{}Gbps\n", (a + step) % 23, 20 * step, 70 + 30 * (a % 3));
    let wiring: String = (0..23).flat_map(|router| [link(router, 1), link(router, 7)]).collect();
    let mut designs = Vec::new();
    for topology in with_waypoints.iter().chain(&without) {
        for routing in direct.iter().chain(by_waypoints.iter().filter(|_| with_waypoints.contains(topology)))
        {
            designs.push(Study::new(topology).with(&format!("routing.kind = '{routing}'")).file(&wiring));
        }
    }
    // Each of the others under one rule with waypoints, since all pairs would take long.
    let others = without.iter().zip(by_waypoints.iter().cycle());
    for (topology, routing) in others.chain(with_waypoints.iter().zip(&["progressive"; 2])) {
        designs.push(Study::new(topology).with(&format!("routing.kind = '{routing}'")).file(&wiring));
    }
    designs
}

#[derive(Clone, Debug)]
pub struct Study {
    scenario: Table,
    file: String,
    named_files: BTreeMap<String, Vec<u8>>,
    pub warnings: Vec<Invalid>,
    /// The keys that were said to have no effect.
    pub ignored: Vec<String>,
    keeps_switches_whole: bool,
}

impl Study {
    pub fn new(topology: &str) -> Self {
        Self::whole(BASE).with(topology)
    }

    pub fn text(&self) -> &str {
        &self.file
    }

    pub fn whole(scenario: &str) -> Self {
        Self {
            scenario: scenario.parse().unwrap(),
            file: String::new(),
            named_files: BTreeMap::new(),
            warnings: Vec::new(),
            ignored: Vec::new(),
            keeps_switches_whole: false,
        }
    }

    /// With some more keys, or other values for them.
    pub fn with(&self, keys: &str) -> Self {
        let mut study = self.clone();
        merge(&mut study.scenario, keys.parse().unwrap());
        study
    }

    /// With this entry, the inside of an inline table, as all its traffic.
    pub fn traffic(&self, entry: &str) -> Self {
        self.with(&format!("traffic = [{{ {entry} }}]"))
    }

    pub fn fault(&self, entry: &str) -> Self {
        self.with(&format!("faults = [{{ {entry} }}]"))
    }

    /// With uniform traffic in single full packets.
    pub fn uniform(&self, messages: u32, load: f64) -> Self {
        self.traffic(&format!("kind = 'uniform', size = '1200B', messages = {messages}, load = {load:?}"))
    }

    /// With traffic between just two endpoints.
    pub fn flow(&self, from: u32, to: u32, rest: &str) -> Self {
        self.traffic(&format!(
            "kind = 'incast', endpoints = {{ first = {from}, count = 1 }}, to = [{to}], {rest}"
        ))
    }

    /// With this in whatever file it names.
    pub fn file(&self, text: &str) -> Self {
        Self { file: text.to_owned(), ..self.clone() }
    }

    /// With a file of this name. Once it has one, it has no files but those that are named.
    pub fn named_file(mut self, name: &str, contents: impl Into<Vec<u8>>) -> Self {
        self.named_files.insert(name.to_owned(), contents.into());
        self
    }

    pub fn with_whole_switches(&self) -> Self {
        Self { keeps_switches_whole: true, ..self.clone() }
    }

    pub fn build(&mut self) -> Result<Network, Invalid> {
        let mut scenario: warpsim_network::Scenario = self.scenario.clone().try_into().unwrap();
        scenario.keeps_switches_whole = self.keeps_switches_whole;
        Network::build(scenario, self)
    }

    pub fn try_run(&self) -> Result<Outcome, Box<Diagnostic>> {
        let network = self.clone().build().unwrap();
        with_model!(network, |model| self.outcome(model, sequential::simulate(model)?))
    }

    pub fn run(&self) -> Outcome {
        self.try_run().unwrap_or_else(|diagnostic| panic!("{diagnostic:#?} in\n{self}"))
    }

    /// Its partial result at some time, and the sum of one column of a table.
    pub fn partial_sum(&self, until: warpsim_model::Time, table: &str, column: &str) -> (Value, u64) {
        let network = self.clone().build().unwrap();
        with_model!(network, |model| {
            let mut run = sequential::Sequential::new(model);
            run.run(until, u64::MAX).unwrap();
            let (mut summary, output) = run.finish_early(until).conclude(model).unwrap();
            let (id, table) =
                model.tables().into_iter().enumerate().find(|(_, it)| it.name == table).unwrap();
            let place = table.columns.iter().position(|it| it.name == column).unwrap();
            let cells = output.rows().cells(TableId(id));
            (summary.json["network"].take(), cells.chunks(table.columns.len()).map(|row| row[place].0).sum())
        })
    }

    /// How often the reference wakes a device.
    pub fn wake_ups(&self) -> u64 {
        let network = self.clone().build().unwrap();
        with_model!(network, |model| {
            let mut run = sequential::Sequential::new(model);
            run.run(warpsim_model::Time::MAX, u64::MAX).unwrap();
            run.wake_ups()
        })
    }

    /// Runs it in the check mode.
    pub fn check(&self) -> Outcome {
        let network = self.clone().build().unwrap();
        let fail = |failure| panic!("{failure:#?} in\n{self}");
        with_model!(network, |model| self.outcome(model, check::simulate(model).unwrap_or_else(fail)))
            .unwrap()
    }

    /// Every run of every test must account for all its packets and credits.
    fn outcome<M: Model>(
        &self,
        network: &M,
        ledger: Ledger<M::Statistics>,
    ) -> Result<Outcome, Box<Diagnostic>> {
        let totals = ledger.totals;
        let (mut summary, output) = ledger.conclude(network)?;
        let tables = network.tables().into_iter().enumerate().map(|(id, table)| {
            let names: Vec<_> = table.columns.iter().map(|column| column.name).collect();
            let cells = output.rows().cells(TableId(id));
            assert_eq!(cells.len() % names.len(), 0);
            let columns = (0..names.len()).cycle();
            let published =
                |(&cell, column)| Shares::conversion(output.shares(), TableId(id), column)(cell).0;
            (table.name, names, cells.iter().zip(columns).map(published).collect())
        });
        let json = summary.json["network"].take();
        let outcome = Outcome { json, text: summary.text, totals, tables: tables.collect() };
        let sum =
            |keys: &[&str]| keys.iter().map(|key| outcome.count(&format!("packets/{key}"))).sum::<u64>();
        let (into, out_of) = (
            sum(&["sent", "retransmitted"]),
            sum(&["delivered", "duplicates", "dropped", "trimmed", "stuck"]),
        );
        assert_eq!(into, out_of, "packets are not conserved in\n{self}");
        assert_eq!(
            outcome.count("credits_owed_bytes") > 0,
            outcome.deadlocked() && outcome.count("pauses") == 0,
            "credits are not conserved in\n{self}"
        );
        Ok(outcome)
    }
}

impl std::fmt::Display for Study {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.scenario.fmt(f)
    }
}

impl Inputs for Study {
    fn read(&mut self, path: &str) -> io::Result<String> {
        Ok(String::from_utf8(self.read_bytes(path)?).unwrap())
    }

    fn read_bytes(&mut self, path: &str) -> io::Result<Vec<u8>> {
        match self.named_files.is_empty() {
            true => Ok(self.file.clone().into()),
            false => self.named_files.get(path).cloned().ok_or(io::ErrorKind::NotFound.into()),
        }
    }

    fn warn(&mut self, warning: Invalid) {
        self.warnings.push(warning);
    }

    fn ignore(&mut self, key: &str, _: &str) {
        self.ignored.push(key.to_owned());
    }
}

fn merge(into: &mut Table, from: Table) {
    for (key, value) in from {
        match (into.get_mut(&key), value) {
            (Some(toml::Value::Table(into)), toml::Value::Table(from)) => merge(into, from),
            (_, value) => drop(into.insert(key, value)),
        }
    }
}

#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub json: Value,
    pub text: String,
    pub totals: Totals,
    /// Each one's name, headings and cells.
    tables: Vec<(&'static str, Vec<&'static str>, Vec<u64>)>,
}

impl Outcome {
    /// A number in the `network` part of the result, by a path such as `packets/sent`.
    pub fn real(&self, path: &str) -> f64 {
        self.json.pointer(&format!("/{path}")).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {path}"))
    }

    pub fn count(&self, path: &str) -> u64 {
        self.real(path) as u64
    }

    /// Whether it says that its waits grew, or may have.
    pub fn warns_of_growth(&self) -> bool {
        self.warns_of("saturated") || self.warns_of("not_steady")
    }

    pub fn warns_of(&self, code: &str) -> bool {
        self.json["warnings"].as_array().unwrap().iter().any(|warning| warning["code"] == code)
    }

    pub fn deadlocked(&self) -> bool {
        self.json["deadlocked"] == true
    }

    pub fn delivered_everything(&self) -> bool {
        self.count("messages/sent") > 0 && self.count("messages/failed") == 0 && !self.deadlocked()
    }

    /// Each table's name and its sorted rows.
    pub fn tables(&self) -> impl Iterator<Item = (&str, Vec<&[u64]>)> {
        self.tables.iter().map(|(name, headings, cells)| {
            let mut rows = Vec::from_iter(cells.chunks(headings.len()));
            rows.sort_unstable();
            (*name, rows)
        })
    }

    /// Some columns of a table, with the rows sorted by them.
    pub fn rows<const N: usize>(&self, table: &str, columns: [&str; N]) -> Vec<[u64; N]> {
        let (_, names, cells) = self.tables.iter().find(|(name, ..)| *name == table).unwrap();
        let places = columns.map(|column| names.iter().position(|name| *name == column).unwrap());
        let mut rows: Vec<_> = cells.chunks(names.len()).map(|row| places.map(|place| row[place])).collect();
        rows.sort_unstable();
        rows
    }
}

#[track_caller]
pub fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value / expected - 1.0).abs() <= tolerance, "{value} is not within {tolerance} of {expected}");
}
