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
    // One that has been replaced on the disk can be read only through that link.
    let is_another = |file: &PathBuf| running.read_link().is_ok_and(|it| it != *file) && file.exists();
    file_of_this_code().filter(is_another).unwrap_or(running)
}

fn file_of_this_code() -> Option<PathBuf> {
    let (maps, code) = (fs::read_to_string("/proc/self/maps").ok()?, file_of_this_code as *const () as usize);
    maps.lines().find_map(|line| {
        let (from, to) = line.split(' ').next()?.split_once('-')?;
        let range = usize::from_str_radix(from, 16).ok()?..usize::from_str_radix(to, 16).ok()?;
        line.find('/').filter(|_| range.contains(&code)).map(|path| line[path..].into())
    })
}

/// The name under which this build saves a job's work in a run's folder, so that no other scenario or build finds it.
pub fn saved_name(job: &Job) -> String {
    // A program that can't read itself claims no folder, and so saves nothing.
    format!("{}-{}", job.fingerprint(), build_hash().unwrap_or("unknown"))
}
