//! Counters and knobs for one experiment.
#![allow(missing_docs)]
use std::{collections::BTreeMap, io::Write, sync::Mutex};
static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
pub fn add(name: &str, n: u64) {
    let mut counts = COUNTS.lock().unwrap();
    match counts.get_mut(name) { Some(it) => *it += n, None => _ = counts.insert(name.into(), n) }
}
pub fn max(name: &str, n: u64) {
    let mut counts = COUNTS.lock().unwrap();
    match counts.get_mut(name) { Some(it) => *it = n.max(*it), None => _ = counts.insert(name.into(), n) }
}
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static IT: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *IT
    }};
}
pub fn dump(links: &[crate::links::LinkReport]) {
    let counts = std::mem::take(&mut *COUNTS.lock().unwrap());
    let Ok(path) = std::env::var("PROBE") else { return };
    let ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let links = Vec::from_iter(links.iter().map(|it| [it.window_bytes / 1000, it.queued_bytes / 1000, it.round_trip_ms as u64, (it.loss * 1000.0) as u64]));
    let mut file = std::fs::OpenOptions::new().create(true).append(true).open(path).unwrap();
    let _ = file.write_all(format!("[{ms}, {counts:?}, {links:?}]\n").as_bytes());
}
