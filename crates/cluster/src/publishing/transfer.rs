//! Sending a run's published files to another host, over one link.
//!
//! The sender lists the files. The receiver says whether it needs the tables, which then follow in chunks.

use std::io;
use std::path::Path;

use tokio::time::timeout;
use warpsim_recovery::timeouts;
use warpsim_transport::PeerConnection;

use crate::context::{Context, offload};
use crate::storage::hangs;
use crate::{Publication, PublicationWriter};

/// Why files did not arrive.
pub(crate) enum Failure {
    /// The sender or the link failed. Another host may do better.
    Sender,
    /// They can't be written here.
    Disk(io::Error),
}

/// What to tell the user of a copy that no other host, and no launcher, is given.
pub fn cannot_hand_on(out: &Path, why: &io::Error) -> String {
    format!("the run's files in {} are not handed on: {why}", out.display())
}

/// Sends the files that are published in this host's folder, and calls `on_progress` for each chunk.
pub(crate) async fn send(
    mut link: PeerConnection,
    context: &Context,
    on_progress: impl Fn(),
) -> io::Result<()> {
    let out = &context.settings.out;
    let folder = out.clone();
    let warn = |error: &io::Error| context.notice(format!("{}: {}", context.me, cannot_hand_on(out, error)));
    let publication = offload(move || Publication::read(&folder)).await?;
    confirm_claim(context).await?;
    link.send_value(&publication).await?;
    if link.receive_value().await? {
        let mut chunks = publication.table_chunks(out);
        while let (Some(chunk), rest) =
            offload(move || chunks.read().map(|chunk| (chunk, chunks))).await.inspect_err(warn)?
        {
            link.send(&chunk).await?;
            on_progress();
            chunks = rest;
        }
    }
    Ok(())
}

/// Publishes in this host's folder what the other host sends.
pub(crate) async fn receive(mut link: PeerConnection, context: &Context) -> Result<(), Failure> {
    let publication: Publication = on_link(link.receive_value()).await?;
    let (bytes, out) = (publication.table_bytes(), context.settings.out.clone());
    let mut writer = on_disk(context, bytes, move || PublicationWriter::begin(publication, &out)).await?;
    on_link(link.send_value(&writer.needs_chunk())).await?;
    while writer.needs_chunk() {
        let chunk = on_link(link.receive()).await?;
        // The last chunk of a table waits for all of it to be synced.
        writer = on_disk(context, bytes, move || writer.write(&chunk).map(|()| writer)).await?;
    }
    confirm_claim(context).await.map_err(Failure::Disk)?;
    on_disk(context, bytes, move || writer.finish()).await
}

pub(crate) async fn confirm_claim(context: &Context) -> io::Result<()> {
    let confirm = context.confirm_claim.clone();
    offload(move || confirm()).await.map_err(io::Error::other)
}

async fn on_link<T>(step: impl Future<Output = io::Result<T>>) -> Result<T, Failure> {
    timeout(timeouts::TABLE_CHUNK, step).await.ok().and_then(Result::ok).ok_or(Failure::Sender)
}

pub(crate) async fn on_disk<T: Send + 'static>(
    context: &Context,
    bytes: u64,
    step: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Failure> {
    let done = hangs::limit(context, "write its copy of the run's files", bytes, offload(step)).await;
    done.map_err(io::Error::other).flatten().map_err(Failure::Disk)
}
