//! Requests that move a lot of bytes. Each has a link of its own: the request and its cargo go one
//! way, and the answer and its cargo come back.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_recovery::{HostId, Label, PieceId, Round, Trouble};
use warpsim_store::{Parcel, Piece};
use warpsim_transport::{Channel, Link};

use crate::context::{Context, Event, offload};
use crate::{parcels, rows, transfer};

/// How long to wait for a link. A host that is lost is noticed sooner, by its heartbeats.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Sync this parcel to your disk.
    Keep(Label),
    /// Send me this parcel's shards of these LPs.
    Fetch(Label, Range<u32>),
    /// Sync this piece to your disk.
    KeepPiece(PieceId),
    /// Send me this piece.
    FetchPiece(PieceId),
    /// Here is what my workers have left.
    Harvest(Round),
    /// Publish the files that I send, by a [`transfer`].
    Install,
    /// Send me the files that you have published, by a [`transfer`].
    Files,
}

/// Opens a link, and sends the request alone.
pub(crate) async fn open(context: &Context, peer: HostId, request: Request) -> Result<Link, Trouble> {
    let link = context.network().dial(peer, Channel::Bulk, PATIENCE).await;
    let mut link = link.map_err(|_| Trouble::Unreachable(peer))?;
    link.send_value(&request).await.map(|()| link).map_err(|_| Trouble::Unreachable(peer))
}

pub(crate) async fn ask(
    context: &Context,
    peer: HostId,
    request: Request,
    cargo: &[u8],
) -> Result<Vec<u8>, Trouble> {
    let mut link = open(context, peer, request).await?;
    let exchange = async {
        link.send(cargo).await?;
        io::Result::Ok((link.receive_value::<Result<(), String>>().await?, link.receive().await?))
    };
    let (verdict, cargo) = exchange.await.map_err(|_| Trouble::Unreachable(peer))?;
    verdict.map(|()| cargo).map_err(|why| Trouble::Mishap(format!("{peer} says that {why}")))
}

pub(crate) async fn serve(context: Arc<Context>, from: HostId, mut link: Link) -> io::Result<()> {
    let (request, cargo) = match link.receive_value().await? {
        Request::Files => return transfer::send(link, &context.settings.out).await,
        Request::Install => {
            // If that fails, this host fetches the files once it hears that the run is over.
            _ = transfer::receive(link, &context.settings.out).await;
            return Ok(());
        }
        request => (request, link.receive().await?),
    };
    let answer = fulfil(&context, from, request, cargo).await;
    link.send_value(&answer.as_ref().map(drop)).await?;
    link.send(&answer.unwrap_or_default()).await
}

async fn fulfil(
    context: &Context,
    from: HostId,
    request: Request,
    cargo: Vec<u8>,
) -> Result<Vec<u8>, String> {
    let garbled = |error: postcard::Error| format!("what it was sent is garbled: {error}");
    match request {
        Request::Keep(label) => {
            let parcel = offload(move || Parcel::check(label, cargo.into())).await;
            context.check_write(context.disk.put(&parcel.map_err(|error| error.to_string())?).await)?;
            rows::check_disk(context).await?;
        }
        Request::KeepPiece(id) => {
            let piece = offload(move || Piece::check(id, cargo.into())).await;
            context.check_write(context.disk.put_piece(&piece.map_err(|error| error.to_string())?).await)?;
        }
        Request::FetchPiece(id) => return Ok(rows::read(context, &context.disk, id).await?.file().to_vec()),
        Request::Fetch(label, lps) => {
            let parcel = parcels::read(context, &context.disk, label).await?;
            return offload(move || parcel.excerpt(&lps).map(Vec::from))
                .await
                .map_err(|error| error.to_string());
        }
        Request::Harvest(round) => {
            context.raise(Event::Harvest(round, from, postcard::from_bytes(&cargo).map_err(garbled)?));
        }
        Request::Files | Request::Install => unreachable!("a transfer has no cargo"),
    }
    Ok(Vec::new())
}
