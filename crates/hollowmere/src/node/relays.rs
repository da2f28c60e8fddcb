//! A witness dials its relays, and feeds them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use hollowmere_gateway::{LinkServer, MachineClock, Serving, Source};
use hollowmere_network::{Uplink, links::followers::Link};
use hollowmere_protocol::{Hash, keys::SecretKey};
use hollowmere_relay::{Publisher, Workers, link};

use crate::remote::Remotes;

/// Between two calls to a relay.
const PAUSE: Duration = Duration::from_millis(200);
/// A relay asks how its witness is doing ten times a second.
const SILENCE: Duration = Duration::from_millis(250);

pub struct Relays {
    pub remotes: Remotes,
    /// `None` if there are no relays.
    pub publisher: Option<Arc<Publisher>>,
}

impl Relays {
    pub fn new(urls: &[String], source: &Arc<dyn Source>, uplink: &Uplink) -> anyhow::Result<Self> {
        let publisher = || {
            Publisher::new(
                source.clone(),
                uplink.clone(),
                Box::<MachineClock>::default(),
                Workers::for_witness(),
            )
        };
        Ok(Self { remotes: Remotes::new(urls)?, publisher: (!urls.is_empty()).then(publisher) })
    }

    /// All of it runs on the links' thread, so that a feed's packets take no thread that votes.
    pub async fn feed(
        &self,
        (key, world): (&SecretKey, Hash),
        public: &Serving,
        links: &LinkServer,
    ) -> Infallible {
        if let Some(publisher) = self.publisher.clone() {
            let (remotes, key, port) = (self.remotes.clone(), key.clone(), public.relayed_ports());
            let keeper = publisher.clone();
            links.runtime().spawn(async move { keeper.keep().await });
            links.runtime().spawn(async move {
                let serve = |link: Link| {
                    let port = port(link.address());
                    tokio::spawn(link::serve(link, publisher.clone(), port));
                };
                let dialling = remotes.keep_links((&key, world), PAUSE, serve);
                tokio::join!(dialling, remotes.close_links_of_the_restarted(SILENCE))
            });
        }
        std::future::pending().await
    }
}
