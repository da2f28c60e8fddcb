//! Finds handles, friends, mute lists and letters, each from a proof. To change them, send the verbs from
//! [`Verb::ClaimHandle`] on, and ask [`Verb::refusal`] what a failure means.

use crate::{Bot, Error, next_tick};
use hollowmere_client::Name;
use hollowmere_letters as letters;
use hollowmere_protocol::{EntityId, Founding, account::Account, keys::PublicKey};
use hollowmere_rules::{
    Citizen, Params, Record, Verb,
    social::{Lists, Mailbox, to_handle},
};
use std::collections::BTreeSet;

/// A citizen who has not acted for this long is resting, and nobody sees it.
const ABOUT_TICKS: u64 = 300;
/// The most pages that a stream can name.
const NAMES_AT_ONCE: usize = 16;

/// A citizen who has a handle.
#[derive(Clone, Debug)]
pub struct Member {
    pub id: EntityId,
    pub handle: String,
    /// The tick as of which this is proved.
    pub tick: u64,
    /// Whether it has acted in the last three minutes.
    pub is_about: bool,
    pub record: Citizen,
    readers: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter {
    pub from: EntityId,
    pub tick: u32,
    /// `None` if none of the keys opens it. It is a stranger's text: never treat it as markup.
    pub text: Option<String>,
}

impl Member {
    fn of_record(id: EntityId, tick: u64, bytes: &[u8]) -> Option<Self> {
        let (record, account) = (Citizen::decode(bytes)?, Account::of_record(bytes)?);
        let (handle, readers) = (record.handle()?.into(), letters::readers(&account));
        let is_about = tick.saturating_sub(account.allowance.at.0) < ABOUT_TICKS;
        Some(Self { id, handle, tick, is_about, record, readers })
    }

    /// The verb that sends it this text. Only the owners' keys that it had in [`Self::tick`] can read that.
    pub fn letter(
        &self,
        world: &Founding,
        from: EntityId,
        text: &str,
    ) -> Result<Verb, letters::Error> {
        let address = letters::Address { world: world.id(), from, to: self.id };
        Ok(Verb::Letter { to: self.id, sealed: letters::seal(address, &self.readers, text)? })
    }
}

/// Whatever can prove records and pages, such as a [`Bot`].
#[expect(async_fn_in_trait, reason = "each implementation's own futures are `Send` if it is")]
pub trait Social {
    type Error;

    fn founding(&self) -> &Founding;

    /// A tick and the bytes for each of at most 16 names, in their order. A vacant id has no bytes.
    async fn prove(&mut self, names: &[Name]) -> Result<Vec<(u64, Vec<u8>)>, Self::Error>;

    /// The citizen with exactly this handle, which may be typed as `@Ada`.
    async fn find(&mut self, handle: &str) -> Result<Option<Member>, Self::Error> {
        let directory = Params(self.founding().world).directory();
        let Some((handle, directory)) = to_handle(handle).zip(directory) else { return Ok(None) };
        let proved = self.prove(&[Name::entity(directory.id_of(&handle))]).await?;
        let Some(Record::Handles(handles)) = Record::decode(&proved[0].1) else { return Ok(None) };
        let holders = self.members(handles.holder(&handle).as_slice()).await?;
        Ok(holders.into_iter().find(|member| member.handle == handle))
    }

    /// Those of these citizens who have a handle.
    async fn members(&mut self, ids: &[EntityId]) -> Result<Vec<Member>, Self::Error> {
        let mut members = Vec::new();
        for ids in ids.chunks(NAMES_AT_ONCE) {
            let proved =
                self.prove(&Vec::from_iter(ids.iter().map(|&id| Name::entity(id)))).await?;
            let member =
                |(&id, (tick, record)): (_, (_, Vec<_>))| Member::of_record(id, tick, &record);
            members.extend(ids.iter().zip(proved).filter_map(member));
        }
        Ok(members)
    }

    async fn lists(&mut self, member: &Member) -> Result<Lists, Self::Error> {
        let page = Params(self.founding().world).member(member.id).lists_page();
        let proved = self.prove(&[Name { entity: member.id, page: Some(page) }]).await?;
        Ok(Lists::decode(&proved[0].1).unwrap_or_default())
    }

    /// All of its mailboxes as one.
    async fn mailbox(&mut self, member: &Member) -> Result<Mailbox, Self::Error> {
        let pages = Params(self.founding().world).member(member.id).mailbox_pages();
        let names = Vec::from_iter(pages.map(|page| Name { entity: member.id, page: Some(page) }));
        let mut all = Mailbox::default();
        for one in self.prove(&names).await?.iter().filter_map(|(_, page)| Mailbox::decode(page)) {
            all.friends.extend(one.friends);
            all.letters.extend(one.letters);
        }
        all.friends.sort();
        all.letters.sort_by_key(|letter| letter.tick);
        Ok(all)
    }

    async fn friends(&mut self, member: &Member) -> Result<Vec<Member>, Self::Error> {
        let ids = self.mailbox(member).await?.friends;
        self.members(&ids).await
    }

    /// Its letters, oldest first, opened with these keys. Give every owner's key that it has had.
    async fn letters(
        &mut self,
        member: &Member,
        secrets: &[[u8; 32]],
    ) -> Result<Vec<Letter>, Self::Error> {
        let (world, to) = (self.founding().id(), member.id);
        let open = |hollowmere_rules::social::Letter { from, tick, sealed }| {
            let address = letters::Address { world, from, to };
            let text = secrets.iter().find_map(|secret| letters::open(address, secret, &sealed));
            Letter { from, tick, text }
        };
        Ok(self.mailbox(member).await?.letters.into_iter().map(open).collect())
    }

    /// Whose text it does not want to see. Another's list hides none of its friends.
    async fn hidden(&mut self, member: &Member) -> Result<BTreeSet<EntityId>, Self::Error> {
        let (own, mut hidden) = (self.lists(member).await?, BTreeSet::new());
        for keeper in self.members(&own.subscriptions).await? {
            hidden.extend(self.lists(&keeper).await?.muted);
        }
        if !hidden.is_empty() {
            let friends = self.mailbox(member).await?.friends;
            hidden.retain(|id| !friends.contains(id));
        }
        hidden.extend(own.muted);
        hidden.remove(&member.id);
        Ok(hidden)
    }
}

/// Each question takes a tick or two, during which the stream proves no other names.
impl Social for Bot {
    type Error = Error;

    fn founding(&self) -> &Founding {
        self.player.client().founding()
    }

    async fn prove(&mut self, names: &[Name]) -> Result<Vec<(u64, Vec<u8>)>, Error> {
        let before = self.player.client().names().to_vec();
        self.player.name(names.iter().copied())?;
        let proved = loop {
            next_tick(&mut self.player).await?;
            let Some(seen) = self.player.client().seen() else { continue };
            let value = |name| {
                Some((seen.tick().0, seen.named.get(name)?.as_deref().unwrap_or_default().to_vec()))
            };
            if let Some(proved) = names.iter().map(value).collect() {
                break proved;
            }
        };
        self.player.name(before)?;
        self.read_record().await?;
        Ok(proved)
    }
}
