//! What each root is charged with, and what each message has to charge.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use warpsim_model::Time;
use warpsim_net_base::ids::EntryId;

use super::crossing::Hop;
use super::root::{LinkId, Root};

/// Any link has a queue now and then. It is in trouble while more than so many packets wait for it, on average.
const USUAL_QUEUE: u64 = 2;

#[derive(Default)]
pub struct Account {
    /// The delay of all the messages that it held up, in picoseconds. Many messages' can exceed virtual time.
    pub delay: u128,
    pub messages: u64,
    pub undelivered: u64,
    /// Whether it was the last to lose a packet of a message that never arrived.
    pub is_fatal: bool,
    /// The packets that it dropped or trimmed.
    pub lost: u64,
    /// The other links at which packets waited because of it.
    pub victims: HashSet<LinkId>,
    pub longest_wait: Time,
    pub worst: Episode,
    latest: Episode,
}

pub type Accounts = HashMap<Root, Account>;

/// What a root may be blamed for, besides the waits at its own link.
pub enum Charge {
    /// A packet waited at this other link because of it.
    Victim(LinkId),
    /// It lost a packet of a traffic entry, with so many bytes.
    Loss((EntryId, u32), Time),
    /// Its share of a message's delay.
    Message { delay: Time, arrived: bool },
    /// It was the last to lose a packet of a message that never arrived.
    Fatal,
}

/// A stretch of time in which a link was in trouble.
#[derive(Clone, Default)]
pub struct Episode {
    pub from: Time,
    pub to: Time,
    /// Those of each traffic entry that waited for the link, or were lost there.
    pub bytes: SmallVec<[(EntryId, u64); 2]>,
    /// The sum of their waits, less what a usual queue would have added up to. The episode is over when none is left.
    excess: Time,
}

impl Account {
    pub fn charge(&mut self, charge: Charge) {
        match charge {
            Charge::Victim(link) => _ = self.victims.insert(link),
            Charge::Fatal => self.is_fatal = true,
            Charge::Loss(packet, time) => self.note_loss(packet, time),
            Charge::Message { delay, arrived } => {
                self.delay += u128::from(delay.0);
                self.messages += 1;
                self.undelivered += u64::from(!arrived);
            }
        }
    }

    /// Notes a packet that waited at this very link from when it was `ready` until `now`.
    pub fn note_wait(&mut self, packet: (EntryId, u32), [ready, now]: [Time; 2]) {
        self.longest_wait = self.longest_wait.max(now - ready);
        self.extend(packet, [ready, now], now - ready, USUAL_QUEUE);
    }

    /// A loss counts as the longest wait. A link at which no waits are counted, such as a dead one, has one episode.
    fn note_loss(&mut self, packet: (EntryId, u32), time: Time) {
        self.lost += 1;
        let usual_queue = if self.longest_wait == Time::ZERO { 0 } else { USUAL_QUEUE };
        self.extend(packet, [time; 2], self.longest_wait.max(Time(1)), usual_queue);
    }

    fn extend(
        &mut self,
        (entry, bytes): (EntryId, u32),
        [from, to]: [Time; 2],
        wait: Time,
        usual_queue: u64,
    ) {
        let episode = &mut self.latest;
        let usual_wait = Time(to.saturating_sub(episode.to).0.saturating_mul(usual_queue));
        episode.excess = episode.excess.saturating_sub(usual_wait);
        if episode.excess == Time::ZERO {
            episode.from = from;
            episode.bytes.clear();
        }
        (episode.to, episode.excess) = (episode.to.max(to), episode.excess.saturating_add(wait));
        add(&mut episode.bytes, entry, bytes.into());
        if episode.excess > self.worst.excess {
            self.worst.clone_from(episode);
        }
    }
}

/// What has happened to the packets of one message.
#[derive(Default)]
pub struct Evidence {
    /// How long they have waited because of each root, in picoseconds.
    waits: SmallVec<[(Root, u64); 8]>,
    /// When each root first lost one.
    losses: Vec<(Root, Time)>,
    pub lost: u64,
    pub last_loss: Option<(Time, Root)>,
    /// Whether any has met more than the others of the same message.
    is_hindered: bool,
}

impl Evidence {
    pub fn note_waits(&mut self, hops: &[Hop]) {
        for (hop, root) in hops.iter().filter_map(|hop| Some((hop, hop.root?))) {
            self.is_hindered |= !hop.is_own_wait;
            add(&mut self.waits, root, (hop.start - hop.ready).0);
        }
    }

    pub fn note_loss(&mut self, root: Root, time: Time) {
        self.lost += 1;
        self.last_loss = self.last_loss.max(Some((time, root)));
        self.is_hindered = true;
        if self.losses.iter().all(|&(known, _)| known != root) {
            self.losses.push((root, time));
        }
    }

    /// Shares out the `delay` of a message that was over at `end`, and returns the root with the largest share, if
    /// there is any delay. A loss counts as a wait until then.
    ///
    /// Congestion control turns a queue in the network into a wait at the source, so all of the delay is shared out, and
    /// not only the last packet's. But no root is charged more than packets were seen to wait for it.
    pub fn share_out(mut self, delay: Time, end: Time, mut charge: impl FnMut(Root, Time)) -> Option<Root> {
        if delay == Time::ZERO || !self.is_hindered {
            return None;
        }
        for (root, time) in self.losses {
            add(&mut self.waits, root, end.saturating_sub(time).0.max(1));
        }
        let all = self.waits.iter().map(|&(_, wait)| u128::from(wait)).sum::<u128>().max(delay.0.into());
        for &(root, wait) in &self.waits {
            charge(root, Time((u128::from(delay.0) * u128::from(wait) / all) as u64));
        }
        self.waits.into_iter().max_by_key(|&(_, wait)| wait).map(|(root, _)| root)
    }
}

pub fn add<K: PartialEq, const N: usize>(sums: &mut SmallVec<[(K, u64); N]>, key: K, amount: u64) {
    match sums.iter_mut().find(|(known, _)| *known == key) {
        Some((_, sum)) => *sum = sum.saturating_add(amount),
        None => sums.push((key, amount)),
    }
}
