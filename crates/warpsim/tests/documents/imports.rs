//! A crate's files and folders can be read in an order: none imports, by way of others, one that imports it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{Attribute, ItemMod, ItemUse, UseTree, Visibility};

/// The parts of a path.
type Name = Vec<String>;

/// The modules that each module imports.
type Imports = BTreeMap<String, BTreeSet<String>>;

/// The paths that one file names, as they are written, leaving out its tests.
#[derive(Default)]
struct Module {
    uses: Vec<Name>,
    /// What each name that a `use` brings in stands for.
    aliases: BTreeMap<String, Name>,
}

impl Module {
    fn add_tree(&mut self, tree: &UseTree, path: Name, is_reexport: bool) {
        let with = |part: &syn::Ident| [path.clone(), vec![part.to_string()]].concat();
        let (path, alias) = match tree {
            UseTree::Path(inner) => return self.add_tree(&inner.tree, with(&inner.ident), is_reexport),
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.add_tree(tree, path.clone(), is_reexport));
            }
            UseTree::Name(syn::UseName { ident }) => (with(ident), ident.to_string()),
            UseTree::Rename(syn::UseRename { ident, rename, .. }) => (with(ident), rename.to_string()),
            UseTree::Glob(_) => (path, "*".into()),
        };
        self.uses.extend((!is_reexport).then(|| path.clone()));
        if path[0] != alias {
            self.aliases.insert(alias, path);
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(&item.tree, Vec::new(), !matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.uses.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_item_mod(&mut self, _: &ItemMod) {}

    fn visit_attribute(&mut self, _: &Attribute) {}

    fn visit_visibility(&mut self, _: &Visibility) {}
}

/// Reads each module in a folder.
fn read(folder: &Path, parent: &[String], modules: &mut BTreeMap<Name, Module>) {
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let stem = path.file_stem().unwrap().to_str().unwrap();
        let own = (!["mod", "lib"].contains(&stem)).then(|| stem.to_owned());
        let name = Vec::from_iter(parent.iter().cloned().chain(own));
        if path.is_dir() {
            read(&path, &name, modules);
        } else if stem != "tests" {
            let file = syn::parse_file(&std::fs::read_to_string(&path).unwrap()).unwrap();
            modules.entry(name).or_default().visit_file(&file);
        }
    }
}

/// The module that defines what a path names, when the path is written in the module `from`. An item that is exported
/// again counts for the module that defines it. There is none if the path leads out of the crate.
fn home(modules: &BTreeMap<Name, Module>, from: &Name, path: &[String]) -> Option<Name> {
    let mut here = from.clone();
    for (place, part) in path.iter().enumerate() {
        let child = [&here[..], std::slice::from_ref(part)].concat();
        match (part.as_str(), modules[&here].aliases.get(part)) {
            ("crate", _) => here.clear(),
            ("super", _) => drop(here.pop()),
            ("self", _) => {}
            // A module may export an item of its own name, as in `pub use tether::tether`.
            _ if modules.contains_key(&child) => here = child,
            (_, Some(origin)) => return home(modules, &here, &[origin, &path[place + 1..]].concat()),
            _ => return (place > 0).then_some(here),
        }
    }
    Some(here)
}

fn imports(folder: &Path) -> Imports {
    let mut modules = BTreeMap::new();
    read(folder, &[], &mut modules);
    let title = |name: &Name| format!("crate::{}", name.join("::"));
    let imported = |name: &Name, module: &Module| {
        // A single word that is no alias may be a variable, though a module has the same name.
        let paths = module.uses.iter().filter(|path| path.len() > 1 || module.aliases.contains_key(&path[0]));
        let homes = paths.filter_map(|path| home(&modules, name, path));
        homes.filter(|other| other != name).map(|other| title(&other)).collect()
    };
    modules.iter().map(|(name, module)| (title(name), imported(name, module))).collect()
}

/// The same among the files and folders that lie side by side, where a folder stands for all that is in it.
fn among_neighbours(imports: &Imports) -> Imports {
    let mut neighbours = Imports::from_iter(imports.keys().map(|module| (module.clone(), BTreeSet::new())));
    for (module, other) in
        imports.iter().flat_map(|(module, all)| all.iter().map(move |other| (module, other)))
    {
        let [from, to] = [module, other].map(|name| Vec::from_iter(name.split_terminator("::")));
        if let Some(fork) = from.iter().zip(&to).position(|(one, other)| one != other) {
            neighbours.entry(from[..=fork].join("::")).or_default().insert(to[..=fork].join("::"));
        }
    }
    neighbours
}

/// The imports that are part of a circle.
fn circles(imports: &Imports) -> Imports {
    let leads_to = |from: &String, to: &String| {
        let (mut seen, mut open) = (BTreeSet::new(), vec![from]);
        while let Some(module) = open.pop() {
            open.extend(imports[module].iter().filter(|&next| seen.insert(next)));
        }
        seen.contains(to)
    };
    let circular = imports.iter().map(|(module, imported)| {
        (
            module.clone(),
            BTreeSet::from_iter(imported.iter().filter(|other| leads_to(other, module)).cloned()),
        )
    });
    circular.filter(|(_, imported)| !imported.is_empty()).collect()
}

/// A `Model` is handed a `Context`, which sends that model's events, and it returns a `Change` to its LPs. So these
/// must name each other.
fn is_in_the_model_api(module: &str) -> bool {
    let name = module.split("::").nth(1).unwrap();
    ["change", "context", "credits", "event", "kernel", "model", "wires"].contains(&name)
}

#[test]
fn no_crate_has_a_circle_of_imports() {
    let mut found = BTreeMap::new();
    let paths = std::fs::read_dir(crate::locate("crates")).unwrap().map(|entry| entry.unwrap().path());
    for folder in paths.filter(|path| path.is_dir()) {
        let of_files = imports(&folder.join("src"));
        for (of, imports) in [("folders", among_neighbours(&of_files)), ("files", of_files)] {
            let mut circles = circles(&imports);
            circles.retain(|module, _| !(folder.ends_with("model") && is_in_the_model_api(module)));
            found.extend((!circles.is_empty()).then_some(((folder.clone(), of), circles)));
        }
    }
    assert!(found.is_empty(), "these modules import each other: {found:#?}");
}

#[test]
fn an_import_is_followed_to_the_module_that_defines_the_item() {
    let folder = tempfile::tempdir().unwrap();
    for (file, text) in [
        ("lib.rs", "pub use a::A; pub use b::B; pub use c::C;"),
        ("a.rs", "use crate::B; pub struct A(Box<B>);"),
        ("b.rs", "pub struct B(crate::A, super::C);"),
        ("c.rs", "pub struct C;"),
    ] {
        std::fs::write(folder.path().join(file), text).unwrap();
    }
    assert_eq!(Vec::from_iter(circles(&imports(folder.path())).into_keys()), ["crate::a", "crate::b"]);
}

#[test]
fn folders_can_form_a_circle_whose_files_form_none() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("a")).unwrap();
    for (file, text) in [
        ("lib.rs", ""),
        ("a/mod.rs", ""),
        ("a/high.rs", "use crate::b::B;"),
        ("a/low.rs", "pub struct Low;"),
        ("b.rs", "pub struct B(crate::a::low::Low);"),
    ] {
        std::fs::write(folder.path().join(file), text).unwrap();
    }
    let of_files = imports(folder.path());
    assert!(circles(&of_files).is_empty());
    assert_eq!(Vec::from_iter(circles(&among_neighbours(&of_files)).into_keys()), ["crate::a", "crate::b"]);
}
