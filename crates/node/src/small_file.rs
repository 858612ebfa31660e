//! The few lines that a node keeps beside its pool.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use tokio::task::JoinHandle;
use tracing::warn;

/// The file's text, if there is such a file.
pub(crate) fn read(path: &Path) -> io::Result<Option<String>> {
    path.try_exists()?.then(|| Ok(String::from_utf8_lossy(&fs::read(path)?).into_owned())).transpose()
}

/// A loss of power leaves the old file or the new, and once this has returned, the new.
pub(crate) fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    fill_or_remove(File::create(&draft)?, &draft, text)?;
    fs::rename(draft, path)?;
    sync_folder_of(path)
}

/// Puts a text of a few bytes in the place of one as long. That needs no room, and a sector is written whole or not at all.
pub(crate) fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    if file.metadata()?.len() != text.len() as u64 {
        return Err(io::Error::other("the file is of another length"));
    }
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// Makes a file that only its owner can read. It never overwrites one.
pub(crate) fn create_secret(path: &Path, text: &str) -> io::Result<()> {
    fill_or_remove(File::options().write(true).create_new(true).mode(0o600).open(path)?, path, text)?;
    sync_folder_of(path)
}

/// A full disk can make a file and then refuse its text. An empty key file would stop every later start.
fn fill_or_remove(mut file: File, path: &Path, text: &str) -> io::Result<()> {
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).inspect_err(|_| drop(fs::remove_file(path)))
}

/// A new name is part of the folder, which has to be synced in its own right.
fn sync_folder_of(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// A file that is kept in step with a text, in the background.
pub(crate) struct Mirror {
    path: PathBuf,
    state: Arc<Mutex<Saved>>,
    saving: Option<JoinHandle<()>>,
}

struct Saved {
    text: String,
    is_failing: bool,
}

impl Mirror {
    /// The file has this text now. One that is not there counts as empty.
    pub fn new(path: PathBuf, text: String) -> Self {
        Self { path, state: Arc::new(Mutex::new(Saved { text, is_failing: false })), saving: None }
    }

    /// Does nothing while an earlier save is under way, so call it again and again. That also repeats one that failed.
    pub fn save(&mut self, text: String) {
        let is_idle = self.saving.as_ref().is_none_or(JoinHandle::is_finished);
        if is_idle && self.state.lock().expect("panics abort").text != text {
            let (path, state) = (self.path.clone(), self.state.clone());
            self.saving = Some(tokio::task::spawn_blocking(move || {
                let mut saved = state.lock().expect("panics abort");
                match replace(&path, &text) {
                    Ok(()) => *saved = Saved { text, is_failing: false },
                    Err(_) if std::mem::replace(&mut saved.is_failing, true) => {}
                    Err(error) => warn!(path = %path.display(), "cannot save: {error}"),
                }
            }));
        }
    }

    /// Saves for the last time.
    pub async fn close(&mut self, text: String) {
        self.finish().await;
        self.save(text);
        self.finish().await;
    }

    async fn finish(&mut self) {
        if let Some(saving) = self.saving.take() {
            let _ = saving.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_filled_does_not_stay() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        fs::write(&path, "").unwrap();
        let refuses_writes = File::open(&path).unwrap();
        assert!(fill_or_remove(refuses_writes, &path, "secret").is_err() && !path.exists());
    }
}
