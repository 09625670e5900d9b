//! The file systems that this process sees mounted.

use procfs_core::process::MountInfo;
use warpsim_files::outside as fs;

/// There are none if the table can't be read.
pub fn read() -> Vec<MountInfo> {
    parse(&String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").unwrap_or_default()))
}

/// A line that can't be parsed does not hide the others.
pub fn parse(table: &str) -> Vec<MountInfo> {
    let with_spaces = |mount: MountInfo| MountInfo {
        mount_point: mount.mount_point.to_string_lossy().replace("\\040", " ").into(),
        ..mount
    };
    table.lines().flat_map(MountInfo::from_line).map(with_spaces).collect()
}
