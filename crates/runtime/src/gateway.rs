//! The thread that joins a host's gateway to its port and to the links between hosts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use warpsim_engine::Malformed;
use warpsim_engine::gvt::{Gateway, Grid};
use warpsim_engine::partition::HostPlan;

use crate::port::Port;
use crate::shared::Region;

/// What other threads leave for the gateway. They ring its bell afterwards.
#[derive(Default)]
pub(crate) struct Doorstep {
    frames: Mutex<Vec<(usize, Vec<u8>)>>,
    pub dismissed: AtomicBool,
}

impl Doorstep {
    /// Frames from other hosts, each with its sender's rank.
    pub fn frames(&self) -> MutexGuard<'_, Vec<(usize, Vec<u8>)>> {
        self.frames.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Runs until it is dismissed.
pub(crate) fn serve(
    plan: &HostPlan,
    region: &Region,
    doorstep: &Doorstep,
    vigil: Duration,
    mut send_frame: impl FnMut(usize, Vec<u8>),
) -> Result<(), Malformed> {
    let mut gateway = Gateway::new(plan, Grid::new(plan.host_count()));
    let mut port = Port::new(region, plan.workers(), Duration::ZERO, vigil);
    while !doorstep.dismissed.load(Relaxed) {
        if let Some(round) =
            port.receive(|batch| gateway.handle_batch(batch).expect("workers send sound batches"))
        {
            gateway.handle_round(&round);
        }
        let frames = std::mem::take(&mut *doorstep.frames());
        for (peer, frame) in frames {
            gateway.handle_frame(peer, &frame)?;
        }
        while let Some((peer, frame)) = gateway.poll_frame() {
            send_frame(peer, frame);
        }
        let contribution = gateway.poll_output(|to, batch| port.send(to, batch));
        port.flush(contribution);
        port.wait(|| doorstep.dismissed.load(Relaxed) || !doorstep.frames().is_empty());
    }
    Ok(())
}
