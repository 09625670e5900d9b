//! The URLs of `--store` and `--etcd`. They reach logs, files and other hosts, so none with a password gets past the command
//! line, and one that is refused is not repeated.

use std::ffi::OsStr;

use clap::builder::{NonEmptyStringValueParser, TypedValueParser};
use clap::error::ErrorKind;
use clap::{Arg, Command, Error};

#[derive(Clone, Copy)]
pub enum ServiceUrl {
    Store,
    Etcd,
}

impl ServiceUrl {
    fn mistake(self, url: &str) -> Option<&'static str> {
        let (scheme, rest) = url.split_once("://").unwrap_or(("", url));
        let authority = rest.split('/').next().unwrap_or_default();
        Some(match (self, scheme) {
            // Python's `Path` makes that of a URL, and each host would have a store of its own.
            (Self::Store, "")
                if url
                    .split_once(":/")
                    .is_some_and(|(scheme, _)| scheme.chars().all(char::is_alphanumeric)) =>
            {
                "--store has lost a slash: write s3://BUCKET/PATH or file:///PATH, or put ./ before a folder of that name"
            }
            (Self::Store, "" | "file") => return None,
            // A secret key may have a slash, which puts the `@` into the path.
            (Self::Store, "s3") if authority.contains([':', '@']) => {
                "--store takes no credentials or port in its URL: set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL"
            }
            (Self::Store, "s3") if !authority.is_empty() => return None,
            (Self::Store, _) => "--store can't be used: a store is a folder, or s3://BUCKET/PATH",
            (Self::Etcd, _) if rest.contains('@') => {
                "--etcd takes no credentials in its URL: set ETCDCTL_USER and ETCDCTL_PASSWORD"
            }
            (Self::Etcd, "" | "http" | "https") if !authority.is_empty() => return None,
            (Self::Etcd, _) => "--etcd takes HOST:PORT, http://HOST:PORT or https://HOST:PORT",
        })
    }
}

impl TypedValueParser for ServiceUrl {
    type Value = String;

    fn parse_ref(&self, command: &Command, flag: Option<&Arg>, value: &OsStr) -> Result<String, Error> {
        let url = NonEmptyStringValueParser::new().parse_ref(command, flag, value)?;
        self.mistake(&url)
            .map_or(Ok(url), |why| Err(Error::raw(ErrorKind::ValueValidation, format!("{why}\n"))))
    }
}
