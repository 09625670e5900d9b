//! Talking to other hosts: the protocol's messages, bulk requests, and joining a run.

pub(crate) mod bulk_server;
pub(crate) mod joining;
pub(crate) mod peers;
