//! Opens a witness's links to the others.

use std::{convert::Infallible, sync::Arc};

use anyhow::Context as _;
use hollowmere_governance::upgrades::Upgrades;
use hollowmere_network::{
    Deliver, Outbox, Sockets,
    links::{Setup, VERSIONS, Wire},
};
use hollowmere_protocol::keys::WitnessKey;
use hollowmere_witness::Handle;

use super::{Node, cannot_listen};
use crate::admin::{BUILD, Tapped};

impl Node {
    /// What arrives goes to `inbox`.
    pub fn connect(
        &self,
        key: &WitnessKey,
        inbox: Arc<dyn Deliver>,
    ) -> anyhow::Result<Arc<dyn Outbox>> {
        self.connect_through(key, inbox, |sockets| sockets)
    }

    /// Tells the links of each upgrade that the world has certified.
    pub(super) async fn follow_upgrades(&self, handle: &Handle) -> Infallible {
        let mut recent = handle.watch();
        while recent.changed().await.is_ok() {
            if let Some((newest, links)) = handle.recent().newest().zip(self.network.get()) {
                links.handle_upgrade(Upgrades::of(&newest.world).newest);
            }
        }
        std::future::pending().await
    }

    /// `wrap` puts something between the links and their sockets.
    pub fn connect_through(
        &self,
        key: &WitnessKey,
        inbox: Arc<dyn Deliver>,
        wrap: impl FnOnce(Arc<dyn Wire>) -> Arc<dyn Wire>,
    ) -> anyhow::Result<Arc<dyn Outbox>> {
        let listen = self.config.listen_witnesses;
        let sockets = Sockets::bind(listen, self.founding.committees.newest().size())
            .with_context(|| cannot_listen(listen, "listen_witnesses"))?;
        let addresses = self.listed.iter().map(|(name, at)| (name.clone(), at.witness.clone()));
        let setup = Setup {
            founding: self.founding.clone(),
            key: key.ed25519().clone(),
            addresses: addresses.collect(),
            versions: VERSIONS,
            build: BUILD.clone(),
            inbox: Arc::new(Tapped(self.tap.clone(), inbox)),
        };
        let network = hollowmere_network::connect(setup, sockets.clone(), wrap(sockets))
            .context("cannot start the links to the other witnesses")?;
        let _ = self.network.set(network.clone());
        Ok(Arc::new(Tapped(self.tap.clone(), network)))
    }
}
