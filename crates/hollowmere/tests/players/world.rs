//! A dev world of four witness processes, for one test.

use hollowmere::{files::read_founding, remote::Remotes};
use hollowmere_protocol::Founding;
use serde_json::Value;
use std::{
    cell::RefCell,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;
use tokio::process::{Child, Command};

pub struct World {
    /// Its witnesses end when it does.
    _dev: Child,
    pub folder: TempDir,
    pub founding: Arc<Founding>,
    pub urls: Arc<[String]>,
}

thread_local! {
    /// What `dev` prints, for the world of the test on this thread.
    static OUTPUT: RefCell<PathBuf> = RefCell::default();
}

/// Not a promise about time: it only ends a test that would otherwise hang. A witness that ends
/// unasked fails the test at once.
pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    with_patience(PATIENCE, work).await
}

pub const PATIENCE: Duration = Duration::from_secs(240);

async fn with_patience<T>(patience: Duration, work: impl Future<Output = T>) -> T {
    let ending = async {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let output = OUTPUT.with_borrow(|path| fs::read_to_string(path)).unwrap_or_default();
            if let Some((_, rest)) = output.split_once("A witness ended. ") {
                let log = rest.split_once(" ends with").map_or(rest, |(log, _)| log);
                let log = OUTPUT.with_borrow(|path| path.with_file_name("").join(log));
                break fs::read_to_string(log).unwrap_or(output);
            }
        }
    };
    tokio::select! {
        done = tokio::time::timeout(patience, work) => done.expect("gave up waiting"),
        log = ending => panic!("a witness ended unasked:\n{log}"),
    }
}

pub async fn until<T>(mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let looking = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    };
    patiently(looking).await
}

/// `None` unless it is answered with success.
pub async fn get(url: &str, path: &str) -> Option<Value> {
    let (status, body) = Remotes::new([url]).unwrap().get(0, path).await.ok()?;
    status.is_success().then(|| serde_json::from_slice(&body).unwrap())
}

impl World {
    pub async fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        OUTPUT.set(log.clone());
        let mut dev = shell(folder.path(), "exec hollowmere dev --port 0 --bots 2");
        let dev = dev.stdout(fs::File::create(&log).unwrap()).spawn().unwrap();
        let view = until(async || {
            let log = fs::read_to_string(&log).unwrap();
            get(log.split_once('\n')?.0.rsplit(' ').next()?, "/dev").await
        });
        let url = |witness: &Value| witness["url"].as_str().unwrap().to_owned();
        let urls: Arc<[_]> = view.await["witnesses"].as_array().unwrap().iter().map(url).collect();
        for url in urls.iter() {
            let tick = async || get(url, "/v1/ticks/newest").await?["header"]["tick"].as_u64();
            until(async || tick().await.filter(|&tick| tick > 1)).await;
        }
        let founding = read_founding(&folder.path().join("dev-world/founding.json")).unwrap();
        Self { _dev: dev, folder, founding: founding.into(), urls }
    }

    /// Its standard output, or all that it printed if it failed.
    pub async fn run(&self, script: &str) -> Result<String, String> {
        self.run_within(PATIENCE, script).await
    }

    pub async fn run_within(&self, patience: Duration, script: &str) -> Result<String, String> {
        let mut shell = shell(self.folder.path(), script);
        let output =
            with_patience(patience, shell.env("URL", &self.urls[0]).output()).await.unwrap();
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        match output.status.success() {
            true => Ok(text(&output.stdout)),
            false => Err(text(&[output.stdout, output.stderr].concat())),
        }
    }
}

fn shell(folder: &Path, script: &str) -> Command {
    let programs = Path::new(env!("CARGO_BIN_EXE_hollowmere")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell.args(["-euc", script]).current_dir(folder).kill_on_drop(true);
    shell.env_clear().env("PATH", path).env("HOME", folder);
    shell.envs(std::env::vars().filter(|it| it.0 == hollowmere::SHARED_CODE));
    shell
}
