//! The types by which the engines tell the kinds of fabric apart.

use std::marker::PhantomData;
use std::ops::Deref;

use ref_cast::RefCast;
use warpsim_net_design::Network;

/// A network as the engines run it, with the LPs and the events of its kind of fabric.
#[derive(RefCast)]
#[repr(transparent)]
pub struct NetworkModel<F>(Network, PhantomData<fn(F)>);

impl<F> NetworkModel<F> {
    pub fn new(network: Network) -> Self {
        Self(network, PhantomData)
    }
}

impl<F> Deref for NetworkModel<F> {
    type Target = Network;

    #[inline(always)]
    fn deref(&self) -> &Network {
        &self.0
    }
}
