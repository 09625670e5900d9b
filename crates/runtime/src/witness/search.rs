//! Makes each call of a batch in each *state* that calls can leave the memory outside the LPs in.
//!
//! A worker may make any calls in any order, and several times, so no call may depend on that state. The search begins
//! with the model as it was built, which for most is the only one. Each call that writes leads to another. A write is no
//! fault, since a cache writes too: only a call that does something else is.
//!
//! A cache or a counter has more states than can be tried. So the first few after the built one *gather* a call for each
//! byte that no state has changed yet. That way a flag is soon up, however many entries of a cache come before it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use warpsim_engine::check::Finding;
use warpsim_model::LpId;

use super::pass::{Agrees, Passes, Report};
use crate::procfs;
use crate::undo::Changes;

/// So many states gather calls.
const GATHERING_STATES: usize = 4;
/// So many are always tried, if there are as many.
const LEAST_STATES: usize = 8;
/// More are tried up to this number, or until the states of a batch have taken this much processor time.
const MOST_STATES: usize = 256;
const MOST_TIME: Duration = Duration::from_secs(1);
/// To undo a costly cache is to have every call fill it anew. So much time is spent on that in the built state, and so
/// much in any other process. Then it is kept.
const REFILLING_AS_BUILT: Duration = Duration::from_secs(2);
const REFILLING: Duration = Duration::from_millis(20);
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
    /// Whether some call has not been undone.
    has_kept: bool,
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
        let (waiting, gathered, known, covered) = Default::default();
        Self {
            passes,
            agrees,
            waiting,
            gathered,
            known,
            covered,
            has_kept: false,
            has_other_allocator: false,
        }
    }

    /// For a batch whose calls are those of these `lps`.
    pub fn run(mut self, lps: &[Option<LpId>]) -> io::Result<Finding> {
        let (calls, mut writers) = (Vec::from_iter(0..lps.len()), BTreeSet::new());
        if let Some(finding) = self.try_state(&[], &calls, REFILLING_AS_BUILT)? {
            return Ok(finding);
        }
        let backwards = Vec::from_iter(calls.iter().rev().copied());
        if self.has_kept
            && let Some(finding) = self.try_lps_apart(lps, backwards.clone())?
        {
            return Ok(finding);
        }
        let start = time_of_children();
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
            writers.extend(path);
        }
        // This reaches states that are too far for the search, and those that calls leave which can't be undone.
        let has_more = self.has_kept || !self.waiting.is_empty();
        let found = if has_more { self.confirm(&backwards.repeat(2), 0)? } else { None };
        Ok(found.unwrap_or(Finding::Agreement { writers: writers.into_iter().collect() }))
    }

    /// A call that was not undone may have raised a flag. So here each LP sees only what its own calls have left.
    fn try_lps_apart(&mut self, lps: &[Option<LpId>], mut calls: Vec<usize>) -> io::Result<Option<Finding>> {
        let group = |call: &usize| lps[*call].map(|lp| lp.0 % GROUPS);
        calls.sort_by_key(group);
        let groups = calls.chunk_by(|one, other| group(one) == group(other));
        let mut findings = groups.map(|calls| match self.has_other_allocator {
            true => self.confirm(calls, 0),
            false => self.try_state(&[], calls, REFILLING),
        });
        findings.find_map(Result::transpose).transpose()
    }

    /// Makes some calls in the state that a path leads to, and notes the states that they lead to in turn.
    fn try_state(
        &mut self,
        path: &[usize],
        mut calls: &[usize],
        refilling: Duration,
    ) -> io::Result<Option<Finding>> {
        let (mut gathered, mut gathered_bytes) = (path.to_vec(), Bytes::default());
        while !calls.is_empty() {
            let (mut made, mut state) = (path.to_vec(), 0);
            let agreed =
                self.passes.undoing(self.agrees, (path, calls), refilling, |report| match report {
                    Report::OtherAllocator => self.has_other_allocator = true,
                    Report::Entered(changes) => {
                        state = changes.hash;
                        self.known.insert(state);
                        self.covered.add(&changes, &Bytes::default());
                    }
                    Report::Wrote(call, changes) => {
                        if gathered_bytes.add(&changes, &self.covered) {
                            gathered.push(call);
                        }
                        if self.waiting.len() < MOST_STATES && self.known.insert(state ^ changes.hash) {
                            self.waiting.push_back([path, &[call]].concat());
                        }
                    }
                    Report::Kept(call) => made.extend([call; 2]),
                })?;
            self.has_kept |= made.len() > path.len() || self.has_other_allocator;
            if self.has_other_allocator {
                break;
            }
            let Some(undone) = agreed.checked_sub(path.len()) else {
                return self.confirm(&path[..=agreed], 0);
            };
            let Some(&suspect) = calls.get(undone) else { break };
            made.push(suspect);
            if let Some(finding) = self.confirm(&made, undone)? {
                return Ok(Some(finding));
            }
            // It was the undoing that went wrong, as with a call that starts a thread.
            (calls, self.has_kept) = (&calls[undone + 1..], true);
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

fn time_of_children() -> Duration {
    procfs::stat("self").map_or(Duration::ZERO, |stat| procfs::from_ticks((stat.cutime + stat.cstime) as u64))
}
