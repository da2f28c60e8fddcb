//! The bytes that each TCP socket on this machine has sent, from the kernel's `sock_diag` table,
//! which is what `ss` prints. Linux keeps no such count for a process.

use std::io;

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketType, ipproto, netlink};

// Layouts from linux/netlink.h, linux/inet_diag.h and linux/tcp.h.
const HEADER_BYTES: usize = 16;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_AND_DUMP: u16 = 0x301;
const ESTABLISHED: u32 = 1 << 1;
const INET_DIAG_INFO: u16 = 2;
const INET_DIAG_MSG_BYTES: usize = 72;
const INODE_AT: usize = 68;
const BYTES_ACKED_AT: usize = 120;

pub struct Socket {
    pub inode: u32,
    pub local_port: u16,
    pub bytes_sent: u64,
}

pub fn sockets() -> io::Result<Vec<Socket>> {
    let kernel = net::socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    net::send(&kernel, &request(), SendFlags::empty())?;
    let (mut sockets, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
    loop {
        let (length, _) = net::recv(&kernel, &mut buffer[..], RecvFlags::empty())?;
        let mut messages = &buffer[..length];
        while let Some(length) = at(messages, 0).map(u32::from_ne_bytes) {
            let body = messages.get(HEADER_BYTES..length as usize);
            let Some(body) =
                body.filter(|_| at(messages, 4) == Some(SOCK_DIAG_BY_FAMILY.to_ne_bytes()))
            else {
                return Ok(sockets);
            };
            sockets.extend(parse(body));
            messages = messages.get((length as usize).next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

fn request() -> [u8; 72] {
    let mut request = [0; 72];
    request[0..4].copy_from_slice(&72_u32.to_ne_bytes());
    request[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request[6..8].copy_from_slice(&REQUEST_AND_DUMP.to_ne_bytes());
    request[16] = AddressFamily::INET.as_raw() as u8;
    request[17] = ipproto::TCP.as_raw().get() as u8;
    request[18] = 1 << (INET_DIAG_INFO - 1);
    request[20..24].copy_from_slice(&ESTABLISHED.to_ne_bytes());
    request
}

fn parse(body: &[u8]) -> Option<Socket> {
    let mut attributes = body.get(INET_DIAG_MSG_BYTES..)?;
    while u16::from_ne_bytes(at(attributes, 2)?) != INET_DIAG_INFO {
        let length = usize::from(u16::from_ne_bytes(at(attributes, 0)?));
        attributes = attributes.get(length.max(4).next_multiple_of(4)..)?;
    }
    Some(Socket {
        inode: u32::from_ne_bytes(at(body, INODE_AT)?),
        local_port: u16::from_be_bytes(at(body, 4)?),
        bytes_sent: u64::from_ne_bytes(at(attributes, 4 + BYTES_ACKED_AT)?),
    })
}

fn at<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    #[test]
    fn the_kernel_says_what_a_socket_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let mut client = TcpStream::connect(("127.0.0.1", port)).unwrap();
        let mut server = listener.accept().unwrap().0;
        server.write_all(&[0; 5_000]).unwrap();
        client.read_exact(&mut [0; 5_000]).unwrap();
        // The answer carries the acknowledgement.
        client.write_all(&[0]).unwrap();
        server.read_exact(&mut [0]).unwrap();
        let sockets = super::sockets().unwrap();
        let ids = (port, rustix::fs::fstat(&server).unwrap().st_ino as u32);
        let own = sockets.iter().filter(|socket| (socket.local_port, socket.inode) == ids);
        let sent = own.map(|socket| socket.bytes_sent);
        assert_eq!(sent.collect::<Vec<_>>(), [5_000]);
    }
}
