//! As much of S3 as a run needs, on loopback. Like some providers, it has no `DeleteObjects`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

/// Given a request's first line, it may return the status and the code of an error to answer with.
type Fault = Box<dyn FnMut(&str) -> Option<(u16, &'static str)> + Send>;

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Vec<u8>>,
    fault: Option<Fault>,
}

pub struct Bucket {
    url: String,
    state: Arc<Mutex<State>>,
}

impl Bucket {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let bucket =
            Self { url: format!("http://{}", listener.local_addr().unwrap()), state: Arc::default() };
        let state = bucket.state.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let state = state.clone();
                thread::spawn(move || serve(&client, &state));
            }
        });
        bucket
    }

    /// Gives a command the variables that the AWS CLI would need.
    pub fn name_to(&self, command: &mut Command) {
        command.env_clear().env("AWS_ENDPOINT_URL", &self.url).env("AWS_REGION", "us-east-1");
        command.env("AWS_ACCESS_KEY_ID", "test").env("AWS_SECRET_ACCESS_KEY", "test");
        // Whatever a test does to the keys, the machine's own metadata service is not asked for any.
        command.env("AWS_METADATA_ENDPOINT", &self.url);
    }

    pub fn fail(&self, fault: impl FnMut(&str) -> Option<(u16, &'static str)> + Send + 'static) {
        self.state.lock().unwrap().fault = Some(Box::new(fault));
    }

    pub fn keys_with(&self, words: &str) -> Vec<String> {
        self.state.lock().unwrap().objects.keys().filter(|key| key.contains(words)).cloned().collect()
    }
}

fn serve(mut client: &TcpStream, state: &Mutex<State>) -> Option<()> {
    let mut reader = BufReader::new(client);
    let head =
        Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    let request = percent_encoding::percent_decode_str(head.first()?).decode_utf8().ok()?;
    let (status, answer) = state.lock().unwrap().answer(&request, body)?;
    let fields = "ETag: x\r\nLast-Modified: Mon, 01 Jan 2024 00:00:00 GMT";
    let head = format!("HTTP/1.0 {status} \r\n{fields}\r\nContent-Length: {}\r\n\r\n", answer.len());
    client
        .write_all(&[head.as_bytes(), if request.starts_with("HEAD") { &[] } else { &answer }].concat())
        .ok()
}

impl State {
    fn answer(&mut self, request: &str, body: Vec<u8>) -> Option<(u16, Vec<u8>)> {
        let error = |(status, code)| (status, format!("<Error><Code>{code}</Code></Error>").into_bytes());
        if let Some(fault) = self.fault.as_mut().and_then(|fault| fault(request)) {
            return Some(error(fault));
        }
        let (method, target) = request.rsplit_once(' ')?.0.split_once(" /bucket")?;
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let key = path.trim_start_matches('/');
        match method {
            "PUT" => _ = self.objects.insert(key.into(), body),
            "DELETE" => _ = self.objects.remove(key),
            "POST" => return Some(error((400, "NotImplemented"))),
            _ if query.contains("list-type") => return Some((200, self.list(query).into())),
            _ => {
                return Some(self.objects.get(key).map_or(error((404, "NoSuchKey")), |it| (200, it.clone())));
            }
        }
        Some((200, Vec::new()))
    }

    fn list(&self, query: &str) -> String {
        let prefix = query.split('&').find_map(|pair| pair.strip_prefix("prefix=")).unwrap_or_default();
        let entry = |(key, contents): (&String, &Vec<u8>)| {
            Some(match key.strip_prefix(prefix)?.split_once('/').filter(|_| query.contains("delimiter")) {
                Some((part, _)) => {
                    format!("<CommonPrefixes><Prefix>{prefix}{part}/</Prefix></CommonPrefixes>")
                }
                None => format!(
                    "<Contents><Key>{key}</Key><Size>{}</Size>\
                     <LastModified>2024-01-01T00:00:00Z</LastModified></Contents>",
                    contents.len()
                ),
            })
        };
        let entries = BTreeSet::from_iter(self.objects.iter().filter_map(entry));
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries))
    }
}
