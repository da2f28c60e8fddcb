//! The files of coded chapters in one archive, and which of them are known to be sound.
//!
//! A name proves nothing, since the file may be half a copy. So a file counts for a pledge only while
//! it has the stamp under which it was written here, or checked.

use super::{
    code::{Layout, Manifest},
    plan::Stock,
};
use crate::archive::{Archive, ArchiveError, Stamp, WorldArchive};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_protocol::{
    Domain, Hash, Tick, decode, encode,
    keys::PublicKey,
    pledge::{Code, Head, Terms},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
    sync::Arc,
};

const FOLDER: &str = "fragments";
const MAGIC: &[u8; 8] = b"HMSHARE1";
const CHECKSUM: Domain = Domain::named("hollowmere/shared-file");

/// A file in a chapter's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Manifest(Code),
    Certificates,
    /// The part of a fragment that is made of the pack with this first tick.
    Fragment(Code, u16, Tick),
}

impl Name {
    pub fn of(layout: &Layout, number: u16) -> Self {
        Self::Fragment(layout.code, number, layout.pack.first)
    }

    fn text(self, world: &Hash) -> String {
        match self {
            Self::Manifest(Code(code)) => format!("{code}.{world:.8}.manifest"),
            Self::Certificates => format!("all.{world:.8}.certificates"),
            Self::Fragment(Code(code), number, pack) => {
                format!("{code}-{number}-{pack:012}.{world:.8}.fragment")
            }
        }
    }

    fn parse(text: &str, world: &Hash) -> Option<Self> {
        let name = match Vec::from_iter(text.split_once('.')?.0.split('-'))[..] {
            ["all"] => Self::Certificates,
            [code] => Self::Manifest(Code(code.parse().ok()?)),
            [code, number, pack] => {
                Self::Fragment(Code(code.parse().ok()?), number.parse().ok()?, pack.parse().ok()?)
            }
            _ => return None,
        };
        (name.text(world) == text).then_some(name)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Health {
    Unchecked,
    Sound,
    Damaged,
}

#[derive(Default)]
struct Chapter {
    files: BTreeMap<Name, (Stamp, Health)>,
    /// With their hashes.
    manifests: BTreeMap<Code, (Hash, Arc<Manifest>)>,
}

impl Chapter {
    fn is_sound(&self, name: Name) -> bool {
        self.files.get(&name).is_some_and(|&(_, health)| health == Health::Sound)
    }
}

/// A chapter is named by its first tick.
pub(crate) struct Shelf {
    archive: Archive,
    world: Hash,
    /// `None` until the folders were first listed.
    folders: Mutex<Option<BTreeSet<Tick>>>,
    /// Those that were listed.
    chapters: Mutex<BTreeMap<Tick, Chapter>>,
    /// Held while a folder is listed or changed, so that no listing undoes a change.
    editing: tokio::sync::Mutex<()>,
    /// The last one since [`Self::list_all`] began.
    error: Mutex<Option<String>>,
}

impl Shelf {
    pub fn new(archive: Archive, world: Hash) -> Self {
        let (folders, chapters, editing, error) = Default::default();
        Self { archive, world, folders, chapters, editing, error }
    }

    pub fn error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    /// Every call of the archive goes through this, so that no error is forgotten before a deletion.
    fn noted<T>(&self, result: Result<T, ArchiveError>) -> Option<T> {
        result.map_err(|error| self.note_error(error.to_string())).ok()
    }

    pub fn note_error(&self, error: String) {
        if self.error.lock().replace(error.clone()).is_none() {
            tracing::warn!(error, "shared history has met an error, and deletes nothing meanwhile");
        }
    }

    fn folder(chapter: Tick) -> String {
        format!("{FOLDER}/{chapter:012}")
    }

    fn path(&self, chapter: Tick, name: Name) -> String {
        format!("{}/{}", Self::folder(chapter), name.text(&self.world))
    }

    fn stamps_path(&self, chapter: Tick) -> String {
        format!("{}/sound.{:.8}.note", Self::folder(chapter), self.world)
    }

    fn note_path(&self, name: &str) -> String {
        format!("{FOLDER}/{name}.{:.8}.note", self.world)
    }

    /// `None` after an error, and `Some(None)` if the note is absent or damaged.
    async fn note<T: BorshDeserializeBounded>(&self, path: String) -> Option<Option<T>> {
        let bytes = self.noted(self.archive.get_file(&path).await)?;
        Some(bytes.and_then(unseal).and_then(|it| decode(&it).ok()))
    }

    async fn put_note(&self, path: String, value: impl BorshSerialize) -> Option<()> {
        let bytes = seal(&encode(&value));
        self.noted(self.archive.put_file(&path, bytes.into()).await).map(drop)
    }

    /// The tick before which this node has given up whole copies. `None` after an error.
    pub async fn whole_from(&self) -> Option<Option<Tick>> {
        self.note(self.note_path("whole-from")).await
    }

    pub async fn put_whole_from(&self, tick: Tick) -> Option<()> {
        self.put_note(self.note_path("whole-from"), tick).await
    }

    /// An archive stays a full one until its operator removes the note, so that a lost setting deletes
    /// nothing. Only another key's note in an archive that this key owns was surely copied in, and does
    /// not count. `None` after an error.
    pub async fn is_full_archive(&self, own: PublicKey) -> Option<bool> {
        let note = self.noted(self.archive.get_file(&self.note_path("full-archive")).await)?;
        let Some(note) = note else { return Some(false) };
        let writer = unseal(note).and_then(|it| decode::<PublicKey>(&it).ok());
        Some(writer.is_none_or(|it| it == own) || self.owner().await? != Some(own))
    }

    pub async fn note_full_archive(&self, own: PublicKey) -> Option<()> {
        match self.note::<PublicKey>(self.note_path("full-archive")).await {
            Some(Some(writer)) if writer == own => Some(()),
            _ => self.put_note(self.note_path("full-archive"), own).await,
        }
    }

    /// The witness that pledges these fragments. `None` after an error.
    pub async fn owner(&self) -> Option<Option<PublicKey>> {
        self.note(self.note_path("owner")).await
    }

    /// Whoever takes over a full archive keeps it full.
    pub async fn put_owner(&self, key: PublicKey) -> Option<()> {
        if self.is_full_archive(key).await? {
            self.note_full_archive(key).await?;
        }
        self.put_note(self.note_path("owner"), key).await
    }

    /// For the seat alone, since a reader of archives changes nothing. What cannot be removed does no harm.
    pub async fn sweep_drafts(&self, chapter: Tick) {
        let archive = WorldArchive::new(&self.archive, self.world);
        let _ = archive.sweep_folders(vec![Self::folder(chapter)]).await;
    }

    /// Lists every folder anew. What lies in a folder that cannot be listed is not held.
    pub async fn list_all(&self) {
        *self.error.lock() = None;
        let folders = self.list_folders().await.unwrap_or_default();
        let known = Vec::from_iter(self.chapters.lock().keys().copied());
        for chapter in BTreeSet::from_iter(folders.into_iter().chain(known)) {
            if self.list(chapter).await.is_none() {
                self.chapters.lock().remove(&chapter);
            }
        }
    }

    async fn list_folders(&self) -> Option<BTreeSet<Tick>> {
        let _editing = self.editing.lock().await;
        let names = self.noted(self.archive.list_folders(FOLDER).await)?;
        let tick = |name: String| name.parse().ok().filter(|it: &Tick| format!("{it:012}") == name);
        Some(self.folders.lock().insert(names.into_iter().filter_map(tick).collect()).clone())
    }

    async fn list(&self, chapter: Tick) -> Option<()> {
        let _editing = self.editing.lock().await;
        let listing = self.noted(self.archive.list_files(&Self::folder(chapter)).await)?;
        let old =
            self.chapters.lock().get(&chapter).map(|it| (it.files.clone(), it.manifests.clone()));
        let mut sound = Vec::<Stamp>::new();
        if old.is_none() {
            sound = self.note(self.stamps_path(chapter)).await.flatten().unwrap_or(sound);
        }
        let ((old_files, mut old_manifests), mut new) =
            (old.unwrap_or_default(), Chapter::default());
        for (text, stamp) in listing {
            let Some(name) = Name::parse(&text, &self.world) else { continue };
            let unchanged = old_files.get(&name).filter(|old| old.0 == stamp).map(|old| old.1);
            let noted = if sound.contains(&stamp) { Health::Sound } else { Health::Unchecked };
            let mut health = unchanged.unwrap_or(noted);
            if let Name::Manifest(code) = name {
                let manifest = match old_manifests.remove(&code).filter(|_| unchanged.is_some()) {
                    None => {
                        self.read_manifest(chapter, code).await.map(|it| (it.hash(), it.into()))
                    }
                    known => known,
                };
                health = match (manifest.is_some(), health) {
                    (false, _) => Health::Damaged,
                    (true, Health::Sound) => Health::Sound,
                    (true, _) => Health::Unchecked,
                };
                new.manifests.extend(manifest.map(|manifest| (code, manifest)));
            }
            new.files.insert(name, (stamp, health));
        }
        self.chapters.lock().insert(chapter, new);
        Some(())
    }

    pub async fn read_manifest(&self, chapter: Tick, code: Code) -> Option<Manifest> {
        let manifest = Manifest::decode(&self.read(chapter, Name::Manifest(code)).await?)?;
        ((manifest.world, manifest.code, manifest.first()) == (self.world, code, chapter))
            .then_some(manifest)
    }

    /// The manifests of the chapter that holds this tick, which is listed first if need be.
    pub async fn manifests_at(&self, tick: Tick) -> Vec<Arc<Manifest>> {
        let mut manifests = self.last_manifests_by(tick).await.unwrap_or_default();
        manifests.retain(|manifest| manifest.last() >= tick);
        manifests
    }

    /// `None` after an error.
    pub async fn has_manifest_for(&self, tick: Tick) -> Option<bool> {
        self.last_chapter_by(tick).await?;
        self.has_listed_manifest_for(tick)
    }

    /// The same without a read. `None` if it takes one.
    pub fn has_listed_manifest_for(&self, tick: Tick) -> Option<bool> {
        let chapter = self.folders.lock().as_ref()?.range(..=tick).next_back().copied();
        let Some(chapter) = chapter else { return Some(false) };
        let chapters = self.chapters.lock();
        Some(chapters.get(&chapter)?.manifests.values().any(|(_, it)| it.last() >= tick))
    }

    /// Those of the last chapter that starts no later than this tick.
    pub async fn last_manifests_by(&self, tick: Tick) -> Option<Vec<Arc<Manifest>>> {
        let chapter = self.last_chapter_by(tick).await??;
        let chapters = self.chapters.lock();
        Some(chapters.get(&chapter)?.manifests.values().map(|it| it.1.clone()).collect())
    }

    /// Lists that chapter if need be. `None` after an error.
    async fn last_chapter_by(&self, tick: Tick) -> Option<Option<Tick>> {
        if self.folders.lock().is_none() {
            self.list_folders().await?;
        }
        let chapter = self.folders.lock().as_ref()?.range(..=tick).next_back().copied();
        if let Some(chapter) = chapter.filter(|it| !self.chapters.lock().contains_key(it)) {
            self.list(chapter).await?;
        }
        Some(chapter)
    }

    pub fn manifest(&self, chapter: Tick, code: Code) -> Option<(Hash, Arc<Manifest>)> {
        self.chapters.lock().get(&chapter)?.manifests.get(&code).cloned()
    }

    /// The newest manifest of each code, among the chapters before `end`.
    pub fn heads(&self, terms: Terms, end: u32) -> BTreeMap<Code, Head> {
        let mut heads = BTreeMap::new();
        for (&first, chapter) in self.chapters.lock().range(..terms.first_tick(end)) {
            for (&code, &(manifest, _)) in &chapter.manifests {
                heads.insert(code, Head { code, chapter: terms.chapter_of(first), manifest });
            }
        }
        heads
    }

    /// Follows the chain back from `head`, and names the first manifest on the way that is not here.
    pub fn first_unknown(&self, mut head: Head, terms: Terms) -> Option<Head> {
        loop {
            match self.manifest(terms.first_tick(head.chapter), head.code) {
                Some((hash, manifest)) if hash == head.manifest => {
                    (head.chapter, head.manifest) =
                        (head.chapter.checked_sub(1)?, manifest.previous);
                }
                _ => return Some(head),
            }
        }
    }

    pub fn stock(&self, terms: Terms) -> Stock {
        self.stock_in(terms, ..)
    }

    /// That of one chapter, after a new listing. `None` after an error.
    pub async fn stock_anew(&self, terms: Terms, chapter: Tick) -> Option<Stock> {
        self.list(chapter).await?;
        Some(self.stock_in(terms, chapter..=chapter))
    }

    fn stock_in(&self, terms: Terms, chapters: impl RangeBounds<Tick>) -> Stock {
        let mut stock = Stock::new();
        for (&first, chapter) in self.chapters.lock().range(chapters) {
            for name in chapter.files.keys().filter(|_| chapter.is_sound(Name::Certificates)) {
                if let &Name::Fragment(code, number, pack) = name
                    && pack == first
                    && first == terms.first_tick(terms.chapter_of(first))
                    && chapter.is_sound(Name::Manifest(code))
                    && let Some((_, manifest)) = chapter.manifests.get(&code)
                    && manifest.layouts().all(|layout| chapter.is_sound(Name::of(&layout, number)))
                {
                    stock.insert((terms.chapter_of(first), code, number));
                }
            }
        }
        stock
    }

    pub fn health(&self, chapter: Tick, name: Name) -> Option<Health> {
        Some(self.chapters.lock().get(&chapter)?.files.get(&name)?.1)
    }

    pub fn chapters(&self) -> Vec<Tick> {
        self.chapters.lock().keys().copied().collect()
    }

    pub fn files(&self, chapter: Tick) -> Vec<(Name, Stamp, Health)> {
        let chapters = self.chapters.lock();
        let files = chapters.get(&chapter).into_iter().flat_map(|chapter| &chapter.files);
        files.map(|(&name, &(stamp, health))| (name, stamp, health)).collect()
    }

    /// Past the page cache. `None` if it is absent, cannot be read, or fails its checksum.
    pub async fn read(&self, chapter: Tick, name: Name) -> Option<Bytes> {
        let bytes = self.noted(self.archive.get_file(&self.path(chapter, name)).await)??;
        if matches!(name, Name::Fragment(..)) { Some(bytes) } else { unseal(bytes) }
    }

    pub async fn read_range(&self, chapter: Tick, name: Name, range: Range<u64>) -> Option<Bytes> {
        self.noted(self.archive.get_file_range(&self.path(chapter, name), range).await)
    }

    /// A read has failed or given wrong bytes, so the file does not count until it is checked again.
    pub fn doubt(&self, chapter: Tick, name: Name) {
        let chapters = &mut *self.chapters.lock();
        if let Some((_, health)) = chapters.get_mut(&chapter).and_then(|it| it.files.get_mut(&name))
            && *health == Health::Sound
        {
            *health = Health::Unchecked;
        }
    }

    /// The file with this stamp has failed its check. It stays, since its other blocks may be needed.
    pub async fn condemn(&self, chapter: Tick, name: Name, stamp: Stamp) {
        let _editing = self.editing.lock().await;
        match self.chapters.lock().get_mut(&chapter).and_then(|it| it.files.get_mut(&name)) {
            Some(file) if file.0 == stamp && file.1 != Health::Damaged => file.1 = Health::Damaged,
            _ => return,
        }
        let file = self.path(chapter, name);
        tracing::warn!(file, "a file of shared history is damaged or gone; repairing it");
        self.save_stamps(chapter).await;
    }

    pub async fn put(&self, chapter: Tick, name: Name, bytes: Bytes) -> Option<()> {
        let manifest = matches!(name, Name::Manifest(_))
            .then(|| Manifest::decode(&bytes).expect("it was made or checked here"));
        let bytes = if matches!(name, Name::Fragment(..)) { bytes } else { seal(&bytes).into() };
        let put = self.archive.put_file(&self.path(chapter, name), bytes.into()).await;
        let _editing = self.editing.lock().await;
        self.doubt(chapter, name);
        let stamp = self.noted(put)?;
        self.folders.lock().iter_mut().for_each(|folders| _ = folders.insert(chapter));
        {
            let mut chapters = self.chapters.lock();
            let Chapter { files, manifests } = chapters.entry(chapter).or_default();
            files.insert(name, (stamp, Health::Sound));
            manifests.extend(manifest.map(|it| (it.code, (it.hash(), Arc::new(it)))));
        }
        self.save_stamps(chapter).await
    }

    /// Only for a file that a [`verdict`](super::rules::verdict) has let go.
    pub async fn delete(&self, chapter: Tick, name: Name) -> Option<()> {
        let _editing = self.editing.lock().await;
        self.chapters.lock().get_mut(&chapter)?.files.remove(&name);
        self.noted(self.archive.delete_file(&self.path(chapter, name)).await)
    }

    async fn save_stamps(&self, chapter: Tick) -> Option<()> {
        let sound = self.files(chapter).into_iter().filter(|file| file.2 == Health::Sound);
        let stamps = Vec::from_iter(sound.map(|file| file.1));
        self.put_note(self.stamps_path(chapter), stamps).await
    }
}

fn seal(body: &[u8]) -> Vec<u8> {
    [MAGIC, &CHECKSUM.hash(body).0[..], body].concat()
}

fn unseal(file: Bytes) -> Option<Bytes> {
    let (checksum, body) = file.strip_prefix(MAGIC)?.split_first_chunk()?;
    (CHECKSUM.hash(body).0 == *checksum).then(|| file.slice_ref(body))
}
