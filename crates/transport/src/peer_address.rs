//! A peer's IP address. A machine may come back from a reboot with another one under the same name.
//!
//! So the name is looked up again when a dial fails or is slow. That is done in the background, and the last address is
//! kept if it fails, so a name server that is down holds up no dial.

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::HostName;

/// The least time between two look-ups of the name of a peer that is down.
const LOOKUP_PAUSE: Duration = Duration::from_secs(2);

/// Lets one repeated look-up run at a time, since each takes a thread for as long as the name server is silent.
pub(crate) type LookupTurn = Arc<tokio::sync::Mutex<()>>;

pub(crate) struct PeerAddress {
    name: HostName,
    turn: LookupTurn,
    state: Mutex<State>,
}

struct State {
    address: Option<IpAddr>,
    /// When the name may be looked up again. That is never while it is being looked up, or if the address is fixed.
    next_lookup: Option<Instant>,
}

impl PeerAddress {
    /// The address is `fixed` if the peer is on this machine, or is listed by its address.
    pub fn new(name: HostName, fixed: Option<IpAddr>, turn: LookupTurn) -> Arc<Self> {
        let address = fixed.or(name.as_str().parse().ok());
        let next_lookup = address.is_none().then(Instant::now);
        Arc::new(Self { name, turn, state: Mutex::new(State { address, next_lookup }) })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the lock")
    }

    /// The last address that was found. It waits for a look-up only if there is none.
    pub async fn get(&self) -> io::Result<IpAddr> {
        if let Some(address) = self.state().address {
            return Ok(address);
        }
        let name = self.name.clone();
        let found = tokio::task::spawn_blocking(move || name.resolve()).await??;
        Ok(*self.state().address.get_or_insert(found))
    }

    /// Takes note that the peer may have moved.
    pub fn doubt(self: &Arc<Self>) {
        let mut state = self.state();
        let Some(last) = state.address else { return };
        if state.next_lookup.take_if(|at| *at <= Instant::now()).is_none() {
            return;
        }
        drop(state);
        let peer = self.clone();
        tokio::spawn(async move {
            let (_turn, name) = (peer.turn.lock().await, peer.name.clone());
            let found = tokio::task::spawn_blocking(move || name.resolve_preferring(Some(last))).await;
            let address = found.ok().and_then(Result::ok).or(Some(last));
            *peer.state() = State { address, next_lookup: Some(Instant::now() + LOOKUP_PAUSE) };
        });
    }
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::HostId;

    use super::*;
    use crate::{Channel, Credentials, Network, Secret};

    const PATIENCE: Duration = Duration::from_secs(20);

    /// Two hosts, of which the first has an old address for the second, where nothing listens.
    fn moved(credentials: &Credentials) -> [Arc<Network>; 2] {
        let [a, b, ..] = crate::random().to_le_bytes();
        let hosts = format!("127.{}.{b}.2\nlocalhost", a | 1);
        let hosts: crate::Hosts = hosts.parse().unwrap();
        let pair = [0, 1].map(|me| Network::new(HostId(me), hosts.clone(), credentials, Vec::new()).unwrap());
        pair[0].peer(HostId(1)).address.state().address = Some([127, a | 1, b, 3].into());
        pair
    }

    async fn succeeds_in_the_end(attempt: impl AsyncFn() -> bool) -> bool {
        let attempts = async {
            while !attempt().await {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(PATIENCE, attempts).await.is_ok()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_peer_that_has_come_back_at_another_address_is_found() {
        let [host, peer] = moved(&Credentials::derive(&Secret::generate()));
        let listener = peer.bind().await.unwrap();
        tokio::spawn(peer.serve(listener, |_, _, _| {}));
        assert!(
            succeeds_in_the_end(async || host.dial(HostId(1), Channel::Bulk, PATIENCE).await.is_ok()).await
        );
    }
}
