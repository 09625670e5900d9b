//! Which build of the program this is. Another build may have another model, whatever its version says.
//!
//! The `warpsim` program is known by its sources. A program that uses warpsim as a library has sources that nothing here can
//! see, so it is known by its code. Neither changes if the program is stripped.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::OnceLock;

use elf::abi::{SHF_ALLOC, SHT_NOBITS};
use elf::endian::NativeEndian;
use warpsim_runtime::Job;

static HASH: OnceLock<String> = OnceLock::new();

/// Names the build by a hash of all that it was compiled from. Call it before anything else.
pub fn set_source_hash(hash: &str) {
    HASH.get_or_init(|| hash.to_owned());
}

/// The hash by which this build is known.
pub fn build_hash() -> io::Result<&'static str> {
    if let Some(hash) = HASH.get() {
        return Ok(hash);
    }
    let hash = hash_code(&File::open(program())?)?;
    Ok(HASH.get_or_init(|| hash.to_hex()[..32].to_owned()))
}

/// Of the sections that are loaded into memory, or of the whole file if it lists none.
fn hash_code(mut program: &File) -> io::Result<blake3::Hash> {
    let elf = elf::ElfStream::<NativeEndian, _>::open_stream(program).map_err(io::Error::other)?;
    let loaded = elf.section_headers().iter().filter(|it| it.sh_flags & u64::from(SHF_ALLOC) != 0);
    let mut parts =
        Vec::from_iter(loaded.filter(|it| it.sh_type != SHT_NOBITS).map(|it| (it.sh_offset, it.sh_size)));
    parts.extend(parts.is_empty().then_some((0, u64::MAX)));
    let mut hasher = blake3::Hasher::new();
    for (start, length) in parts {
        program.seek(SeekFrom::Start(start))?;
        hasher.update_reader(program.take(length))?;
    }
    Ok(hasher.finalize())
}

/// If the program was started as `ld-linux.so PROGRAM`, the kernel's link names the loader, which is the same for all builds.
fn program() -> PathBuf {
    let running = PathBuf::from("/proc/self/exe");
    let linked = running.read_link();
    // One that has been replaced on the disk can be read only through that link.
    let is_another = |file: &PathBuf| linked.as_ref().is_ok_and(|it| it != file) && file.exists();
    file_of_this_code().filter(is_another).unwrap_or(running)
}

fn file_of_this_code() -> Option<PathBuf> {
    let code = file_of_this_code as *const () as usize;
    let has_code = |mapping: &fs::DirEntry| {
        let name = mapping.file_name();
        let ends = name
            .to_string_lossy()
            .split('-')
            .flat_map(|end| usize::from_str_radix(end, 16))
            .collect::<Vec<_>>();
        matches!(ends[..], [from, to] if (from..to).contains(&code))
    };
    fs::read_dir("/proc/self/map_files").ok()?.flatten().find(has_code)?.path().read_link().ok()
}

/// The name under which this build saves a job's work in a run's folder, so that no other scenario or build finds it.
pub fn saved_name(job: &Job) -> String {
    // A program that can't read itself claims no folder, and so saves nothing.
    saved_name_by(build_hash().unwrap_or("unknown"), job)
}

/// The same for any build.
pub fn saved_name_by(build: &str, job: &Job) -> String {
    format!("{}-{build}", job.fingerprint())
}
