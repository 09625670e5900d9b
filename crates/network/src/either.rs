//! The network that programs see, which is run as the model of one kind of fabric or the other.

use std::any::Any;
use std::borrow::Borrow;
use std::ops::Deref;

use ref_cast::RefCast;
use warpsim_model::{Design, ModelUser, Segment};
use warpsim_net_credit::model::CreditModel;
use warpsim_net_device::network_model::NetworkModel;
use warpsim_net_ethernet::model::EthernetModel;

/// A network's design and its workload: all that stays the same during a run.
#[derive(RefCast)]
#[repr(transparent)]
pub struct Network(pub(crate) warpsim_net_design::Network);

impl Deref for Network {
    type Target = warpsim_net_design::Network;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<F> Borrow<Network> for NetworkModel<F> {
    fn borrow(&self) -> &Network {
        Network::ref_cast(self)
    }
}

/// The model of a network's kind of fabric. [`with_model`](crate::with_model) does the same with either.
pub enum EitherModel<'a> {
    /// Routers with credits.
    Credits(&'a CreditModel),
    /// Ethernet switches.
    Ethernet(&'a EthernetModel),
}

/// Evaluates an expression with a [`Network`]'s model, whichever type that has:
/// `with_model!(network, |model| sequential::simulate(model))`.
#[macro_export]
macro_rules! with_model {
    ($network:expr, |$model:ident| $body:expr) => {
        match $network.model() {
            $crate::EitherModel::Credits($model) => $body,
            $crate::EitherModel::Ethernet($model) => $body,
        }
    };
}

impl Network {
    /// What an engine can run.
    pub fn model(&self) -> EitherModel<'_> {
        match self.ethernet {
            None => EitherModel::Credits(NetworkModel::ref_cast(&self.0)),
            Some(_) => EitherModel::Ethernet(NetworkModel::ref_cast(&self.0)),
        }
    }

    /// The network of a model of any type, if it has one.
    pub fn of_model(model: &dyn Any) -> Option<&Self> {
        let with_credits = model.downcast_ref::<CreditModel>().map(Deref::deref);
        with_credits.or(model.downcast_ref::<EthernetModel>().map(Deref::deref)).map(Self::ref_cast)
    }

    /// See [`Model::layout`].
    pub fn layout(&self) -> Vec<Segment> {
        self.placement.layout(&*self.topology, &self.servers)
    }
}

impl Design for Network {
    fn into_model<U: ModelUser<Self>>(self, user: U) -> U::Output {
        match self.ethernet {
            None => user.take::<CreditModel>(NetworkModel::new(self.0)),
            Some(_) => user.take::<EthernetModel>(NetworkModel::new(self.0)),
        }
    }
}
