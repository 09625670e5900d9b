//! What a scenario wants measured, and when.

pub mod window;

use warpsim_model::{Invalid, Time};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_workload::traffic::{AnyPattern, Scope};

use self::window::{Choice, Window};
use crate::scenario::{self, Measure, NamedWindow, Record};

const DEFAULT_SAMPLE: Time = Time::from_ns(10_000);

/// What the scenario wants measured.
pub struct Recording {
    pub window: Window,
    pub choice: Choice,
    /// When the bulk of each entry begins, unless it follows another.
    beginnings: Vec<Option<Time>>,
    /// When the first entry starts.
    pub start: Time,
    /// The words of the tables' `name` column, if any entry has a name.
    pub names: Option<&'static [&'static str]>,
    pub sample_every: Time,
    pub messages: bool,
    pub events: bool,
    pub buffers: bool,
}

impl Recording {
    /// The time between the edges round `now`, of intervals and of the window, but for a `margin` at its start. A packet that
    /// is no longer than that, and whose last bit arrives in it, lies across no edge.
    pub fn plain_period(&self, now: Time, margin: Time) -> std::ops::Range<Time> {
        let start = Time(now.0 - now.0 % self.sample_every.0);
        let edges = [start, start.saturating_add(self.sample_every), self.window.from(), self.window.end()];
        let before = edges.into_iter().filter(|&edge| edge <= now).max().unwrap_or(start);
        before.saturating_add(margin)..edges.into_iter().filter(|&edge| edge > now).min().unwrap_or(now)
    }

    pub fn new(given: &scenario::Output) -> Result<Self, Invalid> {
        let keys = Keys("output");
        let (window, choice) = match given.measure {
            None => (Window::WHOLE_RUN, Choice::Whole),
            Some(Measure::Between(times)) => (Window::new(times)?, Choice::Given),
            Some(Measure::Named(NamedWindow::Steady)) => (Window::WHOLE_RUN, Choice::Steady),
        };
        let sample_every = keys.period("sample_every", given.sample_every.or(Some(DEFAULT_SAMPLE)))?;
        let [messages, events] =
            [Record::Messages, Record::Events].map(|record| given.records.contains(&record));
        Ok(Self {
            window,
            choice,
            beginnings: Vec::new(),
            start: Time::ZERO,
            names: None,
            sample_every,
            messages,
            events,
            buffers: given.records.contains(&Record::Buffers),
        })
    }

    pub fn since_beginning(&self, entry: EntryId, time: Time) -> Time {
        time.saturating_sub(self.beginnings[entry.index()].unwrap_or_default())
    }

    /// Works out what depends on the traffic, once that is built, and on the times of the `changes` to links.
    pub fn fit_to(
        &mut self,
        traffic: &[Box<dyn AnyPattern>],
        scopes: &[Scope],
        names: &[Option<String>],
        changes: &[Time],
        round_trip: Time,
    ) {
        // A column's words must last as long as the program, which builds few models.
        let word = |name: &Option<String>| &*name.clone().unwrap_or_default().leak();
        self.names =
            names.iter().any(Option::is_some).then(|| &*Vec::from_iter(names.iter().map(word)).leak());
        let beginnings = |lead_time: fn(&dyn AnyPattern) -> Time| {
            traffic.iter().zip(scopes).map(move |(pattern, scope)| {
                scope.after.is_none().then(|| scope.start.saturating_add(lead_time(&**pattern)))
            })
        };
        self.beginnings = beginnings(|pattern| pattern.lead_time_of_bulk()).collect();
        self.start = beginnings(|_| Time::ZERO).flatten().min().unwrap_or_default();
        let start = beginnings(|pattern| pattern.lead_time()).flatten().min().unwrap_or_default();
        let steady = Window::steady(traffic);
        (self.window, self.choice) = match self.choice {
            Choice::Given => return,
            Choice::Steady if steady.to().is_some() => (steady, Choice::Steady),
            Choice::Whole if Window::has_only_steady_streams(traffic) => {
                steady.widened(start, changes, round_trip, traffic)
            }
            choice => (Window::open(start), choice),
        };
    }
}
