//! What a run needs of its file system and its scheduler, and of the URLs that it is given.

use std::process::Command;

use crate::desk::{Desk, WARPSIM};

const NO_HARD_LINKS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folders/no_hard_links.c");

#[test]
fn a_url_with_a_password_or_an_unknown_scheme_is_refused_and_not_repeated() {
    let desk = Desk::new();
    for flag in [
        "--store https://me:swordfish@127.0.0.1:1/bucket",
        "--store s3://key:swordfish/x@bucket/runs",
        "--store s3:/bucket/runs",
        "--store file:/runs",
        "--store GS:/bucket/runs",
        "--etcd http://me:swordfish@127.0.0.1:1",
        "--etcd me:swordfish@127.0.0.1:1",
        "--etcd ftp://127.0.0.1:1",
    ] {
        for command in ["run design.toml --out out", "sweep design.toml --out out --vary seed=1 --"] {
            let refused =
                desk.call(&format!("{command} {flag}")).ends_with(2, flag.split(' ').next().unwrap());
            assert!(!refused.stderr.contains("swordfish") && !desk.path("out").exists(), "{command} {flag}");
        }
    }
}

#[test]
fn hosts_are_launched_from_a_file_system_without_hard_links() {
    let (desk, mut command) = (Desk::new(), Command::new(WARPSIM));
    desk.shell(&format!("cc -shared -fPIC '{NO_HARD_LINKS}' -o no-links.so; echo 127.0.0.2 > hosts"));
    command.env("LD_PRELOAD", desk.path("no-links.so"));
    desk.spawn(command, "run design.toml --workers 1 --out out --hosts hosts --launch env")
        .finish()
        .ends_with(0, "");
}

#[test]
fn slurms_topology_is_waited_for_while_its_controller_is_away() {
    let (desk, mut command) = (Desk::new(), Command::new(WARPSIM));
    let scontrol = r#"#!/bin/sh
        case "$*" in
            *hostnames*) echo 127.0.0.2 ;;
            *topology*) [ -n "$SLURM_TOPO_LEN" ] && exit
                [ -e asked ] && exec echo 'SwitchName=s Level=0 Nodes=n[1-'
                touch asked; echo 'Unable to contact slurm controller' >&2; exit 1 ;;
        esac"#;
    desk.write("script", scontrol);
    desk.shell("install -D script bin/scontrol; ln -s /bin/false bin/srun");
    command.env("PATH", format!("{}:/usr/bin:/bin", desk.path("bin").display()));
    command.envs(["SLURM_JOB_ID", "SLURM_JOB_NODELIST", "SLURM_JOB_CPUS_PER_NODE"].map(|name| (name, "1")));
    // `scontrol` must not see this, or it would cut the topology short.
    command.env("SLURM_TOPO_LEN", "0");
    let ended = desk.spawn(command, "run design.toml --out out").finish();
    ended.ends_with(1, "waiting for Slurm's controller").ends_with(1, "while reading Slurm's topology");
}

#[test]
fn a_first_start_does_not_take_a_bare_mount_point_for_an_empty_store() {
    if !crate::other_users::has_root() || !std::path::Path::new("/etc/fstab").exists() {
        return;
    }
    let desk = Desk::new();
    desk.shell("mkdir disk shared; echo $PWD/disk $PWD/shared none bind >fstab");
    let run_after = |step: &str| {
        let mut command = Command::new("unshare");
        command.args([
            "--mount",
            "sh",
            "-ec",
            &format!("mount --bind fstab /etc/fstab; {step}; exec \"$@\""),
            "-",
            WARPSIM,
        ]);
        desk.spawn(command, "run design.toml --workers 1 --until 5us --store shared/runs --out out").finish()
    };
    run_after("true").ends_with(1, "is not mounted");
    run_after("mount --bind disk shared").ends_with(0, "");
    assert!(!desk.path("shared/runs").exists() && desk.path("disk/runs").exists());
}

#[test]
fn a_first_start_knows_a_bare_mount_point_by_its_unit_of_systemd() {
    if !crate::other_users::has_root() {
        return;
    }
    let (desk, mut command) = (Desk::new(), Command::new("unshare"));
    desk.shell("mkdir -p shared run/systemd/system; printf '[Mount]\nWhere=%s\n' $PWD/shared >run/systemd/system/shared.mount");
    command.args(["--mount", "sh", "-ec", "mount --bind run /run; exec \"$@\"", "-", WARPSIM]);
    let run = desk.spawn(command, "run design.toml --workers 1 --until 5us --store shared/runs --out out");
    run.finish().ends_with(1, "is not mounted");
}
