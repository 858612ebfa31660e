//! The secret by which peers know a node again when it has a new key.

use sha2::{Digest, Sha256};
use std::io;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use tidewire_protocol::wire::Folder;
use tracing::{error, warn};

use super::{second_copy, small_file};

pub(super) const NAME: &str = "secret";
/// The last line of a secret that has taken the place of another.
const RENEWED: &str = "renewed\n";

/// Makes the file if there is none. Without it the node is only not known again, so no trouble with it stops the node.
///
/// It differs for each `proxy` and for none. Or a listener would learn the address of a node that hides behind one, if
/// that had ever dialled it directly.
pub(crate) fn load(data_dir: &Path, proxy: Option<SocketAddr>) -> Option<[u8; 32]> {
    let path = data_dir.join(NAME);
    let read = || {
        let (text, _) = read_or_make(&path, "")?;
        // A copy of the folder is another node's.
        io::Result::Ok(Sha256::new().chain_update(text).chain_update(path.canonicalize()?.as_os_str().as_bytes()))
    };
    let hasher = read().inspect_err(|error| warn!(path = %path.display(), "cannot keep the node's secret: {error}"));
    let route = proxy.map_or_else(String::new, |proxy| format!(" through {proxy}"));
    hasher.ok().map(|hasher| hasher.chain_update(route).finalize().into())
}

/// What a listener says of its folder, which keeps its name wherever it is moved or copied. Call it before [`load`].
///
/// The age is the file's, so a backup that is copied back is new, and passes for whichever folder it has replaced.
pub(crate) fn folder(data_dir: &Path, has_had_peers: bool) -> Option<Folder> {
    let path = data_dir.join(NAME);
    let ending = if has_had_peers { RENEWED } else { "" };
    let ((text, is_new), metadata) = (read_or_make(&path, ending).ok()?, path.metadata().ok()?);
    let digest = Sha256::new().chain_update("tidewire folder").chain_update(text).finalize();
    // A file system may have a clock of its own.
    let made_at = metadata.created().ok().max(metadata.modified().ok()).filter(|_| !is_new);
    let age = made_at.and_then(|at| at.elapsed().ok()).unwrap_or_default();
    Some(Folder { name: u64::from_le_bytes(std::array::from_fn(|at| digest[at])), age_s: age.as_secs() })
}

/// What to mix into the node's [place](crate::place), if it has removed a secret that peers knew it by. Call it after [`folder`].
///
/// A folder that is wiped whole shows no such wish, and its peers must know it again, or they would wait for what it held.
pub(crate) fn disguise(data_dir: &Path) -> String {
    small_file::read(&data_dir.join(NAME)).ok().flatten().filter(|text| text.ends_with(RENEWED)).unwrap_or_default()
}

/// The file's text, and whether that is new.
fn read_or_make(path: &Path, ending: &str) -> io::Result<(String, bool)> {
    let kept = second_copy::read(path, |text, copy| is_damaged(text, Some(copy)))?;
    if kept.as_ref().is_some_and(|text| is_damaged(text, None)) {
        error!(path = %path.display(), "a file is damaged, and has no second copy; the node is now new to its peers");
    }
    let (text, is_new) = match kept.filter(|text| !is_damaged(text, None)) {
        Some(text) => (text, false),
        None => (format!("{:032x}\n{ending}", rand::random::<u128>()), true),
    };
    if small_file::read(path).ok().flatten().as_ref() != Some(&text) {
        // A file that is gone would stand for the wish to be new, so the damaged one stays until the other is there.
        let draft = path.with_extension("new");
        let _ = std::fs::remove_file(&draft);
        let placed = small_file::create_secret(&draft, &text).and_then(|()| std::fs::rename(&draft, path));
        placed
            .and_then(|()| small_file::sync_folder_of(path))
            .or_else(|error| if is_new { Err(error) } else { Ok(()) })?;
    }
    second_copy::keep(path, &text);
    Ok((text, is_new))
}

/// A secret that is quite unlike its copy has been restored, or made by a release that keeps no copy.
pub(super) fn is_damaged(text: &str, copy: Option<&str>) -> bool {
    let is_hex = |digits: &str| digits.len() == 32 && digits.bytes().all(|it| it.is_ascii_hexdigit());
    let has_its_form =
        text.split_once('\n').is_some_and(|(digits, rest)| is_hex(digits) && ["", RENEWED].contains(&rest));
    let is_near =
        |copy: &str| text != copy && text.bytes().zip(copy.bytes()).filter(|(one, other)| one != other).count() <= 4;
    !has_its_form || copy.is_some_and(is_near)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_secret_and_a_copy_has_another() {
        let [folder, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let secret = load(folder.path(), None).unwrap();
        std::fs::copy(folder.path().join("secret"), copy.path().join("secret")).unwrap();
        assert_eq!(load(folder.path(), None), Some(secret));
        assert_ne!(load(copy.path(), None).unwrap(), secret);
    }

    #[test]
    fn a_folder_keeps_its_name_and_ages_and_a_copy_of_it_is_new() {
        let [one, copy, other] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let name = folder(one.path(), false).unwrap().name;
        assert_ne!(folder(other.path(), false).unwrap().name, name);

        std::thread::sleep(std::time::Duration::from_millis(1100));
        std::fs::copy(one.path().join("secret"), copy.path().join("secret")).unwrap();
        let [copy, one] = [copy, one].map(|it| folder(it.path(), false).unwrap());
        assert_eq!([one.name, copy.name], [name; 2]);
        assert!(copy.age_s < one.age_s, "{copy:?} is as old as {one:?}");
    }

    /// H82.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_node_that_removes_its_secret_has_another_place_from_then_on() {
        let folder = tempfile::tempdir().unwrap();
        let place = |has_had_peers| {
            super::folder(folder.path(), has_had_peers).unwrap();
            crate::place::of(folder.path(), None, &disguise(folder.path())).unwrap()
        };
        let old = place(false);
        assert!(place(true) == old);
        std::fs::remove_file(folder.path().join("secret")).unwrap();
        let new = place(true);
        assert!(place(true) == new && new.host != old.host && new.boot != old.boot && new.path != old.path);
    }

    #[test]
    fn a_node_behind_a_proxy_is_not_the_one_that_dialled_directly() {
        let (folder, proxy) = (tempfile::tempdir().unwrap(), "127.0.0.1:9050".parse().ok());
        let secret = load(folder.path(), proxy).unwrap();
        assert_ne!(load(folder.path(), None).unwrap(), secret);
        assert_eq!(load(folder.path(), proxy), Some(secret));
    }
}
