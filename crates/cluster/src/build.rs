//! Which build of the program this is. Another build may have another model, whatever its version says.
//!
//! The `warpsim` program is known by its sources. A program that uses warpsim as a library has sources that nothing here can
//! see, so it is known by its code. Neither changes if the program is stripped.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::OnceLock;

use elf::abi::{SHF_ALLOC, SHT_NOBITS};
use elf::endian::NativeEndian;
use warpsim_files::outside as fs;
use warpsim_runtime::{Job, program_file};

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
    let hash = hash_code(&fs::open(program_file())?)?;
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

/// The name under which this build saves a job's work in a run's folder, so that no other scenario or build finds it.
pub fn saved_name(job: &Job) -> String {
    // A program that can't read itself claims no folder, and so saves nothing.
    saved_name_by(build_hash().unwrap_or("unknown"), job)
}

/// The same for any build.
pub fn saved_name_by(build: &str, job: &Job) -> String {
    format!("{}-{build}", job.fingerprint())
}
