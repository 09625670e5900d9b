//! A store in S3. Its client would give a whole request 30 s, in which a large file may never get through a slow link.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, Result};

use crate::Store;

/// For how long a request may go unanswered, unless it is still sending a large file.
const SILENCE: &str = "30s";
/// How long any request may take. A run has a shorter deadline of its own, which grows until its files fit.
const LONGEST: &str = "1h";

/// It is set up by the usual `AWS_*` variables. Those for timeouts override the ones here.
pub(crate) fn open(bucket: &str, path: &str, place: String) -> Result<Store> {
    let or_else = |variable, default: &str| std::env::var(variable).unwrap_or(default.into());
    let silence = or_else("AWS_READ_TIMEOUT", &or_else("AWS_TIMEOUT", SILENCE));
    // Only an endpoint that its user has named can begin with `http://`.
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_config(
        AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp),
        or_else("AWS_ALLOW_HTTP", "true"),
    );
    let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    if endpoints.iter().find_map(|key| builder.get_config_value(key)).is_some_and(|url| !url.contains("://"))
    {
        let source =
            "AWS_ENDPOINT_URL and AWS_ENDPOINT_URL_S3 must begin with https:// or http://, or be unset";
        return Err(object_store::Error::Generic { store: "S3", source: source.into() });
    }
    // The client's errors quote its URLs, and reach logs that others may read.
    let services = [
        AmazonS3ConfigKey::StsEndpoint,
        AmazonS3ConfigKey::MetadataEndpoint,
        AmazonS3ConfigKey::ContainerCredentialsFullUri,
    ];
    if endpoints
        .iter()
        .chain(&services)
        .filter_map(|key| builder.get_config_value(key))
        .any(|url| url.contains('@'))
    {
        let source = "AWS_ENDPOINT_URL and its like take no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
        return Err(object_store::Error::Generic { store: "S3", source: source.into() });
    }
    open_with(builder, path, place, [&silence, &or_else("AWS_TIMEOUT", LONGEST)])
}

fn open_with(
    builder: AmazonS3Builder,
    path: &str,
    place: String,
    [silence, longest]: [&str; 2],
) -> Result<Store> {
    // A path that is given as text would be percent-encoded.
    let path = Path::parse(Vec::from_iter(path.split('/').filter(|part| !part.is_empty())).join("/"))?;
    // Not every provider has `DeleteObjects`.
    let uploads = builder
        .with_disable_bulk_delete(true)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), longest);
    let others =
        uploads.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), silence);
    let uploads = PrefixStore::new(uploads.build()?, path.clone());
    Ok(Store::new(PrefixStore::new(others.build()?, path), None, place).with_uploads(Some(uploads)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::io::{BufRead, BufReader, Read, Write, copy, sink};
    use std::net::TcpListener;
    use std::sync::{Arc, Mutex, mpsc};
    use std::thread;
    use std::time::Duration;

    use object_store::RetryConfig;
    use warpsim_catalog::{EpochId, PieceRange};
    use warpsim_model::Random;

    use super::*;
    use crate::DataFile;

    fn client_of(listener: &TcpListener) -> AmazonS3Builder {
        AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_skip_signature(true)
            .with_bucket_name("bucket")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
    }

    /// A bucket that accepts any file two seconds after it has all arrived, or else never answers.
    fn slow_bucket(answers: bool) -> Store {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = client_of(&listener);
        thread::spawn(move || {
            let (mut client, _) = listener.accept().unwrap();
            client.peek(&mut [0]).unwrap();
            client.set_read_timeout(answers.then_some(Duration::from_secs(2))).unwrap();
            _ = copy(&mut client, &mut sink());
            _ = client.write_all(b"HTTP/1.1 200 OK\r\nETag: x\r\nContent-Length: 0\r\n\r\n");
            client.set_read_timeout(None).unwrap();
            _ = copy(&mut client, &mut sink());
        });
        open_with(builder, "path", "s3://bucket".into(), ["200ms", LONGEST]).unwrap().part("run")
    }

    #[tokio::test]
    async fn a_large_file_may_take_longer_than_a_silent_bucket_is_waited_for() {
        let id = PieceRange { epoch: EpochId(1), rank: 0, first: 0, end: 1 }.ids().next().unwrap();
        let mut random = Random::new(1, 0);
        let mut piece = |bytes| {
            DataFile::of_rows(Default::default(), id, (0..bytes).map(|_| random.bits() as u8).collect())
        };
        slow_bucket(true).put(&piece(2 << 20)).await.unwrap();
        assert!(slow_bucket(false).put(&piece(100)).await.is_err());
    }

    fn head_of(request: impl BufRead) -> String {
        Vec::from_iter(request.lines().map_while(Result::ok).take_while(|line| !line.is_empty())).join(" ")
    }

    /// A bucket that refuses a request of more than one part's size. It passes on each file that is completed.
    fn bucket_of_small_requests() -> (Store, mpsc::Receiver<Vec<u8>>) {
        let (listener, (completed, files)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let builder = client_of(&listener);
        thread::spawn(move || {
            let mut parts = BTreeMap::new();
            for client in listener.incoming().flatten() {
                let mut request = BufReader::new(&client);
                let head = head_of(&mut request);
                let number =
                    |label| head.split_once(label)?.1.split([' ', '&']).next()?.parse::<usize>().ok();
                let mut body = vec![0; number("content-length: ").unwrap_or(0)];
                request.read_exact(&mut body).unwrap();
                let status = if body.len() > crate::multipart::PART { 400 } else { 200 };
                match number("partNumber=") {
                    Some(part) => _ = parts.insert(part, body),
                    None if head.contains("uploadId=") => {
                        _ = completed.send(Vec::from_iter(std::mem::take(&mut parts).into_values()).concat())
                    }
                    None => {}
                }
                let answer = "<Result><UploadId>1</UploadId><ETag>x</ETag></Result>";
                _ = write!(&client, "HTTP/1.0 {status} \r\nETag: x\r\n\r\n{answer}");
            }
        });
        (open_with(builder, "path", "s3://bucket".into(), [SILENCE, LONGEST]).unwrap(), files)
    }

    #[tokio::test]
    async fn a_file_that_is_too_large_for_one_request_is_sent_in_parts() {
        let id = PieceRange { epoch: EpochId(1), rank: 0, first: 0, end: 1 }.ids().next().unwrap();
        let piece = DataFile::of_rows(Default::default(), id, b"seven b".repeat(crate::multipart::PART / 3));
        let (bucket, files) = bucket_of_small_requests();
        bucket.with_trailer("trailer".into()).part("run").put(&piece).await.unwrap();
        assert!(files.recv().unwrap() == [&piece.bytes()[..], b"trailer"].concat());
    }

    /// A bucket that begins uploads, and answers nothing else. It lists the method of each request.
    fn stalling_bucket() -> (Store, Arc<Mutex<Vec<String>>>) {
        let (listener, methods) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let (builder, heard) = (client_of(&listener), methods.clone());
        thread::spawn(move || {
            let mut waiting = Vec::new();
            for client in listener.incoming().flatten() {
                let head = head_of(BufReader::new(&client));
                heard.lock().unwrap().extend(head.split(' ').next().map(str::to_owned));
                match head.starts_with("POST") {
                    true => {
                        _ = write!(&client, "HTTP/1.0 200 \r\n\r\n<Result><UploadId>1</UploadId></Result>")
                    }
                    false => waiting.push(client),
                }
            }
        });
        (open_with(builder, "path", "s3://bucket".into(), [SILENCE, LONGEST]).unwrap().part("run"), methods)
    }

    async fn await_request(method: &str, methods: &Mutex<Vec<String>>) {
        while !methods.lock().unwrap().iter().any(|heard| heard == method) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Returns the upload of a large file, once the bucket has had a request with this method.
    async fn upload_until(method: &str, (bucket, methods): &(Store, Arc<Mutex<Vec<String>>>)) -> impl Future {
        let id = PieceRange { epoch: EpochId(1), rank: 0, first: 0, end: 1 }.ids().next().unwrap();
        let piece = DataFile::of_rows(Default::default(), id, b"seven b".repeat(crate::multipart::PART / 6));
        let mut upload = Box::pin(async move { bucket.put(&piece).await });
        tokio::select! {
            outcome = &mut upload => panic!("it has ended: {outcome:?}"),
            () = await_request(method, methods) => upload,
        }
    }

    #[tokio::test]
    async fn an_upload_that_is_given_up_has_its_parts_removed() {
        let bucket = stalling_bucket();
        drop(upload_until("PUT", &bucket).await);
        let removal = await_request("DELETE", &bucket.1);
        tokio::time::timeout(Duration::from_secs(240), removal).await.expect("the parts stay");
    }

    /// Expected to fail: only the process that has begun an upload knows its id.
    #[tokio::test]
    #[should_panic(expected = "the parts stay")]
    async fn an_upload_that_a_crash_has_cut_short_has_its_parts_removed_by_the_next() {
        let bucket = stalling_bucket();
        std::mem::forget(upload_until("PUT", &bucket).await);
        bucket.1.lock().unwrap().clear();
        let _next = upload_until("POST", &bucket).await;
        assert!(bucket.1.lock().unwrap().clone().contains(&"DELETE".into()), "the parts stay");
    }
}
