//! etcd: the site's, or a council of members that the hosts start themselves.

mod client;
mod member;
pub(crate) mod tether;

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use member::Bench;
pub use member::require_program;
use tokio::task::AbortHandle;
use warpsim_recovery::{Council, Entry, Input, Registry, Round};
use warpsim_transport::{Credentials, HostName, Hosts};

use crate::Error;
use crate::context::Context;

/// How long the site's etcd gets to forget a run that is over.
const FORGET_TIME: Duration = Duration::from_millis(500);

pub(crate) struct Etcd {
    client: Arc<Client>,
    site: Vec<String>,
    hosts: Hosts,
    /// Where this host may run a member, unless the site has them.
    bench: Option<Bench>,
    /// The last request, and the run that it was about.
    request: Option<(AbortHandle, Round)>,
}

impl Etcd {
    pub fn new(
        site: &[String],
        hosts: &Hosts,
        interface: IpAddr,
        credentials: Credentials,
        folder: PathBuf,
    ) -> Result<Self, Error> {
        let (client, bench) = match site {
            [] => (
                Client::for_council(&credentials),
                Some(Bench::reserve(hosts, interface, credentials, folder)?),
            ),
            _ => (Client::for_site(), None),
        };
        Ok(Self {
            client: Arc::new(client?),
            site: site.to_vec(),
            hosts: hosts.clone(),
            bench,
            request: None,
        })
    }

    pub fn registry(&self) -> Registry {
        self.bench.as_ref().map_or(Registry::Site, |bench| Registry::Own(bench.ports))
    }

    pub fn sit(&mut self, seat: Option<(Council, usize)>, context: &Arc<Context>) {
        self.bench.as_ref().expect("there is no council beside the site's etcd").sit(seat, context.clone());
    }

    /// Answers with [`Input::Registered`], unless it is called again first.
    pub fn register(&mut self, council: Option<Council>, entry: Entry, context: &Arc<Context>) {
        let urls = council.map_or(self.site.clone(), |council| {
            council.seats.iter().map(|seat| url(&self.hosts[seat.host].name, seat.ports.client)).collect()
        });
        let (client, context, run) = (self.client.clone(), context.clone(), entry.run);
        let request = context.clone().spawn(async move {
            context.tell(Input::Registered(entry.round, client.register(&urls, &entry).await));
        });
        self.request.replace((request.abort_handle(), run)).inspect(|(earlier, _)| earlier.abort());
    }

    /// Ends this host's member. If the run is over, its keys leave the site's etcd.
    pub async fn close(self, is_over: bool) {
        if let Some((request, run)) = self.request.filter(|_| is_over) {
            request.abort();
            _ = tokio::time::timeout(FORGET_TIME, self.client.forget(&self.site, run)).await;
        }
    }
}

fn url(name: &HostName, port: u16) -> String {
    format!("https://{}", name.with_port(port))
}
