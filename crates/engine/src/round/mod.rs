//! What a host's blocks and its workers have in common. A block has one turn in each round, and knows nothing of the
//! worker that runs it but this.
//!
//! | for | read |
//! | --- | --- |
//! | what a round is given and gives back | `plan` with its `mode` and `long_window`, and `mail` with its `mailbox`, `paged_mail` and `sorted_mail`, which `routes` directs |
//! | who runs which task | `scheduler`, which keeps a `summary` of each output |
//! | what is the same in every round | `setup` and `options` |
//! | what the turns have done | `activity` |

pub mod activity;
pub mod long_window;
pub mod mail;
pub mod mailbox;
pub mod mode;
pub mod options;
pub mod paged_mail;
pub mod plan;
pub mod routes;
pub mod scheduler;
pub mod setup;
mod sorted_mail;
pub mod summary;
