//! The transmissions that an endpoint has had no acknowledgement of, and their retries.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, impossible, prefetch_at, prefetch_one};

use super::outgoing::Piece;
use super::transport::{Transport, WATCHED_TRANSMISSIONS};
use super::unanswered::{Answer, Unanswered};
use crate::containers::capacity::ReleaseSpare;
use crate::scenario::keys::HORIZON;

/// A list of so many attempts is searched from its start. A longer one gets a few guesses, and is then bisected.
const SHORT: usize = 32;
const GUESSES: usize = 6;
/// Most acknowledgements are for one of so many oldest attempts.
const LIKELY: usize = 6;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct InFlight {
    /// First attempts that are not yet overdue, oldest first.
    recent: VecDeque<Attempt>,
    /// One more than the sequence number of the last of them.
    next_sequence: u32,
    /// Most endpoints never need it.
    recovery: Option<Box<Recovery>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(C, packed(4))]
struct Attempt {
    transmission: Time,
    /// In a long list, its payload is zero once it has been acknowledged, while older attempts keep it there.
    piece: Piece,
}

impl Attempt {
    #[inline(always)]
    fn awaits(&self, transmission: Time) -> bool {
        ({ self.transmission }) == transmission && self.piece.payload > 0
    }
}

/// Packets whose first attempt became overdue, by their sequence numbers.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Recovery {
    /// Those that are neither acknowledged nor given up.
    unsettled: BTreeMap<u32, Overdue>,
    /// Those to send again, in order.
    due: VecDeque<u32>,
    deadlines: BTreeSet<(Time, u32)>,
    unanswered: Unanswered,
    /// Whether an answer has taken longer than the timeout, which then can't tell a lost packet from a late one.
    has_had_late_answer: bool,
    /// How many retries have been sent.
    retransmitted: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct Overdue {
    piece: Piece,
    retries: u32,
    /// How many of its watched retries have been dropped, or their answers have.
    losses: u32,
}

impl Recovery {
    #[cold]
    #[inline(never)]
    fn next_due(&mut self) -> Option<Piece> {
        loop {
            self.due.release_spare();
            match self.unsettled.get(self.due.front()?) {
                Some(overdue) => return Some(overdue.piece),
                None => self.due.pop_front(),
            };
        }
    }
}

impl InFlight {
    /// Notes a first attempt.
    #[inline(always)]
    pub fn push(&mut self, transmission: Time, piece: Piece) {
        self.recent.push_back(Attempt { transmission, piece });
        self.next_sequence = piece.sequence.wrapping_add(1);
    }

    /// The piece that an acknowledgement settles, unless another attempt's has already done so.
    #[inline(always)]
    pub fn acknowledge(
        &mut self,
        (sequence, transmission): (u32, Time),
        now: Time,
        transport: &Transport,
    ) -> Result<Option<Piece>, Impossible> {
        if now - transmission > transport.retransmit_after {
            self.note_late_answer();
        }
        if self.recent.len() <= SHORT
            && let Some(piece) = self.take_from_short_list(transmission)
        {
            self.forget_acknowledged();
            return Ok(Some(piece));
        }
        self.acknowledge_otherwise(sequence, transmission)
    }

    #[cold]
    #[inline(never)]
    fn note_late_answer(&mut self) {
        self.recovery.get_or_insert_default().has_had_late_answer = true;
    }

    /// Each attempt that the search passes moves one place on, so that the one that it finds leaves no hole.
    #[inline(always)]
    fn take_from_short_list(&mut self, transmission: Time) -> Option<Piece> {
        let mut in_hand = self.recent.pop_front()?;
        let is_oldest = in_hand.awaits(transmission);
        let is_next = |next: &mut Attempt| {
            std::mem::swap(&mut in_hand, next);
            in_hand.awaits(transmission)
        };
        if is_oldest || self.recent.iter_mut().any(is_next) {
            return Some(in_hand.piece);
        }
        std::hint::cold_path();
        self.recent.push_back(in_hand);
        None
    }

    /// Where a packet's first attempt is, if those after it have the next sequence numbers.
    #[inline(always)]
    fn place_in_sequence(&self, sequence: u32) -> usize {
        self.recent.len().wrapping_sub(self.next_sequence.wrapping_sub(sequence) as usize)
    }

    /// For an attempt that is in a long list, or overdue.
    #[inline(never)]
    fn acknowledge_otherwise(
        &mut self,
        sequence: u32,
        transmission: Time,
    ) -> Result<Option<Piece>, Impossible> {
        if let Some(place) =
            self.place_of(sequence, transmission).filter(|&place| self.recent[place].awaits(transmission))
        {
            let piece = self.recent[place].piece;
            self.recent[place].piece.payload = 0;
            self.forget_acknowledged();
            return Ok(Some(piece));
        }
        let late =
            self.recovery.as_mut().and_then(|recovery| match recovery.unanswered.answer(transmission)? {
                Answer::Packet { sequence } => {
                    Some(recovery.unsettled.remove(&sequence).map(|overdue| overdue.piece))
                }
                Answer::Forgotten => Some(None),
            });
        late.ok_or_else(|| {
            impossible!(
                "a duplicate or unknown acknowledgement: no packet sent at {transmission} is waiting for one"
            )
        })
    }

    /// Where a first attempt is among the recent ones.
    #[inline]
    fn place_of(&self, sequence: u32, transmission: Time) -> Option<usize> {
        let sent_at = |attempt: &Attempt| attempt.transmission;
        let place = self.place_in_sequence(sequence);
        if self.recent.get(place).map(sent_at) == Some(transmission) {
            return Some(place);
        } else if sent_at(self.recent.front()?) == transmission {
            return Some(0);
        }
        // Each probe of a long list misses the cache. A busy sender's attempts are about evenly spaced, so a guess
        // from their times is seldom far off.
        let (mut low, mut high) = (0, self.recent.len() - 1);
        for _ in 0..GUESSES {
            let (first, last) = (sent_at(&self.recent[low]), sent_at(&self.recent[high]));
            if !(first..=last).contains(&transmission) {
                return None;
            }
            let (gone, span) = ((transmission - first).0, (last - first).0.max(1));
            let guess =
                low + (gone.saturating_mul((high - low) as u64).saturating_add(span / 2) / span) as usize;
            match sent_at(&self.recent[guess]).cmp(&transmission) {
                Ordering::Equal => return Some(guess),
                Ordering::Less => low = guess + 1,
                Ordering::Greater => high = guess - 1,
            }
        }
        self.recent.binary_search_by_key(&transmission, sent_at).ok()
    }

    #[inline(always)]
    fn forget_acknowledged(&mut self) {
        while self.recent.front().is_some_and(|oldest| oldest.piece.payload == 0) {
            self.recent.pop_front();
        }
        // A busy sender's list would otherwise grow and shrink every few messages.
        if self.recent.capacity() > SHORT || self.recent.is_empty() {
            self.recent.release_spare();
        }
    }

    /// Marks what is overdue for a retry, or gives it up if it has had all its retries, saying whether it may well
    /// be only late: retries are few, others have been, or it is not known to be lost.
    pub fn expire(&mut self, now: Time, transport: &Transport, mut give_up: impl FnMut(Piece, bool)) {
        let overdue = |oldest: &mut Attempt| oldest.transmission + transport.rto(0) <= now;
        while let Some(Attempt { transmission, piece }) = self.recent.pop_front_if(overdue) {
            self.forget_acknowledged();
            let recovery = self.recovery.get_or_insert_default();
            recovery.unsettled.insert(piece.sequence, Overdue { piece, retries: 0, losses: 0 });
            recovery.unanswered.insert(transmission, piece.sequence);
            recovery.deadlines.insert((now, piece.sequence));
        }
        let Some(recovery) = &mut self.recovery else { return };
        while let Some(&(deadline, sequence)) = recovery.deadlines.first() {
            match recovery.unsettled.get(&sequence) {
                Some(_) if deadline > now => break,
                Some(overdue) if overdue.retries < transport.max_retries && now < HORIZON => {
                    recovery.due.push_back(sequence)
                }
                Some(&Overdue { piece, losses, .. }) => {
                    recovery.unsettled.remove(&sequence);
                    let is_in_doubt = transport.has_few_retries() || recovery.has_had_late_answer;
                    give_up(piece, is_in_doubt || losses < WATCHED_TRANSMISSIONS);
                }
                None => {}
            }
            recovery.deadlines.pop_first();
        }
        if transport.forgets_transmissions {
            recovery.unanswered.forget_settled(|sequence| !recovery.unsettled.contains_key(&sequence));
        }
    }

    /// Notes that a watched transmission of a packet will not be answered.
    pub fn note_loss(&mut self, sequence: u32) {
        if let Some(overdue) =
            self.recovery.as_mut().and_then(|recovery| recovery.unsettled.get_mut(&sequence))
        {
            overdue.losses += 1;
        }
    }

    /// Prefetches where an acknowledgement with this sequence number is likely to find its attempt.
    #[inline(always)]
    pub fn prefetch_attempt(&self, sequence: u32) {
        self.prefetch_oldest();
        if self.recent.len() > SHORT {
            self.recent.get(self.place_in_sequence(sequence)).inspect(|&attempt| prefetch_one(attempt));
        }
    }

    /// Prefetches where the next acknowledgement is likely to be found.
    #[inline(always)]
    pub fn prefetch_oldest(&self) {
        let oldest = self.recent.as_slices().0.as_ptr();
        [0, LIKELY / 2, LIKELY].into_iter().for_each(|nth| prefetch_at(oldest.wrapping_add(nth)));
    }

    /// Prefetches where the next attempt will probably go.
    #[inline(always)]
    pub fn prefetch_newest(&self) {
        let (oldest, newest) = self.recent.as_slices();
        let end =
            select_unpredictable(newest.is_empty(), oldest.as_ptr_range().end, newest.as_ptr_range().end);
        prefetch_at(end);
        prefetch_at(end.wrapping_add(1));
    }

    /// The pieces that are neither acknowledged nor given up.
    pub fn unsettled(&self) -> impl Iterator<Item = Piece> + Clone {
        let overdue = self.recovery.iter().flat_map(|recovery| recovery.unsettled.values());
        let recent = self.recent.iter().map(|attempt| attempt.piece).filter(|piece| piece.payload > 0);
        recent.chain(overdue.map(|overdue| overdue.piece))
    }

    /// When something next becomes overdue.
    pub fn next_deadline(&self, transport: &Transport) -> Option<Time> {
        let first = self.recent.front().map(|oldest| oldest.transmission + transport.rto(0));
        let retried = self.recovery.as_ref().and_then(|recovery| recovery.deadlines.first());
        first.into_iter().chain(retried.map(|&(deadline, _)| deadline)).min()
    }

    /// How many retries have been sent.
    pub fn retransmitted(&self) -> u32 {
        self.recovery.as_ref().map_or(0, |recovery| recovery.retransmitted)
    }

    /// The next piece to send again.
    #[inline(always)]
    pub fn peek_retry(&mut self) -> Option<Piece> {
        self.recovery.as_mut()?.next_due()
    }

    /// Notes that the piece that [`Self::peek_retry`] gave is sent, and says which of its retries that is.
    #[cold]
    pub fn take_retry(&mut self, transmission: Time, transport: &Transport) -> Option<u32> {
        let recovery = self.recovery.as_mut()?;
        recovery.retransmitted = recovery.retransmitted.saturating_add(1);
        let sequence = recovery.due.pop_front()?;
        let retries = &mut recovery.unsettled.get_mut(&sequence)?.retries;
        *retries += 1;
        let deadline = transmission + transport.rto(*retries);
        recovery.unanswered.insert(transmission, sequence);
        recovery.deadlines.insert((deadline, sequence));
        Some(*retries)
    }
}
