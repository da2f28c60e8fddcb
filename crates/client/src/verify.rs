//! Turns a witness's update into a [`Seen`] tick, or names the lie in it.

use crate::{Instant, Now};
use bytes::Bytes;
use hollowmere_protocol::{
    Area, Certificate, CertificateError, Certified, CrowdFilter, CrowdMeter, CrowdSize, EntityId,
    Founding, Fullness, HandoverError, Hash, Receipt, SCENE_DEPTH, Scene, SightKey, Tick,
    api::{
        Follow, Recalled, SEARCH_TICKS_MAX, SceneUpdate, SurroundingsUpdate, Update, YOUNG_TICKS,
    },
    area_of,
    merkle::Claim,
    named::NamedValues,
};
use std::{
    ops::RangeInclusive,
    sync::{Arc, PoisonError, RwLock},
};

/// One tick, with everything in it checked against the founding record.
#[derive(Debug)]
pub struct Seen {
    pub certified: Arc<Certified>,
    pub state_hash: Hash,
    /// All of the citizen's receipts in this tick, also those of its other keys.
    pub receipts: Vec<Receipt>,
    /// The citizen's record and the tick of its newest proof. Empty while the id is vacant.
    pub record: Option<(Tick, Bytes)>,
    /// Whether a tick from history has come since that proof. The record may lack what happened in it.
    pub is_record_behind: bool,
    /// `None` for a tick that came from history, and while the id is vacant.
    pub surroundings: Option<Surroundings>,
    /// What the client [names](crate::Client::name), as this tick proves it. A name that is new may be missing,
    /// and a tick from history has none.
    pub named: NamedValues,
    /// The size of the frame that brought it.
    pub frame_bytes: usize,
    /// The boundary of the newest complete tick, in Unix milliseconds, and when that tick came.
    /// Counting on from there keeps a slow wall clock from taking old ticks for young ones.
    pub(crate) passed: Option<(u64, Instant)>,
}

/// All that is visible in the 3 x 3 areas around `centre`. Of a large crowd, that is what `filter` passes.
#[derive(Debug)]
pub struct Surroundings {
    pub centre: Area,
    pub filter: CrowdFilter,
    /// With those that the filter leaves out.
    pub citizen_count: u32,
    /// By rising leaf.
    pub scenes: Vec<(Area, Scene)>,
    leaves: Vec<(u32, Hash)>,
    meter: CrowdMeter,
}

/// What no honest witness sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lie {
    #[error("its message is malformed")]
    Malformed,
    #[error("it sent tick {sent} when tick {due} was due")]
    OutOfOrder { sent: Tick, due: Tick },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Handover(#[from] HandoverError),
    /// More than a third of the witnesses would have to cheat for this.
    #[error("its certified tick {0} does not follow from the tick before")]
    Fork(Tick),
    #[error("its receipts are not the certified ones")]
    Receipts,
    #[error("its record of the citizen is not the certified one")]
    Record,
    #[error("its scenes are not the certified ones")]
    Scenes,
    #[error("its scenes are of another place")]
    Elsewhere,
    #[error("its named entities are not the certified ones")]
    Named,
    /// Unlike the others this convicts nobody. It goes by the local clock, or by how another witness
    /// thinned a crowd.
    #[error("it held back some or all of the surroundings of a young tick, or of what is named")]
    Withheld,
}

impl Seen {
    pub fn tick(&self) -> Tick {
        self.certified.tick()
    }

    /// The centre to name when resuming. None in a thinned crowd: the next witness does not know how it was thinned.
    pub fn centre(&self) -> Option<Area> {
        let around = self.surroundings.as_ref()?;
        (around.filter.thinning() == 0).then_some(around.centre)
    }

    /// `before` is the tick before this one, if that was seen.
    pub fn verify(
        mut update: Update,
        frame_bytes: usize,
        now: Now,
        before: Option<&Self>,
        follow: Follow,
        founding: &Founding,
        cache: Option<&CertificateCache>,
    ) -> Result<Self, Lie> {
        let certified = verify_certificate(update.certificate, founding, cache)?;
        let header = &certified.header;
        if before.is_some_and(|before| before.state_hash != header.previous) {
            return Err(Lie::Fork(header.tick));
        }
        let held = before.and_then(|before| before.surroundings.as_ref());
        let rebuild = |update| Surroundings::rebuild(update, held, follow.viewer(), founding);
        let mut rebuilt = update.surroundings.as_mut().map(rebuild).transpose()?;
        let (around, id) = (update.surroundings.as_ref(), follow.viewer());
        let scenes_claim = around.zip(rebuilt.as_ref()).map(|(update, (rebuilt, _))| {
            Claim::new(&update.proof, SCENE_DEPTH, &rebuilt.leaves, &header.scenes)
        });
        let [scenes_verdict, receipts_verdict, record_verdict] = Claim::verify_each([
            scenes_claim,
            update.receipts.as_ref().map(|receipts| receipts.claim(id, header)),
            update.record.as_ref().map(|record| record.claim(id, header)),
        ]);
        scenes_verdict.map_err(|_| Lie::Scenes)?;
        if let Some((update, (rebuilt, wider))) = around.zip(rebuilt.as_mut()) {
            if !rebuilt.meter.allows(header.tick, update.thinning, *wider) {
                return Err(Lie::Withheld);
            }
            rebuilt.meter.record(header.tick, update.thinning, *wider, &update.scenes);
        }
        let surroundings = rebuilt.map(|(surroundings, _)| surroundings);

        let mut receipts = Vec::new();
        let mut record = before.and_then(|before| before.record.clone());
        match (follow, &surroundings) {
            (Follow::Citizen(_), _) => {
                if let Some(proof) = update.receipts {
                    receipts_verdict.map_err(|_| Lie::Receipts)?;
                    receipts = proof.receipts;
                } else {
                    // Every receipt uses a number, so a record that has not changed proves that there is none.
                    let both = record.as_ref().zip(update.record.as_ref());
                    let ((proved_in, old), new) = both.ok_or(Lie::Receipts)?;
                    if header.tick.since(*proved_in) != 1 || *old != new.record {
                        return Err(Lie::Receipts);
                    }
                }
                if let Some(entity) = update.record {
                    record_verdict.map_err(|_| Lie::Record)?;
                    record = Some((header.tick, entity.record));
                } else if surroundings.is_some() {
                    // Another citizen can change the record, which leaves no receipt.
                    return Err(Lie::Record);
                }
                // A resting citizen is in no scene, so its record says where it is.
                let here = record.as_ref().and_then(|(_, record)| area_of(record));
                if surroundings.as_ref().is_some_and(|around| Some(around.centre) != here) {
                    return Err(Lie::Elsewhere);
                }
            }
            (Follow::Area(area), Some(around)) if around.centre == area => {}
            (_, Some(_)) => return Err(Lie::Elsewhere),
            (_, None) => {}
        }
        let state_hash = header.state_hash();
        let (tick, passed) = (header.tick, before.and_then(|before| before.passed));
        let is_record_behind = record.as_ref().is_some_and(|(proved_in, _)| *proved_in < tick)
            && surroundings.is_none();
        let mut seen = Self {
            certified,
            state_hash,
            receipts,
            record,
            is_record_behind,
            surroundings,
            named: NamedValues::new(),
            frame_bytes,
            passed,
        };
        if seen.is_complete(follow) {
            seen.passed = Some((founding.boundary_ms(tick), now.instant));
            return Ok(seen);
        }
        let counted_ms =
            passed.map_or(0, |(ms, at)| ms.saturating_add((now.instant - at).as_millis() as u64));
        if now.wall.0.max(counted_ms) < founding.boundary_ms(tick.saturating_add(YOUNG_TICKS)) {
            return Err(Lie::Withheld);
        }
        Ok(seen)
    }

    /// Whether it has all there is to follow, as a tick from history has not.
    pub fn is_complete(&self, follow: Follow) -> bool {
        let record = self.record.as_ref().filter(|(tick, _)| *tick == self.tick());
        match follow {
            Follow::Ticks => true,
            // A vacant id and a witness's vote are nowhere, and a game may have citizens who are.
            Follow::Citizen(_) if record.is_some_and(|(_, record)| area_of(record).is_none()) => {
                true
            }
            _ => self.surroundings.is_some(),
        }
    }
}

impl Surroundings {
    pub fn scene(&self, area: Area) -> Option<&Scene> {
        self.scenes.iter().find(|scene| scene.0 == area).map(|scene| &scene.1)
    }

    pub fn sights(&self) -> impl Iterator<Item = (SightKey, &[u8])> {
        self.scenes.iter().flat_map(|(_, scene)| scene.sights())
    }

    /// Those of the whole scenes, in the order of `scenes`.
    pub fn hashes(&self) -> impl Iterator<Item = Hash> {
        self.leaves.iter().map(|&(_, hash)| hash)
    }

    /// The scenes' hashes are still to be proved, and `update` is left with no lean scene.
    /// Also returns what one bit less of thinning would show.
    fn rebuild(
        update: &mut SurroundingsUpdate,
        held: Option<&Self>,
        viewer: EntityId,
        founding: &Founding,
    ) -> Result<(Self, CrowdSize), Lie> {
        let areas = update.centre.surroundings(founding.world.areas_per_side);
        let filter = CrowdFilter::new(viewer, update.thinning).ok_or(Lie::Scenes)?;
        if areas.len() != update.scenes.len() {
            return Err(Lie::Scenes);
        }
        let mut scenes = Vec::with_capacity(areas.len());
        for (&area, change) in areas.iter().zip(&mut update.scenes) {
            let old = if change.is_whole() {
                Scene::empty(filter)
            } else {
                let old = held.and_then(|held| held.scene(area)).ok_or(Lie::Scenes)?;
                old.thinned(filter).ok_or(Lie::Withheld)?
            };
            change.expand(&old).map_err(|_| Lie::Scenes)?;
            scenes.push(old);
        }
        // Outside a crowd, most of the nine have not changed.
        let changed = update.scenes.iter().enumerate().filter_map(|(at, change)| match change {
            SceneUpdate::Delta(it) | SceneUpdate::Whole(it) if !it.0.is_empty() => Some((at, it)),
            _ => None,
        });
        let made = Scene::apply_each(changed.clone().map(|(at, entries)| (&scenes[at], entries)));
        for ((at, _), scene) in changed.zip(made.map_err(|_| Lie::Scenes)?) {
            scenes[at] = scene;
        }
        let census = filter.census(&scenes, &update.unseen).map_err(|_| Lie::Scenes)?;
        let leaves: Vec<_> = areas.iter().map(|area| area.leaf()).zip(census.hashes).collect();
        let meter = held.map_or_else(CrowdMeter::default, |held| held.meter);
        let (centre, citizen_count) = (update.centre, census.citizen_count);
        let scenes = areas.into_iter().zip(scenes).collect();
        Ok((Self { centre, filter, citizen_count, scenes, leaves, meter }, census.wider))
    }
}

/// The ticks of an answer about `asked`, each with all of the citizen's receipts in it.
pub fn verify_found(
    found: Vec<Recalled>,
    asked: RangeInclusive<Tick>,
    citizen: EntityId,
    founding: &Founding,
    cache: Option<&CertificateCache>,
) -> Result<Vec<(Tick, Vec<Receipt>)>, Lie> {
    let ticks = || found.iter().map(|it| it.certificate.header.tick);
    if !(1..=SEARCH_TICKS_MAX).contains(&(found.len() as u64))
        || !ticks().is_sorted_by(|one, next| one < next)
        || !ticks().all(|tick| asked.contains(&tick))
    {
        return Err(Lie::Malformed);
    }
    let (mut verified, mut vouched) = (Vec::new(), None);
    for Recalled { certificate, receipts } in found.into_iter().rev() {
        let header = certificate.header;
        // Headers chain, so one certificate proves a run of ticks.
        if vouched.replace(header.previous) != Some(header.state_hash()) {
            verify_certificate(certificate, founding, cache)?;
        }
        receipts.verify(citizen, &header).map_err(|_| Lie::Receipts)?;
        verified.push((header.tick, receipts.receipts));
    }
    verified.reverse();
    Ok(verified)
}

pub fn verify_certificate(
    certificate: Certificate,
    founding: &Founding,
    cache: Option<&CertificateCache>,
) -> Result<Arc<Certified>, CertificateError> {
    match cache {
        Some(cache) => cache.verify(certificate, founding),
        None => Ok(Arc::new(certificate.verify(founding)?)),
    }
}

pub fn verify_fullness(
    proof: &Fullness,
    founding: &Founding,
    cache: Option<&CertificateCache>,
) -> bool {
    let Some(cache) = cache else { return proof.holds(founding) };
    let slot = &cache.full[proof.tick.0 as usize % cache.full.len()];
    let claim = Some((founding.id(), proof.tick));
    if *slot.read().unwrap_or_else(PoisonError::into_inner) == claim {
        return true;
    }
    let holds = proof.holds(founding);
    if holds {
        *slot.write().unwrap_or_else(PoisonError::into_inner) = claim;
    }
    holds
}

/// Lets the clients of one process share the costly part of a tick, its BLS check.
///
/// The cache goes by header: witnesses add up different signers, and any one valid sum will do.
pub struct CertificateCache {
    certified: [RwLock<Option<Arc<Certified>>>; 128],
    /// Worlds and their ticks that were proved full.
    full: [RwLock<Option<(Hash, Tick)>>; 16],
}

impl Default for CertificateCache {
    fn default() -> Self {
        Self { certified: std::array::from_fn(|_| RwLock::default()), full: Default::default() }
    }
}

impl CertificateCache {
    pub fn verify(
        &self,
        certificate: Certificate,
        founding: &Founding,
    ) -> Result<Arc<Certified>, CertificateError> {
        let header = certificate.header;
        let slot = &self.certified[header.tick.0 as usize % self.certified.len()];
        let known = slot.read().unwrap_or_else(PoisonError::into_inner).clone();
        let is_ours = header.world == founding.id()
            && header.epoch == founding.committees.at(header.tick).epoch();
        if let Some(known) = known.filter(|known| is_ours && known.header == header) {
            return Ok(known);
        }
        // No lock is held meanwhile, or forged certificates would hold up every thread.
        let certified = Arc::new(certificate.verify(founding)?);
        *slot.write().unwrap_or_else(PoisonError::into_inner) = Some(certified.clone());
        Ok(certified)
    }
}
