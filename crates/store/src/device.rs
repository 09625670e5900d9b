//! Which disk a folder is on. A clone has all the bytes of its original, down to its file system's id, but not its serial number.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};

/// Where Linux has the name of a disk, for NVMe, SCSI, virtio, MMC and an image.
const SERIALS: [&str; 5] = ["wwid", "device/wwid", "serial", "device/serial", "loop/backing_file"];

/// The serial numbers of the disks under a folder. There are none if it is not on local disks, or those have none.
pub fn disks_under(folder: &Path) -> Option<String> {
    let device = fs::metadata(folder).ok()?.dev();
    let mut serials = serials_of(format!("/sys/dev/block/{}:{}", major(device), minor(device)).as_ref());
    serials.sort();
    Some(serials.concat()).filter(|serials| !serials.is_empty())
}

fn serials_of(device: &Path) -> Vec<String> {
    let disk = if device.join("partition").exists() { device.join("..") } else { device.into() };
    let own =
        SERIALS.iter().flat_map(|name| fs::read_to_string(disk.join(name))).find(|it| !it.trim().is_empty());
    // A logical volume or an array is made of others.
    let parts = fs::read_dir(disk.join("slaves")).into_iter().flatten().flatten();
    own.into_iter().chain(parts.flat_map(|part| serials_of(&part.path()))).collect()
}
