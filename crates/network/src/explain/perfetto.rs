//! The findings in Chrome's trace event format, which Perfetto opens. Each cause and each message has a track.

use serde_json::{Value, json};

use super::findings::{Findings, Message};

/// The format groups tracks as the threads of processes.
const CAUSES: u32 = 1;
const MESSAGES: u32 = 2;
/// The first track of each group. Perfetto takes a thread that has its process's number for the main one.
const FIRST_CAUSE: u32 = 11;
const FIRST_MESSAGE: u32 = 101;

impl Findings {
    /// The contents of `explanation.trace.json`.
    pub fn trace(&self) -> Value {
        let mut events = vec![
            title("process_name", [CAUSES, 0], "causes"),
            title("process_name", [MESSAGES, 0], "slowest messages"),
        ];
        for (number, cause) in (FIRST_CAUSE..).zip(&self.causes) {
            let track = [CAUSES, number];
            events.push(title("thread_name", track, &cause.link.name));
            events.push(slice(
                track,
                cause.reason,
                [cause.from_ps, cause.to_ps - cause.from_ps],
                json!(cause),
            ));
        }
        for (number, message) in (FIRST_MESSAGE..).zip(&self.slowest) {
            let (track, Message { source, destination, name, .. }) = ([MESSAGES, number], message);
            events.push(title("thread_name", track, &format!("endpoint {source} to {destination} ({name})")));
            let details = json!({ "bytes": message.bytes, "cause": message.cause });
            events.push(slice(track, name, [message.created_ps, message.latency_ps], details));
            for hop in message.hops.iter().filter(|hop| hop.wait_ps > 0) {
                events.push(slice(track, &format!("waits {hop}"), [hop.ready_ps, hop.wait_ps], json!(hop)));
            }
        }
        json!({ "displayTimeUnit": "ns", "traceEvents": events })
    }
}

fn title(of: &str, [group, track]: [u32; 2], name: &str) -> Value {
    json!({ "ph": "M", "name": of, "pid": group, "tid": track, "args": { "name": name } })
}

fn slice([group, track]: [u32; 2], name: &str, start_and_length: [u64; 2], details: Value) -> Value {
    let [start, length] = start_and_length.map(|picoseconds| picoseconds as f64 / 1e6);
    json!({ "ph": "X", "name": name, "pid": group, "tid": track, "ts": start, "dur": length, "args": details })
}
