//! Whether the window is open or shut.
//!
//! Speculation buys fewer rounds, and pays with snapshots and rollbacks. Which is dearer depends on the model, the
//! traffic and the machines, so both settings are timed, and the window stays open only if the run is faster so. Now and
//! then the other is given a new trial, but so seldom that trials take little of the time.

use super::period::{Period, RECENT};
use crate::round::options::Tuning;
use crate::worker::choice::Backoff;

/// Speculation is not tried if a lone host's busiest worker has so many events in a round. Nor is it in a cluster if each
/// has, and works for most of the time.
const AMPLE: f64 = 128.0;
/// A lone host's window shuts at once if that worker has so many in a lookahead.
const BURST: f64 = 2.0 * AMPLE;
/// So does that of a cluster on a fast network with so many, which take longer than an exchange.
const BURST_AMONG_HOSTS: f64 = 2.0 * BURST;
/// A cluster makes no trial with so many, however long workers wait. They then wait for a slower host, which speculation slows further.
const PLENTY: f64 = 2048.0;

#[derive(Default)]
pub(super) struct Trials {
    pub is_open: bool,
    has_peers: bool,
    /// How many events in a lookahead shut the window at once, if any do.
    burst: Option<f64>,
    /// The least time that a period takes, in nanoseconds.
    shortest_period: f64,
    /// The run's totals when the setting last changed, and when the period that is being timed began.
    switched: Period,
    period_began: Period,
    /// What is known of the setting in force, and of the other.
    own: Record,
    rival: Record,
}

/// How the run went under one setting.
#[derive(Clone, Copy, Default)]
struct Record {
    /// The sum of its periods, in which older ones count for less.
    recent: Period,
    /// How long it took to time the first of them, once that is known.
    trial_time: Option<f64>,
}

impl Trials {
    pub fn new(tuning: &Tuning, has_peers: bool) -> Self {
        let burst = if has_peers { (!tuning.compresses).then_some(BURST_AMONG_HOSTS) } else { Some(BURST) };
        Self {
            shortest_period: tuning.shortest_period.as_nanos() as f64,
            has_peers,
            burst,
            ..Self::default()
        }
    }

    /// Takes the run's totals after a round, and may open or shut the window, whose `width` is that of when it was last open.
    #[inline]
    pub fn note_round(&mut self, now: Period, width: f64, is_routine: bool) {
        // The first rounds after a switch fill or drain the window, and so are not typical of either setting.
        if !is_routine || now.rounds <= self.switched.rounds + RECENT / 2.0 {
            self.period_began = now;
        }
        let period = now.since(self.period_began);
        if period.rounds >= RECENT && period.time >= self.shortest_period {
            // GVT runs through what was speculated before the window shut with little work, which proves nothing.
            let is_draining = !self.is_open && self.period_began.advance < self.switched.advance + width;
            self.period_began = now;
            if !is_draining || 2.0 * period.speed() < self.rival.recent.speed() {
                self.end_period(now, period);
            }
        }
    }

    /// Takes the events that the busiest worker has just had in a lookahead. A trial would take too long to see a burst.
    pub fn shut_in_a_burst(&mut self, now: Period, busiest: f64) {
        if self.is_open && self.burst.is_some_and(|burst| busiest > burst) {
            self.switch(now);
        }
    }

    fn end_period(&mut self, now: Period, period: Period) {
        let age = now.time - self.switched.time;
        self.own.recent = period.add_weighted(self.own.recent, 1.0 - 2.0 / RECENT);
        self.own.trial_time.get_or_insert(age);
        let mut backoff = self.backoff();
        backoff.wait(age);
        if backoff.is_over() && (self.is_open || self.is_underfed(&period)) {
            self.switch(now);
        }
    }

    fn switch(&mut self, now: Period) {
        self.rival = std::mem::take(&mut self.own);
        (self.is_open, self.switched) = (!self.is_open, now);
    }

    /// That of the other setting, by what a trial of it is now expected to lose.
    fn backoff(&self) -> Backoff {
        let (own, rival) = (&self.own.recent, &self.rival.recent);
        let rival_speed =
            if self.is_open { 1.0 / own.least_gain_over(rival) } else { rival.least_gain_over(own) };
        let loss = self.rival.trial_time.unwrap_or(0.0) * (1.0 - rival_speed);
        // If traffic has thinned since the last trial, there are fewer events to undo, and each is less likely to be.
        let thinning = if self.is_open { 1.0 } else { (own.density() / rival.density()).min(1.0) };
        // A trial may have been unlucky, so one that came early in the run does not decide all of the rest.
        Backoff::after(loss * thinning * thinning).at_most(RECENT * self.switched.time)
    }

    /// Whether rounds without speculation hold so little work that longer ones might pay. The `latest` period must too.
    fn is_underfed(&self, latest: &Period) -> bool {
        let Period { rounds, time, waited, committed, busiest, .. } = self.own.recent;
        match self.has_peers {
            true => committed < rounds * if waited > time / 2.0 { PLENTY } else { AMPLE },
            false => busiest < rounds * AMPLE && latest.busiest < latest.rounds * AMPLE,
        }
    }
}
