//! What Ethernet switches can do. Where a scenario does not say, they do what its transport is deployed with.

use crate::scenario::{Ecn, EcnChoice, Router, RouterKind, Scenario};
use crate::transports;

#[derive(Clone, Copy)]
pub struct Features {
    /// Whether the transport expects a fabric like RoCE's.
    pub is_roce: bool,
    /// Whether their queues share a buffer.
    pub is_shared: bool,
    pub pfc: bool,
    pub trims: bool,
    /// The thresholds of marking, if it is on.
    pub ecn: Option<Ecn>,
    /// The default of its `on_arrival`.
    pub marks_on_arrival: bool,
}

impl Features {
    pub fn of(Scenario { router, transport, .. }: &Scenario) -> Self {
        let is_roce = transports::of(transport.kind).is_some_and(|it| it.expects_lossless_fabric());
        // Private queues and trimming each rule PFC out.
        let pfc = router.pfc.unwrap_or(is_roce && router.queue.is_none() && !router.trimming);
        Self {
            is_roce,
            is_shared: router.shared_buffer.is_some() || (router.queue.is_none() && (is_roce || pfc)),
            pfc,
            trims: router.trimming && !pfc && router.kind == RouterKind::Ethernet,
            marks_on_arrival: false,
            ecn: Self::ecn_of(router),
        }
    }

    pub fn ecn_of(router: &Router) -> Option<Ecn> {
        match router.ecn.unwrap_or(EcnChoice::Flag(true)) {
            EcnChoice::Flag(is_on) => is_on.then(Ecn::default),
            EcnChoice::Table(thresholds) => Some(thresholds),
        }
    }
}
