//! What a host does with the keeper's batches.

use std::time::Duration;

use warpsim_recovery::{Batch, Failure, Files, HostId, Input, Purpose, Transfer, timeouts};

use crate::machine::Sickness;
use crate::world::World;

pub struct Copying {
    batch: Batch,
    /// The place of the transfer in hand, and since when it has been.
    next: (usize, Duration),
    failed: Vec<usize>,
}

impl World {
    pub fn begin_copying(&mut self, host: HostId, batch: Batch) {
        let (next, mut earlier) = ((0, self.now), 0);
        let copying = &mut self.process(host).unwrap().copying;
        copying.retain(|it| {
            earlier += u32::from(it.batch.purpose == batch.purpose);
            it.batch.purpose != batch.purpose || earlier == 1
        });
        copying.push(Copying { batch, next, failed: Vec::new() });
    }

    pub fn make_copies(&mut self, host: HostId) {
        if !self.suffers(host, Sickness::DiskHangs) {
            let mut copying = std::mem::take(&mut self.process(host).unwrap().copying);
            copying.retain_mut(|it| self.go_on_copying(host, it));
            self.process(host).unwrap().copying = copying;
        }
    }

    /// Returns whether there is more to do.
    fn go_on_copying(&mut self, host: HostId, Copying { batch, next, failed }: &mut Copying) -> bool {
        while let Some(transfer) = batch.transfers.get(next.0) {
            let waited = self.now - next.1;
            if waited < self.copy_time {
                return true;
            }
            if !self.transfer(host, batch.purpose, transfer) {
                let is_silent = |&&from: &&HostId| {
                    !self.gets_answers(host, from) || self.suffers(from, Sickness::DiskHangs)
                };
                let silent = transfer.from.iter().find(is_silent);
                if silent.is_some() && waited < timeouts::TRANSFER {
                    return true;
                } else if batch.purpose.is_vital() {
                    let missing = Failure::Transient("a piece is missing".into());
                    self.tell(
                        host,
                        Input::Failed(batch.epoch, silent.map_or(missing, |&it| Failure::Unreachable(it))),
                    );
                    return false;
                }
                failed.push(next.0);
            }
            *next = (next.0 + 1, self.now);
        }
        self.tell(host, Input::BatchDone(batch.epoch, batch.purpose, batch.number, failed.clone()));
        false
    }

    /// Returns whether the files could be had.
    fn transfer(&mut self, host: HostId, purpose: Purpose, Transfer { files, from }: &Transfer) -> bool {
        let answers =
            |&from: &HostId| self.gets_answers(host, from) && !self.suffers(from, Sickness::DiskHangs);
        let sources = Vec::from_iter(from.iter().copied().filter(answers));
        match *files {
            Files::Rows(rows) => {
                let disks = sources.iter().map(|at| &self.machines[at.index()].disk);
                if !disks
                    .chain([&self.store])
                    .any(|place| rows.ids().all(|piece| place.pieces.contains(&piece)))
                {
                    return false;
                }
                let place = if purpose == Purpose::Upload {
                    &mut self.store
                } else {
                    &mut self.machines[host.index()].disk
                };
                place.pieces.extend(rows.ids());
            }
            Files::Checkpoint(file) => {
                if !sources.iter().any(|at| self.machines[at.index()].disk.read(&file)) {
                    return false;
                }
                if purpose == Purpose::Kept {
                    let record =
                        |at: HostId| self.machines[at.index()].disk.commits.get(&file.checkpoint)?.clone();
                    let Some(commit) =
                        self.hosts().filter(|&at| self.gets_answers(host, at)).find_map(record)
                    else {
                        return false;
                    };
                    let disk = &mut self.machines[host.index()].disk;
                    disk.kept.insert(file.checkpoint.epoch);
                    disk.commits.insert(file.checkpoint, Some(commit));
                }
                self.machines[host.index()].disk.files.insert(file, true);
            }
        }
        true
    }
}
