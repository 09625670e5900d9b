//! PHOLD, the usual benchmark of parallel simulators.
//!
//! A fixed population of events hops among LPs that have no state. Each event schedules one more,
//! at its own LP or a random one, so the run measures the engine and nothing else.

use schemars::{JsonSchema, Schema};
use serde::{Deserialize, Serialize};
use warpsim_model::{
    Bytes, Column, Context, Event, FromScenario, Impossible, Inputs, Invalid, LpId, Model, Output, Portable,
    Segment, Table, TableId, Time, schema_of,
};

/// PHOLD, the usual benchmark of parallel simulators: a fixed population of events hops among LPs.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The seed of all random numbers. Default: `0`.
    #[serde(default)]
    pub seed: u64,
    /// The benchmark's parameters.
    pub phold: Parameters,
    /// What to write besides the result.
    #[serde(default)]
    pub output: Recording,
}

/// The `[phold]` table.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// How many LPs there are.
    pub lps: u64,
    /// How many events each starts with.
    pub start_events: u32,
    /// The chance that an event goes to a uniformly random LP and not to its sender.
    pub remote: f64,
    /// The least delay of an event. May be zero.
    pub lookahead: Time,
    /// The mean of the exponential delay that is added to the lookahead.
    pub mean: Time,
    /// Nothing is scheduled at or after this time.
    pub end: Time,
}

/// The `[output]` table.
#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Recording {
    // They are off since they can be large; ask for them to test how rows are kept. No gain was measured. See
    // journal/rows.md.
    /// The tables to write. Default: `[]`.
    #[serde(default)]
    pub records: Vec<Record>,
}

/// A table that is written on request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Record {
    /// A row for each committed event.
    Events,
}

/// The benchmark.
pub struct Phold {
    seed: u64,
    parameters: Parameters,
    records_events: bool,
}

/// The only event.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub struct Hop;

impl Event for Hop {}

const EVENTS: TableId = TableId(0);

impl Phold {
    #[inline]
    fn hop(&self, to: LpId, cx: &mut Context<Self>) {
        let Parameters { lookahead, mean, end, .. } = self.parameters;
        let delay = lookahead.saturating_add(cx.random().exponential(mean));
        if cx.now().saturating_add(delay) < end {
            cx.send(to, delay, Hop);
        }
    }
}

impl Model for Phold {
    type Lp = ();
    type Event = Hop;
    type Observation = (Time, LpId, LpId);
    type Statistics = ();

    fn seed(&self) -> u64 {
        self.seed
    }

    fn layout(&self) -> Vec<Segment> {
        vec![
            Segment { lps: 1, weight: 1, lookahead: self.parameters.lookahead };
            self.parameters.lps as usize
        ]
    }

    fn start(&self, cx: &mut Context<Self>) {
        for _ in 0..self.parameters.start_events {
            self.hop(cx.me(), cx);
        }
    }

    #[inline]
    fn handle(&self, (): &mut (), Hop: &Hop, cx: &mut Context<Self>) -> Result<(), Impossible> {
        if self.records_events {
            cx.observe((cx.now(), cx.sender(), cx.me()));
        }
        let Parameters { remote, lps, .. } = self.parameters;
        let to = if cx.random().chance(remote) { LpId(cx.random().below(lps) as u32) } else { cx.me() };
        self.hop(to, cx);
        Ok(())
    }

    fn least_delay(&self) -> Time {
        self.parameters.lookahead
    }

    fn tally(&self, (time, sender, receiver): Self::Observation, output: &mut Output<()>) {
        output.record(EVENTS, &[time.0.into(), sender.0.into(), receiver.0.into()]);
    }

    fn tables(&self) -> Vec<Table> {
        let columns = ["time_ps", "sender", "receiver"].map(Column::integer).into();
        self.records_events.then_some(Table { name: "events", columns }).into_iter().collect()
    }

    fn expected_end(&self) -> Option<Time> {
        Some(self.parameters.end)
    }

    fn expected_events(&self) -> Option<u64> {
        let Parameters { lps, start_events, lookahead, mean, end, .. } = self.parameters;
        let hops = end.0 as f64 / lookahead.saturating_add(mean).0 as f64;
        Some((lps as f64 * f64::from(start_events) * hops) as u64)
    }
}

impl FromScenario for Phold {
    const NAME: &'static str = "phold";
    const VERSION: u32 = 3;
    type Scenario = Scenario;

    fn build(Scenario { seed, phold, output }: Scenario, _: &mut dyn Inputs) -> Result<Self, Invalid> {
        if !(1..=LpId::LIMIT.into()).contains(&phold.lps) {
            let fix = format!("use between 1 and {}", LpId::LIMIT);
            return Err(Invalid::new("phold.lps", format!("a run can't have {} LPs", phold.lps), fix));
        }
        if !(0.0..=1.0).contains(&phold.remote) {
            let problem = format!("{} is not a probability", phold.remote);
            return Err(Invalid::new("phold.remote", problem, "use a number from 0 to 1"));
        }
        if phold.lookahead == Time::ZERO && phold.mean == Time::ZERO {
            let problem = "with no lookahead and no mean delay, time would never pass";
            return Err(Invalid::new("phold.mean", problem, "make `mean` or `lookahead` at least \"1ps\""));
        }
        Ok(Self { seed, parameters: phold, records_events: output.records.contains(&Record::Events) })
    }

    fn schema() -> Option<Schema> {
        Some(schema_of::<Scenario>())
    }

    fn describe(&self) -> Vec<String> {
        let Parameters { lps, start_events, end, .. } = self.parameters;
        vec![format!("a population of {} events hops until {end}", lps * u64::from(start_events))]
    }

    fn footprint(&self) -> (Bytes, &'static str) {
        let Parameters { lps, start_events, .. } = self.parameters;
        let key = if u64::from(start_events) > lps { "phold.start_events" } else { "phold.lps" };
        (Bytes(lps * (40 + 48 * u64::from(start_events))), key)
    }
}
