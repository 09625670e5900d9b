//! The page that `warpsim report` draws.
//!
//! A colleague may draw it, who can't add to the folder's receipts. So its last line is its receipt: a hash of the rest.

use std::io;
use std::path::Path;

use warpsim_files as fs;
use warpsim_store::{own, unless_absent};

use crate::receipts::in_the_way;
use crate::{REPORT, rename, write_atomically};

const RECEIPT: &str = "\n<!-- warpsim receipt ";
/// Every release has put this in its pages.
const BRAND: &str = r#"<span class="brand">warpsim</span>"#;

enum Page {
    Absent,
    AsDrawn,
    /// It was drawn before pages had receipts, so it may have been edited. It is kept under this name.
    Unproven(String),
}

fn receipt_of(page: &str) -> String {
    format!("{RECEIPT}{} -->\n", blake3::hash(page.as_bytes()))
}

/// The page as it is written.
pub fn with_receipt(page: &str) -> String {
    [page, &receipt_of(page)].concat()
}

fn examine(out: &Path) -> io::Result<Page> {
    let bytes = match unless_absent(own::read(&out.join(REPORT))) {
        Err(error) if own::is_refusal(&error) => return Err(in_the_way(REPORT.as_ref())),
        bytes => bytes?,
    };
    let Some(bytes) = bytes else { return Ok(Page::Absent) };
    let text = String::from_utf8(bytes).unwrap_or_default();
    match text.rfind(RECEIPT).map(|end| text.split_at(end)) {
        Some((page, receipt)) if receipt == receipt_of(page) => Ok(Page::AsDrawn),
        None if text.contains(BRAND) => {
            Ok(Page::Unproven(format!("earlier-report-{:.12}.html", blake3::hash(text.as_bytes()).to_hex())))
        }
        _ => Err(in_the_way(REPORT.as_ref())),
    }
}

/// Fails with [`io::ErrorKind::AlreadyExists`] if the folder's page is the user's, or has been edited.
pub fn require_replaceable(out: &Path) -> io::Result<()> {
    examine(out).map(drop)
}

/// Removes the page, or fails likewise.
pub fn withdraw(out: &Path) -> io::Result<()> {
    withdraw_into(out, out)
}

/// The same, but a page that may have been edited is kept in another `folder`.
pub(crate) fn withdraw_into(out: &Path, folder: &Path) -> io::Result<()> {
    let page = out.join(REPORT);
    let removed = match examine(out)? {
        Page::Absent => Ok(()),
        Page::AsDrawn => fs::remove_file(page),
        Page::Unproven(name) => rename(&page, &folder.join(name)),
    };
    unless_absent(removed).map(drop)
}

/// Replaces the page, or fails likewise.
pub fn publish(out: &Path, page: &str) -> io::Result<()> {
    if let Page::Unproven(_) = examine(out)? {
        withdraw(out)?;
    }
    write_atomically(out, REPORT, with_receipt(page).as_bytes())
}
