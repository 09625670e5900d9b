//! From a sweep's figures to its best designs: ranking them, and running the finalists as packets.
//!
//! | module | what it does |
//! | --- | --- |
//! | `ranking` | the designs in order, and the Pareto front |
//! | `finalists`, `refinement` | `--refine` |
//! | `answer` | all that in words |
//! | `dry_run`, `timing` | `--dry-run` |

pub(crate) mod answer;
pub(crate) mod dry_run;
pub(crate) mod finalists;
pub(crate) mod ranking;
pub(crate) mod refinement;
pub(crate) mod timing;
