//! Tests of topologies and routing that need a whole network to be built.

mod detours;
mod paths;
