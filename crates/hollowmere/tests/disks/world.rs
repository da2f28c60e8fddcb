//! Four witnesses and a follower, each a process of the shipped program with folders of its own.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use hollowmere::{
    admin::Report,
    dev::ReservedPort,
    node::{
        folder::{files_in, files_under},
        key_file, mark,
    },
};
use hollowmere_client::now_ms;
use hollowmere_protocol::{Founding, FoundingRecord, Tick, WorldParams};
use hollowmere_state::{self as state, Threads};
use hollowmere_testing::TestCommittee;
use hollowmere_witness::PhaseLabel;
use tempfile::TempDir;

pub const WITNESSES: std::ops::Range<usize> = 0..4;
pub const FOLLOWER: usize = 4;

pub struct World {
    pub founding: Arc<Founding>,
    pub nodes: Vec<Node>,
    /// For every process that is started from now on.
    pub environment: Vec<(String, String)>,
    /// Likewise: it outlives a limit on the size of files, and has no log file. `FILE_BLOCKS_MAX` in the
    /// environment sets that limit from its start.
    pub writes_may_fail: bool,
    home: TempDir,
    /// Worlds that run side by side have the same keys, and may have the same id.
    marks: TempDir,
}

pub struct Node {
    pub folder: PathBuf,
    pub url: String,
    pub archive: String,
    pub key: &'static str,
    pub links: SocketAddr,
    public: SocketAddr,
    pub admin: SocketAddr,
    _ports: [ReservedPort; 3],
    process: Option<Child>,
}

impl World {
    /// Nothing runs yet, and `overdue` ticks are due already.
    pub fn found(citizens: u32, tick_ms: u32, overdue: u64) -> Self {
        Self::found_with(
            WorldParams::derive(11, citizens, citizens * 8, citizens / 50),
            tick_ms,
            overdue,
        )
    }

    pub fn found_with(params: WorldParams, tick_ms: u32, overdue: u64) -> Self {
        Self::found_for(WITNESSES.len(), params, |record| {
            record.tick_ms = tick_ms;
            record.founded_at_ms -= overdue * u64::from(tick_ms);
        })
    }

    /// With so many witnesses, after which comes the follower.
    pub fn found_for(
        count: usize,
        params: WorldParams,
        edit: impl FnOnce(&mut FoundingRecord),
    ) -> Self {
        let home = tempfile::tempdir().unwrap();
        let nodes: Vec<_> = (0..=count).map(|id| Node::new(&home, id)).collect();
        let mut roots = Default::default();
        let mut addresses = String::new();
        for (id, node) in nodes[..count].iter().enumerate() {
            let disk = state::Folder::open(files_in(&node.folder.join("data/state"))).unwrap();
            roots =
                hollowmere_testing::found(&params, Some(Arc::new(disk)), &Threads::ONE).unwrap();
            let seed = TestCommittee::seed(params.seed, id as u16);
            key_file::create(&node.folder.join("witness.key"), &seed).unwrap();
            let key = key_file::read(&node.folder.join("witness.key")).unwrap();
            hollowmere::node::found_log(&node.folder.join("data/log"), &key).unwrap();
            addresses += &format!("witness-{id} {} {}\n", node.links, node.url);
        }
        let mut record = (**TestCommittee::new(count, now_ms(), params, roots).founding).clone();
        edit(&mut record);
        let founding = Arc::new(record.check().unwrap());
        for node in &nodes {
            fs::write(node.folder.join("founding.json"), founding.to_json()).unwrap();
            fs::write(node.folder.join("addresses.txt"), &addresses).unwrap();
        }
        let marks = tempfile::tempdir_in("/dev/shm").unwrap();
        for node in &nodes[..count] {
            let path = node.folder.join("witness.key");
            let key = key_file::read(&path).unwrap().ed25519().public();
            // As by `found endorse`, however long the first tick is overdue.
            let store =
                mark::SealedMark::open(&marks.path().join("marks"), &path, founding.id(), key);
            hollowmere_witness::Mark::open(Arc::new(store.unwrap())).vouch_for_founding();
        }
        Self { founding, nodes, environment: Vec::new(), writes_may_fail: false, home, marks }
    }

    /// One more node, with a new key and the founders' addresses. It follows the node `source`.
    pub fn add_newcomer(&mut self, source: usize) -> usize {
        let id = self.nodes.len();
        let node = Node::new(&self.home, id);
        let key = key_file::create(&node.folder.join("witness.key"), &[id as u8; 32]).unwrap();
        hollowmere::node::found_log(&node.folder.join("data/log"), &key).unwrap();
        for file in ["founding.json", "addresses.txt"] {
            fs::copy(self.nodes[FOLLOWER].folder.join(file), node.folder.join(file)).unwrap();
        }
        let settings = format!("name = 'witness-{id}'\nfollow = ['{}']", self.nodes[source].url);
        fs::write(node.folder.join("hollowmere.toml"), settings).unwrap();
        self.nodes.push(node);
        id
    }

    pub fn command(&self, id: usize) -> Command {
        let program = env!("CARGO_BIN_EXE_hollowmere");
        let mut command = Command::new(if self.writes_may_fail { "sh" } else { program });
        if self.writes_may_fail {
            let limit = r#"[ -z "$FILE_BLOCKS_MAX" ] || ulimit -Sf "$FILE_BLOCKS_MAX""#;
            let script = format!(r#"trap '' XFSZ; {limit}; exec "$0" "$@" 2>/dev/null"#);
            command.args(["-c", &script, program]);
        }
        command.current_dir(&self.nodes[id].folder).envs(self.environment.clone());
        command.env("HOLLOWMERE_MARK_FOLDER", self.marks.path().join("marks"));
        command.env("XDG_CACHE_HOME", self.home.path().join("cache"));
        command
    }

    pub fn start(&mut self, id: usize) {
        let (mut command, node) = (self.command(id), &mut self.nodes[id]);
        assert!(node.process.is_none());
        let log = fs::File::options().create(true).append(true).open(node.folder.join("log"));
        command.args([
            "witness",
            "--until-stdin-closes",
            "--threads=2",
            "--archive",
            &node.archive,
        ]);
        command.arg(format!("--listen-witnesses={}", node.links));
        command.arg(format!("--listen-public={}", node.public));
        command.arg(format!("--listen-admin={}", node.admin));
        command.args((id != self.founding.witnesses.len()).then(|| format!("--key={}", node.key)));
        node.process = Some(command.stdin(Stdio::piped()).stderr(log.unwrap()).spawn().unwrap());
    }

    pub fn kill(&mut self, id: usize) {
        let mut process = self.nodes[id].process.take().unwrap();
        assert_eq!(process.try_wait().unwrap(), None, "node {id} ended by itself");
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// Returns how it ended.
    pub fn stop_with(
        &mut self,
        id: usize,
        signal: rustix::process::Signal,
    ) -> std::process::ExitStatus {
        let mut process = self.nodes[id].process.take().unwrap();
        // `wait` would close it, which stops a node too.
        let _input = process.stdin.take();
        rustix::process::kill_process(rustix::process::Pid::from_child(&process), signal).unwrap();
        process.wait().unwrap()
    }

    /// For a node that may have refused to start.
    pub fn kill_unless_ended(&mut self, id: usize) {
        let mut process = self.nodes[id].process.take().unwrap();
        let _ = process.kill();
        process.wait().unwrap();
    }

    /// Leaves it its key, the founding record and the addresses.
    pub fn wipe(&mut self, id: usize) {
        self.kill(id);
        fs::remove_dir_all(self.nodes[id].folder.join("data")).unwrap();
    }

    /// As a reboot does.
    pub fn forget_marks(&self) {
        fs::remove_dir_all(self.marks.path().join("marks")).unwrap();
    }

    /// Kills the witnesses that still run, and takes every mark.
    pub fn cut_the_power(&mut self) {
        for id in WITNESSES {
            if self.nodes[id].process.is_some() {
                self.kill(id);
            }
        }
        self.forget_marks();
    }

    /// The note of this kind beside a witness's key.
    pub fn key_note(&self, id: usize, kind: &str) -> Option<PathBuf> {
        let mut files = fs::read_dir(&self.nodes[id].folder).unwrap().map(|it| it.unwrap().path());
        files.find(|it| it.extension().is_some_and(|it| it == kind))
    }

    /// As restoring whole machines does, after which nothing outside `data` shows a log to be old.
    pub fn forget_marks_and_ticks(&self) {
        self.forget_marks();
        let notes = WITNESSES.filter_map(|id| self.key_note(id, "tick"));
        notes.for_each(|note| fs::remove_file(note).unwrap());
    }

    /// When this witness's mark was last written.
    pub fn mark_time(&self, id: usize) -> std::time::SystemTime {
        let name = format!("{}.mark", self.founding.witnesses[id].ed25519);
        let marks = files_under(self.marks.path());
        let mark = marks.iter().find(|path| path.to_string_lossy().ends_with(&name));
        fs::metadata(mark.expect("it has a mark")).unwrap().modified().unwrap()
    }

    pub fn urls(&self, ids: impl IntoIterator<Item = usize>) -> Arc<[String]> {
        ids.into_iter().map(|id| self.nodes[id].url.clone()).collect()
    }

    /// Runs the program in this node's folder, and gives what it printed.
    pub fn run(&self, id: usize, arguments: &[&str]) -> String {
        let output = self.command(id).args(arguments).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success(), "{arguments:?}: {said}");
        said
    }

    /// Until it does its whole job at a tick that was not yet due, and holds all history before it.
    pub async fn recovers(&self, id: usize) {
        let (node, due) = (&self.nodes[id], self.founding.tick_at(std::time::SystemTime::now()));
        until(&format!("node {id} to recover"), async || {
            let status = node.report().await?.status;
            let works = match status.phase {
                PhaseLabel::Signing => status.attested > due,
                PhaseLabel::Following => status.saved > due,
                _ => false,
            };
            (works && node.is_whole().await?).then_some(())
        })
        .await;
    }

    /// As soon as the witness takes the word.
    pub async fn vouch(&self, id: usize) {
        let admin = format!("--listen-admin={}", self.nodes[id].admin);
        let vouch = ["vouch", "--not-from-a-backup", "--key=witness.key", &admin];
        let is_taken = || self.command(id).args(vouch).output().unwrap().status.success();
        until("a vouch", async || is_taken().then_some(())).await;
    }

    pub async fn start_all(&mut self) {
        WITNESSES.for_each(|id| self.start(id));
        for id in WITNESSES {
            self.recovers(id).await;
        }
    }
}

impl Node {
    fn new(home: &TempDir, id: usize) -> Self {
        let folder = home.path().join(format!("{id}"));
        fs::create_dir(&folder).unwrap();
        let ports = [(); 3].map(|()| ReservedPort::new().unwrap());
        let [links, public, admin] = ports.each_ref().map(|port| port.address);
        let (url, archive) = (format!("http://{public}"), folder.join("data/archive"));
        let archive = archive.display().to_string();
        let key = "witness.key";
        Node { folder, url, archive, key, links, public, admin, _ports: ports, process: None }
    }

    async fn admin(&self, path: &str) -> Option<reqwest::Response> {
        let client = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
        let answer = client.get(format!("http://{}{path}", self.admin)).send().await;
        crate::ending::assert_runs(self.process.as_ref().map(|it| it.id()), &self.folder);
        answer.ok()
    }

    pub async fn report(&self) -> Option<Report> {
        self.admin("/status").await?.json().await.ok()
    }

    /// The newest tick that it gives to players, if it answers them.
    pub async fn shown(&self) -> Option<Tick> {
        let client = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
        let answer = client.get(format!("{}/v1/ticks/newest", self.url)).send().await.ok()?;
        answer.json::<serde_json::Value>().await.ok()?["header"]["tick"].as_u64().map(Tick)
    }

    pub async fn metric(&self, name: &str) -> Option<f64> {
        let text = self.admin("/metrics").await?.text().await.ok()?;
        let name = format!("hollowmere_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
    }

    async fn is_whole(&self) -> Option<bool> {
        let missing = self.metric("history_missing_ticks").await?;
        Some(missing + self.metric("history_damaged_segments").await? == 0.0)
    }

    /// As the operating system counts it: `RssAnon` for now, `VmHWM` for the most so far.
    pub fn memory_mb(&self, field: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process_id())).unwrap();
        let line = status.lines().find(|line| line.starts_with(field)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
    }

    pub fn fetched_tick_1(&self) -> bool {
        self.has_logged("filling history from peers first=1 ")
    }

    pub fn has_logged(&self, text: &str) -> bool {
        fs::read_to_string(self.folder.join("log")).unwrap().contains(text)
    }

    pub fn process_id(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    /// Every file under a folder in `data/`, by name.
    pub fn files(&self, folder: &str) -> Vec<PathBuf> {
        let mut files = files_under(&self.folder.join("data").join(folder));
        files.sort();
        files
    }
}

impl Drop for World {
    fn drop(&mut self) {
        for (id, node) in self.nodes.iter_mut().enumerate() {
            if let Some(mut process) = node.process.take() {
                let _ = (process.kill(), process.wait());
            }
            if std::thread::panicking() {
                let log = fs::read_to_string(node.folder.join("log")).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("node {id}:\n{}", lines[lines.len().saturating_sub(40)..].join("\n"));
            }
        }
    }
}

/// The limit only keeps a hung test from hanging for ever.
pub async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    for _ in 0..1_200 {
        if let Some(found) = look().await {
            return found;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("gave up waiting for {what}");
}
