//! The names of files. Times are padded, so that a listing shows them in order.

use object_store::path::Path;
use warpsim_catalog::{CheckpointFileId, CheckpointId, EpochId, PieceId, RunId};
use warpsim_model::Time;

use crate::{Entry, FileId};

pub const CHECKPOINTS: &str = "checkpoints";
pub const COMMITS: &str = "commits";
pub const ROWS: &str = "rows";
const PACK: &str = "pack-";
pub const KEPT: &str = "kept";
pub const EPOCHS: &str = "epochs";
pub const ANNOUNCED: &str = "announced";
/// The folders of a store.
pub const FOLDERS: [&str; 5] = [KEPT, EPOCHS, CHECKPOINTS, ROWS, COMMITS];
pub const RUN_IDS: &str = "run-ids";
pub const HOLDINGS: &str = "holdings";
pub const UNCOMMITTED: &str = "uncommitted";
pub const JOINED: &str = "joined";

fn stem(CheckpointId { time, epoch }: CheckpointId) -> String {
    format!("{:020}-{}", time.0, epoch.0)
}

pub fn of_commit(checkpoint: CheckpointId) -> Path {
    Path::from_iter([COMMITS, &stem(checkpoint)])
}

pub fn of_kept(checkpoint: CheckpointId) -> Path {
    Path::from_iter([KEPT, &stem(checkpoint)])
}

pub fn interruptions(is_what_if: bool) -> &'static str {
    if is_what_if { "interrupted-what-if" } else { "interrupted" }
}

pub fn of_interruption(checkpoint: CheckpointId, is_what_if: bool) -> Path {
    Path::from_iter([interruptions(is_what_if), &stem(checkpoint)])
}

fn of_checkpoint_file(CheckpointFileId { checkpoint, rank, of, first_lp, end_lp }: CheckpointFileId) -> Path {
    Path::from_iter([CHECKPOINTS, &format!("{}-{rank}-{of}-{first_lp}-{end_lp}", stem(checkpoint))])
}

fn of_piece(PieceId { epoch, rank, index }: PieceId) -> Path {
    Path::from_iter([ROWS, &format!("{}-{rank}-{index}", epoch.0)])
}

pub fn of_pack(header: blake3::Hash) -> Path {
    Path::from_iter([ROWS, &format!("{PACK}{}", &header.to_hex()[..32])])
}

/// A file that is being written has more in its name.
pub fn is_pack(path: &Path) -> bool {
    let hash = path.filename().and_then(|name| name.strip_prefix(PACK));
    hash.is_some_and(|hash| hash.bytes().all(|digit| digit.is_ascii_hexdigit()))
}

pub fn of_mark(part: &str, epoch: EpochId) -> Path {
    Path::from_iter([part, &epoch.0.to_string()])
}

pub fn of_run_id(id: RunId) -> Path {
    Path::from_iter([RUN_IDS, &id.0.to_string()])
}

pub fn of_announcement((time, author): (Time, u64)) -> Path {
    Path::from_iter([ANNOUNCED, &format!("{:020}-{author}", time.0)])
}

pub fn of_file(id: FileId) -> Path {
    match id {
        FileId::Checkpoint(id) => of_checkpoint_file(id),
        FileId::Piece(id) => of_piece(id),
    }
}

pub fn of_entry(entry: Entry) -> Path {
    match entry {
        Entry::File(id) => of_file(id),
        Entry::Record(checkpoint) => of_commit(checkpoint),
    }
}

fn numbers<const N: usize>(path: &Path) -> Option<[u64; N]> {
    let numbers: Option<Vec<u64>> = path.filename()?.split('-').map(|number| number.parse().ok()).collect();
    numbers?.try_into().ok()
}

pub fn to_checkpoint(path: &Path) -> Option<CheckpointId> {
    numbers(path).map(|[time, epoch]| CheckpointId { time: Time(time), epoch: EpochId(epoch) })
}

pub fn to_epoch(path: &Path) -> Option<EpochId> {
    numbers(path).map(|[epoch]| EpochId(epoch))
}

pub fn to_run_id(path: &Path) -> Option<RunId> {
    numbers(path).map(|[id]| RunId(id))
}

pub fn to_announcement(path: &Path) -> Option<(Time, u64)> {
    numbers(path).map(|[time, author]| (Time(time), author))
}

pub fn to_piece(path: &Path) -> Option<PieceId> {
    let [epoch, rank, index] = numbers(path)?;
    let id = PieceId { epoch: EpochId(epoch), rank: rank as u32, index: index as u32 };
    (of_piece(id) == *path).then_some(id)
}

pub fn to_checkpoint_file(path: &Path) -> Option<CheckpointFileId> {
    let [time, epoch, rest @ ..] = numbers::<6>(path)?;
    let [rank, of, first_lp, end_lp] = rest.map(|number| number as u32);
    let id = CheckpointFileId {
        checkpoint: CheckpointId { time: Time(time), epoch: EpochId(epoch) },
        rank,
        of,
        first_lp,
        end_lp,
    };
    (of_checkpoint_file(id) == *path).then_some(id)
}
