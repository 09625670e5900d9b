//! The trait that a traffic pattern implements.

use warpsim_model::Impossible;

use super::host::Host;
use super::tally::Tally;
use super::workload::{Length, Workload};
use crate::ids::EndpointId;
use crate::state::{AnyState, State};

/// One `[[traffic]]` entry, as every endpoint follows it.
pub trait Pattern: Workload {
    /// How far one endpoint has got. Up to 32 bytes need no allocation.
    type State: State;

    /// An endpoint's state at time zero, if it takes part. It may set timers, but does nothing before the
    /// entry's [`start`](super::Blueprint::start).
    fn start(&self, host: &mut dyn Host) -> Option<Self::State>;

    /// A timer that it set has gone off, or another endpoint has told it something.
    fn on_timer(&self, state: &mut Self::State, tag: u32, host: &mut dyn Host) -> Result<(), Impossible>;

    /// All of one of its messages has arrived.
    fn on_message(
        &self,
        _state: &mut Self::State,
        _source: EndpointId,
        _tag: u32,
        _host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        Ok(())
    }

    /// One of the endpoint's packets, perhaps another pattern's, has had its first acknowledgement.
    fn on_acknowledged(
        &self,
        _state: &mut Self::State,
        _sequence: u32,
        _host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        Ok(())
    }

    /// For a what-if: turns the state that an endpoint has reached with an `old` [length](Workload::length) into the one
    /// that it has with this pattern's. It returns false if it would have acted otherwise by now.
    fn change_length(&self, _old: Length, _me: EndpointId, _state: &mut Self::State) -> bool {
        false
    }

    /// Once the run has ended: whether an endpoint still waits for a message that will never come.
    fn is_waiting(&self, _state: &Self::State) -> bool {
        false
    }

    /// Once the run has ended: adds how far an endpoint got to the pattern's own statistics, if it keeps any.
    fn finish(&self, _state: &Self::State, _tally: &mut Tally) {}
}

/// A [`Pattern`] with any type of state.
#[doc(hidden)]
pub trait AnyPattern: Workload {
    fn start(&self, host: &mut dyn Host) -> Option<AnyState>;
    fn on_timer(&self, state: &mut AnyState, tag: u32, host: &mut dyn Host) -> Result<(), Impossible>;
    fn on_message(
        &self,
        state: &mut AnyState,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible>;
    fn on_acknowledged(
        &self,
        state: &mut AnyState,
        sequence: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible>;
    fn change_length(&self, old: Length, me: EndpointId, state: &mut AnyState) -> bool;
    fn is_waiting(&self, state: &AnyState) -> bool;
    fn finish(&self, state: &AnyState, tally: &mut Tally);
}

impl<P: Pattern> AnyPattern for P {
    fn start(&self, host: &mut dyn Host) -> Option<AnyState> {
        Pattern::start(self, host).map(AnyState::new)
    }

    fn on_timer(&self, state: &mut AnyState, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        Pattern::on_timer(self, state.get_mut(), tag, host)
    }

    fn on_message(
        &self,
        state: &mut AnyState,
        source: EndpointId,
        tag: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        Pattern::on_message(self, state.get_mut(), source, tag, host)
    }

    fn on_acknowledged(
        &self,
        state: &mut AnyState,
        sequence: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        Pattern::on_acknowledged(self, state.get_mut(), sequence, host)
    }

    fn change_length(&self, old: Length, me: EndpointId, state: &mut AnyState) -> bool {
        Pattern::change_length(self, old, me, state.get_mut())
    }

    fn is_waiting(&self, state: &AnyState) -> bool {
        Pattern::is_waiting(self, state.get())
    }

    fn finish(&self, state: &AnyState, tally: &mut Tally) {
        Pattern::finish(self, state.get(), tally);
    }
}
