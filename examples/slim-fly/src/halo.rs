//! A stencil code's halo exchange: each rank computes, sends to its neighbours, and waits for theirs.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Invalid, Portable, Summary, Time, ensure};
use warpsim_network::EndpointId;
use warpsim_network::traffic::{
    Blueprint, Conclusion, Host, Members, Pattern, Size, Sizes, Tally, Totals, Volume, Workload,
};

pub const ABOUT: &str =
    "Each endpoint computes, swaps a message with each of its neighbours, and goes round again.";

/// The number of the one figure that it adds to the result.
const WAITED: u8 = 0;

#[derive(Deserialize, JsonSchema)]
pub struct HaloKeys {
    /// The neighbours of the i-th endpoint are this many places ahead and behind, wrapping round, as in `[1, 16]`.
    offsets: Vec<u64>,
    /// What one endpoint sends to one other.
    size: Size,
    /// How often it is done. Default: `1`.
    iterations: Option<u64>,
    /// The pause between iterations. Default: `"0ns"`.
    #[serde(default)]
    compute: Time,
}

pub struct Halo {
    members: Members,
    /// How many places ahead each neighbour is.
    neighbours: Vec<u32>,
    sizes: Sizes,
    iterations: u32,
    compute: Time,
    volume: Volume,
}

/// One endpoint's progress.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Rank {
    /// It is also the tag of its messages.
    iteration: u32,
    /// The messages that have come for this iteration and the next. No neighbour can be further ahead.
    received: [u32; 2],
    waiting_since: Option<Time>,
    waited: Time,
}

impl Halo {
    pub fn new(given: HaloKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let (keys, members) = (entry.keys, entry.members.clone());
        let mut neighbours = Vec::new();
        for offset in keys.required("offsets", Some(given.offsets).filter(|offsets| !offsets.is_empty()))? {
            let ahead = keys.within("offsets", offset, 1..=u64::from(members.count - 1))? as u32;
            neighbours.extend([ahead, members.count - ahead]);
        }
        let sizes = Sizes::new("size", &given.size, entry)?;
        let iterations = keys.count("iterations", given.iterations.unwrap_or(1))?;
        let compute = keys.delay("compute", given.compute)?;

        let (cost, each) = (sizes.cost(entry), f64::from(iterations) * neighbours.len() as f64);
        let all = each * f64::from(members.count);
        let busy = each * cost.wire_time + f64::from(iterations) * compute.0 as f64;
        let volume = Volume {
            messages: all,
            packets: all * cost.packets,
            at_once: all / f64::from(iterations),
            wire_time: all * cost.wire_time,
            start: entry.start,
            end: entry.end("iterations", each * cost.packets, busy)?,
        };
        Ok(Self { members, neighbours, sizes, iterations, compute, volume })
    }

    /// Ends the iteration, if the rank has sent its messages and has had all of its neighbours'.
    fn advance(&self, rank: &mut Rank, host: &mut dyn Host) {
        let Some(since) = rank.waiting_since.take_if(|_| rank.received[0] as usize == self.neighbours.len())
        else {
            return;
        };
        rank.waited += host.now() - since;
        rank.received = [rank.received[1], 0];
        rank.iteration += 1;
        if rank.iteration < self.iterations {
            host.set_timer(self.compute, 0);
        }
    }
}

impl Pattern for Halo {
    type State = Rank;

    fn start(&self, host: &mut dyn Host) -> Option<Rank> {
        self.members.rank_of(host.me())?;
        host.set_timer(self.volume.start, 0);
        Some(Rank::default())
    }

    fn on_timer(&self, rank: &mut Rank, _: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        let me = self.members.rank_of(host.me()).unwrap_or_default();
        for ahead in &self.neighbours {
            let size = self.sizes.draw(host.random());
            host.send(self.members.at((me + ahead) % self.members.count), size, rank.iteration)?;
        }
        rank.waiting_since = Some(host.now());
        self.advance(rank, host);
        Ok(())
    }

    fn on_message(
        &self,
        rank: &mut Rank,
        from: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        let lead = tag.wrapping_sub(rank.iteration) as usize;
        ensure!(lead < 2, "{from:?} is in iteration {tag}, and this endpoint in {}", rank.iteration);
        rank.received[lead] += 1;
        self.advance(rank, host);
        Ok(())
    }

    fn is_waiting(&self, rank: &Rank) -> bool {
        rank.iteration < self.iterations
    }

    fn finish(&self, rank: &Rank, tally: &mut Tally) {
        tally.maxima.at(WAITED).record(rank.waited.0);
    }
}

impl Workload for Halo {
    fn volume(&self) -> Volume {
        self.volume
    }

    fn conclude(&self, totals: &Totals) -> Option<Conclusion> {
        let longest = *totals.maxima.get(&WAITED)?;
        let json = [("longest_wait_ps".to_owned(), longest.into())].into_iter().collect();
        let text = format!("one rank waited {} for its halos", Time(longest));
        Some(Conclusion { summary: Summary { json, text }, is_stuck: false })
    }
}
