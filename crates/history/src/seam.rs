//! After a fork both branches have certificates. A tick that fills a hole must also fit the ticks
//! beside it, so that no history ever holds a mixture unawares.

use crate::Shared;
use hollowmere_protocol::{Certificate, Tick};

impl Shared {
    /// The certificate of a hole's neighbour, unless that is a hole too.
    pub(crate) async fn neighbour(&self, tick: Tick) -> Option<Certificate> {
        let is_logged = self.log.lock().places.contains_key(&tick);
        if !is_logged && !self.inventory.lock().archived.contains(tick) {
            return None;
        }
        Some(self.verified(tick).await?.0.certificate)
    }

    /// Whether these are of two branches. If so, they are kept as the evidence.
    pub(crate) fn is_fork(&self, base: &Certificate, next: &Certificate) -> bool {
        assert_eq!(base.header.tick.next(), next.header.tick, "only neighbours are compared");
        let is_fork = next.header.previous != base.header.state_hash();
        if is_fork {
            let verify = |it: &Certificate| it.clone().verify(&self.config.founding);
            let evidence = [base, next].map(|it| verify(it).expect("it was verified before"));
            self.fork.send_replace(Some(evidence));
        }
        is_fork
    }
}
