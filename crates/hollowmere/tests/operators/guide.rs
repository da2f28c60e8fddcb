//! People in separate folders who type what the guides in `docs/` tell them to.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    sync::LazyLock,
    time::Duration,
};

use hollowmere::dev::ReservedPort;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};

const PAGES: &str = "operating founding seats growing keys followers relays changing-rules maintenance troubleshooting";
static GUIDE: LazyLock<String> = LazyLock::new(|| {
    let read =
        |page| fs::read_to_string(format!("{}/../../docs/{page}.md", env!("CARGO_MANIFEST_DIR")));
    PAGES.split(' ').map(|page| read(page).unwrap()).collect()
});

/// Not a promise about time: it only ends a test that would otherwise hang.
const PATIENCE: Duration = Duration::from_secs(180);

/// The block of commands that the guide marks with this name.
pub fn step(name: &str) -> &'static str {
    let (_, rest) =
        GUIDE.split_once(&format!("<!-- step: {name} -->\n```sh\n")).expect("the guide has it");
    rest.split_once("```").expect("the block ends").0
}

pub async fn patiently<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work)
        .await
        .unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

pub async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let looking = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    };
    patiently(what, looking).await
}

/// The status and the JSON, or `None` if nothing listens.
pub async fn get(url: &str) -> Option<(u16, Value)> {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let answer = http.get(url).send().await.ok()?;
    Some((answer.status().as_u16(), answer.json().await.unwrap_or_default()))
}

pub struct Person {
    pub folder: PathBuf,
    pub url: String,
    pub admin: SocketAddr,
    variables: Vec<(&'static str, String)>,
    process: Option<Child>,
    _ports: [ReservedPort; 3],
    _marks: tempfile::TempDir,
}

impl Person {
    pub fn new(home: &Path, name: &str) -> Self {
        let ports = std::array::from_fn(|_| ReservedPort::new().unwrap());
        let [witnesses, public, admin] = ports.each_ref().map(|port| port.address);
        let (folder, shared) = (home.join(name), home.join("shared"));
        fs::create_dir_all(&folder).and(fs::create_dir_all(&shared)).unwrap();
        let programs = Path::new(env!("CARGO_BIN_EXE_hollowmere")).parent().unwrap();
        let url = format!("http://{public}");
        let marks = tempfile::tempdir_in("/dev/shm").unwrap();
        let variables = vec![
            ("HOLLOWMERE_MARK_FOLDER", marks.path().join("marks").display().to_string()),
            ("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap())),
            ("HOME", folder.display().to_string()),
            ("NAME", name.into()),
            ("SHARED", shared.display().to_string()),
            ("ADDRESS", format!("localhost:{}", witnesses.port())),
            ("URL", url.clone()),
            // They share this machine, so they cannot all have the default ports.
            ("HOLLOWMERE_LISTEN_WITNESSES", witnesses.to_string()),
            ("HOLLOWMERE_LISTEN_PUBLIC", public.to_string()),
            ("HOLLOWMERE_LISTEN_ADMIN", admin.to_string()),
            ("HOLLOWMERE_THREADS", "2".into()),
        ];
        Self { folder, url, admin, variables, process: None, _ports: ports, _marks: marks }
    }

    pub fn set(&mut self, variable: &'static str, value: impl ToString) {
        self.variables.push((variable, value.to_string()));
    }

    pub fn get(&self, variable: &str) -> &str {
        &self.variables.iter().rfind(|(name, _)| *name == variable).expect("it is set").1
    }

    fn shell(&self, script: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-euc", script]).current_dir(&self.folder).kill_on_drop(true);
        command.env_clear().envs(std::env::vars().filter(|it| it.0 == hollowmere::SHARED_CODE));
        command.envs(self.variables.clone()).stdin(Stdio::null());
        command
    }

    /// What it printed, as `Err` if it failed.
    pub async fn attempt(&self, script: &str) -> Result<String, String> {
        let output = patiently(script, self.shell(script).output()).await.unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    pub async fn run(&self, script: &str) -> String {
        let text = self.attempt(script).await.unwrap_or_else(|text| panic!("{script}\n{text}"));
        println!("$ {}\n{text}", script.trim());
        text
    }

    pub async fn is_refused(&self, script: &str, with: &str) {
        let text = self.attempt(script).await.expect_err(script);
        assert!(text.contains(with), "{script}\n{text}");
    }

    /// Leaves it running, with its output in `log`.
    pub fn start(&mut self, script: &str) {
        let log = File::options().create(true).append(true).open(self.folder.join("log")).unwrap();
        self.process =
            Some(self.shell(script).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    }

    pub fn signal(&self, signal: Signal) {
        let process = self.process.as_ref().expect("it runs");
        kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    pub async fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        let mut process = self.process.take().expect("it runs");
        patiently("a process to end", process.wait()).await.unwrap()
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.join("log")).unwrap_or_default()
    }

    /// The log has a thread of its own, so a line may come after the state that it tells of.
    pub async fn logs(&self, words: &str) {
        until(words, async || self.log().find(words)).await;
    }

    pub async fn admin(&self, path: &str) -> Option<(u16, Value)> {
        let answer = get(&format!("http://{}{path}", self.admin)).await;
        crate::ending::assert_runs(self.process.as_ref().and_then(Child::id), &self.folder);
        answer
    }

    pub async fn reaches_phase(&self, phase: &str) -> Value {
        until(phase, async || {
            Some(self.admin("/health").await?.1).filter(|health| health["phase"] == phase)
        })
        .await
    }

    pub async fn newest_tick(&self) -> u64 {
        self.admin("/health").await.unwrap().1["tick"].as_u64().unwrap()
    }
}

impl Drop for Person {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.folder.display(), self.log());
        }
    }
}
