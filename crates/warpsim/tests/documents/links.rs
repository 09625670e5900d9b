//! Links lead somewhere, and every page can be found from its folder's index.

use std::path::Path;

use crate::markdown::Page;
use crate::{files, locate};

/// The anchor that GitHub gives a heading.
fn anchor(heading: &str) -> String {
    let is_kept = |letter: &char| letter.is_alphanumeric() || " -_".contains(*letter);
    String::from_iter(heading.to_lowercase().chars().filter(is_kept)).replace(' ', "-")
}

fn leads_somewhere(link: &str, from: &Path) -> bool {
    let (file, section) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    let top = locate(".").canonicalize().unwrap();
    locate(&target).canonicalize().is_ok_and(|place| place.starts_with(top))
        && (section.is_empty()
            || Page::read(target).headings.iter().any(|heading| anchor(heading) == section))
}

#[test]
fn every_link_leads_to_a_file_and_a_heading_in_the_project() {
    let mut broken = Vec::new();
    for Page { path, links, .. } in Page::current().into_iter().chain(Page::journal()) {
        let is_broken = |link: &&String| !link.starts_with("https://") && !leads_somewhere(link, &path);
        broken.extend(links.iter().filter(is_broken).map(|link| format!("{}: {link}", path.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_is_listed_in_its_folders_index() {
    for folder in ["docs", "journal"] {
        let index = Page::read(format!("{folder}/README.md"));
        for page in files(folder, "md").iter().filter(|page| **page != index.path) {
            assert!(
                index.links.iter().any(|link| page.ends_with(link)),
                "{:?} does not list {page:?}",
                index.path
            );
        }
    }
}
