//! What each root is charged with, and what each message has to charge.

use foldhash::{HashMap, HashSet};
use warpsim_model::Time;

use super::back_pressure::Root;
use super::crossing::LinkId;
use crate::ids::EntryId;

/// Any link has short waits now and then. Those that are so many times shorter than its longest don't say when it was
/// in trouble.
const MINOR: u64 = 4;

#[derive(Default)]
pub struct Account {
    /// The delay of all the messages that it held up.
    pub delay: Time,
    pub messages: u64,
    pub undelivered: u64,
    /// The packets that it dropped or trimmed.
    pub lost: u64,
    /// The other links at which packets waited because of it.
    pub victims: HashSet<LinkId>,
    /// When it was in trouble, and the bytes of each traffic entry that waited for it or were lost there then.
    pub from: Time,
    pub to: Time,
    pub bytes: Vec<(EntryId, u64)>,
    pub longest_wait: Time,
    /// The wait that set `from`.
    first_wait: Time,
}

pub type Accounts = HashMap<Root, Account>;

impl Account {
    /// Notes a packet that left at `now`, after a `wait` at this very link, whose trouble began `since`.
    pub fn note_wait(&mut self, (entry, bytes): (EntryId, u32), wait: Time, [since, now]: [Time; 2]) {
        if wait > self.first_wait * MINOR && self.lost == 0 {
            if since > self.to {
                self.bytes.clear();
            }
            (self.from, self.first_wait) = (since, wait);
        }
        self.longest_wait = self.longest_wait.max(wait);
        if wait * MINOR >= self.longest_wait {
            self.to = self.to.max(now);
        }
        if now <= self.to + self.longest_wait {
            add(&mut self.bytes, entry, bytes.into());
        }
    }

    pub fn note_loss(&mut self, (entry, bytes): (EntryId, u32), time: Time) {
        if self.bytes.is_empty() {
            self.from = time;
        }
        (self.to, self.lost) = (self.to.max(time), self.lost + 1);
        add(&mut self.bytes, entry, bytes.into());
    }
}

/// What has happened to the packets of one message.
#[derive(Default)]
pub struct Evidence {
    /// How long they have waited because of each root, in picoseconds.
    waits: Vec<(Root, u64)>,
    /// When each root first lost one.
    losses: Vec<(Root, Time)>,
    pub lost: u64,
}

impl Evidence {
    pub fn note_wait(&mut self, root: Root, wait: Time) {
        add(&mut self.waits, root, wait.0);
    }

    pub fn note_loss(&mut self, root: Root, time: Time) {
        self.lost += 1;
        if self.losses.iter().all(|&(known, _)| known != root) {
            self.losses.push((root, time));
        }
    }

    /// Shares out the `delay` of a message that was over at `end`, and returns the root with the largest share. A loss
    /// counts as a wait until then.
    ///
    /// Congestion control turns a queue in the network into a wait at the source, so all of the delay is shared out, and
    /// not only the last packet's. But no root is charged more than packets were seen to wait for it.
    pub fn charge(mut self, delay: Time, end: Time, arrived: bool, accounts: &mut Accounts) -> Option<Root> {
        for (root, time) in self.losses {
            add(&mut self.waits, root, end.saturating_sub(time).0.max(1));
        }
        let all = self.waits.iter().map(|&(_, wait)| u128::from(wait)).sum::<u128>().max(delay.0.into());
        for &(root, wait) in &self.waits {
            let share = u128::from(delay.0) * u128::from(wait) / all;
            let account = accounts.entry(root).or_default();
            account.delay = account.delay.saturating_add(Time(share as u64));
            account.messages += 1;
            account.undelivered += u64::from(!arrived);
        }
        self.waits.into_iter().max_by_key(|&(_, wait)| wait).map(|(root, _)| root)
    }
}

fn add<K: PartialEq>(sums: &mut Vec<(K, u64)>, key: K, amount: u64) {
    match sums.iter_mut().find(|(known, _)| *known == key) {
        Some((_, sum)) => *sum = sum.saturating_add(amount),
        None => sums.push((key, amount)),
    }
}
