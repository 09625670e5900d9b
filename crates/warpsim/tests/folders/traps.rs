//! The law of folders: at any name that a command touches, another user's link or pipe leads it nowhere else, and hangs nothing.
//!
//! The names are found by watching the command, so a new feature's are tried with no change here.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{lchown, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::desk::{Desk, WARPSIM};
use crate::other_users::has_root;

const STRANGER: u32 = 65534;
/// It chooses among names that differ only in their numbers.
const SEED: u64 = 1;
const JOB: &str = "traffic = [{ kind = 'allreduce', size = '64KiB', group_size = 4 }]\n";
const RUN: &str = "run design.toml --workers 1 --set output.records=['messages']";
const SWEEP: &str = "sweep design.toml --seeds 1 --workers 1";

/// The paths in a line of `strace --decode-fds=path`. A text that follows an open folder is a name in that.
fn paths_in(line: &str, desk: &Desk) -> Vec<PathBuf> {
    let pieces = Vec::from_iter(line.split('"'));
    let path = |pair: &[&str]| {
        let folder = pair[0].strip_suffix(">, ").and_then(|before| before.rsplit_once('<'));
        folder.map_or(desk.path(""), |(_, folder)| folder.into()).join(pair[1])
    };
    pieces.chunks_exact(2).map(path).collect()
}

/// What it looks for, reads or writes in `out`.
fn names_touched(desk: &Desk, arguments: &str) -> BTreeSet<PathBuf> {
    desk.shell("rm -rf out; cp -a before out");
    let mut watched = Command::new("strace");
    watched.args(["-f", "--seccomp-bpf", "--decode-fds=path", "--trace=%file", "-o", "calls", WARPSIM]);
    desk.spawn(watched, arguments).finish().ends_with(0, "");
    let (calls, out) = (desk.read("calls"), desk.path("out"));
    let paths = calls.lines().flat_map(|line| paths_in(line, desk));
    let names = paths.filter_map(|path| Some(path.strip_prefix(&out).ok()?.to_owned()));
    names.filter(|name| name.file_name().is_some()).collect()
}

/// Those that it touches each time, since nobody can guess a random one. Of names that differ only in their numbers, it has one.
fn names_to_try(desk: &Desk, arguments: &str) -> BTreeSet<PathBuf> {
    let mut names = Vec::from_iter(&names_touched(desk, arguments) & &names_touched(desk, arguments));
    names.sort_by_cached_key(|name| {
        let mut hasher = DefaultHasher::new();
        (SEED, name).hash(&mut hasher);
        hasher.finish()
    });
    let shape = |name: &Path| {
        let words = name.to_str().unwrap().split_inclusive(['/', '.', '-', '#']);
        String::from_iter(words.map(|word| match word.contains(|it: char| it.is_ascii_digit()) {
            true => word.trim_start_matches(|it: char| it.is_ascii_hexdigit()),
            false => word,
        }))
    };
    BTreeMap::from_iter(names.into_iter().map(|name| (shape(&name), name))).into_values().collect()
}

/// Makes a private folder that has something under each name: what the command left there, if anything.
fn make_twin(desk: &Desk, names: &BTreeSet<PathBuf>) {
    desk.shell("mkdir -m 700 home; cp -a out home/twin; chown -R 0 home");
    for file in names.iter().rev().map(|name| desk.path("home/twin").join(name)).filter(|it| !it.exists()) {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(&file, "private")).unwrap();
    }
}

fn watch(folder: &Path, watcher: &OwnedFd) {
    // Some kernels count a mere look as an opening, and a child that another test forks may close a file of this one late.
    let looks = WatchFlags::OPEN | WatchFlags::CLOSE;
    inotify::add_watch(watcher, folder, WatchFlags::ALL_EVENTS.difference(looks)).unwrap();
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_dir()).for_each(|folder| watch(&folder, watcher));
}

/// Any folders that it needs are the stranger's too.
fn plant(desk: &Desk, name: &Path, is_pipe: bool) {
    let path = desk.path("out").join(name);
    let missing = Vec::from_iter(path.ancestors().skip(1).take_while(|folder| !folder.exists()));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
    match is_pipe {
        true => mknodat(CWD, &path, FileType::Fifo, Mode::from_raw_mode(0o666), 0).unwrap(),
        false => symlink(desk.path("home/twin").join(name), &path).unwrap(),
    }
    missing.into_iter().chain([&*path]).for_each(|it| lchown(it, Some(STRANGER), None).unwrap());
}

/// The command begins each time with the `out` that is there now. If it ends well, the files of its `answer` are as with no trap.
fn assert_no_trap_works(desk: &Desk, arguments: &str, answer: Option<&str>) {
    desk.shell("mkdir -p -m 1777 out; cp -a out before");
    let names = names_to_try(desk, arguments);
    assert!(names.len() > 3, "it has touched only {names:?}");
    let read_answer = || {
        answer.map(|files| {
            desk.shell(&format!("cat {files} > answer"));
            desk.read("answer")
        })
    };
    let (sound, watcher) =
        (read_answer(), inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap());
    make_twin(desk, &names);
    watch(&desk.path("home"), &watcher);
    let has_news = || rustix::io::read(&watcher, &mut [0; 4096]).is_ok();
    while has_news() {}
    for (name, is_pipe) in names.iter().flat_map(|name| [(name, false), (name, true)]) {
        let case = format!("`{arguments}`, with a {} at {name:?}", if is_pipe { "pipe" } else { "link" });
        println!("{case}");
        desk.shell("rm -rf out; cp -a before out");
        plant(desk, name, is_pipe);
        let finished = desk.call(arguments);
        assert!(!has_news(), "{case}, has reached a private file");
        match finished.status {
            Some(0) => assert!(read_answer() == sound, "{case}, has another answer"),
            Some(1 | 2) if !finished.stderr.contains("panicked") => {}
            status => panic!("{case}, ends with {status:?}: {}", finished.stderr),
        }
    }
    desk.shell("rm -rf out home; mv before out");
}

/// It needs root.
fn desk_after(commands: &[&str]) -> Option<Desk> {
    let desk = has_root().then(Desk::new)?;
    commands.iter().for_each(|command| drop(desk.call(&format!("{command} --out out")).ends_with(0, "")));
    Some(desk)
}

fn assert_no_trap_works_on_readers(desk: &Desk, readers: &[&str]) {
    desk.shell(&format!("chown -R {STRANGER} out"));
    readers.iter().for_each(|arguments| assert_no_trap_works(desk, arguments, None));
}

#[test]
fn a_new_run_falls_into_none() {
    let Some(desk) = desk_after(&[]) else { return };
    assert_no_trap_works(&desk, &format!("{RUN} --out out"), Some("out/result.json"));
    assert_no_trap_works(&desk, "run design.toml --fidelity flow --out out", Some("out/estimate.json"));
}

#[test]
fn a_launched_run_that_resumes_falls_into_none() {
    let Some(desk) = desk_after(&[&format!("{RUN} --hosts 1 --until 10us")]) else { return };
    assert_no_trap_works(&desk, &format!("{RUN} --hosts 1 --out out"), Some("out/result.json"));
}

#[test]
fn a_run_that_replaces_another_falls_into_none() {
    let Some(desk) = desk_after(&[&format!("{RUN} --until 10us")]) else { return };
    let arguments = "run design.toml --sequential --overwrite --out out";
    assert_no_trap_works(&desk, arguments, Some("out/result.json"));
}

#[test]
fn a_new_sweep_falls_into_none() {
    let Some(desk) = desk_after(&[]) else { return };
    assert_no_trap_works(&desk, &format!("{SWEEP} --out out"), Some("out/runs/*/result.json"));
}

#[test]
fn a_sweep_that_grows_and_its_readers_fall_into_none() {
    let Some(desk) = desk_after(&[SWEEP]) else { return };
    assert_no_trap_works(
        &desk,
        "sweep design.toml --seeds 2 --workers 1 --out out",
        Some("out/runs/*/result.json"),
    );
    assert_no_trap_works_on_readers(&desk, &["report out"]);
}

#[test]
fn the_readers_of_a_colleagues_unfinished_run_fall_into_none() {
    let Some(desk) = desk_after(&[&format!("{RUN} --until 10us")]) else { return };
    let what_if = format!("{RUN} --sequential --overwrite --from out --out what-if --until 11us");
    assert_no_trap_works_on_readers(&desk, &["report out", "verify out", &what_if]);
}

#[test]
fn the_readers_of_a_colleagues_finished_run_fall_into_none() {
    let Some(desk) = desk_after(&[]) else { return };
    desk.write("design.toml", &[desk.read("design.toml").split("traffic").next().unwrap(), JOB].concat());
    desk.run("--sequential --out out");
    let readers = ["report out", "explain out", "diff out out", "trace out --out out/trace.json"];
    assert_no_trap_works_on_readers(&desk, &readers);
}
