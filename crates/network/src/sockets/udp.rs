//! A witness's UDP sockets.
//!
//! All peers' batches arrive within the same few milliseconds, and a default Linux lets one socket
//! hold only about 180 datagrams. So many sockets share the port, and the kernel spreads the peers
//! over them.

use crate::{
    address::canonical,
    links::{Datagrams, Wire},
};
use mio::{Interest, Registry, Token, unix::SourceFd};
use parking_lot::Mutex;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use std::{
    hash::{BuildHasher, RandomState},
    io::{self, IoSliceMut},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsRawFd,
    sync::{Arc, OnceLock},
};

/// Asked for each socket, each way. The kernel gives what its settings allow.
const BUFFER_BYTES: usize = 1 << 20;
/// The kernel joins a peer's datagrams up to this length.
const JOINED_BYTES_MAX: usize = 64 << 10;
const SHARING_MAX: usize = 256;

struct Socket {
    inner: socket2::Socket,
    state: UdpSocketState,
}

impl Socket {
    fn bind(address: SocketAddr, is_shared: bool) -> io::Result<Self> {
        let inner = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            inner.set_only_v6(false)?;
        }
        inner.set_reuse_port(is_shared)?;
        inner.set_recv_buffer_size(BUFFER_BYTES)?;
        inner.set_send_buffer_size(BUFFER_BYTES)?;
        inner.bind(&address.into())?;
        Ok(Self { state: UdpSocketState::new((&inner).into())?, inner })
    }

    fn register(&self, registry: &Registry, index: usize) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.inner.as_raw_fd()), Token(index), Interest::READABLE)
    }
}

pub struct Sockets {
    address: SocketAddr,
    listening: Mutex<Vec<Arc<Socket>>>,
    /// For IPv4 and IPv6 peers that the listening address cannot reach. Opened when first needed.
    outgoing: Mutex<[Option<Arc<Socket>>; 2]>,
    registry: OnceLock<Registry>,
    spread: RandomState,
}

pub struct Buffers(Vec<u8>);

impl Default for Buffers {
    fn default() -> Self {
        Self(vec![0; BATCH_SIZE * JOINED_BYTES_MAX])
    }
}

impl Sockets {
    pub fn bind(address: SocketAddr, witness_count: usize) -> io::Result<Arc<Self>> {
        // Shared only once it is bound, so that a port which another process has is refused.
        let first = Socket::bind(address, false)?;
        first.inner.set_reuse_port(true)?;
        let address = first.inner.local_addr()?.as_socket().expect("it is an internet socket");
        let listening = vec![Arc::new(first)].into();
        let (outgoing, registry, spread) = Default::default();
        let sockets = Self { address, listening, outgoing, registry, spread };
        sockets.grow_to(witness_count)?;
        Ok(Arc::new(sockets))
    }

    pub(super) fn grow_to(&self, witness_count: usize) -> io::Result<()> {
        let mut listening = self.listening.lock();
        for index in listening.len()..(if crate::knob!("SOCKETS", 0.0) > 0.0 { crate::knob!("SOCKETS", 0.0) as usize } else { witness_count.min(32) }) {
            let socket = Socket::bind(self.address, true)?;
            if let Some(registry) = self.registry.get() {
                socket.register(registry, index)?;
            }
            listening.push(Arc::new(socket));
        }
        Ok(())
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(super) fn register(&self, registry: &Registry) -> io::Result<()> {
        self.registry.set(registry.try_clone()?).expect("sockets serve one witness");
        (0..)
            .zip(&*self.listening.lock())
            .try_for_each(|(index, socket)| socket.register(registry, index))
    }

    /// Hands on one batch, with each datagram's source and our address. Returns whether more may wait.
    pub(super) fn receive(
        &self,
        Token(index): Token,
        buffers: &mut Buffers,
        mut hand_on: impl FnMut(SocketAddr, Option<IpAddr>, &[u8]),
    ) -> bool {
        let socket = match index.checked_sub(SHARING_MAX) {
            Some(family) => self.outgoing.lock()[family].clone().expect("it is registered"),
            None => self.listening.lock()[index].clone(),
        };
        let mut buffers = buffers.0.chunks_mut(JOINED_BYTES_MAX).map(IoSliceMut::new);
        let mut buffers = [(); BATCH_SIZE].map(|()| buffers.next().expect("there are so many"));
        let mut notes = [RecvMeta::default(); BATCH_SIZE];
        let count = match socket.state.recv((&socket.inner).into(), &mut buffers, &mut notes) {
            Ok(count) => count,
            Err(error) => return error.kind() != io::ErrorKind::WouldBlock,
        };
        for (buffer, note) in buffers.iter().zip(&notes).take(count) {
            for datagram in buffer[..note.len].chunks(note.stride.max(1)) {
                hand_on(canonical(note.addr), note.dst_ip, datagram);
            }
        }
        count == BATCH_SIZE
    }

    fn reaches(&self, to: IpAddr) -> bool {
        let own = self.address.ip();
        let has_family = own == Ipv6Addr::UNSPECIFIED || own.is_ipv4() == to.is_ipv4();
        has_family && (to.is_loopback() || !own.is_loopback())
    }

    fn outgoing(&self, to: IpAddr) -> io::Result<Arc<Socket>> {
        let (family, mut outgoing) = (usize::from(to.is_ipv6()), self.outgoing.lock());
        if let Some(socket) = &outgoing[family] {
            return Ok(socket.clone());
        }
        let any: [IpAddr; 2] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        let socket = Socket::bind((any[family], 0).into(), false)?;
        let registry = self.registry.get().ok_or(io::ErrorKind::NotConnected)?;
        socket.register(registry, SHARING_MAX + family)?;
        Ok(outgoing[family].insert(Arc::new(socket)).clone())
    }
}

impl Wire for Sockets {
    /// A datagram that cannot be sent is lost like any other.
    fn send(&self, Datagrams { to, from, bytes, each_bytes }: Datagrams) {
        let mut destination = to;
        let socket = if from.is_some() || self.reaches(to.ip()) {
            if let (SocketAddr::V6(_), IpAddr::V4(ip)) = (self.address, to.ip()) {
                destination.set_ip(ip.to_ipv6_mapped().into());
            }
            let listening = self.listening.lock();
            listening[self.spread.hash_one(to) as usize % listening.len()].clone()
        } else {
            let Ok(socket) = self.outgoing(to.ip()) else { return };
            socket
        };
        for contents in bytes.chunks(each_bytes * socket.state.max_gso_segments()) {
            let segment_size = (contents.len() > each_bytes).then_some(each_bytes);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: from };
            let _ = socket.state.try_send((&socket.inner).into(), &transmit);
        }
    }
}
