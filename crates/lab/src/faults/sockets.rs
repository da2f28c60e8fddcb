//! A partition as real sockets feel it.
//!
//! Dropping messages alone would leave every connection up, and a heal would never need a
//! reconnection. So across a two-way partition the side that dialled falls silent, which makes the
//! other hang up in its own time, and dialling hangs as it does when no SYN is answered.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use commonware_runtime::{
    Clock, Error, IoBufs, Listener, Network, Sink, SinkOf, StreamOf, Supervisor,
};

use super::{Faults, FaultyContext};

/// About how often TCP tries again: a SYN each second, and data after a timeout that has grown.
const RETRY: Duration = Duration::from_secs(1);

struct Route<C> {
    clock: Arc<C>,
    faults: Faults,
    to: SocketAddr,
}

impl<C: Clock> Route<C> {
    async fn open(&self) {
        while self.faults.is_severed_from(self.to) {
            self.clock.sleep(RETRY).await;
        }
    }
}

impl<C: Network + Clock + Supervisor> Network for FaultyContext<C> {
    type Listener = FaultyListener<C>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        self.inner.bind(socket).await.map(FaultyListener)
    }

    async fn dial(&self, to: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let clock = Arc::new(self.inner.child("route"));
        let route = Route { clock, faults: self.faults.clone(), to };
        route.open().await;
        let (inner, stream) = self.inner.dial(to).await?;
        Ok((FaultySink { inner, route: Some(route) }, stream))
    }
}

pub struct FaultyListener<C: Network>(C::Listener);

impl<C: Network + Clock> Listener for FaultyListener<C> {
    type Sink = FaultySink<C>;
    type Stream = StreamOf<C>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (from, inner, stream) = self.0.accept().await?;
        Ok((from, FaultySink { inner, route: None }, stream))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

pub struct FaultySink<C: Network> {
    inner: SinkOf<C>,
    route: Option<Route<C>>,
}

impl<C: Network + Clock> Sink for FaultySink<C> {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if let Some(route) = &self.route {
            route.open().await;
        }
        self.inner.send(buffers).await
    }
}
