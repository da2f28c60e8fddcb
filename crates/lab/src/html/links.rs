//! Plots of the witnesses' links, in a trial with real packets.

use std::fmt::{self, Write};

use super::{
    Page,
    plot::{Line, Style},
    since,
};
use crate::packets::Flow;

impl Page<'_> {
    pub(super) fn links(&self, html: &mut String) -> fmt::Result {
        if self.packets.is_empty() {
            return Ok(());
        }
        write!(html, "<h2>Real packets</h2><p class=quiet>Each figure is that of the witness ")?;
        write!(html, "for which it was highest in that second.</p>")?;
        let both_ways = |name: &str, figure: fn(&Flow, f64) -> f64| {
            [(0, "out"), (1, "in")].map(|(way, word)| {
                let points = self.packets.iter().map(|(seconds, sample)| {
                    let figures = sample.links.iter().map(|link| figure(&link[way], *seconds));
                    (since(self.start_ms, sample.at_ms), figures.fold(0.0, f64::max))
                });
                Line::new(&format!("{name}, {word}"), points)
            })
        };
        let rates = [
            both_ways("peers", |flow, seconds| flow.peers.bytes as f64 * 8e-6 / seconds),
            both_ways("players", |flow, seconds| flow.players.bytes as f64 * 8e-6 / seconds),
        ];
        self.plot(html, "Mbit/s", Style::Lines, None, rates.into_iter().flatten().collect())?;
        let drops = [
            both_ways("peers", |flow, seconds| flow.peers.dropped as f64 / seconds),
            both_ways("players", |flow, seconds| flow.players.dropped as f64 / seconds),
        ];
        let title = "Packets a second that a full queue dropped";
        self.plot(html, title, Style::Lines, None, drops.into_iter().flatten().collect())?;
        let mut waits = Vec::from(both_ways("in a queue", |flow, _| flow.wait_ms_max as f64));
        let samples = self.packets.iter().map(|(_, sample)| sample);
        let lags = samples.map(|it| (since(self.start_ms, it.at_ms), it.effort.lag_ms_max as f64));
        waits.push(Line::new("for the lab's own threads", lags));
        self.plot(html, "A packet's longest wait, ms", Style::Lines, None, waits)
    }
}
