//! How to reach the site's etcd: its URLs, and the credentials in the variables that `etcdctl` uses.

use std::env;
use std::ffi::OsString;

use reqwest::ClientBuilder;
use rustls::sign::CertifiedKey;
use warpsim_files::outside as fs;

use super::api::Authenticate;
use super::grpc::Answer;
use super::tls::{self, Authorities};
use crate::Error;

pub struct Site {
    pub urls: Vec<String>,
    pub login: Option<Authenticate>,
    /// There is none if no URL needs it.
    tls: Option<rustls::ClientConfig>,
}

/// One that is empty counts as not set.
fn variable(name: &str) -> Option<OsString> {
    env::var_os(name).filter(|value| !value.is_empty())
}

/// Parses the files that these variables name, one after the other, if all are set.
fn read<T>(variables: &[&str], parse: fn(&[u8]) -> Answer<T>) -> Result<Option<T>, Error> {
    let Some(paths) = variables.iter().map(|name| variable(name)).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    let load = || -> Answer<T> {
        let files = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
        parse(&files.join(&b'\n'))
    };
    load()
        .map(Some)
        .map_err(|error| Error::BadInput(format!("can't use {}: {error}", variables.join(" and "))))
}

/// `ETCDCTL_USER` is `NAME:PASSWORD`, or just the name if `ETCDCTL_PASSWORD` is set.
fn login() -> Result<Option<Authenticate>, Error> {
    let text = |name| variable(name)?.into_string().ok();
    let Some(user) = text("ETCDCTL_USER") else { return Ok(None) };
    match (text("ETCDCTL_PASSWORD"), user.split_once(':')) {
        (Some(password), _) => Ok(Some(Authenticate { name: user, password })),
        (_, Some((name, password))) => {
            Ok(Some(Authenticate { name: name.into(), password: password.into() }))
        }
        _ => Err(Error::BadInput(
            "ETCDCTL_USER has no password: give NAME:PASSWORD, or set ETCDCTL_PASSWORD".into(),
        )),
    }
}

fn certificates() -> Result<(Option<Authorities>, Option<CertifiedKey>), Error> {
    Ok((
        read(&["ETCDCTL_CACERT"], Authorities::from_pem)?,
        read(&["ETCDCTL_CERT", "ETCDCTL_KEY"], tls::identity)?,
    ))
}

impl Site {
    /// An endpoint with no scheme gets TLS if any certificate is given.
    pub fn new(endpoints: &[String]) -> Result<Self, Error> {
        let (authorities, identity) = certificates()?;
        let scheme = if authorities.is_some() || identity.is_some() { "https://" } else { "http://" };
        let url = |endpoint: &String| {
            format!(
                "{}{}",
                if endpoint.contains("://") { "" } else { scheme },
                endpoint.trim_end_matches('/')
            )
        };
        let urls = Vec::from_iter(endpoints.iter().map(url));
        let tls =
            urls.iter().any(|url| url.starts_with("https://")).then(|| tls::config(authorities, identity));
        let tls = tls.transpose().map_err(|why| Error::BadInput(format!("set ETCDCTL_CACERT: {why}")))?;
        Ok(Self { urls, login: login()?, tls })
    }

    /// Sites renew certificates in place, so each connection reads them again. While they can't be used, it has the first ones.
    pub fn http(&self) -> ClientBuilder {
        let renewed = || {
            certificates().ok().and_then(|(authorities, identity)| tls::config(authorities, identity).ok())
        };
        match self.tls.as_ref().map(|first| renewed().unwrap_or_else(|| first.clone())) {
            Some(tls) => reqwest::Client::builder().tls_backend_preconfigured(tls),
            // The machine may have no certificates of its own.
            None => reqwest::Client::builder().tls_certs_only([]),
        }
    }
}
