//! Which build of the program this is.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;

use warpsim_runtime::Job;

/// The hash of the running program. Another build may have another model, whatever its version says.
pub fn build_hash() -> io::Result<&'static str> {
    static HASH: OnceLock<String> = OnceLock::new();
    if let Some(hash) = HASH.get() {
        return Ok(hash);
    }
    let hash = blake3::Hasher::new().update_reader(File::open(program())?)?.finalize();
    Ok(HASH.get_or_init(|| hash.to_hex()[..32].to_owned()))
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
    format!("{}-{}", job.fingerprint(), build_hash().unwrap_or("unknown"))
}
