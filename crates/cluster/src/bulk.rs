//! Requests that move a lot of bytes. Each has a link of its own: the request and its payload go one
//! way, and the answer and its payload come back.

use std::io;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointId, EpochId, PieceId};
use warpsim_recovery::{Failure, HostId, timeouts};
use warpsim_store::FileId;
use warpsim_transport::{Channel, PeerConnection};

use crate::context::Context;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Sync this file to your disk.
    Put(FileId),
    /// Send me this file, or only its shards of these LPs.
    Get(FileId, Option<Vec<Range<u32>>>),
    /// Send me as many of these as are [small](warpsim_store::Store::small_pieces), at once.
    GetPieces(Vec<PieceId>),
    /// Read this file from the shared store, since I can't.
    Check(FileId),
    /// Here is the result of my workers.
    HostResult(EpochId),
    /// Send me the files that you have published, by a [`transfer`](crate::publishing::transfer).
    Publication,
    /// I have synced those files.
    Kept,
    /// Tell me, once you know, whether I may leave without them: see [`keepers`](crate::ending::keepers).
    Verdict,
    /// Send me this commit's record [in parts](crate::storage::record_transfer), since I have no sound one.
    GetRecord(CheckpointId),
}

/// Opens a link, and sends the request alone.
pub(crate) async fn open(
    context: &Context,
    peer: HostId,
    request: Request,
) -> Result<PeerConnection, Failure> {
    let link = context.network().dial(peer, Channel::Bulk, timeouts::TRANSFER).await;
    let mut link = link.map_err(|_| Failure::Unreachable(peer))?;
    link.send_value(&request).await.map(|()| link).map_err(|_| Failure::Unreachable(peer))
}

pub(crate) async fn ask(
    context: &Context,
    peer: HostId,
    request: Request,
    payload: &[u8],
) -> Result<Vec<u8>, Failure> {
    ask_unless_silent(context, peer, request, payload, Duration::MAX).await
}

/// Likewise for a peer whose sickness would not end the epoch. It counts as unreachable after this much silence.
pub(crate) async fn ask_unless_silent(
    context: &Context,
    peer: HostId,
    request: Request,
    payload: &[u8],
    silence: Duration,
) -> Result<Vec<u8>, Failure> {
    let mut link = open(context, peer, request).await?;
    let exchange = async {
        link.send(payload).await?;
        let answer = postcard::from_bytes::<Result<(), Failure>>(&link.receive_unless_silent(silence).await?);
        io::Result::Ok((answer.map_err(io::Error::other)?, link.receive_unless_silent(silence).await?))
    };
    match exchange.await.map_err(|_| Failure::Unreachable(peer))? {
        (Err(Failure::Transient(why)), _) => Err(Failure::Transient(format!("{peer} says that {why}"))),
        (answer, payload) => answer.map(|()| payload),
    }
}
