//! A folder as an object store whose whole files are written and read past the page cache.
//!
//! A segment is written once and seldom read again. Through the cache, the kernel would find and clear
//! a page for every 4 KiB, twice with the read back, and would push out the state's pages for them.

use crate::folder;
use crate::pool::Pool;
use crate::segment::SEGMENT_BYTES_MAX;
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions, Result,
    local::LocalFileSystem, path::Path,
};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::{fmt, sync::Arc};

/// Buffers, offsets and lengths are multiples of this. A disk with larger sectors may refuse that.
const BLOCK_BYTES: usize = 4096;
/// Fits in a core's cache.
const WRITE_BYTES: usize = 1 << 20;

/// Among a read's extensions, this asks for the file bit by bit, so that it is never in memory whole.
#[derive(Clone)]
pub(crate) struct InChunks;

#[derive(Clone, Debug)]
pub(crate) struct DirectFolder {
    pub root: Arc<std::path::Path>,
    pub pool: Arc<Pool>,
}

impl DirectFolder {
    /// `work` gets the object's file, and gives `None` if there is none.
    async fn with_file<T: Send + 'static>(
        &self,
        at: &Path,
        work: impl FnOnce(&std::path::Path) -> io::Result<Option<T>> + Send + 'static,
    ) -> Result<T> {
        let name = at.to_string();
        let done = self.pool.in_folder(move |root| work(&root.join(name))).await;
        done.map_err(|error| failure(at, error))?.ok_or_else(|| absence(at))
    }

    /// For the calls that only tools make. It goes by the folder's name, and asks no guard.
    fn by_name(&self) -> Result<LocalFileSystem> {
        Ok(LocalFileSystem::new_with_prefix(&self.root)?.with_fsync(true))
    }
}

#[async_trait::async_trait]
impl ObjectStore for DirectFolder {
    async fn put_opts(&self, at: &Path, parts: PutPayload, how: PutOptions) -> Result<PutResult> {
        if how != PutOptions::default() {
            return self.by_name()?.put_opts(at, parts, how).await;
        }
        let depth = at.parts().count();
        self.with_file(at, move |path| put(path, depth, &parts).map(Some)).await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        let is_whole = !how.head && how.range.is_none();
        let is_in_chunks = how.extensions.get::<InChunks>().is_some();
        let (file, about) = self.with_file(at, open).await?;
        let (length, modified) = (about.len(), about.modified().map_err(|it| failure(at, it))?);
        let meta = ObjectMeta {
            location: at.clone(),
            last_modified: modified.into(),
            size: length,
            e_tag: None,
            version: None,
        };
        how.check_preconditions(&meta)?;
        let range = how.range.map_or(Ok(0..length), |range| range.as_range(length));
        let range = range.map_err(|error| failure(at, io::Error::other(error)))?;
        let payload = match GetResultPayload::File(file, self.root.join(at.as_ref())) {
            GetResultPayload::File(file, _) if is_whole && is_in_chunks => {
                let (file, pool, at) = (Arc::new(file), self.pool.clone(), at.clone());
                let chunks = stream::iter((0..length).step_by(WRITE_BYTES)).then(move |start| {
                    let (file, pool) = (file.clone(), pool.clone());
                    let count = (length - start).min(WRITE_BYTES as u64) as usize;
                    async move { pool.blocking(move || read(&file, count)).await }
                });
                GetResultPayload::Stream(chunks.map_err(move |error| failure(&at, error)).boxed())
            }
            GetResultPayload::File(file, _) if is_whole && length <= SEGMENT_BYTES_MAX => {
                let read = self.pool.blocking(move || read(&file, length as usize)).await;
                let bytes = read.map_err(|error| failure(at, error))?;
                GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed())
            }
            payload => payload,
        };
        let (attributes, extensions) = Default::default();
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.by_name()?.put_multipart_opts(at, how).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.by_name()?.copy_opts(from, to, how).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, how: RenameOptions) -> Result<()> {
        if how != RenameOptions::default() {
            return self.by_name()?.rename_opts(from, to, how).await;
        }
        let (old, new) = (from.to_string(), to.to_string());
        let rename = move |root: &std::path::Path| {
            let Some(()) = if_found(fs::rename(root.join(old), root.join(&new)))? else {
                return Ok(None);
            };
            let folder = new.rsplit_once('/').map_or("", |(folder, _)| folder);
            folder::sync(root, folder).map(Some)
        };
        let renamed = self.pool.in_folder(rename).await;
        renamed.map_err(|error| failure(from, error))?.ok_or_else(|| absence(from))
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delete = move |at: Path| {
            let store = store.clone();
            async move {
                store.with_file(&at, |path| if_found(fs::remove_file(path))).await.map(|()| at)
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        match self.by_name() {
            Ok(store) => store.list(prefix),
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.by_name()?.list_with_delimiter(prefix).await
    }
}

impl fmt::Display for DirectFolder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

fn failure(at: &Path, error: io::Error) -> object_store::Error {
    object_store::Error::Generic { store: "folder", source: format!("{at}: {error}").into() }
}

fn absence(at: &Path) -> object_store::Error {
    let source = io::Error::from(ErrorKind::NotFound).into();
    object_store::Error::NotFound { path: at.to_string(), source }
}

/// A file in a folder's place is an error here, and no absence.
fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn open(path: &std::path::Path) -> io::Result<Option<(File, fs::Metadata)>> {
    let Some(file) = if_found(File::open(path))? else { return Ok(None) };
    let about = file.metadata()?;
    Ok((!about.is_dir()).then_some((file, about)))
}

/// The file appears whole or not at all, and is durable with its name once this succeeds. It lies so
/// many folders deep, with the archive's own.
fn put(path: &std::path::Path, depth: usize, parts: &PutPayload) -> io::Result<()> {
    fs::create_dir_all(path.parent().expect("an object lies in a folder"))?;
    let (file, draft) = new_draft(path)?;
    let renamed = write(file, parts).and_then(|()| fs::rename(&draft, path));
    renamed.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    path.ancestors().skip(1).take(depth).try_for_each(|folder| File::open(folder)?.sync_all())
}

/// `NAME#1`, or the next free number. The store lists no such name.
fn new_draft(path: &std::path::Path) -> io::Result<(File, PathBuf)> {
    let mut number = 1;
    loop {
        let mut draft = path.as_os_str().to_owned();
        draft.push(format!("#{number}"));
        match File::create_new(&draft) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
            file => return Ok((file?, draft.into())),
        }
    }
}

fn write(file: File, parts: &PutPayload) -> io::Result<()> {
    bypass_cache(&file, true);
    let write_at = |bytes: &[u8], offset| or_cached(&file, || file.write_all_at(bytes, offset));
    let length = parts.content_length();
    let room = length.next_multiple_of(BLOCK_BYTES).min(WRITE_BYTES);
    let (mut memory, start) = aligned(room);
    let (buffer, mut filled, mut offset) = (&mut memory[start..start + room], 0, 0);
    for mut part in parts.iter().map(|part| &part[..]) {
        while !part.is_empty() {
            filled += part.read(&mut buffer[filled..])?;
            if filled == room {
                write_at(buffer, offset)?;
                (filled, offset) = (0, offset + room as u64);
            }
        }
    }
    write_at(&buffer[..filled.next_multiple_of(BLOCK_BYTES)], offset)?;
    file.set_len(length as u64)?;
    file.sync_all()
}

/// Short if the file has shrunk.
fn read(file: &File, length: usize) -> io::Result<Bytes> {
    bypass_cache(file, true);
    let room = length.next_multiple_of(BLOCK_BYTES);
    let ((mut memory, start), mut filled) = (aligned(room), 0);
    while filled < length {
        match or_cached(file, || Read::read(&mut &*file, &mut memory[start + filled..start + room]))
        {
            Ok(0) => break,
            Ok(count) => filled += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Bytes::from(memory).slice(start..start + filled.min(length)))
}

/// Memory, and the place in it where `length` bytes start on a block's boundary.
fn aligned(length: usize) -> (Vec<u8>, usize) {
    let memory = vec![0; length + BLOCK_BYTES];
    let start = memory.as_ptr().align_offset(BLOCK_BYTES);
    (memory, start)
}

/// Only advice: where the file system refuses it, the same calls go through the cache.
fn bypass_cache(_file: &File, _is_bypassed: bool) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{OFlags, fcntl_setfl};
        let _ = fcntl_setfl(_file, if _is_bypassed { OFlags::DIRECT } else { OFlags::empty() });
    }
}

/// A file system may take the advice, and then refuse a call that does not fit its sectors.
fn or_cached<T>(file: &File, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    match call() {
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            bypass_cache(file, false);
            call()
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_length_has_just_its_bytes_however_they_are_cut_into_parts() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("chapter/segment");
        for length in [0, 1, BLOCK_BYTES, BLOCK_BYTES + 1, WRITE_BYTES, 2 * WRITE_BYTES + 5, 7] {
            let bytes = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
            for part_bytes in [1_000, WRITE_BYTES + 1] {
                let parts = bytes.chunks(part_bytes).map(|part| bytes.slice_ref(part));
                put(&path, 2, &parts.collect()).unwrap();
                assert!(fs::read(&path).unwrap() == bytes);
                assert!(read(&File::open(&path).unwrap(), length).unwrap() == bytes);
            }
        }
        assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
    }
}
