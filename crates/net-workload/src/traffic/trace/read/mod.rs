//! From a trace's file to its schedule. The text is parsed a piece at a time on all cores, and each rank compiled by itself.
//!
//! ```text
//!            ┌─▶ goal ──────────────────────┐
//!  pieces ───┤                              ├─▶ section ─▶ draft
//!            └─▶ csv, matrix, ns3 ─▶ spool ─┘
//! ```

mod csv;
mod draft;
pub(in crate::traffic) mod fields;
mod goal;
mod label_order;
mod matrix;
mod ns3;
mod pieces;
mod piles;
mod section;
mod spool;

use warpsim_model::{Inputs, Invalid, Time};

use self::fields::{Flaw, Terms};
use self::pieces::Text;
use super::format::Format;
use super::keys::TraceKeys;
use super::schedule::Schedule;
use crate::scenario::keys::Keys;
use crate::text_file;
use crate::traffic::blueprint::Blueprint;

/// The one that is given, or else that of the file's name or of its beginning.
pub fn format(given: &TraceKeys, entry: &mut Blueprint) -> Result<Format, Invalid> {
    if let Some(format) = given.format() {
        return Ok(format);
    }
    match compiled(given, entry)? {
        Some(schedule) => Ok(schedule.header().format),
        None => with_text(&given.file, entry.keys, entry.inputs, |text| Format::of_text(&text.head())),
    }
}

/// The schedule, if an earlier entry or another process of this host has read the file in the same way.
pub fn compiled(given: &TraceKeys, entry: &mut Blueprint) -> Result<Option<Schedule>, Invalid> {
    let (path, keys) = (&given.file, entry.keys);
    let unmapped = |error| keys.invalid("file", format!("can't map {path}: {error}"), "free some memory");
    let Some(bytes) = entry.inputs.compiled(&key(given)).map_err(unmapped)? else { return Ok(None) };
    let schedule = Schedule::new(&bytes);
    let seated =
        Terms::new(given, Time(1), entry)?.seat(schedule.header().ranks, schedule.header().ranks_line);
    seated.map(|_| Some(schedule)).map_err(|flaw| flaw.blame(keys, "file", path))
}

pub fn compile(given: &TraceKeys, format: Format, entry: &mut Blueprint) -> Result<Schedule, Invalid> {
    let usual_unit = match format {
        Format::Goal => Time::from_ns(1),
        Format::Ns3 => Time::from_ns(1_000_000_000),
        _ => Time(1),
    };
    let (terms, numbering) = (Terms::new(given, usual_unit, entry)?, entry.numbering());
    let (path, keys) = (&given.file, entry.keys);
    let blame = |flaw: Flaw| flaw.blame(keys, "file", path);
    let draft = with_text(path, keys, entry.inputs, |text| match format {
        Format::Goal => goal::parse(text, &terms),
        Format::Htsim => matrix::parse(text, &terms),
        Format::Ns3 => ns3::parse(text, &terms, numbering),
        _ => csv::parse(text, &terms),
    });
    let mut draft = draft?.map_err(blame)?;
    draft.warnings.drain(..).for_each(|warning| entry.inputs.warn(blame(warning)));
    let compiled = draft.finish(format, entry)?;
    let shared = entry.inputs.share_written(&key(given), path, compiled.size(), &|to| compiled.write(to));
    Ok(Schedule::new(&shared.map_err(|error| text_file::unreadable(keys, "file", path, error))?))
}

/// All of an entry that its schedule depends on.
fn key(given: &TraceKeys) -> String {
    let sizes = [given.size_unit, given.eager_limit].map(|size| size.map(|it| it.0));
    format!("trace {:?}", (&given.file, given.format(), &given.time_unit, sizes))
}

fn with_text<T>(
    path: &str,
    keys: Keys,
    inputs: &mut dyn Inputs,
    read: impl FnOnce(&mut Text) -> T,
) -> Result<T, Invalid> {
    let unreadable = |error| text_file::unreadable(keys, "file", path, error);
    let mut text = Text::new(inputs.read_in_pieces(path).map_err(unreadable)?);
    let outcome = read(&mut text);
    text.error.map_or(Ok(outcome), |error| Err(unreadable(error)))
}
