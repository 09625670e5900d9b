//! Hashes the sources of the `warpsim` program, by which it knows its own runs however it was compiled.

#![allow(clippy::disallowed_methods)]

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

fn main() {
    // A copy of this crate that has left its workspace has no such hash, and its program is known by its code.
    match hash_sources(Path::new("../..")) {
        Ok(hash) => println!("cargo::rustc-env=WARPSIM_SOURCE_HASH={}", &hash.to_hex()[..32]),
        Err(_) => println!("cargo::rerun-if-changed=build.rs"),
    }
}

/// Of the libraries' versions, this crate, and each crate that a manifest names by its path.
fn hash_sources(workspace: &Path) -> io::Result<blake3::Hash> {
    let (mut crates, mut sources) = (BTreeSet::new(), vec![workspace.join("Cargo.lock")]);
    find_crates(Path::new("."), &mut crates)?;
    find_crates(workspace, &mut crates)?;
    for folder in crates.iter().filter(|folder| folder.join("src").exists()) {
        sources.extend(["Cargo.toml", "build.rs", "src"].map(|name| folder.join(name)));
    }
    let mut hashes = Vec::new();
    for source in sources.iter().filter(|source| source.exists()) {
        watch(source);
        hashes.push(*hash_tree(source)?.as_bytes());
    }
    // Their order would depend on where they lie.
    hashes.sort_unstable();
    Ok(blake3::hash(hashes.as_flattened()))
}

fn watch(path: &Path) {
    println!("cargo::rerun-if-changed={}", path.display());
}

fn find_crates(folder: &Path, found: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    let file = folder.join("Cargo.toml");
    let manifest: toml::Table = fs::read_to_string(&file)?.parse().map_err(io::Error::other)?;
    watch(&file);
    let mut tables = Vec::from_iter(found.insert(folder.canonicalize()?).then_some(&manifest));
    while let Some(table) = tables.pop() {
        tables.extend(table.values().filter_map(toml::Value::as_table));
        if let Some(path) = table.get("path").and_then(toml::Value::as_str).map(|path| folder.join(path))
            && path.is_dir()
        {
            find_crates(&path, found)?;
        }
    }
    Ok(())
}

/// Editors' hidden files and backups are left out.
fn hash_tree(path: &Path) -> io::Result<blake3::Hash> {
    if !path.is_dir() {
        return Ok(blake3::hash(&fs::read(path)?));
    }
    let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut hasher = blake3::Hasher::new();
    for name in names.collect::<io::Result<BTreeSet<_>>>()? {
        if !name.starts_with(['.', '#']) && !name.ends_with('~') {
            hasher.update(name.as_bytes()).update(&[0]).update(hash_tree(&path.join(&name))?.as_bytes());
        }
    }
    Ok(hasher.finalize())
}
