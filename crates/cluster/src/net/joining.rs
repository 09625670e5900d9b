//! How a machine that no file lists learns of a run: it asks any of its hosts.

use serde::{Deserialize, Serialize};
use warpsim_recovery::{HostId, timeouts};
use warpsim_transport::{Channel, Credentials, DialError, Guest, Hosts, Secret};

use crate::{Edits, Error, Launch, Place, Settings};

/// What a host answers, after the run's settings.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub hosts: Hosts,
    pub edits: Edits,
    pub launch: Option<Launch>,
}

/// Asks the first host in `contact` for the settings of its run, and finds a place there for a guest with its `own` flags.
pub fn join(mut contact: Hosts, secret: Secret, own: &Settings) -> Result<(Settings, Place), Error> {
    let Settings { job, out, .. } = own;
    // The run may have a launcher or not.
    let mut launched = contact.clone();
    launched.keep_apart(&secret);
    contact.0[0].ports.extend(&launched.0[0].ports[1..]);
    let name = contact.0[0].name.clone();
    let problem = |why: &dyn std::fmt::Display| format!("can't join the run at {name}: {why}");
    let guest = Guest::here(&name, out).map_err(|why| Error::BadInput(problem(&why)))?;
    let ask = async {
        let network = guest.network(contact, &Credentials::derive(&secret), own.guests_identity()?)?;
        let mut link = network.dial(HostId(0), Channel::Join, timeouts::TRANSFER).await?;
        let answer = link.receive_unless_silent(timeouts::TRANSFER).await?;
        Ok(postcard::from_bytes::<(Settings, Welcome)>(&answer).map_err(std::io::Error::other)?)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Error::other)?;
    let (settings, Welcome { hosts, edits, launch }) = runtime.block_on(ask).map_err(|why| match why {
        DialError::Stranger { .. } => Error::BadInput(problem(&why)),
        _ => Error::Other(problem(&why)),
    })?;
    let place = Place {
        me: guest.id,
        cluster: Some((hosts, secret)),
        completion: None,
        launch,
        edits,
        launchers_memory: Default::default(),
        processor_times: Default::default(),
        guest: Some(guest),
    };
    Ok((Settings { job: job.clone(), out: out.into(), cores: Vec::new(), ..settings }, place))
}
