//! A store's files, by name and by contents: parcels and commit records.
//!
//! Each is tried as it is, and with a sound checksum, which a fuzzer would never get past.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use warpsim_engine::worker::Shard;
use warpsim_fuzz::specimen::recording;
use warpsim_fuzz::{scratch, sow};
use warpsim_model::Time;
use warpsim_recovery::{CheckpointId, Commit, Label, Retention, Round};
use warpsim_store::{Parcel, Store};

const CHECKPOINT: CheckpointId = CheckpointId { time: Time(5), round: Round(7) };
const LABEL: Label = Label { checkpoint: CHECKPOINT, rank: 0, of: 1, first_lp: 0, end_lp: 8 };
const STEM: &str = "00000000000000000005-7";
/// The format's tag, and then the checksum.
const TAG: usize = 8;
const HEADER: usize = TAG + blake3::OUT_LEN;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().build().unwrap());

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| RUNTIME.block_on(run(input)));

async fn run(input: &[u8]) {
    let Ok((name, is_sealed, mut file)) = postcard::from_bytes::<(&str, bool, Vec<u8>)>(input) else {
        return;
    };
    if let Some((header, contents)) = file.split_at_mut_checked(HEADER).filter(|_| is_sealed) {
        header[TAG..].copy_from_slice(blake3::hash(contents).as_bytes());
    }
    let folder = scratch();
    for part in ["parcels", "commits"].map(|part| folder.path().join(part)) {
        fs::create_dir(&part).unwrap();
        _ = fs::write(part.join(name.replace('/', "")), &file);
    }
    let store = Store::folder(folder.path()).unwrap();
    for label in store.stock(drop).await.unwrap_or_default().parcels {
        let Ok(parcel) = store.get(label).await else { continue };
        _ = parcel.unpack::<Shard>(&(0..u32::MAX));
        if let Ok(excerpt) = parcel.excerpt(&(2..5)) {
            Parcel::check(label, excerpt).expect("an excerpt is sound");
        }
    }
    _ = store.prune(&Retention { from: CHECKPOINT.time, spare: Vec::new() }).await;
}

fn seeds() -> Vec<Vec<u8>> {
    let shards = recording(2).cuts.remove(2).shards.into_iter().map(|shard| (shard.lps.clone(), shard));
    let parcel = Parcel::pack(LABEL, shards).file().to_vec();
    let commit =
        Commit { checkpoint: CHECKPOINT, totals: Default::default(), run: Round(7), rows: Vec::new() };
    let record = [&parcel[..HEADER], &postcard::to_stdvec(&commit).unwrap()].concat();
    let files = [(format!("{STEM}-0-1-0-8"), true, parcel), (STEM.into(), true, record)];
    files.iter().map(|file| postcard::to_stdvec(file).unwrap()).collect()
}
