//! An S3-compatible server from the npm registry, installed once into the build folder.

use std::{
    net::TcpStream,
    path::Path,
    process::{Child, Command, Stdio},
};

use hollowmere::dev::ReservedPort;
use tempfile::TempDir;

use crate::world::until;

pub const BUCKET: &str = "history";

pub struct Server {
    pub folder: TempDir,
    port: ReservedPort,
    process: Option<Child>,
}

impl Server {
    pub fn new() -> Self {
        let port = ReservedPort::new().unwrap();
        Self { folder: tempfile::tempdir().unwrap(), port, process: None }
    }

    pub async fn start(&mut self) {
        let installed = Path::new(env!("CARGO_TARGET_TMPDIR")).join("s3rver");
        let program = installed.join("node_modules/.bin/s3rver");
        if !program.exists() {
            let mut npm = Command::new("npm");
            npm.args(["install", "--silent", "--no-audit", "--ignore-scripts", "s3rver@3.7.1"]);
            assert!(npm.arg("--prefix").arg(&installed).status().expect("npm").success());
        }
        let mut server = Command::new(program);
        server.args(["--silent", "--no-vhost-buckets", "--configure-bucket", BUCKET]);
        server.args([
            "--address",
            "127.0.0.1",
            "--port",
            &self.port.address.port().to_string(),
            "--directory",
        ]);
        self.process = Some(server.arg(self.folder.path()).stdout(Stdio::null()).spawn().unwrap());
        until("the S3 server", async || TcpStream::connect(self.port.address).ok()).await;
    }

    pub fn stop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = (process.kill(), process.wait());
        }
    }

    /// The key is the one that this server accepts out of the box.
    pub fn environment(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://{}", self.port.address);
        let variables = [
            ("AWS_ENDPOINT", &endpoint[..]),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", "S3RVER"),
            ("AWS_SECRET_ACCESS_KEY", "S3RVER"),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop();
    }
}
