//! An attacker's connection. Frames are written and read by hand, because a WebSocket library would
//! refuse to break the rules, and would hold each large update in memory.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use hollowmere_protocol::{
    ActionId,
    api::{self, Reply, Request},
    decode, encode,
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Interest},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
    time::sleep,
};

use super::addresses::{dial, forwarded_for};

/// The first byte of a frame: whether it ends its message, and its opcode.
pub const BINARY: u8 = 0x82;
pub const BINARY_BEGUN: u8 = 0x02;
pub const CONTINUED: u8 = 0x00;
/// Any longer frame is an update, which is counted and not decoded.
const ADVICE_BYTES_MAX: u64 = 125;

pub type Reader = BufReader<OwnedReadHalf>;

/// What the attacker did and heard.
#[derive(Default)]
pub struct Tally {
    pub streams: AtomicU64,
    pub frames_sent: AtomicU64,
    pub bytes_sent: AtomicU64,
    pub bytes_received: AtomicU64,
    pub reasons: Mutex<BTreeMap<String, u64>>,
}

impl Tally {
    pub fn hear(&self, reason: String) {
        *self.reasons.lock().entry(reason).or_default() += 1;
    }
}

/// Appends a frame. Its mask is zero, so the payload stays as it is.
pub fn frame(out: &mut Vec<u8>, first: u8, payload: &[u8]) {
    match payload.len() {
        short @ ..126 => out.extend([first, 0x80 | short as u8]),
        long => out.extend([first, 0x80 | 126, (long >> 8) as u8, long as u8]),
    }
    out.extend([0; 4]);
    out.extend(payload);
}

pub fn request(out: &mut Vec<u8>, request: &Request) {
    frame(out, BINARY, &encode(request));
}

/// Opens a stream. An error says how the witness declined.
pub async fn open(from: IpAddr, to: SocketAddr) -> Result<(Reader, OwnedWriteHalf), String> {
    let broke = |error: io::Error| format!("no answer: {}", error.kind());
    let socket = dial(from, to).await.map_err(broke)?;
    // Closed connections must not use up the ports of an address that honest players share.
    let _ = rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO));
    let (reader, mut writer) = socket.into_split();
    let upgrade = format!(
        "GET {} HTTP/1.1\r\nhost: {to}\r\n{}connection: upgrade\r\nupgrade: websocket\r\n\
         sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
        api::STREAM_PATH,
        forwarded_for(from)
    );
    writer.write_all(upgrade.as_bytes()).await.map_err(broke)?;
    let (mut reader, mut head) = (BufReader::new(reader), String::new());
    while !head.ends_with("\r\n\r\n") {
        if reader.read_line(&mut head).await.map_err(broke)? == 0 {
            return Err(broke(io::ErrorKind::UnexpectedEof.into()));
        }
    }
    match head.split(' ').nth(1).unwrap_or_default() {
        "101" => Ok((reader, writer)),
        status => Err(format!("HTTP {status}")),
    }
}

/// Returns once the witness has closed the connection, and reads nothing.
pub async fn closed(reader: &Reader) {
    while reader.get_ref().ready(Interest::READABLE).await.is_ok_and(|it| !it.is_read_closed()) {
        sleep(Duration::from_millis(50)).await;
    }
}

/// Reads until the stream ends, and tells `refused` of each action that may be sent again.
pub async fn listen(mut reader: Reader, tally: &Tally, mut refused: impl FnMut(ActionId)) {
    loop {
        match next_advice(&mut reader, tally).await {
            Ok(Some(Reply::Refusal(refusal))) => {
                tally.hear(format!("refused: {:?}", refusal.reason));
                if let Some(action) = refusal.action.filter(|_| !refusal.reason.is_final()) {
                    refused(action);
                }
            }
            Ok(Some(Reply::Goodbye(goodbye))) => {
                return tally.hear(format!("goodbye: {goodbye:?}"));
            }
            Ok(_) => {}
            Err(_) => return tally.hear("closed without a goodbye".into()),
        }
    }
}

async fn next_advice(reader: &mut Reader, tally: &Tally) -> io::Result<Option<Reply>> {
    let [first, length] = reader.read_u16().await?.to_be_bytes();
    let length = match length {
        126 => reader.read_u16().await?.into(),
        127 => reader.read_u64().await?,
        length => length.into(),
    };
    if first != BINARY || length > ADVICE_BYTES_MAX {
        let mut update =
            BufReader::with_capacity(length.min(1 << 16) as usize, reader.take(length));
        let read = tokio::io::copy_buf(&mut update, &mut tokio::io::sink()).await?;
        tally.bytes_received.fetch_add(read, Relaxed);
        return Ok(None);
    }
    let mut payload = vec![0; length as usize];
    reader.read_exact(&mut payload).await?;
    tally.bytes_received.fetch_add(length, Relaxed);
    Ok(decode(&payload).ok())
}
