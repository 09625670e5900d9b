//! A parallel way of running rounds and a serial one. That with less time for an event is used. Times are in nanoseconds.
//!
//! A way is given up once it has lately lost more against the other's record than a switch costs. The other is also
//! tried afresh whenever its [`Backoff`] is over.

use super::Backoff;

/// About how far back a record goes at least. That must be several time slices.
const MEMORY: f64 = 32e6;
/// It also goes back as far as so many switches take.
const SWITCHES_REMEMBERED: f64 = 16.0;
/// The first trial comes after as long as so many take.
const FIRST_TRIAL: f64 = 2.0;
/// So many parallel rounds are left out of the record after a switch, since they wake workers and fill their caches.
const WARM_UP: u64 = 4;
/// That way is kept for so many, or one stall would end it for long.
const FEWEST_PARALLEL: u64 = 16;
/// Its loss prolongs a serial spell by at most so many times the last one, since it may have been a stall that does not recur.
const GROWTH: f64 = 8.0;

#[derive(Clone, Copy)]
pub(super) struct Contest {
    pub is_serial: bool,
    /// For how many rounds that has been so, and how long.
    rounds: u64,
    age: f64,
    /// What it costs to switch and to switch back.
    pub switching: f64,
    /// How long the last warm-up took, and the last serial spell.
    warm_up: f64,
    last_serial: f64,
    own: Record,
    rival: Record,
    backoff: Backoff,
}

/// The sums of some rounds, in which older ones count for less.
#[derive(Clone, Copy, Default)]
struct Record {
    time: f64,
    work: f64,
}

impl Contest {
    pub fn new(switching: f64) -> Self {
        let (own, rival) = Default::default();
        let backoff = Backoff::after(switching).at_most(FIRST_TRIAL * switching);
        Self {
            is_serial: false,
            rounds: 0,
            age: 0.0,
            switching,
            warm_up: 0.0,
            last_serial: 0.0,
            own,
            rival,
            backoff,
        }
    }

    #[inline]
    pub fn note_round(&mut self, work: u64, time: u64) {
        (self.rounds, self.age) = (self.rounds + 1, self.age + time as f64);
        if !self.is_serial && self.rounds <= WARM_UP {
            self.warm_up = time as f64 + if self.rounds > 1 { self.warm_up } else { 0.0 };
            return;
        }
        let kept = (MEMORY.max(SWITCHES_REMEMBERED * self.switching) / self.own.time).min(1.0);
        self.own =
            Record { time: kept * self.own.time + time as f64, work: kept * self.own.work + work as f64 };
        self.backoff.wait(time as f64);
    }

    /// Switches if it is time to. The serial way is not tried unless its `best_case` for an event would win.
    #[inline]
    pub fn judge(&mut self, best_case: f64) {
        if !self.is_serial && self.rounds < FEWEST_PARALLEL {
            return;
        }
        let loss = self.own.time - self.own.work * self.rival.time / self.rival.work.max(1.0);
        if self.rival.time > 0.0 && loss > self.switching {
            self.concede(loss);
        } else if self.backoff.is_over() && (self.is_serial || best_case * self.own.work < self.own.time) {
            self.switch(Record::default(), 0.0);
        }
    }

    /// How many times as quick as the other the way in use is, if both have been timed.
    pub fn lead(&self) -> Option<f64> {
        let (Record { time, work }, rival) = (self.own, self.rival);
        (time * rival.work > 0.0).then(|| rival.time * work / (time * rival.work))
    }

    /// Gives up a way that has lost so much. The winner keeps its record, so that one lost time slice does not end its turn.
    pub fn concede(&mut self, loss: f64) {
        self.switch(self.rival, loss);
    }

    fn switch(&mut self, own: Record, loss: f64) {
        let mut backoff = Backoff::after(loss + self.warm_up);
        if self.is_serial {
            self.last_serial = self.age;
        } else {
            backoff = backoff.at_most(GROWTH * self.last_serial);
        }
        backoff.add(-self.switching, 0.0);
        *self =
            Self { is_serial: !self.is_serial, rounds: 0, age: 0.0, own, rival: self.own, backoff, ..*self };
    }
}
