//! Which disk a folder is on. A clone has all the bytes of its original, down to its file system's id, but not its serial number.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use procfs_core::process::MountInfo;
use rustix::fs::{major, minor};

use crate::mount_table;

/// Where Linux has the name of a disk, for NVMe, SCSI, virtio, MMC and an image.
const SERIALS: [&str; 5] = ["wwid", "device/wwid", "serial", "device/serial", "loop/backing_file"];

/// What tells the disks under a folder from their clones. There is nothing if it is not on local disks.
pub fn disks_under(folder: &Path) -> Option<String> {
    let in_sysfs = |device| {
        Some(PathBuf::from(format!("/sys/dev/block/{}:{}", major(device), minor(device))))
            .filter(|it| it.exists())
    };
    // Btrfs gives its files a device of its own making.
    let mounted = || {
        let source = fs::metadata(source_of(&folder.canonicalize().ok()?, &mount_table::read())?).ok()?;
        in_sysfs(source.rdev())
    };
    identify(&in_sysfs(fs::metadata(folder).ok()?.dev()).or_else(mounted)?, "/sys/class/net".as_ref())
}

/// The device file of the innermost mount that has the folder.
fn source_of<'m>(folder: &Path, mounts: &'m [MountInfo]) -> Option<&'m str> {
    let around = mounts.iter().filter(|mount| folder.starts_with(&mount.mount_point));
    let innermost = around.max_by_key(|mount| mount.mount_point.as_os_str().len())?;
    innermost.mount_source.as_deref().filter(|source| source.starts_with("/dev/"))
}

/// A disk that has no serial number is most likely a virtual machine's, and a clone of that gets other addresses for its `network` cards.
fn identify(device: &Path, network: &Path) -> Option<String> {
    let mut names = serials_of(device);
    if names.is_empty() {
        let cards = fs::read_dir(network).ok()?.flatten().map(|card| card.path());
        // Other interfaces come and go, and other addresses are drawn anew.
        let is_fixed = |card: &PathBuf| {
            card.join("device").exists()
                && fs::read(card.join("addr_assign_type")).is_ok_and(|it| it == b"0\n")
        };
        names.extend(cards.filter(is_fixed).flat_map(|card| fs::read_to_string(card.join("address"))));
    }
    names.sort();
    Some(names.concat()).filter(|names| !names.is_empty())
}

fn serials_of(device: &Path) -> Vec<String> {
    let disk = if device.join("partition").exists() { device.join("..") } else { device.into() };
    let own =
        SERIALS.iter().flat_map(|name| fs::read_to_string(disk.join(name))).find(|it| !it.trim().is_empty());
    // A logical volume or an array is made of others.
    let parts = fs::read_dir(disk.join("slaves")).into_iter().flatten().flatten();
    own.into_iter().chain(parts.flat_map(|part| serials_of(&part.path()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_without_a_serial_number_is_known_by_its_machines_network_cards() {
        let sys = tempfile::tempdir().unwrap();
        let after = |name: &str, text: &str| {
            fs::create_dir_all(sys.path().join(name).parent().unwrap()).unwrap();
            fs::write(sys.path().join(name), text).unwrap();
            identify(&sys.path().join("vda"), &sys.path().join("net"))
        };
        after("net/eth0/device", "");
        assert_eq!(after("net/eth0/addr_assign_type", "0\n"), None);
        let original = after("net/eth0/address", "52:54:00:00:00:01");
        assert_eq!(after("net/veth0/address", "02:00:00:00:00:07"), original);
        assert_ne!(after("net/eth0/address", "52:54:00:00:00:02"), original);
        assert_eq!(after("vda/serial", "first"), after("net/eth0/address", "52:54:00:00:00:03"));
    }

    #[test]
    fn a_folders_device_is_that_of_its_innermost_mount() {
        let mounts = &mount_table::parse(
            "30 1 8:1 / / rw - ext4 /dev/sda1 rw\n\
             31 30 0:51 / /my\\040runs rw - btrfs /dev/sdb rw\n\
             32 30 0:52 / /net rw - nfs server:/a rw",
        );
        let found = ["/home", "/my runs/out", "/net/out"].map(|folder| source_of(folder.as_ref(), mounts));
        assert_eq!(found, [Some("/dev/sda1"), Some("/dev/sdb"), None]);
    }
}
