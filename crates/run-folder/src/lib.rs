//! The owner of a run's folder, or a sweep's.
//!
//! | rule | kept by |
//! | --- | --- |
//! | One process has a folder at a time, or several share it. | [`Lock`] |
//! | One that has lost its lock changes nothing more. | [`fence`], which every [`rename`] passes |
//! | One whose folder was removed goes on, unless another has begun there. | [`FolderLock`], [`job_file`] |
//! | Outputs are written whole in a hidden folder, and then get their names. The last name commits them. | [`Draft`] |
//! | Only what warpsim wrote is replaced, removed or believed. | [`require_outputs`], by [`RECEIPTS`] |
//! | A run that is replaced can come back until its successor commits. | [`set_aside`] |
//!
//! Outputs are plain files under their documented names. So a folder can be copied by any tool, and needs no links.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod atomic;
mod clearing;
mod draft;
mod folder_lock;
pub mod job_file;
mod lock;
mod made;
mod manifest;
pub mod names;
mod publication;
mod publication_writer;
mod receipts;
mod remade;
mod removal;
pub mod report_page;
pub mod set_aside;
mod turn;

pub use atomic::{rename, write_and_place, write_atomically, write_once, write_privately};
pub use clearing::{host_folders, in_launchers_way, is_warpsims, remove_socket};
pub use draft::{Draft, finish_publishing, write_output, write_output_of_run};
pub use folder_lock::FolderLock;
pub use lock::{Lock, fence, known_loss};
pub use made::{Made, remove_cache, remove_if_empty};
pub use names::{FINAL_FILES, JOB, LOCK, PARTIAL, RECEIPTS, REPORT};
pub use publication::Publication;
pub use publication_writer::{PublicationWriter, TableChunks};
pub use receipts::{
    has_receipts, is_written, note_claim, prepare_receipts, require_outputs, withdraw_output,
};
pub use remade::{is_remade_past, note_removal, note_unmarked_removal};
pub use removal::{
    remove_all_but_checkpoints, remove_drafts, remove_files_of_run, remove_refused_run, remove_run,
    revoke_drafts,
};
pub use turn::withdraw_partial_result_before;
