//! The links to the other witnesses, as a table for `hollowmere status` and as metrics.

use std::{fmt::Write, sync::atomic::AtomicU64};

use hollowmere_network::links::LinkReport;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

/// The rest are in `status --json`.
const ROWS_MAX: usize = 8;

type Label = [(&'static str, String); 1];

/// The worst links first.
pub fn render(links: &[LinkReport], out: &mut String) -> std::fmt::Result {
    let mut links = Vec::from_iter(links);
    links.sort_by_key(|it| {
        let (percent, queued_mb) = ((it.loss * 100.0) as u64, it.queued_bytes >> 20);
        std::cmp::Reverse((it.down.is_some(), queued_mb, percent, it.round_trip_ms as u64))
    });
    for (row, link) in links.iter().enumerate().take(ROWS_MAX) {
        write!(out, "{:9}{}: ", if row == 0 { "links" } else { "" }, link.name.escape_debug())?;
        let LinkReport { round_trip_ms, build, .. } = link;
        let (percent, queued_kb) = (link.loss * 100.0, link.queued_bytes / 1000);
        match &link.down {
            Some(why) => writeln!(out, "down: {why}")?,
            None => writeln!(
                out,
                "{round_trip_ms:.0} ms, {percent:.1}% lost, {queued_kb} kB queued; build {build}"
            )?,
        }
    }
    if links.len() > ROWS_MAX {
        writeln!(out, "         and {} more, none worse: see --json", links.len() - ROWS_MAX)?;
    }
    Ok(())
}

/// A follower's links to its sources, and a private witness's to its sentries and relays.
pub fn render_remotes(report: &super::Report, out: &mut String) -> std::fmt::Result {
    for (kind, remote) in report.dialled() {
        let state = if remote.has_link { "linked" } else { "DOWN: check its URL and its UDP port" };
        writeln!(out, "{kind:<9}{} is {state}", remote.url)?;
    }
    let linked_count = report.sources.iter().filter(|it| it.has_link).count();
    match (&report.sources[..], linked_count) {
        ([], _) => Ok(()),
        ([witness], 0) if witness.url.is_empty() => {
            writeln!(
                out,
                "sentry   ITS WITNESS HAS NOT CALLED: check its `sentries`, and this UDP port"
            )
        }
        ([witness], _) if witness.url.is_empty() => writeln!(out, "sentry   its witness is linked"),
        (all, _) => writeln!(
            out,
            "sources  {linked_count} of {} are linked over UDP; HTTP is too slow for far ones",
            all.len()
        ),
    }
}

pub fn register(links: &[LinkReport], registry: &mut Registry) {
    let up = || links.iter().filter(|link| link.down.is_none());
    let label = |link: &LinkReport| [("witness", link.name.clone())];
    let mut gauge = |name: &str, help: &str, value: fn(&LinkReport) -> f64| {
        let family = Family::<Label, Gauge<f64, AtomicU64>>::default();
        up().for_each(|link| _ = family.get_or_create(&label(link)).set(value(link)));
        registry.register(name, help, family);
    };
    gauge("link_round_trip_seconds", "The round trip to a peer", |it| it.round_trip_ms / 1e3);
    gauge("link_loss_ratio", "The share of recent packets to a peer that were lost", |it| it.loss);
    gauge("link_queued_bytes", "What waits to be sent to a peer", |it| it.queued_bytes as f64);
    gauge("link_window_bytes", "The congestion window", |it| it.window_bytes as f64);
    let mut counter = |name: &str, help: &str, value: fn(&LinkReport) -> u64| {
        let family = Family::<Label, Counter>::default();
        up().for_each(|link| _ = family.get_or_create(&label(link)).inc_by(value(link)));
        registry.register(name, help, family);
    };
    counter("link_sent_bytes", "Sent to a peer on its present link", |it| it.sent_bytes);
    counter("link_parity_bytes", "The part of that which was parity", |it| it.parity_bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_links_come_first_and_only_those_that_are_up_have_metrics() {
        let link = |number: u32| LinkReport {
            name: format!("w{number}"),
            round_trip_ms: number.into(),
            build: "b".into(),
            ..LinkReport::default()
        };
        let mut links = Vec::from_iter((0..10).map(link));
        (links[1].down, links[2].loss) = (Some("no answer over UDP".into()), 0.031);
        let (mut table, mut metrics, mut registry) = <(String, String, Registry)>::default();
        render(&links, &mut table).unwrap();
        let lines = Vec::from_iter(table.lines().map(str::trim));
        assert_eq!(lines[0], "links    w1: down: no answer over UDP");
        assert_eq!(lines[1], "w2: 2 ms, 3.1% lost, 0 kB queued; build b");
        assert!(lines[2].starts_with("w9") && lines[8].starts_with("and 2 more"), "{table}");

        register(&links, &mut registry);
        prometheus_client::encoding::text::encode(&mut metrics, &registry).unwrap();
        assert!(
            metrics.contains("link_loss_ratio{witness=\"w2\"} 0.031") && !metrics.contains("w1")
        );
    }
}
