//! What a host does with the keeper's batches.

use std::time::Duration;

use warpsim_recovery::{Batch, Failure, Files, HostId, Input, Purpose, Transfer, timeouts};

use crate::machine::{Disk, Sickness};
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
        let is_read = |disk: &mut Disk| match files {
            Files::Rows(rows) => disk.read_rows(*rows),
            Files::Checkpoint(file) => disk.read(file),
        };
        if !sources.iter().any(|at| is_read(&mut self.machines[at.index()].disk)) && !is_read(&mut self.store)
        {
            return false;
        }
        let is_for_store = self.setup.has_store && purpose.is_for_store();
        let mut record = None;
        if let Files::Checkpoint(file) = files
            && (purpose == Purpose::Kept || is_for_store)
        {
            let hosts = self.hosts().filter(|&at| self.gets_answers(host, at));
            let disks = hosts.map(|at| &self.machines[at.index()].disk).chain([&self.store]);
            record =
                disks.filter(|it| !it.fails_reads).find_map(|it| it.commits.get(&file.checkpoint)?.clone());
            if record.is_none() {
                return false;
            }
        }
        let place = if is_for_store { &mut self.store } else { &mut self.machines[host.index()].disk };
        if let Some(commit) = record {
            place.kept.extend((purpose == Purpose::Kept).then_some(commit.checkpoint.epoch));
            place.commits.insert(commit.checkpoint, Some(commit));
        }
        match *files {
            Files::Rows(rows) => place.pieces.extend(rows.ids()),
            Files::Checkpoint(file) => place.write(file),
        }
        true
    }
}
