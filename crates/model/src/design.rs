//! Choosing a model's type at run time.

use std::borrow::Borrow;

use crate::Model;

/// What a scenario is built into. Every [`Model`] is one. A design that is no model itself is run as one of several, each
/// with its own LPs and events, so that none pays for the others.
pub trait Design: Sized + Send + Sync + 'static {
    /// Makes it a model, and gives that to `user`.
    fn into_model<U: ModelUser<Self>>(self, user: U) -> U::Output;
}

/// A function of a design's model, whatever type that has.
pub trait ModelUser<D> {
    /// What it returns.
    type Output;

    /// Calls it.
    fn take<M: Model + Borrow<D>>(self, model: M) -> Self::Output;
}

impl<M: Model> Design for M {
    fn into_model<U: ModelUser<Self>>(self, user: U) -> U::Output {
        user.take(self)
    }
}
