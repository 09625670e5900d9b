//! Writing a large file to a bucket in parts, since S3 takes no more than 5 GB in one request.

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, PutPayload, PutPayloadMut, Result};

/// The bytes of a part. S3 allows 10,000 of them, which makes 625 GiB.
pub(crate) const PART: usize = 64 << 20;
const PARTS_AT_ONCE: usize = 4;

/// The file appears whole or not at all.
pub(crate) async fn put(objects: &dyn ObjectStore, path: &Path, contents: PutPayload) -> Result<()> {
    let mut unfinished = Unfinished(None);
    let upload = unfinished.0.insert(objects.put_multipart(path).await?);
    let parts = Vec::from_iter(parts_of(contents).into_iter().map(|part| upload.put_part(part)));
    stream::iter(parts).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
    upload.complete().await?;
    unfinished.0 = None;
    Ok(())
}

/// All but the last are of one size, as some buckets demand.
fn parts_of(contents: PutPayload) -> Vec<PutPayload> {
    let (mut parts, mut next) = (Vec::new(), PutPayloadMut::new());
    for mut bytes in contents {
        while !bytes.is_empty() {
            if next.content_length() == PART {
                parts.push(std::mem::take(&mut next).freeze());
            }
            next.push(bytes.split_to(bytes.len().min(PART - next.content_length())));
        }
    }
    parts.push(next.freeze());
    parts
}

/// Has the bucket remove the parts of an upload that fails, or that is dropped at a deadline or at the end of an epoch.
struct Unfinished(Option<Box<dyn MultipartUpload>>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(async move { upload.abort().await });
        }
    }
}
