//! Reading, writing and listing objects, with retries, and errors that name the file.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};
use warpsim_files::{self as fs, Look};

use super::{Store, lock};
use crate::error::{explain, is_refusal};
use crate::folder::entries_of;
use crate::{Damaged, Error, held, multipart};

/// The pauses between the tries to read from a folder. S3's client tries again by itself.
const PAUSES: [Duration; 4] = [
    Duration::from_millis(10),
    Duration::from_millis(90),
    Duration::from_millis(500),
    Duration::from_secs(2),
];
/// Only so many are made on a disk that has bad files already. It may have thousands.
const PAUSES_ON_A_BAD_DISK: usize = 2;
/// For how long an object may fail in a bucket that answers all else. One that is refused has only the [`PAUSES`], since a new key
/// reaches S3's servers one by one. So have all, once one has been passed over.
const OBJECT_DEADLINE: Duration = Duration::from_secs(25);
/// An empty file, which may not be there.
const PROBE: &str = "probe";
/// A file of more bytes than this may take long to reach a bucket that is sound.
const LARGE: usize = 1 << 20;

impl Store {
    pub(super) async fn has(&self, path: &Path) -> Result<bool, Error> {
        let look = || self.look_up(path, self.objects.head(path));
        match self.patiently(look).await {
            Err(Error::Missing(_)) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Returns once the store has answered, in whatever way. Give it a new number each time, so that the answer can't
    /// come from a cache.
    pub async fn probe(&self, number: u64) {
        _ = self.objects.head(&format!("probe-{number}").into()).await;
    }

    /// Finds out whether the store can be written to again, after it has failed.
    pub async fn probe_by_writing(&self) -> Result<(), Error> {
        self.write(&PROBE.into(), Bytes::new()).await
    }

    pub(super) async fn write(&self, path: &Path, file: Bytes) -> Result<(), Error> {
        // A shared store that has been wiped, or mounted again, is found by its name.
        if let Some(folder) = self.folder.clone().filter(|folder| held::is_held(folder)) {
            let followed = tokio::task::spawn_blocking(move || held::follow(&folder)).await;
            let followed = followed.unwrap_or_else(|error| Err(io::Error::other(error)));
            followed.map_err(|error| explain(self.place.to_string(), error.into()))?;
        }
        let objects = self.uploads.as_ref().filter(|_| file.len() > LARGE).unwrap_or(&self.objects);
        let trailer = Some(self.trailer.clone()).filter(|trailer| !trailer.is_empty() && !file.is_empty());
        let contents = PutPayload::from_iter([file].into_iter().chain(trailer));
        let written = match self.uploads.is_some() && contents.content_length() > multipart::PART {
            true => multipart::put(&**objects, path, contents).await,
            false => objects.put(path, contents).await.map(drop),
        };
        written.map_err(|error| self.failure(path, error))
    }

    pub(super) async fn read<T>(
        &self,
        path: &Path,
        open: impl FnOnce(Bytes) -> Result<T, Damaged>,
    ) -> Result<T, Error> {
        let read = || self.look_up(path, async { self.objects.get(path).await?.bytes().await });
        let began = Instant::now();
        let mut file = self.patiently(read).await;
        // The file is not to blame if its whole folder is out of reach, or was until just now.
        if let (Err(Error::Other(_, cause)), Some(part)) = (&file, path.parts().next()) {
            let is_hopeless = is_refusal(cause) || !lock(&self.passed_over).is_empty();
            let deadline = began + if is_hopeless { PAUSES.iter().sum() } else { OBJECT_DEADLINE };
            self.check_all_else(part.as_ref()).await?;
            file = read().await;
            let mut pauses = PAUSES.into_iter();
            while self.is_bucket() && matches!(&file, Err(Error::Other(..))) {
                if Instant::now() >= deadline {
                    self.check_all_else(part.as_ref()).await?;
                    break;
                }
                tokio::time::sleep(pauses.next().unwrap_or(PAUSES[PAUSES.len() - 1])).await;
                file = read().await;
            }
            file = file.map_err(|error| match error {
                Error::Other(file, cause) => Error::Unreadable(file, cause),
                error => error,
            });
        }
        let file = file?;
        let contents = file.strip_suffix(&self.trailer[..]).map(|contents| file.slice(..contents.len()));
        contents
            .ok_or(Damaged)
            .and_then(open)
            .map_err(|Damaged| Error::Damaged(format!("{}/{path}", self.place)))
    }

    /// Fails unless this part can be listed, and a bucket answers other reads.
    async fn check_all_else(&self, part: &str) -> Result<(), Error> {
        self.paths_in(part).await?;
        if self.is_bucket() {
            match self.objects.get(&PROBE.into()).await {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure(&PROBE.into(), error)),
            }
        }
        Ok(())
    }

    pub(super) async fn list<T: Ord>(
        &self,
        part: &str,
        parse: fn(&Path) -> Option<T>,
    ) -> Result<BTreeSet<T>, Error> {
        Ok(self.patiently(|| self.paths_in(part)).await?.iter().filter_map(parse).collect())
    }

    pub(super) async fn paths_in(&self, part: &str) -> Result<Vec<Path>, Error> {
        if self.folder.is_none() {
            let (part, path) = (Path::from(part), |object: ObjectMeta| object.location);
            let listing = self.objects.list(Some(&part)).map_ok(path).try_collect();
            return listing.await.map_err(|error| self.failure(&part, error));
        }
        let may_be_file = |entry: &fs::DirEntry| {
            entry.file_type().map_or(true, |it| it.is_file() || entry.path().is_plain_file())
        };
        Ok(self.names_in(part, may_be_file).await?.iter().map(|name| Path::from_iter([part, name])).collect())
    }

    /// Lists a part of a folder. `object_store` would leave out any file whose metadata it fails to read.
    pub(super) async fn names_in(
        &self,
        part: &str,
        is_wanted: fn(&fs::DirEntry) -> bool,
    ) -> Result<Vec<String>, Error> {
        let folder = self.folder.as_ref().expect("it is a folder").join(part);
        let list = move || {
            let entries = entries_of(&folder)?.into_iter().filter(is_wanted);
            Ok(entries.filter_map(|entry| entry.file_name().into_string().ok()).collect())
        };
        let names =
            tokio::task::spawn_blocking(list).await.unwrap_or_else(|error| Err(io::Error::other(error)));
        names.map_err(|error| explain(format!("{}/{part}", self.place), error.into()))
    }

    /// Reads from a folder again while that fails in a way that may pass, as on NFS.
    pub(super) async fn patiently<T, F>(&self, read: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let pauses = match self.folder {
            Some(_) if lock(&self.passed_over).is_empty() => &PAUSES[..],
            Some(_) => &PAUSES[..PAUSES_ON_A_BAD_DISK],
            None => &[],
        };
        for &pause in pauses {
            match read().await {
                Err(ref error @ Error::Other(..)) if !error.is_foreign() => {}
                answer => return answer,
            }
            tokio::time::sleep(pause).await;
        }
        read().await
    }

    /// Makes a request for one file. A gateway answers 404 while it has no route to its bucket, so a file is missing there
    /// only if a listing lacks it too.
    async fn look_up<T>(
        &self,
        path: &Path,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        match (request.await, path.parts().next()) {
            (Err(object_store::Error::NotFound { .. }), Some(part))
                if self.folder.is_none() && !self.paths_in(part.as_ref()).await?.contains(path) =>
            {
                Err(Error::Missing(format!("{}/{path}", self.place)))
            }
            (answer, _) => answer.map_err(|error| self.failure(path, error)),
        }
    }

    pub(super) fn failure(&self, path: &Path, error: object_store::Error) -> Error {
        let file = format!("{}/{path}", self.place);
        match error {
            object_store::Error::NotFound { .. } if self.folder.is_some() => Error::Missing(file),
            error => explain(file, error.into()),
        }
    }
}

#[cfg(all(test, feature = "s3"))]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use object_store::aws::AmazonS3Builder;
    use warpsim_catalog::{CheckpointId, EpochId};
    use warpsim_model::Time;

    use super::*;

    const CHECKPOINT: CheckpointId = CheckpointId { time: Time::ZERO, epoch: EpochId(1) };

    /// A bucket that answers listings, reads of records and other reads with these statuses.
    fn bucket([listing, record, other]: [u16; 3]) -> Store {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", server.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut client in server.incoming().flatten() {
                let lines = BufReader::new(&client).lines().map_while(Result::ok);
                let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
                let read = if request.contains("/commits/") { record } else { other };
                let status = if request.contains("list-type") { listing } else { read };
                _ = write!(client, "HTTP/1.0 {status} \r\n\r\n<ListBucketResult/>");
            }
        });
        let bucket = AmazonS3Builder::new().with_endpoint(url).with_bucket_name("bucket");
        let bucket = bucket.with_retry(object_store::RetryConfig { max_retries: 0, ..Default::default() });
        let bucket = bucket.with_allow_http(true).with_skip_signature(true).build().unwrap();
        Store::new(bucket, None, "s3://bucket".into())
    }

    #[tokio::test]
    async fn an_object_that_s3_refuses_is_unreadable_unless_it_refuses_listings_or_all_reads_too() {
        assert!(matches!(bucket([200, 403, 404]).commit(CHECKPOINT).await, Err(Error::Unreadable(..))));
        for statuses in [[403, 403, 404], [200, 403, 403]] {
            assert!(matches!(bucket(statuses).commit(CHECKPOINT).await, Err(Error::Other(..))));
        }
    }

    #[tokio::test]
    async fn an_object_that_keeps_failing_in_a_sound_bucket_is_unreadable_whatever_the_error() {
        let read = async |status| {
            let bucket = bucket([200, status, 404]);
            bucket.pass_over(crate::Entry::Record(CHECKPOINT), &Error::Damaged(String::new()));
            bucket.commit(CHECKPOINT).await
        };
        assert!(matches!(
            tokio::join!(read(400), read(500)),
            (Err(Error::Unreadable(..)), Err(Error::Unreadable(..)))
        ));
    }
}
