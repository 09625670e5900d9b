//! Looking inside a run, on request: one link or connection over time, and how full each buffer gets.

pub mod design;
pub mod keys;
pub mod occupancy;
pub mod readings;
pub mod sampling;
