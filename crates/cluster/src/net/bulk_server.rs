//! Answers the [bulk requests](crate::bulk) of other hosts.

use std::io;
use std::sync::Arc;

use tokio::time::sleep;
use warpsim_recovery::{Failure, HostId, timeouts};
use warpsim_store::DataFile;
use warpsim_transport::PeerConnection;

use crate::bulk::Request;
use crate::context::{Context, Event, named, offload};
use crate::publishing::transfer;
use crate::storage::{hangs, packs, record_transfer, replication};

pub(crate) async fn serve(context: Arc<Context>, from: HostId, mut link: PeerConnection) -> io::Result<()> {
    let garbled = |error: &dyn ToString| {
        Failure::Transient(format!("what it was sent is garbled: {}", error.to_string()))
    };
    let (request, payload) = match link.receive_value().await? {
        Request::Publication => {
            let sent = transfer::send(link, &context, || context.keepers.note_progress(from));
            return sent.await.inspect_err(|_| context.keepers.note_failure(from));
        }
        Request::GetRecord(checkpoint) => {
            let record =
                match hangs::limit(&context, "read a record", 0, context.disk.commit(checkpoint)).await {
                    Ok(read) => read.map_err(|error| Failure::Transient(error.to_string())),
                    Err(hung) => Err(hung.blame(&context)),
                };
            return record_transfer::send(&mut link, record.map_err(named)).await;
        }
        Request::Verdict => return give_verdict(&context, from, link).await,
        request @ Request::Put(_) => (request, link.receive_in(context.buffers.take()).await?),
        request => (request, link.receive().await?),
    };
    let answer = async {
        match request {
            Request::Put(id) => {
                let file = offload(move || DataFile::check(id, payload.into()))
                    .await
                    .map_err(|error| garbled(&error))?;
                replication::put(&context, &file).await?;
                context.buffers.give_back(file);
                Ok(None)
            }
            Request::Get(id, lps) => {
                let file = replication::get_own(&context, id, lps.is_some()).await?;
                let excerpt = offload(move || lps.map_or(Ok(file.clone()), |lps| file.excerpt(&lps)));
                excerpt.await.map(|file| Some(file.bytes().clone())).map_err(|error| garbled(&error))
            }
            Request::GetPieces(ids) => Ok(Some(packs::encode(&context.disk.small_pieces(&ids).await).into())),
            Request::Check(id) => match &context.shared {
                Some(shared) => replication::get(&context, shared, id).await.map(|_| None),
                None => Ok(None),
            },
            Request::HostResult(epoch) => {
                let result = postcard::from_bytes(&payload).map_err(|error| garbled(&error))?;
                context.raise(Event::HostResult(epoch, from, result));
                Ok(None)
            }
            Request::Kept => {
                context.keepers.note_synced([from]);
                Ok(None)
            }
            Request::Publication | Request::Verdict | Request::GetRecord(_) => {
                unreachable!("it has no payload")
            }
        }
    };
    let answer = answer.await.map_err(named);
    link.send_value(&answer.as_ref().map(drop)).await?;
    link.send(answer.iter().flatten().next().map_or(&[], |payload| &payload[..])).await
}

/// Answers [`Request::Verdict`]. Until there is one it says so, again and again, to show that this host is still there.
async fn give_verdict(context: &Context, host: HostId, mut link: PeerConnection) -> io::Result<()> {
    loop {
        let verdict = context.keepers.verdict(host, &context.current_config())?;
        link.send_value(&verdict).await?;
        if verdict.is_some() {
            return Ok(());
        }
        sleep(timeouts::heartbeat(context.config.locations.len())).await;
    }
}
