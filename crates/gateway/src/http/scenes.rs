//! A scene as JSON. A crowd takes as long to write as hundreds of other answers, so it is written once
//! for all who ask in one tick, and on a thread that serves no stream.

use super::{Problem, json, json_bytes, json_response};
use crate::{Gateway, limits::REQUEST_MESSAGES, occupancy::Visitor};
use axum::response::Response;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use hollowmere_protocol::{Area, CROWD_MAX, EntityId, SceneProof, Tick, api::Reason, encode};
use hollowmere_state::Describer;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};
use tokio::task::spawn_blocking;

/// A scene costs one more request for each so many bytes, and one that is shorter is no crowd.
const BYTES_PER_REQUEST: usize = 8 << 10;
/// Each may take a few megabytes.
const KEPT_MAX: usize = 8;

type View = (Tick, Area, EntityId);
/// `None` if the witness is no longer ready.
type Writing = Shared<BoxFuture<'static, Option<Bytes>>>;

/// The crowds that were last asked for, oldest first.
#[derive(Default)]
pub(crate) struct WrittenScenes(Mutex<VecDeque<(View, Writing)>>);

impl WrittenScenes {
    fn get(&self, view: View, write: impl FnOnce() -> Option<Bytes> + Send + 'static) -> Writing {
        let mut kept = self.0.lock();
        if let Some((_, writing)) = kept.iter().find(|(other, _)| *other == view) {
            return writing.clone();
        }
        if kept.len() == KEPT_MAX {
            kept.pop_front();
        }
        let writing = spawn_blocking(write).map(|written| written.ok()?).boxed().shared();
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
    if length < BYTES_PER_REQUEST {
        return Ok(json_response(write(gateway, area, viewer)?));
    }
    let (view, writer) = ((gateway.newest_held()?.certified.tick(), area, viewer), gateway.clone());
    let writing = gateway.written_scenes.get(view, move || write(&writer, area, viewer).ok());
    Ok(json_response(writing.await.ok_or(Reason::NotReady)?))
}

/// Takes the newest tick only now, so that no request keeps an old world alive while it waits.
fn write(gateway: &Gateway, area: Area, viewer: EntityId) -> Result<Bytes, Reason> {
    let saved = gateway.newest_held()?;
    let describer = Describer::new(gateway.config.game, gateway.founding(), &saved.world);
    let scene = saved.world.scene(area);
    let proof = SceneProof::new(scene, viewer, saved.world.prove_scenes(&[area]));
    Ok(json_bytes(&json::Scene {
        certificate: saved.certified.certificate().clone(),
        citizens: scene.citizen_count(),
        thinning: proof.thinning,
        sights: proof.scene.changes().map(|it| json::Sight::new(describer, it)).collect(),
        proof: encode(&proof),
    }))
}
