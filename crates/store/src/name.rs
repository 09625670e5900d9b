//! The names of files. Times are padded, so that a listing shows them in order.

use object_store::path::Path;
use warpsim_model::Time;
use warpsim_recovery::{CheckpointId, Label, PieceId, Round};

pub const PARCELS: &str = "parcels";
pub const COMMITS: &str = "commits";
pub const ROWS: &str = "rows";
/// The folders of a store.
pub const FOLDERS: [&str; 3] = [PARCELS, ROWS, COMMITS];
pub const JOINED: &str = "joined";

fn stem(CheckpointId { time, round }: CheckpointId) -> String {
    format!("{:020}-{}", time.0, round.0)
}

pub fn of_commit(checkpoint: CheckpointId) -> Path {
    Path::from_iter([COMMITS, &stem(checkpoint)])
}

pub fn of_parcel(Label { checkpoint, rank, of, first_lp, end_lp }: Label) -> Path {
    Path::from_iter([PARCELS, &format!("{}-{rank}-{of}-{first_lp}-{end_lp}", stem(checkpoint))])
}

pub fn of_piece(PieceId { round, rank, index }: PieceId) -> Path {
    Path::from_iter([ROWS, &format!("{}-{rank}-{index}", round.0)])
}

fn numbers<const N: usize>(path: &Path) -> Option<[u64; N]> {
    let numbers: Option<Vec<u64>> = path.filename()?.split('-').map(|number| number.parse().ok()).collect();
    numbers?.try_into().ok()
}

pub fn to_checkpoint(path: &Path) -> Option<CheckpointId> {
    numbers(path).map(|[time, round]| CheckpointId { time: Time(time), round: Round(round) })
}

pub fn to_piece(path: &Path) -> Option<PieceId> {
    let [round, rank, index] = numbers(path)?;
    let id = PieceId { round: Round(round), rank: rank as u32, index: index as u32 };
    (of_piece(id) == *path).then_some(id)
}

pub fn to_label(path: &Path) -> Option<Label> {
    let [time, round, rest @ ..] = numbers::<6>(path)?;
    let [rank, of, first_lp, end_lp] = rest.map(|number| number as u32);
    let label = Label {
        checkpoint: CheckpointId { time: Time(time), round: Round(round) },
        rank,
        of,
        first_lp,
        end_lp,
    };
    (of_parcel(label) == *path).then_some(label)
}
