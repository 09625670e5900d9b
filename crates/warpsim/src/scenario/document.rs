//! A scenario's text and overrides, and which line or flag of them is responsible for a key.

use std::ops::Range;

use miette::{NamedSource, Severity, miette};
use toml::de::{DeTable, DeValue};
use warpsim_model::Invalid;

use super::ignored::is_within;
use super::{Finding, Override, Source};
use crate::failure::Failure;

/// A scenario as the user wrote it.
pub(super) struct Document {
    name: String,
    pub text: String,
    overrides: Vec<Override>,
}

impl Document {
    pub fn read(source: &Source) -> Result<Self, Failure> {
        let name = source.scenario.display().to_string();
        match super::read_text(&source.scenario) {
            Ok(text) => Ok(Self { name, text, overrides: source.overrides.clone() }),
            Err(error) => {
                let likely = source.scenario.with_extension("toml");
                let help = if likely != source.scenario && likely.is_file() {
                    format!("did you mean {}?", likely.display())
                } else if source.scenario.is_dir() {
                    format!("give the scenario's TOML file first; to resume a run, add --out {name}")
                } else {
                    "give the path of a TOML file; the command `examples` writes some to start from"
                        .to_owned()
                };
                Err(Failure::BadInput(miette!(help = help, "can't read {name}: {error}")))
            }
        }
    }

    pub fn of_job(job: &warpsim_runtime::Job) -> Self {
        Self { name: crate::directory::JOB.into(), text: job.scenario.clone(), overrides: Vec::new() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The scenario's values, with the overrides applied.
    pub fn parse(&self) -> Result<toml::Table, Failure> {
        let mut table = self.text.parse().map_err(|error: toml::de::Error| {
            let problem = format!("this is not valid TOML: {}", error.message());
            let fix = "write each `key = value` once, with words and quantities in quotes: delay = \"100ns\"";
            let finding = self.finding(Severity::Error, "syntax", Invalid::new("", problem, fix));
            Failure::BadInput(Finding { span: error.span(), ..finding }.into())
        })?;
        for value in &self.overrides {
            value.apply(&mut table).map_err(|invalid| self.refuse(&invalid))?;
        }
        Ok(table)
    }

    pub fn refuse(&self, invalid: &Invalid) -> Failure {
        Failure::BadInput(self.finding(Severity::Error, "invalid", invalid.clone()).into())
    }

    /// Points at the last override that affects the key, or else at the file.
    pub fn finding(&self, severity: Severity, code: &'static str, invalid: Invalid) -> Finding {
        let key = &invalid.key;
        let (span, is_exact) = locate(&self.text, key);
        // A key may be missing from a table that only an override made.
        let made = key.rsplit_once('.').map(|(table, _)| table).filter(|table| !locate(&self.text, table).1);
        let is_cause = |value: &&Override| {
            is_within(key, &value.key) || (!is_exact && is_within(&value.key, made.unwrap_or(key)))
        };
        let (source, span) = match self.overrides.iter().rfind(is_cause) {
            Some(value) => {
                let flag = format!("--set {value}");
                (NamedSource::new("the command line", flag.clone()), Some("--set ".len()..flag.len()))
            }
            None => (NamedSource::new(&self.name, self.text.clone()), span),
        };
        Finding { severity, code, invalid, source, span }
    }
}

/// Where `key` is written, and true; or else where the nearest table round it is, and false.
fn locate(text: &str, key: &str) -> (Option<Range<usize>>, bool) {
    let Ok(root) = DeTable::parse(text) else { return (None, false) };
    let root = DeValue::Table(root.into_inner());
    let (mut value, mut span) = (&root, None);
    for part in key.split('.') {
        let found = match value {
            DeValue::Table(table) => {
                table.iter().find(|(name, _)| name.get_ref() == part).map(|(name, value)| {
                    (value, name.span().start.min(value.span().start)..name.span().end.max(value.span().end))
                })
            }
            DeValue::Array(list) => {
                part.parse().ok().and_then(|i: usize| list.get(i)).map(|item| (item, item.span()))
            }
            _ => None,
        };
        let Some((inner, place)) = found else { return (span, false) };
        (value, span) = (inner.get_ref(), Some(place));
    }
    (span, true)
}
