//! Adds up about how much a job sends, and refuses one that is too large to run.

use warpsim_model::{Bytes, Invalid};

use super::library;
use super::slices::Slices;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective};
use crate::traffic::volume::{Cost, Volume};

/// The work of all ranks together.
#[derive(Default)]
pub struct Estimate {
    volume: Volume,
    /// The picoseconds that ranks spend on anything but the fabric.
    local_time: f64,
    largest_message: Bytes,
    /// The messages that go through scale-up switches.
    pub in_servers: f64,
}

impl Estimate {
    pub fn compute(&mut self, picoseconds: f64) {
        self.local_time += picoseconds;
    }

    pub fn collective(&mut self, times: f64, collective: &Collective, entry: &Blueprint) {
        for (count, size, is_local) in collective.messages() {
            self.messages(times * count, size, is_local, entry);
            if collective.is_sliced() && !(is_local && entry.servers().scale_up.is_some()) {
                self.volume.messages += times
                    * count
                    * f64::from(Slices::new(entry.mtu(), entry.has_connections()).count(size) - 1);
            }
        }
        let costs = entry.host_costs();
        self.compute(times * f64::from(collective.ranks) * collective.preparation(costs).0 as f64);
        self.compute(times * f64::from(collective.ranks) * costs.reducing(collective.vector).0 as f64);
        if let Some(gpu) = library::costs(entry) {
            let hops = gpu.hop(collective).0 as f64 * f64::from(collective.steps() / collective.rings());
            self.compute(times * f64::from(collective.ranks) * (gpu.lead(collective).0 as f64 + hops));
        }
        let fan_out =
            if collective.algorithm == Algorithm::Direct { collective.ranks - 1 } else { collective.rings() };
        self.volume.at_once = self.volume.at_once.max(fan_out.into());
    }

    /// So many messages, which either stay within servers or may not.
    pub fn messages(&mut self, count: f64, size: Bytes, is_local: bool, entry: &Blueprint) {
        self.largest_message = self.largest_message.max(size);
        self.compute(count * entry.host_costs().sending(size).0.0 as f64);
        match entry.servers().scale_up.filter(|_| is_local) {
            Some(switch) => {
                self.volume.messages += count;
                self.in_servers += count;
                self.compute(count * switch.bandwidth.time_for(size).0 as f64);
            }
            None => self.in_fabric(count, entry.cost(size)),
        }
    }

    pub fn in_fabric(&mut self, messages: f64, each: Cost) {
        self.volume.messages += messages;
        self.volume.packets += messages * each.packets;
        self.volume.wire_time += messages * each.wire_time;
    }

    /// How long each of so many ranks is busy, if none waits for another.
    pub fn time_of_each(&self, ranks: u32) -> f64 {
        (self.volume.wire_time + self.local_time) / f64::from(ranks)
    }

    /// The volume, if the job has so many ranks. If its messages are too large or it is too long, a key is blamed.
    pub fn volume(self, ranks: u32, [size, length]: [&str; 2], entry: &Blueprint) -> Result<Volume, Invalid> {
        if self.largest_message > entry.largest_message() {
            let problem = format!("a message would have {}", self.largest_message);
            return Err(entry.keys.invalid(
                size,
                problem,
                format!("one has {} at most", entry.largest_message()),
            ));
        }
        let (time, volume, ranks) = (self.time_of_each(ranks), self.volume, f64::from(ranks));
        let end = entry.end(length, volume.packets / ranks, time)?;
        Ok(Volume { at_once: ranks * volume.at_once.max(1.0), start: entry.start, end, ..volume })
    }
}
