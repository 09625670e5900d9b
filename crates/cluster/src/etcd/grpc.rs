//! Calls to one etcd member, by gRPC. etcd also has a JSON gateway, but that can't log a user in by certificate.

use http_body_util::BodyExt;
use hyper::client::conn::http2::{SendRequest, handshake};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use reqwest::Body;
use tokio::io::{AsyncRead, AsyncWrite};

use super::api::{Authenticate, Request};

pub type Answer<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Each message follows a byte that says whether it is compressed, and four that give its length.
const PREFIX_BYTES: usize = 5;

#[derive(Clone)]
enum Http {
    /// It dials for itself.
    Client(reqwest::Client),
    /// One connection, which the host has dialled.
    Stream(SendRequest<Body>),
}

#[derive(Clone)]
pub struct Connection {
    http: Http,
    url: String,
    /// What the member has given in return for a password.
    token: Option<String>,
}

impl Connection {
    pub async fn open(http: reqwest::ClientBuilder, url: &str, login: Option<Authenticate>) -> Answer<Self> {
        let http = Http::Client(http.no_proxy().http2_prior_knowledge().build()?);
        let mut connection = Self { http, url: url.into(), token: None };
        if let Some(login) = login {
            match connection.call(login).await {
                Ok(granted) => connection.token = Some(granted.token),
                Err(error) if error.to_string().contains("authentication is not enabled") => {}
                Err(error) => return Err(error),
            }
        }
        Ok(connection)
    }

    pub async fn over(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        url: &str,
    ) -> Answer<Self> {
        let (requests, connection) = handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Self { http: Http::Stream(requests), url: url.into(), token: None })
    }

    pub fn leads_to(&self, url: &str) -> bool {
        self.url == url && !matches!(&self.http, Http::Stream(requests) if requests.is_closed())
    }

    pub async fn call<R: Request>(&self, request: R) -> Answer<R::Response> {
        let length = u32::try_from(request.encoded_len())?.to_be_bytes();
        let mut post = http::Request::post(format!("{}/etcdserverpb.{}", self.url, R::METHOD))
            .header("content-type", "application/grpc")
            .header("te", "trailers");
        if let Some(token) = &self.token {
            post = post.header("token", token);
        }
        let post = post.body(Body::from([&[0][..], &length, &request.encode_to_vec()].concat()))?;
        let response = match self.http.clone() {
            Http::Client(client) => client.execute(post.try_into()?).await?.into(),
            Http::Stream(mut requests) => requests.send_request(post).await?.map(Body::wrap),
        };
        let (head, body) = http::Response::into_parts(response);
        let body = body.collect().await?;
        // A call that fails at once has its status among the headers.
        let field = |name| body.trailers().unwrap_or(&head.headers).get(name)?.to_str().ok();
        match field("grpc-status") {
            Some("0") => {}
            Some(_) => return Err(field("grpc-message").unwrap_or("it refuses, and gives no reason").into()),
            None => return Err(format!("{} is no etcd: it answers {}", self.url, head.status).into()),
        }
        Ok(R::Response::decode(body.to_bytes().get(PREFIX_BYTES..).ok_or("its answer is empty")?)?)
    }
}
