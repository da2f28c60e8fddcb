//! A relay as a process: its settings and its ports. It keeps nothing on disk.

pub mod admin;
mod line;

use std::sync::Arc;

use anyhow::{Context as _, bail};
use hollowmere_gateway::{Feed, Gateway, MachineClock, Sentry, Upstream};
use hollowmere_network::Uplink;
use hollowmere_protocol::{Card, Founding};
use hollowmere_relay::{Relay, Workers, link::measure};

use crate::{
    Program, files,
    node::{addresses, config::Config, port, stop_signal},
};

pub struct RelayNode {
    pub program: Program,
    pub config: Config,
    pub founding: Arc<Founding>,
    /// Its witness's.
    pub card: Card,
    pub relay: Arc<Relay>,
    /// Empty without an address list.
    addresses: Vec<addresses::Address>,
    sentry: Arc<Sentry>,
}

impl RelayNode {
    /// Refuses wrong settings with a sentence that says what to do. A relay runs no rules, so it serves any game.
    pub fn open(program: Program, config: Config) -> anyhow::Result<Self> {
        let card = config.relay_for.as_deref();
        let card =
            card.context("name the card of this relay's witness: `--relay-for NAME.card.json`")?;
        let card: Card = files::read_json(card, "a card")?;
        let founding = Arc::new(files::read_founding(&config.founding)?);
        let addresses = match config.addresses.try_exists()? {
            // A relay learns the hand-overs only later, so a newcomer's line counts as much as a founder's.
            true => addresses::read_lines(&config.addresses)?.into_values().collect(),
            false => Vec::new(),
        };
        let sentry = Sentry::new(card.ed25519);
        let line = Box::new(line::Lines::new(sentry.link.clone(), &config.follow)?);
        let workers = Workers::for_relay(config.threads);
        let relay = Relay::new(founding.clone(), line, Box::<MachineClock>::default(), workers);
        Ok(Self { program, config, founding, card, relay, addresses, sentry })
    }

    /// Serves players from `feed` and `upstream`, which are [`Self::relay`]'s outside of trials, until SIGTERM or Ctrl-C.
    pub async fn serve(
        &self,
        feed: Box<dyn Feed>,
        upstream: Arc<dyn Upstream>,
    ) -> anyhow::Result<()> {
        let (config, stop) = (&self.config, stop_signal()?);
        let (gateways, owners) = addresses::for_players(&self.addresses);
        let uplink = Uplink::measured();
        let gateway = hollowmere_gateway::Config {
            limits: port::within_open_files(config.limits),
            gateways,
            owners,
            sentry: Some(self.sentry.clone()),
            uplink: uplink.clone(),
            ..Default::default()
        };
        let gateway = Gateway::for_relay(feed, upstream, gateway);
        let page = crate::page::choose(self.program, &self.founding.game, config.page.as_deref())?;
        let port::Ports { public, links, admin, .. } = port::open(&gateway, page, config).await?;
        let routes = admin::routes(self, gateway);
        let (witness, world) = (&self.card.name, self.founding.id());
        tracing::info!(witness, %world, public = %public.address, admin = %config.listen_admin, "started a relay");
        // On the link's own thread, an action or a certificate waits for no other thread to wake.
        let (relay, measuring) = (self.relay.clone(), measure(self.sentry.link.clone(), uplink));
        let running = links.runtime().spawn(async move { tokio::join!(relay.run(), measuring) });
        tokio::select! {
            served = axum::serve(admin, routes).into_future() => served?,
            _ = running => bail!("a bug has ended the feed; report it, and start the relay again"),
            () = links.failed() => bail!("the listener for the witness has failed; start the relay again"),
            () = stop => tracing::info!("stopping"),
        }
        Ok(())
    }
}
