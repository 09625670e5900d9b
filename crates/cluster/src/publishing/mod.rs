//! The end of a run: adding up the hosts' results, writing the files, and spreading them among the hosts.

pub(crate) mod completion;
pub(crate) mod distribution;
pub(crate) mod drafts;
pub(crate) mod keepers;
pub(crate) mod manifest;
pub(crate) mod names;
pub(crate) mod outcome;
pub(crate) mod output;
pub(crate) mod publication;
pub(crate) mod publication_writer;
pub(crate) mod receipts;
pub mod report_page;
pub(crate) mod results;
pub(crate) mod spare_links;
pub(crate) mod transfer;
pub(crate) mod turn;
