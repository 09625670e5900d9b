//! Copies of a run's folder that are made of hard links, as by `cp -al`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::files::files_in;
use crate::launcher::launch;
use crate::site::Site;
use crate::wiring::{Wiring, shell};

fn state_of(folder: &Path) -> BTreeMap<PathBuf, (Vec<u8>, SystemTime)> {
    let state = |file: PathBuf| {
        let state = (fs::read(&file).unwrap_or_default(), fs::metadata(&file).unwrap().modified().unwrap());
        (file, state)
    };
    files_in(folder).into_iter().map(state).collect()
}

/// It is all one which of the two folders is the copy.
#[test]
fn no_run_changes_a_folder_of_hard_links_to_its_files() {
    let mut site = Site::new(Wiring::loopback(2));
    let mut backups = Vec::new();
    for (until, how) in (1..).zip(["--sequential", "", "", "--sequential", "--workers=2"]) {
        site.flags = format!("--until {}us", until * 50);
        match how {
            "" => launch(&mut site, "2", ""),
            how => site.run(&[how]),
        }
        assert_eq!(site.await_exit(0), Some(0));
        site.assert_no_process_is_left();
        for (backup, before) in &backups {
            let changed = state_of(Path::new(backup))
                .into_iter()
                .filter(|file| BTreeMap::get(before, &file.0) != Some(&file.1));
            assert_eq!(Vec::from_iter(changed.map(|(file, _)| file)), [] as [PathBuf; 0]);
        }
        let (out, backup) = (site.disk(0), site.path(&format!("backup{until}")));
        shell(&format!("cp -al {out:?} {backup:?}"));
        backups.push((backup.clone(), state_of(&backup)));
    }
}

#[test]
fn verify_checks_the_checkpoint_that_a_launcher_has_gathered() {
    if !crate::site::has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(2));
    site.flags = "--until 10us".into();
    crate::launcher::launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    let verify = |flags: &[&str]| {
        std::process::Command::new(crate::site::WARPSIM)
            .arg("verify")
            .arg(site.disk(0))
            .args(flags)
            .output()
            .unwrap()
            .status
            .code()
    };
    let file = crate::files::checkpoint_files_in(&site.disk(0).join("launcher")).remove(0);
    assert_eq!([verify(&[]), verify(&["--windows=1"])], [Some(0); 2]);
    crate::files::flip_a_bit(&file);
    assert_eq!(verify(&[]), Some(1));
    std::fs::remove_file(file).unwrap();
    assert_eq!(verify(&[]), Some(1));
}
