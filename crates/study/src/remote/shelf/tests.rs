use std::collections::BTreeMap;

use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId, Owners, PieceRange};

use super::*;
use crate::remote::copying::copy;
use crate::remote::visit::{self, Visit};

/// A run's folder.
#[derive(Default)]
struct Memory(Vec<Checkpoint>, BTreeMap<FileId, DataFile>);

impl Place for Memory {
    fn stock(&mut self) -> io::Result<Stock> {
        Ok(Stock { checkpoints: self.0.clone(), files: self.1.keys().copied().collect() })
    }

    fn get(&mut self, id: FileId) -> io::Result<DataFile> {
        Ok(self.1[&id].clone())
    }

    fn put(&mut self, file: &DataFile) -> io::Result<()> {
        self.1.insert(file.id(), file.clone());
        Ok(())
    }

    fn record(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.0 = vec![checkpoint.clone()];
        Ok(())
    }
}

/// What one attempt has at a time: a state of so many bytes, and a piece for every third step.
fn attempt(epoch: u64, time: u64, bytes: usize) -> Memory {
    let (checkpoint, mut memory) =
        (CheckpointId { time: Time(time), epoch: EpochId(epoch) }, Memory::default());
    let state = CheckpointFileId { checkpoint, rank: 0, of: 1, first_lp: 0, end_lp: 1 };
    let rows = PieceRange { end: 1 + time as u32 / 3, ..PieceRange::empty(checkpoint.epoch, 0) };
    let shard = serde_bytes::ByteBuf::from(vec![time as u8; bytes]);
    memory
        .put(&DataFile::of_shards(Default::default(), state, &Owners::default(), &[(0..1, shard)]))
        .unwrap();
    rows.ids().for_each(|id| memory.put(&DataFile::of_rows(Default::default(), id, vec![1; 9])).unwrap());
    let commit = Commit { checkpoint, totals: Default::default(), rows: vec![rows] };
    memory.record(&Checkpoint { commit, states: vec![state], is_interruption: false }).unwrap();
    memory
}

fn run() -> RunName {
    RunName::of("a-0123456789ab".as_ref()).unwrap()
}

/// Before each of the sender's requests, something else may happen, or the sender be lost.
fn send(shelf: &Shelf, mut from: Memory, mut before: impl FnMut() -> io::Result<()>) -> Option<Time> {
    let mut ask = |request| before().map(|()| shelf.answer(request));
    copy(&mut from, &mut Visit(&mut ask, &run())).ok().map(|(time, _)| time)
}

/// The time from which a new machine would go on.
fn taken(shelf: &Shelf) -> Time {
    let (mut ask, mut folder) = (|request| Ok(shelf.answer(request)), Memory::default());
    _ = copy(&mut Visit(&mut ask, &run()), &mut folder);
    folder.stock().unwrap().time()
}

fn flip(shelf: &Shelf, id: FileId) {
    let file = Store::path_in(&run().inside(&shelf.folder), id);
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(file, bytes).unwrap();
}

/// The law of copies. Senders overtake each other, and are lost half way. Files change, and the shelf's process is started again.
#[test]
fn a_new_machine_goes_on_from_no_earlier_than_any_copy_that_was_reported_made() {
    for seed in 0..12u64 {
        let mut numbers = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let mut below = |limit: u64| {
            let mut bytes = [0; 8];
            numbers.fill(&mut bytes);
            u64::from_le_bytes(bytes) % limit
        };
        let folder = tempfile::tempdir().unwrap();
        let (mut shelf, mut promised) = (Shelf::inside(folder.path()), Time::ZERO);
        for step in 1..12 {
            let bytes = [9, 9, PART_BYTES, 2 * PART_BYTES][below(4) as usize];
            let (slow, other) = (attempt(1, step + below(4), 9), (step + below(4), bytes));
            let slow = if below(2) == 0 { slow } else { attempt(3, step + below(4), PART_BYTES + 9) };
            let (mut requests, overtaken_at, lost_at) = (0, below(6), below(12));
            let reported = send(&shelf, slow, || {
                requests += 1;
                if requests == overtaken_at {
                    promised = promised.max(send(&shelf, attempt(2, other.0, other.1), || Ok(())).unwrap());
                }
                if requests == lost_at { Err(error("it is lost")) } else { Ok(()) }
            });
            promised = promised.max(reported.unwrap_or_default());
            shelf.forget(&run(), promised);
            assert!(taken(&shelf) >= promised, "seed {seed}, step {step}");
            let latest = shelf.part(&run()).stock().unwrap().whole().next().cloned();
            if let Some(latest) = latest.filter(|_| below(3) == 0) {
                let files = Vec::from_iter(latest.files());
                flip(&shelf, files[below(files.len() as u64) as usize]);
                if below(2) == 0 {
                    shelf = Shelf::inside(folder.path());
                }
                let CheckpointId { time, epoch } = latest.commit.checkpoint;
                promised = send(&shelf, attempt(epoch.0, time.0 + below(2), 9), || Ok(())).unwrap();
                assert!(promised >= time && taken(&shelf) >= promised, "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn it_keeps_two_states_and_a_file_that_fails_stays_until_it_reads_well_again() {
    let folder = tempfile::tempdir().unwrap();
    let (shelf, run) = (Shelf::inside(folder.path()), run());
    (1..=4).for_each(|time| _ = send(&shelf, attempt(1, time, 9), || Ok(())));
    let stock = shelf.part(&run).stock().unwrap();
    assert_eq!(stock.files.iter().filter(|id| id.piece().is_none()).count(), 2);
    for time in [3, 4] {
        flip(&shelf, FileId::Checkpoint(stock.checkpoints[0].states[0]));
        assert_eq!(taken(&shelf), Time(time));
    }
}

#[test]
fn a_shelf_refuses_a_call_that_is_meant_for_another_machine() {
    use warpsim_transport::{Credentials, Line, Secret};
    let credentials = Credentials::derive(&Secret::generate());
    let serve = |line| visit::serve(line, 1, |_| Answer::Done);
    let address = Line::listen(([127, 0, 0, 1], 0).into(), &credentials, serve).unwrap().to_string();
    let ask = |id| visit::call(&address, id, &credentials).unwrap()(Request::Stock(run())).unwrap();
    assert!(matches!([1, 2].map(ask), [Answer::Done, Answer::Refused(_)]));
}
