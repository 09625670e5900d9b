//! The one way into the file system. Write `use warpsim_files as fs;`: clippy forbids the plain calls elsewhere.
//!
//! Every call walks its path a step at a time, and then acts on the folder that it has reached, so nothing can be swapped
//! between a check and a use. Whatever the name:
//!
//! - Another user's link leads only to that user's own folders and files.
//! - Only plain files are opened, so no pipe is waited on.
//! - Beneath a folder that has been [entered](enter), no link is followed at all, and [owners](Owners) are checked. Whoever
//!   unpacks an archive owns the links that came with it. Only a link of the user's own, in a path that they
//!   have [named](note_as_named), leads out of it.
//!
//! The user's own links and root's may lead to a folder. The inputs that a user names, and the system's own files, are
//! [`outside`] these rules.

#![expect(clippy::disallowed_methods, reason = "this crate is where they are checked")]

mod change;
mod entered;
mod look;
mod open;
pub mod outside;
mod refusal;
mod walk;

pub use std::fs::{File, Metadata, Permissions};

pub use change::{
    create_dir, create_dir_all, create_private_dir, hard_link, remove_dir, remove_dir_all, remove_file,
    rename, rename_new, unnamed_file_in,
};
pub use entered::{Owners, enter, enter_as_named, note_as_named};
pub use look::{DirEntry, Look, canonicalize, has_lost_name, metadata, read_dir, symlink_metadata};
pub use open::{
    append, create, create_named, create_new, create_private, lock_file, open, open_anybodys, open_dir,
    open_folder, overwrite, read, read_to_string, write,
};
pub use refusal::{A_LINK, ANOTHER_USERS, BEHIND_A_LINK, is_refusal, is_trusted, refuse};
pub use walk::{Place, inside, is_exposed};
