//! The `outcome`, the `warnings` and the `expectations` in a result: how far its figures can be trusted, and whether they suffice.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use warpsim_runtime::Job;

use crate::failure::Failure;

const COMPLETED: &str = "completed";

/// What a model says of its own result. One that says nothing has completed, with no warnings.
pub struct Assessment {
    pub outcome: String,
    /// What the outcome means for the figures, unless the run completed.
    pub failure: Option<String>,
    pub warnings: Vec<Warning>,
    pub expectations: Vec<Expectation>,
}

#[derive(Deserialize)]
pub struct Expectation {
    pub figure: String,
    met: bool,
    pub text: String,
}

impl Expectation {
    fn of(verdict: &Value) -> Option<Self> {
        let expectation = Self::deserialize(verdict).ok()?;
        Some(Self { text: warpsim_model::expectation::describe_verdict(verdict), ..expectation })
    }
}

impl Assessment {
    /// Reads the part of `result.json` that has an `outcome`, such as `network`.
    pub fn of(result: &Value) -> Self {
        let mut parts = result.as_object().into_iter().flat_map(|result| result.values());
        let part = parts.find(|part| part["outcome"].is_string()).unwrap_or(&Value::Null);
        let outcome = part["outcome"].as_str().unwrap_or(COMPLETED);
        let verdicts = part["expectations"].as_array().into_iter().flatten();
        Self {
            outcome: outcome.to_owned(),
            failure: (outcome != COMPLETED).then(|| explain(outcome, &part["messages"])),
            warnings: serde_json::from_value(part["warnings"].clone()).unwrap_or_default(),
            expectations: verdicts.filter_map(Expectation::of).collect(),
        }
    }

    pub fn unmet(&self) -> impl Iterator<Item = &Expectation> {
        self.expectations.iter().filter(|expectation| !expectation.met)
    }

    pub fn require_met(&self) -> Result<(), Failure> {
        let lines = String::from_iter(self.unmet().map(|unmet| format!("\n  {}", unmet.text)));
        match self.unmet().count() {
            0 => Ok(()),
            count => Err(Failure::Unmet(format!("The result misses {count} of its expectations:{lines}"))),
        }
    }

    /// The lines that follow a result's summary.
    pub fn lines(&self) -> Vec<String> {
        let outcome = self.failure.iter().map(|why| format!("OUTCOME: {}: {why}", self.outcome));
        outcome.chain(self.warnings.iter().map(Warning::to_string)).collect()
    }
}

/// Puts the warnings about a job's scenario ahead of its result's own, so that every reader has one list.
pub(crate) fn add_warnings(result: &mut Value, job: &Job) {
    if job.warnings.is_empty() {
        return;
    }
    let mut parts = result.as_object().into_iter().flatten();
    let name = parts.find(|(_, part)| part["outcome"].is_string()).map(|(name, _)| name.clone());
    let part = &mut result[name.unwrap_or_else(|| "assessment".to_owned())];
    if part.is_null() {
        part["outcome"] = COMPLETED.into();
    }
    let of_scenario = job.warnings.iter().map(|(code, text)| json!({ "code": code, "text": text }));
    part["warnings"] =
        of_scenario.chain(part["warnings"].as_array().into_iter().flatten().cloned()).collect();
}

/// A [`warpsim_model::Warning`] that can also be read back from a file.
#[derive(Serialize, Deserialize)]
pub struct Warning {
    pub code: String,
    pub text: String,
}

impl From<warpsim_model::Warning> for Warning {
    fn from(warning: warpsim_model::Warning) -> Self {
        Self { code: warning.code.to_owned(), text: warning.text }
    }
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "warning ({}): {}", self.code, self.text)
    }
}

fn explain(outcome: &str, messages: &Value) -> String {
    match (outcome, messages["failed"].as_u64()) {
        ("unfinished", _) => {
            "a trace or a job can never end, so the figures cover only a part of it".to_owned()
        }
        (_, Some(failed @ 1..)) => {
            format!("{failed} of {} messages never arrived, and the figures leave them out", messages["sent"])
        }
        _ => "the figures cover only what happened before that".to_owned(),
    }
}
