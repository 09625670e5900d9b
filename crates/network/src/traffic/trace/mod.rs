//! Traffic from a file. `docs/importing.md` says what each format means.
//!
//! ```text
//!  goal ───┐                          ┌─▶ at endpoints, in the run ──┐
//!  matrix ─┼─▶ draft ─▶ schedule ─▶ rank                             ├─▶ outcome ─▶ account
//!  csv ────┘                          └─▶ in a rehearsal, before it ─┘
//! ```

mod account;
mod csv;
mod draft;
mod fields;
mod goal;
mod layout;
mod matching;
mod matrix;
mod operation;
mod outcome;
mod rank;
mod rehearsal;
mod schedule;
mod signal;

use std::ops::Range;
use std::path::Path;

use serde_json::json;
use warpsim_model::{Bytes, Impossible, Inputs, Invalid, Random, SharedBytes, Summary, Time};

use self::account::Account;
use self::draft::Draft;
use self::fields::{Flaw, Terms};
use self::operation::{Action, OpId};
use self::outcome::Outcome;
use self::outcome::Remains;
pub use self::outcome::RemainsTally;
pub use self::rank::Rank;
use self::rank::{Stimulus, Surroundings};
use self::schedule::Schedule;
use self::signal::Signal;
use super::members::Members;
use super::{Conclusion, Entry, Host, LONGEST, Pattern, PatternTally, PatternTotals, Role, Volume, miscast};
use crate::ids::{EndpointId, EntryId};
use crate::text_file;

const DEFAULT_EAGER_LIMIT: Bytes = Bytes(65_535);

pub struct Trace {
    entry: EntryId,
    path: String,
    members: Members,
    start: Time,
    schedule: Schedule,
}

impl Trace {
    pub(super) fn new(entry: &Entry, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let path = entry.keys.required("file", entry.given.file.clone())?;
        let schedule = Schedule::new(&compile(&path, entry, inputs)?);
        let trace =
            Self { entry: entry.id, path, members: entry.members.clone(), start: entry.start, schedule };
        if !inputs.was_validated() {
            trace.rehearse(entry, inputs)?;
        }
        Ok(trace)
    }

    /// What can't finish is still run as far as it goes, since a trace that was cut short has its uses.
    fn rehearse(&self, entry: &Entry, inputs: &mut dyn Inputs) -> Result<(), Invalid> {
        let (path, keys) = (&self.path, entry.keys);
        let wire_time = |size| Time(entry.cost(size).wire_time.ceil() as u64);
        let remains = rehearsal::rehearse(&self.schedule, wire_time).ok_or_else(|| {
            let problem =
                format!("{path} would last over {} hours of virtual time", LONGEST.0 / 3_600_000_000_000_000);
            keys.invalid("file", problem, "shorten it, or use a smaller `time_unit`")
        })?;
        let account = self.account(&remains);
        if !account.finished {
            let Account { unfinished_operations: unfinished, operations, .. } = account;
            let problem = format!(
                "even on an ideal network, {unfinished} of the {operations} operations in {path} never finish:{}",
                account.waits()
            );
            inputs.warn(keys.invalid(
                "file",
                problem,
                "give them what they wait for; a run goes only as far as it can",
            ));
        } else if let Some(line) = remains.unreceived.iter().map(|&send| self.schedule.line(send)).min() {
            let count = remains.unreceived.len();
            let problem = format!("{path}, line {line}: no receive takes this message (of {count} such)");
            inputs.warn(keys.invalid("file", problem, "add a `recv` with its source and tag"));
        }
        Ok(())
    }

    fn account(&self, remains: &Remains) -> Account {
        Account::new(&Outcome::new(&self.schedule, remains))
    }

    fn handle(&self, role: &mut Role, stimulus: Stimulus, host: &mut Host) -> Result<(), Impossible> {
        let Role::Trace(rank) = role else { return Err(miscast(role)) };
        rank.handle(stimulus, &self.schedule, &mut Seat { trace: self, host })
    }
}

/// The file is compiled once on each host, and the host's workers share the result.
fn compile(path: &str, entry: &Entry, inputs: &mut dyn Inputs) -> Result<SharedBytes, Invalid> {
    let key = format!("{}.file", entry.keys.0);
    let unmapped =
        |error| entry.keys.invalid("file", format!("can't map {path}: {error}"), "free some memory");
    if let Some(bytes) = inputs.compiled(&key).map_err(unmapped)? {
        return Ok(bytes);
    }
    let draft = read(path, entry, inputs)?;
    let volume = volume(&draft, entry)?;
    Ok(inputs.share_compiled(&key, path, draft.compile(volume)))
}

fn read(path: &str, entry: &Entry, inputs: &mut dyn Inputs) -> Result<Draft, Invalid> {
    let Entry { given, keys, .. } = entry;
    let time_unit = given.time_unit.as_ref().map(|unit| {
        // A bare unit is one of it.
        let one = if unit.starts_with(char::is_alphabetic) { "1" } else { "" };
        let time = format!("{one}{unit}").parse().ok().filter(|&time| time > Time::ZERO);
        let fix = "write \"ps\", \"ns\", \"us\", \"ms\", \"s\", or a time such as \"2.5ns\"";
        time.ok_or_else(|| keys.invalid("time_unit", format!("\"{unit}\" is not a unit of time"), fix))
    });
    let time_unit = time_unit.transpose()?;
    let terms = |time_unit| Terms {
        endpoints: entry.members.count,
        time_unit,
        largest_message: entry.largest_message(),
        eager_limit: given.eager_limit.unwrap_or(DEFAULT_EAGER_LIMIT),
    };
    let blame =
        |Flaw { line, problem, fix }| keys.invalid("file", format!("{path}, line {line}: {problem}"), fix);
    let extension = Path::new(path).extension().map(|extension| extension.to_ascii_lowercase());
    let extension = extension.as_ref().and_then(|extension| extension.to_str());
    if given.eager_limit.is_some() && extension != Some("goal") {
        inputs.ignore(&format!("{}.eager_limit", keys.0), &format!("{path} is not a GOAL schedule"));
    }
    if time_unit.is_some() && !matches!(extension, Some("goal" | "cm")) {
        inputs.ignore(&format!("{}.time_unit", keys.0), "the times of CSV are in picoseconds");
    }
    let text = text_file::read(*keys, "file", path, inputs)?;
    let draft = match extension {
        Some("goal") => goal::parse(&text, &terms(time_unit.unwrap_or(Time::from_ns(1)))),
        Some("cm") => matrix::parse(&text, &terms(time_unit.unwrap_or(Time(1)))).map(|(draft, warning)| {
            warning.into_iter().for_each(|warning| inputs.warn(blame(warning)));
            draft
        }),
        _ => csv::parse(&text, &terms(Time(1))),
    };
    draft.map_err(blame)
}

/// Its end is that of the rank with the most to send or to compute, as if that never waited.
fn volume(draft: &Draft, entry: &Entry) -> Result<Volume, Invalid> {
    #[derive(Clone, Copy, Default)]
    struct Work {
        packets: f64,
        sending: f64,
        computing: f64,
        last_start: f64,
    }
    let (mut volume, mut ranks) =
        (Volume { start: entry.start, ..Volume::default() }, vec![Work::default(); draft.ranks as usize]);
    for op in draft.operations() {
        let (action, work) = (draft.action(op), &mut ranks[draft.homes[op.index()] as usize]);
        if let Some((_, size)) = action.message() {
            let cost = entry.cost(size);
            volume.messages += 1.0;
            work.packets += cost.packets;
            work.sending += cost.wire_time;
            work.last_start = work.last_start.max(action.not_before().0 as f64);
        } else if let Action::Compute { time, cpu: 0 } = action {
            work.computing += time.0 as f64;
        }
    }
    for Work { packets, sending, computing, last_start } in ranks {
        volume.packets += packets;
        volume.wire_time += sending;
        volume.end = volume.end.max(entry.end("file", packets, sending.max(computing).max(last_start))?);
    }
    Ok(volume)
}

impl Pattern for Trace {
    fn start(&self, host: &mut Host) -> Option<Role> {
        let number = self.members.rank_of(host.me()).filter(|&rank| rank < self.schedule.header().ranks)?;
        Some(Role::Trace(Box::new(Rank::new(number, &self.schedule, &mut Seat { trace: self, host }))))
    }

    fn on_timer(&self, role: &mut Role, tag: u32, host: &mut Host) -> Result<(), Impossible> {
        self.handle(role, Stimulus::Signal(Signal::from_tag(tag)), host)
    }

    fn on_message(
        &self,
        role: &mut Role,
        _: EndpointId,
        tag: u32,
        host: &mut Host,
    ) -> Result<(), Impossible> {
        self.handle(role, Stimulus::Message(OpId(tag)), host)
    }

    fn awaits_acknowledgements(&self) -> bool {
        self.schedule.header().awaits_flows
    }

    fn on_acknowledged(&self, role: &mut Role, sequence: u32, host: &mut Host) -> Result<(), Impossible> {
        self.handle(role, Stimulus::Acknowledged(sequence), host)
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        let count = self.schedule.operations().len() as u64;
        // In most traces a third of the operations or more are sends.
        (0..count.min(32)).find_map(|_| {
            let op = OpId(random.below(count) as u32);
            let (to, _) = self.schedule.action(op).message()?;
            Some((self.members.at(self.schedule.rank(op)), self.members.at(to)))
        })
    }

    fn volume(&self) -> Volume {
        self.schedule.header().volume
    }

    fn footprint(&self) -> Bytes {
        self.schedule.footprint()
    }

    fn finish(&self, role: &Role, totals: &mut PatternTally) {
        if let Role::Trace(rank) = role {
            rank.leave(totals.trace.at(self.entry));
        }
    }

    fn note_failed(&self, tag: u32, totals: &mut PatternTally) {
        totals.trace.at(self.entry).lost.insert(OpId(tag));
    }

    fn conclude(&self, totals: &PatternTotals) -> Option<Conclusion> {
        let account = self.account(totals.trace.get(&self.entry).unwrap_or(&Remains::default()));
        let json = [("trace".to_owned(), json!(account))].into_iter().collect();
        Some(Conclusion {
            summary: Summary { json, text: account.verdict(&self.path) },
            is_stuck: account.is_stuck,
        })
    }
}

/// A rank's place in the simulated network.
struct Seat<'a, 'host, 'cx> {
    trace: &'a Trace,
    host: &'a mut Host<'host, 'cx>,
}

impl Surroundings for Seat<'_, '_, '_> {
    fn now(&self) -> Time {
        self.host.cx.now()
    }

    fn start(&self) -> Time {
        self.trace.start
    }

    fn wire_time(&self, size: Bytes) -> Time {
        let Host { network, nic, .. } = &self.host;
        let bytes = size.0 + network.transport.packets(size) * u64::from(network.transport.header);
        network.links[nic.port.link].bandwidth.time_for(Bytes(bytes)).min(LONGEST)
    }

    fn acknowledges(&self) -> bool {
        self.host.network.transport.reliable
    }

    fn send(&mut self, op: OpId, to: u32, size: Bytes) -> Result<Range<u32>, Impossible> {
        let first = self.host.nic.next_sequence;
        self.host.send(self.trace.members.at(to), size, op.0)?;
        Ok(first..self.host.nic.next_sequence)
    }

    fn set_timer(&mut self, delay: Time, signal: Signal) {
        self.host.set_timer(delay, signal.tag());
    }

    fn tell(&mut self, rank: u32, signal: Signal) {
        self.host.tell(self.trace.members.at(rank), signal.tag());
    }
}
