//! This very program, for hashing it and starting copies of it. Another build may have been installed at its path since.

use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use warpsim_files::outside as fs;

const RUNNING: &str = "/proc/self/exe";

/// The command that starts a copy of it. If the dynamic loader was named to start this one, it starts that too, with the same options.
pub fn program_command() -> Command {
    let (mut command, line) = (Command::new(RUNNING), fs::read("/proc/self/cmdline").unwrap_or_default());
    command.arg0(env::args_os().next().unwrap_or_default());
    let words = Vec::from_iter(line.split(|&byte| byte == 0).map(OsStr::from_bytes));
    // The loader keeps its name and its options from the program, and the line ends with a separator.
    let loaders = &words[..words.len().saturating_sub(env::args_os().len() + 1)];
    if let [_, options @ ..] = loaders
        && let Some(file) =
            file_of_this_code().filter(|file| fs::read_link(RUNNING).is_ok_and(|it| it != *file))
    {
        command.args(options).arg(file);
    }
    command
}

/// Its file. If the program was started as `ld-linux.so PROGRAM`, the kernel's link names the loader, which is the same for all builds.
pub fn program_file() -> PathBuf {
    let running = PathBuf::from(RUNNING);
    let linked = fs::read_link(&running);
    // One that has been replaced on the disk can be read only through that link.
    let is_another =
        |file: &PathBuf| linked.as_ref().is_ok_and(|it| it != file) && fs::metadata(file).is_ok();
    file_of_this_code().filter(is_another).unwrap_or(running)
}

fn file_of_this_code() -> Option<PathBuf> {
    let code = file_of_this_code as *const () as usize;
    let has_code = |mapping: &std::fs::DirEntry| {
        let name = mapping.file_name();
        let ends = name
            .to_string_lossy()
            .split('-')
            .flat_map(|end| usize::from_str_radix(end, 16))
            .collect::<Vec<_>>();
        matches!(ends[..], [from, to] if (from..to).contains(&code))
    };
    fs::read_link(fs::read_dir("/proc/self/map_files").ok()?.flatten().find(has_code)?.path()).ok()
}
