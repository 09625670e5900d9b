//! The messages of etcd's v3 API that warpsim uses, with only the fields that it needs. The numbers are those of
//! etcd's `rpc.proto`. They are derived here so that the build needs no `protoc`.

use prost::Message;

/// A request, with the gRPC method that takes it.
pub trait Request: Message {
    const METHOD: &str;
    type Response: Message + Default;
}

macro_rules! methods {
    ($($request:ty => $method:literal -> $response:ty,)*) => {$(
        impl Request for $request {
            const METHOD: &str = $method;
            type Response = $response;
        }
    )*};
}

methods! {
    Authenticate => "Auth/Authenticate" -> Token,
    Range => "KV/Range" -> Entries,
    Transaction => "KV/Txn" -> Outcome,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Authenticate {
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(string, tag = 2)]
    pub password: String,
}

#[derive(Message)]
pub struct Token {
    #[prost(string, tag = 2)]
    pub token: String,
}

#[derive(Message)]
pub struct Range {
    #[prost(string, tag = 1)]
    pub key: String,
    /// The first key after the range. Without it, the range is one key.
    #[prost(string, tag = 2)]
    pub end: String,
}

impl Range {
    pub fn one(key: &str) -> Self {
        Self { key: key.into(), end: String::new() }
    }

    /// All keys that go on from a `folder` with a slash.
    pub fn under(folder: &str) -> Self {
        Self { key: format!("{folder}/"), end: format!("{folder}0") }
    }
}

#[derive(Message)]
pub struct Entries {
    #[prost(message, repeated, tag = 2)]
    pub entries: Vec<Entry>,
}

#[derive(Message)]
pub struct Entry {
    #[prost(bytes = "vec", tag = 1)]
    pub key: Vec<u8>,
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    #[prost(bytes = "vec", tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Message)]
pub struct Transaction {
    #[prost(message, required, tag = 1)]
    compare: Compare,
    #[prost(message, required, tag = 2)]
    success: Operation,
}

impl Transaction {
    /// Puts the value, unless the key has changed since this revision. A key that is absent has revision zero.
    pub fn swap(key: &str, mod_revision: i64, value: Vec<u8>) -> Self {
        const MOD_REVISION: i32 = 2;
        Self {
            compare: Compare { target: MOD_REVISION, key: key.into(), mod_revision: Some(mod_revision) },
            success: Operation { put: Put { key: key.into(), value } },
        }
    }
}

/// It tests for equality, which is the default.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, optional, tag = 6)]
    mod_revision: Option<i64>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, required, tag = 2)]
    put: Put,
}

#[derive(Message)]
struct Put {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "vec", tag = 2)]
    value: Vec<u8>,
}

#[derive(Message)]
pub struct Outcome {
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
}
