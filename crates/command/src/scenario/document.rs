//! A scenario's text and overrides, and which line or flag of them is responsible for a key.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::OnceLock;

use miette::{Severity, miette};
use toml::de::{DeTable, DeValue};
use warpsim_model::Invalid;

use super::finding::Excerpt;
use super::ignored::is_within;
use super::{Finding, Override, Source};
use crate::failure::Failure;

/// A scenario as the user wrote it.
pub(super) struct Document {
    name: String,
    pub text: String,
    pub overrides: Vec<Override>,
    places: OnceLock<Places>,
}

/// Where a text's keys are, and where its lines begin.
struct Places {
    keys: HashMap<String, Range<usize>>,
    lines: Vec<usize>,
}

impl Document {
    pub fn read(source: &Source) -> Result<Self, Failure> {
        let name = source.scenario.display().to_string();
        match super::read_text(&source.scenario) {
            Ok(text) => Ok(Self { name, text, overrides: source.overrides.clone(), places: OnceLock::new() }),
            Err(error) => {
                let likely = source.scenario.with_extension("toml");
                let help = if likely != source.scenario && warpsim_files::outside::is_file(&likely) {
                    format!("did you mean {}?", likely.display())
                } else if warpsim_files::outside::metadata(&source.scenario).is_ok_and(|found| found.is_dir())
                {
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
        Self {
            name: crate::directory::JOB.into(),
            text: job.scenario.clone(),
            overrides: Vec::new(),
            places: OnceLock::new(),
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The scenario's values, with the overrides applied.
    pub fn parse(&mut self) -> Result<toml::Table, Failure> {
        let mut table = self.text.parse().map_err(|error: toml::de::Error| {
            let problem = format!("this is not valid TOML: {}", error.message());
            let fix = "write each `key = value` once, with words and quantities in quotes: delay = \"100ns\"";
            let finding = self.finding(Severity::Error, "syntax", Invalid::new("", problem, fix));
            Failure::BadInput(Finding { source: self.excerpt(error.span()), ..finding }.into())
        })?;
        for nth in 0..self.overrides.len() {
            self.overrides[nth].apply(&mut table).map_err(|invalid| self.refuse(&invalid))?;
        }
        Ok(table)
    }

    pub fn refuse(&self, invalid: &Invalid) -> Failure {
        Failure::BadInput(self.finding(Severity::Error, "invalid", invalid.clone()).into())
    }

    /// Points at the last override that affects the key, or else at the file.
    pub fn finding(&self, severity: Severity, code: &'static str, invalid: Invalid) -> Finding {
        let key = &invalid.key;
        let (span, is_exact) = self.places().locate(key);
        // A key may be missing from a table that only an override made.
        let made =
            key.rsplit_once('.').map(|(table, _)| table).filter(|table| !self.places().locate(table).1);
        let is_cause = |value: &&Override| {
            is_within(key, &value.key) || (!is_exact && is_within(&value.key, made.unwrap_or(key)))
        };
        let source = match self.overrides.iter().rfind(is_cause) {
            Some(value) => {
                let flag = format!("--set {value}");
                let span = Some("--set ".len()..flag.len());
                Excerpt { name: "the command line".into(), text: flag, lines_before: 0, span }
            }
            None => self.excerpt(span),
        };
        Finding { severity, code, invalid, source }
    }

    fn places(&self) -> &Places {
        self.places.get_or_init(|| Places::new(&self.text))
    }

    /// The lines of a span, and those round it.
    fn excerpt(&self, span: Option<Range<usize>>) -> Excerpt {
        const CONTEXT: usize = 2;
        let (lines, Range { start, end }) = (&self.places().lines, span.clone().unwrap_or_default());
        let [first, last] = [start, end].map(|offset| lines.partition_point(|&line| line <= offset) - 1);
        let lines_before = first.saturating_sub(CONTEXT);
        let (from, to) =
            (lines[lines_before], lines.get(last + 1 + CONTEXT).copied().unwrap_or(self.text.len()));
        let (name, text) = (self.name.clone(), self.text[from..to].to_owned());
        Excerpt { name, text, lines_before, span: span.map(|span| span.start - from..span.end - from) }
    }
}

impl Places {
    fn new(text: &str) -> Self {
        let lines = [0].into_iter().chain(text.match_indices('\n').map(|(end, _)| end + 1)).collect();
        let mut places = Self { keys: HashMap::new(), lines };
        if let Ok(root) = DeTable::parse(text) {
            places.add("", &DeValue::Table(root.into_inner()));
        }
        places
    }

    fn add(&mut self, prefix: &str, value: &DeValue) {
        let mut add = |part: &dyn std::fmt::Display, inner: &DeValue, span| {
            if matches!(inner, DeValue::Table(_) | DeValue::Array(_)) {
                self.add(&format!("{prefix}{part}."), inner);
            }
            self.keys.insert(format!("{prefix}{part}"), span);
        };
        match value {
            DeValue::Table(table) => table.iter().for_each(|(name, inner)| {
                let span = name.span().start.min(inner.span().start)..name.span().end.max(inner.span().end);
                add(name.get_ref(), inner.get_ref(), span)
            }),
            DeValue::Array(list) => {
                list.iter().enumerate().for_each(|(nth, item)| add(&nth, item.get_ref(), item.span()))
            }
            _ => {}
        }
    }

    /// Where `key` is written, and true; or else where the nearest table round it is, and false.
    fn locate(&self, key: &str) -> (Option<Range<usize>>, bool) {
        let mut outwards = std::iter::successors(Some(key), |key| Some(key.rsplit_once('.')?.0));
        (outwards.find_map(|key| self.keys.get(key)).cloned(), self.keys.contains_key(key))
    }
}
