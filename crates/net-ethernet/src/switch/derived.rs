//! What follows from the rest of a switch. It is not saved, and changes nothing that the switch does.

use warpsim_model::{Portable, Time};
use warpsim_net_design::wire::frame::{Flag, Frame};

use super::agenda::Agenda;
use crate::group::payoff::Patience;
use crate::port::Port;

/// Each part is worked out when it is first needed.
#[derive(Default, Portable)]
pub struct Derived {
    agenda: Option<Agenda>,
    pub is_independent: Option<bool>,
    /// The shortest call that it takes [by output](super::by_output).
    pub least_span: Option<Time>,
    pub has_dead_ports: Option<bool>,
    /// Whether no frame that waits [needs care](needs_care). If that is not known, it is looked into after so many more frames.
    pub is_carefree: bool,
    pub frames_until_look: usize,
    pub patience: Patience,
}

impl Derived {
    #[inline(always)]
    pub fn agenda(&mut self, ports: &[Port]) -> &mut Agenda {
        self.agenda.get_or_insert_with(|| Agenda::of(ports))
    }

    /// The agenda's [bits](Agenda::words), as far as they have been worked out.
    #[inline(always)]
    pub fn listed(&self) -> &[u64] {
        self.agenda.as_ref().map_or(&[], Agenda::words)
    }

    /// For a frame that is taken in the order of time.
    #[inline(always)]
    pub fn note(&mut self, frame: &Frame) {
        self.is_carefree &= !needs_care(frame);
    }
}

impl std::fmt::Debug for Derived {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("…")
    }
}

/// Whether it may make its output send an event that is not narrow.
#[inline(always)]
pub fn needs_care(frame: &Frame) -> bool {
    frame.has(Flag::Watched) || frame.header_on_link::<false>(1).is_none()
}
