//! What the code that all fabrics share knows of the model that runs it.

use warpsim_model::Model;
use warpsim_net_design::wire::event::Event;
use warpsim_net_figures::observation::Observation;

use crate::cargo::Carrier;

/// A [`NetworkModel`](crate::network_model::NetworkModel) of any kind of fabric.
pub trait AnyNetwork: Model<Event = Event<<Self as AnyNetwork>::Packet>, Observation = Observation> {
    /// What crosses its links.
    type Packet: Carrier;
}
