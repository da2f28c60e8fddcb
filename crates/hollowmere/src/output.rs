//! A command finishes its work although nobody reads what it prints, as after `| head`.
//!
//! The standard macros panic at a failed write, perhaps between a vote and the note of it. These take
//! their place in every module of this crate.

use std::{
    fmt,
    io::{self, ErrorKind, Write},
    sync::OnceLock,
};

use anyhow::anyhow;

macro_rules! print {
    ($($format:tt)+) => { $crate::output::answer(format_args!($($format)+)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($format:tt)+) => { print!("{}\n", format_args!($($format)+)) };
}

macro_rules! eprintln {
    ($($format:tt)+) => { $crate::output::remark(format_args!($($format)+)) };
}

static FAILURE: OnceLock<io::Error> = OnceLock::new();
static PROGRAM: OnceLock<String> = OnceLock::new();

/// From now on, a command that is advised names this program. Another game's operators need not have `hollowmere`.
pub fn advise_to_run(program: &str) {
    let _ = PROGRAM.set(format!("`{program} "));
}

pub fn advised(text: fmt::Arguments) -> String {
    let text = crate::node::folder::by_name(&text.to_string()).into_owned();
    PROGRAM.get().map(|program| text.replace("`hollowmere ", program)).unwrap_or(text)
}

pub fn answer(text: fmt::Arguments) {
    if let Err(error) = io::stdout().write_all(advised(text).as_bytes())
        && error.kind() != ErrorKind::BrokenPipe
    {
        let _ = FAILURE.set(error);
    }
}

pub fn remark(line: fmt::Arguments) {
    let _ = writeln!(io::stderr(), "{}", advised(line));
}

/// The same JSON, safe for a terminal. Some take U+0080 to U+009F for commands, which JSON need not escape.
pub fn inert_json(json: &str) -> String {
    let inert = |letter| match letter {
        '\u{7f}'..='\u{9f}' => format!("\\u{:04x}", u32::from(letter)),
        _ => letter.into(),
    };
    json.chars().map(inert).collect()
}

/// A stranger's text in quotes, with all that is invisible or could steer a terminal escaped.
/// Unlike `{:?}`, this keeps the marks and joiners that many scripts and emoji are written with.
pub fn quoted(text: &str) -> String {
    const KEPT: [char; 4] = ['\'', '\u{200c}', '\u{200d}', '\u{3000}'];
    let parts = text.split_inclusive(KEPT).map(|part| {
        let (rest, kept) = part.split_at(part.trim_end_matches(KEPT).len());
        format!("{}{kept}", rest.escape_debug())
    });
    format!("\"{}\"", String::from_iter(parts))
}

/// Fails if an answer that somebody wanted was lost, as on a full disk.
pub fn check() -> anyhow::Result<()> {
    FAILURE.get().map_or(Ok(()), |error| Err(anyhow!("cannot write the answer: {error}")))
}
