//! What the code that all fabrics share knows of the model that runs it.

use warpsim_model::Model;

use super::cargo::Carrier;
use crate::event::Event;
use crate::report::Observation;

/// A [`NetworkModel`](crate::NetworkModel) of any kind of fabric.
pub trait AnyNetwork: Model<Event = Event<<Self as AnyNetwork>::Packet>, Observation = Observation> {
    /// What crosses its links.
    type Packet: Carrier;
}
