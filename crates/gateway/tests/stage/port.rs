//! A real gateway on a real port, in front of a stage.

use super::Stage;
use bytes::Bytes;
use futures::{SinkExt, StreamExt, future::BoxFuture};
use hollowmere_client::Socket;
use hollowmere_gateway::{
    Config, Delivered, Gateway, LaneLoad, Limits, NewestFullness, NextSeal, Recent, Serving,
    Source, Status, TickReceipts, Upcoming,
};
use hollowmere_host::watch;
use hollowmere_network::Topic;
use hollowmere_protocol::{
    Action, CheckedAction, Founding, Tick,
    api::{self, Follow, Hello, Reason, Recalled, Reply, Request, Resume},
    decode, encode,
    packed::Packing,
};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio_tungstenite::tungstenite::{Error, Message, client::IntoClientRequest};

pub struct Backstage {
    pub founding: Arc<Founding>,
    pub stage: Mutex<Stage>,
    pub recent: watch::Sender<Arc<Recent>>,
    pub has_lease: Mutex<bool>,
    /// Rounds of probes fail although the lease lasts, as at the start of a halt.
    pub is_halting: Mutex<bool>,
    /// No round of probes ends while a test holds this for writing.
    pub round_gate: Arc<tokio::sync::RwLock<()>>,
    pub rounds_wanted: Mutex<usize>,
    pub upcoming: watch::Sender<Option<Arc<Upcoming>>>,
    /// `None` for a lane that is full.
    pub lane: Mutex<Option<Vec<Action>>>,
    /// History answers nobody while a test holds this for writing.
    pub history_gate: tokio::sync::RwLock<()>,
    /// History reads one tick at a time, and each takes so long.
    pub read_time: tokio::sync::Mutex<Duration>,
    /// The ticks that history was asked for.
    pub wanted: Mutex<Vec<Tick>>,
    /// What history says that it has read for each answer to a follower.
    pub read_bytes: Mutex<usize>,
    /// Each admitted action's sequence number, and when that was.
    pub admissions: Mutex<Vec<(u64, SystemTime)>>,
    pub rounds: Mutex<Vec<Delivered>>,
    pub fullness: NewestFullness,
}

impl Backstage {
    pub fn serve(stage: Stage, limits: Limits, threads: usize) -> (Arc<Self>, Serving) {
        let (backstage, gateway) = Self::with_gateway(stage, limits);
        (backstage, gateway.serve(([127, 0, 0, 1], 0).into(), <_>::default(), threads).unwrap())
    }

    /// For a test whose clock is paused, so that work takes no time however busy the machine is.
    pub fn serve_paused(stage: Stage, limits: Limits) -> (Arc<Self>, Serving) {
        // A paused clock would leap to the next timer while bytes are still in the kernel.
        tokio::spawn(async {
            loop {
                tokio::time::sleep(Duration::from_millis(1)).await;
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let (backstage, gateway) = Self::with_gateway(stage, limits);
        (backstage, gateway.serve_here(([127, 0, 0, 1], 0).into()).unwrap())
    }

    fn with_gateway(stage: Stage, limits: Limits) -> (Arc<Self>, Arc<Gateway>) {
        let backstage = Arc::new(Self {
            founding: stage.founding.clone(),
            recent: watch::Sender::new(stage.recent(stage.newest()).into()),
            has_lease: true.into(),
            fullness: NewestFullness::default(),
            is_halting: false.into(),
            round_gate: Arc::default(),
            rounds_wanted: Mutex::default(),
            upcoming: watch::Sender::default(),
            stage: stage.into(),
            lane: Some(Vec::new()).into(),
            history_gate: tokio::sync::RwLock::default(),
            read_time: <_>::default(),
            wanted: Mutex::default(),
            read_bytes: Mutex::default(),
            admissions: Mutex::default(),
            rounds: Mutex::default(),
        });
        let gateway = Gateway::new(backstage.clone(), Config { limits, ..Config::default() });
        (backstage, gateway)
    }

    /// Certifies a tick of all that was admitted.
    pub fn advance(&self) {
        let mut stage = self.stage.lock();
        stage.advance(self.lane.lock().replace(Vec::new()).unwrap_or_default());
        self.recent.send_replace(stage.recent(stage.newest()).into());
    }

    pub fn hello(&self, follow: Follow, after: Option<Tick>) -> Hello {
        let resume = after.map(|after| Resume { after, centre: None });
        Hello {
            version: api::VERSION,
            world: self.founding.id(),
            follow,
            resume,
            skip_from: Tick::MAX,
        }
    }
}

impl Source for Backstage {
    fn founding(&self) -> &Arc<Founding> {
        &self.founding
    }

    fn watch(&self) -> watch::Receiver<Arc<Recent>> {
        self.recent.subscribe()
    }

    fn has_lease(&self) -> bool {
        *self.has_lease.lock()
    }

    fn confirm(&self) -> BoxFuture<'static, bool> {
        *self.rounds_wanted.lock() += 1;
        let (gate, has_lease) =
            (self.round_gate.clone(), self.has_lease() && !*self.is_halting.lock());
        Box::pin(async move {
            drop(gate.read().await);
            has_lease
        })
    }

    fn watch_upcoming(&self) -> watch::Receiver<Option<Arc<Upcoming>>> {
        self.upcoming.subscribe()
    }

    fn takes_actions(&self) -> bool {
        self.recent.borrow().newest_if_current().is_some()
    }

    fn hops(&self) -> Option<u8> {
        self.takes_actions().then_some(0)
    }

    fn until_seal(&self) -> Option<NextSeal> {
        None
    }

    fn lane_load(&self) -> LaneLoad {
        LaneLoad::default()
    }

    fn fullness(&self) -> NewestFullness {
        self.fullness.clone()
    }

    fn room(&self) -> usize {
        if self.lane.lock().is_some() { usize::MAX } else { 0 }
    }

    fn submit(&self, action: CheckedAction) -> Result<(), Reason> {
        self.admissions.lock().push((action.sequence, SystemTime::now()));
        self.lane.lock().as_mut().ok_or(Reason::Busy).map(|lane| lane.push(action.into_action()))
    }

    fn delivered(&self, round: Delivered) {
        self.rounds.lock().push(round);
    }

    fn past(&self, tick: Tick) -> BoxFuture<'_, Option<Arc<TickReceipts>>> {
        self.wanted.lock().push(tick);
        Box::pin(async move {
            let _open = self.history_gate.read().await;
            let time = self.read_time.lock().await;
            if !time.is_zero() {
                tokio::time::sleep(*time).await;
            }
            self.stage.lock().past(tick).map(Arc::new)
        })
    }

    fn status(&self) -> Status {
        Status::default()
    }

    fn answer_from_history(&self, request: Bytes) -> BoxFuture<'_, (Bytes, usize)> {
        Box::pin(async { (self.answer(Topic::History, request).await, *self.read_bytes.lock()) })
    }

    fn answer(&self, topic: Topic, _: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            if matches!(topic, Topic::History) {
                drop(self.history_gate.read().await);
            }
            Bytes::new()
        })
    }
}

/// A stream with no client behind it.
pub struct Raw(pub Socket, Packing);

impl Raw {
    pub async fn open(serving: &Serving) -> Self {
        Self(
            hollowmere_client::connect(&serving.address.to_string()).await.unwrap(),
            Packing::default(),
        )
    }

    /// Through a proxy, or the HTTP status with which it is refused.
    pub async fn open_from(serving: &Serving, address: &str) -> Result<Self, u16> {
        let url = format!("ws://{}{}", serving.address, api::STREAM_PATH);
        let mut request = url.into_client_request().unwrap();
        request.headers_mut().insert("x-forwarded-for", address.parse().unwrap());
        match tokio_tungstenite::connect_async(request).await {
            Ok((socket, _)) => Ok(Self(socket, Packing::default())),
            Err(Error::Http(response)) => Err(response.status().as_u16()),
            Err(error) => panic!("{error}"),
        }
    }

    pub async fn send(&mut self, request: Request) {
        self.0.send(Message::binary(encode(&request))).await.unwrap();
    }

    /// The next reply that is not a status, or `None` at the end.
    pub async fn reply(&mut self) -> Option<Reply> {
        loop {
            let Message::Binary(frame) = self.0.next().await?.ok()? else { continue };
            match self.1.unpack(decode(&frame).unwrap()).unwrap() {
                Reply::Status(_) => {}
                reply => return Some(reply),
            }
        }
    }

    /// The end of the open recall: its first tick with receipts. A gateway that is slow says how far it has come, and is asked on.
    pub async fn recall(&mut self, through: Tick) -> Recalled {
        loop {
            let Some(Reply::Recalled(recalled)) = self.reply().await else { panic!("no answer") };
            let tick = recalled.certificate.header.tick;
            if tick == through || !recalled.receipts.receipts.is_empty() {
                return recalled;
            }
            self.send(Request::Recall { from: tick + 1, through }).await;
        }
    }

    pub async fn tick(&mut self) -> Option<Tick> {
        match self.reply().await? {
            Reply::Update(update) => Some(update.certificate.header.tick),
            other => panic!("{other:?}"),
        }
    }
}
