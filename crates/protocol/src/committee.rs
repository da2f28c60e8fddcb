//! Who the witnesses are. Every tick has exactly one committee, and only its keys count for that tick.
//!
//! The number of seats, and so the quorum, is the same in every committee of a world.

use crate::{
    Card, Domain, Epoch, FoundingError, FoundingRecord, Handover, HandoverError, Hash, SeatChange,
    Signers, Tick, WitnessId,
    keys::{BlsSignature, Namespace, ProvenKey, PublicKey},
};
use commonware_cryptography::ed25519;
use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, OnceLock},
};

/// The witnesses of one epoch, whose keys were checked.
pub struct Committee {
    id: Hash,
    epoch: Epoch,
    tick_work: u32,
    cards: Vec<Card>,
    bls_keys: Vec<ProvenKey>,
    leaders: Vec<WitnessId>,
    /// `None` for the founders.
    origin: Option<(SeatChange, Handover)>,
    /// Shared with this committee's [reopened](Self::reopened) copies.
    next: Arc<OnceLock<Arc<Committee>>>,
    generation: Option<Generation>,
}

/// Ordering that operators have begun anew within an epoch. Only witnesses know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generation {
    /// The hash of the statement that began it.
    pub id: Hash,
    /// The last tick before it.
    pub base: Tick,
}

fn proven_key(card: &Card) -> Result<ProvenKey, FoundingError> {
    let proven = card.ed25519.for_commonware().and(ProvenKey::new(&card.bls, &card.possession));
    proven.ok_or_else(|| FoundingError::RogueKey(card.name.clone()))
}

impl Committee {
    pub(crate) fn of_founders(world: Hash, record: &FoundingRecord) -> Result<Self, FoundingError> {
        let (cards, leaders) = (record.witnesses.clone(), record.leaders.clone());
        let named: BTreeSet<_> = leaders.iter().copied().collect();
        if leaders.len() != cards.len() || !named.into_iter().eq(0..cards.len() as WitnessId) {
            return Err(FoundingError::Leaders);
        }
        let mut seen = BTreeSet::new();
        let mut bls_keys = Vec::new();
        for card in &cards {
            if !seen.insert(&card.ed25519.0[..]) || !seen.insert(&card.bls.0[..]) {
                return Err(FoundingError::DuplicateKey(card.name.clone()));
            }
            bls_keys.push(proven_key(card)?);
        }
        Ok(Self {
            id: world,
            epoch: Epoch(0),
            tick_work: record.tick_work,
            cards,
            bls_keys,
            leaders,
            origin: None,
            next: Arc::default(),
            generation: None,
        })
    }

    /// A copy that does not know what comes after it.
    fn without_next(&self) -> Self {
        Self {
            cards: self.cards.clone(),
            bls_keys: self.bls_keys.clone(),
            leaders: self.leaders.clone(),
            origin: self.origin.clone(),
            next: Arc::default(),
            ..*self
        }
    }

    /// For a hand-over that this committee has certified. Returns whether it is news.
    pub(crate) fn extend(
        &self,
        change: SeatChange,
        handover: Handover,
    ) -> Result<bool, HandoverError> {
        let (mut next, seat) = (self.without_next(), usize::from(change.seat));
        let is_twice = self.cards.iter().any(|card| card.ed25519 == change.card.ed25519);
        if seat >= self.size() || is_twice {
            return Err(HandoverError::Invalid);
        }
        next.bls_keys[seat] = proven_key(&change.card).map_err(|_| HandoverError::Invalid)?;
        next.cards[seat] = change.card.clone();
        next.id = Domain::named("hollowmere/committee").hash_encoded(&(self.id, &change));
        next.epoch = change.epoch;
        next.tick_work = change.tick_work;
        next.origin = Some((change.clone(), handover));
        let is_news = self.next.set(Arc::new(next)).is_ok();
        let is_same = self.next().and_then(|next| next.change()) == Some(&change);
        if is_same { Ok(is_news) } else { Err(HandoverError::TwoChains(change.epoch)) }
    }

    /// The world id for the founders. For a later committee, a hash of all that led to it.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// The same committee, as it orders ticks in this generation. Nothing that a client verifies differs.
    pub fn reopened(&self, generation: Generation) -> Self {
        Self { next: self.next.clone(), generation: Some(generation), ..self.without_next() }
    }

    /// `None` for the ordering that the epoch began with.
    pub fn generation(&self) -> Option<Generation> {
        self.generation
    }

    /// Names this committee in its generation.
    pub fn ordering_id(&self) -> Hash {
        self.generation.map_or(self.id, |generation| generation.id)
    }

    /// Like [`Self::namespace`], for votes, tickets and batches, which count in one generation only.
    pub fn ordering_namespace(&self, purpose: &str) -> Namespace {
        Namespace::new(purpose, &self.ordering_id())
    }

    /// The first tick that its generation orders.
    pub fn first_ordered_tick(&self) -> Tick {
        self.generation.map_or(self.first_tick(), |generation| generation.base.next())
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The first tick that it orders and certifies.
    pub fn first_tick(&self) -> Tick {
        self.change().map_or(Tick(1), |change| change.first_tick)
    }

    /// [`Tick::MAX`] until the next committee is known.
    pub fn last_tick(&self) -> Tick {
        self.next().map_or(Tick::MAX, |next| next.first_tick() - 1)
    }

    pub fn has_tick(&self, tick: Tick) -> bool {
        (self.first_tick()..=self.last_tick()).contains(&tick)
    }

    pub fn next(&self) -> Option<&Arc<Self>> {
        self.next.get()
    }

    /// How it differs from the committee before. `None` for the founders, as is the next.
    pub fn change(&self) -> Option<&SeatChange> {
        self.origin.as_ref().map(|(change, _)| change)
    }

    pub fn handover(&self) -> Option<&Handover> {
        self.origin.as_ref().map(|(_, handover)| handover)
    }

    /// The cap on the work of its first cut.
    pub fn tick_work(&self) -> u32 {
        self.tick_work
    }

    /// A witness's id is its place in this list.
    pub fn cards(&self) -> &[Card] {
        &self.cards
    }

    /// Every witness once, in the order in which they lead.
    pub fn leaders(&self) -> &[WitnessId] {
        &self.leaders
    }

    pub fn size(&self) -> usize {
        self.cards.len()
    }

    pub fn quorum(&self) -> usize {
        safe_quorum(self.size())
    }

    /// How many witnesses may cheat without harm: 21 of 64.
    pub fn faults_max(&self) -> usize {
        self.size() - self.quorum()
    }

    pub fn witness_ids(&self) -> Range<WitnessId> {
        0..self.size() as WitnessId
    }

    pub fn witness_with(&self, key: &PublicKey) -> Option<WitnessId> {
        self.witness_ids().find(|&witness| self.cards[usize::from(witness)].ed25519 == *key)
    }

    /// The witnesses' Ed25519 keys, as the transport and the ordering engine want them.
    pub fn commonware_keys(&self) -> impl Iterator<Item = ed25519::PublicKey> {
        self.cards.iter().map(|card| card.ed25519.for_commonware().expect("the keys were checked"))
    }

    /// Keeps what witnesses sign for this `purpose` apart from other purposes, epochs and worlds.
    pub fn namespace(&self, purpose: &str) -> Namespace {
        Namespace::new(purpose, &self.id)
    }

    /// False also if there is no such witness.
    pub fn verify_bls_of(
        &self,
        witness: WitnessId,
        namespace: &Namespace,
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        let key = self.bls_keys.get(usize::from(witness));
        key.is_some_and(|key| signature.verify(&[key], namespace, message))
    }

    /// Whether `sum` is the sum of exactly these witnesses' signatures. Says nothing of how many they are.
    pub(crate) fn verify_bls_sum(
        &self,
        signers: &Signers,
        namespace: &Namespace,
        message: &[u8],
        sum: &BlsSignature,
    ) -> bool {
        let keys: Option<Vec<_>> =
            signers.iter().map(|witness| self.bls_keys.get(usize::from(witness))).collect();
        signers.0.len() == self.size().div_ceil(8)
            && keys.is_some_and(|keys| sum.verify(&keys, namespace, message))
    }
}

pub(crate) fn safe_quorum(witness_count: usize) -> usize {
    witness_count - (witness_count - 1) / 3
}

/// The committees of a world, as far as one party has [learned](crate::Founding::learn) them.
pub struct Committees {
    founders: Arc<Committee>,
}

impl Committees {
    pub(crate) fn new(founders: Committee) -> Self {
        Self { founders: Arc::new(founders) }
    }

    pub(crate) fn fresh(&self) -> Self {
        Self::new(self.founders.without_next())
    }

    pub fn founders(&self) -> &Arc<Committee> {
        &self.founders
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Committee>> + Clone {
        std::iter::successors(Some(&self.founders), |committee| committee.next())
    }

    pub fn of(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        self.iter().find(|committee| committee.epoch == epoch)
    }

    /// The committee that orders and certifies this tick, unless a hand-over is still to be learned.
    pub fn at(&self, tick: Tick) -> &Arc<Committee> {
        let mut committee = &self.founders;
        while let Some(next) = committee.next().filter(|next| next.first_tick() <= tick) {
            committee = next;
        }
        committee
    }

    /// Its first tick may be still to come.
    pub fn newest(&self) -> &Arc<Committee> {
        self.at(Tick::MAX)
    }

    /// What a party that knows this epoch lacks, oldest first.
    pub fn handovers_after(&self, epoch: Epoch) -> Vec<Handover> {
        let later = self.iter().filter(|committee| committee.epoch > epoch);
        later.filter_map(|committee| committee.handover().cloned()).collect()
    }

    /// Every change of a seat, oldest first.
    pub fn changes(&self) -> impl Iterator<Item = &SeatChange> {
        self.iter().filter_map(|committee| committee.change())
    }

    /// For each seat that has changed hands, its newest change, which says where its holder lives.
    pub fn newcomers(&self) -> impl Iterator<Item = &SeatChange> {
        let newest = self.newest();
        self.changes().filter(|change| newest.cards[usize::from(change.seat)] == change.card)
    }

    /// The one seat that this key has, had or is about to take.
    pub fn seat_of(&self, key: &PublicKey) -> Option<WitnessId> {
        self.iter().find_map(|committee| committee.witness_with(key))
    }

    /// The founders' cards, and then each newcomer's. So epoch `e`'s newcomer is card `size + e - 1`.
    pub fn cards(&self) -> impl Iterator<Item = &Card> {
        self.founders.cards.iter().chain(self.changes().map(|change| &change.card))
    }

    /// Whether the committee of `tick` may give this seat to this card. No key comes back, so each
    /// has one seat and one unbroken run of epochs. No name does, so each names one card.
    pub fn check_change(&self, tick: Tick, change: &SeatChange) -> Result<(), FoundingError> {
        let (now, new) = (self.at(tick), &change.card);
        for card in self.cards().take(now.size() + now.epoch.0 as usize) {
            if card.ed25519 == new.ed25519 || card.bls == new.bls {
                return Err(FoundingError::DuplicateKey(new.name.clone()));
            }
            if card.name == new.name || !now.witness_ids().contains(&change.seat) {
                return Err(FoundingError::Seat(new.name.clone()));
            }
        }
        proven_key(new).map(drop)
    }
}
