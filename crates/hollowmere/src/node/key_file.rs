//! A witness's secret on disk: one seed, from which both of its keys follow.

use std::{
    fs,
    io::{self, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use hollowmere_protocol::keys::{SecretKey, WitnessKey};
use parking_lot::Mutex;

const PREFIX: &str = "hollowmere-witness-secret-1:";
const COLD_PREFIX: &str = "hollowmere-cold-secret-1:";

/// Never overwrites, since a founding key cannot be replaced.
pub fn create(path: &Path, seed: &[u8; 32]) -> anyhow::Result<WitnessKey> {
    create_with(path, PREFIX, seed).map(|()| WitnessKey::from_seed(seed))
}

/// A pipe can be read only once, so the seed that came through it is kept.
static PIPED: Mutex<Option<(PathBuf, [u8; 32])>> = Mutex::new(None);
/// Names the pipe that stands for the witness's key file, in a program that has started itself afresh.
const PASSED_ON: &str = "HOLLOWMERE_KEY_PASSED_ON";

/// Its errors never quote the file.
pub fn read(path: &Path) -> anyhow::Result<WitnessKey> {
    let mut piped = PIPED.lock();
    if let Some((_, seed)) = piped.as_ref().filter(|(known, _)| known == path) {
        return Ok(WitnessKey::from_seed(seed));
    }
    let source = std::env::var_os(PASSED_ON).map_or_else(|| path.into(), PathBuf::from);
    let (is_piped, advice) = (is_pipe(&source), "point `key` at the one `hollowmere init` made");
    let seed = read_seed(&source, PREFIX, "a witness's key file", advice)?;
    if is_piped {
        *piped = Some((path.into(), seed));
    }
    Ok(WitnessKey::from_seed(&seed))
}

/// Lets the program that replaces this one read a key that came through a pipe. The returned pipe must
/// stay open until then.
pub fn pass_on(program: &mut Command) -> io::Result<Option<io::PipeReader>> {
    let Some((_, seed)) = &*PIPED.lock() else { return Ok(None) };
    let (reader, mut writer) = io::pipe()?;
    writer.write_all(format!("{PREFIX}{}", hex::encode(seed)).as_bytes())?;
    rustix::io::fcntl_setfd(&reader, rustix::io::FdFlags::empty())?;
    program.env(PASSED_ON, format!("/dev/fd/{}", reader.as_raw_fd()));
    Ok(Some(reader))
}

pub fn is_pipe(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|about| about.file_type().is_fifo())
}

/// Whether the key comes from a pipe, a systemd credential, or a secret that is mounted read-only in memory.
pub fn is_handed_in(path: &Path) -> bool {
    use rustix::fs::{StatVfsMountFlags, statfs, statvfs};
    let credentials = std::env::var_os("CREDENTIALS_DIRECTORY").filter(|it| !it.is_empty());
    is_pipe(path)
        || PIPED.lock().as_ref().is_some_and(|(piped, _)| piped == path)
        || credentials.is_some_and(|folder| path.starts_with(folder))
        || statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY))
            && statfs(path).is_ok_and(|it| it.f_type as u64 == super::mark::TMPFS_MAGIC)
}

/// Never overwrites.
pub fn create_cold(path: &Path) -> anyhow::Result<SecretKey> {
    let seed = rand::random();
    create_with(path, COLD_PREFIX, &seed).map(|()| SecretKey::from_seed(&seed))
}

pub fn read_cold(path: &Path) -> anyhow::Result<SecretKey> {
    let advice = "point --secret at the one `hollowmere cold new` made";
    read_seed(path, COLD_PREFIX, "a cold key", advice).map(|seed| SecretKey::from_seed(&seed))
}

fn create_with(path: &Path, prefix: &str, seed: &[u8; 32]) -> anyhow::Result<()> {
    super::folder::create_secret(path, &format!("{prefix}{}", hex::encode(seed)))
        .with_context(|| format!("cannot create the key file {}", path.display()))
}

fn read_seed(path: &Path, prefix: &str, kind: &str, advice: &str) -> anyhow::Result<[u8; 32]> {
    // Before the read, since whoever fills a pipe may remove it at once.
    let (shown, about) = (path.display(), fs::metadata(path));
    let text = crate::files::read_text(path)
        .with_context(|| format!("cannot read the key file {shown}; {advice}"))?;
    ensure!(!text.is_empty() || !is_pipe(path), "nothing came through the pipe {shown}");
    let mut seed = [0; 32];
    let digits = text.trim().strip_prefix(prefix);
    ensure!(
        digits.is_some_and(|digits| hex::decode_to_slice(digits, &mut seed).is_ok()),
        "{shown} is not {kind}; {advice}"
    );
    ensure!(
        is_private(&about?),
        "other users can reach the key file {shown}; run `chmod 600 {shown}`, or mount it with mode 0440"
    );
    crate::files::secure(path);
    Ok(seed)
}

/// A secret that is handed to a service is read through its group. Such a file is read-only or another
/// user's, which tells it from one that a careless copy has opened to the group.
fn is_private(file: &fs::Metadata) -> bool {
    let is_handed = file.mode() & 0o200 == 0 || file.uid() != rustix::process::geteuid().as_raw();
    file.mode() & if is_handed { 0o037 } else { 0o077 } == 0
}

/// Overwrites the file before it removes it. An SSD or a copy-on-write file system may keep the old bytes.
pub fn erase(path: &Path) -> anyhow::Result<()> {
    let erase = || {
        fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
        let mut file = fs::File::options().write(true).open(path)?;
        file.write_all(&vec![0; file.metadata()?.len() as usize])?;
        file.sync_all()?;
        fs::remove_file(path)
    };
    erase().with_context(|| format!("cannot erase the key file {}", path.display()))
}

/// For a file whose text an error may quote, or whose URLs are called.
pub fn refuse_within(text: &str) -> anyhow::Result<()> {
    ensure!(!text.contains(PREFIX), "this holds a witness's secret key; show it to nobody");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_is_private_never_overwritten_and_never_quoted() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("witness.key");
        let card = create(&path, &[0xab; 32]).unwrap().card("ada");
        assert!(create(&path, &[1; 32]).is_err());
        assert_eq!(read(&path).unwrap().card("ada"), card);

        let refusal = || format!("{:#}", read(&path).err().unwrap());
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(refusal().contains("chmod 600"));
        fs::write(&path, format!("{PREFIX}abababababab!")).unwrap();
        assert!(refusal().contains("is not a witness's key file") && !refusal().contains("abab"));
    }
}
