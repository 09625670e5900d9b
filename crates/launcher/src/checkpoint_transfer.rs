//! A host's side of [gathering](super::gathering) a checkpoint at the launcher, and of getting it back from there.

use std::collections::BTreeSet;
use std::io::{self, BufRead};
use std::path::Path;
use std::sync::mpsc;
use std::time::Instant;

use warpsim_catalog::CheckpointId;
use warpsim_model::Time;
use warpsim_recovery::{COPIES, HostId, timeouts};
use warpsim_store::{DataFile, FileId, Store};

use super::holdings::{Holdings, Offer, Transfer};
use super::protocol::{self, HostMessage, Update};
use super::subscribers::Subscribers;
use crate::records::{self, Stores};

/// Offers this host's files of a checkpoint and of later ones, and sends those that are `wanted`, until none is or no launcher is left.
pub(super) fn offer(
    time: Time,
    disk: &Stores,
    launchers: &Subscribers,
    wanted: &mpsc::Receiver<Vec<FileId>>,
) {
    let send = |transfer| {
        launchers.broadcast(&HostMessage::Transfer(transfer));
        launchers.flush()
    };
    // By the time that a distant launcher's order comes, later checkpoints may have taken its place.
    let disk = std::slice::from_ref(disk);
    let offer = Offer::of(disk, time);
    if !offer.files.is_empty() && send(Transfer::Offer(offer)) {
        let read = |id| Transfer::of_file(id, disk);
        let mut asked_at = Instant::now();
        while asked_at.elapsed() < timeouts::GIVE_UP && launchers.flush() {
            if let Ok(files) = wanted.recv_timeout(protocol::HEARTBEAT_INTERVAL) {
                if files.is_empty() || !files.into_iter().map(read).all(send) {
                    return;
                }
                asked_at = Instant::now();
            }
        }
    }
}

/// The files of a checkpoint that a host's `folder` was given when it was recorded, if it has noted those.
pub(super) fn given_files(folder: &Path, checkpoint: CheckpointId) -> BTreeSet<FileId> {
    let read = || records::runtime().ok()?.block_on(Store::existing(folder).ok()?.holdings(checkpoint)).ok();
    read().unwrap_or_default()
}

/// Fetches this host's share of what the launcher has gathered, and then any [leftovers](super::leftovers), one file at a time. Returns the
/// other lines that have come meanwhile, unless the login has ended. A file that can't be read is only computed again.
pub(super) fn fetch(
    (gathered, lacks_machines): &(Holdings, bool),
    (me, hosts): (HostId, usize),
    (disk, given): (&Stores, BTreeSet<FileId>),
    launchers: &Subscribers,
) -> Option<String> {
    let is_mine =
        |place: usize| (0..COPIES).any(|turn| (place + turn * hosts / COPIES) % hosts == me.index());
    // On the same machines, a host that knows which files it was given needs only those.
    let share = match !lacks_machines && !given.is_empty() {
        true => given,
        false => gathered
            .files
            .iter()
            .enumerate()
            .filter(|&(place, _)| is_mine(place))
            .map(|(_, &id)| id)
            .collect(),
    };
    let (mut lines, mut others) = (io::stdin().lock().lines().map_while(Result::ok), String::new());
    let mut here = &Offer::of(std::slice::from_ref(disk), gathered.commit.time()).files & &gathered.files;
    let mut wanted = Vec::from_iter(&share - &here);
    let ask = |wanted: &mut Vec<FileId>, here: &BTreeSet<FileId>| {
        let has = || Transfer::Has(here.iter().copied().collect());
        launchers
            .broadcast(&HostMessage::Transfer(wanted.pop().map_or_else(has, |id| Transfer::Want(vec![id]))))
    };
    ask(&mut wanted, &here);
    loop {
        let line = lines.next()?;
        match protocol::decode(&line) {
            Some(Update::Transfer(Transfer::File(id, bytes))) => {
                let file = bytes.and_then(|bytes| DataFile::check(id, bytes.into_vec().into()).ok());
                here.extend(file.and_then(|file| disk.put(&file).ok()).map(|()| id));
            }
            Some(Update::Transfer(Transfer::Deal(files))) if files.is_empty() => break,
            Some(Update::Transfer(Transfer::Deal(files))) => wanted = files,
            _ if line == protocol::STOP_REQUEST.trim_end() => return Some(others + protocol::STOP_REQUEST),
            _ => {
                others.extend([&line, "\n"]);
                continue;
            }
        }
        ask(&mut wanted, &here);
    }
    _ = disk.record(&gathered.commit);
    Some(others)
}
