//! Every run gets on, and ends when its work has. The model runs in this process, so that one that does not is stopped.

use std::io;

use serde_json::Value;
use warpsim_engine::sequential::{Pause, Sequential};
use warpsim_model::kernel::ColumnKind;
use warpsim_model::{FromScenario, Inputs, Invalid, Model, TableId, Time};
use warpsim_network::Network;

use crate::generator::Scenario;
use crate::trial::Run;

const MICROSECOND: u64 = 1_000_000;
/// So many real events may not pass with no message delivered or given up.
const MOST_FRUITLESS_EVENTS: u64 = 1_000_000;
/// These go on after the last packet has been acknowledged or given up.
const IDLE_EVENTS: [&str; 7] = ["timeout", "wake", "credit", "grant", "hello-timer", "greeting", "fault"];

/// When a run last did some things, in picoseconds.
#[derive(Default)]
pub struct Last {
    /// Anything but [`IDLE_EVENTS`].
    work: u64,
    /// A traffic pattern's timer, or a host's work on a message.
    traffic: u64,
}

/// Fails if the run gets stuck.
pub fn watch(scenario: &Scenario) -> Last {
    let mut keys = scenario.keys.clone();
    keys["output"]["records"] = ["messages", "events"].into();
    keys.as_object_mut().unwrap().remove("model");
    // Each message of a crowd is a flow of its own on Ethernet. If all are cut off, each has 100 retries of some ten events.
    let is_cut_off = scenario.may_drop && keys["router"]["kind"] == "ethernet";
    let limit = MOST_FRUITLESS_EVENTS + if is_cut_off { 1000 * scenario.crowd } else { 0 };
    let network = Network::build(serde_json::from_value(keys).unwrap(), &mut Files(scenario)).unwrap();
    let tables = network.tables();
    let [messages, events] =
        ["messages", "events"].map(|name| tables.iter().position(|table| table.name == name).unwrap());
    let columns = &tables[events].columns;
    let [time, kind] =
        ["time_ps", "event"].map(|name| columns.iter().position(|it| it.name == name).unwrap());
    let ColumnKind::Label(kinds) = columns[kind].kind else { panic!("an event's kind is a word") };
    let (mut run, mut last, mut fruitful_until) = (Sequential::new(&network), Last::default(), 0);
    loop {
        let (pause, rows) = (run.run(Time::MAX, 10_000), run.take_rows());
        for event in rows.cells(TableId(events)).chunks(columns.len()) {
            let (time, kind) = (event[time].0, kinds[event[kind].0 as usize]);
            if !IDLE_EVENTS.contains(&kind) {
                last.work = last.work.max(time);
            }
            if ["traffic", "handover", "scale-up-tail"].contains(&kind) {
                last.traffic = last.traffic.max(time);
            }
        }
        if !rows.cells(TableId(messages)).is_empty() {
            fruitful_until = run.totals().real;
        }
        let Ok(Pause::BudgetSpent(now)) = pause else { return last };
        let fruitless = run.totals().real - fruitful_until;
        assert!(fruitless < limit, "{fruitless} events up to {now} delivered nothing");
    }
}

/// The run must have ended within the times that `docs/network-model.md` and `docs/ethernet.md` state.
pub fn check(scenario: &Scenario, run: &Run, last: &Last) {
    let Some(result) = run.json("result.json") else { return };
    let (end, network) = (result["end_time_ps"].as_u64().unwrap(), &result["network"]);
    let transport = &scenario.keys["transport"];
    let timeout = transport["retransmit_after"].as_str().map_or(0, |time| time.parse::<Time>().unwrap().0);
    let (is_ethernet, is_deadlocked) =
        (scenario.keys["router"]["kind"] == "ethernet", network["deadlocked"] == true);
    let retries = transport["max_retries"].as_u64().unwrap_or(0);

    // Giving a packet up is no event of its own, but for an Ethernet sender's `close`.
    let last_timeout = match is_ethernet {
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

    if !is_ethernet && !is_deadlocked {
        check_giving_up(scenario, run, last, (timeout, retries));
    }
}

fn has_grants(transport: &Value) -> bool {
    let control = &transport["congestion_control"];
    control == "rccc" || control["kind"] == "rccc"
}

/// Once nothing more arrives, senders may try only a few more windows.
fn check_giving_up(scenario: &Scenario, run: &Run, last: &Last, (timeout, retries): (u64, u64)) {
    let every = scenario.keys["output"]["sample_every"].as_str().unwrap_or("10us").parse::<Time>().unwrap().0;
    let series = run.table("time_series").unwrap();
    let times = Vec::from_iter(series.values("time_ps").map(|time| time as u64));
    let after = |column, since| {
        series.values(column).zip(&times).filter(move |&(count, &time)| count > 0.0 && time + every > since)
    };
    let last_delivery = after("packets_delivered", 0).map(|(_, time)| time + every).max().unwrap_or(0);
    let since = last_delivery.max(last.traffic);
    let sendings = ["packets_sent", "packets_retransmitted"].map(|column| after(column, since));
    // A packet takes no longer than this to leave, and to have its credit back.
    let sending =
        4 * MICROSECOND * sendings.into_iter().flatten().map(|(count, _)| count as u64).sum::<u64>();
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
