//! Traffic from a file. `docs/importing.md` says what each format means.
//!
//! ```text
//!                                                   ┌─▶ at endpoints, in the run ──┐
//!  read ─▶ schedule ─▶ replay ─▶ order ─▶ program ─▶ job                           ├─▶ outcome ─▶ account
//!                                                   └─▶ in a dry run, before it ───┘
//! ```
//!
//! The dry run is left out if there is a [proof] that it would find nothing.

pub(super) mod account;
mod bulk;
mod dry_run;
mod format;
mod keys;
mod layout;
mod matching;
mod nics;
mod operation;
mod order;
mod outcome;
mod packed;
mod program;
mod proof;
pub(super) mod read;
mod remains;
mod replay;
mod resources;
mod schedule;
mod starts;

use serde_json::json;
use warpsim_model::{Bytes, Impossible, Invalid, Random, Summary, Time};

use self::account::Account;
pub use self::format::Format;
pub use self::keys::TraceKeys;
use self::operation::OpId;
use self::order::Progress;
use self::remains::{Remains, Unsettled};
use self::replay::Replay;
use self::schedule::Schedule;
use super::blueprint::Blueprint;
use super::host::Host;
use super::job::{Job, Ranks};
use super::pattern::Pattern;
use super::tally::{Tally, Totals};
use super::volume::{LONGEST, Volume};
use super::workload::{Conclusion, Sequencing, Workload};
use crate::ids::EndpointId;

/// A trace of more operations has no dry run, which takes up to three seconds for each million.
const MOST_PLAYED: u64 = 8_000_000;

/// A job whose result tells of its operations, and not of iterations.
pub struct Trace {
    job: Job<Replay>,
    path: String,
    /// Whether this entry has compiled the schedule. Later ones that name the same file share it.
    is_first: bool,
}

impl Trace {
    pub fn new(given: TraceKeys, format: Format, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let earlier = read::compiled(&given, entry)?;
        let is_first = earlier.is_none();
        let schedule = earlier.map_or_else(|| read::compile(&given, format, entry), Ok)?;
        let (header, path) = (*schedule.header(), given.file);
        let units = [("time", given.time_unit.is_some()), ("size", given.size_unit.is_some())];
        for ((what, _), _) in
            units.into_iter().zip(header.own_units).filter(|&((_, is_given), is_own)| is_given && is_own)
        {
            entry.ignore(
                &format!("{what}_unit"),
                &format!("the heading of {path} has the unit of its {what}s"),
            );
        }
        if header.contents.operations == 0 {
            let problem = format!("{path} has nothing to run");
            entry.inputs.warn(entry.keys.invalid("file", problem, "check that it was written in full"));
        }
        let nics = nics::seat(given.nics.filter(|_| format == Format::Goal), &header, &path, entry)?;
        let trace = Self { job: program::job(schedule, nics, entry), path, is_first };
        let may_wait = matches!(format, Format::Goal | Format::Htsim);
        if is_first && may_wait && header.contents.operations <= MOST_PLAYED && !entry.inputs.was_validated()
        {
            trace.warn_of_what_cannot_finish(entry)?;
        }
        Ok(trace)
    }

    fn schedule(&self) -> &Schedule {
        &self.job.program.schedule
    }

    /// What can't finish is still run as far as it goes, since a trace that was cut short has its uses.
    fn warn_of_what_cannot_finish(&self, entry: &mut Blueprint) -> Result<(), Invalid> {
        if proof::always_finishes(&self.job.program, entry) {
            return Ok(());
        }
        let (path, keys) = (&self.path, entry.keys);
        let totals = dry_run::play(self, entry).ok_or_else(|| {
            let problem =
                format!("{path} would last over {} hours of virtual time", LONGEST.0 / 3_600_000_000_000_000);
            keys.invalid("file", problem, "shorten it, or use a smaller `time_unit`")
        })?;
        let remains = Remains::new(&totals);
        let account = Account::new(self.schedule(), &remains);
        if !account.finished {
            let Account { unfinished_operations: unfinished, operations, .. } = account;
            let problem = format!(
                "even on an ideal network, {unfinished} of the {operations} operations in {path} never finish:{}",
                account.waits()
            );
            entry.inputs.warn(keys.invalid(
                "file",
                problem,
                "give them what they wait for; a run goes only as far as it can",
            ));
        } else if let Some(line) = remains.unreceived.iter().map(|&send| self.schedule().line(send)).min() {
            let count = remains.unreceived.len();
            let problem = format!("{path}, line {line}: no receive takes this message (of {count} such)");
            entry.inputs.warn(keys.invalid("file", problem, "add a `recv` with its source and tag"));
        }
        Ok(())
    }
}

impl Pattern for Trace {
    /// A [further nic](nics) has no ranks.
    type State = Option<Ranks<Progress>>;

    fn start(&self, host: &mut dyn Host) -> Option<Self::State> {
        self.job.start(host).map(Some).or(self.job.program.is_further_nic(host).then_some(None))
    }

    fn on_timer(&self, ranks: &mut Self::State, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        match ranks {
            Some(ranks) => self.job.on_timer(ranks, tag, host),
            None => self.job.program.send_posted(tag, host),
        }
    }

    fn on_message(
        &self,
        ranks: &mut Self::State,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        let Some(ranks) = ranks else {
            self.job.program.pass_on(OpId(tag), host);
            return Ok(());
        };
        self.job.on_message(ranks, source, tag, host)
    }

    fn on_acknowledged(
        &self,
        ranks: &mut Self::State,
        sequence: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        ranks.as_mut().map_or(Ok(()), |ranks| self.job.on_acknowledged(ranks, sequence, host))
    }

    fn finish(&self, ranks: &Self::State, tally: &mut Tally) {
        for rank in ranks.iter().flat_map(Ranks::iter) {
            rank.progress().leave(tally);
            remains::note(tally, Unsettled::Waiting, rank.transfers().map(OpId));
        }
    }
}

impl Workload for Trace {
    fn volume(&self) -> Volume {
        self.job.volume()
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        self.job.sample_flow(random)
    }

    fn message_id(&self, tag: u32) -> Option<u64> {
        let schedule = Some(self.schedule()).filter(|schedule| schedule.header().format == Format::Htsim)?;
        schedule.label(OpId(tag)).strip_prefix("flow ")?.parse().ok()
    }

    fn sequencing(&self) -> Sequencing {
        Sequencing::Follows
    }

    fn footprint(&self) -> Bytes {
        if self.is_first { self.schedule().footprint() } else { Bytes::ZERO }
    }

    fn awaits_acknowledgements(&self) -> bool {
        self.schedule().header().contents.awaits_flows
    }

    fn lead_time(&self) -> Time {
        self.schedule().header().contents.first_start.unwrap_or_default()
    }

    fn lead_time_of_bulk(&self) -> Time {
        let first = self.lead_time();
        if self.is_timed() { bulk::beginning(first, self.schedule()) } else { first }
    }

    fn is_timed(&self) -> bool {
        let header = self.schedule().header();
        matches!(header.format, Format::Csv | Format::Htsim | Format::Ns3)
            && !(header.contents.awaits_flows || header.contents.awaits_arrivals)
    }

    fn has_own_connections(&self) -> bool {
        matches!(self.schedule().header().format, Format::Htsim | Format::Ns3)
    }

    fn has_timeline(&self) -> bool {
        self.schedule().header().format == Format::Goal
    }

    fn note_failed(&self, tag: u32, tally: &mut Tally) {
        remains::note(tally, Unsettled::Lost, [OpId(tag)]);
    }

    fn conclude(&self, totals: &Totals) -> Option<Conclusion> {
        let account = Account::new(self.schedule(), &Remains::new(totals));
        let json = [("trace".to_owned(), json!(account))].into_iter().collect();
        Some(Conclusion {
            summary: Summary { json, text: account.verdict(&self.path) },
            is_stuck: account.is_stuck,
        })
    }
}
