//! Every run gets on, and ends when its work has.

use std::io;
use std::ops::Range;

use serde_json::Value;
use warpsim_engine::sequential::{Pause, Sequential};
use warpsim_model::kernel::ColumnKind;
use warpsim_model::{FromScenario, Inputs, Invalid, Model, TableId, Time};
use warpsim_network::{Network, with_model};

use crate::conservation::has_collapsed;
use crate::generator::{Scenario, has_connections};
use crate::table::Table;
use crate::trial::Run;

const MICROSECOND: u64 = 1_000_000;
/// So many real events may not pass with no packet delivered, and no message given up.
const MOST_FRUITLESS_EVENTS: u64 = 1_000_000;
/// These go on after the last packet has been acknowledged or given up.
const IDLE_EVENTS: [&str; 7] = ["timeout", "wake", "credit", "grant", "hello-timer", "greeting", "fault"];

/// When a run last did some things, in picoseconds.
#[derive(Default)]
struct Last {
    /// Anything but [`IDLE_EVENTS`].
    work: u64,
    /// A traffic pattern's timer, or a host's work on a message.
    traffic: u64,
}

pub fn check(scenario: &Scenario, run: &Run) {
    let Some(result) = run.json("result.json") else { return };
    let series = Series::of(scenario, run);
    let last = watch(scenario, &series, most_fruitless_events(scenario, &result["network"]));
    check_end(scenario, &result, &series, &last);
}

/// Two things that `journal/ethernet.md` and `journal/connections.md` describe take more events than that, and the keys bound both.
fn most_fruitless_events(scenario: &Scenario, network: &Value) -> u64 {
    // Each message of a crowd is a flow of its own. If all are cut off, each has 100 retries of some ten events.
    let is_cut_off = scenario.may_drop && has_connections(&scenario.keys);
    let retries = if is_cut_off { 1000 * scenario.crowd } else { 0 };
    // Trimmed headers can fill a link until `max_trims` ends that, which the result then says.
    let trims = if has_collapsed(scenario, network) {
        20 * network["packets"]["trimmed"].as_u64().unwrap()
    } else {
        0
    };
    MOST_FRUITLESS_EVENTS + retries + trims
}

/// A run's time series.
struct Series {
    table: Table,
    every: u64,
}

impl Series {
    fn of(scenario: &Scenario, run: &Run) -> Self {
        let every =
            scenario.keys["output"]["sample_every"].as_str().unwrap_or("10us").parse::<Time>().unwrap().0;
        Self { table: run.table("time_series").unwrap(), every }
    }

    /// The intervals in which a column's count is not zero, and that count.
    fn counts(&self, column: &str) -> impl Iterator<Item = (Range<u64>, u64)> {
        let intervals = self.table.values("time_ps").map(|start| start as u64..start as u64 + self.every);
        intervals.zip(self.table.values(column).map(|count| count as u64)).filter(|&(_, count)| count > 0)
    }
}

/// Runs the model again, in this process, and fails if it gets stuck for a while.
fn watch(scenario: &Scenario, series: &Series, limit: u64) -> Last {
    let mut keys = scenario.keys.clone();
    keys["output"]["records"] = ["messages", "events"].into();
    keys.as_object_mut().unwrap().remove("model");
    let network = Network::build(serde_json::from_value(keys).unwrap(), &mut Files(scenario)).unwrap();
    with_model!(network, |model| watch_model(model, series, limit))
}

fn watch_model(network: &impl Model, series: &Series, limit: u64) -> Last {
    let tables = network.tables();
    let [messages, events] =
        ["messages", "events"].map(|name| tables.iter().position(|table| table.name == name).unwrap());
    let columns = &tables[events].columns;
    let [time, kind] =
        ["time_ps", "event"].map(|name| columns.iter().position(|it| it.name == name).unwrap());
    let ColumnKind::Label(kinds) = columns[kind].kind else { panic!("an event's kind is a word") };
    let (mut run, mut last, mut fruitful_until) = (Sequential::new(network), Last::default(), 0);
    let mut deliveries = series.counts("packets_delivered").peekable();
    loop {
        let (pause, rows) = (run.run(Time::MAX, 10_000), run.take_rows());
        for event in rows.cells(TableId(events)).chunks(columns.len()) {
            let (time, kind) = (event[time].0, kinds[event[kind].0 as usize]);
            if !IDLE_EVENTS.contains(&kind) {
                last.work = last.work.max(time);
            }
            if ["traffic", "handover", "scale-up-tail", "scale-up-alarm"].contains(&kind) {
                last.traffic = last.traffic.max(time);
            }
        }
        let Pause::BudgetSpent(now) = pause.unwrap() else { return last };
        let passed =
            std::iter::from_fn(|| deliveries.next_if(|(interval, _)| interval.start <= now.0)).count();
        if passed > 0 || !rows.cells(TableId(messages)).is_empty() {
            fruitful_until = run.totals().real;
        }
        let fruitless = run.totals().real - fruitful_until;
        assert!(fruitless < limit, "{fruitless} events up to {now} delivered nothing");
    }
}

/// The run must have ended within the times that `journal/router-events.md` and `journal/connections.md` state.
fn check_end(scenario: &Scenario, result: &Value, series: &Series, last: &Last) {
    let (end, network) = (result["end_time_ps"].as_u64().unwrap(), &result["network"]);
    let transport = &scenario.keys["transport"];
    let timeout = transport["retransmit_after"].as_str().map_or(0, |time| time.parse::<Time>().unwrap().0);
    let (is_connected, is_deadlocked) = (has_connections(&scenario.keys), network["deadlocked"] == true);
    let retries = transport["max_retries"].as_u64().unwrap_or(0);

    // Giving a packet up is no event of its own, but for an Ethernet sender's `close`.
    let last_timeout = match is_connected {
        true => timeout * u64::from(is_deadlocked),
        false => (timeout << retries) * u64::from(is_deadlocked || scenario.may_drop),
    };
    let settled = last.work + last_timeout;
    let timers = (100 * MICROSECOND).max(settled / 4);
    let grants = if has_grants(transport) { 520 * MICROSECOND } else { 0 };
    assert!(
        end <= settled + timers.max(grants),
        "it was over at {}, but ends at {}",
        Time(settled),
        Time(end)
    );

    if !is_connected && !is_deadlocked {
        check_giving_up(series, last, (timeout, retries));
    }
}

fn has_grants(transport: &Value) -> bool {
    let control = &transport["congestion_control"];
    control == "rccc" || control["kind"] == "rccc"
}

/// Once nothing more arrives, senders may try only a few more windows.
fn check_giving_up(series: &Series, last: &Last, (timeout, retries): (u64, u64)) {
    let since =
        series.counts("packets_delivered").map(|(interval, _)| interval.end).fold(last.traffic, u64::max);
    let sendings = series.counts("packets_sent").chain(series.counts("packets_retransmitted"));
    let packets: u64 = sendings.filter(|(interval, _)| interval.end > since).map(|(_, count)| count).sum();
    // A packet takes no longer than this to leave, and to have its credit back.
    let sending = 4 * MICROSECOND * packets;
    // Whole packets may fill only half of a window.
    let windows = 2 * 32_u64.div_ceil(retries + 1) + 1;
    let limit = since + sending + windows * (timeout << (retries + 1)) + 100 * MICROSECOND;
    assert!(
        last.work <= limit,
        "nothing arrives after {}, but senders go on until {}",
        Time(since),
        Time(last.work)
    );
}

struct Files<'a>(&'a Scenario);

impl Inputs for Files<'_> {
    fn read(&mut self, path: &str) -> io::Result<String> {
        Ok(String::from_utf8(self.read_bytes(path)?).unwrap())
    }

    fn read_bytes(&mut self, path: &str) -> io::Result<Vec<u8>> {
        self.0.files.get(path).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn warn(&mut self, _: Invalid) {}

    fn ignore(&mut self, _: &str, _: &str) {}
}
