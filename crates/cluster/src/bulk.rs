//! Requests that move a lot of bytes. Each has a link of its own: the request and its payload go one
//! way, and the answer and its payload come back.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use warpsim_catalog::EpochId;
use warpsim_recovery::{Failure, HostId, timeouts};
use warpsim_store::{DataFile, FileId};
use warpsim_transport::{Channel, Link};

use crate::context::{Context, Event, offload};
use crate::{replication, transfer};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Sync this file to your disk.
    Put(FileId),
    /// Send me this file, or only its shards of these LPs.
    Get(FileId, Option<Vec<Range<u32>>>),
    /// Here is what my workers have left.
    HostResult(EpochId),
    /// Send me the files that you have published, by a [`transfer`].
    Publication,
}

/// Opens a link, and sends the request alone.
pub(crate) async fn open(context: &Context, peer: HostId, request: Request) -> Result<Link, Failure> {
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
    let mut link = open(context, peer, request).await?;
    let exchange = async {
        link.send(payload).await?;
        io::Result::Ok((link.receive_value::<Result<(), Failure>>().await?, link.receive().await?))
    };
    match exchange.await.map_err(|_| Failure::Unreachable(peer))? {
        (Err(Failure::Transient(why)), _) => Err(Failure::Transient(format!("{peer} says that {why}"))),
        (answer, payload) => answer.map(|()| payload),
    }
}

pub(crate) async fn serve(context: Arc<Context>, from: HostId, mut link: Link) -> io::Result<()> {
    let garbled = |error: &dyn ToString| {
        Failure::Transient(format!("what it was sent is garbled: {}", error.to_string()))
    };
    let (request, payload) = match link.receive_value().await? {
        Request::Publication => return transfer::send(link, &context.settings.out).await,
        request => (request, link.receive().await?),
    };
    let answer = async {
        match request {
            Request::Put(id) => {
                let file = offload(move || DataFile::check(id, payload.into()))
                    .await
                    .map_err(|error| garbled(&error))?;
                replication::put(&context, &context.disk, &file).await.map(|()| None)
            }
            Request::Get(id, lps) => {
                let file = replication::get(&context, &context.disk, id).await?;
                let excerpt = offload(move || lps.map_or(Ok(file.clone()), |lps| file.excerpt(&lps)));
                excerpt.await.map(Some).map_err(|error| garbled(&error))
            }
            Request::HostResult(epoch) => {
                let result = postcard::from_bytes(&payload).map_err(|error| garbled(&error))?;
                context.raise(Event::HostResult(epoch, from, result));
                Ok(None)
            }
            Request::Publication => unreachable!("it has no payload"),
        }
    };
    let answer: Result<Option<DataFile>, _> = answer.await;
    link.send_value(&answer.as_ref().map(drop)).await?;
    link.send(answer.iter().flatten().next().map_or(&[], |file| file.bytes())).await
}
