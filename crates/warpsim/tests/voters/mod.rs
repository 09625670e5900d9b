//! Whether a run's own etcd can lose another member. A host has work again before the successor of its member votes.

use std::fs;
use std::path::Path;

use serde_json::Value;

/// Whether the folders of a run's four hosts name the same three voters, and each of those very members is running.
/// All folders must, since any host may be the next to lead.
pub fn are_whole(out: &Path) -> bool {
    let folder = |host: u64| out.join(format!("hosts/{host}"));
    let json = |path| serde_json::from_slice::<Value>(&fs::read(path).ok()?).ok();
    let voters_on = |host| json(folder(host).join("etcd.json"))?["voters"].as_array().cloned();
    let is_running = |voter: &Value| {
        let (host, id) = (voter["host"].as_u64().unwrap(), voter["id"].as_u64().unwrap());
        let Ok(place) = fs::canonicalize(folder(host).join("etcd")) else { return false };
        let mut processes = fs::read_dir("/proc").unwrap().flatten();
        // The name is read last, so that the process can't be that of a successor.
        processes.any(|process| fs::read_link(process.path().join("cwd")).is_ok_and(|cwd| cwd == place))
            && json(place.join("settings.yml")).is_some_and(|it| it["name"] == format!("host{host}-{id:x}"))
    };
    voters_on(0).is_some_and(|voters| {
        voters.len() == 3
            && (1..4).all(|host| voters_on(host).as_ref() == Some(&voters))
            && voters.iter().all(is_running)
    })
}
