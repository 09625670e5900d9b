//! Where the time of a job's iteration goes.

use serde_json::{Map, Value, json};

use crate::rounding::roughly;

/// In picoseconds, for the average rank.
#[derive(Clone, Copy)]
pub struct Split {
    pub iteration: u64,
    pub computing: u64,
    /// The idle time that an ideal network would leave.
    pub bubble: u64,
    /// The rest, by kind of parallelism, if the job has such kinds.
    pub by_kind: Option<[(&'static str, u64); 5]>,
}

impl Split {
    /// An iteration takes so long on an ideal network.
    pub fn set_ideal(&mut self, time: u64) {
        self.bubble = time.clamp(self.computing, self.iteration) - self.computing;
    }

    pub fn exposed(&self) -> u64 {
        self.iteration - self.computing - self.bubble
    }

    /// Its keys in the result. They are null for a job that did not finish.
    pub fn json(split: Option<Self>) -> Map<String, Value> {
        let times = [
            ("iteration_time_ps", split.map(|it| it.iteration)),
            ("computing_ps", split.map(|it| it.computing)),
            ("bubble_ps", split.map(|it| it.bubble)),
            ("exposed_communication_ps", split.map(|it| it.exposed())),
        ];
        let mut json = Map::from_iter(times.map(|(key, time)| (key.to_owned(), json!(time))));
        if let Some(parts) = split.and_then(|it| it.by_kind) {
            json.insert("exposed_by_kind_ps".into(), parts.into_iter().collect());
        }
        json
    }

    pub fn text(&self, label: &str) -> String {
        let [iteration, computing, bubble, exposed] =
            [self.iteration, self.computing, self.bubble, self.exposed()].map(|time| roughly(time as f64));
        let Some(parts) = self.by_kind else {
            return format!(
                "iteration        {iteration}, of which {exposed} is exposed communication ({label})"
            );
        };
        let parts = parts.into_iter().filter(|&(_, time)| time > 0);
        let parts = Vec::from_iter(parts.map(|(kind, time)| format!("{kind} {}", roughly(time as f64))));
        let mut text = format!(
            "iteration        {iteration}: {computing} of computing, {bubble} of bubble, {exposed} of exposed communication ({label})"
        );
        if !parts.is_empty() {
            text += &format!("\nexposed by kind  {} ({label})", parts.join(", "));
        }
        text
    }
}
