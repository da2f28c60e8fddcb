//! Other files than segments, which their owners name `FOLDER/FILE` or `FOLDER/FOLDER/FILE`.
//! No such top folder has eight digits.

use super::{Archive, ArchiveError, Stamp, WorldArchive, stamp_of_object};
use crate::folder;
use bytes::Bytes;
use hollowmere_protocol::Hash;
use object_store::{ObjectStoreExt, PutPayload, path::Path};
use std::collections::BTreeMap;
use std::ops::Range;

impl Archive {
    /// Replaces whatever has that name. Succeeds once the bytes were synced, and read back past the cache.
    pub async fn put_file(&self, name: &str, parts: PutPayload) -> Result<Stamp, ArchiveError> {
        let path = Path::from(name);
        self.pool.run(self.uploads.put(&path, parts.clone())).await?;
        self.of_no_world().confirm(&path, &parts).await
    }

    /// Reads past a folder's cache. `None` if it is absent, or has over 1 GiB.
    pub async fn get_file(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        Ok(self.of_no_world().read_back(&name.into()).await?.map(|(_, bytes)| bytes))
    }

    /// Short or empty if the file is absent, or ends too early.
    pub async fn get_file_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Bytes, ArchiveError> {
        self.of_no_world().read_range(&name.into(), range).await
    }

    /// The files in a folder, by their names without the folder's.
    pub async fn list_files(&self, folder: &str) -> Result<BTreeMap<String, Stamp>, ArchiveError> {
        if self.root.is_none() {
            let objects =
                self.pool.run(self.store.list_with_delimiter(Some(&folder.into()))).await?.objects;
            let named = objects
                .iter()
                .filter_map(|it| Some((it.location.filename()?.into(), stamp_of_object(it))));
            return Ok(named.collect());
        }
        let folder = folder.to_owned();
        let list = move |root: &std::path::Path| {
            let inside = root.join(&folder);
            // A name with that sign is of a write that has not ended.
            let is_file = |name: &String| !name.contains('#') && !inside.join(name).is_dir();
            let stamp = |name: String| {
                Some(
                    folder::stamp(root, &format!("{folder}/{name}"))
                        .transpose()?
                        .map(|it| (name, it)),
                )
            };
            folder::names(&inside)?.into_iter().filter(is_file).filter_map(stamp).collect()
        };
        self.of_no_world().in_folder(list).await
    }

    /// The names of the folders in a folder, sorted.
    pub async fn list_folders(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        let mut names: Vec<String> = if self.root.is_some() {
            let folder = folder.to_owned();
            let list = move |root: &std::path::Path| {
                let inside = root.join(folder);
                Ok(folder::names(&inside)?
                    .into_iter()
                    .filter(|it| !inside.join(it).is_file())
                    .collect())
            };
            self.of_no_world().in_folder(list).await?
        } else {
            let folders = self
                .pool
                .run(self.store.list_with_delimiter(Some(&folder.into())))
                .await?
                .common_prefixes;
            folders.iter().filter_map(|path| path.filename().map(String::from)).collect()
        };
        names.sort();
        Ok(names)
    }

    pub async fn delete_file(&self, name: &str) -> Result<(), ArchiveError> {
        self.of_no_world().delete_object(&name.into()).await
    }

    /// Removes a bucket's folder that holds only files.
    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<(), ArchiveError> {
        for name in self.list_files(folder).await?.into_keys() {
            self.delete_file(&format!("{folder}/{name}")).await?;
        }
        Ok(())
    }

    pub(super) fn of_no_world(&self) -> WorldArchive {
        WorldArchive::new(self, Hash::EMPTY)
    }
}
