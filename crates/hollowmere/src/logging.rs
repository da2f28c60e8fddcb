//! Logs go to standard error, so that standard output carries only a command's answer.

use std::io::IsTerminal;

use tracing_subscriber::EnvFilter;

/// Our own crates say what changed; libraries speak only when something is broken.
const QUIET: &str = "error,hollowmere=info";

#[derive(clap::Args, Clone, Debug)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// What to log, such as `debug` or `warn,hollowmere_witness=debug`.
    #[arg(long, global = true, env = "HOLLOWMERE_LOG_FILTER", default_value = QUIET)]
    log_filter: String,
    /// Log one JSON object a line.
    #[arg(long, global = true, env = "HOLLOWMERE_LOG_JSON")]
    log_json: bool,
}

impl Args {
    /// Call once, before anything logs.
    pub fn init(&self) {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(&self.log_filter))
            // Reporting a failed write to standard error would panic, as when its disk is full.
            .log_internal_errors(false)
            .with_writer(std::io::stderr);
        if self.log_json {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(std::io::stderr().is_terminal()).init();
        }
    }
}
