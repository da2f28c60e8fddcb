//! The runtime refuses a whole file if one bit of its header's padding is set, and with it all that was
//! synced there, even after the damage. Our entries have their own checksums, so we clear the padding.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use super::folder::files_under;

/// Names the layout for which the runtime promises never to change these two offsets.
const MAGIC: &[u8] = b"CWIK";
const PADDING_FROM: usize = 12;
pub const HEADER_BYTES: usize = 4096;

/// For every file under `path`, before the runtime starts. One that cannot be mended counts as lost.
pub fn clear(path: &Path) {
    for file in files_under(path).iter() {
        let _ = clear_in_file(file);
    }
}

fn clear_in_file(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, 0)?;
    if header.starts_with(MAGIC) && header[PADDING_FROM..].iter().any(|&byte| byte != 0) {
        tracing::warn!(file = %path.display(), "a log file's header was damaged, and is mended");
        file.write_all_at(&[0; HEADER_BYTES - PADDING_FROM], PADDING_FROM as u64)?;
        file.sync_data()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Blob, Runner, Storage, WriteOptions, tokio as runtime};

    #[test]
    fn rot_in_a_header_hides_nothing_that_was_synced() {
        let folder = tempfile::tempdir().unwrap();
        let runner =
            || runtime::Runner::new(runtime::Config::new().with_storage_directory(folder.path()));
        let length = || {
            runner().start(|context| async move { Some(context.open("log", b"a").await.ok()?.1) })
        };
        runner().start(|context| async move {
            let (blob, _) = context.open("log", b"a").await.unwrap();
            blob.write_at(0, b"a vote".to_vec(), WriteOptions::SYNC).await.unwrap();
        });
        let file = File::options().write(true).open(folder.path().join("log/61")).unwrap();
        for at in [PADDING_FROM, HEADER_BYTES - 1] {
            file.write_all_at(&[1], at as u64).unwrap();
            assert_eq!(length(), None);
            clear(folder.path());
            assert_eq!(length(), Some(6));
        }
    }
}
