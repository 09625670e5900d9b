//! What a flow asks of the resources that it shares.

use std::cell::Cell;
use std::rc::Rc;

/// A resource, and the bytes that it carries for each of a flow's.
pub type Load = (u32, f32);

/// Flows that compete get the same rate.
pub struct Demand {
    pub loads: Rc<[Load]>,
    pub bytes: f64,
    /// Its rate when it is alone.
    pub most: f64,
    /// A higher one takes all that it can first.
    pub class: u8,
    /// Among those that the solver knows, if it is one.
    pub place: Cell<usize>,
}

impl Demand {
    pub fn new(loads: Rc<[Load]>, bytes: f64, most: f64, class: u8) -> Rc<Self> {
        Rc::new(Self { loads, bytes, most, class, place: Cell::new(usize::MAX) })
    }
}
