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
use crate::{Publication, parcels, rows};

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
    /// Publish these files.
    Install,
    /// Send me the files that you have published.
    Files,
}

pub(crate) async fn ask(
    context: &Context,
    peer: HostId,
    request: Request,
    cargo: &[u8],
) -> Result<Vec<u8>, Trouble> {
    let link = context.network().dial(peer, Channel::Bulk, PATIENCE).await;
    let mut link = link.map_err(|_| Trouble::Unreachable(peer))?;
    let exchange = async {
        link.send_value(&request).await?;
        link.send(cargo).await?;
        io::Result::Ok((link.receive_value::<Result<(), String>>().await?, link.receive().await?))
    };
    let (verdict, cargo) = exchange.await.map_err(|_| Trouble::Unreachable(peer))?;
    verdict.map(|()| cargo).map_err(|why| Trouble::Mishap(format!("{peer} says that {why}")))
}

pub(crate) async fn serve(context: Arc<Context>, from: HostId, mut link: Link) -> io::Result<()> {
    let (request, cargo) = (link.receive_value().await?, link.receive().await?);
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
        Request::Files => {
            let out = context.settings.out.clone();
            let files = offload(move || Publication::read(&out).map(|files| files.to_bytes()));
            return files.await.map_err(|error| error.to_string());
        }
        Request::Install => {
            let files: Publication = postcard::from_bytes(&cargo).map_err(garbled)?;
            let out = context.settings.out.clone();
            offload(move || files.install(&out)).await.map_err(|error| error.to_string())?;
        }
    }
    Ok(Vec::new())
}
