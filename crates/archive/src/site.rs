//! Which disks an archive depends on, as far as this machine can tell. Where it cannot, two archives may share one.

use std::{
    collections::BTreeSet,
    fs, io,
    net::{IpAddr, UdpSocket},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::fs::{major, minor};

#[derive(Debug, PartialEq)]
pub enum Site {
    /// Whole disks of this machine. None are named for a server that runs on it.
    Here(BTreeSet<PathBuf>),
    /// The addresses of another machine.
    Server(BTreeSet<IpAddr>),
    /// Such as memory, a pool's dataset, or a file system that a program serves.
    Unknown,
}

impl Site {
    pub fn of_folder(folder: &Path) -> io::Result<Site> {
        let device = fs::metadata(folder)?.dev();
        let device = format!("{}:{}", major(device), minor(device));
        let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
        Ok(Site::of_device(&device, Path::new("/sys/dev/block"), &String::from_utf8_lossy(&mounts)))
    }

    fn of_device(device: &str, devices: &Path, mounts: &str) -> Site {
        if let Ok(disks) = disks_beneath(&devices.join(device)) {
            return Site::Here(disks);
        }
        // NFS and SMB name their server among a mount's options.
        let mounts = mounts.lines().filter(|mount| mount.split(' ').nth(2) == Some(device));
        let options = mounts.filter_map(|mount| mount.rsplit(' ').next()).flat_map(|options| options.split(','));
        Site::of_server(options.filter_map(|option| option.strip_prefix("addr=")?.parse().ok()))
    }

    pub fn of_server(addresses: impl Iterator<Item = IpAddr>) -> Site {
        let addresses = BTreeSet::from_iter(addresses.map(|address| address.to_canonical()));
        if addresses.is_empty() {
            Site::Unknown
        } else if addresses.iter().any(|address| UdpSocket::bind((*address, 0)).is_ok()) {
            // Only a machine's own addresses can be bound.
            Site::Here(BTreeSet::new())
        } else {
            Site::Server(addresses)
        }
    }

    pub fn is_apart_from(&self, other: &Site) -> bool {
        match (self, other) {
            (Site::Unknown, _) | (_, Site::Unknown) => false,
            (Site::Here(one), Site::Here(other)) => !one.is_empty() && !other.is_empty() && one.is_disjoint(other),
            (Site::Server(one), Site::Server(other)) => one.is_disjoint(other),
            _ => true,
        }
    }
}

/// Follows a block device's entry in sysfs down through partitions, logical volumes, arrays and encryption.
fn disks_beneath(device: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let mut device = device.canonicalize()?;
    if device.join("partition").exists() {
        device.pop();
    }
    let mut disks = BTreeSet::new();
    for lower in device.join("slaves").read_dir()? {
        disks.extend(disks_beneath(&lower?.path())?);
    }
    if disks.is_empty() {
        // The namespaces of one NVMe drive have the same `device`.
        disks.insert(device.join("device").canonicalize().unwrap_or(device));
    }
    Ok(disks)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    const MOUNTS: &str = "\
        30 1 0:50 / /mnt/a rw - nfs4 nas:/a rw,clientaddr=198.51.100.9,addr=198.51.100.1\n\
        31 1 0:51 / /mnt/b rw - cifs //alias/b rw,addr=198.51.100.1,soft\n\
        32 1 0:52 / /mnt/c rw - nfs4 other:/c rw,clientaddr=198.51.100.9,addr=198.51.100.2\n\
        33 1 0:53 / /mnt/d rw - nfs4 localhost:/d rw,addr=127.0.0.1\n\
        34 1 0:54 / /dev/shm rw - tmpfs tmpfs rw\n";

    #[test]
    fn two_places_are_apart_only_if_they_are_known_to_share_no_disk() {
        let dir = tempfile::tempdir().unwrap();
        let at = |path: &str| dir.path().join(path);
        for folder in
            ["sda/slaves", "sda/sda1", "sda/sda2", "sdb/slaves", "dm-0/slaves", "n1/slaves", "n2/slaves", "nvme"]
        {
            fs::create_dir_all(at(folder)).unwrap();
        }
        for partition in ["sda/sda1/partition", "sda/sda2/partition"] {
            fs::write(at(partition), "").unwrap();
        }
        for (link, to) in [("dm-0/slaves/sda2", "sda/sda2"), ("n1/device", "nvme"), ("n2/device", "nvme")] {
            symlink(at(to), at(link)).unwrap();
        }
        let apart = |pair: [&str; 2]| {
            let [one, other] = pair.map(|device| Site::of_device(device, dir.path(), MOUNTS));
            one.is_apart_from(&other)
        };
        for pair in [["sda/sda1", "sdb"], ["dm-0", "sdb"], ["0:50", "0:52"], ["0:50", "sdb"], ["0:50", "0:53"]] {
            assert!(apart(pair), "{pair:?}");
        }
        let local = [["sdb", "sdb"], ["sda/sda1", "sda/sda2"], ["sda/sda1", "dm-0"], ["n1", "n2"], ["0:54", "sdb"]];
        for pair in local.into_iter().chain([["0:50", "0:51"], ["0:53", "sdb"], ["0:53", "0:53"], ["0:54", "0:50"]]) {
            assert!(!apart(pair), "{pair:?}");
        }
    }
}
