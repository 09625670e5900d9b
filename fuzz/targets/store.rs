//! A store's files, by name and by contents: checkpoint files and commit records.
//!
//! Each is tried as it is, and with a sound checksum, which a fuzzer would never get past.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId, Retention};
use warpsim_engine::worker::Shard;
use warpsim_fuzz::specimen::recording;
use warpsim_fuzz::{scratch, sow};
use warpsim_model::Time;
use warpsim_store::{DataFile, FileId, Store};

const CHECKPOINT: CheckpointId = CheckpointId { time: Time(5), epoch: EpochId(7) };
const FILE: CheckpointFileId =
    CheckpointFileId { checkpoint: CHECKPOINT, rank: 0, of: 1, first_lp: 0, end_lp: 8 };
const STEM: &str = "00000000000000000005-7";
/// The format's tag, and then the checksum.
const TAG: usize = 8;
const HEADER: usize = TAG + blake3::OUT_LEN;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| RUNTIME.block_on(run(input)));

async fn run(input: &[u8]) {
    let Ok((name, is_sealed, mut file)) = postcard::from_bytes::<(&str, bool, Vec<u8>)>(input) else {
        return;
    };
    if let Some((header, contents)) = file.split_at_mut_checked(HEADER).filter(|_| is_sealed) {
        header[TAG..].copy_from_slice(blake3::hash(contents).as_bytes());
    }
    let folder = scratch();
    for part in ["checkpoints", "commits"].map(|part| folder.path().join(part)) {
        fs::create_dir(&part).unwrap();
        _ = fs::write(part.join(name.replace('/', "")), &file);
    }
    let store = Store::folder(folder.path()).unwrap();
    for id in store.inventory(drop).await.unwrap_or_default().files.into_iter().map(FileId::Checkpoint) {
        let Ok(file) = store.get(id).await else { continue };
        _ = file.shards::<Shard>(&[0..1, 1..u32::MAX]);
        if let Ok(excerpt) = file.excerpt(&[2..3, 4..5]) {
            DataFile::check(id, excerpt.bytes().clone()).expect("an excerpt is sound");
        }
    }
    let retention = Retention {
        epoch: CHECKPOINT.epoch,
        from: CHECKPOINT.time,
        latest_record: CHECKPOINT.time,
        last_two: [None; 2],
        committed: None,
        may_be_committed: Default::default(),
    };
    _ = store.prune(&retention).await;
}

fn seeds() -> Vec<Vec<u8>> {
    let shards = recording(2).cuts.remove(2).shards.into_iter().map(|shard| (shard.lps.clone(), shard));
    let state = DataFile::of_shards(Default::default(), FILE, &Default::default(), &Vec::from_iter(shards))
        .bytes()
        .to_vec();
    let commit = Commit { checkpoint: CHECKPOINT, totals: Default::default(), rows: Vec::new() };
    let record = [&state[..HEADER], &postcard::to_stdvec(&commit).unwrap()].concat();
    let files = [(format!("{STEM}-0-1-0-8"), true, state), (STEM.into(), true, record)];
    files.iter().map(|file| postcard::to_stdvec(file).unwrap()).collect()
}
