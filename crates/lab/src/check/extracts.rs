//! What an audit needs of the history: each tick's certificate, and its own citizens' receipts.
//!
//! That is under a hundredth of the history for one of 20 bots' machines. But only a whole tick
//! can be checked against its certificate. So the ticks are dealt out among the witnesses' hosts.
//! Each host's [`Clerk`] fetches its ticks once, checks every byte, and gives each bots' machine the
//! receipts that it asks for. A clerk is the lab's own process, and trusts no witness.

use std::{collections::BTreeMap, net::TcpListener, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Router, extract::DefaultBodyLimit, http::StatusCode, routing::post};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use foldhash::HashSet;
use futures::{StreamExt, stream};
use hollowmere::{chain, remote::Remotes};
use hollowmere_history::Fetch;
use hollowmere_host::Tasks;
use hollowmere_protocol::{
    Certificate, ENTITY_DEPTH, EntityId, Founding, Receipt, Tick, TickRecord, decode, encode,
};
use tokio::{runtime::Runtime, sync::Mutex};

use crate::{
    bots::{Plan, record::Tag},
    trial::witness::split,
};

const PATH: &str = "/extracts";
/// The most ticks in one request. At the highest load a witness serves them in under a minute.
const TICKS_MAX: u64 = 100;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(300);
/// A clerk's own witness may be down, lie, or have lost those ticks. Then it asks them all.
const STALL_OF_OWN_MAX: Duration = Duration::from_secs(3);
const STALL_OF_ALL_MAX: Duration = Duration::from_secs(30);

/// Of a tick whose inputs and receipts were checked against its header.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Extract {
    pub certificate: Certificate,
    pub receipts: Vec<Entry>,
}

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Entry {
    pub citizen: EntityId,
    pub action: Tag,
    pub sequence: u64,
    pub outcome: Bytes,
}

impl Extract {
    pub fn of(record: &TickRecord) -> Result<Self> {
        let entry = |(citizen, receipt): (EntityId, &Receipt)| Entry {
            citizen,
            action: Tag::of(&receipt.action),
            sequence: receipt.sequence,
            outcome: receipt.outcome.clone(),
        };
        let receipts = record.receipts()?.iter().map(entry).collect();
        Ok(Self { certificate: record.certificate.clone(), receipts })
    }

    fn only(&self, citizens: &HashSet<EntityId>) -> Self {
        let receipts = self.receipts.iter().filter(|entry| citizens.contains(&entry.citizen));
        Self { certificate: self.certificate.clone(), receipts: receipts.cloned().collect() }
    }
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Request {
    world: hollowmere_protocol::Hash,
    ticks: Range<Tick>,
    citizens: Vec<EntityId>,
}

/// The ticks in order. `None` is one of which no witness gave a true copy, and ends the answer.
type Answer = Vec<Option<Extract>>;
/// A missing tick is remembered too, or each bots' machine in turn would wait for it.
type Held = BTreeMap<Tick, Option<Arc<Extract>>>;

pub struct Clerk {
    founding: Arc<Founding>,
    /// The witnesses' gateways.
    urls: Vec<String>,
    /// The one on this machine.
    own: Option<usize>,
    held: Mutex<Held>,
}

impl Clerk {
    pub fn new(founding: &Founding, gateways: &[String], own: Option<usize>) -> Self {
        let urls = gateways.iter().map(|gateway| format!("http://{gateway}")).collect();
        Self { founding: Arc::new(founding.fresh()), urls, own, held: Mutex::default() }
    }

    /// The TCP port with the number of its witness's UDP port.
    pub fn port(gateway: &str) -> Result<u16> {
        Ok(split(gateway)?.1 + 1)
    }

    /// Answers until the runtime is dropped.
    pub fn serve(self, listener: TcpListener) -> Result<Runtime> {
        let (runtime, clerk) = (Runtime::new()?, Arc::new(self));
        let answer = async move |body: Bytes| {
            let answer = async { clerk.answer(&decode(&body)?).await };
            answer
                .await
                .map(|it| encode(&it))
                .map_err(|it| (StatusCode::BAD_REQUEST, it.to_string()))
        };
        let every_citizen =
            DefaultBodyLimit::max((2 * size_of::<EntityId>()) << (2 * ENTITY_DEPTH));
        let routes = Router::new().route(PATH, post(answer)).layer(every_citizen);
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        runtime.spawn(axum::serve(listener, routes).into_future());
        Ok(runtime)
    }

    async fn answer(&self, Request { world, ticks, citizens }: &Request) -> Result<Answer> {
        ensure!(*world == self.founding.id(), "this host has another world");
        ensure!(ticks.end.since(ticks.start) <= TICKS_MAX, "too many ticks");
        let mut found = Vec::new();
        let mut held = self.held.lock().await;
        for tick in (ticks.start.0..ticks.end.0).map(Tick) {
            if !held.contains_key(&tick) {
                self.fill(&mut held, tick..ticks.end).await?;
            }
            found.push(held[&tick].clone());
            if held[&tick].is_none() {
                break;
            }
        }
        drop(held);
        let citizens = citizens.iter().copied().collect();
        Ok(found.into_iter().map(|extract| Some(extract?.only(&citizens))).collect())
    }

    /// Adds these ticks, up to and including the first that no witness gives.
    async fn fill(&self, held: &mut Held, ticks: Range<Tick>) -> Result<()> {
        let mut next = ticks.start;
        let all = Remotes::new(&self.urls)?;
        chain::fetch(&all, &self.founding).await?;
        let own = self.own.map(|own| Remotes::new([&self.urls[own]])).transpose()?;
        let own = own.map(|own| (own, STALL_OF_OWN_MAX));
        for (remotes, patience) in own.into_iter().chain([(all, STALL_OF_ALL_MAX)]) {
            let (tasks, peers) = (Tasks::on_tokio(), remotes.peers());
            let mut fetch = Fetch::start(&tasks, &self.founding, &peers, next..ticks.end);
            while let Some(record) = fetch.next_unless_stalled(patience).await {
                let extract = tokio::task::spawn_blocking(move || Extract::of(&record)).await??;
                held.insert(next, Some(Arc::new(extract)));
                next += 1;
                if next == ticks.end {
                    return Ok(());
                }
            }
        }
        held.insert(next, None);
        Ok(())
    }
}

/// Ticks 1 to `last` with the receipts of `citizens`, from the hosts of the witnesses at `gateways`.
/// Each has a valid certificate. The plan's founding record must know the hand-overs.
pub fn fetch<'a>(
    plan: &'a Plan,
    gateways: &'a [String],
    last: Tick,
    citizens: Vec<EntityId>,
) -> Result<impl Iterator<Item = Result<Extract>> + 'a> {
    let client = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIME_MAX);
    let (runtime, client) = (Runtime::new()?, client.timeout(ANSWER_TIME_MAX).build()?);
    // From the plan, so that all bots' machines ask the same host for the same ticks.
    let each = plan.tick_at(plan.end_ms()).0.div_ceil(gateways.len() as u64).clamp(1, TICKS_MAX);
    let ask = move |(host, first): (usize, u64)| {
        let ticks = Tick(first)..Tick(first + each).min(last + 1);
        let request = Request { world: plan.founding.id(), ticks, citizens: citizens.clone() };
        ask(client.clone(), &plan.founding, gateways, host, request)
    };
    let parts = (1..=last.0).step_by(each as usize).enumerate();
    let mut answers = Box::pin(stream::iter(parts).map(ask).buffered(gateways.len()));
    let answers = std::iter::from_fn(move || runtime.block_on(answers.next()));
    let extracts = answers.flat_map(|answer| match answer {
        Ok(extracts) => Vec::from_iter(extracts.into_iter().map(Ok)),
        Err(error) => vec![Err(error)],
    });
    Ok(extracts.zip(1_u64..).map(|(extract, tick)| {
        let extract =
            extract?.with_context(|| format!("no witness gave a true copy of tick {tick}"))?;
        extract.certificate.clone().verify(&plan.founding)?;
        Ok(extract)
    }))
}

/// Asks each host in turn, from `first` on. Where witnesses run without hosts, this process is the clerk.
async fn ask(
    client: reqwest::Client,
    founding: &Founding,
    gateways: &[String],
    first: usize,
    request: Request,
) -> Result<Answer> {
    let body = Bytes::from(encode(&request));
    let ask = async |gateway: &String| {
        let url = format!("http://{}:{}{PATH}", split(gateway)?.0, Clerk::port(gateway)?);
        let response = client.post(url).body(body.clone()).send().await?.error_for_status()?;
        decode(&response.bytes().await?).context("its answer cannot be read")
    };
    for gateway in gateways.iter().cycle().skip(first).take(gateways.len()) {
        match ask(gateway).await {
            Ok(answer) => return Ok(answer),
            Err(error) => tracing::warn!("the host of {gateway} gave no extracts: {error:#}"),
        }
    }
    Clerk::new(founding, gateways, None).answer(&request).await
}
