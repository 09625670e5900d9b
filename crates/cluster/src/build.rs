//! Which build of the program this is.

use std::fs::File;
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

/// If the program was started as `ld-linux.so PROGRAM`, the kernel knows only the loader, which is the same for all builds.
fn program() -> PathBuf {
    let running = PathBuf::from("/proc/self/exe");
    let name = running.read_link().ok().and_then(|path| Some(path.file_name()?.to_str()?.to_owned()));
    let is_loader = name.is_some_and(|name| name.starts_with("ld-") && name.contains(".so"));
    std::env::args_os().next().filter(|_| is_loader).map_or(running, PathBuf::from)
}

/// The name under which this build saves a job's work in a run's folder, so that no other scenario or build finds it.
pub fn saved_name(job: &Job) -> String {
    // A program that can't read itself claims no folder, and so saves nothing.
    format!("{}-{}", job.fingerprint(), build_hash().unwrap_or("unknown"))
}
