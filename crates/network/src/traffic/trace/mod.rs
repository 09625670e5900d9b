//! Traffic from a file. `docs/importing.md` says what each format means.
//!
//! ```text
//!  goal ───┐                          ┌─▶ at endpoints, in the run ──┐
//!  matrix ─┼─▶ draft ─▶ schedule ─▶ rank                             ├─▶ outcome ─▶ account
//!  csv ────┘                          └─▶ in a dry run, before it ───┘
//! ```

mod account;
mod csv;
mod draft;
mod dry_run;
mod fields;
mod format;
mod goal;
mod label_order;
mod layout;
mod matching;
mod matrix;
mod operation;
mod outcome;
mod rank;
mod remains;
mod resources;
mod schedule;
mod signal;
mod starts;

use std::ops::Range;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use warpsim_model::{Bytes, Impossible, Invalid, Portable, Random, SharedBytes, Summary, Time};

use self::account::Account;
use self::draft::Draft;
use self::fields::{Flaw, Terms};
pub use self::format::Format;
use self::operation::{Action, OpId};
use self::outcome::Outcome;
use self::rank::{Rank, Stimulus, Surroundings};
use self::remains::{Remains, Unsettled};
use self::schedule::Schedule;
use self::signal::{BEGINNING, LOCAL_MESSAGES, Signal};
use super::blueprint::Blueprint;
use super::host::Host;
use super::members::Members;
use super::pattern::Pattern;
use super::tally::{Tally, Totals};
use super::volume::{LONGEST, Volume};
use super::workload::{Conclusion, Sequencing, Workload};
use crate::host_costs::HostCosts;
use crate::ids::EndpointId;
use crate::servers::Servers;
use crate::text_file;

const DEFAULT_EAGER_LIMIT: Bytes = Bytes(65_535);

#[derive(Deserialize, JsonSchema)]
pub struct TraceKeys {
    /// A file in one of the `format`s, relative to the scenario. Rank i is the i-th of `endpoints`.
    pub file: String,
    /// The file's format. Default: the one that its name suggests, or else its first word.
    pub format: Option<Format>,
    /// The unit of the file's times, such as `"us"` or `"2.5ns"`. A connection matrix needs it if a flow starts after
    /// time 0. Default: `"ns"` for GOAL; for CSV the unit in its heading, or `"ps"` if it has no heading.
    pub time_unit: Option<String>,
    /// A GOAL send of up to this size finishes at once, and a larger one only when a receive has taken its message.
    /// Default: `"65535B"`.
    pub eager_limit: Option<Bytes>,
}

impl TraceKeys {
    /// The format, unless only the file's text can tell.
    pub fn format(&self) -> Option<Format> {
        self.format.or(Format::of_name(&self.file))
    }
}

pub struct Trace {
    path: String,
    members: Members,
    start: Time,
    schedule: Schedule,
    /// Of the transport.
    mtu: Bytes,
    header: Bytes,
    acknowledges: bool,
    servers: Servers,
    /// If an endpoint has several ranks.
    costs: Option<HostCosts>,
    follows: bool,
}

/// The ranks of one endpoint.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Ranks {
    by_slot: Vec<Rank>,
    /// The file's times count from then.
    origin: Time,
}

impl Trace {
    pub fn new(given: TraceKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let trace = Self {
            schedule: Schedule::new(&compile(&given, entry)?),
            path: given.file,
            members: entry.members.clone(),
            start: entry.start,
            mtu: entry.mtu(),
            header: entry.header(),
            acknowledges: entry.acknowledges(),
            servers: entry.servers().clone(),
            costs: entry.members.slots().are_several().then(|| *entry.host_costs()),
            follows: entry.scope.after.is_some(),
        };
        entry.allow_shared_endpoints();
        if !entry.inputs.was_validated() {
            trace.warn_of_what_cannot_finish(entry)?;
        }
        Ok(trace)
    }

    /// What can't finish is still run as far as it goes, since a trace that was cut short has its uses.
    fn warn_of_what_cannot_finish(&self, entry: &mut Blueprint) -> Result<(), Invalid> {
        let (path, keys) = (&self.path, entry.keys);
        let wire_time = |size| Time(entry.cost(size).wire_time.ceil() as u64);
        let remains = dry_run::play(&self.schedule, wire_time).ok_or_else(|| {
            let problem =
                format!("{path} would last over {} hours of virtual time", LONGEST.0 / 3_600_000_000_000_000);
            keys.invalid("file", problem, "shorten it, or use a smaller `time_unit`")
        })?;
        let account = self.account(&remains);
        if account.operations == 0 {
            let problem = format!("{path} has nothing to run");
            entry.inputs.warn(keys.invalid("file", problem, "check that it was written in full"));
        } else if !account.finished {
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
        } else if let Some(line) = remains.unreceived.iter().map(|&send| self.schedule.line(send)).min() {
            let count = remains.unreceived.len();
            let problem = format!("{path}, line {line}: no receive takes this message (of {count} such)");
            entry.inputs.warn(keys.invalid("file", problem, "add a `recv` with its source and tag"));
        }
        Ok(())
    }

    fn account(&self, remains: &Remains) -> Account {
        Account::new(&Outcome::new(&self.schedule, remains))
    }

    fn handle(
        &self,
        ranks: &mut Ranks,
        slot: u32,
        stimulus: Stimulus,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        let world = &mut Simulated { trace: self, origin: ranks.origin, slot, host };
        ranks.by_slot[slot as usize].handle(stimulus, &self.schedule, world)
    }

    fn receiver_slot(&self, send: OpId) -> u32 {
        self.schedule.action(send).message().map_or(0, |(to, _)| self.members.slot_of(to))
    }
}

/// The file is compiled once on each host, and the host's workers share the result.
fn compile(given: &TraceKeys, entry: &mut Blueprint) -> Result<SharedBytes, Invalid> {
    let (path, key) = (&given.file, format!("{}.file", entry.keys.0));
    let unmapped =
        |error| entry.keys.invalid("file", format!("can't map {path}: {error}"), "free some memory");
    if let Some(bytes) = entry.inputs.compiled(&key).map_err(unmapped)? {
        return Ok(bytes);
    }
    let draft = read(given, entry)?;
    let volume = volume(&draft, entry)?;
    Ok(entry.inputs.share_compiled(&key, path, draft.compile(volume)))
}

fn read(given: &TraceKeys, entry: &mut Blueprint) -> Result<Draft, Invalid> {
    let (path, keys, largest_message) = (&given.file, entry.keys, entry.largest_message());
    let time_unit = given.time_unit.as_ref().map(|unit| {
        // A bare unit is one of it.
        let one = if unit.starts_with(char::is_alphabetic) { "1" } else { "" };
        let time = format!("{one}{unit}").parse().ok().filter(|&time| time > Time::ZERO);
        let fix = "write \"ps\", \"ns\", \"us\", \"ms\", \"s\", or a time such as \"2.5ns\"";
        time.ok_or_else(|| keys.invalid("time_unit", format!("\"{unit}\" is not a unit of time"), fix))
    });
    let time_unit = time_unit.transpose()?;
    let endpoints = entry.members.count;
    let terms = |time_unit| Terms {
        endpoints,
        time_unit,
        is_time_unit_given: given.time_unit.is_some(),
        largest_message,
        eager_limit: given.eager_limit.unwrap_or(DEFAULT_EAGER_LIMIT),
    };
    let blame = |flaw: Flaw| flaw.blame(keys, "file", path);
    let text = text_file::read(keys, "file", path, entry.inputs)?;
    let format = given.format().unwrap_or_else(|| Format::of_text(&text));
    let (mut warnings, mut has_own_unit) = (Vec::new(), false);
    let draft = match format {
        Format::Goal => goal::parse(&text, &terms(time_unit.unwrap_or(Time::from_ns(1)))),
        Format::Htsim => {
            matrix::parse(&text, &terms(time_unit.unwrap_or(Time(1)))).map(|(draft, warning)| {
                warnings.extend(warning);
                draft
            })
        }
        _ => csv::parse(&text, &terms(time_unit.unwrap_or(Time(1)))).map(|(draft, has_unit)| {
            has_own_unit = has_unit;
            draft
        }),
    };
    if given.eager_limit.is_some() && format != Format::Goal {
        entry.ignore("eager_limit", &format!("{path} is not a GOAL schedule"));
    }
    if time_unit.is_some() && has_own_unit {
        entry.ignore("time_unit", &format!("the heading of {path} has the unit of its times"));
    }
    warnings.into_iter().for_each(|warning| entry.inputs.warn(blame(warning)));
    draft.map_err(blame)
}

/// Its end is that of the rank with the most to send or to compute, as if that never waited.
fn volume(draft: &Draft, entry: &Blueprint) -> Result<Volume, Invalid> {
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
    type State = Ranks;

    fn start(&self, host: &mut dyn Host) -> Option<Ranks> {
        let mut numbers = self.members.ranks_at(host.me());
        numbers.retain(|&rank| rank < self.schedule.header().ranks);
        numbers.first()?;
        if self.follows {
            host.set_timer(self.start, BEGINNING);
        }
        let origin = self.start;
        let new = |(number, slot)| {
            Rank::new(number, &self.schedule, &mut Simulated { trace: self, origin, slot, host })
        };
        Some(Ranks { by_slot: numbers.into_iter().zip(0..).map(new).collect(), origin })
    }

    fn on_timer(&self, ranks: &mut Ranks, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        if tag == BEGINNING {
            ranks.origin = host.now();
            return Ok(());
        } else if let Some(send) = tag.checked_sub(LOCAL_MESSAGES) {
            return self.on_message(ranks, host.me(), send, host);
        }
        let signal = Signal::from_tag(tag);
        let slot = match signal {
            Signal::Due | Signal::Free | Signal::Settled => tag - signal.tag(0),
            Signal::Finish(op) | Signal::Input(op) => self.members.slot_of(self.schedule.rank(op)),
            Signal::Sent(send) => self.receiver_slot(send),
        };
        self.handle(ranks, slot, Stimulus::Signal(signal), host)
    }

    fn on_message(
        &self,
        ranks: &mut Ranks,
        _: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        self.handle(ranks, self.receiver_slot(OpId(tag)), Stimulus::Message(OpId(tag)), host)
    }

    fn on_acknowledged(
        &self,
        ranks: &mut Ranks,
        sequence: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        (0..ranks.by_slot.len() as u32)
            .try_for_each(|slot| self.handle(ranks, slot, Stimulus::Acknowledged(sequence), host))
    }

    fn finish(&self, ranks: &Ranks, tally: &mut Tally) {
        ranks.by_slot.iter().for_each(|rank| rank.leave(tally));
    }
}

impl Workload for Trace {
    fn volume(&self) -> Volume {
        self.schedule.header().volume
    }

    fn message_id(&self, tag: u32) -> Option<u64> {
        self.schedule.label(OpId(tag)).strip_prefix("flow ")?.parse().ok()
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

    fn sequencing(&self) -> Sequencing {
        Sequencing::Follows
    }

    fn footprint(&self) -> Bytes {
        self.schedule.footprint()
    }

    fn awaits_acknowledgements(&self) -> bool {
        self.schedule.header().awaits_flows
    }

    fn has_own_connections(&self) -> bool {
        self.schedule.header().has_own_connections
    }

    fn note_failed(&self, tag: u32, tally: &mut Tally) {
        remains::note(tally, Unsettled::Lost, [&OpId(tag)]);
    }

    fn conclude(&self, totals: &Totals) -> Option<Conclusion> {
        let account = self.account(&Remains::new(totals));
        let json = [("trace".to_owned(), json!(account))].into_iter().collect();
        Some(Conclusion {
            summary: Summary { json, text: account.verdict(&self.path) },
            is_stuck: account.is_stuck,
        })
    }
}

/// A rank's place in the simulated network.
struct Simulated<'a> {
    trace: &'a Trace,
    origin: Time,
    slot: u32,
    host: &'a mut dyn Host,
}

impl Simulated<'_> {
    /// The host's costs, if this is another rank of the same endpoint.
    fn costs_to(&self, rank: u32) -> Option<&HostCosts> {
        let Trace { costs, members, .. } = self.trace;
        costs.as_ref().filter(|_| members.at(rank) == self.host.me() && members.slot_of(rank) != self.slot)
    }
}

impl Surroundings for Simulated<'_> {
    fn now(&self) -> Time {
        self.host.now()
    }

    fn start(&self) -> Time {
        self.origin
    }

    fn wire_time(&self, size: Bytes) -> Time {
        let bytes = size.0 + size.0.div_ceil(self.trace.mtu.0) * self.trace.header.0;
        self.host.bandwidth().time_for(Bytes(bytes)).min(LONGEST)
    }

    fn scale_up_time(&self, to: u32, size: Bytes) -> Option<Time> {
        if let Some(costs) = self.costs_to(to) {
            return Some(costs.copying(size));
        }
        let switch = self.trace.servers.switch_between(self.host.me(), self.trace.members.at(to))?;
        Some(switch.bandwidth.time_for(size).min(LONGEST))
    }

    fn acknowledges(&self, peer: u32) -> bool {
        let Trace { acknowledges, servers, members, .. } = self.trace;
        *acknowledges
            && self.costs_to(peer).is_none()
            && servers.through_switch(self.host.me(), members.at(peer)).is_none()
    }

    fn send(&mut self, op: OpId, to: u32, size: Bytes) -> Result<Range<u32>, Impossible> {
        if let Some(time) = self.costs_to(to).map(|costs| costs.between_ranks(size)) {
            self.host.set_timer(time, LOCAL_MESSAGES + op.0);
            return Ok(0..0);
        }
        self.host.send(self.trace.members.at(to), size, op.0)
    }

    fn set_timer(&mut self, delay: Time, signal: Signal) {
        self.host.set_timer(delay, signal.tag(self.slot));
    }

    fn tell(&mut self, rank: u32, signal: Signal) {
        let tag = signal.tag(self.trace.members.slot_of(rank));
        match self.costs_to(rank) {
            Some(_) => self.host.set_timer(Time(1), tag),
            None => self.host.tell(self.trace.members.at(rank), tag),
        }
    }

    fn must_let_time_pass(&self) -> bool {
        self.host.must_let_time_pass()
    }
}
