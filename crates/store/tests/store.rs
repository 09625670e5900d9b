//! A store in a folder.

#![allow(clippy::disallowed_methods)]

use std::fs;

use tempfile::{TempDir, tempdir};
use warpsim_catalog::{
    CheckpointFileId, CheckpointId, Commit, EpochId, Inventory, Owners, PieceId, PieceRange, Retention,
};
use warpsim_model::Time;
use warpsim_store::{DataFile, Entry, Error, FileId, Merging, PIECES_IN_A_PACK, Store};

const LOG: PieceRange = PieceRange { epoch: EpochId(7), rank: 2, first: 0, end: 3 };

fn id(time: u64) -> CheckpointFileId {
    let checkpoint = CheckpointId { time: Time(time), epoch: EpochId(7) };
    CheckpointFileId { checkpoint, rank: 0, of: 1, first_lp: 0, end_lp: 30 }
}

fn file(time: u64) -> DataFile {
    DataFile::of_shards(
        Default::default(),
        id(time),
        &Owners::default(),
        &[(0..10, "first"), (10..20, "second"), (20..30, "third")],
    )
}

fn commit(time: u64) -> Commit {
    Commit { checkpoint: id(time).checkpoint, totals: Default::default(), rows: Vec::new() }
}

fn new_store() -> (TempDir, Store) {
    let folder = tempdir().unwrap();
    let store = Store::folder(folder.path()).unwrap();
    (folder, store)
}

#[test]
fn every_flipped_bit_every_tear_and_a_wrong_name_are_noticed() {
    for file in [file(1), DataFile::of_rows(Default::default(), LOG.next(), vec![1, 2, 3])] {
        let (name, bytes) = (file.id(), file.bytes().clone());
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(DataFile::check(name, flipped.into()).is_err());
            assert!(DataFile::check(name, bytes.slice(..bit / 8)).is_err());
        }
        assert!(DataFile::check(name, bytes.clone()).is_ok());
        assert!(DataFile::check(FileId::Checkpoint(id(2)), bytes).is_err());
    }
}

#[tokio::test]
async fn a_reader_gets_only_the_shards_of_its_own_lps() {
    let (_folder, store) = new_store();
    store.put(&file(1)).await.unwrap();
    let read = store.get(file(1).id()).await.unwrap();
    assert_eq!(read.shards::<String>(&[0..10, 20..21]).unwrap(), ["first", "third"]);
}

#[test]
fn a_shard_with_no_lps_goes_to_exactly_one_reader() {
    let file = DataFile::of_shards(Default::default(), id(1), &Owners::default(), &[(10..10, "ledger")]);
    assert_eq!([0..10, 10..20, 20..30].map(|lps| file.shards::<String>(&[lps]).unwrap().len()), [0, 1, 0]);
}

fn retention(from: u64, last_two: [Option<CheckpointId>; 2]) -> Retention {
    let (from, epoch) = (Time(from), id(from).checkpoint.epoch);
    Retention { epoch, from, latest_record: from, last_two, committed: last_two[1], may_be_committed: from }
}

#[tokio::test]
async fn a_vanished_file_of_a_kept_checkpoint_is_missed_however_old_it_is() {
    let (folder, store) = new_store();
    for time in 1..=3 {
        store.put(&file(time)).await.unwrap();
        store.keep_and_record(&commit(time)).await.unwrap();
    }
    let restarted = Store::folder(folder.path()).unwrap();
    restarted.inventory(drop).await.unwrap();
    let files = fs::read_dir(folder.path().join("checkpoints")).unwrap();
    fs::remove_file(files.map(|file| file.unwrap().path()).min().unwrap()).unwrap();
    assert!(store.has_lost_checkpoint().await.unwrap() && restarted.has_lost_checkpoint().await.unwrap());
}

#[tokio::test]
async fn pruning_keeps_the_last_two_checkpoints_and_every_record() {
    let (_folder, store) = new_store();
    for time in 1..=4 {
        store.put(&file(time)).await.unwrap();
        store.record(&commit(time)).await.unwrap();
    }
    let last_two = [2, 4].map(|time| Some(id(time).checkpoint));
    store.prune(&retention(4, last_two)).await.unwrap();
    let inventory = store.inventory(|error| panic!("{error}")).await.unwrap();
    assert_eq!(inventory.files, [id(2), id(4)]);
    assert_eq!(inventory.commits, [commit(4), commit(2)]);
    assert_eq!(store.checkpoints().await.unwrap().len(), 4);
}

#[tokio::test]
async fn a_host_that_has_joined_has_something_to_show_before_its_first_checkpoint() {
    let (folder, store) = new_store();
    store.note_joining().await.unwrap();
    assert!(Store::folder(folder.path()).unwrap().inventory(drop).await.unwrap().has_joined);
}

#[test]
fn no_folder_is_left_for_a_writer_to_make_who_may_die_before_it_is_synced() {
    let (folder, _) = new_store();
    assert!(["checkpoints", "rows", "commits"].iter().all(|part| folder.path().join(part).is_dir()));
}

#[tokio::test]
async fn a_damaged_record_is_reported_and_still_gives_its_time() {
    let ((folder, store), mut reported) = (new_store(), 0);
    store.record(&commit(1)).await.unwrap();
    fs::write(folder.path().join(format!("commits/{:020}-7", 2)), "").unwrap();
    let inventory = store.inventory(|_| reported += 1).await.unwrap();
    assert_eq!((inventory.commits, inventory.recorded, reported), (vec![commit(1)], Time(2), 1));
}

#[tokio::test]
async fn a_folder_that_is_wiped_while_in_use_is_made_again() {
    let (folder, store) = new_store();
    fs::remove_dir_all(folder.path()).unwrap();
    assert_eq!(store.inventory(drop).await.unwrap(), Inventory::default());
    store.put(&file(1)).await.unwrap();
}

#[tokio::test]
async fn a_piece_that_vanishes_is_missed_until_the_next_inventory() {
    let (folder, store) = new_store();
    for id in LOG.ids() {
        store.put(&DataFile::of_rows(Default::default(), id, vec![1])).await.unwrap();
    }
    assert_eq!(store.get(FileId::Piece(LOG.ids().next().unwrap())).await.unwrap().rows().unwrap(), [1]);
    assert!(!store.has_lost_pieces().await.unwrap());
    fs::remove_file(folder.path().join("rows/7-2-0")).unwrap();
    assert!(store.has_lost_pieces().await.unwrap());
    assert_eq!(store.inventory(drop).await.unwrap().rows, [PieceRange { first: 1, ..LOG }]);
    assert!(!store.has_lost_pieces().await.unwrap());
}

#[tokio::test]
async fn a_vanished_checkpoint_file_is_missed_unless_it_is_old_or_removed_on_purpose() {
    let (folder, store) = new_store();
    let vanish = || {
        let files = fs::read_dir(folder.path().join("checkpoints")).unwrap();
        fs::remove_file(files.map(|file| file.unwrap().path()).min().unwrap()).unwrap()
    };
    for time in 1..=3 {
        store.put(&file(time)).await.unwrap();
    }
    store.record(&commit(2)).await.unwrap();
    vanish();
    store.remove([FileId::Checkpoint(id(3))]).await.unwrap();
    assert!(!store.has_lost_checkpoint().await.unwrap());
    store.inventory(drop).await.unwrap();
    vanish();
    assert!(store.has_lost_checkpoint().await.unwrap());
    store.inventory(drop).await.unwrap();
    assert!(!store.has_lost_checkpoint().await.unwrap());
}

#[tokio::test]
async fn long_records_do_not_pile_up_even_across_restarts_unless_their_checkpoints_are_kept() {
    let rows = Vec::from_iter((0..10_000).map(|rank| PieceRange { rank, ..LOG }));
    let long = |time| Commit { rows: rows.clone(), ..commit(time) };
    let (folder, mut store) = new_store();
    let kept = Commit { checkpoint: CheckpointId { time: Time(1), epoch: EpochId(6) }, ..long(1) };
    store.keep(kept.checkpoint.epoch).await.unwrap();
    store.record(&kept).await.unwrap();
    for time in 2..=20 {
        if time % 5 == 0 {
            store = Store::folder(folder.path()).unwrap();
            store.inventory(drop).await.unwrap();
        }
        store.put(&file(time)).await.unwrap();
        store.record(&long(time)).await.unwrap();
        let last_two = [time - 1, time].map(|time| Some(id(time).checkpoint));
        store.prune(&retention(time, last_two)).await.unwrap();
    }
    for time in 2..=18 {
        let record = store.commit(id(time).checkpoint).await.unwrap();
        assert!(record.is_abridged(), "the record at {time} has {} ranges", record.rows.len());
    }
    for whole in [kept, long(19), long(20)] {
        assert!(store.commit(whole.checkpoint).await.unwrap() == whole);
    }
}

/// Whether this file's first byte can be read without asking the disk. Not all file systems can say.
fn is_cached(path: &std::path::Path) -> bool {
    let (file, flags) = (fs::File::open(path).unwrap(), rustix::io::ReadWriteFlags::NOWAIT);
    rustix::io::preadv2(file, &mut [std::io::IoSliceMut::new(&mut [0])], 0, flags).is_ok()
}

#[tokio::test]
async fn a_file_that_has_read_badly_once_is_next_read_from_the_disk() {
    let folder = tempdir().unwrap();
    let store = Store::folder(folder.path()).unwrap();
    store.put(&file(5)).await.unwrap();
    let path = fs::read_dir(folder.path().join("checkpoints")).unwrap().next().unwrap().unwrap().path();
    fs::write(&path, [0; 100]).unwrap();
    let opened = fs::File::open(&path).unwrap();
    opened.sync_all().unwrap();
    // The kernel need not take advice, and on some file systems never does.
    let (mut heeded, mut forgotten) = (0, 0);
    for _ in 0..50 {
        fs::read(&path).unwrap();
        rustix::fs::fadvise(&opened, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        heeded += u32::from(!is_cached(&path));
        assert!(!store.is_intact(FileId::Checkpoint(id(5)).into()).await);
        forgotten += u32::from(!is_cached(&path));
    }
    assert!(forgotten > 0 || heeded < 25);
}

/// They do if they take over the same copied folder, on a file system without locks.
#[test]
fn hosts_may_race_to_forget_a_folders_claims() {
    let folder = tempdir().unwrap();
    let claims = folder.path().join("epochs");
    fs::create_dir(&claims).unwrap();
    (0..2000).for_each(|epoch| fs::write(claims.join(epoch.to_string()), "").unwrap());
    let start = std::sync::Barrier::new(4);
    std::thread::scope(|hosts| {
        for _ in 0..4 {
            hosts.spawn(|| {
                start.wait();
                Store::forget_claims(folder.path()).unwrap();
            });
        }
    });
    assert_eq!(fs::read_dir(claims).unwrap().count(), 0);
}

/// A store that has merged two packs of small pieces, beside a large piece and a few more. Returns all of them too.
async fn merged_store() -> (TempDir, Store, Vec<DataFile>) {
    let ((folder, store), mut merging) = (new_store(), Merging::default());
    let piece = |id: PieceId| {
        DataFile::of_rows(
            Default::default(),
            id,
            vec![id.index as u8; if id.index == 5 { 1 << 20 } else { 9 }],
        )
    };
    let pieces = Vec::from_iter(PieceRange { end: 2 * PIECES_IN_A_PACK as u32 + 3, ..LOG }.ids().map(piece));
    futures_util::future::try_join_all(pieces.iter().map(|piece| store.put(piece))).await.unwrap();
    for files in [pieces.len() + 2, 2 + 1 + 3] {
        store.merge_pieces(&mut merging).await.unwrap();
        assert_eq!(fs::read_dir(folder.path().join("rows")).unwrap().count(), files);
    }
    (folder, store, pieces)
}

fn packs_in(folder: &TempDir) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(folder.path().join("rows")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.to_string_lossy().contains("/pack-")).collect()
}

#[tokio::test]
async fn merged_pieces_are_listed_and_read_like_any_and_are_missed_if_their_pack_goes() {
    let (folder, store, pieces) = merged_store().await;
    let reader = Store::existing(folder.path()).unwrap();
    for piece in &pieces {
        assert_eq!(reader.get(piece.id()).await.unwrap().bytes(), piece.bytes());
    }
    assert_eq!(reader.pieces().await.unwrap().len(), pieces.len());
    assert!(!store.has_lost_pieces().await.unwrap());
    fs::remove_file(&packs_in(&folder)[0]).unwrap();
    assert!(store.has_lost_pieces().await.unwrap());
}

#[tokio::test]
async fn a_damaged_piece_in_a_pack_is_found_and_can_be_replaced_or_removed_by_itself() {
    let (folder, store, pieces) = merged_store().await;
    for pack in packs_in(&folder) {
        let mut bytes = fs::read(&pack).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(pack, bytes).unwrap();
    }
    let mut damaged = Vec::new();
    for piece in &pieces {
        damaged.extend(matches!(store.get(piece.id()).await, Err(Error::Damaged(_))).then_some(piece));
    }
    let [replaced, removed] = damaged[..] else { panic!("{} are damaged", damaged.len()) };
    store.put(replaced).await.unwrap();
    store.remove([removed.id()]).await.unwrap();
    let reader = Store::existing(folder.path()).unwrap();
    assert_eq!(reader.pieces().await.unwrap().len(), pieces.len() - 1);
    for piece in &pieces {
        assert_eq!(reader.get(piece.id()).await.is_ok(), piece.id() != removed.id());
    }
}

#[tokio::test]
async fn the_pieces_of_a_pack_whose_header_is_damaged_count_as_lost() {
    let (folder, store, pieces) = merged_store().await;
    for pack in packs_in(&folder) {
        let mut bytes = fs::read(&pack).unwrap();
        bytes[60] ^= 1;
        fs::write(pack, bytes).unwrap();
    }
    assert!(matches!(store.get(pieces[0].id()).await, Err(Error::Damaged(_))));
    assert_eq!(Store::existing(folder.path()).unwrap().pieces().await.unwrap().len(), 1 + 3);
}

#[tokio::test]
async fn a_pack_whose_header_fails_is_named_and_tried_again() {
    let ((folder, _, pieces), mut said) = (merged_store().await, String::new());
    let (pack, store) = (packs_in(&folder).remove(0), Store::existing(folder.path()).unwrap());
    let sound = fs::read(&pack).unwrap();
    fs::write(&pack, &sound[..60]).unwrap();
    store.inventory(|error| said += &error.to_string()).await.unwrap();
    assert!(said.contains(pack.file_name().unwrap().to_str().unwrap()), "{said}");
    assert_eq!(store.try_packs_again().await, None);
    fs::write(&pack, sound).unwrap();
    assert!(store.try_packs_again().await.is_some());
    assert_eq!(store.pieces().await.unwrap().len(), pieces.len());
}

#[tokio::test]
async fn a_piece_whose_own_file_is_damaged_is_read_from_its_pack() {
    let (_folder, store, pieces) = merged_store().await;
    fs::write(store.name_of(pieces[0].id()), "damaged").unwrap();
    assert_eq!(store.get(pieces[0].id()).await.unwrap().bytes(), pieces[0].bytes());
}

/// That of an epoch which has recorded a checkpoint at this time, and has committed none.
fn without_commits_since(may_be_committed: u64, time: u64) -> Retention {
    Retention {
        epoch: EpochId(8),
        from: Time(time),
        latest_record: Time::ZERO,
        last_two: [None; 2],
        committed: None,
        may_be_committed: Time(may_be_committed),
    }
}

#[tokio::test]
async fn damaged_files_and_records_stay_until_their_checkpoint_is_pruned() {
    let (_folder, store) = new_store();
    let (damaged, record) = (FileId::Checkpoint(id(1)), id(1).checkpoint);
    for name in [store.name_of(damaged), store.name_of(Entry::Record(record))] {
        fs::write(name, "damaged").unwrap();
    }
    store.discard_record(record).await;
    store.record(&commit(2)).await.unwrap();
    assert_eq!(store.checkpoints().await.unwrap().len(), 2);
    assert!(store.pass_over(damaged, &store.get(damaged).await.err().unwrap()));
    let Inventory { files, unread, .. } = store.inventory(drop).await.unwrap();
    assert_eq!((files, unread.files, unread.records), (vec![], vec![id(1)], vec![record]));
    store.prune(&without_commits_since(0, 2)).await.unwrap();
    assert!(matches!(store.get(damaged).await, Err(Error::Missing(_))));
    assert_eq!(store.checkpoints().await.unwrap().len(), 1);
}

#[tokio::test]
async fn the_next_start_learns_which_checkpoints_could_not_be_committed() {
    let (folder, store) = new_store();
    for (may_be_committed, noted) in [(1, Some(Time(1))), (5, None)] {
        store.prune(&without_commits_since(may_be_committed, 5)).await.unwrap();
        let inventory = Store::folder(folder.path()).unwrap().inventory(drop).await.unwrap();
        assert_eq!(inventory.uncommitted_after, noted);
    }
}
