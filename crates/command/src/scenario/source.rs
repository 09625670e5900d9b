//! The arguments that name a scenario and change its values.

use std::path::PathBuf;

use clap::Args;

use super::Override;

/// Where a scenario comes from.
#[derive(Args)]
pub struct Source {
    /// The scenario's TOML file
    pub scenario: PathBuf,

    /// Override a scenario value: --set seed=7, --set traffic.0.load=0.6
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<Override>,

    // It lets one list of overrides serve designs of several kinds; that gain was not measured. It is off since a key
    // that does nothing misleads. Turn it on to repeat one run of a sweep. See journal/not-misleading.md.
    /// Only warn if --set names a key that does not apply to this scenario, as a sweep always does
    #[arg(long)]
    pub lenient: bool,
}

impl Source {
    /// The file's name, without its extension.
    pub fn name(&self) -> String {
        self.scenario.file_stem().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// The same with further overrides, which need not all apply.
    pub fn with(&self, more: impl IntoIterator<Item = Override>) -> Self {
        let overrides = self.overrides.iter().cloned().chain(more).collect();
        Self { scenario: self.scenario.clone(), overrides, lenient: true }
    }
}
