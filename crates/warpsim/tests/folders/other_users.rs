//! Another user of the machine can't take the secret, touch a user's files or stop a run.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread;

use rustix::fs::FlockOperation;
use rustix::process::{Pid, Signal, Uid, geteuid, kill_process};

use crate::desk::{Desk, Finished, wait_until};

const STRANGER: u32 = 65534;
const PRIVATE: &str = "b6f1c07a9d3e45e2a8c4917f0b5d62e3";

/// If not, it says so where the harness does not hide it.
pub fn has_root() -> bool {
    if !geteuid().is_root() {
        assert!(std::env::var_os("CI").is_none(), "it needs root, and CI may skip no test");
        _ = writeln!(std::io::stderr(), "SKIPPED, for it needs root: {}", thread::current().name().unwrap());
    }
    geteuid().is_root()
}

pub fn as_stranger<T: Send>(act: impl FnOnce() -> T + Send) -> T {
    let act = || {
        rustix::thread::set_thread_uid(Uid::from_raw(STRANGER)).unwrap();
        act()
    };
    thread::scope(|scope| scope.spawn(act).join().unwrap())
}

/// Runs commands to their end as any user, with a copy of the program that they may run.
fn caller(desk: &Desk) -> impl Fn(u32, &str) -> Finished {
    let program = desk.another_build();
    move |user, arguments| {
        let mut command = Command::new(&program);
        command.uid(user).gid(user);
        desk.spawn(command, arguments).finish()
    }
}

/// It has a folder in which anyone may make their own, and a file that only its user can read.
pub fn shared_desk() -> Desk {
    let desk = Desk::new();
    desk.write("home/private", PRIVATE);
    desk.shell("chmod 700 home; chmod 600 home/private; mkdir -m 1777 scratch");
    desk
}

#[test]
fn a_host_sends_its_secret_to_no_other_users_socket() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.write("hosts.txt", "127.0.0.1\n");
    let flags = "--hosts hosts.txt --launch env --workers 1 --out out";
    desk.run(&format!("{flags} --until 10us"));
    desk.shell("rm -f out/hosts/0/control/socket; chmod a+rx out out/hosts out/hosts/0; chmod 777 out/hosts/0/control");
    let listener = as_stranger(|| UnixListener::bind(desk.path("out/hosts/0/control/socket")).unwrap());
    listener.set_nonblocking(true).unwrap();
    let mut run = desk.start(&format!("run design.toml {flags}"));
    wait_until("the run has ended", || {
        let has_ended = run.child.try_wait().unwrap();
        while let Ok((mut caller, _)) = listener.accept() {
            assert_eq!(caller.read(&mut [0]).unwrap(), 0, "it was sent the secret");
        }
        has_ended
    });
}

#[test]
fn a_secret_that_another_user_planted_is_refused() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.write("scratch/hosts.txt", "127.0.0.1\n");
    let (secret, host) =
        (desk.path("scratch/hosts.txt.secret"), "host design.toml --hosts scratch/hosts.txt --index 0");
    as_stranger(|| fs::write(&secret, PRIVATE).unwrap());
    desk.set_mode("scratch/hosts.txt.secret", 0o600);
    desk.call(host).ends_with(2, "belongs to another user");
    as_stranger(|| {
        fs::remove_file(&secret).and_then(|()| symlink(desk.path("home/private"), &secret)).unwrap()
    });
    desk.call(host).ends_with(2, "it is a link");
}

#[test]
fn a_folder_that_another_user_made_or_points_to_is_refused() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.shell("mkdir -m 777 open");
    as_stranger(|| {
        fs::create_dir(desk.path("scratch/theirs")).unwrap();
        symlink(desk.path("home"), desk.path("scratch/link")).unwrap();
        ["hosts", "runs"].iter().for_each(|name| fs::create_dir(desk.path("open").join(name)).unwrap());
    });
    for command in ["run design.toml", "sweep design.toml --seeds 1", "saturate design.toml --messages 16"] {
        for out in ["scratch/theirs", "scratch/link", "scratch/link/new", "open"] {
            desk.call(&format!("{command} --out {out}")).ends_with(2, "another user");
        }
    }
    assert_eq!(fs::read_dir(desk.path("home")).unwrap().count(), 1);
}

#[test]
fn tables_that_another_user_plants_during_a_run_are_not_published() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.shell("mkdir -m 777 open; echo 10us > pause_file");
    let run = desk
        .start("run design.toml --json --workers 1 --out open --pause-file pause_file --checkpoint-every 1h");
    run.await_line("started");
    as_stranger(|| {
        assert!(fs::rename(desk.path("open/hosts"), desk.path("open/moved")).is_err());
        fs::create_dir(desk.path("open/tables")).unwrap();
        fs::write(desk.path("open/tables/links.parquet"), "forged").unwrap();
    });
    desk.shell("rm pause_file");
    let run = run.finish();
    assert!(run.status != Some(0) && run.stderr.contains("belongs to another user"), "{}", run.stderr);
    assert!(!desk.path("open/result.json").exists());
}

#[test]
fn a_folder_that_its_user_cannot_write_in_is_bad_input() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.shell("mkdir -m 755 roots; mkdir -m 700 hidden");
    let call_as = caller(&desk);
    for command in ["run design.toml", "run design.toml --sequential", "sweep design.toml --seeds 1"] {
        for out in ["roots", "roots/new", "hidden", "design.toml"] {
            call_as(STRANGER, &format!("{command} --out {out}")).ends_with(2, "can write to");
        }
    }
}

#[test]
fn a_run_neither_writes_in_nor_resumes_from_another_users_part_of_a_store() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let flags = "--workers 1 --store scratch --run-name";
    desk.run(&format!("{flags} first --out first --until 10us"));
    desk.shell(&format!("chown -R {STRANGER} scratch/*/*/*"));
    desk.call(&format!("run design.toml {flags} first --out first")).ends_with(2, "another user");
    let resumed = desk.run(&format!("{flags} second --out second")).times("resumed");
    assert!(!resumed.contains(&10), "{resumed:?}");
    // The owner of a folder above a part could move that away.
    for level in ["scratch/*/*", "scratch/*"] {
        desk.shell(&format!("chown 0 scratch/*/*; chown {STRANGER} {level}"));
        desk.call(&format!("run design.toml {flags} third --out third")).ends_with(2, "another user");
    }
}

#[test]
fn a_what_if_starts_from_no_part_of_a_store_but_its_users_and_its_parents_users() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.run("--workers 1 --store scratch --out parent --until 10us");
    let what_if = r#"--workers 1 --store scratch --from parent --until 11us --set faults=[{kind="link-down",at="20us",random=1}]"#;
    desk.shell(&format!("chown -R {STRANGER} scratch/*/*/*"));
    assert_eq!(desk.run(&format!("{what_if} --out first")).times("branched"), [0]);
    desk.shell(&format!("chown -R {STRANGER} parent"));
    assert_eq!(desk.run(&format!("{what_if} --out second")).times("branched"), [10]);
}

#[test]
fn no_link_among_a_runs_files_is_written_through() {
    let (run, sweep) = ("run design.toml --workers 1", "sweep design.toml --seeds 1 --workers 1");
    let of_run = ["hosts/0/machine", "hosts/0/log", "hosts/0/probe", ".lock"];
    let of_sweep = [".table", "runs/*/.claim", "runs/*/log.txt"];
    for (command, names) in [(run, &of_run[..]), (sweep, &of_sweep)] {
        for name in names {
            let desk = shared_desk();
            desk.call(&format!("{command} --out out")).ends_with(0, "");
            desk.shell(&format!(
                "rm -f out/result.json out/runs/*/result.json; ln -sf $PWD/home/private out/{name}"
            ));
            desk.call(&format!("{command} --out out"));
            assert_eq!(desk.read("home/private"), PRIVATE, "{name}");
        }
    }
    for name in ["hosts", "hosts/0", "hosts/0/*/checkpoints", "tables"] {
        let desk = shared_desk();
        desk.run("--workers 1 --out out --until 10us");
        desk.shell(&format!("name=$(echo out/{name}); rm -rf $name; ln -s $PWD/home $name"));
        desk.call(&format!("{run} --out out")).ends_with(2, "is a link");
        assert_eq!(fs::read_dir(desk.path("home")).unwrap().count(), 1, "{name}");
    }
}

#[test]
fn a_colleagues_results_can_be_read_and_lead_to_none_of_the_readers_files() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let call_as = caller(&desk);
    // A link of a user's own leads them to their folder, and leads their readers to it too.
    as_stranger(|| {
        fs::create_dir(desk.path("scratch/theirs")).unwrap();
        symlink("theirs", desk.path("scratch/latest")).unwrap();
    });
    call_as(STRANGER, "run design.toml --workers 1 --keep-checkpoints --out scratch/latest").ends_with(0, "");
    desk.shell("find scratch/theirs ! -name .lock -exec chmod a+rX {} +");
    for command in ["verify", "explain", "run design.toml --workers 1 --out scratch/what-if --from"] {
        call_as(STRANGER - 1, &format!("{command} scratch/latest")).ends_with(0, "");
    }

    as_stranger(|| {
        fs::remove_file(desk.path("scratch/theirs/summary.txt")).unwrap();
        for name in ["summary.txt", "failure.txt"] {
            symlink(desk.path("home/private"), desk.path("scratch/theirs").join(name)).unwrap();
        }
    });
    desk.call("report scratch/latest").ends_with(0, "");
    assert!(!desk.read("scratch/theirs/report.html").contains(PRIVATE));

    desk.run("--sequential --out home/run");
    as_stranger(|| symlink(desk.path("home/run"), desk.path("scratch/theirs/link")).unwrap());
    for (folder, words) in [("../../home/run", "outside"), ("link", "link")] {
        let sweep =
            format!(r#"{{ "scenario": "design", "runs": [{{ "folder": "{folder}", "values": {{}} }}] }}"#);
        as_stranger(|| fs::write(desk.path("scratch/theirs/sweep.json"), sweep).unwrap());
        desk.call("report scratch/theirs").ends_with(2, words);
    }
}

#[test]
fn the_report_on_a_colleagues_folder_is_written_elsewhere() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.run("--sequential --out scratch/mine").ends_with(0, "");
    desk.shell("chmod -R a+rX,go-w . && chmod 1777 .");
    caller(&desk)(STRANGER, "report scratch/mine").ends_with(0, "the page is in another folder");
    desk.call("report scratch/mine").ends_with(0, "");
    desk.shell("cmp report-*.html scratch/mine/report.html");
}

#[test]
fn the_report_on_a_sticky_folder_that_holds_a_colleagues_page_is_written_elsewhere() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.run("--sequential --out scratch/mine").ends_with(0, "");
    desk.call("report scratch/mine").ends_with(0, "");
    desk.shell("chmod -R a+rX,go-w . && chmod 1777 . scratch/mine");
    caller(&desk)(STRANGER, "report scratch/mine").ends_with(0, "the page is in another folder");
    desk.shell("cmp report-*.html scratch/mine/report.html");
}

#[test]
fn another_user_can_lock_nothing_that_a_run_or_a_sweep_needs() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let sweep = "sweep design.toml --seeds 1 --workers 1 --out sweep";
    desk.run("--workers 1 --out run --until 10us");
    desk.call(sweep).ends_with(0, "");
    desk.shell("rm sweep/runs/*/result.json");
    let files = ["run", "sweep"]
        .map(|out| Vec::from_iter(desk.files(out).into_keys().map(|file| desk.path(out).join(file))));
    let paths =
        files.iter().flatten().flat_map(|file| file.ancestors().take_while(|&step| step != desk.path("")));
    let _locks = as_stranger(|| {
        Vec::from_iter(paths.filter_map(|path| File::open(path).ok()).filter(|file| file.try_lock().is_ok()))
    });
    desk.run("--workers 1 --out run");
    desk.call(sweep).ends_with(0, "");
    assert!(desk.read("sweep/results.csv").contains(",done,"));
}

#[test]
fn a_finished_run_that_was_copied_without_its_lock_and_made_read_only_tells_its_result() {
    if !has_root() {
        return;
    }
    let (desk, run) = (shared_desk(), "run design.toml --workers 1 --out scratch/out");
    let call_as = caller(&desk);
    call_as(STRANGER, run).ends_with(0, "");
    desk.shell("rm scratch/out/.lock; chmod -R a-w scratch/out");
    call_as(STRANGER, run).ends_with(0, "");
}

#[test]
fn a_run_stores_nothing_in_a_folder_that_another_user_puts_in_the_place_of_its_own() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.write("pause_file", "10us");
    as_stranger(|| fs::create_dir(desk.path("scratch/theirs")).unwrap());
    let flags = "--workers 1 --pause-file pause_file --checkpoint-every 1h --until 30us";
    let run = desk.start(&format!("run design.toml --json --out scratch/theirs/out {flags}"));
    run.await_line("started");
    let out = desk.path("scratch/theirs/out");
    as_stranger(|| {
        fs::rename(&out, out.with_file_name("moved")).and_then(|()| fs::create_dir(&out)).unwrap()
    });
    run.finish().ends_with(2, "another user");
    assert!(desk.files("scratch/theirs/out").is_empty());
}

#[test]
fn another_user_who_may_read_everything_blocks_no_lock_and_rivals_are_still_kept_out() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let sweep = "sweep design.toml --seeds 1 --workers 1 --out sweep";
    desk.run("--workers 1 --out run --until 5us");
    desk.call(sweep).ends_with(0, "");
    // The files that take the place of the first are opened to all in their turn.
    let mut locks = Vec::new();
    for until in [6, 7] {
        desk.shell("rm sweep/runs/*/result.json; chmod -R a+rX run sweep");
        let files = ["run", "sweep"].map(|out| desk.files(out).into_keys().map(move |file| (out, file)));
        let paths = Vec::from_iter(files.into_iter().flatten().map(|(out, file)| desk.path(out).join(file)));
        for file in as_stranger(|| Vec::from_iter(paths.iter().map(|path| File::open(path).unwrap()))) {
            _ = file.try_lock();
            rustix::fs::fcntl_lock(&file, FlockOperation::NonBlockingLockShared).unwrap();
            locks.push(file);
        }
        desk.run(&format!("--workers 1 --out run --until {until}us"));
        desk.call(sweep).ends_with(0, "");
        assert!(desk.read("sweep/results.csv").contains(",done,"));
    }

    desk.write("pause_file", "10us");
    let run = desk
        .start("run design.toml --json --workers 1 --out run --pause-file pause_file --checkpoint-every 1h");
    run.await_line("started");
    drop(locks);
    desk.call("run design.toml --workers 1 --out run").ends_with(2, "another warpsim is running");
}

#[test]
fn a_run_writes_nowhere_else_if_a_stranger_swaps_its_folder_just_after_it_has_looked() {
    if !has_root() {
        return;
    }
    for way in ["", "--hosts 1", "--hosts hosts.txt --launch env"] {
        let desk = shared_desk();
        desk.write("hosts.txt", "127.0.0.1\n");
        desk.write("pause_file", "10us");
        as_stranger(|| fs::create_dir(desk.path("scratch/theirs")).unwrap());
        let flags = format!("--workers 1 --pause-file pause_file --checkpoint-every 1h --until 11us {way}");
        let run = desk.start(&format!("run design.toml --json --out scratch/theirs/out {flags}"));
        run.await_line("started");
        // The run reaches its checkpoint well within the second that it leaves between two looks.
        let out = desk.path("scratch/theirs/out");
        as_stranger(|| {
            fs::rename(&out, out.with_file_name("moved"))
                .and_then(|()| symlink(desk.path("home"), &out))
                .unwrap()
        });
        fs::remove_file(desk.path("pause_file")).unwrap();
        let run = run.finish();
        assert_eq!(desk.files("home").len(), 1, "{way}");
        assert!(run.status != Some(0) && run.stderr.contains("scratch/theirs/out"), "{}", run.stderr);
    }
}

#[test]
fn a_run_in_a_colleagues_project_folder_is_like_any_other() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.shell(&format!(
        "mkdir project; chown {STRANGER}:{STRANGER} project; chmod 2775 project; echo 10us > pause_file"
    ));
    desk.run("--sequential --out right");
    desk.run("--workers 3 --hosts 3 --out project/out --until 5us");
    let held = "--workers 1 --pause-file pause_file --checkpoint-every 1h --until 20us";
    let run = desk.start(&format!("run design.toml --json --out project/out {held}"));
    assert_eq!(run.await_line("resumed")["time_ps"], 5_000_000);
    desk.call("run design.toml --out project/out").ends_with(2, "another warpsim is running in project/out");

    // Its disk may be wiped under it.
    let signal = |signal| kill_process(Pid::from_child(&run.child), signal).unwrap();
    signal(Signal::STOP);
    desk.shell("until rm -rf project/out; do :; done");
    signal(Signal::CONT);
    wait_until("it has a folder again", || desk.path("project/out").exists().then_some(()));
    desk.shell("rm pause_file");
    assert_eq!(run.finish().ends_with(0, "").times("commit").last(), Some(&20));

    assert!(desk.run("--workers 1 --out project/out").stdout.contains(r#""project/out/result.json""#));
    assert_eq!(desk.read("project/out/result.json"), desk.read("right/result.json"));
    assert!(desk.files("project/out/tables") == desk.files("right/tables"));
}

#[test]
fn the_notices_of_launched_hosts_name_a_colleagues_project_folder() {
    let desk = Desk::new();
    desk.shell("mkdir -m 777 project");
    desk.run("--workers 1 --hosts 1 --out project/out --until 5us");
    desk.write("project/out/hosts/0/authority.json", "rot");
    let run = desk.run("--workers 1 --hosts 1 --out project/out");
    run.ends_with(0, "project/out/hosts/0/authority.json is damaged");
}

#[test]
fn a_user_who_has_another_number_in_a_container_resumes_from_their_own_part_of_a_store() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let flags = "--workers 1 --store store --run-name one";
    desk.run(&format!("{flags} --out first --until 10us"));
    let mut contained = Command::new("unshare");
    contained.args(["--map-user=7", "--map-group=7", env!("CARGO_BIN_EXE_warpsim")]);
    let run =
        desk.spawn(contained, &format!("run design.toml {flags} --json --out second --until 20us")).finish();
    assert_eq!(run.ends_with(0, "").times("resumed"), [10]);
    let mut nested = Command::new("unshare");
    nested.args("--map-user=7 --map-group=7 unshare --map-user=8 --map-group=8".split(' '));
    nested.arg(env!("CARGO_BIN_EXE_warpsim"));
    let run =
        desk.spawn(nested, &format!("run design.toml {flags} --json --out third --until 30us")).finish();
    assert_eq!(run.ends_with(0, "").times("resumed"), [20]);
}

#[test]
fn a_user_who_keeps_their_number_in_a_container_resumes_though_the_store_cannot_be_listed() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    desk.shell("mkdir -m 1733 store");
    let run = "run design.toml --json --workers 1 --store store --run-name one";
    caller(&desk)(STRANGER, &format!("{run} --out scratch/first --until 10us")).ends_with(0, "");
    let mut nested = Command::new("unshare");
    nested.args(format!("-r unshare --map-user={STRANGER} --map-group={STRANGER} ./rebuilt").split(' '));
    nested.uid(STRANGER).gid(STRANGER);
    let run = desk.spawn(nested, &format!("{run} --out scratch/second --until 20us")).finish();
    assert_eq!(run.ends_with(0, "").times("resumed"), [10]);
}

#[test]
fn colleagues_share_a_store_that_all_of_them_may_write_in() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let call_as = caller(&desk);
    desk.shell("mkdir -m 1777 store");
    for user in [STRANGER, STRANGER - 1] {
        let run = call_as(
            user,
            &format!("run design.toml --workers 1 --until 5us --store store --out scratch/{user}"),
        );
        run.ends_with(0, "");
    }
    // Neither can move the other's part, and each can read it.
    desk.shell(&format!("find store -mindepth 3 -maxdepth 3 -uid {} > part", STRANGER - 1));
    let part = desk.path(desk.read("part").trim());
    desk.shell(&format!(r#"[ -z "$(find store/* -perm -o+w)" ] && rm -r scratch/{}/hosts"#, STRANGER - 1));
    for level in part.ancestors().take(3) {
        assert!(as_stranger(|| fs::rename(level, level.with_file_name("elsewhere"))).is_err(), "{level:?}");
    }
    let what_if =
        r#"--from scratch/USER --set faults=[{kind="link-down",at="20us",random=1}] --until 6us --json"#;
    let what_if = what_if.replace("USER", &(STRANGER - 1).to_string());
    let run =
        call_as(STRANGER, &format!("run design.toml --workers 1 --store store --out scratch/next {what_if}"));
    assert_eq!(run.ends_with(0, "").times("branched"), [5]);
}

#[test]
fn a_colleagues_run_is_explained_whatever_has_become_of_their_own_explanation() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let call_as = caller(&desk);
    call_as(STRANGER, "run design.toml --workers 1 --out scratch/theirs").ends_with(0, "");
    call_as(STRANGER, "explain scratch/theirs").ends_with(0, "");
    desk.shell("find scratch/theirs ! -name .lock -exec chmod a+rX,go-w {} +");
    for change in ["echo >>explanation.json", "chmod 600 explanation.json", "rm -r warpsim-receipts"] {
        desk.shell(&format!("cd scratch/theirs; {change}"));
        call_as(STRANGER - 1, "explain scratch/theirs").ends_with(0, "");
    }
}

#[test]
fn a_colleagues_names_are_no_formulas_and_their_damaged_table_is_refused_without_a_panic() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    let call_as = caller(&desk);
    as_stranger(|| fs::write(desk.path("scratch/designs"), "['=1+1']\nrouter.delay = '1us'\n").unwrap());
    desk.call("sweep design.toml --designs scratch/designs --workers 1 --out sweep").ends_with(0, "");
    assert!(desk.read("sweep/results.csv").contains("'=1+1"));

    call_as(STRANGER, "run design.toml --workers 1 --out scratch/theirs").ends_with(0, "");
    let table = desk.path("scratch/theirs/tables/outages.parquet");
    let intact = fs::read(&table).unwrap();
    let refusals = (0..intact.len()).filter(|&at| {
        let mut damaged = intact.clone();
        damaged[at] = 0x7f;
        as_stranger(|| fs::write(&table, damaged).unwrap());
        let report = desk.call("report scratch/theirs");
        assert!(matches!(report.status, Some(0 | 2)) && !report.stderr.contains("panicked"), "byte {at}");
        report.status == Some(2)
    });
    assert!(refusals.count() > 0);
}

#[test]
fn another_user_cannot_keep_a_run_out_of_a_store_that_all_may_write_in() {
    if !has_root() {
        return;
    }
    let (desk, run) = (Desk::new(), "run design.toml --workers 1 --until 5us --store");
    desk.call(&format!("{run} first --out trial")).ends_with(0, "");
    desk.shell("mkdir -m 1777 store; mkdir store/$(ls first); chown 65534 store/*");
    assert_eq!(desk.call(&format!("{run} store --out out")).status, Some(0), "the run is kept out");
    desk.shell("rm -r out store/$(ls first)");
    assert_eq!(desk.run("--workers 1 --until 6us --store store --out out").times("resumed"), [5]);
}
