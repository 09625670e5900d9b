//! The transmissions that an endpoint has had no acknowledgement of, and their retries.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::hint::select_unpredictable;
use std::num::NonZero;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, impossible, prefetch_at, prefetch_one};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_design::transport::{Transport, WATCHED_TRANSMISSIONS};
use warpsim_net_device::outgoing::Piece;
use warpsim_net_topology::packet::Header;

use super::unanswered::{Answer, Unanswered};

/// A list with room for more attempts than this gives back what it does not need.
const SHORT: usize = 32;
/// One with no more attempts than this keeps those that have been answered among them.
const THIN: usize = 24;
/// A list drops what has been answered before it grows past these lengths, and when its bits run out. That can't go by
/// its capacity, which is no part of the state.
const TRIMMED_AT: [usize; 2] = [4, 16];
/// An attempt that is not where its sequence number says gets so many guesses, before the list is bisected.
const GUESSES: usize = 6;

#[derive(Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct InFlight {
    /// First attempts that are not yet overdue, oldest first.
    recent: VecDeque<Attempt>,
    /// Most endpoints never need it.
    recovery: Option<Box<Recovery>>,
    /// One more than the sequence number of the last of them.
    next_sequence: u32,
    /// These have a bit for each of the newest attempts, the last lowest. One is *plain* if it awaits its answer, has
    /// the `usual_payload`, and has been followed by the next sequence numbers. Its answer only moves its bit, and leaves
    /// the list, which is seldom in the cache, to be [tidied](Self::tidy) later.
    plain: u32,
    answered: u32,
    usual_payload: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(C, packed(4))]
struct Attempt {
    transmission: Time,
    /// Its payload is zero once it has been acknowledged and tidied, while older attempts keep it there.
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

/// That of the attempt which has so many `newer` ones, if it has a bit.
#[inline(always)]
fn bit_of(newer: usize) -> u32 {
    if newer < u32::BITS as usize { 1 << newer } else { 0 }
}

impl fmt::Debug for InFlight {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let recent = Vec::from_iter(self.awaited());
        f.debug_struct("InFlight").field("recent", &recent).field("recovery", &self.recovery).finish()
    }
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
        if (piece.sequence != self.next_sequence)
            | (self.answered.leading_zeros() == 0)
            | TRIMMED_AT.contains(&self.recent.len())
        {
            self.prepare_for(piece.sequence);
        }
        self.recent.push_back(Attempt { transmission, piece });
        self.usual_payload = select_unpredictable(self.plain == 0, piece.payload, self.usual_payload);
        self.plain = self.plain << 1 | u32::from(piece.payload == self.usual_payload);
        (self.answered, self.next_sequence) = (self.answered << 1, piece.sequence.wrapping_add(1));
    }

    /// Makes room for one more attempt, in the list and among the bits.
    #[inline(never)]
    fn prepare_for(&mut self, sequence: u32) {
        if sequence != self.next_sequence {
            self.plain = 0;
        }
        // The oldest attempts that have been answered go unread.
        if let Some(unused) = (u32::BITS as usize).checked_sub(self.recent.len()) {
            let gone = self.answered.unbounded_shl(unused as u32).leading_ones();
            self.recent.drain(..gone as usize);
            self.answered &= u32::MAX.unbounded_shr(unused as u32 + gone);
            self.release_spare();
        }
        if self.answered.leading_zeros() == 0 {
            self.tidy();
            self.thin_out(sequence / u32::BITS, u32::BITS);
        }
    }

    /// Now and then takes the answered attempts out of a tidy list, or one slow answer would keep all the later ones there.
    /// This is the `nth` chance, of which there is one for every so many attempts.
    #[inline]
    fn thin_out(&mut self, nth: u32, every: u32) {
        let length = self.recent.len();
        if length > THIN && (nth as usize).is_multiple_of((length / 4 / every as usize).next_power_of_two()) {
            // Those from the oldest plain one on must stay where their bits say.
            let mut places = (0..length).rev();
            let with_bits = (u32::BITS - self.plain.leading_zeros()) as usize;
            self.recent.retain(|it| (places.next() < Some(with_bits)) | (it.piece.payload > 0));
            self.release_spare();
        }
    }

    /// Brings the list up to date with the answers that are only bits.
    #[inline]
    fn tidy(&mut self) {
        while let Some(answered) = NonZero::new(self.answered) {
            let place = self.recent.len() - 1 - answered.trailing_zeros() as usize;
            (self.recent[place].piece.payload, self.answered) = (0, self.answered & (self.answered - 1));
        }
        while self.recent.front().is_some_and(|oldest| oldest.piece.payload == 0) {
            self.recent.pop_front();
        }
        self.release_spare();
    }

    #[inline]
    fn release_spare(&mut self) {
        // A busy sender's list would otherwise grow and shrink every few messages.
        if self.recent.capacity() > SHORT {
            self.recent.release_spare();
        }
    }

    /// Has `settle` take the piece that an acknowledgement settles, unless another attempt's has already done so. A piece
    /// that was returned would pass through memory, which stalls.
    #[inline(always)]
    pub fn acknowledge<T>(
        &mut self,
        ack: &Header,
        (now, transport): (Time, &Transport),
        settle: impl FnOnce(Piece) -> T,
    ) -> Result<Option<T>, Impossible> {
        let Header { source: destination, sequence, transmission, .. } = *ack;
        if now - transmission > transport.retransmit_after {
            self.note_late_answer();
        }
        let bit = self.plain & bit_of(self.next_sequence.wrapping_sub(sequence).wrapping_sub(1) as usize);
        if bit == 0 {
            return Ok(self.acknowledge_otherwise(sequence, transmission)?.map(settle));
        }
        (self.plain, self.answered) = (self.plain ^ bit, self.answered | bit);
        Ok(Some(settle(Piece { destination, sequence, payload: self.usual_payload })))
    }

    #[cold]
    #[inline(never)]
    fn note_late_answer(&mut self) {
        self.recovery.get_or_insert_default().has_had_late_answer = true;
    }

    /// Where a packet's first attempt is, if those after it have the next sequence numbers.
    #[inline(always)]
    fn place_in_sequence(&self, sequence: u32) -> usize {
        self.recent.len().wrapping_sub(self.next_sequence.wrapping_sub(sequence) as usize)
    }

    /// For an attempt that is not plain.
    #[inline(never)]
    fn acknowledge_otherwise(
        &mut self,
        sequence: u32,
        transmission: Time,
    ) -> Result<Option<Piece>, Impossible> {
        self.tidy();
        if let Some(place) =
            self.place_of(sequence, transmission).filter(|&place| self.recent[place].awaits(transmission))
        {
            let piece = self.recent[place].piece;
            self.recent[place].piece.payload = 0;
            self.tidy();
            self.thin_out(sequence, 1);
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

    /// Marks what is overdue for a retry, or gives it up if it has had all its retries, saying whether it may well
    /// be only late: retries are few, others have been, or it is not known to be lost.
    pub fn expire(&mut self, now: Time, transport: &Transport, mut give_up: impl FnMut(Piece, bool)) {
        let overdue = |oldest: &mut Attempt| oldest.transmission + transport.rto(0) <= now;
        self.tidy();
        while let Some(Attempt { transmission, piece }) = self.recent.pop_front_if(overdue) {
            self.plain &= !bit_of(self.recent.len());
            self.tidy();
            let recovery = self.recovery.get_or_insert_default();
            recovery.unsettled.insert(piece.sequence, Overdue { piece, retries: 0, losses: 0 });
            recovery.unanswered.insert(transmission, piece.sequence);
            recovery.deadlines.insert((now, piece.sequence));
        }
        if self.recent.is_empty() {
            self.recent.release_spare();
        }
        let Some(recovery) = &mut self.recovery else { return };
        while let Some(&(deadline, sequence)) = recovery.deadlines.first() {
            match recovery.unsettled.get(&sequence) {
                Some(_) if deadline > now => break,
                Some(overdue) if overdue.retries < transport.max_retries => recovery.due.push_back(sequence),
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

    /// Prefetches what an acknowledgement with this sequence number is likely to read, if its attempt is not plain.
    #[inline(always)]
    pub fn prefetch_attempt(&self, sequence: u32) {
        if self.plain & bit_of(self.next_sequence.wrapping_sub(sequence).wrapping_sub(1) as usize) == 0 {
            self.recent.front().inspect(|&oldest| prefetch_at(oldest));
            self.recent.get(self.place_in_sequence(sequence)).inspect(|&attempt| prefetch_one(attempt));
        }
    }

    /// Prefetches where the next attempt will probably go.
    #[inline(always)]
    pub fn prefetch_newest(&self) {
        let (oldest, newest) = self.recent.as_slices();
        let end =
            select_unpredictable(newest.is_empty(), oldest.as_ptr_range().end, newest.as_ptr_range().end);
        prefetch_at(end);
        prefetch_at(end.wrapping_byte_add(size_of::<Attempt>() - 1));
    }

    /// The pieces that are neither acknowledged nor given up.
    pub fn unsettled(&self) -> impl Iterator<Item = Piece> + Clone {
        let overdue = self.recovery.iter().flat_map(|recovery| recovery.unsettled.values());
        self.awaited().map(|attempt| attempt.piece).chain(overdue.map(|overdue| overdue.piece))
    }

    /// The recent attempts that have had no answer.
    fn awaited(&self) -> impl Iterator<Item = &Attempt> + Clone {
        let attempts = self.recent.iter().zip((0..self.recent.len()).rev());
        attempts
            .filter(|&(it, newer)| it.piece.payload > 0 && self.answered & bit_of(newer) == 0)
            .map(|it| it.0)
    }

    /// When something next becomes overdue.
    pub fn next_deadline(&self, transport: &Transport) -> Option<Time> {
        let first = self.awaited().next().map(|oldest| oldest.transmission + transport.rto(0));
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

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;
    use warpsim_net_base::ids::EndpointId;
    use warpsim_net_topology::packet::Packet;

    #[test]
    fn one_slow_answer_does_not_keep_the_later_attempts_in_the_list() {
        let transport = Transport::new(&toml::from_str("").unwrap(), false).unwrap();
        // Answers come while their attempts still have bits, or after that.
        for lag in [3, 40] {
            let mut list = InFlight::default();
            let answer = |list: &mut InFlight, sequence: u32| {
                let ack = Packet::new(EndpointId(1), EndpointId(0), Time(sequence.into()), sequence, 0);
                let settled = list.acknowledge(&ack, (Time(5000), &transport), |it| it).unwrap();
                assert_eq!(settled.map(|it| it.sequence), Some(sequence));
            };
            for sequence in 0..5000 {
                list.push(Time(sequence.into()), Piece { destination: EndpointId(1), sequence, payload: 9 });
                if sequence > lag {
                    answer(&mut list, sequence - lag);
                }
                assert!(list.recent.capacity() <= 128, "{} attempts are kept", list.recent.len());
            }
            answer(&mut list, 0);
        }
    }

    #[test]
    fn each_answer_settles_its_own_piece_once_and_a_restored_list_goes_on_alike() {
        let given = toml::from_str("retransmit_after = '300ps'\nmax_retries = 0").unwrap();
        let transport = Transport::new(&given, false).unwrap();
        for seed in 0..40 {
            let (mut random, mut list) = (Random::new(seed, 0), InFlight::default());
            let (mut awaited, mut sequence) = (Vec::<(Time, Piece)>::new(), 0);
            let (depth, oddity) = (2 + random.below(70), [0.0, 0.02, 0.3][seed as usize % 3]);
            for now in (0..2000).map(Time) {
                let mut restored: InFlight =
                    postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()).unwrap();
                if random.below(depth) >= awaited.len() as u64 / 2 {
                    sequence += 1 + u32::from(random.chance(oddity));
                    let payload = if random.chance(oddity) { 7 } else { 4096 };
                    let piece = Piece { destination: EndpointId(random.below(9) as u32), sequence, payload };
                    [&mut list, &mut restored].into_iter().for_each(|it| it.push(now, piece));
                    assert_eq!(postcard::to_stdvec(&list).unwrap(), postcard::to_stdvec(&restored).unwrap());
                    awaited.push((now, piece));
                } else {
                    let reach = if random.chance(0.1) { awaited.len() } else { awaited.len().min(3) };
                    let (sent, piece) = awaited.remove(random.below(reach as u64) as usize);
                    let ack = Packet::new(piece.destination, EndpointId(99), sent, piece.sequence, 0);
                    let settled = list.acknowledge(&ack, (now, &transport), |it| it).unwrap();
                    assert_eq!(format!("{settled:?}"), format!("{:?}", Some(piece)));
                    assert!(restored.acknowledge(&ack, (now, &transport), |it| it).is_ok());
                    assert!(restored.acknowledge(&ack, (now, &transport), |it| it).is_err());
                }
                if random.chance(0.01) {
                    let mut overdue = Vec::new();
                    list.expire(now, &transport, |piece, _| overdue.push(piece.sequence));
                    let expected = awaited.extract_if(.., |(sent, _)| *sent + transport.rto(0) <= now);
                    assert_eq!(overdue, Vec::from_iter(expected.map(|(_, piece)| piece.sequence)));
                }
                assert!(list.unsettled().map(|it| it.sequence).eq(awaited.iter().map(|it| it.1.sequence)));
                assert!(list.recent.len() < 400);
            }
        }
    }
}
