//! The steps of each collective algorithm, whoever runs them.

pub(crate) mod axes;
pub(crate) mod collective;
pub(crate) mod double_tree;
pub(crate) mod group;
pub(crate) mod in_network;
pub mod outline;
pub(crate) mod part;
pub(crate) mod phase;
pub(crate) mod rail_trees;
pub(crate) mod rings;
pub(crate) mod seating;
pub(crate) mod step;
