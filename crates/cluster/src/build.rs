//! Which build of the program this is.

use std::fs::File;
use std::io;
use std::sync::OnceLock;

use warpsim_runtime::Job;

/// The hash of the running program. Another build may have another model, whatever its version says.
pub fn build_hash() -> io::Result<&'static str> {
    static HASH: OnceLock<String> = OnceLock::new();
    if let Some(hash) = HASH.get() {
        return Ok(hash);
    }
    let hash = blake3::Hasher::new().update_reader(File::open("/proc/self/exe")?)?.finalize();
    Ok(HASH.get_or_init(|| hash.to_hex()[..32].to_owned()))
}

/// The name under which this build saves a job's work in a run's folder, so that no other scenario or build finds it.
pub fn saved_name(job: &Job) -> String {
    // A program that can't read itself claims no folder, and so saves nothing.
    format!("{}-{}", job.fingerprint(), build_hash().unwrap_or("unknown"))
}
