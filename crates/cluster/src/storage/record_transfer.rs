//! Sending a commit's record to a host that has no sound one. It lists the rows of every epoch, so it goes in parts.

use std::io;

use warpsim_catalog::{CheckpointId, Commit, PieceRange};
use warpsim_recovery::{Failure, HostId};
use warpsim_transport::PeerConnection;

use crate::bulk;
use crate::bulk::Request;
use crate::context::Context;

/// These take less than 8 KiB.
const RANGES_IN_A_PART: usize = 256;

/// Sends the record without its rows, or why there is none. The rows follow, and an empty part ends them.
pub(crate) async fn send(link: &mut PeerConnection, mut record: Result<Commit, Failure>) -> io::Result<()> {
    let rows = record.as_mut().map(|commit| std::mem::take(&mut commit.rows)).unwrap_or_default();
    link.send_value(&record).await?;
    for part in rows.chunks(RANGES_IN_A_PART).chain([&[][..]]) {
        link.send_value(&part).await?;
    }
    Ok(())
}

/// Gets a host's record of a checkpoint.
pub(crate) async fn ask(
    context: &Context,
    host: HostId,
    id: CheckpointId,
) -> Result<Option<Commit>, Failure> {
    let mut link = bulk::open(context, host, Request::GetRecord(id)).await?;
    let commit = receive(&mut link).await.map_err(|_| Failure::Unreachable(host))??;
    Ok((commit.checkpoint == id).then_some(commit))
}

async fn receive(link: &mut PeerConnection) -> io::Result<Result<Commit, Failure>> {
    let mut record: Result<Commit, Failure> = link.receive_value().await?;
    while let Ok(commit) = &mut record
        && let part = link.receive_value::<Vec<PieceRange>>().await?
        && !part.is_empty()
    {
        commit.rows.extend(part);
    }
    Ok(record)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use warpsim_catalog::EpochId;
    use warpsim_model::Time;
    use warpsim_transport::{Channel, Credentials, Network, Secret};

    use super::*;

    /// Both ends of a link.
    async fn link() -> (PeerConnection, PeerConnection) {
        // An address of its own keeps tests that run at once apart.
        let [a, b, c, ..] = warpsim_transport::random().to_le_bytes();
        let hosts = format!("127.0.0.1:1\n127.{}.{b}.{}", a | 1, c % 200 + 50);
        let credentials = Credentials::derive(&Secret::generate());
        let [caller, callee] = [0, 1]
            .map(|me| Network::new(HostId(me), hosts.parse().unwrap(), &credentials, Vec::new()).unwrap());
        let ((accept, mut accepted), port) =
            (tokio::sync::mpsc::unbounded_channel(), callee.bind().await.unwrap());
        tokio::spawn(callee.serve(port, move |_, _, link| drop(accept.send(link))));
        loop {
            if let Ok(link) = caller.dial(HostId(1), Channel::Bulk, Duration::from_secs(60)).await {
                return (link, accepted.recv().await.unwrap());
            }
        }
    }

    fn record_of_many_epochs() -> Commit {
        let range = |index: u32| PieceRange {
            epoch: EpochId(u64::MAX - u64::from(index / 100)),
            rank: index % 100,
            first: 0,
            end: 9,
        };
        let checkpoint = CheckpointId { time: Time(1), epoch: EpochId(1) };
        Commit { checkpoint, totals: Default::default(), rows: (0..100_000).map(range).collect() }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_message_that_mends_a_record_grows_with_the_number_of_epochs() {
        let (mut one, mut other) = link().await;
        tokio::spawn(async move { send(&mut one, Ok(record_of_many_epochs())).await });
        let mut sizes = Vec::new();
        while let Ok(frame) = other.receive().await {
            sizes.push(frame.len());
        }
        assert!(sizes.iter().sum::<usize>() > 1_000_000 && sizes.iter().all(|&size| size < 10_000));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_record_arrives_whole_and_so_does_the_reason_for_none() {
        for record in [Ok(record_of_many_epochs()), Err(Failure::Transient("it is missing".into()))] {
            let (mut one, mut other) = link().await;
            let (_, received) = tokio::join!(send(&mut one, record.clone()), receive(&mut other));
            assert_eq!(received.unwrap(), record);
        }
    }
}
