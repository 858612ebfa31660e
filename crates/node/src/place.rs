//! Where a node runs, by which peers know it again with an empty folder, and tell it from a clone.

use sha2::{Digest, Sha256};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use tidewire_protocol::wire::Place;

/// `None` on a system that does not name its boots.
pub(crate) fn of(data_dir: &Path) -> Option<Place> {
    let read = |path| fs::read_to_string(path).ok();
    let hash = |text: String| {
        let digest = Sha256::digest(format!("tidewire place {text}"));
        u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
    };
    let (boot, path) = (read("/proc/sys/kernel/random/boot_id")?, data_dir.canonicalize().ok()?);
    // Containers on one machine have their own volumes under one path. The folder itself may be removed and made anew.
    let volume = fs::metadata(mount_point(&read("/proc/self/mountinfo")?, &path)?).ok()?;
    Some(Place {
        host: hash(format!("{:?} {:?}", read("/proc/sys/kernel/hostname"), read("/etc/machine-id"))),
        path: hash(format!("{boot} {} {} {}", volume.dev(), volume.ino(), path.display())),
        boot: hash(boot),
    })
}

/// The innermost one that a path lies in.
fn mount_point<'a>(mountinfo: &str, path: &'a Path) -> Option<&'a Path> {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let unescaped = |word: &str| escapes.iter().fold(word.to_owned(), |word, (from, to)| word.replace(from, to));
    let points = Vec::from_iter(mountinfo.lines().filter_map(|line| line.split(' ').nth(4)).map(unescaped));
    path.ancestors().find(|&it| points.iter().any(|point| Path::new(point) == it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_found_by_its_mount_point() {
        let mountinfo = "1 0 8:1 / / rw\n2 1 8:1 /volumes/a /my\\040data rw\n";
        let found = |path: &'static str| mount_point(mountinfo, Path::new(path));
        assert_eq!([found("/my data/node"), found("/my database")], ["/my data", "/"].map(|it| Some(Path::new(it))));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_that_is_made_anew_has_the_same_place_and_another_has_not() {
        let root = tempfile::tempdir().unwrap();
        let place = |name| {
            let folder = root.path().join(name);
            fs::create_dir(&folder).unwrap();
            (of(&folder).unwrap(), fs::remove_dir(&folder).unwrap()).0
        };
        let [first, other, anew] = ["a", "b", "a"].map(place);
        assert!(first == anew && first.boot == other.boot && first.path != other.path);
    }
}
