//! The built-in kinds of stream, which differ in where their messages go.

pub mod classic;
pub mod incast;
pub mod permutation;
pub mod shift;
pub mod uniform;
pub mod zipf;
