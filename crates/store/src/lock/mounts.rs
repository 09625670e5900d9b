//! Which file systems keep their locks to one mount.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use procfs_core::process::MountInfo;
use rustix::fs::{major, minor};

use crate::mount_table;

/// File systems, and options of NFS, Lustre and SMB, that may grant a lock without asking other machines.
const LOCAL_LOCKING: [&str; 9] = [
    "fuse",
    "9p",
    "virtiofs",
    "vboxsf",
    "nolock",
    "local_lock=all",
    "local_lock=posix",
    "localflock",
    "nobrl",
];

/// Whether a lock that has been granted on this device may be unknown to its other mounts.
pub(super) fn locks_locally(device: u64) -> bool {
    static KNOWN: Mutex<BTreeMap<u64, bool>> = Mutex::new(BTreeMap::new());
    *KNOWN.lock().unwrap_or_else(PoisonError::into_inner).entry(device).or_insert_with(|| {
        is_mounted_with_local_locks(&format!("{}:{}", major(device), minor(device)), &mount_table::read())
    })
}

fn is_mounted_with_local_locks(device: &str, mounts: &[MountInfo]) -> bool {
    let Some(mount) = mounts.iter().find(|mount| mount.majmin == device) else { return false };
    let options = mount.super_options.iter().map(|(name, value)| match value {
        Some(value) => format!("{name}={value}"),
        None => name.clone(),
    });
    let kind = mount.fs_type.split('.').next().map(str::to_owned);
    options.chain(kind).any(|word| LOCAL_LOCKING.contains(&&*word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mounts_kind_and_options_say_whether_its_locks_are_local() {
        let mounts = "30 1 8:1 / / rw - ext4 /dev/sda1 rw\n\
                      31 30 0:51 / /nolock rw shared:2 - nfs4 fuse:/nolock rw,vers=4.2,local_lock=none\n\
                      32 30 0:52 / /a rw - nfs server:/a rw,vers=3,nolock,local_lock=all\n\
                      33 30 0:53 / /b rw - fuse.sshfs server:/b rw,user_id=0";
        let found = ["8:1", "0:51", "0:52", "0:53", "0:5"]
            .map(|device| is_mounted_with_local_locks(device, &mount_table::parse(mounts)));
        assert_eq!(found, [false, false, true, true, false]);
    }
}
