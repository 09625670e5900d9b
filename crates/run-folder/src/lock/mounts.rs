//! Which file systems are known to have sound locks: one that is granted on any mount holds on all.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::{Mutex, PoisonError};

use procfs_core::process::MountInfo;
use rustix::fs::{AtFlags, StatxFlags, fstat, major, minor, statx};
use warpsim_store::mount_table;

/// Those that only one machine mounts, and those that ask their servers. BeeGFS, GFS2, OCFS2, SMB and all of FUSE are left out,
/// since a setting that is out of sight may keep their locks to one machine.
const SOUND: [&str; 15] = [
    "ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "overlay", "nfs", "nfs4",
    "lustre", "gpfs", "ceph",
];
/// The options by which NFS and Lustre stop asking.
const LOCAL_LOCKING: [&str; 4] = ["nolock", "local_lock=all", "local_lock=posix", "localflock"];

/// Whether this file is seen to be on such a file system.
pub(super) fn has_sound_locks(file: &File) -> bool {
    static KNOWN: Mutex<BTreeMap<u64, bool>> = Mutex::new(BTreeMap::new());
    let Ok(device) = fstat(file).map(|found| found.st_dev) else { return false };
    *KNOWN.lock().unwrap_or_else(PoisonError::into_inner).entry(device).or_insert_with(|| {
        let mount = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok().map(|it| it.stx_mnt_id);
        is_sound(&format!("{}:{}", major(device), minor(device)), mount, &mount_table::read())
    })
}

/// A subvolume, or a layer of an overlay, has a device that no mount lists. It is found by its mount's `id`.
fn is_sound(device: &str, id: Option<u64>, mounts: &[MountInfo]) -> bool {
    let by_id = || mounts.iter().find(|mount| Some(mount.mnt_id as u64) == id);
    mounts.iter().find(|mount| mount.majmin == device).or_else(by_id).is_some_and(|mount| {
        let mut options = mount.super_options.iter().map(|(name, value)| match value {
            Some(value) => format!("{name}={value}"),
            None => name.clone(),
        });
        SOUND.contains(&&*mount.fs_type) && !options.any(|option| LOCAL_LOCKING.contains(&&*option))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_locks_of_a_file_system_that_is_known_are_trusted() {
        let is_trusted = |device, id, mount: &str| {
            is_sound(device, id, &mount_table::parse(&format!("30 1 0:51 / /a rw shared:2 - {mount}")))
        };
        for mount in ["ext4 /dev/sda1 rw", "nfs4 fuse:/nolock rw,local_lock=none", "lustre a:/b rw,flock"] {
            assert!(is_trusted("0:51", None, mount) && is_trusted("0:5", Some(30), mount), "{mount}");
            assert!(!is_trusted("0:5", Some(31), mount), "{mount}");
        }
        for mount in [
            "nfs a:/b rw,vers=3,nolock,local_lock=all",
            "lustre a:/b rw,localflock",
            "fuse.sshfs a:/b rw",
            "beegfs beegfs_nodev rw",
            "gfs2 /dev/sdb rw,localflocks",
            "yet-to-be-written a rw",
        ] {
            assert!(!is_trusted("0:51", Some(30), mount), "{mount}");
        }
    }
}
