//! The topologies, routing rules, traffic patterns, congestion controls and load balancers that this program has.

use std::sync::OnceLock;

use serde_json::Value;
use warpsim_model::{Invalid, Malformed};
use warpsim_net_base::scenario::key_set::{Both, KeySet, NoKeys};
use warpsim_net_base::scenario::registry::{Given, Registry};
use warpsim_net_base::state::{self, StateType};
use warpsim_net_topology::routing::rules::{
    adaptive, destination, minimal, progressive, spray, two_choices, ugal, valiant,
};
use warpsim_net_topology::routing::{self, AnyRule, Rule};
use warpsim_net_topology::topology::{
    self, PlaneKeys, Topology, clos, dragonfly, dragonfly_plus, fat_tree, graph, grid, hyperx,
};
use warpsim_net_workload::traffic::destinations::classic::{self, Classic, Formula};
use warpsim_net_workload::traffic::destinations::{incast, permutation, shift, uniform, zipf};
use warpsim_net_workload::traffic::job::{inference, repeated, stencil, training};
use warpsim_net_workload::traffic::{self, AnyPattern, EntryKeys, Pattern, Stream, imported, rpc};

use crate::balancing::{Balancer, LoadBalancing};
use crate::congestion::{self, AnyControl, Control, dcqcn, dctcp, fixed, hpcc, nscc, rccc, swift};
use crate::scenario::Scenario;
use crate::scheduling::{AnyScheduler, Scheduler};
use crate::weights::Weights;

type BuildBalancer = dyn Fn(&Given) -> Result<LoadBalancing, Invalid> + Send + Sync;
/// It builds none for the scheduler that is compiled into the switch.
type BuildScheduler = dyn Fn(&Given) -> Result<Option<Box<dyn AnyScheduler>>, Invalid> + Send + Sync;
type BuildControl =
    dyn Fn(&Given, &congestion::Blueprint) -> Result<Box<dyn AnyControl>, Invalid> + Send + Sync;
type BuildPattern =
    dyn Fn(&Given, &mut traffic::Blueprint) -> Result<Box<dyn AnyPattern>, Invalid> + Send + Sync;
type BuildTopology =
    dyn Fn(&Given, &mut topology::Blueprint) -> Result<Box<dyn Topology>, Invalid> + Send + Sync;
type BuildRule = dyn Fn(&Given, &routing::Blueprint) -> Result<Box<dyn AnyRule>, Invalid> + Send + Sync;

/// The values that the `kind` of `[topology]`, `[routing]`, `[[traffic]]`, `transport.congestion_control`,
/// `transport.load_balancing` and `router.scheduler` can have.
///
/// Each has a name, a sentence for the schema and the reference, and a function that builds it from its
/// [keys](KeySet). A program adds its own to the [built-in](Self::built_in) ones, and [installs](Self::install) them.
/// One of its own replaces a built-in kind of the same name.
pub struct Kinds {
    pub topologies: Registry<BuildTopology>,
    pub rules: Registry<BuildRule>,
    pub patterns: Registry<BuildPattern>,
    pub controls: Registry<BuildControl>,
    pub balancers: Registry<BuildBalancer>,
    pub schedulers: Registry<BuildScheduler>,
    /// The names of the controls that [read telemetry](Control::READS_TELEMETRY).
    pub telemetry_readers: Vec<&'static str>,
    states: Vec<StateType>,
}

static INSTALLED: OnceLock<Kinds> = OnceLock::new();

impl Kinds {
    /// The kinds that come with warpsim.
    pub fn built_in() -> Self {
        Self {
            topologies: Registry::new("The shape of the network.", None),
            rules: Registry::new("The rule.", Some("minimal")),
            patterns: Registry::new("The pattern.", None),
            controls: Registry::new("The algorithm.", None),
            balancers: Registry::new("The rule.", None),
            schedulers: Registry::new("The rule.", None),
            telemetry_readers: Vec::new(),
            states: vec![StateType::of::<<Weights as Scheduler>::State>()],
        }
        .topology("dragonfly", dragonfly::ABOUT, dragonfly::Dragonfly::new)
        .topology("dragonfly-plus", dragonfly_plus::ABOUT, dragonfly_plus::DragonflyPlus::new)
        .topology("fat-tree", fat_tree::ABOUT, fat_tree::FatTree::new)
        .topology("clos", clos::ABOUT, clos::Clos::new)
        .topology("torus", grid::ABOUT_TORUS, grid::Grid::torus)
        .topology("mesh", grid::ABOUT_MESH, grid::Grid::mesh)
        .topology("hyperx", hyperx::ABOUT, hyperx::HyperX::new)
        .topology("graph", graph::ABOUT, graph::Graph::new)
        .routing("minimal", minimal::ABOUT, minimal::Minimal::new)
        .routing("ecmp", minimal::ABOUT_ECMP, minimal::Minimal::new)
        .routing("destination", destination::ABOUT, destination::Destination::new)
        .routing("spray", spray::ABOUT, spray::Spray::new)
        .routing("adaptive", adaptive::ABOUT, adaptive::Adaptive::new)
        .routing("two-choices", two_choices::ABOUT, two_choices::TwoChoices::new)
        .routing("valiant", valiant::ABOUT, valiant::Valiant::new)
        .routing("ugal", ugal::ABOUT, ugal::Ugal::new)
        .routing("progressive", progressive::ABOUT, progressive::Progressive::new)
        .traffic("uniform", uniform::ABOUT, Stream::<uniform::Uniform>::new)
        .traffic("permutation", permutation::ABOUT, Stream::<permutation::Permutation>::new)
        .traffic("shift", shift::ABOUT, Stream::<shift::Shift>::new)
        .traffic("zipf", zipf::ABOUT, Stream::<zipf::HotSpots>::new)
        .traffic("incast", incast::ABOUT, Stream::<incast::Incast>::new)
        .classic::<classic::Transpose>("transpose")
        .classic::<classic::BitComplement>("bit-complement")
        .classic::<classic::BitReverse>("bit-reverse")
        .classic::<classic::PerfectShuffle>("shuffle")
        .classic::<classic::Tornado>("tornado")
        .traffic("rpc", rpc::ABOUT, rpc::Rpc::new)
        .traffic("allreduce", repeated::ABOUT_ALLREDUCE, repeated::allreduce)
        .traffic("alltoall", repeated::ABOUT_ALLTOALL, repeated::alltoall)
        .traffic("collective", repeated::ABOUT, repeated::collective)
        .traffic("halo", stencil::ABOUT_HALO, stencil::halo)
        .traffic("sweep", stencil::ABOUT_SWEEP, stencil::sweep)
        .traffic("training", training::ABOUT, training::keys::job)
        .traffic("inference", inference::ABOUT, inference::Inference::new)
        .traces()
        .congestion_control("nscc", nscc::ABOUT, nscc::Nscc::new)
        .congestion_control("rccc", rccc::ABOUT, rccc::Rccc::new)
        .congestion_control("dcqcn", dcqcn::ABOUT, dcqcn::Dcqcn::new)
        .congestion_control("dctcp", dctcp::ABOUT, dctcp::Dctcp::new)
        .congestion_control("swift", swift::ABOUT, swift::Swift::new)
        .congestion_control("hpcc", hpcc::ABOUT, hpcc::Hpcc::new)
        .congestion_control("none", fixed::ABOUT, fixed::FixedWindow::new)
        .balancer("ecmp", "Always the same, so that a connection keeps to one path.", || LoadBalancing::Ecmp)
        .balancer("oblivious", "Each once in a round, in an order that changes from round to round.", || {
            LoadBalancing::Oblivious
        })
        .balancer("reps", "One that has lately come back unmarked, or else a random one.", || {
            LoadBalancing::Reps
        })
        .scheduler_of_switch()
        .marked_built_in()
    }

    /// More is known of the paths of these than of a program's own, and they may be replaced.
    fn marked_built_in(mut self) -> Self {
        self.topologies.mark_built_in();
        self.rules.mark_built_in();
        self.patterns.mark_built_in();
        self.controls.mark_built_in();
        self.balancers.mark_built_in();
        self.schedulers.mark_built_in();
        self
    }

    fn balancer(mut self, name: &'static str, about: &'static str, new: fn() -> LoadBalancing) -> Self {
        self.balancers.add::<NoKeys>(name, about, Box::new(move |_| Ok(new())));
        self
    }

    fn scheduler_of_switch(mut self) -> Self {
        let about = "A higher class always goes first, unless there are `router.class_weights`.";
        self.schedulers.add::<NoKeys>("priority", about, Box::new(|_| Ok(None)));
        self
    }

    fn classic<F: Formula + 'static>(self, name: &'static str) -> Self {
        self.traffic(name, F::ABOUT, Classic::<F>::new)
    }

    /// Adds the kind `trace`, whose file decides which pattern it is.
    fn traces(mut self) -> Self {
        let build: Box<BuildPattern> = Box::new(|given, blueprint| imported::new(given.parse()?, blueprint));
        self.patterns.add::<Both<EntryKeys, imported::Keys>>("trace", imported::ABOUT, build);
        self.states.extend(imported::state_types());
        self
    }

    /// Adds a value of `topology.kind`. It has the key `planes` besides its own.
    pub fn topology<K: KeySet + 'static, T: Topology + 'static>(
        mut self,
        name: &'static str,
        about: &'static str,
        new: fn(K, &mut topology::Blueprint) -> Result<T, Invalid>,
    ) -> Self {
        let build: Box<BuildTopology> =
            Box::new(move |given, blueprint| Ok(Box::new(new(given.parse()?, blueprint)?)));
        self.topologies.add::<Both<K, PlaneKeys>>(name, about, build);
        self
    }

    /// Adds a value of `routing.kind`.
    pub fn routing<K: KeySet + 'static, R: Rule + 'static>(
        mut self,
        name: &'static str,
        about: &'static str,
        new: fn(K, &routing::Blueprint) -> Result<R, Invalid>,
    ) -> Self {
        let build: Box<BuildRule> =
            Box::new(move |given, blueprint| Ok(Box::new(new(given.parse()?, blueprint)?)));
        self.rules.add::<K>(name, about, build);
        self.states.push(StateType::of::<R::State>());
        self
    }

    /// Adds a value of `traffic.N.kind`. It has the keys `name`, `start` and `endpoints` besides its own.
    pub fn traffic<K: KeySet + 'static, P: Pattern + 'static>(
        mut self,
        name: &'static str,
        about: &'static str,
        new: fn(K, &mut traffic::Blueprint) -> Result<P, Invalid>,
    ) -> Self {
        let build: Box<BuildPattern> =
            Box::new(move |given, blueprint| Ok(Box::new(new(given.parse()?, blueprint)?)));
        self.patterns.add::<Both<EntryKeys, K>>(name, about, build);
        self.states.push(StateType::of::<P::State>());
        self
    }

    /// Adds a value of `transport.congestion_control`.
    pub fn congestion_control<K: KeySet + 'static, C: Control + 'static>(
        mut self,
        name: &'static str,
        about: &'static str,
        new: fn(K, &congestion::Blueprint) -> Result<C, Invalid>,
    ) -> Self {
        let build: Box<BuildControl> =
            Box::new(move |given, blueprint| Ok(Box::new(new(given.parse()?, blueprint)?)));
        self.telemetry_readers.retain(|&other| other != name);
        self.telemetry_readers.extend(C::READS_TELEMETRY.then_some(name));
        self.controls.add::<K>(name, about, build);
        self.states.push(StateType::of::<C::State>());
        self
    }

    /// Adds a value of `transport.load_balancing`.
    pub fn load_balancing<K: KeySet + 'static, B: Balancer + 'static>(
        mut self,
        name: &'static str,
        about: &'static str,
        new: fn(K) -> Result<B, Invalid>,
    ) -> Self {
        let build: Box<BuildBalancer> =
            Box::new(move |given| Ok(LoadBalancing::Own(Box::new(new(given.parse()?)?))));
        self.balancers.add::<K>(name, about, build);
        self.states.push(StateType::of::<B::State>());
        self
    }

    /// Adds a value of `router.scheduler`.
    pub fn scheduler<K: KeySet + 'static, S: Scheduler + 'static>(
        mut self,
        name: &'static str,
        about: &'static str,
        new: fn(K) -> Result<S, Invalid>,
    ) -> Self {
        let build: Box<BuildScheduler> = Box::new(move |given| Ok(Some(Box::new(new(given.parse()?)?))));
        self.schedulers.add::<K>(name, about, build);
        self.states.push(StateType::of::<S::State>());
        self
    }

    /// Makes these the kinds of every [`Network`](crate::network::Network) in this program. Call it first thing in `main`,
    /// since hosts and workers start there too. A program that does not has the built-in kinds.
    ///
    /// # Panics
    ///
    /// If kinds have been installed or used already.
    pub fn install(self) {
        assert!(INSTALLED.set(self.declare_states()).is_ok(), "kinds are installed once, before any is used");
    }

    pub fn installed() -> &'static Self {
        INSTALLED.get_or_init(|| Self::built_in().declare_states())
    }

    fn declare_states(mut self) -> Self {
        state::declare(std::mem::take(&mut self.states));
        self
    }

    /// Checks the form of the scenario's tables that have a `kind`.
    pub fn check(&self, given: &Scenario) -> Result<(), Malformed> {
        self.topologies.check(&given.topology).map_err(|error| error.within("topology"))?;
        self.rules.check(&given.routing).map_err(|error| error.within("routing"))?;
        if let Some(control) = &given.transport.congestion_control {
            self.controls
                .check_choice(control)
                .map_err(|error| error.within("congestion_control").within("transport"))?;
        }
        if let Some(balancer) = &given.transport.load_balancing {
            self.balancers
                .check_choice(balancer)
                .map_err(|error| error.within("load_balancing").within("transport"))?;
        }
        if let Some(scheduler) = &given.router.scheduler {
            self.schedulers
                .check_choice(scheduler)
                .map_err(|error| error.within("scheduler").within("router"))?;
        }
        for (number, entry) in given.traffic.iter().enumerate() {
            self.patterns.check(entry).map_err(|error| error.within(number).within("traffic"))?;
        }
        Ok(())
    }

    /// Adds the kinds and their keys to the schemas of the scenario's tables.
    pub fn describe(&self, tables: &mut Value) {
        self.topologies.describe(&mut tables["topology"]);
        self.rules.describe(&mut tables["routing"]);
        self.controls.describe_choice(&mut tables["transport"]["properties"]["congestion_control"]);
        self.balancers.describe_choice(&mut tables["transport"]["properties"]["load_balancing"]);
        self.schedulers.describe_choice(&mut tables["router"]["properties"]["scheduler"]);
        self.patterns.describe(&mut tables["traffic"]["items"]);
    }
}
