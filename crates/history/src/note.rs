//! Small values that history keeps beside its log, each in a file that is written over.
//!
//! A note may be lost or damaged, so each has a safe meaning when it is absent.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::Error;
use hollowmere_host::files::Folder;
use hollowmere_protocol::{Domain, Hash, decode, decode_first, encode};

const NOTE: Domain = Domain::named("hollowmere/note");

/// The file's number. File 0 holds the [proofs](crate::survey).
#[derive(Clone, Copy)]
pub(crate) enum Note {
    Seams = 1,
    Reach = 2,
    Scrub = 3,
    FragmentScrub = 4,
    Damage = 5,
}

impl Note {
    /// `None` if the note is absent or damaged.
    pub async fn load<T: BorshDeserializeBounded>(
        self,
        folder: &dyn Folder,
    ) -> Result<Option<T>, Error> {
        if !self.exists(folder).await? {
            return Ok(None);
        }
        let (file, length) = folder.open(self as u64).await?;
        let bytes = file.read(0, length as usize).await?;
        let stored = decode_first::<(Hash, Bytes)>(&mut &bytes[..]).ok();
        let sound = stored.filter(|(checksum, value)| NOTE.hash(value) == *checksum);
        Ok(sound.and_then(|(_, value)| decode(&value).ok()))
    }

    async fn exists(self, folder: &dyn Folder) -> Result<bool, Error> {
        Ok(folder.list().await?.contains(&(self as u64)))
    }

    pub async fn remove(self, folder: &dyn Folder) -> Result<(), Error> {
        if self.exists(folder).await? { folder.remove(self as u64).await } else { Ok(()) }
    }

    pub async fn save(self, folder: &dyn Folder, value: impl BorshSerialize) -> Result<(), Error> {
        let value = encode(&value);
        let (file, _) = folder.open(self as u64).await?;
        file.write_and_sync(0, encode(&(NOTE.hash(&value), value))).await
    }
}
