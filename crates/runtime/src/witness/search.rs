//! Makes each call of a batch in each *state* that calls can leave the memory outside the LPs in.
//!
//! A worker may make any calls in any order, and several times, so no call may depend on that state. The search begins
//! with the model as it was built, which for most is the only one. Each call that writes leads to another. A write is no
//! fault, since a cache writes too: only a call that does something else is.
//!
//! A cache or a counter has more states than can be tried. So the first few after the built one *gather* a call for each
//! byte that no state has changed yet. That way a flag is soon up, however many entries of a cache come before it.
//!
//! A model does not pass if its calls can't all be made on it as it was built, or if what they leave can't be tried.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Write};
use std::sync::Once;
use std::time::{Duration, Instant};

use warpsim_engine::check::{Finding, Obstacle};
use warpsim_model::{LpId, mix};

use super::pass::{Agrees, Passes, Report};
use crate::procfs;
use crate::shared::undo::Changes;

/// So many states gather calls.
const GATHERING_STATES: usize = 4;
/// So many are always tried, if there are as many.
const LEAST_STATES: usize = 8;
/// More are tried up to this number, or until the states of a batch have taken this much processor time.
const MOST_STATES: usize = 256;
const MOST_TIME: Duration = Duration::from_secs(1);
/// To undo a large cache is to have every call fill it anew. That is done for so many bytes in each state, and then it is
/// kept. This is no time, so that the verdict does not depend on the machine.
const REFILLING: usize = 16 << 30;
/// So many calls may be *opaque*: they can't be undone. The state that each leaves is tried, and takes forks for all others.
const MOST_OPAQUE: usize = 32;
/// If calls still write in a state after this long, the user is told why the check is slow.
const SLOW_STATE: Duration = Duration::from_secs(60);
/// If some call was not undone, the LPs are tried apart, in so many processes at most.
const GROUPS: u32 = 127;

/// The calls that lead to a state from the built one.
type Path = Vec<usize>;

pub(super) struct Search<'a> {
    passes: &'a Passes,
    agrees: Agrees<'a>,
    waiting: VecDeque<Path>,
    /// The next state that gathers calls.
    gathered: Option<Path>,
    /// The hashes of the states that have been tried or are waiting.
    known: BTreeSet<u64>,
    /// The bytes that were changed in a state that has been tried.
    covered: Bytes,
    /// The first call whose large cache was kept.
    kept: Option<usize>,
    /// The calls that could not be undone.
    opaque: BTreeSet<usize>,
    has_other_allocator: bool,
}

/// As in [`Changes::bytes`].
#[derive(Default)]
struct Bytes(BTreeMap<usize, u8>);

impl Bytes {
    /// Adds those that have changed and are not in `except`, and says whether any was new.
    fn add(&mut self, changes: &Changes, except: &Self) -> bool {
        let mut is_new = false;
        for &(address, bits) in &changes.bytes {
            let (bits, had) =
                (bits & !except.0.get(&address).unwrap_or(&0), self.0.entry(address).or_default());
            is_new |= bits & !*had != 0;
            *had |= bits;
        }
        is_new
    }
}

impl<'a> Search<'a> {
    pub fn new(passes: &'a Passes, agrees: Agrees<'a>) -> Self {
        let (waiting, gathered, known, covered, opaque) = Default::default();
        Self {
            passes,
            agrees,
            waiting,
            gathered,
            known,
            covered,
            kept: None,
            opaque,
            has_other_allocator: false,
        }
    }

    /// For a batch whose calls are those of these `lps`.
    pub fn run(mut self, lps: &[Option<LpId>]) -> io::Result<Finding> {
        let (calls, mut writers) = (Vec::from_iter(0..lps.len()), BTreeSet::new());
        if let Some(finding) = self.try_state(&[], &calls, REFILLING)? {
            return Ok(finding);
        }
        let backwards = Vec::from_iter(calls.iter().rev().copied());
        if (self.kept.is_some() || self.has_other_allocator)
            && let Some(finding) = self.try_lps_apart(lps, backwards.clone())?
        {
            return Ok(finding);
        }
        if let Some(call) = self.kept {
            return Ok(Finding::Unchecked { call, obstacle: Obstacle::LargeCache });
        }
        let (mut untried, start) = (self.opaque.clone(), time_of_children());
        for tried in 1..MOST_STATES {
            if tried <= GATHERING_STATES
                && let Some(gathered) = self.gathered.take()
            {
                self.waiting.retain(|other| *other != gathered);
                self.waiting.push_front(gathered);
            }
            let has_time = tried < LEAST_STATES || time_of_children().saturating_sub(start) < MOST_TIME;
            let Some(path) = self.waiting.pop_front().filter(|_| has_time) else { break };
            if let Some(finding) = self.try_state(&path, &calls, REFILLING)? {
                return Ok(finding);
            }
            untried.retain(|&call| path != [call]);
            writers.extend(path);
        }
        // What these write is not known, so no state has gathered it.
        for call in untried {
            if let Some(finding) = self.try_state(&[call], &calls, REFILLING)? {
                return Ok(finding);
            }
            writers.insert(call);
        }
        // This reaches states that are too far for the search, and all where nothing can be undone.
        let has_more = self.kept.is_some() || self.has_other_allocator || !self.waiting.is_empty();
        let found = if has_more { self.confirm(&backwards.repeat(2), 0)? } else { None };
        let unchecked = self.kept.map(|call| Finding::Unchecked { call, obstacle: Obstacle::LargeCache });
        Ok(found.or(unchecked).unwrap_or(Finding::Agreement { writers: writers.into_iter().collect() }))
    }

    /// A call that was not undone may have raised a flag. Here each LP sees only what its own calls have left, which may show it.
    fn try_lps_apart(&mut self, lps: &[Option<LpId>], mut calls: Vec<usize>) -> io::Result<Option<Finding>> {
        let group = |call: &usize| lps[*call].map(|lp| lp.0 % GROUPS);
        calls.sort_by_key(group);
        let groups = calls.chunk_by(|one, other| group(one) == group(other));
        let mut findings = groups.map(|calls| match self.has_other_allocator {
            true => self.confirm(calls, 0),
            false => self.try_state(&[], calls, 0),
        });
        findings.find_map(Result::transpose).transpose()
    }

    /// Makes some calls in the state that a path leads to, and notes the states that they lead to in turn.
    fn try_state(
        &mut self,
        path: &[usize],
        mut calls: &[usize],
        refilling: usize,
    ) -> io::Result<Option<Finding>> {
        let (mut gathered, mut gathered_bytes) = (path.to_vec(), Bytes::default());
        let (unwatched, first) = path
            .split_at(path.iter().rposition(|call| self.opaque.contains(call)).map_or(0, |last| last + 1));
        let (unseen, start) =
            (unwatched.iter().fold(0, |hash, &call| mix(hash ^ !call as u64)), Instant::now());
        while !calls.is_empty() {
            let (mut made, mut state) = (path.to_vec(), 0);
            let agreed = self.passes.undoing(
                self.agrees,
                [unwatched, first, calls],
                refilling,
                |report| match report {
                    Report::OtherAllocator => self.has_other_allocator = true,
                    Report::Entered(changes) => {
                        state = unseen ^ changes.hash;
                        self.known.insert(state);
                        self.covered.add(&changes, &Bytes::default());
                    }
                    Report::Wrote(call, changes) => {
                        if start.elapsed() > SLOW_STATE {
                            explain_slowness();
                        }
                        if gathered_bytes.add(&changes, &self.covered) {
                            gathered.push(call);
                        }
                        if self.waiting.len() < MOST_STATES && self.known.insert(state ^ changes.hash) {
                            self.waiting.push_back([path, &[call]].concat());
                        }
                    }
                    Report::Kept(call) => {
                        made.push(call);
                        self.kept.get_or_insert(call);
                    }
                },
            )?;
            if self.has_other_allocator {
                break;
            }
            let Some(undone) = agreed.checked_sub(path.len()) else {
                // Calls that could each be undone may be too much together. Then they are made unwatched.
                return match self.confirm(&path[..=agreed], 0)? {
                    None if self.opaque.insert(path[agreed]) => self.try_state(path, calls, refilling),
                    found => Ok(found),
                };
            };
            let Some(&suspect) = calls.get(undone) else { break };
            made.push(suspect);
            if let Some(finding) = self.confirm(&made, undone)? {
                return Ok(Some(finding));
            }
            // It was the undoing that went wrong. Earlier calls may be to blame, by the files that they have left open.
            calls = &calls[undone.max(1)..];
            if undone == 0 {
                self.opaque.insert(suspect);
                if path.is_empty() && self.opaque.len() > MOST_OPAQUE {
                    return Ok(Some(Finding::Unchecked { call: suspect, obstacle: Obstacle::NoUndoing }));
                }
                if self.waiting.len() < MOST_STATES {
                    self.waiting.push_back([path, &[suspect]].concat());
                }
            }
        }
        self.gathered = self.gathered.take().or((gathered.len() > path.len()).then_some(gathered));
        Ok(None)
    }

    /// Makes some calls in an ordinary process, as a worker might. Only what that shows is held against the model.
    fn confirm(&self, calls: &[usize], undone: usize) -> io::Result<Option<Finding>> {
        let agreed = self.passes.plain(self.agrees, calls, undone)?;
        let Some(&call) = calls.get(agreed) else { return Ok(None) };
        // It differs after the first `enough` calls. Bisection finds one that makes it so, to tell the user.
        let (mut least, mut enough) = (0, agreed);
        while least < enough {
            let middle = least.midpoint(enough);
            match self.passes.plain(self.agrees, &[&calls[..middle], &[call]].concat(), undone)? == middle {
                true => enough = middle,
                false => least = middle + 1,
            }
        }
        Ok(Some(Finding::Difference { call, after: calls[..enough].last().copied() }))
    }
}

fn explain_slowness() {
    const WHY: &str = "The check is slow because handlers write outside their LPs, which it undoes after each call. \
        If they fill a table on first use, fill it in `build`.";
    static SAID: Once = Once::new();
    SAID.call_once(|| _ = writeln!(io::stderr(), "{WHY}"));
}

fn time_of_children() -> Duration {
    procfs::stat("self").map_or(Duration::ZERO, |stat| procfs::from_ticks((stat.cutime + stat.cstime) as u64))
}
