//! A scene as JSON. A crowd takes as long to write as hundreds of other answers, so it is written once
//! for all who ask in one tick.

use super::{
    Problem, json, json_response,
    words::{Words, aside},
};
use crate::{
    Gateway,
    limits::REQUEST_MESSAGES,
    occupancy::Visitor,
    turns::{Turn, Turns},
};
use axum::response::Response;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use hollowmere_protocol::{Area, CROWD_MAX, EntityId, SceneProof, Tick, api::Reason, encode};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// A scene costs one more request for each so many bytes, and one that is shorter is no crowd.
const BYTES_PER_REQUEST: usize = 8 << 10;
/// Each may take a few megabytes.
const KEPT_MAX: usize = 8;

type View = (Tick, Area, EntityId);
type Writing = Shared<BoxFuture<'static, Result<Bytes, Reason>>>;

#[derive(Default)]
pub(crate) struct WrittenScenes {
    /// The crowds that were last asked for, oldest first.
    kept: Mutex<VecDeque<(View, Writing)>>,
    /// A scene is in memory while its words are paid for.
    turns: Turns,
}

impl WrittenScenes {
    /// Others join the writing, so it has had its turn already, and it ends even if all of them hang up.
    fn get(
        &self,
        view: View,
        write: impl Future<Output = Result<Bytes, Reason>> + Send + 'static,
    ) -> Writing {
        let mut kept = self.kept.lock();
        if let Some((_, writing)) = kept.iter().find(|(other, _)| *other == view) {
            return writing.clone();
        }
        if kept.len() == KEPT_MAX {
            kept.pop_front();
        }
        let writing = tokio::spawn(write).map(|written| written.map_err(|_| Reason::NotReady)?);
        let writing = writing.boxed().shared();
        kept.push_back((view, writing.clone()));
        writing
    }
}

pub(super) async fn scene_for(
    gateway: &Arc<Gateway>,
    visitor: &Visitor,
    area: Area,
    viewer: EntityId,
) -> Result<Response, Problem> {
    // Nothing is held during the wait.
    let length = gateway.newest().await?.world.scene(area).length().min(CROWD_MAX.bytes as usize);
    gateway.messages.pay(visitor, (length / BYTES_PER_REQUEST) as u64 * REQUEST_MESSAGES).await;
    let turn = gateway.written_scenes.turns.take(visitor.sender.origin).await;
    let writing = write(gateway.clone(), visitor.clone(), turn, area, viewer);
    if length < BYTES_PER_REQUEST {
        return Ok(json_response(writing.await?));
    }
    let view = (gateway.newest_held()?.certified.tick(), area, viewer);
    Ok(json_response(gateway.written_scenes.get(view, writing).await?))
}

/// Takes the newest tick only in its turn, so that no request keeps an old world alive while it waits.
async fn write(
    gateway: Arc<Gateway>,
    visitor: Visitor,
    _turn: Turn,
    area: Area,
    viewer: EntityId,
) -> Result<Bytes, Reason> {
    let saved = gateway.newest_held()?;
    let read = move || {
        let scene = saved.world.scene(area);
        let proof = SceneProof::new(scene, viewer, saved.world.prove_scenes(&[area]));
        let sights = Vec::from_iter(proof.scene.changes().map(|(key, it)| (key, it.to_vec())));
        let answer = json::Scene {
            certificate: saved.certified.certificate().clone(),
            citizens: scene.citizen_count(),
            thinning: proof.thinning,
            sights: Vec::new(),
            proof: encode(&proof),
        };
        (answer, sights)
    };
    let (answer, sights) = aside(read).await?;
    let _held = visitor.hold(2 * answer.proof.len() as u64, &[]);
    let words = Words::of_each(sights.len(), move |describer, at| {
        json::Sight::new(describer, (sights[at].0, &sights[at].1))
    });
    gateway.answer_in_words(&visitor, words, move |sights| json::Scene { sights, ..answer }).await
}
