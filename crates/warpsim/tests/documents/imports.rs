//! A crate's modules can be read in an order: none imports, by way of others, one that imports it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{Attribute, ItemMod, ItemUse, UseTree};

/// The parts of a path from the crate's root.
type Name = Vec<String>;

/// Gathers the paths that one file names, leaving out its tests.
struct Paths {
    module: Name,
    found: Vec<Name>,
}

impl Paths {
    fn add(&mut self, path: Name) {
        let mut name = self.module.clone();
        for part in path {
            match part.as_str() {
                "crate" => name.clear(),
                "super" => drop(name.pop()),
                "self" => {}
                _ => name.push(part),
            }
        }
        self.found.push(name);
    }

    fn add_tree(&mut self, tree: &UseTree, path: Name) {
        let with = |part: &syn::Ident| [path.clone(), vec![part.to_string()]].concat();
        match tree {
            UseTree::Path(inner) => self.add_tree(&inner.tree, with(&inner.ident)),
            UseTree::Name(syn::UseName { ident }) | UseTree::Rename(syn::UseRename { ident, .. }) => {
                self.add(with(ident))
            }
            UseTree::Glob(_) => self.add(path),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.add_tree(tree, path.clone())),
        }
    }
}

impl Visit<'_> for Paths {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(&item.tree, Vec::new());
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.add(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_item_mod(&mut self, _: &ItemMod) {}

    fn visit_attribute(&mut self, _: &Attribute) {}

    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}

/// The paths that each module in a folder names.
fn read(folder: &Path, parent: &[String], modules: &mut BTreeMap<Name, Vec<Name>>) {
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let stem = path.file_stem().unwrap().to_str().unwrap();
        let own = (!["mod", "lib"].contains(&stem)).then(|| stem.to_owned());
        let module = Vec::from_iter(parent.iter().cloned().chain(own));
        if path.is_dir() {
            read(&path, &module, modules);
        } else if stem != "tests" {
            let mut paths = Paths { module, found: Vec::new() };
            paths.visit_file(&syn::parse_file(&std::fs::read_to_string(&path).unwrap()).unwrap());
            modules.insert(paths.module, paths.found);
        }
    }
}

/// The modules that each module imports. An item that is exported again counts for the module that does so.
fn imports(folder: &str) -> BTreeMap<String, BTreeSet<String>> {
    let mut modules = BTreeMap::new();
    read(&crate::locate(folder), &[], &mut modules);
    let title = |name: &[String]| format!("crate::{}", name.join("::"));
    let home = |path: &Name| {
        (0..=path.len()).map(|parts| &path[..parts]).rfind(|name| modules.contains_key(*name)).map(title)
    };
    let others = |module: &Name, paths: &[Name]| {
        paths.iter().filter_map(home).filter(|other| *other != title(module)).collect()
    };
    modules.iter().map(|(module, paths)| (title(module), others(module, paths))).collect()
}

#[track_caller]
fn assert_no_circles(mut left: BTreeMap<String, BTreeSet<String>>) {
    // What imports nothing that is left, or is imported by nothing that is left, is in no circle.
    while let Some(module) = left.iter().find_map(|(module, imported)| {
        let imports_any = imported.iter().any(|other| left.contains_key(other));
        (!imports_any || !left.values().any(|others| others.contains(module))).then(|| module.clone())
    }) {
        left.remove(&module);
    }
    let names = BTreeSet::from_iter(left.keys().cloned());
    left.values_mut().for_each(|imported| imported.retain(|other| names.contains(other)));
    assert!(left.is_empty(), "these modules import each other: {left:#?}");
}

#[test]
fn the_network_model_has_no_circles_of_imports() {
    let imports = imports("crates/network/src");
    assert!(imports["crate::topology::hyperx"].contains("crate::topology::lattice"));
    assert_no_circles(imports);
}

#[test]
fn nor_has_the_engine() {
    assert_no_circles(imports("crates/engine/src"));
}
