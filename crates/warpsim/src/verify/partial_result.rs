//! Comparing `partial.json`, and the tables that belong to it, with a replay.

use std::path::Path;

use miette::miette;
use warpsim_model::Time;
use warpsim_runtime::{Job, Replay, Simulation};
use warpsim_store::{own, unless_absent};

use super::comparison::{DIFFERS, EXTRA, compare_tables};
use super::tables::ReplayedTables;
use crate::directory::PARTIAL;
use crate::failure::{Failure, While};
use crate::{console, partial};

/// A `partial.json` as it was at first. A run that goes on may replace or remove it before the replay gets there.
pub(super) struct PartialResult<'a> {
    out: &'a Path,
    pub until: Time,
    text: Vec<u8>,
}

impl<'a> PartialResult<'a> {
    pub fn read(out: &'a Path) -> Result<Option<Self>, Failure> {
        let file = out.join(PARTIAL);
        let reading = format!("reading {}", file.display());
        let Some(text) = unless_absent(own::read(&file)).while_(&reading)? else { return Ok(None) };
        match serde_json::from_slice::<serde_json::Value>(&text).while_(&reading)?["until_ps"].as_u64() {
            Some(until) => Ok(Some(Self { out, until: Time(until), text })),
            None => Err(Failure::Other(miette!("{} has no until_ps", file.display()))),
        }
    }

    /// There is a `replay` unless the run halts before that time, and there are `tables` unless the folder's are a result's.
    pub fn compare(
        &self,
        replay: Option<&dyn Replay>,
        tables: Option<ReplayedTables>,
        (job, simulation): (&Job, &dyn Simulation),
    ) -> Result<(), Failure> {
        const DOING: &str = "summing up the replay";
        let &Self { out, until, ref text } = self;
        let object = |problem| Err(Failure::Other(miette!("{} {problem}", out.join(PARTIAL).display())));
        let Some(replay) = replay else { return object(EXTRA) };
        let Ok((ledger, rows)) = simulation.partial_ledger(&replay.cut(until).shards, until).while_(DOING)?
        else {
            return object(EXTRA);
        };
        let Ok(conclusion) = simulation.conclude_partial(&[&ledger], until).while_(DOING)? else {
            return object(EXTRA);
        };
        if partial::json(&conclusion, job, until).as_bytes() != text {
            return object(DIFFERS);
        }
        console::print("partial.json matches the sequential run, byte for byte");
        let Some(mut tables) = tables else { return Ok(()) };
        tables.add_rows(&rows)?;
        let compared = compare_tables(out, tables, &conclusion);
        let has_gone_on = Self::read(out)?.is_none_or(|now| now.until != until);
        if has_gone_on { Ok(()) } else { compared }
    }
}
