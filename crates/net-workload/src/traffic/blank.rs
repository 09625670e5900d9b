//! The lists in a result that only a run can fill, so that a path into one can be checked beforehand.

use serde_json::{Value, json};
use warpsim_model::Warning;
use warpsim_model::expectation::open_list;

use super::job::bus_bandwidth;
use super::trace::account::Wait;

/// Puts a sample in each of those that the `network` part of a blank result has.
pub fn open_lists(network: &mut Value) {
    let open = |value: &mut Value, path, sample| {
        if let Some(list) = value.pointer_mut(path) {
            *list = open_list(sample);
        }
    };
    open(network, "/warnings", json!(Warning { code: "", text: String::new() }));
    open(network, "/deadlock_cycle", json!(""));
    for entry in network["traffic"].as_array_mut().into_iter().flatten() {
        open(entry, "/collectives", json!(bus_bandwidth::Row::SAMPLE));
        open(entry, "/trace/waiting", json!(Wait::default()));
    }
}
