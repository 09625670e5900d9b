//! How long a stream's slowest flow waited, read from a finished run's tables.
//!
//! The slowest message can't tell that: it may be one that was lost, or the unluckiest of many flows that all wait.

use std::path::Path;

use serde::{Deserialize, Serialize};
use warpsim_report::{Table, Unreadable};

use crate::directory::TABLES;

/// The share of one source's messages that must take so long, for a latency to count as a flow's.
const SHARE_OF_A_FLOW: f64 = 0.25;
/// Others wait too, if they do for this share of the longest wait.
const SHARE_OF_THE_WAIT: f64 = 0.25;

/// The longest wait by one measure.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Wait {
    pub picoseconds: f64,
    /// About how many flows have such a wait.
    pub flows: f64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Waits {
    /// The latency that a good part of one source's worth of messages exceeds, wherever they go. It can't see a flow
    /// that waits for less than the timeouts of that many lost packets.
    pub of_a_flow: Wait,
    /// What one flow would wait in the end, if it made the worst receiver's mean latency exceed the usual one's.
    /// Timeouts hide nothing from it, since they are spread over all receivers.
    pub at_a_receiver: Wait,
}

impl Waits {
    /// Of the run in a `folder`, whose first traffic entry has so many `sources`, which have each `sent` so many messages.
    pub fn read(folder: &Path, sources: f64, sent: f64) -> Result<Self, Unreadable> {
        let table = |name| Table::open(&folder.join(TABLES), name);
        let bins = table("latency")?.numbers(["traffic", "latency_ps", "count"])?;
        let bins =
            bins.iter().filter(|[entry, ..]| *entry == 0.0).map(|&[_, latency, count]| [latency, count]);
        let mut receivers = table("endpoints")?.numbers(["mean_message_latency_ps", "messages_received"])?;
        receivers.retain(|[latency, _]| !latency.is_nan());
        Ok(Self {
            of_a_flow: of_a_flow(bins.collect(), sources),
            at_a_receiver: at_a_receiver(receivers, sent),
        })
    }
}

fn of_a_flow(mut bins: Vec<[f64; 2]>, sources: f64) -> Wait {
    let [usual, slow] = [0.5, SHARE_OF_A_FLOW / sources].map(|share| exceeded_by(share, &mut bins));
    let waiting = bins.iter().filter(|[latency, _]| latency - usual > SHARE_OF_THE_WAIT * (slow - usual));
    Wait { picoseconds: slow, flows: sources * count(waiting) / count(&bins).max(1.0) }
}

fn at_a_receiver(mut receivers: Vec<[f64; 2]>, sent: f64) -> Wait {
    let usual = exceeded_by(0.5, &mut receivers);
    // A wait that grows steadily ends a third above its mean in the later half, which is measured.
    let waits =
        receivers.iter().map(|[latency, count]| 4.0 / 3.0 * (latency - usual) * count / sent.max(1.0));
    let longest = waits.clone().fold(0.0, f64::max);
    Wait {
        picoseconds: longest,
        flows: waits.filter(|&wait| wait > SHARE_OF_THE_WAIT * longest).count() as f64,
    }
}

/// The latency that this `share` of the messages reach. Each of the `groups` is a latency, and how many have it.
fn exceeded_by(share: f64, groups: &mut [[f64; 2]]) -> f64 {
    groups.sort_by(|one, other| other[0].total_cmp(&one[0]));
    let mut left = share * count(&*groups);
    let last = groups.iter().find(|[_, count]| {
        left -= count;
        left <= 0.0
    });
    last.map_or(0.0, |&[latency, _]| latency)
}

fn count<'a>(groups: impl IntoIterator<Item = &'a [f64; 2]>) -> f64 {
    groups.into_iter().map(|[_, count]| count).sum()
}
