//! Counts the seats' [motions](crate::motion), and says which one to carry out.
//!
//! A motion is elected while a quorum of the tick's committee has it standing. It is carried out once
//! all its candidates have lately consented, so one who never turns up changes nothing, and holds up no
//! other motion. Votes may be a month old, so a removal likewise waits for the consent of the witnesses
//! who would stay. Nothing is counted in a tick without a vote or a consent, but once in each epoch.

use crate::{
    Records, RecordsMut,
    ballot::{is_cast, last_sequence},
    cold_keys::{ColdKeys, Custody},
    motion::{Candidate, Motion, Motions, VERB_TAG, Vote},
    records::{TAG, tagged, untagged},
    removal,
    succession::{self, Acceptance, nominator_id},
    upgrades::Upgrades,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, Arrival, Card, ChangeKind, Committee, Domain, EntityId, Epoch, Founding, FoundingError,
    HANDOVER_ID, Hash, Resize, Tick, Upgrade, WitnessId, decode, decode_first, encode,
    keys::{BlsPublicKey, BlsSignature, Namespace, PublicKey, WitnessKey},
    safe_quorum,
};
use std::collections::BTreeMap;

/// The entity whose record is the [`Election`]. It is vacant until a card is first elected.
pub(crate) const ELECTION_ID: EntityId = HANDOVER_ID - 257;
/// No motion is carried out in an epoch's first ticks, in which its newcomers rejoin and the epoch before ends.
pub const SETTLE_TICKS: u64 = 32;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserializeBounded)]
struct Election {
    /// The cards whose consent is wanted, for the motions that were elected at the last count.
    elected: Vec<Hash>,
    /// Those who have consented, each with the expiry of its newest consent.
    ready: Vec<(Tick, Card)>,
    /// The last epoch that began with a seat's own choice of a new card.
    rotation: Epoch,
}

impl Election {
    fn of(records: &impl Records) -> Self {
        records.read(ELECTION_ID).as_deref().and_then(untagged).unwrap_or_default()
    }
}

/// A candidate's word that it wants a seat and is ready to vote, until the action expires. The action's
/// key completes the card.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Consent {
    name: String,
    bls: BlsPublicKey,
    possession: BlsSignature,
}

impl Consent {
    pub fn verb(card: &Card) -> Vec<u8> {
        let Card { name, bls, possession, .. } = card.clone();
        encode(&(VERB_TAG, Self { name, bls, possession }))
    }

    /// Also consents to be this cold key's own choice of a card. Otherwise any seat could elect another's
    /// candidate alone, and keep the seat's vote. Under the corrected counting the card's BLS key signs
    /// that, since anybody can copy such a key and its proof of possession into a card.
    pub fn verb_under(
        (key, card): (&WitnessKey, &Card),
        cold_key: Option<PublicKey>,
        upgrades: Upgrades,
        founding: &Founding,
    ) -> Vec<u8> {
        let end = match cold_key {
            Some(cold_key) if !upgrades.has(Upgrade::CORRECTED_COUNTING) => encode(&cold_key),
            // No seat can choose another name alone, and a long one would leave no room.
            Some(cold_key) if Card::is_plain_name(&card.name) => {
                let (namespace, message) = rotation_message(card, cold_key, founding);
                encode(&key.sign_bls(&namespace, &message))
            }
            _ => Vec::new(),
        };
        [Self::verb(card), end].concat()
    }

    fn card_of(action: &Action, upgrades: Upgrades, tick: Tick) -> Option<Card> {
        let mut rest = action.verb.strip_prefix(&[VERB_TAG])?;
        let Self { name, bls, possession } = decode_first(&mut rest).ok()?;
        let consents = upgrades.hears_consent(action, tick)
            && (rest.is_empty()
                || decode::<PublicKey>(rest).is_ok()
                || upgrades.has(Upgrade::CORRECTED_COUNTING)
                    && decode::<BlsSignature>(rest).is_ok())
            && name.len() <= Acceptance::NAME_BYTES_MAX;
        consents.then_some(Card { name, ed25519: action.key, bls, possession })
    }
}

/// Whether this card's consent is wanted.
pub fn is_elected(records: &impl Records, card: &Card) -> bool {
    Election::of(records).elected.contains(&card.hash())
}

/// For the start of an upgrade, before which older builds were heard too. The others consent again by themselves.
pub(crate) fn forget_consents(records: &mut impl RecordsMut) {
    let election = Election::of(records);
    if !election.ready.is_empty() {
        records.write(ELECTION_ID, tagged(&Election { ready: Vec::new(), ..election }));
    }
}

/// Whether a door should let `action` in for `tick`, which follows `records`.
pub(crate) fn admits(
    action: &Action,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> bool {
    vote_of(action, records, tick, founding).is_some()
        || Consent::card_of(action, Upgrades::of(records), tick)
            .is_some_and(|card| is_elected(records, &card))
}

fn vote_of(
    action: &Action,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> Option<Vote> {
    // No seat can spoil others' ballots, which may be days old, by rotating its key.
    let epoch = founding.committees.at(tick).epoch();
    let since = ColdKeys::of(records).map_or(epoch, |keys| keys.same_holders_since);
    let vote = Vote::of_verb(&action.verb, since..=epoch)?;
    is_cast(action, nominator_id(0), records, tick, founding).then_some(vote)
}

/// Whether the card that this epoch seats has the same owner as the one that it replaces.
pub(crate) fn is_rotation(records: &impl Records, epoch: Epoch) -> bool {
    Election::of(records).rotation == epoch
}

/// Rewrites the motions for the first tick of `next`, once their records are in their voters' new seats.
pub(crate) fn carry_over(
    records: &mut impl RecordsMut,
    next: &Committee,
    heir: impl Fn(WitnessId) -> Option<WitnessId>,
) {
    let seated = Vec::from_iter(next.newcomers().iter().map(|newcomer| newcomer.card.hash()));
    for id in next.witness_ids().map(nominator_id) {
        let motions = Motions::from_record(records.read(id).as_deref());
        if let Some(sequence) = records.read(id).as_deref().and_then(last_sequence)
            && !motions.is_empty()
        {
            records.write(id, motions.carried_over(next, &seated, &heir).record(sequence));
        }
    }
}

/// Counts the votes and consents among `actions`, and fills in their `outcomes`. Returns the change
/// to make now, which is none unless the tick `may_change` the committee.
pub(crate) fn count(
    records: &mut impl RecordsMut,
    (actions, outcomes): (&[Action], &mut [Option<Vec<u8>>]),
    may_change: bool,
    tick: Tick,
    founding: &Founding,
) -> Option<ChangeKind> {
    let committee = founding.committees.at(tick);
    let settled_at = committee.change().map_or(Tick(0), |it| it.first_tick + SETTLE_TICKS);
    if actions.is_empty() && tick != settled_at {
        return None;
    }
    record_votes(records, (actions, outcomes), tick, founding);
    let (by_quorum, alone) = elected(records, committee, tick);
    let upgrades = Upgrades::of(records);
    let asked = |motion: &Motion| match motion {
        Motion::Remove { seats } if upgrades.has(Upgrade::CORRECTED_COUNTING) => {
            Vec::from_iter(removal::stayers(seats, committee).map(Card::hash))
        }
        _ => Vec::from_iter(motion.candidates().iter().map(|candidate| candidate.card)),
    };
    let cards = |motions: &[Motion]| Vec::from_iter(motions.iter().flat_map(asked));
    let before = Election::of(records);
    let mut election =
        Election { elected: [cards(&by_quorum), cards(&alone)].concat(), ..before.clone() };
    let voted_count = cards(&by_quorum).len();
    election.record_consents((actions, outcomes), voted_count, (committee, upgrades), tick);

    let motions = by_quorum.iter().chain(&alone).filter(|_| may_change && tick >= settled_at);
    let mut has_checked_one = false;
    let change = motions
        .enumerate()
        .filter_map(|(at, it)| Some((at, it, election.change_for(it)?)))
        .filter(|&(at, it, _)| {
            election.obstacle((it, at < by_quorum.len()), records, tick, founding).is_none()
        })
        .map(|(at, _, kind)| (at, kind))
        .filter(|(_, kind)| founding.check_change(tick, kind).is_ok())
        .find(|(at, kind)| {
            *at < by_quorum.len()
                || is_owners_card(kind, (actions, &mut has_checked_one), records, tick, founding)
        });
    if change.as_ref().is_some_and(|(at, _)| *at >= by_quorum.len()) {
        election.rotation = committee.epoch().next();
    }
    if election != before {
        records.write(ELECTION_ID, tagged(&election));
    }
    change.map(|(_, kind)| kind)
}

/// Whether the card's consent, in this very tick, is [under](Consent::verb_under) the cold key of the seat
/// that it would take. A signature costs pairings, so a tick checks one.
fn is_owners_card(
    kind: &ChangeKind,
    (actions, has_checked_one): (&[Action], &mut bool),
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> bool {
    let ChangeKind::Replace(seat, Arrival { card, .. }) = kind else { return false };
    let Some(cold_key) = Custody::of(records, *seat).cold_key() else { return false };
    let (upgrades, start) = (Upgrades::of(records), Consent::verb(card));
    let own =
        actions.iter().filter(|it| Consent::card_of(it, upgrades, tick).as_ref() == Some(card));
    let mut ends = own.filter_map(|it| it.verb.strip_prefix(&start[..]));
    if !upgrades.has(Upgrade::CORRECTED_COUNTING) {
        return ends.any(|end| end == cold_key.0);
    }
    let (namespace, message) = rotation_message(card, cold_key, founding);
    ends.filter_map(|end| decode(end).ok()).next_back().is_some_and(|signature| {
        !std::mem::replace(has_checked_one, true)
            && card.has_signed(&namespace, &message, &signature)
    })
}

fn rotation_message(card: &Card, cold_key: PublicKey, founding: &Founding) -> (Namespace, Vec<u8>) {
    (Namespace::new("hollowmere/rotation", &founding.id()), encode(&(card.hash(), cold_key)))
}

/// Each voter's record is read and written once, however many votes it has sent.
fn record_votes(
    records: &mut impl RecordsMut,
    (actions, outcomes): (&[Action], &mut [Option<Vec<u8>>]),
    tick: Tick,
    founding: &Founding,
) {
    let mut outcomes = outcomes.iter_mut();
    for own in actions.chunk_by(|one, next| one.citizen == next.citizen) {
        let (mut motions, mut last) =
            (Motions::from_record(records.read(own[0].citizen).as_deref()), None);
        for (action, outcome) in own.iter().zip(&mut outcomes) {
            if last < Some(action.sequence)
                && let Some(vote) = vote_of(action, records, tick, founding)
                && motions.cast(vote, tick, founding)
            {
                (last, *outcome) = (Some(action.sequence), Some(vec![TAG]));
            }
        }
        if let Some(sequence) = last {
            records.write(own[0].citizen, motions.record(sequence));
        }
    }
}

/// Every standing motion, with the seats that have it.
pub fn tally(
    records: &impl Records,
    committee: &Committee,
    tick: Tick,
) -> BTreeMap<Motion, Vec<WitnessId>> {
    let mut tally = BTreeMap::<_, Vec<_>>::new();
    for seat in committee.witness_ids() {
        let motions = Motions::from_record(records.read(nominator_id(seat)).as_deref());
        motions.counted_in(tick).for_each(|motion| tally.entry(motion).or_default().push(seat));
    }
    tally
}

/// How many more of those who would stay must vote for a removal. It needs a quorum of them too, which
/// shows that the smaller committee is willing.
pub fn stayers_lacking(motion: &Motion, voters: &[WitnessId], size: usize) -> usize {
    let Motion::Remove { seats } = motion else { return 0 };
    let staying = voters.iter().filter(|&&voter| !seats.contains(&(voter as u8)));
    safe_quorum(size.saturating_sub(seats.len()).max(1)).saturating_sub(staying.count())
}

/// What keeps an elected motion from being accepted. The first counting knows none of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// So many more of the witnesses who would stay must be running.
    Absent(usize),
    ThinHistory,
    /// The seat [may not choose](may_take_name) this name alone.
    Name,
}

/// What would keep a motion from being accepted in `tick`, were it elected by a quorum or by its seat alone.
pub fn obstacle(
    (motion, has_quorum): (&Motion, bool),
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> Option<Obstacle> {
    Election::of(records).obstacle((motion, has_quorum), records, tick, founding)
}

/// Why a motion whose candidates are ready makes no valid committee in `tick`.
pub fn flaw(
    motion: &Motion,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> Option<FoundingError> {
    founding.check_change(tick, &Election::of(records).change_for(motion)?).err()
}

/// How a name begins that only this card's seat would choose. Every name leaves room for a longer one.
pub fn own_names(card: &Card) -> String {
    format!("{:.24}-", card.name)
}

/// Whether `seat` may give itself this card without a quorum. No name is used twice, and motions do not say
/// what their candidates are called. So while others have a candidate, a seat keeps to [its own names](own_names).
fn may_take_name(
    (seat, card): (WitnessId, &Card),
    records: &impl Records,
    committee: &Committee,
    tick: Tick,
) -> bool {
    let own = card.hash();
    let has_candidate = |voter| {
        let motions =
            succession::standing(records.read(nominator_id(voter)).as_deref(), committee, tick);
        motions.iter().flat_map(Motion::candidates).any(|it| it.card != own)
    };
    let holder = committee.cards().get(usize::from(seat));
    Card::is_plain_name(&card.name)
        && (holder.is_some_and(|holder| card.name.starts_with(&own_names(holder)))
            || !committee.witness_ids().filter(|&voter| voter != seat).any(has_candidate))
}

/// The motions that a quorum has elected, and those that a seat has elected alone. Each tick puts the
/// latter in another order, so that no seat can keep another from its turn.
fn elected(
    records: &impl Records,
    committee: &Committee,
    tick: Tick,
) -> (Vec<Motion>, Vec<Motion>) {
    let (mut by_quorum, mut alone) = (Vec::new(), BTreeMap::new());
    for (motion, voters) in tally(records, committee, tick) {
        if voters.len() >= committee.quorum()
            && stayers_lacking(&motion, &voters, committee.size()) == 0
        {
            by_quorum.push(motion);
        } else if let Motion::Replace { seat, .. } = motion
            && voters.contains(&seat)
            && Custody::of(records, seat).may_rotate(tick)
        {
            alone.insert(Domain::named("hollowmere/turn").hash_encoded(&(tick, seat)), motion);
        }
    }
    (by_quorum, alone.into_values().collect())
}

impl Election {
    fn obstacle(
        &self,
        (motion, has_quorum): (&Motion, bool),
        records: &impl Records,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Obstacle> {
        let committee = founding.committees.at(tick);
        let ready = || self.ready.iter().filter(|it| tick <= it.0).map(|it| &it.1);
        match motion {
            _ if !Upgrades::of(records).has(Upgrade::CORRECTED_COUNTING) => None,
            Motion::Remove { seats } => {
                match removal::absent(seats, committee, |card| ready().any(|it| it == card)) {
                    0 if removal::spares_history(records, seats, tick, founding) => None,
                    0 => Some(Obstacle::ThinHistory),
                    count => Some(Obstacle::Absent(count)),
                }
            }
            Motion::Replace { seat, candidate } if !has_quorum => {
                let card = ready().find(|it| it.hash() == candidate.card)?;
                (!may_take_name((*seat, card), records, committee, tick)).then_some(Obstacle::Name)
            }
            _ => None,
        }
    }

    /// A new card costs a pairing. Beyond the `voted_count` that a quorum has elected, a tick checks one.
    fn record_consents(
        &mut self,
        (actions, outcomes): (&[Action], &mut [Option<Vec<u8>>]),
        voted_count: usize,
        (committee, upgrades): (&Committee, Upgrades),
        tick: Tick,
    ) {
        self.ready.retain(|&(expiry, _)| tick <= expiry);
        let mut consents = BTreeMap::new();
        for (place, action) in actions.iter().enumerate() {
            consents.extend(
                Consent::card_of(action, upgrades, tick).map(|card| (card.hash(), (place, card))),
            );
        }
        let mut has_checked_one = false;
        for (at, elected) in self.elected.iter().enumerate() {
            let Some((place, card)) = consents.remove(elected) else { continue };
            let expiry = actions[place].expiry;
            match self.ready.iter_mut().find(|(_, ready)| *ready == card) {
                Some((until, _)) if *until < expiry => *until = expiry,
                None if (at < voted_count || !std::mem::replace(&mut has_checked_one, true))
                    && (committee.cards().contains(&card) || card.check().is_ok()) =>
                {
                    self.ready.push((expiry, card))
                }
                _ => continue,
            }
            outcomes[place] = Some(vec![TAG]);
        }
    }

    /// `None` while a candidate is not ready.
    fn change_for(&self, motion: &Motion) -> Option<ChangeKind> {
        let arrival = |Candidate { card, address, url }: &Candidate| {
            let (_, card) = self.ready.iter().find(|(_, ready)| ready.hash() == *card)?;
            Some(Arrival { card: card.clone(), address: address.clone(), url: url.clone() })
        };
        Some(ChangeKind::Resize(match motion {
            Motion::Replace { seat, candidate } => {
                return Some(ChangeKind::Replace(*seat, arrival(candidate)?));
            }
            Motion::Remove { seats } => Resize::Remove(seats.iter().map(|&it| it.into()).collect()),
            Motion::Add { candidates, .. } => {
                Resize::Add(candidates.iter().map(arrival).collect::<Option<_>>()?)
            }
            Motion::AddSlots { total } => Resize::Slots(*total),
        }))
    }
}
