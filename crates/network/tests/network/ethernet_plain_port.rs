//! A switch's outputs against a plain port, which shares no code with them. That is woken at the end of each frame, books
//! nothing ahead, and knows only the present. It is given what came to the switch, by the table of events.

use std::collections::VecDeque;

use warpsim_model::Time;
use warpsim_model::kernel::Key;

use crate::study::*;

/// A byte takes 80 ps, and a frame is passed on 30 ns after it has come.
const LINE: &str = r#"
    topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 6 }
    links = { bandwidth = "100Gbps", latency = { endpoint = "100ns", local = "200ns" } }
    router = { kind = "ethernet", delay = "30ns", ecn = { min = "9kB", max = "9kB" } }
    transport = { kind = "uet", mtu = "1200B", header = "50B" }
"#;
const BYTE_PS: u64 = 80;
const HEADER: u64 = 50;
const MARK_ABOVE: u64 = 9000;
/// Numbers in the table of events.
const ROUTER: u64 = 0;
const PACKET: u64 = 0;
const TRIMMED: u64 = 11;
const PAUSE: u64 = 15;
const RESUME: u64 = 16;
const FRAMES: [u64; 6] = [PACKET, 1, TRIMMED, 12, 13, 14];

#[derive(Clone, Copy)]
struct Frame {
    kind: u64,
    bytes: u64,
    class: usize,
    /// How many things the port had done before it came.
    came: u64,
}

#[derive(Clone, Default)]
struct PlainPort {
    room: u64,
    control_weight: Option<u64>,
    data: [VecDeque<Frame>; 2],
    control: VecDeque<Frame>,
    is_paused: bool,
    /// The frame on the wire, and the wake-up at its end.
    leaving: Option<(Frame, u64)>,
    steps: u64,
    /// The step since which data has waited; and that at which the last data packet left, with its size.
    waited_since: u64,
    last_data: (u64, u64),
    /// How many control packets have gone past waiting data since then.
    passed: u64,
    /// The end, the kind and the size of each frame.
    sent: Vec<[u64; 3]>,
    marked: u64,
}

impl PlainPort {
    fn bytes(&self, class: usize) -> u64 {
        self.data[class].iter().map(|frame| frame.bytes).sum()
    }

    fn run_through(&mut self, time: u64) {
        while let Some((_, end)) = self.leaving.take_if(|&mut (_, end)| end <= time) {
            self.serve(end, true);
        }
    }

    fn take(&mut self, time: u64, kind: u64, bytes: u64, class: usize) {
        self.run_through(time);
        self.steps += 1;
        let frame = Frame { kind, bytes, class, came: self.steps };
        let on_wire = self.leaving.filter(|(it, _)| it.kind == PACKET && it.class == class);
        match kind {
            PAUSE | RESUME => self.is_paused = kind == PAUSE,
            PACKET if self.bytes(class) + on_wire.map_or(0, |(it, _)| it.bytes) + bytes > self.room => {
                self.control.push_back(Frame { kind: TRIMMED, bytes: HEADER, ..frame })
            }
            PACKET => {
                if self.data.iter().all(VecDeque::is_empty) {
                    (self.waited_since, self.passed) = (self.steps, 0);
                }
                self.data[class].push_back(frame);
            }
            _ => self.control.push_back(frame),
        }
        if self.leaving.is_none() {
            self.serve(time, kind == RESUME);
        }
    }

    fn serve(&mut self, now: u64, has_waited: bool) {
        self.steps += 1;
        let class = (0..2).rfind(|&class| !self.data[class].is_empty() && !self.is_paused);
        let passes = class.is_some()
            && self.control.front().is_some_and(|it| self.waited_since < it.came.max(self.last_data.0));
        let weight = self.control_weight.unwrap_or((self.last_data.1 / HEADER).max(1));
        let frame = if let Some(control) = self.control.pop_front_if(|_| !passes || self.passed < weight) {
            self.passed += u64::from(passes);
            control
        } else if let Some(class) = class {
            self.marked += u64::from(has_waited && self.bytes(class) > MARK_ABOVE);
            let frame = self.data[class].pop_front().unwrap();
            (self.last_data, self.passed) = ((self.steps, frame.bytes), 0);
            frame
        } else {
            return;
        };
        let end = now + frame.bytes * BYTE_PS;
        self.leaving = Some((frame, end));
        self.sent.push([end, frame.kind, frame.bytes]);
    }
}

/// Each event's time, its receiver's kind and number, its sender's, its own kind, its size, and its two ends. Those of one
/// instant are in the order in which a router takes them, if it has no others beside it.
fn events(study: &Study) -> (Vec<[u64; 9]>, Outcome) {
    let outcome = study.with("output.records = ['events']").run();
    // The check also runs it with no table, advancing each device through whole and split stretches.
    assert_eq!(study.check().totals, outcome.totals);
    let columns = [
        "time_ps",
        "receiver_kind",
        "receiver",
        "sender_kind",
        "sender",
        "event",
        "bytes",
        "source",
        "destination",
    ];
    let mut events = outcome.rows("events", columns);
    events.sort_by_key(|row| (row[0], Key::turn_of_port(Time(row[0]), row[4] as u16)));
    (events, outcome)
}

/// What has come to a device, as it left a port so many picoseconds before.
fn received(events: &[[u64; 9]], is_wanted: impl Fn(&[u64; 9]) -> bool, flight: u64) -> Vec<[u64; 3]> {
    let frames = events.iter().filter(|row| FRAMES.contains(&row[5]) && is_wanted(row));
    frames.map(|row| [row[0] - flight, row[5], row[6]]).collect()
}

#[test]
fn outputs_send_mark_and_trim_as_plain_ports_do() {
    // The even endpoints send in class 0 and the odd ones in class 1. Which of two packets is trimmed is left to chance, so
    // where queues overflow they have one size.
    for (room, size, class, control_weight) in [
        (1_000_000, 7001, 0, None),
        (1_000_000, 130, 1, Some(1)),
        (12_500, 6000, 0, None),
        (5000, 2400, 1, Some(2)),
    ] {
        let entry = |first, class| {
            format!(
                "{{ kind = 'incast', endpoints = {{ first = {first}, stride = 2 }}, to = [0, 1], size = '{size}B', \
                 messages = 25, load = 0.9, class = {class} }}"
            )
        };
        let weight = control_weight.map_or(String::new(), |it| format!(", control_weight = {it}"));
        let study = Study::whole(LINE)
            .with(&format!(
                "router = {{ queue = '{room}B', control_queue = '1MB', trimming = true{weight} }}"
            ))
            .with(&format!("traffic = [{}, {}]", entry(0, 0), entry(1, class)));
        let (events, outcome) = events(&study);
        let mut ports = vec![PlainPort { room, control_weight, ..PlainPort::default() }; 6];
        for &[time, _, _, _, _, kind, bytes, source, destination] in
            events.iter().filter(|row| row[1] == ROUTER)
        {
            ports[destination as usize].take(time, kind, bytes, source as usize % 2 * class);
        }
        for (endpoint, port) in (0..).zip(&mut ports) {
            port.run_through(u64::MAX);
            let found = received(&events, |row| row[1] != ROUTER && row[2] == endpoint, 100_000);
            assert!(port.sent == found, "at endpoint {endpoint}, in\n{study}");
        }
        assert_eq!(
            outcome.count("packets/marked"),
            ports.iter().map(|port| port.marked).sum::<u64>(),
            "{study}"
        );
        assert!(room == 5000 || size == 130 || outcome.count("packets/marked") > 0, "{study}");
        assert_eq!(outcome.count("packets/trimmed") > 0, room < 1_000_000, "{study}");
    }
}

#[test]
fn an_output_is_paused_and_resumed_as_a_plain_port_is() {
    let study = Study::whole(LINE)
        .with("topology = { dimensions = [2], endpoints_per_router = 3 }\ntransport.congestion_control = 'none'")
        .with("router = { pfc = true, shared_buffer = '400kB', reserved = '1250B' }")
        .traffic("kind = 'incast', to = [5], size = '12kB', messages = 20, load = 0.6");
    let (events, _) = events(&study);
    let mut port = PlainPort { room: u64::MAX, control_weight: Some(u64::MAX), ..PlainPort::default() };
    let at_first = Vec::from_iter(events.iter().filter(|row| row[1..3] == [ROUTER, 0]));
    assert!(at_first.iter().filter(|row| row[5] == PAUSE).count() > 3);
    for row in at_first.iter().filter(|row| matches!(row[5], PAUSE | RESUME) || row[8] == 5) {
        port.take(row[0], row[5], row[6], 0);
    }
    port.run_through(u64::MAX);
    assert!(port.sent == received(&events, |row| row[1..5] == [ROUTER, 1, ROUTER, 0], 230_000));
}
