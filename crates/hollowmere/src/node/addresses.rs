//! The address list. It is not part of the founding record, so an operator can move house, and it
//! needs no trust: a link proves the key at its other end. A newcomer needs a line only once it has
//! moved from where its hand-over says.

use std::{collections::BTreeMap, net::SocketAddr, path::Path, time::SystemTime};

use anyhow::{Context, bail, ensure};
use hollowmere_protocol::{Founding, SeatChange};

use crate::remote::{is_sound_url, is_url};

#[derive(Clone, Debug)]
pub struct Address {
    /// As on the witness's card.
    pub name: String,
    /// For other witnesses.
    pub witness: hollowmere_network::Address,
    /// The same, as it was written.
    pub host_and_port: String,
    /// For players, if it serves any.
    pub public_url: Option<String>,
    /// More doors of the same seat, such as its second relay.
    pub other_urls: Vec<String>,
}

impl Address {
    pub fn urls(&self) -> impl Iterator<Item = &String> {
        self.public_url.iter().chain(&self.other_urls)
    }
}

/// With more, a third of the seats could have most of the addresses that a client tries.
const URLS_MAX: usize = 2;

/// The lines of a list, by name.
pub type Listed = BTreeMap<String, Address>;

/// One address for each seat of the newest committee that is known, and all of the lines.
pub fn read(path: &Path, founding: &Founding) -> anyhow::Result<(Vec<Address>, Listed)> {
    let listed = read_lines(path)?;
    let seats = of_seats(&listed, founding);
    Ok((seats.with_context(|| format!("in the address list {}", path.display()))?, listed))
}

/// Like [`read`]. But a node that has lost its folders cannot know who has left, so a founder without a
/// line only goes undialled, once the world is old enough for a hand-over.
pub fn read_at_a_start(path: &Path, founding: &Founding) -> anyhow::Result<(Vec<Address>, Listed)> {
    if founding.tick_at(SystemTime::now()).0 <= SeatChange::NOTICE_TICKS {
        return read(path, founding);
    }
    let listed = read_lines(path)?;
    let warn = |error: &anyhow::Error| tracing::warn!(%error, "this seat is not dialled");
    let seats = each_seat(&listed, founding).into_iter().filter_map(|it| it.inspect_err(warn).ok());
    Ok((seats.collect(), listed))
}

pub fn read_lines(path: &Path) -> anyhow::Result<Listed> {
    let text = crate::files::read_text(path).with_context(|| {
        format!(
            "cannot read the address list {}; it has a line of `NAME HOST:PORT [URL]` for each witness",
            path.display()
        )
    })?;
    parse(&text).with_context(|| format!("in the address list {}", path.display()))
}

/// The URLs that players are told, and whose each is. Every seat's first comes before any seat's second.
pub fn for_players(addresses: &[Address]) -> (Vec<String>, BTreeMap<String, String>) {
    let nth = |n| {
        addresses.iter().filter_map(move |it| Some((it.urls().nth(n)?.clone(), it.name.clone())))
    };
    let owned = Vec::from_iter((0..URLS_MAX).flat_map(nth));
    (owned.iter().map(|(url, _)| url.clone()).collect(), owned.into_iter().collect())
}

/// Those of [`for_players`] that a program can ask.
pub fn sound_urls(addresses: &[Address]) -> Vec<String> {
    for_players(addresses).0.into_iter().filter(|url| is_sound_url(url)).collect()
}

fn of_seats(listed: &Listed, founding: &Founding) -> anyhow::Result<Vec<Address>> {
    each_seat(listed, founding).into_iter().collect()
}

fn each_seat(listed: &Listed, founding: &Founding) -> Vec<anyhow::Result<Address>> {
    let committees = &founding.committees;
    let address = |name: &String| {
        match (listed.get(name), committees.changes().find(|change| change.card.name == *name)) {
            (Some(address), _) => Ok(address.clone()),
            (None, Some(change)) => Ok(Address {
                name: name.clone(),
                // A quorum's misspelling must not keep a witness from starting. The newcomer can call.
                witness: change.address.parse().unwrap_or(SocketAddr::from(([0; 4], 0)).into()),
                host_and_port: change.address.clone(),
                public_url: Some(change.url.clone()).filter(|url| is_url(url)),
                other_urls: Vec::new(),
            }),
            // Any other line may be for a hand-over that is still to be learned.
            (None, None) => {
                match listed.keys().find(|it| committees.cards().all(|card| card.name != **it)) {
                    Some(other) => bail!(
                        "{name} has no line, and the founding record names no witness {other:?}"
                    ),
                    None => bail!("{name} has no line"),
                }
            }
        }
    };
    committees.newest().cards().iter().map(|card| address(&card.name)).collect()
}

pub fn parse(text: &str) -> anyhow::Result<Listed> {
    super::key_file::refuse_within(text)?;
    let mut addresses = Listed::new();
    // The list is many people's files put together, each with its own line ends and byte order mark.
    let lines = text.lines().flat_map(|line| line.trim_start_matches('\u{feff}').split('\r'));
    for (number, line) in (1..).zip(lines) {
        let words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
        let words: Vec<_> = words.collect();
        let (name, witness, urls) = match words[..] {
            [] => continue,
            [name, witness, ref urls @ ..]
                if urls.len() < 2 || urls.iter().all(|it| is_url(it)) =>
            {
                (name, witness, urls)
            }
            // Not quoted, since a mistyped path may lead to a secret.
            _ => bail!("line {number} is not `NAME HOST:PORT [URL]`"),
        };
        ensure!(
            urls.iter().all(|it| is_url(it)),
            "{name}'s URL must start with http:// or https://"
        );
        ensure!(urls.len() <= URLS_MAX, "{name} has more than {URLS_MAX} URLs");
        let mut urls = urls.iter().map(|url| url.trim_end_matches('/').to_owned());
        let address = Address {
            name: name.into(),
            witness: witness.parse().with_context(|| format!("line {number}"))?,
            host_and_port: witness.into(),
            public_url: urls.next(),
            other_urls: urls.collect(),
        };
        ensure!(addresses.insert(name.into(), address).is_none(), "{name} has two lines");
    }
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    const THREE: &str = "# any order\nwitness-2 [::1]:3\n\nwitness-0 a.example:1 https://a.example/\nwitness-1 10.0.0.1:2\n";

    /// journal/bugs/doctor-did-not-call-relays.md
    #[test]
    #[should_panic(expected = "players are given two URLs as one")]
    fn known_issue_urls_with_a_comma_between_them_do_not_pass_as_one() {
        let listed = parse("ada a:1 https://east.example,https://west.example").unwrap_or_default();
        let urls = for_players(&Vec::from_iter(listed.into_values())).0;
        assert!(!urls.iter().any(|url| url.contains(',')), "players are given two URLs as one");
    }

    #[test]
    fn every_witness_needs_exactly_one_sound_line() {
        let founding = TestCommittee::of(4).founding;
        let with = |line: &str| of_seats(&parse(&format!("{THREE}{line}"))?, &founding);
        let addresses = with("witness-3 d:4 http://east/ http://west # relays").unwrap();
        assert_eq!(Vec::from_iter(addresses[3].urls()), ["http://east", "http://west"]);
        assert_eq!(addresses[0].public_url.as_deref(), Some("https://a.example"));
        for (line, refusal) in [
            ("", "witness-3 has no line"),
            ("witness-2 d:4", "witness-2 has two lines"),
            ("mallory d:4", "no witness \"mallory\""),
            ("witness-3 d:4 http://a b", "line 6 is not"),
            ("witness-3 d:4 http://a http://b http://c", "more than 2 URLs"),
            ("witness-3 d", "is not an address"),
            ("witness-3 d:4 d:5", "must start with http"),
        ] {
            assert!(format!("{:#}", with(line).unwrap_err()).contains(refusal), "{line}");
        }
    }
}
