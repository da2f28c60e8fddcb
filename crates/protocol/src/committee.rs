//! Who the witnesses are. Every tick has exactly one committee, and only its keys count for that tick.
//!
//! The number of seats, and so the quorum, is each committee's own. A seat's number means something only
//! together with an epoch.

use crate::{
    Card, ChangeKind, CommitteeChange, Domain, Epoch, Founding, FoundingError, FoundingRecord,
    Handover, HandoverError, Hash, Resize, SeatChange, Signers, Slots, Tick, WitnessId,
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
    origin: Option<(CommitteeChange, Handover)>,
    newcomers: Vec<SeatChange>,
    slots: Slots,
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
    /// A hand-over with more newcomers might be longer than a link takes from a stranger.
    pub const GROUP_MAX: usize = 24;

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
            newcomers: Vec::new(),
            slots: Slots { world: record.world, added: 0, lane_count: record.witnesses.len() },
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
            newcomers: self.newcomers.clone(),
            next: Arc::default(),
            ..*self
        }
    }

    /// For a hand-over that this committee has certified. Returns whether it is news.
    pub(crate) fn extend(
        &self,
        change: CommitteeChange,
        handover: Handover,
    ) -> Result<bool, HandoverError> {
        let checked = self.check_size(&change.kind, FoundingRecord::WITNESSES_MAX);
        let size = checked.map_err(|_| HandoverError::Invalid)?;
        let mut next = self.without_next();
        if size < self.size() {
            let seat_after = |seat| change.seat_after(seat, self.size());
            for (from, to) in self.witness_ids().filter_map(|it| Some((it, seat_after(it)?))) {
                next.cards.swap(from.into(), to.into());
                next.bls_keys.swap(from.into(), to.into());
            }
            next.cards.truncate(size);
            next.bls_keys.truncate(size);
            next.leaders = self.leaders.iter().copied().filter_map(seat_after).collect();
        }
        next.newcomers = change.newcomers(self.size());
        for SeatChange { seat, card, .. } in &next.newcomers {
            let is_new = next.cards.iter().all(|seated| seated.ed25519 != card.ed25519);
            let key = proven_key(card).ok().filter(|_| is_new).ok_or(HandoverError::Invalid)?;
            if usize::from(*seat) < self.size() {
                next.cards[usize::from(*seat)] = card.clone();
                next.bls_keys[usize::from(*seat)] = key;
            } else {
                next.cards.push(card.clone());
                next.bls_keys.push(key);
                next.leaders.push(*seat);
            }
        }
        if let ChangeKind::Resize(Resize::Slots(added)) = change.kind {
            next.slots.added = added;
        }
        next.slots.lane_count = size;
        let hashed = [&self.id.0[..], &change.record()[1..]].concat();
        next.id = Domain::named("hollowmere/committee").hash(&hashed);
        next.epoch = change.epoch;
        next.tick_work = change.tick_work;
        next.origin = Some((change.clone(), handover));
        let is_news = self.next.set(Arc::new(next)).is_ok();
        let is_same = self.next().and_then(|next| next.change()) == Some(&change);
        if is_same { Ok(is_news) } else { Err(HandoverError::TwoChains(change.epoch)) }
    }

    /// The number of seats after the change, which may be `most` at most.
    fn check_size(&self, kind: &ChangeKind, most: usize) -> Result<usize, FoundingError> {
        let size = match kind {
            ChangeKind::Replace(seat, _) if self.witness_ids().contains(seat) => {
                return Ok(self.size());
            }
            ChangeKind::Replace(_, it) => return Err(FoundingError::Seat(it.card.name.clone())),
            ChangeKind::Resize(Resize::Slots(added)) => {
                let (least, most) = (self.slots.added + 1, self.slots.added_max());
                let size = (least..=most).contains(added).then_some(self.size());
                return size.ok_or(FoundingError::Slots { least, most });
            }
            ChangeKind::Resize(Resize::Add(arrivals)) => self.size() + arrivals.len(),
            ChangeKind::Resize(Resize::Remove(seats)) => {
                let do_exist = seats.iter().all(|seat| self.witness_ids().contains(seat));
                if !do_exist || !seats.is_sorted_by(|one, next| one < next) {
                    return Err(FoundingError::Removal);
                }
                self.size() - seats.len()
            }
        };
        let is_sound = size != self.size() && (4..=most).contains(&size);
        is_sound.then_some(size).ok_or(FoundingError::Size { size, most })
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
    pub fn change(&self) -> Option<&CommitteeChange> {
        self.origin.as_ref().map(|(change, _)| change)
    }

    pub fn handover(&self) -> Option<&Handover> {
        self.origin.as_ref().map(|(_, handover)| handover)
    }

    /// Those who had no seat in the committee before.
    pub fn newcomers(&self) -> &[SeatChange] {
        &self.newcomers
    }

    /// Whether a next committee is known that lacks this seat's key.
    pub fn is_leaving(&self, seat: WitnessId) -> bool {
        let change = self.next().and_then(|next| next.change());
        change.is_some_and(|change| change.seat_after(seat, self.size()).is_none())
    }

    /// The most seats that one hand-over can add. Newcomers may be unsure at first, and only second what
    /// more than a third of the new committee have signed. A bare quorum of this one must be that many.
    pub fn growth_max(&self) -> usize {
        (3 * self.quorum() - self.size()).min(Self::GROUP_MAX)
    }

    pub fn slots(&self) -> &Slots {
        &self.slots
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

pub fn safe_quorum(witness_count: usize) -> usize {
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

    /// Every newcomer that there has been, oldest first.
    pub fn changes(&self) -> impl Iterator<Item = &SeatChange> {
        self.iter().flat_map(|committee| committee.newcomers())
    }

    /// The newcomers who still have their seats, and so where each of them lives.
    pub fn newcomers(&self) -> impl Iterator<Item = &SeatChange> {
        let newest = self.newest();
        self.changes().filter(|change| newest.witness_with(&change.card.ed25519).is_some())
    }

    /// Whether a hand-over has changed the number of seats or of slots.
    pub fn has_resized(&self) -> bool {
        self.iter().filter_map(|it| it.change()).any(|it| matches!(it.kind, ChangeKind::Resize(_)))
    }

    /// This key's seat in the newest committee that it is in.
    pub fn seat_of(&self, key: &PublicKey) -> Option<WitnessId> {
        self.iter().filter_map(|committee| committee.witness_with(key)).last()
    }

    /// The founders' cards, and then each newcomer's.
    pub fn cards(&self) -> impl Iterator<Item = &Card> {
        self.founders.cards.iter().chain(self.changes().map(|change| &change.card))
    }
}

impl Card {
    /// Whether its keys are valid, and its owner has proved the second. This costs a pairing.
    pub fn check(&self) -> Result<(), FoundingError> {
        proven_key(self).map(drop)
    }

    /// Whether this card's BLS key has made the signature.
    pub fn has_signed(
        &self,
        namespace: &Namespace,
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        proven_key(self).is_ok_and(|key| signature.verify(&[&key], namespace, message))
    }
}

impl Founding {
    /// Whether the committee of `tick` may make this change, if its cards are [sound](Card::check). No
    /// key comes back, so each has one unbroken run of epochs. No name does, so each names one card.
    pub fn check_change(&self, tick: Tick, kind: &ChangeKind) -> Result<(), FoundingError> {
        let now = self.committees.at(tick);
        now.check_size(kind, self.seats_max().min(now.size() + now.growth_max()))?;
        let arrivals = match kind {
            ChangeKind::Replace(_, arrival) => std::slice::from_ref(arrival),
            ChangeKind::Resize(Resize::Add(arrivals)) => arrivals,
            ChangeKind::Resize(_) => &[],
        };
        let earlier = self.committees.changes().filter(|change| change.epoch <= now.epoch);
        let mut cards = Vec::from_iter(self.witnesses.iter().chain(earlier.map(|it| &it.card)));
        for new in arrivals.iter().map(|arrival| &arrival.card) {
            if cards.iter().any(|card| card.ed25519 == new.ed25519 || card.bls == new.bls) {
                return Err(FoundingError::DuplicateKey(new.name.clone()));
            }
            if cards.iter().any(|card| card.name == new.name) {
                return Err(FoundingError::Seat(new.name.clone()));
            }
            cards.push(new);
        }
        Ok(())
    }
}
