//! What the searches of `warpsim saturate` have in common: their folder, and how they answer.

use std::path::Path;

use miette::miette;
use serde_json::Value;

use super::plan::Plan;
use super::point::Point;
use super::scheduler::{Resources, Scheduler};
use super::table::Table;
use crate::console::print;
use crate::directory;
use crate::failure::{Failure, While};

pub(super) const FILE: &str = "saturation.json";

/// Where a search's runs and findings go.
pub(super) struct Study {
    pub scheduler: Scheduler,
    pub plan: Plan,
    pub json: bool,
}

impl Study {
    pub fn resources_of(&self, point: &Point) -> Resources {
        self.scheduler.fit(point, 1, &[]).expect("a lone run always fits")
    }

    /// Prints one of two forms of the same thing.
    pub fn say(&self, json: &Value, text: &str) {
        print(&if self.json { json.to_string() } else { text.into() });
    }

    /// `goal` is what the search within the scenario's expectations has found, if it has any.
    pub fn conclude(&self, mut answer: Value, goal: Option<Value>, finding: &str) -> Result<(), Failure> {
        answer["finding"] = finding.into();
        if let Some(goal) = goal {
            answer["within_expectations"] = goal;
        }
        // An earlier search's answer stays until now, and must not be beside this one's tables.
        self.plan.confirm()?;
        warpsim_run_folder::withdraw_output(&self.plan.out, FILE).while_("removing the earlier answer")?;
        self.plan.publish()?;
        if Table::publish(&self.plan)?.count("failed") > 0 {
            return Err(Failure::Other(miette!("some runs' files can't be read; run again to retry")));
        }
        directory::publish(&self.plan.out, FILE, directory::pretty(&answer))?;
        show_answer(&self.plan.out, self.json, answer, finding);
        Ok(())
    }
}

pub(super) fn show_answer(out: &Path, json: bool, mut answer: Value, finding: &str) {
    answer["type"] = "saturation".into();
    let notes = answer["notes"].as_array().into_iter().flatten().filter_map(Value::as_str);
    let notes = String::from_iter(notes.map(|note| format!("note: {note}\n")));
    let goal = goal_finding(&answer).map_or(String::new(), |goal| goal + "\n");
    let file = warpsim_store::held::name_of(&out.join(FILE));
    print(&if json {
        answer.to_string()
    } else {
        format!("\n{finding}\n{goal}{notes}The curve is in {}", file.display())
    });
}

/// A sentence on the `within_expectations` of an `answer`, if it has that.
fn goal_finding(answer: &Value) -> Option<String> {
    let goal = answer.get("within_expectations")?;
    let (what, low, high) =
        (if answer["rate"].is_null() { "load" } else { "rate" }, &goal["low"], &goal["high"]);
    let unmet = Vec::from_iter(goal["unmet"].as_array()?.iter().filter_map(Value::as_str)).join("; ");
    Some(match (low.as_f64()? > 0.0, unmet.is_empty()) {
        (true, true) => format!("It meets the scenario's expectations all the way up to a {what} of {low}."),
        (true, false) => {
            format!("It meets the scenario's expectations only up to a {what} of {low}. At {high}, {unmet}.")
        }
        (false, _) => {
            format!("No {what} that was tried meets the scenario's expectations. At {high}, {unmet}.")
        }
    })
}

/// To three significant digits, since people read loads and copy them.
pub(super) fn rounded(load: f64) -> f64 {
    format!("{load:.2e}").parse().unwrap_or(load)
}
