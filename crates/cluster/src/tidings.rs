//! How the files of a run that is over spread among its hosts.
//!
//! A folder with `result.json` has the tables too. But those may be large, and sending them from one
//! host to a hundred could take longer than the run. So some hosts keep all the files, and the rest
//! only learn who does.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use warpsim_recovery::{HostId, Input, Plan};

use crate::bulk::{self, Request};
use crate::context::{Context, Event, offload};
use crate::transfer::{self, Failure};
use crate::{Error, Installation, Publication};

/// How many hosts get the files, however large.
const KEEPERS: usize = 3;
/// As many more get them as can for this many bytes.
const TABLE_BUDGET: u64 = 8 << 20;
/// How long the leader waits for its copies. A host that is left without can still fetch one.
const COPY_TIME: Duration = Duration::from_secs(3);

/// What every host is told of a run that is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tidings {
    /// Hosts that are known to have all the files.
    pub keepers: Vec<HostId>,
    /// All the files but the tables.
    pub brief: Publication,
    table_bytes: u64,
}

impl Tidings {
    pub(crate) fn new(keeper: HostId, files: &Publication) -> Self {
        Self { keepers: vec![keeper], brief: files.without_tables(), table_bytes: files.table_bytes() }
    }

    /// Reads the bytes of an [`Ending::Published`](warpsim_recovery::Ending::Published).
    pub fn from_bytes(bytes: &[u8]) -> std::io::Result<Self> {
        postcard::from_bytes(bytes).map_err(std::io::Error::other)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }

    /// How many hosts are to have the files. They are the first, since users look on host 0.
    fn quota(&self) -> usize {
        KEEPERS + (TABLE_BUDGET / self.table_bytes.max(1)) as usize
    }

    /// Copies the files to some other members, and then lets the protocol tell all.
    pub(crate) async fn spread(mut self, context: &Context, plan: &Plan) {
        let copies = match self.table_bytes {
            0 => KEEPERS - 1,
            _ => self.quota() - usize::from(context.me.index() < self.quota()),
        };
        let others = plan.members.iter().map(|share| share.host).filter(|&host| host != context.me);
        let install = async |host| {
            let link = bulk::open(context, host, Request::Install).await.ok()?;
            transfer::send(link, &context.settings.out).await.ok().map(|()| host)
        };
        let copy = async |host| timeout(COPY_TIME, install(host)).await.ok().flatten();
        self.keepers.extend(join_all(others.take(copies).map(copy)).await.into_iter().flatten());
        context.tell(Input::Published(self.to_bytes()));
    }

    /// Publishes here too, if this host is to have the files.
    pub(crate) async fn collect(mut self, context: Arc<Context>, informant: HostId) {
        let (me, out) = (context.me, context.settings.out.clone());
        let is_here = || {
            let out = out.clone();
            offload(move || Publication::is_in(&out))
        };
        self.keepers.retain(|&keeper| keeper != me);
        if me.index() < self.quota() && !is_here().await {
            match self.fetch(&context, informant).await {
                Ok(()) => {}
                Err(Failure::Sender) => {
                    context
                        .notice("the run is over, but its files could not be fetched, so this host goes on");
                    return context.tell(Input::EmptyHanded);
                }
                Err(Failure::Disk(error)) => {
                    let why = format!("writing the result in {}: {error}", out.display());
                    return context.raise(Event::Fatal(Error::Other(why)));
                }
            }
        }
        self.keepers.extend(is_here().await.then_some(me));
        context.tell(Input::Published(self.to_bytes()));
    }

    /// Asks the informant first, for only it is sure to stay up.
    async fn fetch(&self, context: &Context, informant: HostId) -> Result<(), Failure> {
        let out = context.settings.out.clone();
        if self.table_bytes == 0 {
            let files = self.brief.clone();
            return offload(move || Installation::begin(files, &out)?.finish()).await.map_err(Failure::Disk);
        }
        let mut keepers = self.keepers.clone();
        keepers.sort_by_key(|&keeper| keeper != informant);
        for keeper in keepers.into_iter().take(KEEPERS) {
            let Ok(link) = bulk::open(context, keeper, Request::Files).await else { continue };
            match transfer::receive(link, &out).await {
                Err(Failure::Sender) => {}
                outcome => return outcome,
            }
        }
        Err(Failure::Sender)
    }
}
