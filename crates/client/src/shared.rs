//! Work that the clients of one process can share.

use hollowmere_protocol::{
    Area, Certificate, CertificateError, Certified, Founding, Scene, SceneDelta, SceneError, Tick,
};
use std::sync::{Arc, Mutex, PoisonError, RwLock};

/// Two ticks of a map of 128 x 128 areas.
const SCENE_SLOTS: usize = 1 << 15;

/// Lets the clients of one process share the costly part of a tick, its BLS check.
///
/// The cache goes by header: witnesses add up different signers, and any one valid sum will do.
pub struct CertificateCache {
    certificates: [RwLock<Option<Arc<Certified>>>; 128],
    scenes: Vec<Mutex<Option<Box<Step>>>>,
}

/// `before.apply(delta)` is `after`. That says nothing of whether any of them is certified.
struct Step {
    before: Scene,
    delta: SceneDelta,
    after: Scene,
}

impl Default for CertificateCache {
    fn default() -> Self {
        Self { certificates: std::array::from_fn(|_| RwLock::default()), scenes: Vec::new() }
    }
}

impl CertificateCache {
    /// The clients also share the scene that a delta leads to, and so its hash. Each still proves that
    /// hash by the proof that it was sent. This halves the cost of thousands of clients, and more in a crowd, but only adds
    /// to that of a few who are far apart, so it is not the default: see journal/packed-updates.md.
    pub fn with_scenes() -> Self {
        Self { scenes: (0..SCENE_SLOTS).map(|_| Mutex::default()).collect(), ..Self::default() }
    }

    pub fn verify(
        &self,
        certificate: Certificate,
        founding: &Founding,
    ) -> Result<Arc<Certified>, CertificateError> {
        let header = certificate.header;
        let slot = &self.certificates[header.tick.0 as usize % self.certificates.len()];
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

    /// As [`Scene::apply_each`], for the scenes of these areas.
    pub(crate) fn apply_each(
        &self,
        tick: Tick,
        areas: &[Area],
        changed: Vec<(Scene, &SceneDelta)>,
    ) -> Result<Vec<Scene>, SceneError> {
        let slot = |at: usize| {
            let number = 2 * areas[at].leaf() as usize + (tick.0 % 2) as usize;
            Some(
                self.scenes
                    .get(number % SCENE_SLOTS)?
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner),
            )
        };
        let (mut scenes, mut missed) = (Vec::with_capacity(changed.len()), Vec::new());
        for (at, (before, delta)) in changed.into_iter().enumerate() {
            if delta.0.is_empty() {
                scenes.push(before);
            } else if let Some(Some(step)) = slot(at).as_deref()
                && (&step.before, &step.delta) == (&before, delta)
            {
                scenes.push(step.after.clone());
            } else {
                scenes.push(before);
                missed.push((at, delta));
            }
        }
        if missed.is_empty() {
            return Ok(scenes);
        }
        let made = Scene::apply_each(missed.iter().map(|&(at, delta)| (&scenes[at], delta)))?;
        for ((at, delta), after) in missed.into_iter().zip(made) {
            let before = std::mem::replace(&mut scenes[at], after.clone());
            if let Some(mut slot) = slot(at) {
                *slot = Some(Step { before, delta: delta.clone(), after }.into());
            }
        }
        Ok(scenes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::SightKey;

    #[test]
    fn a_shared_scene_is_given_only_for_the_same_scene_and_the_same_delta() {
        let delta = |id, sight| SceneDelta::new([(SightKey::new(id, 0), sight)]);
        let (cache, empty) = (CertificateCache::with_scenes(), Scene::default());
        let other = empty.apply(&delta(2, "neighbour")).unwrap();
        let (truth, lie) = (delta(1, "true"), delta(1, "false"));
        for (before, delta) in
            [(&empty, &lie), (&empty, &truth), (&empty, &truth), (&other, &truth)]
        {
            let shared =
                cache.apply_each(Tick(1), &[Area { x: 0, y: 0 }], vec![(before.clone(), delta)]);
            assert_eq!(shared.unwrap(), [before.apply(delta).unwrap()]);
        }
    }
}
