//! The address list. It is not part of the founding record, so an operator can move house, and it
//! needs no trust: a link proves the key at its other end.

use std::{fs, path::Path};

use anyhow::{Context, bail, ensure};
use hollowmere_protocol::Founding;

#[derive(Clone, Debug)]
pub struct Address {
    /// For other witnesses.
    pub witness: hollowmere_network::Address,
    /// The same, as it was written.
    pub host_and_port: String,
    /// For players, if it serves any.
    pub public_url: Option<String>,
}

/// One for each witness, in the founding record's order.
pub fn read(path: &Path, founding: &Founding) -> anyhow::Result<Vec<Address>> {
    let text = fs::read_to_string(path).with_context(|| {
        format!(
            "cannot read the address list {}; it has a line of `NAME HOST:PORT [URL]` for each witness",
            path.display()
        )
    })?;
    parse(&text, founding).with_context(|| format!("in the address list {}", path.display()))
}

fn parse(text: &str, founding: &Founding) -> anyhow::Result<Vec<Address>> {
    let mut addresses = vec![None; founding.witnesses.len()];
    for line in text.lines().map(str::trim).filter(|line| !line.starts_with('#')) {
        let (name, witness, url) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => continue,
            [name, witness] => (name, witness, None),
            [name, witness, url] => (name, witness, Some(url.trim_end_matches('/'))),
            _ => bail!("{line:?} is not `NAME HOST:PORT [URL]`"),
        };
        let Some(id) =
            founding.committees.newest().cards().iter().position(|card| card.name == name)
        else {
            bail!("the founding record names no witness {name:?}");
        };
        ensure!(
            url.is_none_or(|url| url.starts_with("http://") || url.starts_with("https://")),
            "{name}'s URL must start with http:// or https://"
        );
        let address = Address {
            witness: witness.parse()?,
            host_and_port: witness.into(),
            public_url: url.map(Into::into),
        };
        ensure!(addresses[id].replace(address).is_none(), "{name} has two lines");
    }
    let named = addresses.into_iter().zip(founding.committees.newest().cards());
    named
        .map(|(address, card)| address.with_context(|| format!("{} has no line", card.name)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    const THREE: &str = "# any order\nwitness-2 [::1]:3\n\nwitness-0 a.example:1 https://a.example/\nwitness-1 10.0.0.1:2\n";

    #[test]
    fn every_witness_needs_exactly_one_sound_line() {
        let founding = TestCommittee::of(4).founding;
        let with = |line: &str| parse(&format!("{THREE}{line}"), &founding);
        let addresses = with("witness-3 d:4").unwrap();
        assert_eq!(addresses[0].public_url.as_deref(), Some("https://a.example"));
        for (line, refusal) in [
            ("", "witness-3 has no line"),
            ("witness-2 d:4", "witness-2 has two lines"),
            ("mallory d:4", "no witness \"mallory\""),
            ("witness-3 d", "is not an address"),
            ("witness-3 d:4 d:5", "must start with http"),
        ] {
            assert!(with(line).unwrap_err().to_string().contains(refusal), "{line}");
        }
    }
}
