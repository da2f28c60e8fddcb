//! Atomic writes of small files. A kill or a loss of power leaves the old contents or the new, and
//! after a call has returned, the new.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{self, Path},
};
use tempfile::NamedTempFile;

/// Who may read a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    Owner,
    /// As far as the umask allows.
    All,
}

/// Takes the place of any file or link at `path`.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    draft(path, bytes, readers)?.persist(path)?;
    sync_parent(path)
}

/// Fails with [`io::ErrorKind::AlreadyExists`] if there is anything at `path`.
pub fn create(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    draft(path, bytes, readers)?.persist_noclobber(path)?;
    sync_parent(path)
}

/// Like [`fs::create_dir_all`], but the new folders survive a loss of power.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    let new = Vec::from_iter(path.ancestors().take_while(|folder| !folder.is_dir()));
    fs::create_dir_all(&path)?;
    new.into_iter().try_for_each(sync_parent)
}

/// A name that was made, changed or removed survives a loss of power only once its folder is synced.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

fn draft(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<NamedTempFile> {
    let (path, mut builder) = (path::absolute(path)?, tempfile::Builder::new());
    if readers == Readers::All {
        #[cfg(unix)]
        builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666));
    }
    let mut file = builder.tempfile_in(path.parent().unwrap_or(&path))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{env, os::unix::fs::PermissionsExt, process::Command};

    #[test]
    fn a_secret_is_private_and_never_overwritten() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("key");
        create(&path, b"first", Readers::Owner).unwrap();
        let refused = create(&path, b"second", Readers::Owner).unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
        assert_eq!(fs::read_dir(home.path()).unwrap().count(), 1, "a draft was left");
    }

    #[test]
    fn the_bytes_are_synced_before_the_rename_and_the_folder_after_it() {
        const FOLDER: &str = "TRACED_FOLDER";
        if let Some(home) = env::var_os(FOLDER) {
            let folder = Path::new(&home).join("new");
            create_folder(&folder).unwrap();
            return replace(&folder.join("file"), b"bytes", Readers::All).unwrap();
        }
        let strace = || Command::new("strace");
        if !strace().args(["-o/dev/null", "true"]).status().is_ok_and(|it| it.success()) {
            return println!("skipped: this needs strace");
        }
        let folder = tempfile::tempdir().unwrap();
        let home = folder.path().canonicalize().unwrap().display().to_string();
        let mut traced = strace();
        traced.args(["-fy", "-etrace=fsync,/^rename"]).arg(env::current_exe().unwrap());
        let ended = traced.arg("the_bytes_are_synced").env(FOLDER, &home).output().unwrap();
        let calls = String::from_utf8_lossy(&ended.stderr);
        let mut lines = calls.lines();
        for step in
            [&format!("<{home}>"), &format!("<{home}/new/.tmp"), "rename", &format!("<{home}/new>")]
        {
            assert!(lines.any(|line| line.contains(step)), "{step} in {calls}");
        }
    }
}
