//! Copies of findings in the log folder, for when the state folder refuses or damages them.

use commonware_runtime::Error;
use hollowmere_host::{
    Runtime,
    files::{Folder, Partition},
};

/// Each is one file, which holds a report's name and text.
#[derive(Clone, Copy)]
pub enum Spare {
    UnwrittenUnstable = 0,
    UnwrittenSplitVote = 1,
    /// Stays, since no later start could tell from a damaged note whether it still matters.
    LastSplitVote = 2,
}

fn folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("spares"), name: "findings".into() }
}

impl Spare {
    pub const UNWRITTEN: [Self; 2] = [Self::UnwrittenUnstable, Self::UnwrittenSplitVote];

    async fn exists(self, context: &impl Runtime) -> Result<bool, Error> {
        Ok(folder(context).list().await?.contains(&(self as u64)))
    }

    pub async fn write(self, context: &impl Runtime, name: &str, text: &str) -> Result<(), Error> {
        self.remove(context).await?;
        let bytes = serde_json::json!([name, text]).to_string().into_bytes();
        folder(context).open(self as u64).await?.0.write_and_sync(0, bytes).await
    }

    /// `None` also if its writing was cut short.
    pub async fn read(self, context: &impl Runtime) -> Result<Option<(String, String)>, Error> {
        if !self.exists(context).await? {
            return Ok(None);
        }
        let (file, length) = folder(context).open(self as u64).await?;
        Ok(serde_json::from_slice(&file.read(0, length as usize).await?).ok())
    }

    pub async fn remove(self, context: &impl Runtime) -> Result<(), Error> {
        if self.exists(context).await? { folder(context).remove(self as u64).await } else { Ok(()) }
    }
}
