//! A study reads its scenario once for each run, and must find the same files each time.

use std::collections::BTreeMap;
use std::sync::Arc;

use miette::miette;

use crate::failure::Failure;
use crate::scenario::Scenario;

/// What the runs of one study have read so far.
#[derive(Default)]
pub(super) struct Inputs {
    text: Option<String>,
    /// The files of the runs, by the names that their scenarios give, without repeats.
    file_sets: Vec<Arc<BTreeMap<String, String>>>,
}

impl Inputs {
    /// Refuses a scenario whose files are not as earlier runs found them. Runs that read the same files get to share one
    /// copy, since a trace may be large.
    pub fn admit(&mut self, scenario: &mut Scenario) -> Result<(), Failure> {
        if self.text.get_or_insert_with(|| scenario.text().to_owned()) != scenario.text() {
            return Err(edited(scenario.name()));
        }
        let files = &mut scenario.job.files;
        for earlier in &self.file_sets {
            let differs =
                |(name, text): &(&String, &String)| earlier.get(*name).is_some_and(|old| old != *text);
            if let Some((name, _)) = files.iter().find(differs) {
                return Err(edited(name));
            }
            if earlier.keys().eq(files.keys()) {
                *files = earlier.clone();
                return Ok(());
            }
        }
        self.file_sets.push(files.clone());
        Ok(())
    }

    /// For runs that all name the same files: refuses them if a file that is optional has come or gone.
    pub fn require_one_file_set(&self) -> Result<(), Failure> {
        if self.file_sets.len() > 1 { Err(edited("A trace that the scenario names")) } else { Ok(()) }
    }
}

fn edited(what: &str) -> Failure {
    let help = "run the command again, and leave its files alone until it has ended";
    Failure::BadInput(miette!(
        help = help,
        "{what} was edited meanwhile, so the runs would be of two designs"
    ))
}
