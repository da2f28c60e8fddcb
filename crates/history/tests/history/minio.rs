//! A real S3 server on loopback, in real time.

use super::packs::names;
use super::*;
use commonware_runtime::tokio as runtime;
use futures::{StreamExt, stream};
use object_store::aws::AmazonS3Builder;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

/// A listing has 1,000 names on a page.
const TICKS: u64 = 2_100;
const SECRET: &str = "made-up-for-this-test";

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn a_chapter_of_three_pages_in_a_real_bucket_is_listed_read_and_packed() {
    let folder = tempfile::tempdir().unwrap();
    // Bound without listening, so that the server can listen there and nobody else gets the port.
    let reserved = tokio::net::TcpSocket::new_v4().unwrap();
    reserved.set_reuseaddr(true).unwrap();
    reserved.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = reserved.local_addr().unwrap();
    std::fs::create_dir_all(folder.path().join("server/history")).unwrap();
    let mut minio = Command::new("minio");
    minio
        .args(["server", "--quiet", "--address", &address.to_string()])
        .arg(folder.path().join("server"));
    minio.envs([("MINIO_ROOT_USER", "test"), ("MINIO_ROOT_PASSWORD", SECRET)]);
    minio.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]).env("HOME", folder.path());
    let Ok(_server) = minio.stdout(Stdio::null()).spawn().map(Server) else {
        assert!(std::env::var_os("CI").is_none(), "CI must install minio");
        return eprintln!("skipped: this needs the program minio");
    };
    let settings =
        AmazonS3Builder::new().with_endpoint(format!("http://{address}")).with_allow_http(true);
    let settings = settings.with_access_key_id("test").with_secret_access_key(SECRET);
    let archive = Archive::bucket("history/witness", settings).unwrap();
    let chain = Chain::new(TICKS, |tick| tick as u32 % 3);
    let runner = runtime::Config::new().with_storage_directory(folder.path().join("log"));
    runtime::Runner::new(runner).start(|context| async move {
        until(&context, "the server", async || TcpStream::connect(address).is_ok()).await;
        stream::iter(1..=TICKS)
            .for_each_concurrent(8, |tick| chain.write_plain(&archive, tick..=tick))
            .await;

        let history =
            History::open(context.child("history"), chain.config("a", &archive)).await.unwrap();
        history.append(chain.of_next_chapter()).await.unwrap();
        history.mend_from(&peers_of(&[]));
        until(&context, "the listing", async || history.status().missing_ticks.is_some()).await;
        assert_eq!(history.status().missing_ticks, Some(9_999 - TICKS));
        let is_packed = async || {
            for tick in [1, 1_001, TICKS] {
                assert_eq!(history.get(Tick(tick)).await, Some(chain.at(tick)));
            }
            names(&archive).await == [format!("1-{TICKS}.pack")]
        };
        until(&context, "the pack", is_packed).await;
        assert_eq!(archive::read_all(&chain, &archive).await.0, Tick(TICKS));
        assert_eq!((history.status().damaged_segments, history.status().archive_error), (0, None));

        let certified = chain.at(7).certificate.clone().verify(&chain.committee.founding).unwrap();
        let (mut state, part) = (history.write_state(&certified), vec![7; 3 << 20]);
        state.push(part.clone()).await.unwrap();
        state.finish().await.unwrap();
        let source = hollowmere_history::StateSource::Archive(archive.clone());
        let found = source.newest_by(&chain.committee.founding, Tick(9)).await.unwrap().unwrap();
        assert!(found.part(&chain.committee.founding, 0).await.unwrap() == part);
    });
}

/// The limit only keeps a hung test from hanging for ever.
async fn until(clock: &impl Clock, what: &str, is_done: impl AsyncFn() -> bool) {
    for _ in 0..300 {
        if is_done().await {
            return;
        }
        clock.sleep(Duration::from_secs(2)).await;
    }
    panic!("waited in vain for {what}");
}
