//! The types by which the engines tell the kinds of fabric apart. `model.rs` makes them models.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::Deref;

use ref_cast::RefCast;

use crate::Network;

/// A network as the engines run it, with the LPs and the events of its kind of fabric.
#[derive(RefCast)]
#[repr(transparent)]
pub struct NetworkModel<F>(pub(crate) Network, pub(crate) PhantomData<fn(F)>);

pub enum CreditFabric {}
pub enum EthernetFabric {}

/// The model of routers with credits.
pub type CreditModel = NetworkModel<CreditFabric>;
/// The model of Ethernet switches.
pub type EthernetModel = NetworkModel<EthernetFabric>;

impl<F> Deref for NetworkModel<F> {
    type Target = Network;

    #[inline(always)]
    fn deref(&self) -> &Network {
        &self.0
    }
}

impl<F> Borrow<Network> for NetworkModel<F> {
    fn borrow(&self) -> &Network {
        self
    }
}
